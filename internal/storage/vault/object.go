package vault

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	idSize   = 16
	lead     = idSize + 4
	headSlot = math.MaxUint64
	// maxHeadSize and maxSize bound what a store can make a reader allocate.
	maxHeadSize, maxSize = 64 << 20, 2 << 30
)

// Neither can fail, since the options are valid.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
		return encoder
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxSize))
		return decoder
	})
)

type objectID [idSize]byte

func (id objectID) nonce(slot uint64) []byte { return binary.BigEndian.AppendUint64(id[:], slot) }

// A Draft is an object that is being made.
type Draft struct {
	vault   *Vault
	name    string
	id      objectID
	frames  [][]byte
	scratch []byte
}

// Draft begins an object.
func (v *Vault) Draft(name string) *Draft {
	d := &Draft{vault: v, name: name}
	rand.Read(d.id[:])
	return d
}

// Add adds a frame. An empty one takes no room, and no request to read.
func (d *Draft) Add(frame []byte) {
	var sealed []byte
	if len(frame) > 0 {
		sealed = d.seal(uint64(len(d.frames)), frame)
	}
	d.frames = append(d.frames, sealed)
}

func (d *Draft) seal(slot uint64, plain []byte) []byte {
	d.scratch = compressor().EncodeAll(plain, d.scratch[:0])
	return d.vault.ciphers[0].Seal(nil, d.id.nonce(slot), d.scratch, []byte(d.vault.prefix+d.name))
}

// Finish returns the object, which is in memory until it is given to Put. The draft can't be used again.
func (d *Draft) Finish(label []byte) *Object {
	head := binary.AppendUvarint(wire.AppendBytes(nil, label), uint64(len(d.frames)))
	for _, frame := range d.frames {
		head = binary.AppendUvarint(head, uint64(len(frame)))
	}
	sealed := d.seal(headSlot, head)
	l := &layout{id: d.id, bounds: []uint32{uint32(lead + len(sealed))}}
	for i, frame := range d.frames {
		l.bounds = append(l.bounds, l.bounds[i]+uint32(len(frame)))
	}
	l.held = slices.Concat(slices.Insert(d.frames, 0, binary.BigEndian.AppendUint32(d.id[:], uint32(len(sealed))), sealed)...)
	o := &Object{Label: label, vault: d.vault, name: d.name}
	o.layout.Store(l)
	*d = Draft{}
	return o
}

// An Object is safe for concurrent use.
type Object struct {
	Label  []byte
	vault  *Vault
	name   string
	layout atomic.Pointer[layout]
}

// A layout is of one writing of an object.
type layout struct {
	id objectID
	// cipher is the index of the one that has sealed it.
	cipher int
	// bounds has where each frame starts, and then where the object ends.
	bounds []uint32
	// held is all of the object's bytes, or nil.
	held []byte
}

// Open reads an object's head. That takes one request if the head is no longer than the guess.
func (v *Vault) Open(name string, guess int) (*Object, error) {
	o := &Object{vault: v, name: name}
	data, err := v.get(name, 0, int64(lead+guess))
	if err != nil {
		return nil, err
	} else if len(data) < lead || binary.BigEndian.Uint32(data[idSize:]) > maxHeadSize {
		return nil, o.damaged()
	}
	l := &layout{id: objectID(data), bounds: []uint32{lead + binary.BigEndian.Uint32(data[idSize:])}}
	if end := int(l.bounds[0]); end > len(data) && len(data) == lead+guess {
		return v.Open(name, 2*end)
	}
	sealed := data[lead:min(len(data), int(l.bounds[0]))]
	head, err := o.unseal(l, headSlot, sealed)
	for err != nil && l.cipher+1 < len(v.ciphers) {
		l.cipher++
		head, err = o.unseal(l, headSlot, sealed)
	}
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(head)
	o.Label = slices.Clone(r.Bytes(maxHeadSize))
	for i := range r.Count(r.Remaining()) {
		end := uint64(l.bounds[i]) + min(r.Uvarint(), maxSize)
		if l.bounds = append(l.bounds, uint32(end)); end > maxSize {
			return nil, o.damaged()
		}
	}
	if r.Finish() != nil {
		return nil, o.damaged()
	} else if len(data) == l.size() {
		l.held = data
	}
	o.layout.Store(l)
	return o, nil
}

// Fetch reads a whole object into memory. Its frames are checked as they are used.
func (v *Vault) Fetch(name string) (*Object, error) {
	const guess = 64 << 10
	o, err := v.Open(name, guess)
	if err != nil || o.layout.Load().held != nil {
		return o, err
	}
	l := o.layout.Load()
	whole, err := v.get(name, 0, int64(l.size()))
	// If it has been cut short or put again, each frame is read by itself.
	if len(whole) == l.size() && objectID(whole) == l.id {
		l.held = whole
	}
	return o, err
}

func (l *layout) size() int { return int(l.bounds[len(l.bounds)-1]) }

func (o *Object) damaged() error { return fmt.Errorf("%s is %w", o.name, ErrDamaged) }

func (o *Object) unseal(l *layout, slot uint64, sealed []byte) ([]byte, error) {
	plain, err := o.vault.ciphers[l.cipher].Open(nil, l.id.nonce(slot), sealed, []byte(o.vault.prefix+o.name))
	if err == nil {
		plain, err = decompressor().DecodeAll(plain, nil)
	}
	if err != nil {
		return nil, o.damaged()
	}
	return plain, nil
}

// Name returns the object's name.
func (o *Object) Name() string { return o.name }

// Len returns the number of frames.
func (o *Object) Len() int { return len(o.layout.Load().bounds) - 1 }

// Held returns about how much memory the object takes.
func (o *Object) Held() int {
	l := o.layout.Load()
	return len(o.Label) + 4*cap(l.bounds) + len(l.held)
}

// Frame returns one frame.
func (o *Object) Frame(index int) ([]byte, error) {
	frames, err := o.Frames(index, 1)
	if err != nil {
		return nil, err
	}
	return frames[0], nil
}

// Frames returns some frames in a row, with one request. Another writer may have put the same object again since it
// was opened, and then they come from that one.
func (o *Object) Frames(first, count int) ([][]byte, error) {
	l := o.layout.Load()
	frames, err := o.read(l, first, count)
	if !errors.Is(err, ErrDamaged) || l.held != nil {
		return frames, err
	}
	again, againErr := o.vault.Open(o.name, int(l.bounds[0]))
	if againErr != nil || again.layout.Load().id == l.id || !slices.Equal(again.Label, o.Label) {
		return nil, err
	}
	o.layout.Store(again.layout.Load())
	return o.read(again.layout.Load(), first, count)
}

func (o *Object) read(l *layout, first, count int) (frames [][]byte, err error) {
	if first < 0 || first+count >= len(l.bounds) {
		return nil, o.damaged()
	}
	start, end := l.bounds[first], l.bounds[first+count]
	var data []byte
	if l.held != nil {
		data = l.held[start:end]
	} else if start < end {
		if data, err = o.vault.get(o.name, int64(start), int64(end-start)); err != nil {
			return nil, err
		}
	}
	if len(data) != int(end-start) {
		return nil, o.damaged()
	}
	frames = make([][]byte, count)
	for i := 0; i < count && err == nil; i++ {
		if sealed := data[l.bounds[first+i]-start : l.bounds[first+i+1]-start]; len(sealed) > 0 {
			frames[i], err = o.unseal(l, uint64(first+i), sealed)
		}
	}
	return frames, err
}
