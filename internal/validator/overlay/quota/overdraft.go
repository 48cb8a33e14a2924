package quota

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// While a link is read only at its quota, a flood looks the same as an honest backlog, which may have piled up for any
// length of time. What tells them apart is that a backlog goes with its connection. So a peer that stays beyond its quota is
// first hung up on, which costs an honest one nothing but stale messages. It is shed only if it stays beyond it even then.

const (
	// A peer stays beyond its quota if at least manyHeld of its messages have had to wait, and its bucket has never regained
	// a quarter of its depth, for hangUpAfter or then for shedAfter. The first is long enough for all that was read earlier to have been charged.
	manyHeld               = 64
	hangUpAfter, shedAfter = 5 * time.Second, 10 * time.Second
)

// A Verdict says what to do about a peer whose next message must wait.
type Verdict uint8

// The verdicts.
const (
	Wait Verdict = iota
	HangUp
	Shed
)

// An overdraft is a time in which a peer's bucket has been nearly empty. The zero value is none.
type overdraft struct {
	since time.Time
	// held counts the messages that have had to wait since, and debt is by how much the last overdrew the bucket.
	held int
	debt float64
	// hungUp is set if it has outlasted a connection.
	hungUp bool
}

// after returns the overdraft once so much has been used of a bucket of that depth.
func (o overdraft) after(used, depth float64, now time.Time) overdraft {
	if used <= depth*3/4 {
		return overdraft{}
	}
	if o.debt = used - depth; o.debt > 0 {
		if o.held++; o.held == 1 {
			o.since = now
		}
	}
	return o
}

// Judge is for a peer that Charge has just told to wait. The caller must carry the verdict out.
func (b *Buckets) Judge(peer stake.Index) (verdict Verdict) {
	own := b.byPeer[peer]
	switch lasted := own.at.Sub(own.since); {
	case own.held < manyHeld || lasted < hangUpAfter || own.hungUp && lasted < shedAfter:
		return Wait
	case own.hungUp:
		verdict = Shed
	default:
		verdict = HangUp
	}
	// The new connection owes nothing for the old one's backlog, but gets no fresh bucket either.
	own.used -= max(0, own.debt)
	own.overdraft = overdraft{hungUp: verdict == HangUp}
	b.byPeer[peer] = own
	return verdict
}
