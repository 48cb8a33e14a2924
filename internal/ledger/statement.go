package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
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
	marks  []state.Mark
}

const contentsOffsetSize = 8

func encodeContents(e codec.Encoder, c Contents, offset uint64) {
	e.Numbers(c.assets, uint64(len(c.Books)))
	for _, book := range c.Books {
		e.Numbers(book.Member, book.offset)
		e.Write(book.List[:])
		e.Number(len(book.marks))
		for _, m := range book.marks {
			e.Numbers(m.Account, m.Group, m.Position)
		}
	}
	e.Write(binary.BigEndian.AppendUint64(e.AvailableBuffer(), offset))
}

func decodeContents(d *codec.Decoder) Contents {
	c := Contents{assets: d.Number()}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		book := BookSummary{Member: d.Number(), offset: d.Number()}
		book.List = [32]byte(d.Take(len(book.List)))
		for marks := d.Count(codec.Unlimited); marks > 0 && d.Err == nil; marks-- {
			book.marks = append(book.marks, state.Mark{Account: d.Number(), Group: d.Number(), Position: d.Number()})
		}
		c.Books = append(c.Books, book)
	}
	d.Take(contentsOffsetSize)
	return c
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
	s.Contents = decodeContents(d)
	return s, d.Finish()
}

func (s *StoredSnapshot) decoderAt(offset uint64) *codec.Decoder {
	start := int64(min(offset, uint64(s.file.Size())))
	return codec.NewDecoder(io.NewSectionReader(s.file, start, s.file.Size()-start), s.file.Size()-start)
}

// List returns part of a book's list of positions: at most limit of them, after the first skip. It says whether more
// follow. It reads from the last mark before them, so a page takes no longer for being late in a long list.
func (s *StoredSnapshot) List(book BookSummary, skip, limit int) (list []byte, more bool, _ error) {
	assets, head := s.decoderAt(s.assets), s.decoderAt(book.offset)
	if head.Number() != book.Member {
		head.Fail("the book is another member's")
	}
	accounts, textSize := head.Count(state.MaxAccounts), head.Count(codec.Unlimited)
	text := s.offsetOf(head)
	d := s.decoderAt(text + uint64(textSize+state.GroupsOf(accounts)))
	count, passed := d.Count(codec.Unlimited), min(skip/state.MarkEvery, len(book.marks))
	l, from := state.Lister{Codes: state.DecodeAssets(assets).Codes}, state.Mark{}
	if passed > 0 {
		from = book.marks[passed-1]
		d, l.Account = s.decoderAt(s.offsetOf(d)+from.Position), from.Account+1
	}
	names := &state.StoredIdentifiers{Decoder: s.decoderAt(text + from.Group), Next: from.Account - from.Account%state.GroupSize}
	l.Accounts = names
	held := state.Entry{Position: state.Position{Account: from.Account}}
	for i := passed * state.MarkEvery; i < count && i-skip < limit && cmp.Or(head.Err, assets.Err, d.Err, names.Err) == nil; i++ {
		account, asset, quantity := held.Account+d.Number(), d.Number(), d.Number()
		if account >= uint64(accounts) || asset >= uint64(len(l.Codes)) {
			return nil, false, cmp.Or(d.Err, fmt.Errorf("%w: bad position", wire.ErrMalformed))
		}
		held = state.Entry{Position: state.Position{Account: account, Asset: uint32(asset)}, Quantity: quantity}
		if i < skip {
			l.Account = account + 1
		} else {
			list = l.Append(list, held)
		}
	}
	return list, count-skip > limit, cmp.Or(head.Err, assets.Err, d.Err, names.Err)
}

func (s *StoredSnapshot) offsetOf(d *codec.Decoder) uint64 {
	return uint64(s.file.Size() - d.Remaining)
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
