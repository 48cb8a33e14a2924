package ledger

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Open returns the ledger at height 0. opening is the opening positions as WriteOpening wrote them, and size is their
// length.
func Open(file *genesis.File, opening io.Reader, size int64) (*Ledger, error) {
	if file.Predecessor != nil {
		return openImported(file, opening, size)
	}
	if len(file.Members) > standardLimits.Members {
		return nil, fmt.Errorf("the genesis file has more than %d members", standardLimits.Members)
	}
	founders := &members{roles: file.Roles}
	for _, founder := range file.Members {
		founders.add(member{id: founder.ID, bic: founder.BIC, keys: []memberKey{{key: instruction.Key(founder.Key)}}})
	}
	sum := sha256.New()
	d := newDecoder(io.TeeReader(opening, sum), size)
	state := registry{members: founders, register: newRegister(), payouts: newPayouts(), assets: d.assets(), refs: new(refs.Memory)}
	state.amendments = amendments.New(epoch.First(file))
	state.assets.assignOpeningOwners(file.Roles)
	books := d.books(&state)
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("opening positions: %w", err)
	}
	if genesis.Hash(sum.Sum(nil)) != file.Opening {
		return nil, errors.New("opening positions: they are not the ones that the genesis file names")
	}
	return newLedger(file, &layer{registry: state}, books), nil
}

// Restore returns the ledger that wrote a snapshot of size bytes at that height, and the snapshot's table of contents.
func Restore(file *genesis.File, height uint64, snapshot io.Reader, size int64) (*Ledger, Contents, error) {
	d := newDecoder(snapshot, size)
	time := int64(d.number())
	state := registry{amendments: d.amendments(), members: d.members(), refs: d.refs(), assets: d.assets()}
	state.assets.owners = make([]uint64, len(state.assets.codes))
	for i := range state.assets.owners {
		state.assets.owners[i] = d.number()
	}
	books := d.books(&state)
	state.register = (&registerDecoder{decoder: d, members: state.members, books: books, calendar: file.Calendar()}).register()
	state.payouts = d.payouts(&state, books)
	state.agenda = d.agenda(&state)
	contents := d.contents()
	if err := d.finish(); err != nil {
		return nil, contents, fmt.Errorf("snapshot: %w", err)
	}
	return newLedger(file, &layer{height: height, time: time, registry: state}, books), contents, nil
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

// want makes the window at least size bytes long, unless the stream ends sooner.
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

// take returns a copy of the next bytes.
func (d *decoder) take(size int) []byte { return bytes.Clone(d.borrow(size)) }

// borrow returns the next bytes in the decoder's own buffer, which any further read may overwrite. It is only for
// what a snapshot has millions of.
func (d *decoder) borrow(size int) []byte {
	d.want(size)
	if len(d.window) < size {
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

// unlimited is the bound for decoding a list whose length only the Limits restrict. Execution enforces the Limits, and
// decoding must not: see Limits.
const unlimited = math.MaxInt

// count reads the length of a list. It refuses one longer than the rest of the
// stream, so that a few bytes can't make us allocate much.
func (d *decoder) count(limit int) int {
	count := d.number()
	if count > uint64(max(0, min(int64(limit), d.remaining))) {
		d.fail("too many elements")
		return 0
	}
	return int(count)
}

func (d *decoder) finish() error {
	d.want(1)
	if len(d.window) > 0 {
		d.fail("trailing bytes")
	}
	return d.err
}

func (d *decoder) members() *members {
	m := new(members)
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		next := member{id: d.number(), assetsMade: int(d.number()), extraRoom: int(d.number()), suspendedAt: d.number()}
		next.keys = make([]memberKey, d.count(unlimited))
		next.suspended = d.take(1)[0] != 0
		next.bic = string(d.take(d.count(instruction.MaxSize)))
		for version := range next.keys {
			next.keys[version].key = instruction.Key(d.take(len(instruction.Key{})))
			next.keys[version].origin = RefKey(d.take(len(RefKey{})))
			next.keys[version].height = d.number()
		}
		if len(next.keys) == 0 || m.find(next.id) != nil {
			d.fail("member %d has no key or is repeated", next.id)
		}
		next.notice = d.notice(&next)
		m.add(next)
	}
	m.roles = d.roles()
	return m
}

func (d *decoder) assets() *assets {
	count := d.count(unknownAsset)
	a := &assets{codes: make([]uint64, 0, count), indexes: newTable(count)}
	for range count {
		a.add(d.number())
	}
	return a
}

func (d *decoder) books(state *registry) []*book {
	state.supplies = make([]supply, len(state.assets.codes))
	books := make([]*book, len(state.members.list))
	for i := range books {
		books[i] = newBook()
	}
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		id := d.number()
		if index, known := state.members.index(id); known {
			books[index] = d.book(state.supplies)
		} else {
			d.fail("%d has positions but is not a member", id)
		}
	}
	return books
}

// entriesAtOnce is how many entries are added to a book at a time. They fill several pages, so little is wasted by
// rounding up to whole pages.
const entriesAtOnce = 256

// book reads one member's accounts and positions, and adds the positions to their assets' supplies.
func (d *decoder) book(supplies []supply) *book {
	b, entries := newBook(), make([]entry, 0, entriesAtOnce)
	d.accounts(&b.accounts)
	var last position
	for count := d.count(unlimited); count > 0; count-- {
		account, asset, quantity := last.account+d.number(), d.number(), d.number()
		next := position{account, uint32(asset)}
		known := account < uint64(b.accounts.size()) && asset < uint64(len(supplies))
		if !known || quantity == 0 || quantity > MaxPosition || b.size+len(entries) > 0 && last.precedes(next) == 0 {
			d.fail("bad position")
			break
		}
		supplies[asset] = supplies[asset].plus(quantity)
		entries, last = append(entries, entry{next, quantity}), next
		if len(entries) == entriesAtOnce || count == 1 {
			b.extend(entries)
			entries = entries[:0]
		}
	}
	return b
}
