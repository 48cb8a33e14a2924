package refindex

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
)

// Key is a hash that names an instruction.
type Key = [16]byte

// Entry says where the instruction with a key got its outcome.
type Entry struct {
	Key    Key
	Terms  [16]byte
	Height uint64
	Leaf   uint32 // its index in the block
}

// EntrySize is the size of an entry's encoding.
const EntrySize = 40

// leafBits lets a height and a leaf's index share a word. The largest block that
// the parameters allow has fewer leaves, and the heights last for millennia.
const leafBits = 26

// AppendEntry appends an entry's canonical encoding.
func AppendEntry(buffer []byte, entry Entry) []byte {
	buffer = append(buffer, entry.Key[:]...)
	buffer = append(buffer, entry.Terms[:]...)
	return binary.BigEndian.AppendUint64(buffer, entry.Height<<leafBits|uint64(entry.Leaf))
}

// DecodeEntries decodes a sequence of entries.
func DecodeEntries(data []byte) ([]Entry, error) {
	if len(data)%EntrySize != 0 {
		return nil, errors.New("ref entries: not a whole number of them")
	}
	entries := make([]Entry, 0, len(data)/EntrySize)
	for encoded := range slices.Chunk(data, EntrySize) {
		entries = append(entries, decodeEntry(encoded))
	}
	return entries, nil
}

func decodeEntry(data []byte) Entry {
	place := binary.BigEndian.Uint64(data[32:])
	return Entry{Key: Key(data), Terms: [16]byte(data[16:]), Height: place >> leafBits, Leaf: uint32(place % (1 << leafBits))}
}

const (
	storedSize = EntrySize + record.ChecksumSize
	// entriesPerTransfer bounds the buffer of one read or write of the log.
	entriesPerTransfer = 2048
	// maxDirtyEntries is how many entries are written between write-backs.
	maxDirtyEntries = 16384
)

// entryLog is the file of all entries, numbered from 0, each with a checksum.
type entryLog struct {
	disk.File
	buffer []byte
	dirty  int
}

func (l *entryLog) count() uint64 { return uint64(l.Size()) / storedSize }

func (l *entryLog) append(entries []Entry) error {
	for part := range slices.Chunk(entries, entriesPerTransfer) {
		first := l.count()
		l.buffer = l.buffer[:0]
		for i, entry := range part {
			l.buffer = record.AppendChecksum(AppendEntry(l.buffer, entry), i*storedSize, first+uint64(i))
		}
		if _, err := l.Write(l.buffer); err != nil {
			return err
		}
	}
	l.dirty += len(entries)
	if l.dirty > maxDirtyEntries {
		l.dirty = 0
		l.StartSync()
	}
	return nil
}

// read appends count entries to a slice, or those before the first corrupt one.
func (l *entryLog) read(entries []Entry, first uint64, count int) ([]Entry, error) {
	buffer := make([]byte, min(count, entriesPerTransfer)*storedSize)
	for number, end := first, first+uint64(count); number < end; {
		part := buffer[:min(end-number, entriesPerTransfer)*storedSize]
		if err := record.ReadFull(l, part, int64(number*storedSize)); err != nil {
			return entries, err
		}
		for stored := range slices.Chunk(part, storedSize) {
			encoded, err := record.CheckPage(stored, number)
			if err != nil {
				return entries, err
			}
			entries = append(entries, decodeEntry(encoded))
			number++
		}
	}
	return entries, nil
}

// cut drops the entries from a number on.
func (l *entryLog) cut(number uint64) error {
	if size := int64(number * storedSize); size < l.Size() {
		if err := l.Truncate(size); err != nil {
			return err
		}
	}
	return l.Sync()
}
