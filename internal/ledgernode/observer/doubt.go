package observer

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// opinions is how many streams must bring a long proof of one block before the shortest of them is taken.
const opinions = 8

var errLongProof = errors.New("its proof of a block is long, and another relay may have a shorter one")

// A doubt keeps one relay from padding the proofs that the observer stores, and gives its desks: see chain.Finality.IsLong.
// A stream that brings a long proof is ended, so that another relay is drawn in its place.
type doubt struct {
	mutex sync.Mutex // held by resolveInTurn, which several streams call
	// best is the block that is in doubt, with the shortest of the proofs that have been heard.
	best  *wholeBlock
	heard int
	// heardAt is when each relay first sent it.
	heardAt map[stake.Index]time.Time
}

// resolveInTurn is resolve for relays that are tried in turn. A relay that is heard again shows that the others have had
// theirs, and that ends the doubt. Most may serve no observers, so that each further round would take a minute.
func (d *doubt) resolveInTurn(block *wholeBlock, from stake.Index, now time.Time) (*wholeBlock, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if at, again := d.heardAt[from]; again && d.best.Header == block.Header && now.Sub(at) >= doubtPatience {
		d.heard = opinions
	}
	best, err := d.resolve(block)
	if err != nil {
		d.heardAt[from] = cmp.Or(d.heardAt[from], now)
	}
	return best, err
}

// resolve returns the copy of a block that is to be stored, or errLongProof.
func (d *doubt) resolve(block *wholeBlock) (*wholeBlock, error) {
	proof := block.Finality
	switch {
	case !proof.IsLong():
		return block, nil
	case d.heard >= opinions && block.Height > d.best.Height && proof.Reach() <= d.best.Finality.Reach():
		return block, nil // Nobody had an earlier seal for its ancestor.
	case d.best == nil || d.best.Header != block.Header:
		d.best, d.heard, d.heardAt = block, 0, map[stake.Index]time.Time{}
	case proof.Reach() < d.best.Finality.Reach():
		d.best = block
	}
	if d.heard++; d.heard < opinions {
		return nil, errLongProof
	}
	return d.best, nil
}
