package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// A validator that has been frozen finds every block and certificate since then in its sockets. Taken in order, each is
// news, so it would verify, sign and sync its way through heights that are long final: 0.2 s of a core after 20 s, beside
// the ledger nodes that the chain is waiting for. So it first reads for a moment without acting, and then begins with the
// newest certificates. The rest is then stale, and is dropped unverified. Nothing that is still of use is lost.
const (
	// It has been frozen if it runs frozenFor after it asked to be woken.
	frozenFor = 2 * time.Second
	// thawTime is how long it then reads, unless mostThawBytes come sooner.
	thawTime, mostThawBytes = 200 * time.Millisecond, 1 << 20
	// A relay's ledger node needs the blocks. So a relay takes them in order, unless it was frozen for so many block intervals
	// more. That would be over its budget of signature checks, and its ledger node catches up in bulk instead.
	mostIntervalsInOrder = 24
	// A read that passes over longBacklog heights is followed by another, since the sockets may have more. A liar could claim any
	// heights, so that goes on for at most a twentieth of the freeze, and for mostReads.
	longBacklog, freezePerThaw, mostReads = 32, 20, 16
	// mostHeightsBack is how far below the newest verified certificate a message may have come, and still be looked at.
	mostHeightsBack = 128
)

// A thaw holds the messages that a validator reads just after it was frozen. The zero value is ready.
type thaw struct {
	// until is when the present read ends, or zero. endedAt is when the last thaw did.
	until, endedAt time.Time
	readsLeft      int
	held           []heldMessage
	// highest is the greatest height that is held. The present read has had so many bytes, and has raised it so many times.
	highest      uint64
	bytes, rises int
}

type heldMessage struct {
	from    stake.Index
	payload []byte
	// height is that which it claims to show ratified, or 0. came is the greatest that had been claimed when it came.
	height, came uint64
}

// lasts reports whether messages are to be held, given when the validator had asked to be woken.
func (t *thaw) lasts(now, deadline time.Time) bool {
	if late := now.Sub(timer.Later(deadline, t.endedAt)); t.until.IsZero() && late > frozenFor {
		t.until, t.readsLeft = now.Add(thawTime), int(min(late/freezePerThaw/thawTime, mostReads))-1
	}
	if now.Before(t.until) && t.bytes < mostThawBytes {
		return true
	} else if t.rises <= longBacklog || t.readsLeft <= 0 {
		return false
	}
	t.until, t.readsLeft, t.bytes, t.rises = now.Add(thawTime), t.readsLeft-1, 0, 0
	return true
}

func (t *thaw) hold(from stake.Index, payload []byte) {
	held := heldMessage{from: from, payload: payload}
	message, _ := overlay.Decode(payload) // One that is malformed is dealt with in its turn.
	if certificate := overlay.CertificateIn(message); certificate != nil && certificate.Kind.ShowsRatified() {
		held.height = certificate.Height
	}
	if held.height > t.highest {
		t.highest, t.rises = held.height, t.rises+1
	}
	held.came = t.highest
	t.held, t.bytes = append(t.held, held), t.bytes+len(payload)+1
}

// end returns what was held: the certificates first, from the highest down, and then all else in order.
func (t *thaw) end(now time.Time) []heldMessage {
	messages := t.held
	slices.SortStableFunc(messages, func(a, b heldMessage) int { return cmp.Compare(b.height, a.height) })
	*t = thaw{endedAt: now}
	return messages
}

// isThawing reports whether this validator is still reading after a freeze. Once that is over, it takes what it has read.
func (e *Engine) isThawing(now time.Time) bool {
	if e.idle {
		return false
	}
	deadline := e.router.Deadline()
	if e.core.Relay && now.Sub(deadline) > frozenFor {
		deadline = deadline.Add(mostIntervalsInOrder * e.config.History.Current().Parameters.BlockInterval.Duration())
	}
	if e.thaw.lasts(now, deadline) {
		return true
	}
	if !e.thaw.until.IsZero() {
		for _, held := range e.thaw.end(now) {
			// A relay would still check some of what is old, for each height.
			if isPassed := held.came > 0 && held.came+mostHeightsBack < e.core.Ratified; !isPassed && !e.halted() {
				e.receiveConsensus(now, held.from, held.payload)
			}
		}
	}
	return false
}
