package consensus

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A short block is often executed by the time that it is validated. Its closing block then needn't wait for it to be
// ratified: a validator ratifies both with one vote, for the closing block. That saves a round, and a quarter of the work.
//
// Such an early vote is recorded as two, and the signing rules bind both. So each honest signer of a closing block's
// certificate has either seen the parent ratified or is bound as if it had ratified that, and the certificate proves as
// much as ever: see spec/checks/early.smt2. The closing block is sealed as usual, so a receipt is the same.
//
// It is only for iteration 0, and only while that has no rival here, since an early vote bars the seal of a higher
// iteration. A block with nonces needs a certificate of its own, for those who are coming back.

// earlyClosing is what a height of transfers knows of closing blocks, before it has ended.
type earlyClosing struct {
	// arrived are the closing blocks of iteration 0. chosen is the one that is to be ratified early, or nil.
	arrived offers
	chosen  *offer
	// owed is the block of transfers while this validator is bound to it, and has signed only its closing block.
	owed *offer
	// nextSlot is about when the next block of transfers will open, once a closing block is chosen.
	nextSlot time.Time
}

// mayCloseEarly reports whether a candidate or a validated block of the open height is of the kind.
func (t *turns) mayCloseEarly(block *offer) bool {
	return block.Iteration == 0 && !chain.IsClosing(block.Height) && t.network.IsPaced() && !block.Electorate.IsJoint() && block.Next == block.Electorate &&
		len(block.Nonces) == 0 && !t.awaitsLists(block) && (len(t.validated) == 0 || len(t.validated) == 1 && t.validated[0].hash == block.hash)
}

func (t *turns) closingOf(block *offer) *offer {
	for _, closing := range t.early.arrived {
		if closing.Parent == block.hash && closing.ParentIteration == 0 && closing.Electorate == block.Electorate {
			return closing
		}
	}
	return nil
}

// awaitsClosing reports whether a relay holds a validated block back, so that one vote may do for its closing block too.
// No receipt is the later for that. It ends with the iteration's own time, so it adds to no bound.
func (t *turns) awaitsClosing(block *offer) bool {
	return t.mayCloseEarly(block) && t.closingOf(block) == nil && t.pacemaker.open <= 1 &&
		!t.clock.Due(block.arrivedAt.Add(t.waits.Results())) && !t.clock.Due(t.pacemaker.opening.Add(t.waits.Timeout()))
}

// chooseClosing returns the closing block that has just become worth ratifying early, if there is one.
func (t *turns) chooseClosing() []Shown {
	if t.early.chosen != nil || len(t.validated) == 0 || !t.validated[0].chosen || !t.mayCloseEarly(t.validated[0]) {
		return nil
	}
	if t.early.chosen = t.closingOf(t.validated[0]); t.early.chosen == nil {
		return nil
	}
	slot := t.clock.Now.Add(time.UnixMilli(int64(t.early.chosen.Time)).Add(t.waits.Gap()).Sub(t.clocks.Time().Earliest))
	t.early.nextSlot = timer.Later(timer.Earlier(slot, t.clock.Now.Add(t.waits.Gap())), t.clock.Now.Add(t.waits.UsualRound()))
	return []Shown{{t.early.chosen.Block, t.early.chosen.from}}
}

// closingToSign returns the early vote that is due for a block, if any.
func (v *voter) closingToSign(block *offer) (statement chain.Statement, isDue bool) {
	closing := v.height.early.chosen
	if closing == nil || closing.voted() || closing.Parent != block.hash || !v.height.mayCloseEarly(block) {
		return statement, false
	}
	statement = closing.Statement(chain.Ratify)
	return statement, v.signer.maySign(statement)
}

// signRatify ratifies a block that has been saved. If an early vote is about to follow, it only binds the validator.
func (v *voter) signRatify(block *offer) {
	h := v.height
	if _, isDue := v.closingToSign(block); isDue && v.clock.Now.Before(h.pacemaker.opening.Add(v.waits.Timeout()+v.waits.Results())) {
		v.signer.bind(block.Statement(chain.Ratify))
		h.early.owed = block
	} else {
		v.signer.vote(block.Statement(chain.Ratify))
	}
	block.votedAt = v.clock.Now
}

// closeEarly signs the early vote. If that has no certificate after a round, others may have lacked the closing block, and
// need this validator's vote for its parent.
func (v *voter) closeEarly() {
	h := v.height
	if len(h.validated) > 0 && h.validated[0].voted() && v.buildsOnTip(h.validated[0].Block) {
		if statement, isDue := v.closingToSign(h.validated[0]); isDue {
			v.out.save(Record{Block: h.early.chosen.Block})
			v.signer.vote(statement)
			h.early.chosen.votedAt = v.clock.Now
		}
	}
	if owed := h.early.owed; owed != nil && v.clock.Due(owed.votedAt.Add(v.waits.Round())) {
		if h.early.owed = nil; v.buildsOnTip(owed.Block) {
			v.signer.vote(owed.Statement(chain.Ratify))
		}
	}
}

// carryOver has a closing height go on with the early vote of the height before, and not begin again.
func (h *height) carryOver(left *height) {
	if closing := left.early.chosen; closing != nil && closing.Height == h.number && closing.Parent == h.forest.TipHash() {
		closing.chosen = true
		h.validated.insert(closing)
		h.ratifying.take(closing.Iteration, h.clock.Now)
	}
}

// endsWith reports whether a new tip is a closing block that has ended this height too.
func (h *height) endsWith(tip *chain.Certificate) bool {
	return tip.Height == h.number+1 && chain.IsClosing(tip.Height) && tip.Iteration == 0 && h.network.IsPaced()
}
