package sim

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// This file is the part of the judge that watches changes of the table.

// checked takes a change that a process is about to get ready for.
func (j *judge) checked(p *process, change *epoch.Change) {
	j.note("%v has checked change %d", p, change.Number)
	j.proposed = change.Number
	if err := j.history.Propose(change); err != nil {
		j.fail("%v accepts a change without authority: %v", p, err)
	}
}

// handedOver takes a handover that a process has made or accepted.
func (j *judge) handedOver(p *process, handover *epoch.Handover) {
	news := handover.Change.Number > j.history.Latest().Number
	if err := j.history.Extend(handover); err != nil {
		j.fail("%v has a wrong handover: %v", p, err)
	}
	if !news {
		return
	}
	j.world.network = j.history.Current()
	j.note("HANDOVER to epoch %d at height %d: stakes %v, relays %v",
		handover.Change.Number, handover.Header.Height, stakesOf(j.history.Latest()), j.network.Relays())
	j.coverage.add(handovers)
	if slices.ContainsFunc(j.machines, func(m *machine) bool { return m.twin != nil && j.network.Table.Votes(m.index) }) {
		j.coverage.add(twinsInChanges)
	}
}

// noteBoundary takes a statement that has been proposed or could be certified.
func (j *judge) noteBoundary(statement chain.Statement) {
	block := j.blocks[statement.Block]
	if !j.changing || block == nil {
		return
	}
	if statement.Kind == chain.Ratify && slices.ContainsFunc(j.polls[block.Height], func(rival *poll) bool {
		other := j.blocks[rival.statement.Block]
		return rival.quorum && rival.statement.Kind == chain.Ratify && other != nil && other.Next != block.Next
	}) {
		j.coverage.add(rivalTransitions)
	}
	if j.atBoundary != nil && (block.Electorate.IsJoint() || block.Next.IsJoint()) && statement.Kind != chain.Execute {
		j.atBoundary(block.Next)
	}
}

// verifyAgain checks that no later handover has made a proof of finality worthless.
func (j *judge) verifyAgain() {
	for _, proof := range j.proofs {
		if err := proof.Verify(j.network); err != nil {
			j.fail("the proof of height %d no longer holds: %v", proof.Header().Height, err)
		}
	}
}
