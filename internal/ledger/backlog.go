package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A Backlog is what awaits its turn after a committed block. Relays go by it to leave the rest at the desks. It is no part of
// the state, and no rule reads it.
type Backlog struct {
	Height uint64
	// Members has those that have had an instruction wait since the clock fell behind. It is empty once the clock has caught up.
	Members map[uint64]Waiting
	// Room is how many instructions of one member may wait, and AllRoom how many of all. Both are zero if relays needn't keep to them.
	Room, AllRoom int
	// Ration is how many the clock carries out in a pair of blocks with time to spare, even at its slowest pace.
	Ration int
}

// Waiting counts a member's instructions that await their turn Now, and all that have Begun to since the clock fell behind.
type Waiting struct{ Now, Begun int }

// rationParts divides the clock's budget to give the ration. The slowest pace leaves a quarter of the budget, and the dearest
// transfer takes about 15,000 of that.
const rationParts = 120_000

// Backlog returns what awaits its turn.
func (m *Membership) Backlog() Backlog { return m.backlog }

// describeBacklog goes on from the Backlog of the block before.
func (l *Ledger) describeBacklog(final *layer, before Backlog) Backlog {
	version, isBehind := final.amendments.Epoch.Version, final.isBehind()
	b := Backlog{Height: final.Height, Ration: min(max(l.Limits.Budget/rationParts, 1), math.MaxInt32)}
	// An older version has room for less than a quick network's block. To keep to that all day would slow every large file.
	if version >= 3 && (rule.AWindowHasRoomToWait.HoldsIn(version) || isBehind || l.queues.NextNight(final.Time, &l.Limits) != 0) {
		b.Room, b.AllRoom = l.Limits.RoomAside(version)
	}
	if isBehind {
		b.Members = map[uint64]Waiting{}
		for index, member := range final.Members.List {
			_, aside := final.register.OpenAndAside(uint32(index))
			if w := (Waiting{aside, before.Members[member.ID].Begun + final.tradeLog.Deferred(uint32(index))}); w != (Waiting{}) {
				b.Members[member.ID] = w
			}
		}
	}
	return b
}

// Deferred counts, by member, the instructions that the newest block has made await their turn.
func (l *Ledger) Deferred() map[uint64]int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tip, counts := l.tip(), map[uint64]int{}
	for index := 0; tip.isBehind() && index < len(tip.Members.List); index++ {
		if count := tip.tradeLog.Deferred(uint32(index)); count > 0 {
			counts[tip.Members.List[index].ID] = count
		}
	}
	return counts
}

// A Burden counts a member's instructions that are open, or await their turn.
type Burden struct {
	Member uint64
	Count  int
}

// heaviest returns the largest burden while the clock is behind, and otherwise zero.
func (at *layer) heaviest() (most Burden) {
	if at.isBehind() {
		for index, member := range at.Members.List {
			if open, aside := at.register.OpenAndAside(uint32(index)); open+aside > most.Count {
				most = Burden{member.ID, open + aside}
			}
		}
	}
	return most
}
