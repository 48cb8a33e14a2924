package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// rankOf sorts the highest priority first.
func rankOf(priority instruction.Priority) uint64 { return uint64(instruction.Top - priority) }

func priorityOf(rank uint64) instruction.Priority {
	return instruction.Top - instruction.Priority(rank)
}

// urgency is the priority with which a trade is queued.
func (t *trade) urgency() instruction.Priority { return max(t.priority, t.groupsPriority) }

// A trade's class is its priority and its day in classBits: the highest priority sorts first, and then the earliest day.
const dayBits, classBits = 22, 24

func (t *trade) class() uint64 { return classOf(t.urgency(), t.day) }

func classOf(priority instruction.Priority, day int32) uint64 {
	return rankOf(priority)<<dayBits | uint64(min(max(day, 0), 1<<dayBits-1))
}

// priorityIn returns the priority of a word that ends with a class.
func priorityIn(word uint64) instruction.Priority {
	return priorityOf(word % (1 << classBits) >> dayBits)
}

// seniority is a trade's number, but puts the market claims first. A claim is numbered when the clock raises it, so the
// budget decides which instructions have lower numbers.
func (t *trade) seniority() uint64 {
	if t.kind == instruction.Claim {
		return t.number
	}
	return 1<<numberBits | t.number
}

// A datedKey is a trade's due time, bond and seniority.
type datedKey [3]uint64

// A datedTrade has a copy of the trade's lapse and sender, so that going through a night's need not load them.
// The members' indexes take 16 bits, and all times up to instruction.MaxTime the rest.
type datedTrade uint64

func (t *trade) dated() datedTrade {
	return datedTrade(min(t.lapse, 1<<48-1))<<16 | datedTrade(t.sides[0].Sender)
}

func (d datedTrade) lapse() int64   { return int64(d >> 16) }
func (d datedTrade) sender() uint16 { return uint16(d) }

func (t *trade) datedKey() datedKey { return datedKey{uint64(t.due), t.bond, t.seniority()} }

func (k datedKey) time() int64    { return int64(k[0]) }
func (k datedKey) number() uint64 { return k[2] % (1 << numberBits) }

func (k datedKey) successor() datedKey { return datedKey{k[0], k[1], k[2] + 1} }

// An alarmKey is the time at which a trade wakes or else is overdue, and its number.
type alarmKey [2]uint64

func (k alarmKey) time() int64    { return int64(k[0]) }
func (k alarmKey) number() uint64 { return k[1] }

// lastMomentKey is zero unless a trade is due, and waits for cover or for a link. The trade may be nil.
func (t *trade) lastMomentKey() alarmKey {
	if t == nil || t.step != instruction.AwaitingSecurities && t.step != instruction.AwaitingCash && t.step != instruction.AwaitingLink && t.step != instruction.Failing {
		return alarmKey{}
	}
	return alarmKey{uint64(t.lapse), t.number}
}

// restKey is zero unless a trade rests. The trade may be nil.
func (t *trade) restKey() alarmKey {
	if t == nil || t.wakes == 0 {
		return alarmKey{}
	}
	return alarmKey{uint64(t.wakes), t.number}
}

// A freshKey is a trade's bond and seniority.
type freshKey [2]uint64

func (t *trade) freshKey() freshKey { return freshKey{t.bond, t.seniority()} }

func (k freshKey) number() uint64      { return k[1] % (1 << numberBits) }
func (k freshKey) successor() freshKey { return freshKey{k[0], k[1] + 1} }

// A shortKey is a trade's place in the queue of the position that it lacks: by class, then the greatest need first.
type shortKey [4]uint64

func queueHead(of state.PositionKey) shortKey { return shortKey{of.Asset, of.Word() << classBits} }

func (k shortKey) lacks() positionWords           { return positionWords{k[0], k[1] >> classBits} }
func (k shortKey) priority() instruction.Priority { return priorityIn(k[1]) }
func (k shortKey) class() uint64                  { return k[1] % (1 << classBits) }
func (k shortKey) need() uint64                   { return ^k[2] }
func (k shortKey) number() uint64                 { return k[3] }

// needing returns the first possible key of the same position and class whose need is at most the given one.
func (k shortKey) needing(most uint64) shortKey { return shortKey{k[0], k[1], ^most, 0} }

func (k shortKey) successor() shortKey { return shortKey{k[0], k[1], k[2], k[3] + 1} }

// An otherLegKey is like a shortKey, without a need.
type otherLegKey [3]uint64

func otherLegsHead(of state.PositionKey) otherLegKey {
	return otherLegKey{of.Asset, of.Word() << classBits}
}

func (k otherLegKey) debits() positionWords { return positionWords{k[0], k[1] >> classBits} }
func (k otherLegKey) number() uint64        { return k[2] }
