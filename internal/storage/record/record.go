// Package record puts checksums on what goes to disk: on the records of a log,
// and on the pages of a file that is read at random.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"
)

var (
	// ErrCorrupt means that what was read is not what was written.
	ErrCorrupt = errors.New("corrupt data on disk")
	// ErrUnreadable is the kind of ErrCorrupt that the disk reports itself. Unlike a wrong checksum, it may pass.
	ErrUnreadable = fmt.Errorf("%w, which can't be read", ErrCorrupt)
	// ErrUnusable means that what was read is what was written, but makes no sense.
	ErrUnusable = errors.New("the data passes its checksum but can't be used, and has been left as it is")
)

// HeaderSize is the size of what precedes a payload: checksum, length and kind.
const HeaderSize = 9

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Append appends a record whose payload is the parts, joined.
func Append(buffer []byte, kind byte, parts ...[]byte) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, HeaderSize)...)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	framed := buffer[start:]
	binary.LittleEndian.PutUint32(framed[4:], uint32(len(framed)-HeaderSize))
	framed[8] = kind
	binary.LittleEndian.PutUint32(framed, crc32.Checksum(framed[4:], castagnoli))
	return buffer
}

// Source is a file that holds records.
type Source interface {
	io.ReaderAt
	Size() int64
}

// Watched is a Source that notes whether the disk has refused a read, which Scan and Salvage don't tell from other damage.
type Watched struct {
	Source
	Failed bool
}

// ReadAt implements io.ReaderAt.
func (w *Watched) ReadAt(buffer []byte, offset int64) (int, error) {
	read, err := w.Source.ReadAt(buffer, offset)
	w.Failed = w.Failed || err != nil && !errors.Is(err, io.EOF)
	return read, err
}

// Read returns the record at an offset, in buffer if that is large enough.
// A record that is cut short or damaged is ErrCorrupt.
func Read(source Source, offset int64, buffer []byte) (kind byte, payload []byte, err error) {
	var header [HeaderSize]byte
	length, err := readHeader(source, offset, &header)
	if err != nil {
		return 0, nil, err
	}
	if int64(cap(buffer)) < length {
		buffer = make([]byte, length)
	}
	payload = buffer[:length]
	if err := ReadFull(source, payload, offset+HeaderSize); err != nil {
		return 0, nil, err
	}
	if crc32.Update(crc32.Checksum(header[4:], castagnoli), castagnoli, payload) != binary.LittleEndian.Uint32(header[:]) {
		return 0, nil, ErrCorrupt
	}
	return header[8], payload, nil
}

// End returns where the record at an offset ends. It reads only the header, so it shows only that the record is not cut short.
func End(source Source, offset int64) (int64, error) {
	length, err := readHeader(source, offset, new([HeaderSize]byte))
	return offset + HeaderSize + length, err
}

func readHeader(source Source, offset int64, header *[HeaderSize]byte) (length int64, _ error) {
	if err := ReadFull(source, header[:], offset); err != nil {
		return 0, err
	}
	if length = int64(binary.LittleEndian.Uint32(header[4:])); length > source.Size()-offset-HeaderSize {
		return 0, ErrCorrupt
	}
	return length, nil
}

// Scan visits the records from an offset on, and returns the offset at which the sound records end: that of the first
// record that is corrupt, or for which visit returns ErrCorrupt. A payload is valid only during its visit.
func Scan(source Source, offset int64, visit func(offset int64, kind byte, payload []byte) error) (end int64, err error) {
	var buffer []byte
	for {
		var kind byte
		kind, buffer, err = Read(source, offset, buffer)
		if err == nil {
			err = visit(offset, kind, buffer)
		}
		if errors.Is(err, ErrCorrupt) {
			return offset, nil
		} else if err != nil {
			return offset, err
		}
		offset += HeaderSize + int64(len(buffer))
	}
}

// Salvage visits all of a file's sound records that can be found, and reports the offset of each corrupt one. It steps
// over a corrupt record if the length in its header leads to a sound record. It never searches the bytes for the next
// record, since a payload could be made to look like a record.
func Salvage(source Source, visit func(offset int64, kind byte, payload []byte) error, corrupt func(offset int64)) error {
	for start := int64(0); ; {
		end, err := Scan(source, start, visit)
		if err != nil || end == source.Size() || end == start && start > 0 {
			return err
		}
		corrupt(end)
		var header [HeaderSize]byte
		if err := ReadFull(source, header[:], end); errors.Is(err, ErrCorrupt) {
			return nil
		} else if err != nil {
			return err
		}
		start = end + HeaderSize + int64(binary.LittleEndian.Uint32(header[4:]))
	}
}

// ReadFull fills buffer from an offset. A file that ends too soon, or has a bad sector there, is ErrCorrupt.
func ReadFull(source io.ReaderAt, buffer []byte, offset int64) error {
	if offset < 0 {
		return ErrCorrupt
	}
	read, err := source.ReadAt(buffer, offset)
	switch {
	case read == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return ErrCorrupt
	}
	return AsUnreadable(err)
}

// AsUnreadable makes ErrUnreadable of the errors that a bad sector gives, and returns any other as it is.
func AsUnreadable(err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// ChecksumSize is the size of the checksum that AppendChecksum appends.
const ChecksumSize = 4

// AppendChecksum appends a checksum of buffer[start:], the page with this number. The
// number is part of it, so a page that lands in the wrong place is noticed.
func AppendChecksum(buffer []byte, start int, number uint64) []byte {
	return binary.LittleEndian.AppendUint32(buffer, pageChecksum(buffer[start:], number))
}

// CheckPage checks a page against its checksum, and returns its contents.
func CheckPage(page []byte, number uint64) ([]byte, error) {
	size := len(page) - ChecksumSize
	if size < 0 || pageChecksum(page[:size], number) != binary.LittleEndian.Uint32(page[size:]) {
		return nil, ErrCorrupt
	}
	return page[:size], nil
}

func pageChecksum(contents []byte, number uint64) uint32 {
	return crc32.Checksum(contents, castagnoli) ^ uint32(number)
}
