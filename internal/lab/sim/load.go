package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

// The timers.
const (
	// transferEvery is the gap between a study's transfers. Each makes a batch.
	transferEvery = 250 * time.Millisecond
	// loadTrip is the time from a desk to its relay, or back.
	loadTrip = 60 * time.Millisecond
	// failover is how long a desk waits for a relay that is gone, before it turns to another.
	failover = 700 * time.Millisecond
	// resubmitAfter is when a desk that has no receipt tries another relay as well.
	resubmitAfter = 2 * time.Second
	// longestSilence takes its place for a relay that went while the transfer was on its way, once patientLosses copies
	// have been lost like that. It is the most that the Go client waits for an acknowledgement. By then, 4 s have passed,
	// and the TypeScript client would have sent six copies. So these losses cost the desk more than either client.
	longestSilence, patientLosses = time.Second, 2
	// lookEvery is how often the load and the saboteurs look at the chain.
	lookEvery = 10 * time.Millisecond
)

// entryRelays is how many relays the desks use at a time.
const entryRelays = 8

// A load is a steady trickle of transfers, whose waits measure consensus and nothing else. So the transfers go to
// honest relays only. A transfer counts as confirmed one loadTrip after half of the connected honest relays have it
// final.
type load struct {
	*world
	every        time.Duration
	all, waiting []*transfer
	entries      [entryRelays]*machine
	// confirmed is the height that half of the relays have reached.
	confirmed uint64
	plotted   int
	// plotters is how many of the first founders send no transfer that is waited for.
	plotters int
}

type transfer struct {
	// isDatedByDispatch says that its desk gives the time of sending, whatever its own signatures say.
	isDatedByDispatch bool
	order
	// height and confirmedAt are zero while it waits.
	height                   uint64
	submittedAt, confirmedAt time.Duration
	// statesSendingTime has the relay hold it back as the API does. The others rely on their signatures, as in version 3.
	statesSendingTime bool
	// lost counts the copies whose relays went before they arrived.
	lost int
}

func (w *world) startLoad(every time.Duration) *load {
	l := &load{world: w, every: every}
	l.keepSubmitting()
	l.keepConfirming()
	return l
}

func (l *load) keepSubmitting() {
	l.submit(l.newTransfer())
	l.after(l.every, l.keepSubmitting)
}

func (l *load) newTransfer() *transfer {
	t := &transfer{order: l.signedTransfer(fmt.Sprint("transfer ", len(l.all)), l.plotters+len(l.all)%(ledgertest.Founders-l.plotters)), submittedAt: l.now}
	l.all, l.waiting = append(l.all, t), append(l.waiting, t)
	return t
}

// plottersTransfer returns a signed transfer for attackers who have a member's key. Nobody waits for it.
func (l *load) plottersTransfer() []byte {
	l.plotted++
	return l.signedTransfer(fmt.Sprint("plotted ", l.plotted), 0).encoded
}

// signedTransfer returns a transfer from one founding member to the next. turn picks the member.
func (l *load) signedTransfer(ref string, turn int) (o order) {
	account := func(turn int) instruction.Account {
		return instruction.Account{Member: ledgertest.Members[turn%ledgertest.Founders], ID: ledgertest.Accounts[0]}
	}
	from, to := account(turn), account(turn+1)
	o.Instruction = instruction.Instruction{
		Kind: instruction.FOP, Ref: ref, Expiry: dawn.Add(l.now + 24*time.Hour).UnixMilli(),
		From: from, To: to, ISIN: ledgertest.Bonds[0], Quantity: 1, Signatures: []instruction.Signature{{Member: from.Member}},
	}
	l.desks.sign(&o)
	return o
}

func (l *load) submit(t *transfer) {
	if t.confirmedAt != 0 {
		return
	}
	entry := l.entries[l.random.IntN(entryRelays)]
	if entry == nil || !entry.servesDesks() {
		l.after(failover, func() {
			l.replaceEntries()
			l.submit(t)
		})
		return
	}
	p := entry.ledgerNode
	p.after(loadTrip, func() {
		p.post(false, func(now time.Time) {
			if p.servesDesks() && !p.hasFinal(t) && !l.isHeldBack(t, p) {
				_ = p.ledger.Submit(now, l.desks.dispatch(p, t.dispatchedAt(), ledgertest.Envelopes(t.encoded)), nil) // It may be overloaded, and the desk will send again anyway.
			}
		})
	})
	l.after(loadTrip, func() {
		if !entry.servesDesks() {
			t.lost++
		}
		wait := resubmitAfter
		if t.lost > patientLosses && !entry.servesDesks() {
			wait = longestSilence
		}
		l.after(wait-loadTrip, func() { l.submit(t) })
	})
}

func (p *process) hasFinal(t *transfer) bool {
	_, final := p.ledger.Replica().Recall(&t.Instruction)
	return final
}

func (m *machine) isConnected() bool { return m.process != nil && !m.process.paused && !m.cutOff }

func (m *machine) servesDesks() bool {
	p := m.desksNode()
	if p == nil || p.paused || !m.isConnected() || m.faulty {
		return false
	}
	state := p.ledger.Status().Condition
	return state != condition.CatchingUp && state != condition.Halted
}

// replaceEntries has the desks leave the relays that are gone for others that answer.
func (l *load) replaceEntries() {
	answering := slices.DeleteFunc(slices.Clone(l.relays), func(m *machine) bool { return !m.servesDesks() })
	for i, entry := range l.entries {
		if len(answering) > 0 && (entry == nil || !entry.servesDesks()) {
			l.entries[i] = pick(l.random, answering...)
		}
	}
}

func (l *load) keepConfirming() {
	l.after(lookEvery, l.keepConfirming)
	if l.judge.highest <= l.confirmed {
		return
	}
	relays := slices.DeleteFunc(slices.Clone(l.relays), func(m *machine) bool {
		return !m.isConnected() || m.faulty || m.desksNode() == nil
	})
	if len(relays) == 0 {
		return
	}
	slices.SortStableFunc(relays, func(a, b *machine) int { return cmp.Compare(a.ledgerNode.told, b.ledgerNode.told) })
	median := relays[len(relays)/2].ledgerNode
	if median.told <= l.confirmed {
		return
	}
	l.confirmed = median.told
	l.waiting = slices.DeleteFunc(l.waiting, func(t *transfer) bool {
		if place, final := median.ledger.Replica().Recall(&t.Instruction); final && place.Height <= l.confirmed {
			t.height, t.confirmedAt = place.Height, l.now+loadTrip
			l.checkDate(t)
		}
		return t.confirmedAt != 0
	})
}

// isHeldBack stands in for the API's check of the sending time, since these transfers go straight to the pool.
func (l *load) isHeldBack(t *transfer, at *process) bool {
	until := access.MomentOf(dawn.Add(t.submittedAt)).HoldUntil(t.dispatchedAt(), t.Deadline(), l.network.Parameters.ClockTolerance.Duration())
	return t.statesSendingTime && int64(at.ledger.Replica().Final().Time) <= until
}

// dispatchedAt is the time that a transfer's dispatch gives.
func (t *transfer) dispatchedAt() int64 {
	if t.isDatedByDispatch {
		return dawn.Add(t.submittedAt).UnixMilli()
	}
	return t.SignedAt()
}

// checkDate requires that a transfer whose desk has a clock doesn't count as of a time before it was sent.
func (l *load) checkDate(t *transfer) {
	block, known := l.judge.final[t.height]
	early := dawn.Add(t.submittedAt).Sub(time.UnixMilli(int64(block.Time))).Truncate(time.Millisecond)
	if known && (t.dispatchedAt() > 0 || t.statesSendingTime) && early > l.network.Parameters.ClockTolerance.Duration() {
		l.fail("block %d is dated %v before %v was sent", t.height, early, &t.order)
	}
}

// submittedBetween returns the transfers of a stretch of time.
func (l *load) submittedBetween(from, to time.Duration) []*transfer {
	return slices.DeleteFunc(slices.Clone(l.all), func(t *transfer) bool { return t.submittedAt < from || t.submittedAt >= to })
}

func allConfirmed(transfers []*transfer) bool {
	return !slices.ContainsFunc(transfers, func(t *transfer) bool { return t.confirmedAt == 0 })
}
