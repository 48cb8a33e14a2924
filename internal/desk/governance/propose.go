package governance

import (
	"context"
	"fmt"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// A Proposal is the amendment that does what the operators ask for, without their approvals.
type Proposal struct {
	*epoch.Amendment
	// IsMade says that it is not new, but is under way or in force.
	IsMade bool
	// Judge is the epoch whose operators must approve it.
	Judge *epoch.Epoch
}

// A Request is what the operators ask for.
type Request interface {
	// read returns a state that will do to make the amendment from.
	read(context.Context, *client.Client) (*State, error)
	termsIn(now *State) (epoch.Terms, error)
	isMetBy(made epoch.Terms) bool
}

// Table asks for some stakes, or for a list of operators.
type Table struct{ Terms epoch.Terms }

func (Table) read(ctx context.Context, c *client.Client) (*State, error) { return Glance(ctx, c) }

func (t Table) termsIn(*State) (epoch.Terms, error) { return t.Terms, nil }

func (t Table) isMetBy(made epoch.Terms) bool {
	return (&epoch.Amendment{Terms: t.Terms}).SameAs(&epoch.Amendment{Terms: made})
}

// Upgrade asks for an upgrade. That sets the version and every parameter, so the function makes it from those that it would follow.
type Upgrade func(uint32, genesis.Parameters) (*epoch.Upgrade, error)

func (Upgrade) read(ctx context.Context, c *client.Client) (*State, error) {
	return ReadPresent(ctx, c)
}

func (onTopOf Upgrade) termsIn(now *State) (epoch.Terms, error) {
	terms, err := onTopOf(now.Base().Version, now.Base().Parameters)
	if err != nil {
		return nil, err
	}
	for _, waiting := range now.Waiting {
		// If that one started, this would undo it, and the ledger could not tell.
		if _, upgrades := waiting.Terms.(*epoch.Upgrade); upgrades {
			return nil, fmt.Errorf("the upgrade with the serial %d has yet to start: wait for it, or retract it", waiting.Serial)
		}
	}
	return terms, nil
}

func (onTopOf Upgrade) isMetBy(terms epoch.Terms) bool {
	made, upgrades := terms.(*epoch.Upgrade)
	if !upgrades {
		return false
	}
	asked, err := onTopOf(made.Version, made.Parameters)
	return err == nil && *asked == *made
}

// ProposeAfter returns the amendment that a request makes after the one with a serial. It may have been made already.
func ProposeAfter(ctx context.Context, c *client.Client, request Request, after uint64) (*Proposal, error) {
	if _, err := request.read(ctx, c); err != nil { // That may be one node's word, but also gathers what else the request needs.
		return nil, err
	}
	now, err := ReadPresent(ctx, c)
	if err != nil {
		return nil, err
	}
	if made := now.made(request, func(a *epoch.Amendment) bool { return a.After == after }); made != nil {
		return made, nil
	}
	proposal, err := now.propose(request)
	if err == nil && proposal.After != after {
		return nil, fmt.Errorf("--after: the last amendment has the serial %d", proposal.After)
	}
	return proposal, err
}

func (s *State) propose(request Request) (*Proposal, error) {
	terms, err := request.termsIn(s)
	if err != nil {
		return nil, err
	}
	amendment := s.New(terms)
	return &Proposal{Amendment: amendment, Judge: s.JudgeOf(amendment)}, nil
}

// made returns an amendment that is under way or in force, does what is asked, and is the one that is meant, or else nil.
func (s *State) made(request Request, isMeant func(*epoch.Amendment) bool) *Proposal {
	for _, accepted := range s.Accepted() {
		if isMeant(accepted) && request.isMetBy(accepted.Terms) {
			amendment := &epoch.Amendment{Terms: accepted.Terms, Serial: accepted.Serial, After: accepted.After}
			return &Proposal{amendment, true, s.JudgeOf(amendment)}
		}
	}
	return nil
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
		if Contains(handover.Change.Steps(), amendment) {
			amended, _ := history.Epoch(previous)
			return amended.JudgeOf(amendment, handover.Change.Steps())
		}
		previous = handover.Change.Number
	}
	return nil
}
