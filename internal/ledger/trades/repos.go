package trades

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A repo is one trade that settles twice. When its opening leg has settled, it turns round and awaits its closing date.
// So no closing leg can exist without its opening, and it needs no room, ref or match of its own.
// That leg is a debt, and never lapses. Otherwise whoever could hold it could make the loan a gift.

func (t *trade) isRepo() bool { return t.extra().repo != instruction.Repo{} }

// setRepo gives a new trade its closing leg.
func (t *trade) setRepo(repo instruction.Repo) {
	digest := sha256.Sum256(wire.AppendUvarints(nil, uint64(t.askedDue), uint64(repo.Due), repo.Amount))
	own := t.ownExtras()
	own.repo, own.matchedTimes, t.giveUp = repo, int64(binary.BigEndian.Uint64(digest[:])|1<<63), min(t.giveUp, repo.Due-1)
}

// matchedTimes is the due time that both sides must give. For a repo or a lock it is a digest of that and their
// terms, which is no time that any other trade can have.
func (t *trade) matchedTimes() int64 {
	if t.extras != nil && t.extras.matchedTimes != 0 {
		return t.extras.matchedTimes
	}
	return t.askedDue
}

// turnRound makes a repo's opening leg its closing leg, but for what follows from the time.
func (t *trade) turnRound() {
	t.seller, t.buyer, t.whole.Amount = t.buyer, t.seller, t.extras.repo.Amount
	t.sellersCash, t.buyersCash = t.buyersCash, t.sellersCash
	t.closing, t.wait, t.immediate, t.giveUp = true, true, false, instruction.MaxTime
}

// open has a repo await its closing leg, now that its opening leg has settled.
func (x *Run) open(t *trade) {
	t.turnRound()
	if t.since = x.Now; x.Protocol >= 3 {
		t.ownExtras().openedIn = x.Time
	}
	t.total, t.standing, t.cancelling, t.due = instruction.Movement{}, standing{}, 0, state.OnBusinessDay(t.extras.repo.Due, x.Calendar)
	if t.hasLinks() {
		t.ownExtras().links = nil
	}
	t.awaitDate()
	t.setDay(x.Calendar.DateAt(t.due), x.Calendar)
	x.roll(t) // It never lapses.
	if x.Overtaking {
		x.exemptFromUnreached(t)
	}
}

// isForAnotherLeg reports whether a request is not meant for the trade as it stands. No time can show that of a Cancel,
// since an opening is known only once its block is final, so it names its leg. A Hold can be taken back, and stops
// whichever leg is open, unless it was signed before the opening.
func (x *Run) isForAnotherLeg(t *trade, request *instruction.Instruction) bool {
	if request.Kind == instruction.Cancel {
		return request.ClosingLeg != t.closing && x.Protocol >= 3
	}
	signed := request.SignedAt()
	return t.closing && request.Kind == instruction.Hold && signed > instruction.SentLater && signed < max(t.since, t.extra().openedIn) && x.Protocol >= 3
}

// closeInCash follows the ending of a closing leg whose bond has been repaid. Its two claims settle together.
func (x *Run) closeInCash(leg *trade) {
	var terms instruction.Instruction
	_ = terms.ParseBody(leg.sides[0].Body) // It has parsed before.
	repayment, found := x.repaymentOf(terms.ISIN)
	if leg.seller == leg.buyer || !found {
		return
	}
	claims := repayment.ClaimsOnRepo(&terms, x.Now)
	if len(claims) == 1 {
		x.raise(&claims[0], leg, false)
		return
	}
	x.raise(&claims[0], leg, true, link{key: claims[1].RefKey()})
	x.raise(&claims[1], leg, false, link{key: claims[0].RefKey()})
}

// repaymentOf returns a bond's, if it is among those that the review in hand is for.
func (x *Run) repaymentOf(isin string) (repayment instruction.Instruction, found bool) {
	found = slices.ContainsFunc(x.register.repayments, func(body []byte) bool { return repayment.ParseBody(body) == nil && repayment.ISIN == isin })
	return repayment, found
}
