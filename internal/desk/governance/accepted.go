package governance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// ReadPresent is Read once the client has seen a final block that is dated now or later. That state, and any that the
// client reads after it, has all that has happened so far, however far behind its own node was.
func ReadPresent(ctx context.Context, c *client.Client) (*State, error) {
	return ReadSince(ctx, c, time.Now())
}

// ReadSince is ReadPresent for an earlier moment.
func ReadSince(ctx context.Context, c *client.Client, moment time.Time) (*State, error) {
	since := uint64(moment.UnixMilli())
	const askAgain = 100 * time.Millisecond
	for {
		newest, err := c.Final(ctx)
		if err != nil {
			return nil, err
		}
		if newest.Time >= since {
			return Read(ctx, c)
		}
		if err := pause(ctx, askAgain); err != nil {
			return nil, fmt.Errorf("the nodes are behind, or the chain has stalled, or this machine's clock is fast: %w", err)
		}
	}
}

// Accepted returns every amendment that is in force or under way, with those of one track in the order in which they
// take effect.
func (s *State) Accepted() (all []*epoch.Amendment) {
	for _, handover := range s.history.Handovers(0, int(s.Epoch.Number)) {
		if handover.Change.Number <= s.Epoch.Number {
			all = append(all, handover.Change.Amendments...)
		}
	}
	return append(all, s.UnderWay()...)
}

// Stands reports whether an amendment of the operators' has been accepted, and is neither retracted nor undone by a
// later one.
func (s *State) Stands(amendment *epoch.Amendment) bool {
	all := s.Accepted()
	at := slices.IndexFunc(all, amendment.SameAs)
	if at < 0 {
		return false
	}
	stakes := s.stakesSetBy(amendment.Terms, all[:at])
	for index, validator := range s.Base().Validators {
		if validator.Convicted && stakes[stake.Index(index)] > 0 {
			return false
		}
	}
	return !slices.ContainsFunc(all[at+1:], func(later *epoch.Amendment) bool { return undoes(later.Terms, amendment.Terms, stakes) })
}

// stakesSetBy returns the stakes that some terms give. Their newcomers come after those of the amendments before.
func (s *State) stakesSetBy(terms epoch.Terms, before []*epoch.Amendment) map[stake.Index]uint64 {
	table, sets := terms.(*epoch.SetStakes)
	if !sets {
		return nil
	}
	founding, _ := s.history.Epoch(0)
	next := len(founding.Validators)
	for _, amendment := range before {
		if earlier, sets := amendment.Terms.(*epoch.SetStakes); sets {
			next += len(earlier.Newcomers)
		}
	}
	stakes := map[stake.Index]uint64{}
	for i, newcomer := range table.Newcomers {
		stakes[stake.Index(next+i)] = newcomer.Stake
	}
	for _, set := range table.Stakes {
		stakes[set.Validator] = set.Amount
	}
	return stakes
}

// undoes reports whether some terms give another value to anything that earlier ones have set, such as those stakes.
func undoes(later, earlier epoch.Terms, stakes map[stake.Index]uint64) bool {
	switch later := later.(type) {
	case *epoch.SetStakes:
		return slices.ContainsFunc(later.Stakes, func(set epoch.Stake) bool {
			amount, named := stakes[set.Validator]
			return named && amount != set.Amount
		})
	case *epoch.SetOperators:
		_, alike := earlier.(*epoch.SetOperators)
		return alike && Name(later) != Name(earlier)
	case *epoch.Upgrade:
		earlier, alike := earlier.(*epoch.Upgrade)
		return alike && (later.Version != earlier.Version || later.Parameters != earlier.Parameters)
	}
	return false
}

// Standing returns the last amendment that has these terms and stands, whatever its serial, or nil.
func (s *State) Standing(terms epoch.Terms) *epoch.Amendment {
	name := Name(terms)
	for _, amendment := range slices.Backward(s.Accepted()) {
		if Name(amendment.Terms) == name && s.Stands(amendment) {
			return amendment
		}
	}
	return nil
}

// Name returns a string that is the same for the same terms alone.
func Name(terms epoch.Terms) string { return string((&epoch.Amendment{Terms: terms}).Append(nil)) }

// Rotating reports whether a rotation of the validator is under way.
func (s *State) Rotating(validator stake.Index) bool { return s.rotationOf(validator) != nil }

func (s *State) rotationOf(validator stake.Index) *epoch.Amendment {
	for _, amendment := range s.UnderWay() {
		if keys, rotates := amendment.Terms.(*epoch.RotateKeys); rotates && keys.Validator == validator {
			return amendment
		}
	}
	return nil
}
