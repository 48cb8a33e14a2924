package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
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
			if w := (Waiting{aside, before.Members[member.ID].Begun + final.tradeLog.Deferred(uint32(index)).Count}); w != (Waiting{}) {
				b.Members[member.ID] = w
			}
		}
	}
	return b
}

// Deferrals are by member.
type Deferrals map[uint64]trades.Deferral

// Deferred returns what the newest block has made await its turn, or nil if the clock is not behind.
func (l *Ledger) Deferred() Deferrals {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tip := l.tip()
	if !tip.isBehind() {
		return nil
	}
	all := Deferrals{}
	for index, member := range tip.Members.List {
		if d := tip.tradeLog.Deferred(uint32(index)); d.Count > 0 {
			all[member.ID] = d
		}
	}
	return all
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
