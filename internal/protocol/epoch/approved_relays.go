package epoch

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// SetRelays replaces the list of the validators that may be relays, and so read the ledger. An empty list lets any.
type SetRelays struct {
	byOperators
	// Approved are in rising order.
	Approved []stake.Index
}

func (*SetRelays) kind() byte { return kindSetRelays }

func (s *SetRelays) apply(next *Epoch, serial uint64) error {
	if next.Version < genesis.Version4 {
		return fmt.Errorf("%w: relays are approved only from protocol version 4 on", ErrInvalid)
	} else if err := genesis.CheckApprovedRelays(s.Approved, len(next.Validators)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	amended := *next
	amended.ApprovedRelays, amended.Serial = s.Approved, serial
	err := amended.checkRelaysKeepPromises(next.stakes())
	if err == nil {
		*next = amended
	}
	return err
}

// checkRelaysKeepPromises judges stakes that the operators choose for this epoch.
func (e *Epoch) checkRelaysKeepPromises(stakes []uint64) error {
	return e.checkTable(stakes, func(total uint64) uint64 { return e.Parameters.RelayStake(total, e.Version) })
}

// checkRelaysCanCheck is the lower bar for a conviction or a restart. Those mend something worse than a lack of slack, so they
// are refused only if no block could be checked after them.
func (e *Epoch) checkRelaysCanCheck(stakes []uint64) error {
	return e.checkTable(stakes, func(total uint64) uint64 { return stake.Percent(total, e.Parameters.CheckPercent(e.Version)) })
}

func (e *Epoch) checkTable(stakes []uint64, needed func(total uint64) uint64) error {
	if err := checkStakes(stakes); err != nil || len(e.ApprovedRelays) == 0 {
		return err
	}
	table, _ := stake.NewTable(stakes)
	if err := genesis.CheckApprovedStake(table.Approving(e.ApprovedRelays), needed(table.Total())); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

func (s *SetRelays) describe(base *Epoch, say func(string, ...any)) {
	if len(s.Approved) == 0 {
		say("let ANY validator with enough stake be a relay, and read every instruction")
		return
	}
	say("let only these %d validators be relays, and read every instruction", len(s.Approved))
	if base.Parameters.Observers {
		say("still let ANY member read every instruction by an observer, until an upgrade sets observers=false")
	}
	for _, validator := range s.Approved {
		if slices.Contains(base.ApprovedRelays, validator) {
			say("keep the approval of %s, which it has in epoch %d", named(base, int(validator)), base.Number)
		} else {
			say("approve %s", named(base, int(validator)))
		}
	}
}

func (s *SetRelays) append(out []byte) []byte {
	return appendList(out, s.Approved, func(validator *stake.Index, out []byte) []byte { return binary.AppendUvarint(out, uint64(*validator)) })
}

func readSetRelays(r *wire.Reader) Terms {
	return &SetRelays{Approved: readList(r, stake.MaxValidators, readIndex)}
}

// NeedsVersion4 reports whether an older build could not even decode the terms.
func NeedsVersion4(terms Terms) bool { return terms.kind() >= kindSetBuilds }

// AwaitsNewRelays reports whether a change that follows an epoch of some version must wait until its new relays have the ledger,
// however long they take. Every kind of amendment makes it do so, but for those named here.
func (c *Change) AwaitsNewRelays(version uint32) bool {
	return slices.ContainsFunc(c.Amendments, func(amendment *Amendment) bool {
		switch amendment.Terms.(type) {
		case *ReplaceOperatorKey, *RotateKeys, *SetBuilds, *SetOperators: // These make no relays.
			return false
		case *Convict: // Nobody can retract it, so one faulty new relay could block it for good.
			return false
		case *SetRelays:
			return rule.SetRelaysAwaitsNewRelays.HoldsIn(version)
		case *SetStakes, *Upgrade:
		}
		return true
	})
}
