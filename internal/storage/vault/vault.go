// Package vault keeps encrypted objects in a store that is not trusted, so that any part of one can be read alone.
//
// An object is a label and a row of frames. Each frame is compressed with zstd and sealed with XChaCha20-Poly1305. The
// head, which has the label and the frames' sizes, is sealed together with the object's name:
//
//	object = id (16 random bytes), u32 the sealed head's length, the sealed head, the sealed frames
//	nonce  = id, u64 the frame's index, or all ones for the head
//
// So a store that alters, cuts or swaps anything is found out. It learns the objects' names and sizes, and which parts are read.
package vault

import (
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
)

var (
	// ErrDamaged means that the store has answered, but not with what was written. ErrMissing is the kind for no object at all.
	ErrDamaged = errors.New("damaged in the bucket")
	ErrMissing = fmt.Errorf("%w: it is not there", ErrDamaged)
	// ErrUnreadable is the kind for an object at which a working store fails. That may pass, so it is a reason to write the
	// object again, but never to remove it.
	ErrUnreadable = fmt.Errorf("%w, or can't be read just now", ErrDamaged)
)

// A request may take patience, and a second more for each leastRate bytes.
const patience, leastRate = 10 * time.Second, 256 << 10

// A Vault is the objects under one prefix of a store, with their key. It is safe for concurrent use.
type Vault struct {
	// MayChange is asked just before an object is written or removed. Set it before the first request.
	MayChange func(name string) error
	// Witness, if it is set, names an object that shows whether the store works.
	Witness string

	ctx    context.Context
	store  objects.Store
	prefix string
	// ciphers are those of the key's secrets, newest first.
	ciphers []cipher.AEAD

	requests, failures, read, written atomic.Uint64
}

// New makes no request. All requests end with ctx.
func New(ctx context.Context, store objects.Store, prefix string, key Key) *Vault {
	v := &Vault{MayChange: func(string) error { return nil }, ctx: ctx, store: store, prefix: prefix}
	for secret := range key.each() {
		aead, _ := chacha20poly1305.NewX(derive(secret, "objects")) // Can't fail: the key has 32 bytes.
		v.ciphers = slices.Insert(v.ciphers, 0, aead)
	}
	return v
}

// Traffic counts a vault's requests, those that the store did not answer properly, and their bytes.
type Traffic struct{ Requests, Failures, ReadBytes, WrittenBytes uint64 }

// Traffic returns the counts so far.
func (v *Vault) Traffic() Traffic {
	return Traffic{v.requests.Load(), v.failures.Load(), v.read.Load(), v.written.Load()}
}

func (v *Vault) request(name string, bytes int64, do func(context.Context) error) error {
	allowed := patience + time.Duration(bytes/leastRate)*time.Second
	ctx, cancel := context.WithTimeout(v.ctx, allowed)
	defer cancel()
	v.requests.Add(1)
	switch err := do(ctx); {
	case err == nil:
		return nil
	case errors.Is(err, objects.ErrNotFound):
		return fmt.Errorf("%s is %w", name, ErrMissing)
	case errors.Is(err, context.DeadlineExceeded):
		v.failures.Add(1)
		return fmt.Errorf("the store has not answered in %v", allowed)
	default:
		v.failures.Add(1)
		return err
	}
}

// get takes an object for unreadable if the store fails at it both before and after it has given the Witness.
func (v *Vault) get(name string, offset, size int64) ([]byte, error) {
	data, err := v.getOnce(name, offset, size)
	if !errors.Is(err, objects.ErrInternal) || v.Witness == "" || name == v.Witness {
		return data, err
	} else if _, down := v.getOnce(v.Witness, 0, 1); down != nil {
		return nil, err
	}
	if data, err = v.getOnce(name, offset, size); errors.Is(err, objects.ErrInternal) {
		return nil, fmt.Errorf("%s is %w: %v", name, ErrUnreadable, err)
	}
	return data, err
}

func (v *Vault) getOnce(name string, offset, size int64) (data []byte, _ error) {
	err := v.request(name, size, func(ctx context.Context) (err error) {
		data, err = v.store.Get(ctx, v.prefix+name, offset, size)
		return err
	})
	v.read.Add(uint64(len(data)))
	return data, err
}

// Put writes an object, and reads it back to see that the store has it.
func (v *Vault) Put(o *Object) error { return v.put(o.Name(), o.layout.Load().held, 0) }

// put allows the store so many seconds more than usual.
func (v *Vault) put(name string, data []byte, seconds int64) error {
	if err := v.MayChange(name); err != nil {
		return err
	}
	if err := v.request(name, int64(len(data))+seconds*leastRate, func(ctx context.Context) error { return v.store.Put(ctx, v.prefix+name, data) }); err != nil {
		return err
	}
	v.written.Add(uint64(len(data)))
	stored, err := v.get(name, 0, int64(len(data))+1)
	if err == nil && string(stored) != string(data) {
		return fmt.Errorf("%s is %w: it does not read back as it was written", name, ErrDamaged)
	}
	return err
}

// Delete removes an object, if it is there.
func (v *Vault) Delete(name string) error {
	if err := v.MayChange(name); err != nil {
		return err
	}
	return v.request(name, 0, func(ctx context.Context) error { return v.store.Delete(ctx, v.prefix+name) })
}

// list takes the empty folder for the whole vault.
func (v *Vault) list(folder, after string, limit int) (names []string, _ error) {
	prefix := v.prefix + strings.TrimPrefix(folder+"/", "/")
	err := v.request(folder, 0, func(ctx context.Context) (err error) {
		names, err = v.store.List(ctx, prefix, prefix+after, limit)
		return err
	})
	for i := range names {
		names[i] = strings.TrimPrefix(names[i], prefix)
	}
	return names, err
}

// Names returns the names in a folder, in order. They are only the store's word.
func (v *Vault) Names(folder string) (names []string, _ error) {
	const perPage, most = 1000, 1 << 20
	for after := ""; len(names) < most; after = names[len(names)-1] {
		page, err := v.list(folder, after, perPage)
		if names = append(names, page...); err != nil || len(page) < perPage {
			return names, err
		}
	}
	return nil, fmt.Errorf("the store lists over %d objects in %s", most, folder)
}

// Numbered returns the name of a folder's object with a number.
func Numbered(folder string, number uint64) string { return fmt.Sprintf("%s/%012d", folder, number) }

// Count returns one more than the highest number in a folder, or least if that is more. Lower numbers may be missing.
// It is only the store's word, and takes a few requests however many objects there are.
func (v *Vault) Count(folder string, least uint64) (uint64, error) {
	const perPage, most = 64, 1 << 36
	low, high, step := least, uint64(most), uint64(perPage) // The count is from low to high.
	for from := low; low < high; from = min(low+step, low+(high-low)/2) {
		after := ""
		if from > 0 {
			after = strings.TrimPrefix(Numbered(folder, from-1), folder+"/")
		}
		names, err := v.list(folder, after, perPage)
		if err != nil {
			return 0, err
		}
		end := highestIn(folder, names)
		switch {
		case end <= from || end > high:
			high = from
		case len(names) < perPage:
			return end, nil
		default:
			low, step = end, min(16*step, most)
		}
	}
	return low, nil
}

// highestIn returns one more than the highest number among some names, or 0.
func highestIn(folder string, names []string) (end uint64) {
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, "%012d", &number); err == nil && Numbered(folder, number) == folder+"/"+name {
			end = max(end, number+1)
		}
	}
	return end
}
