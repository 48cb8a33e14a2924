package mempool

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/footprint"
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
// The second rule covers only the instructions that are likely to wait: see sources.go.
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
	// sources are by member. They go by executed blocks, and so are ahead of the rest.
	sources map[uint64]*sources
}

// A usage is what a member has had beyond its portions, and the part of its latest instructions that had to wait.
type usage struct {
	owed int
	part float64
}

func (u usage) paying(sum int) usage { return usage{max(u.owed-sum, 0), u.part} }

// allows reports whether more may follow the own that are on their way.
func (u usage) allows(more, own, portion int) bool {
	return u.part == 0 || own+more <= fewInstructions || u.owed+int(u.part*float64(own)) < savedRations*portion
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
		rationed[member] = u.paying(pairs * r.portion)
	}
	for _, s := range r.sources {
		s.ofNew = s.ofNew.paying(pairs * r.portion)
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

// A traffic is how many of a member's instructions are on their way, and how many of everybody's.
type traffic struct{ own, all int }

// hasRoom reports whether what waits or is on its way fills less than so many quarters of the room.
func (r *rations) hasRoom(member uint64, quarters int, t traffic) bool {
	return r.Room == 0 || 4*(r.Members[member].Now+t.own) < quarters*r.Room && 4*(r.waiting+t.all) < quarters*r.AllRoom
}

// admits reports whether a member may send so many more, whatever their sources.
func (r *rations) admits(member uint64, more, own, all int) bool {
	quarters := 2
	if more <= fewInstructions {
		quarters = 3
	}
	return r.hasRoom(member, quarters, traffic{own, all}) && r.rationed[member].allows(more, own, r.portion)
}

// admitsBodies is admits, but looks at the sources if it must. So many relays may each take as much at the same time.
func (r *rations) admitsBodies(member uint64, bodies [][]byte, t traffic, relays int) bool {
	more := countMayWait(bodies)
	if more == 0 || r.admits(member, more, t.own, t.all) {
		return true
	}
	s := r.sources[member]
	rationed, anyHasSource := s.sift(bodies)
	if len(rationed) > 0 || anyHasSource && s != nil && !s.ofNew.allows(more, t.own, r.portion) {
		return false
	}
	// A rationed source may fill half of the room by itself, so the others have the third quarter too.
	mayFillMore := !anyHasSource || s != nil && s.hasHeavy
	return r.hasRoom(member, 2, t) || more <= fewInstructions && r.hasRoom(member, 3, t) ||
		mayFillMore && r.hasRoom(member, 3, traffic{t.own + relays*more, t.all + relays*more})
}

// noteDeferred takes what a block that is not yet final has made wait, given what is on its way. It begins a ration a second sooner
// than the final block would, and a second's flood takes the clock two more to carry out.
func (r *rations) noteDeferred(all ledger.Deferrals, coming lines) {
	if all == nil || r.sources == nil {
		r.sources = map[uint64]*sources{}
	}
	anew, allAnew := make(map[uint64]int, len(all)), 0
	for member, d := range all {
		u := r.rationed[member]
		u.part = max(u.part, float64(d.Count)/float64(max(coming.byPayer[member], d.Count)))
		if r.rationed[member] = u; r.sources[member] == nil {
			r.sources[member] = &sources{waits: map[footprint.Key]int{}}
		}
		anew[member] = r.sources[member].note(d.BySource, r.Ration)
		allAnew += anew[member]
	}
	for member, count := range anew {
		r.sources[member].charge(count, coming.byPayer[member], allAnew > r.Ration)
	}
}

func (p *Pool) trafficOf(member uint64) traffic {
	coming, queued := &p.shelf.mayWait, &p.submissions.queuedMayWait
	return traffic{coming.byPayer[member] + p.queues()*queued.byPayer[member], coming.total + p.queues()*queued.total}
}

// clockAdmits reports whether the settlement clock has room for so many more of a member's instructions, whatever their sources.
func (p *Pool) clockAdmits(member uint64, more int) bool {
	t := p.trafficOf(member)
	return p.rations.admits(member, more, t.own, t.all)
}

// Rationed reports whether the settlement clock keeps these bodies of a member's at the desk, and gives the place of the first from
// each rationed source. With no bodies, it reports whether that may befall any of the member's.
func (p *Pool) Rationed(member uint64, bodies [][]byte) (is bool, places []int) {
	if len(bodies) == 0 {
		return !p.clockAdmits(member, fewInstructions+1), nil
	}
	if p.rations.admitsBodies(member, bodies, p.trafficOf(member), p.queues()) {
		return false, nil
	}
	places, _ = p.rations.sources[member].sift(bodies)
	return true, places
}

// followBacklog takes each final block's height. The ledger may be ahead, since it makes several blocks final at once.
func (p *Pool) followBacklog(height uint64) {
	if next := p.Backlog(); next.Height <= height {
		p.rations.advance(next)
	}
}

// Deferred takes ledger.Ledger.Deferred, after each executed block.
func (p *Pool) Deferred(all ledger.Deferrals) { p.rations.noteDeferred(all, p.shelf.mayWait) }
