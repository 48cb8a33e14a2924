package keycache

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/internal/storage/filelock"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The file is a row of records, each a stretch after its length and its CRC-32C, 4 bytes each.
const (
	headerSize = 8
	// maxRecordSize is more than a node may send as one page.
	maxRecordSize = 8 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A stretch is some consecutive entries of a history, of which only the heights and keys are kept.
type stretch struct {
	before, after genesis.Hash
	next          uint64
	entries       []receipt.FeedEntry
}

// A file saves stretches if it can. It reports no error, since the cache works without it.
//
// A process appends only while the file is as long as that process has left it. So of several that follow the history at
// once, the quickest keeps the file up to date. No process waits for the lock, or a stopped one could hold up payments.
type file struct {
	path string
	// size is that of the records which this process has read or written.
	size int64
}

// read passes on stretches until one is damaged or refused, and cuts off the rest.
func (f *file) read(take func(stretch) bool) {
	opened, err := os.Open(f.path)
	if err != nil {
		return
	}
	defer opened.Close()
	info, err := opened.Stat()
	if err != nil {
		return
	}
	var record []byte
	for records := bufio.NewReaderSize(opened, 1<<16); ; f.size += int64(headerSize + len(record)) {
		record = readRecord(records, record)
		if s, sound := decode(record); !sound || !take(s) {
			break
		}
	}
	if f.size < info.Size() {
		f.changeIfSize(info.Size(), func(locked *os.File) error { return locked.Truncate(f.size) })
	}
}

// Copy makes a file of another's first stretches, as far as they have no entry above a height. It leaves the other as it is.
func Copy(from, to string, height uint64) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	var record []byte
	var size int64
	for records := bufio.NewReaderSize(source, 1<<16); ; size += int64(headerSize + len(record)) {
		record = readRecord(records, record)
		if s, sound := decode(record); !sound || slices.ContainsFunc(s.entries, func(e receipt.FeedEntry) bool { return e.Height > height }) {
			break
		}
	}
	return durable.Replace(to, func(out io.Writer) error {
		_, err := io.Copy(out, io.NewSectionReader(source, 0, size))
		return err
	})
}

// readRecord returns the next record in the buffer that it is given, or nil if there is no whole one.
func readRecord(from io.Reader, buffer []byte) []byte {
	var header [headerSize]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return nil
	}
	size := int(min(binary.BigEndian.Uint32(header[:]), maxRecordSize))
	record := slices.Grow(buffer[:0], size)[:size]
	if _, err := io.ReadFull(from, record); err != nil || crc32.Checksum(record, castagnoli) != binary.BigEndian.Uint32(header[4:]) {
		return nil
	}
	return record
}

func (f *file) append(s stretch) {
	f.changeIfSize(f.size, func(locked *os.File) error {
		record := s.encode(make([]byte, headerSize))
		binary.BigEndian.PutUint32(record, uint32(len(record)-headerSize))
		binary.BigEndian.PutUint32(record[4:], crc32.Checksum(record[headerSize:], castagnoli))
		_, err := locked.WriteAt(record, f.size)
		f.size += int64(len(record))
		return err
	})
}

// changeIfSize changes the file under its lock, unless another process has changed it first. If that fails in any way,
// this process saves nothing more, since the file would have a gap.
func (f *file) changeIfSize(size int64, change func(*os.File) error) {
	if f.path == "" || size < 0 {
		return
	}
	_ = os.MkdirAll(filepath.Dir(f.path), 0o700) // If this fails, so does what follows.
	locked, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		defer locked.Close()
		err = filelock.TryLock(locked)
	}
	if end, _ := locked.Seek(0, io.SeekEnd); err != nil || end != size || change(locked) != nil {
		f.size = -1
	}
}

func (f *file) remove() {
	_ = os.Remove(f.path) // If it stays, the next process finds it wrong too.
}

func (s stretch) encode(b []byte) []byte {
	b = binary.AppendUvarint(append(append(b, s.before[:]...), s.after[:]...), s.next)
	b = binary.AppendUvarint(b, uint64(len(s.entries)))
	for _, entry := range s.entries {
		b = binary.AppendUvarint(binary.AppendUvarint(b, entry.Height), uint64(len(entry.Keys)))
		for i := range entry.Keys {
			b = append(b, entry.Keys[i][:]...)
		}
	}
	return b
}

func decode(record []byte) (s stretch, sound bool) {
	const keySize = len(instruction.RefKey{})
	r := wire.NewReader(record)
	r.Fill(s.before[:])
	r.Fill(s.after[:])
	s.next = r.Uvarint()
	s.entries = make([]receipt.FeedEntry, r.Count(len(record)/2))
	for i := range s.entries {
		entry := &s.entries[i]
		entry.Height = r.Uvarint()
		entry.Keys = make([]instruction.RefKey, r.Count(len(record)/keySize))
		for k := range entry.Keys {
			r.Fill(entry.Keys[k][:])
		}
	}
	return s, r.Finish() == nil
}
