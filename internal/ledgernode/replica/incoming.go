package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"strconv"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// A File travels in pieces, each after the file's size. They come last first, since the end of a file shows whether that size is true.
const filePieceSize = 1 << 20

// FilePiece returns one such piece.
func (r *Replica) FilePiece(of File, index uint32) ([]byte, error) {
	file, err := r.OpenFile(of)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	start, end := pieceFromEnd(file.Size(), int64(index))
	piece := make([]byte, end-start)
	if err := record.ReadFull(file, piece, start); err != nil || start == end {
		return nil, store.ErrNotFound
	}
	return append(binary.AppendUvarint(nil, uint64(file.Size())), piece...), nil
}

// An Incoming is a file whose pieces wait on a shelf.
type Incoming struct {
	File       File
	to         *Replica
	size, next int64
	shelf      store.Shelf
}

// Receive begins to take a file. Only one may be under way.
func (r *Replica) Receive(file File) *Incoming { return &Incoming{File: file, to: r} }

const incomingShelf = "incoming"

func clearIncoming(in *store.Store) error {
	shelf, names, err := in.OpenShelf(incomingShelf)
	for i := 0; i < len(names) && err == nil; i++ {
		err = shelf.Remove(names[i])
	}
	return err
}

// Add keeps the next piece, and takes the file once it is whole. A lie is store.ErrCorrupt.
func (c *Incoming) Add(body []byte) (whole bool, err error) {
	if whole, err = c.add(body); whole || err != nil {
		err = cmp.Or(clearIncoming(c.to.store), err)
	}
	c.next++
	return whole, err
}

func (c *Incoming) add(body []byte) (whole bool, err error) {
	r := wire.NewReader(body)
	size, index := int64(r.Uvarint()), c.next
	piece := r.Take(r.Remaining())
	if index == 0 {
		c.size = size
		if c.shelf, _, err = c.to.store.OpenShelf(incomingShelf); err != nil {
			return false, err
		}
	}
	start, end := pieceFromEnd(size, index)
	if r.Err() != nil || size != c.size || start == end || int64(len(piece)) != end-start {
		return false, store.ErrCorrupt
	}
	if err := c.shelf.Write(strconv.FormatInt(index, 10), func(out io.Writer) error {
		_, err := out.Write(piece)
		return err
	}); err != nil {
		return false, err
	}
	if start == 0 {
		return true, c.to.TakeFile(c.File, c)
	} else if size-start == FileTail {
		return false, c.to.CheckFileSize(c.File, c)
	}
	return false, nil
}

// pieceFromEnd returns the bounds of a file's piece. They are equal if it has no such piece.
func pieceFromEnd(size, index int64) (start, end int64) {
	end = max(max(size, 0)-index*filePieceSize, 0)
	return max(end-filePieceSize, 0), end
}

// Size and ReadAt make a record.Source of the pieces that have come.

func (c *Incoming) Size() int64 { return c.size }

func (c *Incoming) ReadAt(into []byte, offset int64) (read int, _ error) {
	for read < len(into) {
		if offset >= c.size {
			return read, io.EOF
		}
		index := (c.size - 1 - offset) / filePieceSize
		start, end := pieceFromEnd(c.size, index)
		piece, err := c.shelf.Open(strconv.FormatInt(index, 10))
		if err != nil {
			return read, errors.Join(store.ErrCorrupt, err)
		}
		part := into[read:][:min(int64(len(into)-read), end-offset)]
		if err := errors.Join(record.ReadFull(piece, part, offset-start), piece.Close()); err != nil {
			return read, err
		}
		read, offset = read+len(part), offset+int64(len(part))
	}
	return read, nil
}
