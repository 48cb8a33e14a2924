package ledger

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Open returns the ledger at height 0, from the size bytes of its opening.
func Open(file *genesis.File, opening io.Reader, size int64) (*Ledger, error) {
	founders := new(members)
	for _, founder := range file.Members {
		founders.add(member{id: founder.ID, keys: []instruction.Key{instruction.Key(founder.Key)}})
	}
	sum := sha256.New()
	d := newDecoder(io.TeeReader(opening, sum), size)
	state := registry{members: founders, unmatched: newUnmatched(), assets: d.assets()}
	state.assets.bestow(file.Roles)
	books := d.books(state)
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("opening positions: %w", err)
	}
	if genesis.Hash(sum.Sum(nil)) != file.Opening {
		return nil, errors.New("opening positions: they are not the ones that the genesis file names")
	}
	return newLedger(file.Roles, 0, state, books), nil
}

// Restore returns the ledger that wrote a snapshot of size bytes at that height.
func Restore(roles genesis.Roles, height uint64, snapshot io.Reader, size int64) (*Ledger, error) {
	d := newDecoder(snapshot, size)
	state := registry{members: d.members()}
	state.unmatched, state.assets = d.unmatched(state.members), d.assets()
	state.assets.owners = make([]uint64, len(state.assets.codes))
	for i := range state.assets.owners {
		state.assets.owners[i] = d.number()
	}
	books := d.books(state)
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	return newLedger(roles, height, state, books), nil
}

// decoder reads a stream that is too large to hold in memory beside the ledger
// it describes. After its first error it reads zeros.
type decoder struct {
	source    *bufio.Reader
	window    []byte // the unread end of what source has buffered
	remaining int64
	err       error
}

func newDecoder(source io.Reader, size int64) *decoder {
	return &decoder{source: bufio.NewReaderSize(source, bufferSize), remaining: size}
}

func (d *decoder) fail(format string, args ...any) {
	if d.err == nil {
		d.window, d.err = nil, fmt.Errorf("%w: %s", wire.ErrMalformed, fmt.Sprintf(format, args...))
	}
}

// want makes the window that long, unless the stream ends sooner.
func (d *decoder) want(size int) {
	if len(d.window) >= size || d.err != nil {
		return
	}
	_, _ = d.source.Discard(d.source.Buffered() - len(d.window)) // can't fail: they are buffered
	var err error
	if d.window, err = d.source.Peek(bufferSize); err != nil && err != io.EOF {
		d.window, d.err = nil, err
	}
}

func (d *decoder) take(size int) []byte {
	if d.want(size); len(d.window) < size {
		d.fail("too short")
		return make([]byte, size)
	}
	taken := d.window[:size]
	d.window, d.remaining = d.window[size:], d.remaining-int64(size)
	return taken
}

func (d *decoder) number() uint64 {
	d.want(binary.MaxVarintLen64)
	value, size := binary.Uvarint(d.window)
	if size <= 0 {
		d.fail("bad number")
		return 0
	}
	d.window, d.remaining = d.window[size:], d.remaining-int64(size)
	return value
}

// count reads the length of a list, which a short stream can't make large.
func (d *decoder) count(limit int) int {
	count := d.number()
	if count > uint64(max(0, min(int64(limit), d.remaining))) {
		d.fail("too many elements")
		return 0
	}
	return int(count)
}

func (d *decoder) finish() error {
	if d.want(1); len(d.window) > 0 {
		d.fail("trailing bytes")
	}
	return d.err
}

func (d *decoder) members() *members {
	m := new(members)
	for count := d.count(maxMembers); count > 0 && d.err == nil; count-- {
		next := member{id: d.number(), keys: make([]instruction.Key, d.count(maxKeyVersions)), suspended: d.take(1)[0] != 0}
		for version := range next.keys {
			next.keys[version] = instruction.Key(d.take(len(instruction.Key{})))
		}
		if len(next.keys) == 0 || m.find(next.id) != nil {
			d.fail("member %d has no key or is repeated", next.id)
		}
		m.add(next)
	}
	return m
}

func (d *decoder) unmatched(m *members) *unmatched {
	u := newUnmatched()
	var in instruction.Instruction
	for count := d.count(maxMembers * MaxUnmatched); count > 0; count-- {
		body := d.take(d.count(instruction.MaxSize))
		if in.ParseBody(body) != nil || m.find(in.Sender()) == nil {
			d.fail("bad unmatched instruction")
			break
		}
		m.find(in.Sender()).unmatched++
		u.add(&in, body)
	}
	return u
}

func (d *decoder) assets() *assets {
	count := d.count(maxAssets)
	a := &assets{codes: make([]uint64, 0, count), indexes: newTable(count)}
	for range count {
		a.add(d.number())
	}
	return a
}

func (d *decoder) books(state registry) []*book {
	books := make([]*book, len(state.members.list))
	for i := range books {
		books[i] = newBook()
	}
	for count := d.count(maxMembers); count > 0 && d.err == nil; count-- {
		id := d.number()
		if index, known := state.members.index(id); known {
			books[index] = d.book(len(state.assets.codes))
		} else {
			d.fail("%d has positions but is not a member", id)
		}
	}
	return books
}

func (d *decoder) book(assets int) *book {
	// Enough for several pages, so that rounding up to whole ones wastes little.
	const entriesAtOnce = 256
	b, entries := newBook(), make([]entry, 0, entriesAtOnce)
	var last position
	for count := d.count(maxPositions); count > 0; count-- {
		step, asset, quantity := d.threeNumbers()
		next := position{last.account + step, uint32(asset)}
		if asset >= uint64(assets) || quantity == 0 || quantity > MaxPosition || last.precedes(next) == 0 && b.size+len(entries) > 0 {
			d.fail("bad position")
			break
		}
		if entries, last = append(entries, entry{next, quantity}), next; len(entries) == entriesAtOnce || count == 1 {
			b.extend(entries)
			entries = entries[:0]
		}
	}
	return b
}

// threeNumbers is most of what starting a validator costs, so it takes short
// numbers a word at a time.
func (d *decoder) threeNumbers() (a, b, c uint64) {
	if window := d.window; len(window) >= 3*8 {
		a, first := shortNumber(window)
		b, second := shortNumber(window[first:])
		c, third := shortNumber(window[first+second:])
		if size := first + second + third; first > 0 && second > 0 && third > 0 {
			d.window, d.remaining = window[size:], d.remaining-int64(size)
			return a, b, c
		}
	}
	return d.number(), d.number(), d.number()
}

// shortNumber decodes a varint of up to eight bytes without a branch. For a longer one size is 0.
func shortNumber(data []byte) (value uint64, size int) {
	word := binary.LittleEndian.Uint64(data)
	ends := ^word & 0x8080808080808080
	word &= (ends ^ (ends - 1)) & 0x7f7f7f7f7f7f7f7f
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x0fffffff | word&0x0fffffff00000000>>4, (bits.TrailingZeros64(ends) + 1) / 8 * min(bits.OnesCount64(ends), 1)
}
