package histories

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// A segment is full at segmentBytes or segmentHeights. A restart loses the segment that was being drafted, and these keep
// the work of making it again to about a second.
const segmentBytes, segmentHeights = 16 << 20, 1024

// Config is what a Log is made from.
type Config struct {
	Store *store.Store
	// Founders are the heads before the first block.
	Founders history.Heads
	// Block reads a final block again. It fails as the store does.
	Block func(height uint64) (Block, error)
	// Oldest returns the lowest height that Block may ever give.
	Oldest func() uint64
	// SegmentHeights, if not 0, replaces the usual number. Tests make it small.
	SegmentHeights uint64
}

// A Log keeps the entries of final blocks. It is safe for concurrent use, but only one call of Upkeep may run at a time.
//
// All of it can be made again from the store's blocks. So no block waits for it to reach the disk, and there is one way
// to recover. A restart, a skip to a peer's checkpoint and a damaged file each leave a hole between two segments. Upkeep
// fills that from the blocks, as soon as the store has them.
type Log struct {
	config Config
	shelf  store.Shelf
	// keptHeights is the store's.
	keptHeights uint64

	mutex sync.Mutex
	// segments are in order, and don't overlap. The slice is replaced and never changed, so a reader may keep it.
	segments []segment
	// unwritten are the full drafts among them. tail is the draft of the newest blocks, which comes after them all. It is
	// nil while the ledger replays blocks that the segments have.
	unwritten []*draft
	tail      *draft
	// holes are those that the store may yet give the blocks for, newest first.
	holes []span
	// final is the newest final height, and oldest what Config.Oldest last said.
	final, oldest uint64
	// heldUp has, by a hole's start, the final height at which its next block could not be read.
	heldUp map[uint64]uint64
	// isPutOff is as PutOffMending has said, and isMissed is set once a reader has met a hole since then.
	isPutOff, isMissed bool
	// damaged are files to remove.
	damaged []span
	older   reliance
	// subtrees are some that readers have looked up. Each page of a long feed needs much the same ones as the page before.
	subtrees map[memberSubtree]merkle.Hash

	// mending has, by a hole's start, the draft that is filling it. Only Upkeep uses it.
	mending map[uint64]*draft
}

type segment struct {
	span
	// draft is nil once the file has been written.
	draft *draft
}

// Open lists the segments. It reads none of them.
func Open(config Config) (*Log, error) {
	shelf, names, err := config.Store.OpenShelf(logShelf)
	if err != nil {
		return nil, err
	}
	// A draft that is lost can be made again only while the store has its first block.
	kept := cmp.Or(config.Store.KeptHeights(), 2*segmentHeights)
	config.SegmentHeights = cmp.Or(config.SegmentHeights, min(segmentHeights, kept/2+1))
	l := &Log{config: config, shelf: shelf, keptHeights: config.Store.KeptHeights(), oldest: config.Oldest(), heldUp: map[uint64]uint64{}, mending: map[uint64]*draft{}, subtrees: map[memberSubtree]merkle.Hash{}}
	for _, name := range names {
		if s, valid := parseName(name); valid && s.after >= l.end() {
			l.segments = append(l.segments, segment{span: s})
		}
	}
	return l, nil
}

const logShelf, booksShelf = "histories", "books"

// FilesAbove is for store.Retreat: it tells the files that have something from above a height.
func FilesAbove(height uint64) map[string]func(name string) bool {
	return map[string]func(string) bool{booksShelf: store.IsAbove(height), logShelf: func(name string) bool {
		s, valid := parseName(name)
		return valid && s.last > height
	}}
}

// end returns the last height of the last segment.
func (l *Log) end() uint64 {
	if len(l.segments) == 0 {
		return 0
	}
	return l.segments[len(l.segments)-1].last
}

// Resume says that the ledger goes on from a final height, at which it has these heads.
func (l *Log) Resume(height uint64, heads history.Heads) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.resume(height, heads)
}

func (l *Log) resume(height uint64, heads history.Heads) {
	if l.tail != nil && l.tail.last > l.tail.after {
		l.segments, l.unwritten = append(slices.Clip(l.segments), segment{l.tail.span, l.tail}), append(l.unwritten, l.tail)
	}
	if l.final, l.tail = height, nil; height >= l.end() {
		l.tail = newDraft(height, heads)
	}
	l.findHoles()
}

// Append takes the entries of the next final block, and the heads after it. It never waits for the disk.
func (l *Log) Append(heads history.Heads, cuts []Cut) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.final++
	if l.tail != nil {
		l.tail.add(heads, cuts)
	}
	// The first block after a hole gets a segment of its own at once. The hole may never be filled, and then that
	// segment's heads are the only way to make the later ones again.
	if full := l.tail; full == nil || full.after != l.end() {
		l.resume(l.final, heads)
	} else if l.isFull(full) {
		l.resume(l.final, heads)
		l.tail.reserveLike(full)
	}
}

func (l *Log) isFull(d *draft) bool {
	return d.size >= segmentBytes || d.last-d.after >= l.config.SegmentHeights
}

func (l *Log) findHoles() {
	l.holes = nil
	var reached uint64
	note := func(next span) {
		if reached+1 < l.oldest { // Its blocks are gone, but the bucket may have the heads from which to go on.
			reached = max(reached, l.older.height)
		}
		if reached < next.after && reached+1 >= l.oldest {
			l.holes = slices.Insert(l.holes, 0, span{reached, next.after})
		}
		reached = next.last
	}
	for _, s := range l.segments {
		note(s.span)
	}
	if l.tail != nil {
		note(l.tail.span)
	}
}

// replace takes out any segment that starts where a span does, and puts in the others. The mutex is held.
func (l *Log) replace(at span, with ...segment) {
	start, found := slices.BinarySearchFunc(l.segments, at.after, func(s segment, after uint64) int { return cmp.Compare(s.after, after) })
	end := start
	if found {
		end++
	}
	l.segments = slices.Concat(l.segments[:start], with, l.segments[end:])
	l.findHoles()
}
