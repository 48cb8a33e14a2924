package governance

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// A Proposal is the amendment that does what the operators ask for, without their approvals.
type Proposal struct {
	*epoch.Amendment
	// Stands says that it is not new, but is under way or in force.
	Stands bool
	// Judge is the epoch whose operators must approve it.
	Judge *epoch.Epoch
}

// ProposeTable returns the proposal of some stakes, or of a list of operators. A new one needs no credible nodes. That
// one stands takes their word on the present, since a node that is behind may not know that it has been undone.
func ProposeTable(ctx context.Context, c *client.Client, terms epoch.Terms) (*Proposal, error) {
	now, err := Glance(ctx, c)
	if err != nil {
		return nil, err
	}
	if seen := now.Standing(terms); seen != nil {
		if now, err = ReadPresent(ctx, c); err != nil {
			return nil, fmt.Errorf("the same amendment was accepted with the serial %d, and it is not known whether that still stands: %w", seen.Serial, err)
		}
	}
	return now.proposal(terms, now.Standing(terms)), nil
}

// ProposeUpgrade returns the proposal of an upgrade. An upgrade sets the version and every parameter, so onTopOf makes
// it from those that it would follow.
func ProposeUpgrade(ctx context.Context, c *client.Client, onTopOf func(uint32, genesis.Parameters) (*epoch.Upgrade, error)) (*Proposal, error) {
	now, err := ReadPresent(ctx, c)
	if err != nil {
		return nil, err
	}
	terms, err := onTopOf(now.Base().Version, now.Base().Parameters)
	if err != nil {
		return nil, err
	}
	standing := now.standingUpgrade(onTopOf)
	for _, waiting := range now.Waiting {
		// If that one started, this would undo it, and the ledger could not tell.
		if _, upgrades := waiting.Terms.(*epoch.Upgrade); upgrades && standing == nil {
			return nil, fmt.Errorf("the upgrade with the serial %d has yet to start: wait for it, or retract it", waiting.Serial)
		}
	}
	return now.proposal(terms, standing), nil
}

// standingUpgrade returns the first upgrade that has what is asked for, and whose values no later one has changed, or nil.
func (s *State) standingUpgrade(onTopOf func(uint32, genesis.Parameters) (*epoch.Upgrade, error)) (standing *epoch.Amendment) {
	for _, amendment := range slices.Backward(s.Accepted()) {
		if made, upgrades := amendment.Terms.(*epoch.Upgrade); upgrades {
			asked, _ := onTopOf(made.Version, made.Parameters) // It has passed with other values.
			if asked.Version != made.Version || asked.Parameters != made.Parameters {
				break
			}
			if asked.Height == made.Height {
				standing = amendment
			}
		}
	}
	return standing
}

func (s *State) proposal(terms epoch.Terms, standing *epoch.Amendment) *Proposal {
	amendment := s.New(terms)
	if standing != nil {
		amendment = &epoch.Amendment{Terms: standing.Terms, Serial: standing.Serial, After: standing.After}
	}
	return &Proposal{amendment, standing != nil, s.JudgeOf(amendment)}
}

// JudgeOf returns the epoch whose operators must approve an amendment, or had to. For the table, they are those of the
// last list that waits before it.
func (s *State) JudgeOf(amendment *epoch.Amendment) *epoch.Epoch {
	if amended := AmendedBy(s.history, amendment); amended != nil {
		return amended
	}
	if s.Started && Contains(s.Change.Amendments, amendment) {
		return s.Epoch.JudgeOf(amendment, s.Change.Amendments)
	}
	return s.Base().JudgeOf(amendment, s.Waiting)
}

// AmendedBy returns the epoch that an amendment has amended, or nil if it is in no handover.
func AmendedBy(history *epoch.History, amendment *epoch.Amendment) *epoch.Epoch {
	var previous uint32 // A change that is withdrawn uses up a number.
	for _, handover := range history.Handovers(0, int(history.Latest().Number)) {
		if Contains(handover.Change.Amendments, amendment) {
			amended, _ := history.Epoch(previous)
			return amended.JudgeOf(amendment, handover.Change.Amendments)
		}
		previous = handover.Change.Number
	}
	return nil
}
