package catchup

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The mender makes this relay's newest checkpoint whole. A piece can last for years, and so may rot. And a relay that has
// fetched only the changes lacks the sweeps that came with them. It fetches one answer a second at most, and needs no timer
// of its own, since the repairs have one.
type mender struct {
	*Service
	lookAt time.Time
	// working is set while it looks at the store, or puts pieces there.
	working bool
	// scrubbed counts the pieces that have been read for damage.
	scrubbed int
	// wholeAt is when the newest checkpoint was last seen to be whole, this relay was last catching up, or asking last failed.
	wholeAt time.Time
	// asked says that it has asked since then. One answer is enough for a small ledger, and doesn't wait for mendPatience.
	asked   bool
	request *request
	askedAt time.Time
}

func (m *mender) advance(now time.Time) {
	if m.session != nil || m.wholeAt.IsZero() {
		m.wholeAt, m.lookAt, m.asked = now, now, false
	}
	if m.request != nil && m.request.ended {
		m.request = nil
	} else if m.request != nil && now.Sub(m.askedAt) >= stuckAfter {
		m.fetcher.withdraw(m.request)
		m.request, m.wholeAt = nil, now
	}
	if m.session == nil && m.request == nil && !m.working && !now.Before(m.lookAt) {
		m.look(now)
	}
}

func (m *mender) look(now time.Time) {
	m.working, m.lookAt, m.scrubbed = true, now.Add(pieceScrubInterval), m.scrubbed+1
	var lacking []chain.Hash
	m.start(job.Repair, 0, func() error {
		needs := m.Store.Needs(slices.Max(append(m.Store.Checkpoints(), 0)))
		if len(needs) > 0 && m.Store.HasPiece(needs[m.scrubbed%len(needs)]) {
			if _, err := m.Store.Piece(needs[m.scrubbed%len(needs)]); err != nil {
				m.Logger.Warn("a piece of the newest checkpoint can't be read", "error", err)
			}
		}
		lacking = slices.DeleteFunc(slices.Clone(needs), m.Store.HasPiece)
		return nil
	}, func(now time.Time) {
		if m.working = false; len(lacking) == 0 {
			m.wholeAt, m.asked = now, false
		} else if !m.asked || now.Sub(m.wholeAt) >= mendPatience {
			m.lookAt, m.asked = now.Add(scrubInterval), true
			m.fetch(now, lacking)
		}
	})
}

func (m *mender) fetch(now time.Time, lacking []chain.Hash) {
	m.fetcher.random.Shuffle(len(lacking), func(a, b int) { lacking[a], lacking[b] = lacking[b], lacking[a] })
	r := requestPieces(lacking[:min(len(lacking), maxPiecesPerAnswer)], func(pieces [][]byte) { m.keep(lacking, pieces) })
	r.query.patient, r.rank, r.servedBy = true, math.MaxUint64, offersCheckpoint(1)
	m.request, m.askedAt = m.fetcher.add(r), now
}

// keep stores one piece in each job, since each is synced, and a long job on a slow disk looks like a hang.
func (m *mender) keep(hashes []chain.Hash, pieces [][]byte) {
	if m.working = len(pieces) > 0; m.working {
		m.start(job.Repair, answerCost, func() error { return m.Store.PutPackedPiece(hashes[0], pieces[0]) }, func(time.Time) { m.keep(hashes[1:], pieces[1:]) })
	}
}
