// Package pooled lets many simulated disks share the bytes that they have in common.
//
// Every relay writes the same batches, which for 200 relays and two minutes of transfers would take 20 GB. So a pool
// keeps each distinct write once, and the file on a relay's disk holds only the numbers of its writes. That file is
// synced, torn by a power cut, renamed and copied like any other, and so its contents are too, a write at a time.
package pooled

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// numberSize is the bytes that a write's number takes in a file. The number is written twice over, so that damage
// can't turn it into another write's.
const numberSize = 8

// rubbish is the contents that a write reads as if a power cut has damaged its number.
const rubbish = "damaged by a power cut"

// A Pool holds all that has ever been written. It is not safe for concurrent use.
type Pool struct {
	writes  []string
	numbers map[string]uint32
}

// New returns an empty pool.
func New() *Pool { return &Pool{numbers: map[string]uint32{}} }

func (p *Pool) numberOf(data []byte) uint32 {
	number, known := p.numbers[string(data)]
	if !known {
		number = uint32(len(p.writes))
		p.writes = append(p.writes, string(data))
		p.numbers[p.writes[number]] = number
	}
	return number
}

// File returns a file whose contents are in the pool. The given file holds only the numbers of its writes.
func (p *Pool) File(numbers disk.File) disk.File { return &file{File: numbers, pool: p} }

type file struct {
	disk.File
	pool *Pool
	// writes are those whose numbers have been read, and ends has where each ends in the contents.
	writes []string
	ends   []int64
}

// refresh reads the numbers that are new, since the file may be open twice.
func (f *file) refresh() {
	count := int(f.File.Size() / numberSize)
	f.writes, f.ends = f.writes[:min(count, len(f.writes))], f.ends[:min(count, len(f.ends))]
	for len(f.writes) < count {
		var encoded [numberSize]byte
		if _, err := f.File.ReadAt(encoded[:], int64(len(f.writes)*numberSize)); err != nil {
			return
		}
		write := rubbish
		if number := binary.LittleEndian.Uint32(encoded[:]); number == binary.LittleEndian.Uint32(encoded[numberSize/2:]) {
			write = f.pool.writes[number]
		}
		f.writes, f.ends = append(f.writes, write), append(f.ends, f.start(len(f.ends))+int64(len(write)))
	}
}

func (f *file) start(write int) int64 {
	if write == 0 {
		return 0
	}
	return f.ends[write-1]
}

// locate returns the write that holds the byte at an offset.
func (f *file) locate(offset int64) int {
	f.refresh()
	write, _ := slices.BinarySearch(f.ends, offset+1)
	return write
}

func (f *file) Size() int64 {
	f.refresh()
	return f.start(len(f.ends))
}

func (f *file) ReadAt(buffer []byte, offset int64) (read int, err error) {
	for write := f.locate(offset); write < len(f.writes) && read < len(buffer); write++ {
		read += copy(buffer[read:], f.writes[write][offset+int64(read)-f.start(write):])
	}
	if read < len(buffer) {
		return read, io.EOF
	}
	return read, nil
}

func (f *file) Write(data []byte) (int, error) {
	if size := f.File.Size(); size%numberSize != 0 { // A power cut has left part of a number.
		if err := f.File.Truncate(size - size%numberSize); err != nil {
			return 0, err
		}
	}
	number := binary.LittleEndian.AppendUint32(nil, f.pool.numberOf(data))
	if _, err := f.File.Write(append(number, number...)); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *file) Truncate(size int64) error {
	cut := f.locate(size)
	if cut == len(f.writes) {
		return nil
	}
	kept := f.writes[cut][:size-f.start(cut)]
	if err := f.File.Truncate(int64(cut * numberSize)); err != nil {
		return err
	}
	f.refresh()
	_, err := f.Write([]byte(kept))
	return err
}
