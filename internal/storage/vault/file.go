package vault

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// A file of any size is a row of objects, each labelled with the file's size. The first has the file's name, and is written
// last, so a file is there whole or not at all. The others are in a folder of their own.
const frameSize, framesPerObject = 256 << 10, 64

func partName(name string, part int64) string {
	if part == 0 {
		return name
	}
	return fmt.Sprintf("continued/%s.%d", name, part)
}

// PutFile writes a file, as Put does.
func (v *Vault) PutFile(name string, from record.Source) error {
	const objectSize = frameSize * framesPerObject
	size, frame := from.Size(), make([]byte, frameSize)
	for part := max(size-1, 0) / objectSize; part >= 0; part-- {
		draft := v.Draft(partName(name, part))
		for at := part * objectSize; at < min(size, (part+1)*objectSize); at += frameSize {
			if err := record.ReadFull(from, frame[:min(frameSize, size-at)], at); err != nil {
				return err
			}
			draft.Add(frame[:min(frameSize, size-at)])
		}
		if err := v.Put(draft.Finish(binary.BigEndian.AppendUint64(nil, uint64(size)))); err != nil {
			return err
		}
	}
	return nil
}

// A File is a record.Source. Reads that follow each other are fetched ahead.
type File struct {
	vault *Vault
	name  string
	size  int64

	mutex sync.Mutex
	parts map[int64]*Object
	// frames are those that were read last, from the one numbered first.
	first  int64
	frames [][]byte
}

const fileHeadGuess = 1 << 10

// OpenFile takes one request.
func (v *Vault) OpenFile(name string) (*File, error) {
	o, err := v.Open(name, fileHeadGuess)
	if err != nil {
		return nil, err
	} else if len(o.Label) != 8 || int64(binary.BigEndian.Uint64(o.Label)) < 0 {
		return nil, o.damaged()
	}
	return &File{vault: v, name: name, size: int64(binary.BigEndian.Uint64(o.Label)), parts: map[int64]*Object{0: o}}, nil
}

// Size returns the file's size.
func (f *File) Size() int64 { return f.size }

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(into []byte, offset int64) (read int, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for last := (min(offset+int64(len(into)), f.size) - 1) / frameSize; read < len(into); {
		if offset < 0 || offset >= f.size {
			return read, io.EOF
		}
		at := offset / frameSize
		if err := f.load(at, last); err != nil {
			return read, err
		}
		copied := copy(into[read:], f.frames[at-f.first][offset%frameSize:])
		read, offset = read+copied, offset+int64(copied)
	}
	return read, nil
}

// load makes sure that frames has one frame. If it must fetch that, it takes those up to another too, if it can.
func (f *File) load(at, last int64) (err error) {
	held := int64(len(f.frames))
	if f.first <= at && at < f.first+held {
		return nil
	} else if at == f.first+held {
		last = min(max(last, at+2*held), (f.size-1)/frameSize)
	}
	part := at / framesPerObject
	if f.parts[part] == nil {
		if f.parts[part], err = f.vault.Open(partName(f.name, part), fileHeadGuess); err != nil {
			return err
		}
	}
	f.frames = nil
	frames, err := f.parts[part].Frames(int(at%framesPerObject), int(min(last+1, (part+1)*framesPerObject)-at))
	for i := 0; i < len(frames) && err == nil; i++ {
		if int64(len(frames[i])) != min(frameSize, f.size-(at+int64(i))*frameSize) {
			err = f.parts[part].damaged()
		}
	}
	if err == nil {
		f.first, f.frames = at, frames
	}
	return err
}
