// Package governance is how operators and validators amend a running network: it reads what is under
// way, signs and submits amendments, and waits for them. The commands and the bench share it.
// docs/specification/governance.md has the rules that the ledger then applies.
package governance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

const (
	// pollInterval is the least time between two looks at the state of a change. It is also the first wait before an
	// amendment that found no room is tried again. A change takes several blocks, so looking more often would show
	// nothing sooner.
	pollInterval = time.Second
	// waitingPerInterval slows polling down when the queue of amendments is long. Each look fetches every waiting
	// amendment, and the sender of each is polling too. So the wait between looks grows by a pollInterval for every
	// waitingPerInterval amendments, and what one operator fetches in a second stays the same however long the queue
	// is.
	waitingPerInterval = 32
	// longestRetry is where the mean time between tries stops doubling. Each try takes up room in a block.
	longestRetry = 8 * time.Second
)

// State is who governs, and what is under way. Epoch is proven by handovers. The other fields are the word of credible
// nodes.
type State struct {
	Height uint64
	Epoch  *epoch.Epoch
	// Change, and the epoch that it makes, are nil unless one is proposed or has started.
	Change  *epoch.Change
	Next    *epoch.Epoch
	Started bool
	// Waiting are the pending amendments. Those of a proposed change stay in it until that change starts.
	Waiting             []*epoch.Amendment
	Last                epoch.Serials
	Issuers, CashAgents []uint64
	Notices             []*v1.KeyNotice
	Supervisors         []*v1.Supervisor

	history *epoch.History
}

// Read returns the state as credible nodes give it.
func Read(ctx context.Context, c *client.Client) (*State, error) { return read(ctx, c, c.Governance) }

// Glance returns the state on one node's word, once any gives it. That will do to make an amendment: if it is wrong, the
// ledger refuses that.
func Glance(ctx context.Context, c *client.Client) (*State, error) {
	for {
		if s, err := read(ctx, c, c.GlanceAtGovernance); err == nil || pause(ctx, pollInterval) != nil {
			return s, err
		}
	}
}

func read(ctx context.Context, c *client.Client, ask func(context.Context) (*v1.GetGovernanceResponse, error)) (*State, error) {
	said, err := ask(ctx)
	if err == nil && c.Verifier().Epoch() < said.Epoch {
		err = c.FetchHandovers(ctx)
	}
	if err != nil {
		return nil, err
	}
	inForce, proven := c.Verifier().History().Epoch(said.Epoch)
	if !proven {
		return nil, fmt.Errorf("a relay says that epoch %d is in force, and none has its handover", said.Epoch)
	}
	s := &State{Height: said.FinalHeight, Epoch: inForce, Issuers: said.Issuers, CashAgents: said.CashAgents, Notices: said.Notices, Supervisors: said.Supervisors}
	s.Last = epoch.Serials{Table: said.LastTableSerial, Upgrade: said.LastUpgradeSerial, Rotations: said.LastRotationSerials}
	s.history = c.Verifier().History()
	if err := s.decode(said); err != nil {
		return nil, fmt.Errorf("what a relay says is under way: %w", err)
	}
	return s, nil
}

func (s *State) decode(said *v1.GetGovernanceResponse) (err error) {
	s.Waiting = make([]*epoch.Amendment, len(said.Waiting))
	for i, encoded := range said.Waiting {
		if s.Waiting[i], err = epoch.DecodeAmendment(encoded); err != nil {
			return err
		}
	}
	if len(said.Change) == 0 {
		return nil
	}
	r := wire.NewReader(said.Change)
	s.Change, s.Started = epoch.ReadChange(r), said.Started
	if err := r.Finish(); err != nil {
		return err
	}
	s.Next, err = s.Epoch.Redo(s.Change)
	return err
}

// UnderWay returns every amendment that has been accepted and is not yet in force.
func (s *State) UnderWay() []*epoch.Amendment {
	if s.Started {
		return slices.Concat(s.Change.Amendments, s.Waiting)
	}
	return s.Waiting
}

// Base is the epoch that a new amendment would amend.
func (s *State) Base() *epoch.Epoch {
	if s.Started {
		return s.Next
	}
	return s.Epoch
}

// MayAppoint reports whether a waiting list of operators names a member with a key that Base doesn't have for it.
func (s *State) MayAppoint(member uint64, key genesis.Key) bool {
	sitting, _ := s.Base().Operator(member)
	return sitting.Key != key && slices.ContainsFunc(s.Waiting, func(amendment *epoch.Amendment) bool {
		list, appoints := amendment.Terms.(*epoch.SetOperators)
		return appoints && slices.ContainsFunc(list.Operators, func(named epoch.Operator) bool { return named.Member == member && named.Key == key })
	})
}

// Rekeying reports whether an operator's new key is under way.
func (s *State) Rekeying(member uint64) bool {
	return slices.ContainsFunc(s.UnderWay(), func(amendment *epoch.Amendment) bool {
		key, replaces := amendment.Terms.(*epoch.ReplaceOperatorKey)
		return replaces && key.Member == member
	})
}

// Contains reports whether an amendment is among some. It may have gained or lost approvals there.
func Contains(amendments []*epoch.Amendment, wanted *epoch.Amendment) bool {
	return slices.ContainsFunc(amendments, wanted.SameAs)
}

// ReadUntil reads the state again and again until it is as wanted. It keeps trying when nodes fail. It polls a single
// node, and asks credible nodes only to confirm that the wanted state has come.
func ReadUntil(ctx context.Context, c *client.Client, wanted func(*State) bool) (*State, error) {
	for {
		s, err := read(ctx, c, c.GlanceAtGovernance)
		if err == nil && wanted(s) {
			s, err = Read(ctx, c)
		}
		if errors.Is(err, client.ErrUnconfirmed) { // The client has asked again for as long as that could help.
			return nil, err
		}
		if err == nil && wanted(s) {
			return s, nil
		}
		interval := pollInterval
		if err == nil {
			interval *= time.Duration(1 + len(s.Waiting)/waitingPerInterval)
		}
		if ended := pause(ctx, interval); ended != nil || errors.Is(err, client.ErrClosed) {
			return s, errors.Join(ended, err)
		}
	}
}

// ErrDropped means that an amendment was accepted, but will never take effect.
var ErrDropped = errors.New("the amendment was retracted, or another change has made it impossible")

// Await waits until an amendment that has been accepted is in force, and returns the number of the epoch that it came
// into force with, as a handover proves.
func Await(ctx context.Context, c *client.Client, amendment *epoch.Amendment) (uint32, error) {
	s, err := ReadUntil(ctx, c, func(s *State) bool { return !Contains(s.UnderWay(), amendment) })
	if err != nil {
		return 0, err
	}
	for _, handover := range slices.Backward(c.Verifier().History().Handovers(0, int(s.Epoch.Number))) {
		if Contains(handover.Change.StepsWithCarried(), amendment) {
			return handover.Change.Number, nil
		}
	}
	return 0, ErrDropped
}

func pause(ctx context.Context, interval time.Duration) error {
	select {
	case <-time.After(interval):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
