package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

// askAgainPause is how often a desk asks an archive that is repairing its history.
const askAgainPause = time.Second

// audit asks every relay for every confirmed receipt again. An archive must give them all, if need be after repairing
// its history. Any other relay may say that it has pruned a receipt. Then audit checks every receipt that was ever
// given against the naive ledger, which is a second, simple implementation of the ledger's rules.
func (w *world) audit() {
	needed := w.judge.highest
	owed := map[*machine][]*order{}
	for _, m := range w.relays {
		owed[m] = slices.Clone(w.desks.confirmed)
	}
	for end := w.now + recoverWithin; w.failure == nil; w.run(askAgainPause) {
		var complaint error
		for _, m := range w.relays {
			complaint = errors.Join(complaint, w.askAgain(m, needed, owed))
		}
		if complaint == nil && uint64(len(w.judge.leaves)) > needed {
			break
		}
		if w.now > end {
			w.fail("after %v of asking, with the naive ledger at height %d of %d: %v", recoverWithin, len(w.judge.leaves)-1, needed, complaint)
		}
	}
	for _, o := range w.desks.confirmed {
		w.checkAnswers(o)
	}
	w.desks.checkOnce()
	w.checkProofsAgain()
	for _, m := range w.relays {
		w.checkPositions(m)
	}
}

// checkProofsAgain requires that no later handover has made a proof of finality worthless.
func (w *world) checkProofsAgain() {
	for _, height := range slices.Sorted(maps.Keys(w.judge.proofs)) {
		if err := w.judge.proofs[height].Verify(w.history.Current()); err != nil {
			w.fail("the proof of height %d no longer holds: %v", height, err)
		}
	}
}

// checkPositions compares a relay's positions with the naive ledger's. The relay may be a few empty heights behind.
func (w *world) checkPositions(m *machine) {
	if m.ledgerNode == nil {
		return // It has just found damage, and is starting again.
	}
	for _, member := range ledgertest.Members {
		height, positions := m.ledgerNode.ledger.Replica().Positions(member)
		same := func(a ledger.Holding, b naive.Holding) bool { return naive.Holding(a) == b }
		if height >= w.judge.lastChange && height < uint64(len(w.judge.leaves)) && !slices.EqualFunc(positions, w.judge.ledger.Holdings(member), same) {
			w.fail("%v and the naive ledger differ in the positions of member %d", m, member)
		}
	}
}

// askAgain asks a relay for the receipts that it still owes, and removes those that it gives from owed. It returns
// why the relay hasn't given the others.
func (w *world) askAgain(m *machine, needed uint64, owed map[*machine][]*order) (complaint error) {
	p := m.desksNode()
	if len(owed[m]) == 0 {
		return nil
	}
	if p == nil || p.ledger.Status().Final.Height < needed {
		return fmt.Errorf("%v is not at height %d", m, needed)
	}
	owed[m] = slices.DeleteFunc(owed[m], func(o *order) bool {
		err := w.askFor(p, o)
		if err != nil {
			complaint = fmt.Errorf("%v has no receipt for %v, of height %d: %w", m, o, o.answers[0].Height, err)
		}
		return err == nil
	})
	return complaint
}

func (w *world) askFor(p *process, o *order) error {
	verdict := p.ledger.Replica().CheckRef(w.retryOf(o))
	_, err := p.ledger.Replica().Block(o.answers[0].Height)
	switch {
	case verdict.Answered:
		err = w.desks.verify(p, o, verdict.Place)
	case verdict.Rejection == nil:
		w.fail("%v knows nothing of %v, which was confirmed at height %d", p, o, o.answers[0].Height)
	case err == nil:
		err = verdict.Rejection // until it has filled its gaps, and indexed its blocks
	}
	if errors.Is(err, store.ErrPruned) && !p.storeOptions.Archive {
		return nil
	}
	return err
}

// retryOf returns a confirmed order as its desk would send it again. That is as it was, unless a copy with other keys
// was carried out, and every party has since replaced the key that signed this one. Such keys may have been stolen, so
// they are shown nothing that they didn't sign, and the desk signs with its current ones.
func (w *world) retryOf(o *order) *instruction.Instruction {
	current := w.desks.keyVersions()
	executed, err := instruction.DecodeBody([]byte(o.answers[0].leaf.Body))
	if err != nil || o.MayRead(&executed) ||
		slices.ContainsFunc(o.Signatures, func(s instruction.Signature) bool { return s.KeyVersion == current[s.Member] && o.Concerns(s.Member) }) {
		return &o.Instruction
	}
	retry := o.Instruction
	retry.Signatures = slices.Clone(o.Signatures)
	for index, signature := range retry.Signatures {
		retry.Signatures[index].KeyVersion = current[signature.Member]
	}
	return &retry
}

// checkAnswers requires that every receipt for an order is what the naive ledger gives, and that the order has at
// most one ending.
func (w *world) checkAnswers(o *order) {
	for _, given := range o.answers {
		if given.Height >= uint64(len(w.judge.leaves)) {
			continue // It lapsed during the audit.
		}
		leaves := w.judge.leaves[given.Height]
		if given.Index >= len(leaves) || leaves[given.Index] != given.leaf {
			w.fail("%v got a receipt of height %d that the naive ledger would not give", o, given.Height)
		}
		if slices.ContainsFunc(o.answers, func(other answer) bool {
			return other.Place != given.Place && other.leaf.Outcome.Ended() && given.leaf.Outcome.Ended()
		}) {
			w.fail("%v was answered twice", o)
		}
	}
}
