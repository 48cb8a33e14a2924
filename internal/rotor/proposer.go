package rotor

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/batch"
	"github.com/tidewater-clearing/tidewater/internal/chain"
)

const (
	// sliceInterval spaces the first proposer's slices. One is timed lastSliceLead
	// before the opening, so that little is left to cut with the proposal.
	sliceInterval = 250 * time.Millisecond
	lastSliceLead = 70 * time.Millisecond
	// takeOverAfter, times its rank, is how long a later proposer waits to see an
	// item in another's slice: an interval, two hops and some slack.
	takeOverAfter = 600 * time.Millisecond
	// maxOffered bounds the items that wait for a slice.
	maxOffered = 1 << 18
)

// offered is an unchecked item that this validator may have to slice.
type offered struct {
	item      []byte
	rank      int
	came, due time.Time
}

func (p *Pool) takeOffer(rank int, items [][]byte) {
	now := time.Now()
	rank = min(rank, proposersOffered)
	due := now.Add(time.Duration(rank) * takeOverAfter)
	if rank == 0 {
		_, opening := p.opening()
		interval := min(sliceInterval, p.Network.Parameters.BlockInterval.Duration()/4)
		due = now.Add((opening.Add(-lastSliceLead).Sub(now)%interval + interval) % interval)
	}
	for _, item := range items {
		k := p.key(item)
		if earlier, known := p.offered[k]; (!known || due.Before(earlier.due)) && p.shelf.index[k] == nil && len(p.offered) < maxOffered {
			p.offered[k] = offered{item, rank, now, due}
			p.cutAlarm.set(due)
		}
	}
}

// stream slices all the items of any rank of which one is due.
func (p *Pool) stream() {
	p.mutex.Lock()
	p.cutAlarm.at = time.Time{}
	now, rank := time.Now(), -1
	for _, o := range p.offered {
		if !o.due.After(now) {
			rank = max(rank, o.rank)
		}
	}
	p.mutex.Unlock()
	p.cut(rank)
}

// cut checks, slices and spreads the items up to a rank, in the order they came.
func (p *Pool) cut(rank int) {
	p.cutting.Lock()
	defer p.cutting.Unlock()
	for items := range chunks(p.takeOffered(rank)) {
		if items = p.sound(items); len(items) == 0 {
			continue
		}
		contents, err := batch.Decode(batch.Encode(p.Self, uint64(time.Now().UnixNano()), items))
		if err != nil || p.Store.PutBatch(contents.Digest, contents.Data) != nil {
			continue // The entry nodes offer them again.
		}
		shreds := p.code.split(contents.Data)
		p.mutex.Lock()
		p.shelve(contents, false)
		p.seedRelays(contents, shreds)
		p.mutex.Unlock()
	}
}

func (p *Pool) takeOffered(rank int) (items [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var taken []offered
	for k, o := range p.offered {
		if o.rank <= rank {
			taken = append(taken, o)
			delete(p.offered, k)
		} else {
			p.cutAlarm.set(o.due)
		}
	}
	slices.SortFunc(taken, func(a, b offered) int { return cmp.Or(a.came.Compare(b.came), bytes.Compare(a.item, b.item)) })
	for _, o := range taken {
		items = append(items, o.item)
	}
	return items
}

// sound leaves out the instructions whose signatures are not good.
func (p *Pool) sound(items [][]byte) (kept [][]byte) {
	var instructions [][]byte
	for _, item := range items {
		if isNonce(item) {
			kept = append(kept, item)
		} else {
			instructions = append(instructions, item)
		}
	}
	if p.Verifier.VerifyAll(instructions) == nil {
		return items
	}
	for i, fault := range p.Verifier.VerifyEach(instructions) {
		if fault == nil {
			kept = append(kept, instructions[i])
		}
	}
	return kept
}

// Select cuts a last slice, which holds up the caller for as long as its check
// takes, and returns the slices to propose, oldest first.
func (p *Pool) Select(exclude map[chain.Hash]bool) (digests []chain.Hash) {
	p.cut(proposersOffered)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	limits, size := p.Network.Parameters, 0
	for _, s := range p.shelf.pending {
		if exclude[s.Digest] {
			continue
		}
		if size += len(s.Data); size > int(limits.MaxBlockBytes) || len(digests) == int(limits.MaxBlockBatches) {
			break
		}
		p.name(s)
		digests = append(digests, s.Digest)
	}
	return digests
}
