package stored

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// ReadOpening returns the state before the first block.
func ReadOpening(path string, file *genesis.File) (*State, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(data) != file.Opening {
		return nil, fmt.Errorf("%s: these are not the opening positions that the genesis file names", path)
	}
	d := decoder{wire.NewReader(data), newState(file)}
	d.Roles = file.Roles
	for _, founder := range file.Members {
		d.addMember(&Member{ID: founder.ID, BIC: founder.BIC, Keys: []Key{{Key: instruction.Key(founder.Key)}}})
	}
	d.readAssets()
	for _, asset := range d.Assets {
		holders := file.Roles.Issuers
		if len(asset.Name) == len("USD") {
			holders = file.Roles.CashAgents
		}
		asset.Owner = append(slices.Clip(holders), instruction.Anyone)[0]
	}
	d.each(d.readBook)
	return d.State, d.Finish()
}

// A Checkpoint is a state that a node had saved.
type Checkpoint struct {
	*State
	Block chain.FinalBlock
	// root is what later blocks commit to.
	root chain.Hash
}

// Checkpoints returns the heights of the checkpoints, oldest first.
func (d *Directory) Checkpoints() ([]uint64, error) {
	return numbered(filepath.Join(d.Path, "checkpoints"))
}

// Checkpoint reads one.
func (d *Directory) Checkpoint(height uint64, file *genesis.File) (*Checkpoint, error) {
	path := d.file("checkpoints", height)
	contents, err := readPages(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	r := wire.NewReader(contents)
	section := func() *wire.Reader { return wire.NewReader(r.Take(int(r.Uint32()))) }
	header := section()
	c := &Checkpoint{State: newState(file), Block: chain.ReadFinalBlock(header)}
	if header.Err() != nil || c.Block.Height != height {
		return nil, fmt.Errorf("%s: %w", path, record.ErrCorrupt)
	}
	pieces := hashPieces("tidewater/checkpoint", contents[len(contents)-r.Remaining():])
	commitment := section()
	readSummary(commitment, c.Block)
	c.root = sha256.Sum256(binary.BigEndian.AppendUint64(pieces, readRefCount(commitment)))
	decoder{r, c.State}.readSnapshot()
	if err := cmp.Or(commitment.Finish(), r.Err()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// readPages returns the contents of a file of checksummed pages, which ends with their length.
func readPages(path string) ([]byte, error) {
	const pageSize, trailerSize = 64<<10 + record.ChecksumSize, 8 + record.ChecksumSize
	data, err := os.ReadFile(path)
	if err != nil || len(data) < trailerSize {
		return nil, cmp.Or(err, record.ErrCorrupt)
	}
	pages, size := data[:len(data)-trailerSize], binary.LittleEndian.Uint64(data[len(data)-trailerSize:])
	contents, number := data[:0], uint64(0)
	for page := range slices.Chunk(pages, pageSize) {
		if page, err = record.CheckPage(page, number); err != nil {
			return nil, err
		}
		contents, number = append(contents, page...), number+1
	}
	if uint64(len(contents)) != size {
		return nil, record.ErrCorrupt
	}
	return contents, nil
}

// readRefCount returns the length of the ref log, from the list of its pieces.
func readRefCount(r *wire.Reader) uint64 {
	const entrySize = 40
	count := r.Uvarint()
	for range r.Count(math.MaxInt) {
		count = r.Uvarint()
		chain.ReadHash(r)
	}
	return count + uint64(len(r.Bytes(math.MaxInt))/entrySize)
}

// A decoder reads a snapshot. It skips what only served format 1's rules, such as whose turn it was.
type decoder struct {
	*wire.Reader
	*State
}

func (d decoder) skip(numbers int) {
	for range numbers {
		d.Uvarint()
	}
}

func (d decoder) each(read func()) {
	for count := d.Count(math.MaxInt); count > 0 && d.Err() == nil; count-- {
		read()
	}
}

func (d decoder) readSnapshot() {
	now := int64(d.Uvarint())
	d.readAmendments()
	d.each(d.readMember)
	for _, holders := range []*[]uint64{&d.Roles.Issuers, &d.Roles.CashAgents, &d.Roles.Operators} {
		*holders = format1.ReadList(d.Reader, d.Uvarint)
	}
	d.Roles.OperatorThreshold, d.Roles.RecoveryDelay = uint32(d.Uvarint()), genesis.Milliseconds(d.Uvarint())
	d.skip(3 * (2 + d.Count(math.MaxInt))) // The ref log's marks.
	d.each(func() {                        // The postdated refs.
		d.Take(32)
		d.skip(4)
	})
	d.readAssets()
	for _, asset := range d.Assets {
		asset.Owner = d.Uvarint()
	}
	d.each(d.readBook)
	d.readRegister()
	d.skip(1)
	d.each(func() { d.readPayout(now) })
}

func (d decoder) readAmendments() {
	const proposed, started = 1, 2
	d.Bytes(math.MaxInt) // The epoch, which the handovers give too.
	d.waiting = format1.ReadList(d.Reader, func() *format1.Amendment { return format1.ReadAmendment(d.Reader) })
	d.skip(6)
	skipTimes := func() { d.skip(2 * d.Count(math.MaxInt)) }
	skipTimes()
	skipTimes()
	d.each(func() {
		d.skip(1)
		d.skip(d.Count(math.MaxInt))
	})
	skipTimes()
	skipTimes()
	switch d.Uvarint() {
	case proposed:
		d.skip(1)
		d.skip(d.Count(math.MaxInt))
	case started:
		d.waiting = append(d.waiting, format1.ReadChange(wire.NewReader(d.Bytes(math.MaxInt))).Amendments...)
	}
}

func (d decoder) readMember() {
	m := &Member{ID: d.Uvarint(), AssetsMade: int(d.Uvarint()), ExtraRoom: int(d.Uvarint()), SuspendedAt: d.Uvarint()}
	m.Keys, m.Suspended, m.BIC = make([]Key, d.Count(math.MaxInt)), d.Bool(), string(d.Bytes(math.MaxInt))
	for version := range m.Keys {
		d.Fill(m.Keys[version].Key[:])
		d.Take(16) // The ref that brought it in.
		m.Keys[version].Height = d.Uvarint()
	}
	if d.Bool() {
		m.Notice, m.NoticeUntil = instruction.Key(chain.ReadHash(d.Reader)), int64(d.Uvarint())
	}
	d.addMember(m)
}

func (d decoder) readAssets() {
	d.each(func() { d.addAsset(strings.ToUpper(strconv.FormatUint(d.Uvarint(), 36)), 0) })
}

func (d decoder) readBook() {
	member := d.members[d.Uvarint()]
	if member == nil {
		d.Fail("a book is no member's")
		return
	}
	d.readAccounts(member)
	holder := Holder{Member: member.index}
	d.each(func() {
		holder.Account += uint32(d.Uvarint())
		if asset := d.Uvarint(); asset < uint64(len(d.Assets)) {
			d.Assets[asset].Positions[holder] = d.Uvarint()
			member.positions++
		} else {
			d.Fail("a position is in no asset")
		}
	})
}

// readAccounts reads identifiers, and then a bit for each. An identifier is the count of characters that it shares with
// the one before, and then the rest, with the top bit of the last one set.
func (d decoder) readAccounts(member *Member) {
	count, text := d.Count(math.MaxInt), wire.NewReader(d.Bytes(math.MaxInt))
	unsolicited := d.Take((count + 7) / 8)
	var id []byte
	for account := 0; account < count && d.Err() == nil; account++ {
		id = id[:min(int(text.Byte()), len(id))]
		for last := false; !last && text.Err() == nil; {
			character := text.Byte()
			id, last = append(id, character&0x7f), character > 0x7f
		}
		member.open(string(id), unsolicited[account/8]>>(account%8)&1 != 0)
	}
}

func (d decoder) readRegister() {
	d.trades.numbered = d.Uvarint()
	d.skip(10)
	for index := range d.Count(len(d.Members)) {
		d.skip(1)
		d.Members[index].revocations = d.Uvarint()
		d.skip(8)
	}
	d.skip(3 * d.Count(math.MaxInt))
	d.each(d.readTrade)
}

func (d decoder) readBody() *format1.Instruction {
	in, err := format1.ParseBody(bytes.Clone(d.Bytes(format1.MaxSize)))
	if err != nil {
		d.FailWith(err)
	}
	return in
}

// readOpen reads an open instruction, and skips the place of its last outcome.
func (d decoder) readOpen() *format1.Instruction {
	defer d.skip(2)
	return d.readBody()
}

func (d decoder) readTrade() {
	t := &Trade{Sides: format1.ReadList(d.Reader, d.readOpen), number: d.Uvarint(), Step: instruction.Outcome(d.Uvarint()), Day: instruction.Date(d.Uvarint())}
	d.skip(1)
	t.Total, t.revocations = instruction.Movement{Quantity: d.Uvarint(), Amount: d.Uvarint()}, [2]uint64{d.Uvarint(), d.Uvarint()}
	t.Held, t.Cancelling = instruction.Sides(d.Uvarint()), instruction.Sides(d.Uvarint())
	d.skip(3)
	if t.Cancelling != 0 {
		t.Request = d.readOpen()
	}
	for _, side := range t.Sides {
		d.trades.byName[nameOf(side.Sender(), side.Ref)] = t
	}
}

// readPayout reads a payout. Its sweep had paid the positions before a cursor, but for those that had changed since the
// record time. Their quantities at that time were saved.
func (d decoder) readPayout(now int64) {
	p := &Payout{Instruction: d.readBody()}
	d.skip(4)
	p.Step, p.Due, p.Lapse = instruction.Outcome(d.Uvarint()), int64(d.Uvarint()), int64(d.Uvarint())
	cursor := []uint64{d.Uvarint(), d.Uvarint(), d.Uvarint()}
	d.skip(2)
	p.Reserved, p.Paid = d.Uvarint(), instruction.Movement{Quantity: d.Uvarint(), Amount: d.Uvarint()}
	bond := slices.Index(d.Assets, d.assets[p.ISIN])
	if bond < 0 {
		d.Fail("a payout is of no bond")
		return
	}
	p.Unpaid = maps.Clone(d.Assets[bond].Positions)
	maps.DeleteFunc(p.Unpaid, func(h Holder, _ uint64) bool {
		return slices.Compare([]uint64{uint64(h.Member), uint64(h.Account), uint64(bond)}, cursor) < 0
	})
	d.each(func() {
		holder := Holder{uint32(d.Uvarint()), uint32(d.Uvarint())}
		if p.Unpaid[holder] = d.Uvarint(); p.Unpaid[holder] == 0 {
			delete(p.Unpaid, holder)
		}
	})
	d.record(p, now)
	d.Payouts = append(d.Payouts, p)
}
