package client

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A statusTally adds up what nodes say of one ref, as of a floor or later. Only an ending is true for ever. Any other answer
// counts only if the nodes that give that very answer are credible: a liar's word gains nothing from honest nodes that
// have said something else.
type statusTally struct {
	client *Client
	floor  uint64
	// onlyEnding says that the caller waits for an ending, and so cares only for its receipt, or for word that the
	// receipt has been pruned.
	onlyEnding bool

	proven Status // the furthest status that came with a receipt
	// reached has the nodes that have given no ending, by the stage that they give. height is the lowest height that
	// any of them gives.
	reached map[v1.Stage]stake.Set
	height  uint64
	// openAt has the nodes that call it open, by the height of the newest step that they know.
	openAt map[uint64]stake.Set
	// noOutcome has the nodes that say that no final block has used the ref. Those that may have forgotten it are not among them.
	answered, noOutcome stake.Set
}

func newStatusTally(c *Client, floor uint64) *statusTally {
	return &statusTally{client: c, floor: floor, reached: map[v1.Stage]stake.Set{}, openAt: map[uint64]stake.Set{}}
}

func addTo[Key comparable](sets map[Key]stake.Set, key Key, node stake.Index) {
	nodes := sets[key]
	nodes.Add(node)
	sets[key] = nodes
}

func (t *statusTally) hear(from stake.Index, said nodeStatus) need {
	if said.ended() {
		t.proven = said.Status
		return needNothing
	}
	t.answered.Add(from)
	if r, best := said.Receipt, t.proven.Receipt; r != nil && (best == nil || r.Height > best.Height || r.Height == best.Height && r.Order > best.Order) {
		t.proven = said.Status
	}
	if addTo(t.reached, said.Stage, from); said.Height > 0 && (t.height == 0 || said.Height < t.height) {
		t.height = said.Height
	}
	if said.Stage == v1.Stage_STAGE_OPEN {
		addTo(t.openAt, said.Height, from)
	} else if said.Stage != v1.Stage_STAGE_FINAL && said.forgotten == 0 {
		t.noOutcome.Add(from)
	}
	// While the nodes disagree and no answer is credible, more stake must be asked: a liar's answer may be all that
	// keeps the true answer short of a third of stake.
	if _, err := t.agreed(); err == ErrUnconfirmed && !(t.onlyEnding && t.reached[v1.Stage_STAGE_FINAL] == nil) {
		return needWitnesses
	}
	return needConnected
}

// result returns the ending, or what credible nodes say. If they have answered and don't agree, only the history can say.
func (t *statusTally) result() (Status, error) {
	status, err := t.agreed()
	if t.excuses(err) {
		err = errAskHistory
	}
	return status, err
}

// excuses reports whether a failure is for want of agreement, and not of credible nodes to ask.
func (t *statusTally) excuses(failure error) bool {
	return errors.Is(failure, ErrUnconfirmed) && (t.proven.ended() || t.client.believes(t.answered))
}

// agreed returns ErrUnconfirmed while more nodes might make some answer credible.
func (t *statusTally) agreed() (Status, error) {
	believes, open, hasStep := t.client.believes, t.reached[v1.Stage_STAGE_OPEN], t.proven.Receipt != nil
	switch {
	case t.proven.ended():
		return t.proven, nil
	case believes(t.reached[v1.Stage_STAGE_FINAL]):
		return Status{}, errAskHistory
	case hasStep && believes(t.knowNoLaterStep()):
		return t.proven, nil
	case t.prunedStep() > 0:
		return Status{Stage: v1.Stage_STAGE_OPEN, Height: t.prunedStep()}, nil
	case believes(without(without(t.answered, open), t.noOutcome)): // It has ended, or may have.
		return Status{}, errAskHistory
	case hasStep || !believes(t.noOutcome):
		return Status{}, ErrUnconfirmed
	case believes(t.reached[v1.Stage_STAGE_ATTESTED]):
		return Status{Stage: v1.Stage_STAGE_ATTESTED, Height: t.height}, nil
	case t.isUnderWay():
		return Status{Stage: v1.Stage_STAGE_PENDING}, nil
	}
	return Status{Stage: v1.Stage_STAGE_UNKNOWN}, nil
}

// knowNoLaterStep returns the nodes whose answers show that the proven step was the newest, at the floor or since.
func (t *statusTally) knowNoLaterStep() (nodes stake.Set) {
	for height, some := range t.openAt {
		if height <= t.proven.Height {
			nodes.AddAll(some)
		}
	}
	if t.proven.Height > t.floor { // They have yet to get its block.
		nodes.AddAll(t.noOutcome)
	}
	return nodes
}

// prunedStep returns the height of a newest step that credible nodes name and none has shown, or 0.
func (t *statusTally) prunedStep() (newest uint64) {
	for height, nodes := range t.openAt {
		if t.client.believes(nodes) {
			newest = max(newest, height)
		}
	}
	return newest
}

// isUnderWay reports whether any node says that it has the instruction, and that no final block has ended it.
func (t *statusTally) isUnderWay() bool {
	return t.reached[v1.Stage_STAGE_UNKNOWN].Len()+t.reached[v1.Stage_STAGE_FINAL].Len() < t.answered.Len()
}

// checkNotGivenUp fails if the history lacks a ref that credible nodes say is used, and a migration has given up some of it.
func (t *statusTally) checkNotGivenUp(inHistory Status) error {
	before := t.client.refs.givenUpBefore
	if inHistory.Receipt != nil || before == 0 || !t.client.believes(t.reached[v1.Stage_STAGE_FINAL]) {
		return nil
	}
	return fmt.Errorf("the ref is used, but a migration gave up the receipts from before height %d: look among the open trades and payouts", before)
}
