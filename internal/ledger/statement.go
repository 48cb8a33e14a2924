package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A snapshot ends with its table of contents, and then with the offset of that table. So a member's account statement
// can be read from a checkpoint's file without reading the rest of the file, and nothing has to be kept in memory for
// it.

// Contents says where a snapshot has its assets and books.
type Contents struct {
	assets uint64
	// Books are in the order of the members' admission.
	Books []BookSummary
}

// A BookSummary is the place of a member's book, and the hash of its positions as package portfolio lists them.
type BookSummary struct {
	Member uint64
	List   [32]byte
	offset uint64
	marks  []mark
}

// markEvery is how many positions lie between two marks.
const markEvery = 16384

// A mark lets a reader start within a book. The nth is after n times markEvery positions.
type mark struct {
	// account is that of the position before the mark.
	account uint64
	// group is where that account's group starts among the book's identifiers, and position is where the next position
	// starts among its positions. Both count bytes.
	group, position uint64
}

const contentsOffsetSize = 8

func (e encoder) contents(c Contents, offset uint64) {
	e.numbers(c.assets, uint64(len(c.Books)))
	for _, book := range c.Books {
		e.numbers(book.Member, book.offset)
		e.Write(book.List[:])
		e.number(len(book.marks))
		for _, m := range book.marks {
			e.numbers(m.account, m.group, m.position)
		}
	}
	e.Write(binary.BigEndian.AppendUint64(e.AvailableBuffer(), offset))
}

func (d *decoder) contents() Contents {
	c := Contents{assets: d.number()}
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		book := BookSummary{Member: d.number(), offset: d.number()}
		book.List = [32]byte(d.take(len(book.List)))
		for marks := d.count(unlimited); marks > 0 && d.err == nil; marks-- {
			book.marks = append(book.marks, mark{d.number(), d.number(), d.number()})
		}
		c.Books = append(c.Books, book)
	}
	d.take(contentsOffsetSize)
	return c
}

// A speller knows the identifiers of a book's accounts.
type speller interface {
	spell(account uint64, room *idBuffer) []byte
}

// A lister encodes a book's positions for a statement.
type lister struct {
	accounts speller
	codes    []uint64
	// account is the account number of the position before, plus one. The identifier is written only when the account
	// changes.
	account uint64
	room    idBuffer
}

func (l *lister) append(list []byte, held entry) []byte {
	var id []byte
	if l.account != held.account+1 {
		id, l.account = l.accounts.spell(held.account, &l.room), held.account+1
	}
	return portfolio.AppendPosition(list, id, l.codes[held.asset], held.quantity)
}

func hashList(b *book, known *assets) [32]byte {
	const hashedAtOnce = 8 << 10
	sum, l := sha256.New(), lister{accounts: &b.accounts, codes: known.codes}
	list := make([]byte, 0, 2*hashedAtOnce)
	for entries := range b.all() {
		for _, held := range entries {
			list = l.append(list, held)
		}
		if len(list) >= hashedAtOnce {
			sum.Write(list)
			list = list[:0]
		}
	}
	sum.Write(list)
	return [32]byte(sum.Sum(nil))
}

// A StoredSnapshot is a snapshot in a file, which is read a part at a time.
type StoredSnapshot struct {
	Contents
	file *io.SectionReader
}

// OpenSnapshot reads a snapshot's table of contents.
func OpenSnapshot(file *io.SectionReader) (*StoredSnapshot, error) {
	s := &StoredSnapshot{file: file}
	var offset [contentsOffsetSize]byte
	if _, err := file.ReadAt(offset[:], file.Size()-contentsOffsetSize); err != nil {
		return nil, err
	}
	d := s.decoderAt(binary.BigEndian.Uint64(offset[:]))
	s.Contents = d.contents()
	return s, d.finish()
}

func (s *StoredSnapshot) decoderAt(offset uint64) *decoder {
	start := int64(min(offset, uint64(s.file.Size())))
	return newDecoder(io.NewSectionReader(s.file, start, s.file.Size()-start), s.file.Size()-start)
}

// List returns part of a book's list of positions: at most limit of them, after the first skip. It says whether more
// follow. It reads from the last mark before them, so a page takes no longer for being late in a long list.
func (s *StoredSnapshot) List(book BookSummary, skip, limit int) (list []byte, more bool, _ error) {
	assets, head := s.decoderAt(s.assets), s.decoderAt(book.offset)
	if head.number() != book.Member {
		head.fail("the book is another member's")
	}
	accounts, textSize := head.count(maxAccounts), head.count(unlimited)
	text := s.offsetOf(head)
	d := s.decoderAt(text + uint64(textSize+groupsOf(accounts)))
	count, passed := d.count(unlimited), min(skip/markEvery, len(book.marks))
	l, from := lister{codes: assets.assets().codes}, mark{}
	if passed > 0 {
		from = book.marks[passed-1]
		d, l.account = s.decoderAt(s.offsetOf(d)+from.position), from.account+1
	}
	names := &storedIdentifiers{decoder: s.decoderAt(text + from.group), next: from.account - from.account%groupSize}
	l.accounts = names
	held := entry{position: position{account: from.account}}
	for i := passed * markEvery; i < count && i-skip < limit && cmp.Or(head.err, assets.err, d.err, names.err) == nil; i++ {
		account, asset, quantity := held.account+d.number(), d.number(), d.number()
		if account >= uint64(accounts) || asset >= uint64(len(l.codes)) {
			return nil, false, cmp.Or(d.err, fmt.Errorf("%w: bad position", wire.ErrMalformed))
		}
		held = entry{position{account, uint32(asset)}, quantity}
		if i < skip {
			l.account = account + 1
		} else {
			list = l.append(list, held)
		}
	}
	return list, count-skip > limit, cmp.Or(head.err, assets.err, d.err, names.err)
}

func (s *StoredSnapshot) offsetOf(d *decoder) uint64 { return uint64(s.file.Size() - d.remaining) }

// storedIdentifiers reads a directory's text from the start of a group on. It can spell accounts only in rising order,
// and always into the same room, since an identifier begins like the one before.
type storedIdentifiers struct {
	*decoder
	// next is the account whose code comes next, and length is that of the identifier before it.
	next   uint64
	length int
}

func (s *storedIdentifiers) spell(account uint64, room *idBuffer) []byte {
	for ; s.next <= account && s.err == nil; s.next++ {
		if code := s.identifierAfter(s.length); s.err == nil {
			s.length = int(code[0]) + copy(room[code[0]:], code[1:])
			room[s.length-1] &^= lastCharacter
		}
	}
	return room[:s.length]
}

// countingWriter knows how much has been written through it.
type countingWriter struct {
	io.Writer
	count uint64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.count += uint64(len(data))
	return w.Writer.Write(data)
}
