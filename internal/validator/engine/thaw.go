package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// A leaf that has been frozen finds every block and certificate since then in its sockets. Taken in order, each is
// news, so it would verify, sign and sync its way through heights that are long final: 0.2 s of a core after 20 s, beside
// the ledger nodes that the chain is waiting for. So it first reads for a moment without acting, and then begins with the
// newest certificates. The rest is then stale, and is dropped unverified. Nothing that is still of use is lost.
const (
	// A leaf has been frozen if it runs frozenFor after it asked to be woken.
	frozenFor = 2 * time.Second
	// thawTime is how long it then reads, unless mostThawBytes come sooner.
	thawTime, mostThawBytes = 200 * time.Millisecond, 1 << 20
)

// A thaw holds the messages that a leaf reads just after it was frozen. The zero value is ready.
type thaw struct {
	// until is when the present thaw ends, or zero. endedAt is when the last one did.
	until, endedAt time.Time
	held           []heldMessage
	bytes          int
}

type heldMessage struct {
	from    stake.Index
	payload []byte
}

// lasts reports whether messages are to be held, given when the leaf had asked to be woken.
func (t *thaw) lasts(now, deadline time.Time) bool {
	if t.until.IsZero() && now.Sub(timer.Later(deadline, t.endedAt)) > frozenFor {
		t.until = now.Add(thawTime)
	}
	return now.Before(t.until) && t.bytes < mostThawBytes
}

func (t *thaw) hold(from stake.Index, payload []byte) {
	t.held, t.bytes = append(t.held, heldMessage{from, payload}), t.bytes+len(payload)+1
}

// end returns what was held: the certificates first, from the highest down, and then all else in order.
func (t *thaw) end(now time.Time) (messages []heldMessage) {
	type ranked struct {
		heldMessage
		height uint64
	}
	var all []ranked
	for _, held := range t.held {
		message, _ := overlay.Decode(held.payload) // One that is malformed is dealt with in its turn.
		entry := ranked{heldMessage: held}
		if certificate := overlay.CertificateIn(message); certificate != nil && certificate.Kind.ShowsRatified() {
			entry.height = certificate.Height
		}
		all = append(all, entry)
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Compare(b.height, a.height) })
	for _, entry := range all {
		messages = append(messages, entry.heldMessage)
	}
	*t = thaw{endedAt: now}
	return messages
}

// isThawing reports whether this leaf is still reading after a freeze. Once that is over, it takes what it has read.
func (e *Engine) isThawing(now time.Time) bool {
	if e.idle || e.core.Relay && e.thaw.until.IsZero() {
		return false
	}
	if e.thaw.lasts(now, e.router.Deadline()) {
		return true
	}
	if !e.thaw.until.IsZero() {
		for _, held := range e.thaw.end(now) {
			if !e.halted() {
				e.receiveConsensus(now, held.from, held.payload)
			}
		}
	}
	return false
}
