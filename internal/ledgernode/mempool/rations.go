package mempool

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

// While the settlement clock is behind, a transfer that could take a due trade's cover awaits its turn. Blocks can bring those
// far faster than the clock carries them out. It would then never catch up, and the ledger would refuse covered transfers for
// lack of room. So a relay leaves them at the desks, by two rules:
//
//   - What a member has waiting, with all of its own that is on the way through any relay, may fill half of its room. The
//     other half is for what relays have taken and not yet sent each other.
//   - All members together may make only the clock's ration wait in each pair of blocks. One that has had more pays that off
//     first. So the clock gains on the backlog, and once it has caught up all is forgiven.
//
// A member whose instructions don't wait is not rationed.
const (
	// savedRations is how many pairs' rations a member may use at once.
	savedRations = 4
	// fewInstructions are never rationed, and may fill three quarters of the room. So single transfers don't wait for a file.
	fewInstructions = 32
	// plainLoad is about that of a plain transfer.
	plainLoad = 100
)

// The rations decide whether a member may send more that could have to await its turn. The zero value lets all in.
type rations struct {
	ledger.Backlog
	// waiting is the sum of all members' that do.
	waiting int
	// sent counts each member's instructions in the final blocks that Backlog has yet to allow for.
	sent lines
	// rationed has the members whose instructions have waited, and portion is the most that one pays off in a pair.
	rationed map[uint64]usage
	portion  int
}

// A usage is what a member has had beyond its portions, and the part of its latest instructions that had to wait.
type usage struct {
	owed int
	part float64
}

// countMayWait counts the bodies that could be refused for lack of room to await their turn. A hold or a revocation never is.
func countMayWait(bodies [][]byte) (count int) {
	for _, body := range bodies {
		if instruction.MayLackRoom(body) {
			count++
		}
	}
	return count
}

func (r *rations) noteSent(labels []label) {
	for _, l := range labels {
		r.sent.add(payerOf(l.payer), l.mayWait)
	}
}

// advance takes the ledger's backlog after some more final blocks.
func (r *rations) advance(next ledger.Backlog) {
	pairs := int(next.Height/2) - int(r.Height/2)
	rationed := make(map[uint64]usage, len(next.Members))
	r.waiting = 0
	for member, waiting := range next.Members {
		u, begun := r.rationed[member], max(waiting.Begun-r.Members[member].Begun, 0)
		if sent := max(r.sent.byPayer[member], begun); sent > 0 {
			u.owed, u.part = u.owed+begun, float64(begun)/float64(sent)
		}
		rationed[member], r.waiting = u, r.waiting+waiting.Now
	}
	r.Backlog, r.rationed, r.sent = next, rationed, lines{}
	r.portion = r.evenPortion()
	for member, u := range rationed {
		rationed[member] = usage{max(u.owed-pairs*r.portion, 0), u.part}
	}
}

// evenPortion divides the ration equally, after those that owe less than that have had all that they need.
func (r *rations) evenPortion() int {
	debts, left := slices.SortedFunc(maps.Values(r.rationed), func(a, b usage) int { return a.owed - b.owed }), r.Ration
	for i, u := range debts {
		if portion := left / (len(debts) - i); u.owed >= portion || i == len(debts)-1 {
			return max(portion, 1)
		}
		left -= u.owed
	}
	return left
}

// admits reports whether a member may send so many more, if own of its instructions are on their way, and all of everybody's.
func (r *rations) admits(member uint64, more, own, all int) bool {
	quarters := 2
	if more <= fewInstructions {
		quarters = 3
	}
	if r.Room > 0 && (4*(r.Members[member].Now+own) >= quarters*r.Room || 4*(r.waiting+all) >= quarters*r.AllRoom) {
		return false
	}
	u := r.rationed[member]
	return u.part == 0 || own+more <= fewInstructions || u.owed+int(u.part*float64(own)) < savedRations*r.portion
}

// clockAdmits reports whether the settlement clock has room for so many more of a member's instructions.
func (p *Pool) clockAdmits(member uint64, more int) bool {
	coming, queued := &p.shelf.mayWait, &p.submissions.queuedMayWait
	return p.rations.admits(member, more, coming.byPayer[member]+p.queues()*queued.byPayer[member], coming.total+p.queues()*queued.total)
}

// followBacklog takes each final block's height. The ledger may be ahead, since it makes several blocks final at once.
func (p *Pool) followBacklog(height uint64) {
	if next := p.Backlog(); next.Height <= height {
		p.rations.advance(next)
	}
}

// Deferred takes how many of each member's instructions a block that is not yet final has made wait. It begins a ration a
// second sooner than the final block would, and a second's flood takes the clock two more to carry out.
func (p *Pool) Deferred(counts map[uint64]int) {
	for member, count := range counts {
		u := p.rations.rationed[member]
		u.part = max(u.part, float64(count)/float64(max(p.shelf.mayWait.byPayer[member], count)))
		p.rations.rationed[member] = u
	}
}
