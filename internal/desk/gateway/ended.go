package gateway

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
)

// endedTrades remembers on disk how each of the member's trades ended, so that a message which repeats the trade's TxId
// can be refused for three months. It uses the kind of index in which a validator keeps refs, which needs bounded
// memory however many entries it has.
//
// The gateway's journal alone says which of the index's entries count: see endedSpan. An entry is synced before the
// journal's record that includes it, and is removed only after a record that excludes it. So if a turn adds entries and
// crashes before its commit, the next start ignores them.
//
// After an error of the disk, the index stays failed. A lookup then finds nothing, and the turn's commit fails.
type endedTrades struct {
	index *refindex.Index
	*endedSpan
}

// An endedSpan is the part of endedTrades that is saved in the journal.
type endedSpan struct {
	// First and End bound the numbers of the entries that count.
	First, End uint64
	// Newest is the time of the last entry. No entry is dated earlier than the entry before it, so entries can be
	// forgotten in order.
	Newest int64
}

// The index was made for refs, so a trade's ending is stored in the bytes of an entry's Terms, at these offsets.
const (
	outcomeOffset = iota
	correctableOffset
	timeOffset
)

func openEndedTrades(fs disk.FS, path string, span *endedSpan) (*endedTrades, error) {
	var seed [32]byte
	cryptorand.Read(seed[:])
	index, err := refindex.Open(fs, path, refindex.Options{Random: rand.New(rand.NewChaCha8(seed)), OnFailure: func(error) {}})
	if err != nil {
		return nil, err
	}
	if !index.Holds(span.First, span.End) {
		return nil, errors.Join(fmt.Errorf("%s is damaged, and without it an instruction might be sent twice", path), index.Close())
	}
	index.Seek(span.End)
	return &endedTrades{index, span}, nil
}

func keyOf(id string) refindex.Key {
	sum := sha256.Sum256([]byte(id))
	return refindex.Key(sum[:])
}

// find returns the outcome of the newest ended trade with a TxId, as an entry with only Outcome and Correctable set. It
// returns nil if there is no such trade.
func (t *endedTrades) find(id string) *entry {
	found, err := t.index.Lookup(keyOf(id), t.First, t.End)
	if err != nil || len(found) == 0 {
		return nil
	}
	ending := found[0].Terms
	return &entry{Outcome: instruction.Outcome(ending[outcomeOffset]), Correctable: ending[correctableOffset] != 0}
}

// add makes some trades' endings durable. It also reports any error that the index has had.
func (t *endedTrades) add(trades map[string]*entry) error {
	if len(trades) == 0 {
		return t.index.Err()
	}
	var added []refindex.Entry
	for _, id := range slices.Sorted(maps.Keys(trades)) {
		e := trades[id]
		t.Newest = max(t.Newest, e.Ended)
		stored := refindex.Entry{Key: keyOf(id)}
		stored.Terms[outcomeOffset] = byte(e.Outcome)
		if e.Correctable {
			stored.Terms[correctableOffset] = 1
		}
		binary.BigEndian.PutUint64(stored.Terms[timeOffset:], uint64(t.Newest))
		added = append(added, stored)
	}
	t.End += uint64(len(added))
	return errors.Join(t.index.Append(added), t.index.Sync())
}

// forget stops counting the trades that ended before a time.
func (t *endedTrades) forget(before int64) {
	t.First += uint64(sort.Search(int(t.End-t.First), func(i int) bool {
		stored, err := t.index.Read(t.First+uint64(i), 1)
		return err != nil || int64(binary.BigEndian.Uint64(stored[0].Terms[timeOffset:])) >= before
	}))
}

// tidy frees the disk space of forgotten trades, and takes a short step of compaction. The journal must have been saved
// first, so that it no longer counts those trades.
func (t *endedTrades) tidy() error { return errors.Join(t.index.Forget(t.First), t.index.Compact()) }

func (t *endedTrades) close() error {
	if t == nil {
		return nil
	}
	return t.index.Close()
}

// tradeOf returns the entry of a TxId, from memory or from the disk, or nil.
func (g *Gateway) tradeOf(id string) *entry {
	if e := g.Entries.rows[id]; e != nil {
		return e
	}
	return g.ended.find(id)
}

// storeEnded removes from memory the instructions that the ledger has ended in this turn. The endings of trades go to
// the disk. Requests to hold, release or cancel are simply dropped, since nothing needs them any more.
func (g *Gateway) storeEnded() error {
	trades := map[string]*entry{}
	for name, e := range g.Entries.changed {
		// "Ref already used" for a ref that the gateway made means that an earlier try, which a node had rejected,
		// reached the ledger after all. The entry stays, since that try's receipts must be reported under the TxId.
		if e == nil || !e.Outcome.Ended() || e.Outcome == instruction.RefUsed && e.Ref != "" {
			continue
		}
		if e.Target == "" {
			trades[name] = e
		}
		g.setEntry(name, nil)
	}
	return g.ended.add(trades)
}
