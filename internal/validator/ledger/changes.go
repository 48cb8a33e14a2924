package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A block's changes are all that it did to the ledger, so that a validator which
// missed the block can take them over without executing it. They are four lists:
// the members that changed, the new assets, the instructions that began or ceased
// to wait, and each member's written positions. Every validator makes the same
// bytes, since the chain commits to their hash.

const (
	endOfList byte = iota
	beginsWaiting
	ceasesWaiting
)

// maxKeptJournal bounds the memory that a member's journal keeps after a backlog.
const maxKeptJournal = 64 << 10

// journal collects a block's changes while it is executed.
type journal struct {
	waiting []byte
	written [][]byte // by member index
}

func (j *journal) reset() {
	j.waiting = nil
	for member, written := range j.written {
		if cap(written) > maxKeptJournal {
			written = nil
		}
		j.written[member] = written[:0]
	}
}

func (j *journal) noteWrite(member uint32, p position, quantity uint64) {
	for int(member) >= len(j.written) {
		j.written = append(j.written, nil)
	}
	out := binary.AppendUvarint(j.written[member], p.account)
	j.written[member] = binary.AppendUvarint(binary.AppendUvarint(out, uint64(p.asset)), quantity)
}

func (j *journal) noteWaiting(body []byte) {
	j.waiting = wire.AppendBytes(append(j.waiting, beginsWaiting), body)
}

func (j *journal) noteEnding(w *waiting) {
	j.waiting = append(binary.AppendUvarint(append(j.waiting, ceasesWaiting), w.sender), w.key[:]...)
}

// changes encodes what the block did.
func (x *execution) changes() []byte {
	j := &x.ledger.scratch.journal
	size := len(j.waiting) + 64
	for _, written := range j.written {
		size += len(written) + 8
	}
	out := x.appendNewAssets(x.appendChangedMembers(make([]byte, 0, size)))
	out = append(append(out, j.waiting...), endOfList)
	for member, written := range j.written {
		if len(written) > 0 {
			out = wire.AppendBytes(binary.AppendUvarint(out, uint64(member)), written)
		}
	}
	return out
}

func (x *execution) appendChangedMembers(out []byte) []byte {
	before := x.parent.members.list
	for i, m := range x.members.list {
		if i < len(before) && m.suspended == before[i].suspended && len(m.keys) == len(before[i].keys) {
			continue
		}
		out = binary.AppendUvarint(out, uint64(len(m.keys)))
		for _, key := range m.keys {
			out = append(out, key[:]...)
		}
		out = wire.AppendBool(binary.AppendUvarint(out, m.id), m.suspended)
	}
	return append(out, endOfList) // No member is without a key.
}

func (x *execution) appendNewAssets(out []byte) []byte {
	first := len(x.parent.assets.codes)
	out = binary.AppendUvarint(out, uint64(len(x.assets.codes)-first))
	for i := first; i < len(x.assets.codes); i++ {
		out = binary.AppendUvarint(binary.AppendUvarint(out, x.assets.codes[i]), x.assets.owners[i])
	}
	return out
}

// Advance takes over and commits the changes of the next few blocks, which must
// have been checked against the chain. All earlier blocks must be committed. After
// an error the ledger is unusable.
//
// It writes one member's positions for all the blocks before the next member's,
// so that the book stays in the processor's cache.
func (l *Ledger) Advance(blocks [][]byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	x := l.begin(Block{}, nil)
	x.height += uint64(len(blocks)) - 1
	written := map[uint32][][]byte{}
	for _, changes := range blocks {
		r := wire.NewReader(changes)
		x.takeMembers(r)
		x.takeAssets(r)
		x.takeWaiting(r)
		for r.Remaining() > 0 {
			member := r.Uvarint()
			if member >= uint64(len(x.members.list)) {
				r.Fail("positions of nobody")
			}
			written[uint32(member)] = append(written[uint32(member)], r.Bytes(math.MaxInt))
		}
		if err := r.Finish(); err != nil {
			return fmt.Errorf("a block's changes: %w", err)
		}
	}
	for member, lists := range written {
		if err := x.takePositions(member, lists); err != nil {
			return fmt.Errorf("a block's changes: %w", err)
		}
	}
	l.commit()
	return nil
}

func (x *execution) takeMembers(r *wire.Reader) {
	for count := r.Count(maxKeyVersions); count > 0; count = r.Count(maxKeyVersions) {
		keys := make([]instruction.Key, count)
		for i := range keys {
			r.Fill(keys[i][:])
		}
		id, suspended := r.Uvarint(), r.Bool()
		if x.members.find(id) == nil {
			x.addMember(member{id: id})
		}
		changed := x.ownMembers().find(id)
		changed.keys, changed.suspended = keys, suspended
	}
}

func (x *execution) takeAssets(r *wire.Reader) {
	for range r.Count(maxAssets) {
		own := x.ownAssets()
		own.add(r.Uvarint())
		own.owners = append(own.owners, r.Uvarint())
	}
}

func (x *execution) takeWaiting(r *wire.Reader) {
	var in instruction.Instruction
	for event := r.Byte(); event != endOfList; event = r.Byte() {
		if event == beginsWaiting {
			body := r.Bytes(instruction.MaxSize)
			if in.ParseBody(body) != nil || x.members.find(in.Sender()) == nil {
				r.Fail("bad unmatched instruction")
				return
			}
			x.beginWaiting(&in, body)
			continue
		}
		wanted := waiting{sender: r.Uvarint()}
		r.Fill(wanted.key[:])
		w, found := x.unmatched.bySender.Get(&wanted)
		if !found {
			r.Fail("the end of an instruction that does not wait")
			return
		}
		x.ceaseWaiting(w)
	}
}

// takePositions keeps a way back only if a snapshot needs one.
func (x *execution) takePositions(member uint32, lists [][]byte) error {
	book := x.ledger.books[member]
	watched := slices.ContainsFunc(x.ledger.layers, func(l *layer) bool { return l.snapshots > 0 })
	var window [stride]entry
	var hints [stride]hint
	for _, list := range lists {
		r := wire.NewReader(list)
		for r.Remaining() > 0 {
			entries := window[:0]
			for r.Remaining() > 0 && len(entries) < stride {
				entries = append(entries, entry{position{r.Uvarint(), uint32(r.Uvarint())}, r.Uvarint()})
			}
			x.aim(book, entries, hints[:])
			for i, e := range entries {
				before := book.set(e.position, hints[i], e.quantity)
				if watched {
					x.undo.record(member, e.position, before)
				}
			}
		}
		if err := r.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// aim finds and loads the pages of some entries side by side, as prefetch does.
func (x *execution) aim(b *book, entries []entry, hints []hint) {
	clear(hints[:len(entries)])
	for rest := len(b.tabs); rest > 1; rest -= rest >> 1 {
		for i := range entries {
			hints[i].tab += rest >> 1 &^ entries[i].precedes(b.tabs[hints[i].tab+rest>>1].floor())
		}
	}
	var fetched byte
	for i := range entries {
		fetched += b.page(&b.tabs[hints[i].tab]).touch()
	}
	x.ledger.scratch.fetched = fetched
}
