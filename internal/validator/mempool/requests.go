package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/timer"
)

// A relay can't tell a lost answer from a late one, so it asks again. When machines are overloaded all answers
// are late, and every candidate and every inventory that names a batch would fetch another copy of it. That adds to the
// overload, which then outlasts its cause.
//
// Copies that arrive for nothing show which case it is. So the relay runs up a debt for each, and pays it off at
// wasteRate. It lets as much time as it owes pass before it asks for any one batch again. A relay that gets few copies
// owes nothing, and asks again at once. A faulty peer can send copies too, which is why the wait has a low limit.
const (
	// wasteRate is in bytes a second. It is about twice what batches bring at 3,000 transfers a second.
	wasteRate = 1 << 20
	// maxRemembered requests are those of several full blocks.
	maxRemembered = 16 * maxDigests
)

type requests struct {
	// madeAt has when each batch was last requested.
	madeAt map[chain.Hash]time.Time
	// paidAt is when the debt will have been paid off.
	paidAt time.Time
}

func (p *Pool) noteDuplicate(size int) {
	p.intake.duplicateBytes += uint64(size)
	owed := timer.Later(p.requests.paidAt, p.now).Add(time.Duration(size) * time.Second / wasteRate)
	p.requests.paidAt = timer.Earlier(owed, p.now.Add(maxDebt))
}

// isAwaited reports whether a batch was requested so lately that the answer is probably only late.
func (p *Pool) isAwaited(digest chain.Hash) bool {
	return p.now.Sub(p.requests.madeAt[digest]) < min(p.requests.paidAt.Sub(p.now), maxRequestGap)
}

// mayRequestListed says whether to request a batch from a relay that lists it. Liars could list it first and withhold it, every
// time. So a relay is also asked out of turn, with a chance that is its share of stake.
func (p *Pool) mayRequestListed(from stake.Index, digest chain.Hash) bool {
	if p.intake.bad[digest] != nil || p.now.Sub(p.requests.madeAt[digest]) < minRequestGap {
		return false
	}
	table := p.config.Network.Table
	return !p.isAwaited(digest) || p.random.Uint64N(table.Total()) < table.Of(from)
}

func (p *Pool) request(from stake.Index, digests []chain.Hash) {
	madeAt := p.requests.madeAt
	if len(madeAt) >= maxRemembered {
		clear(madeAt)
	}
	for _, digest := range digests {
		madeAt[digest] = p.now
	}
	for some := range slices.Chunk(digests, maxDigests) {
		p.config.Peers.Send(from, message{kind: kindRequest, digests: some}.encode())
	}
}
