package bucket

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// A Rotation adds a secret to a bucket's key. From then on only its recipients can recover the key.
//
// A store has no lock, so a rotation first puts the new key in escrow under a name of its own, and then lists those copies. Of two
// at once, at least one sees the other's, and gives up before anything relies on its secret. And a copy is removed only by one who
// has all of its secrets, so none is lost even if a store's listing is behind.
//
// Sealing the settings comes last. It stops the archives that have the old key, and lets those with the new one write. So whenever
// a rotation is cut short, no object is under a secret that could be lost, and it can be done again.
type Rotation struct {
	// Home tells this rotation's earlier tries from other homes'. Only one at a time may use it. It is letters and digits.
	Home string
	Old  vault.Key
	// Save keeps the new key.
	Save       func(vault.Key) error
	Recipients []age.Recipient
}

var errOvertaken = errors.New("another home has begun to rotate the key, and nothing has been changed here")

// Do rotates the key of a chain's bucket.
func (r Rotation) Do(ctx context.Context, in objects.Store, network *chain.Network) error {
	before, key := Open(ctx, in, network, r.Old), r.Old.Rotated()
	earlier, err := before.readSettings(false)
	if err != nil {
		return err
	}
	escrow, err := key.Escrow(r.Recipients...)
	if err != nil {
		return err
	}
	v, own := vault.New(ctx, in, prefixOf(network), key), key.CopyBy(r.Home)
	if err := v.PutCopy(own, escrow); err != nil {
		return err
	}
	outdated, err := r.claim(before, earlier)
	if err != nil {
		return errors.Join(err, v.Delete(own.Name()))
	} else if err := v.PutEscrow(escrow); err != nil {
		return err
	} else if err := r.Save(key); err != nil {
		return err
	} else if err := Open(ctx, in, network, key).writeSettings(earlier.Limits, escrow); err != nil {
		return err
	}
	for _, each := range outdated { // The former holders could open those.
		if each != own {
			err = errors.Join(err, v.Delete(each.Name()))
		}
	}
	return err
}

// claim fails unless this is the only rotation from the key in force. It returns the copies that the new key makes needless:
// those whose secrets it has, and this home's tries whose secrets were never saved.
func (r Rotation) claim(before *Bucket, inForce settings) (outdated []vault.Copy, _ error) {
	copies, err := before.vault.Copies()
	if err != nil {
		return nil, err
	}
	for _, each := range copies {
		if each.Author == r.Home || r.Old.Includes(each) {
			outdated = append(outdated, each)
		} else if each.Secrets > inForce.Secrets {
			return nil, fmt.Errorf("%w. Finish there, and copy its key. If that home is gone, delete the object %s%s, and rotate again", errOvertaken, prefixOf(before.network), each.Name())
		}
	}
	if _, err = before.Limits(); areSettingsLost(err) { // An earlier build makes no copy of its own.
		return nil, fmt.Errorf("%w: copy its key, or run `tidewater bucket recover`", errOvertaken)
	}
	return outdated, err
}

// Reencrypt writes every object that is under an older secret again. It tells of each that it has written, or found damaged, one at
// a time. Archives may go on meanwhile.
func (b *Bucket) Reencrypt(tell func(name string, damage error)) error {
	const atOnce = 8
	if _, err := b.readSettings(true); err != nil {
		return err
	}
	var telling sync.Mutex
	working, ctx := errgroup.WithContext(b.ctx)
	working.SetLimit(atOnce)
	for name, err := range b.allNames {
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, working.Wait(), b.ctx.Err())
		}
		working.Go(func() error {
			switch written, err := b.vault.Reseal(name); {
			case errors.Is(err, vault.ErrMissing): // An old checkpoint has gone since it was listed.
			case written || errors.Is(err, vault.ErrDamaged):
				telling.Lock()
				defer telling.Unlock()
				tell(name, err)
			default:
				return err
			}
			return nil
		})
	}
	return working.Wait()
}

// allNames yields what the store lists, and then any other piece that a checkpoint names. Pieces are deleted all the time, and a
// store that keeps versions may end a listing early among deleted objects. An error ends the names.
func (b *Bucket) allNames(yield func(string, error) bool) {
	pieces := map[string]bool{}
	heights, err := b.manifests()
	for _, height := range heights {
		if manifest, _, unread := b.readManifest(height); unread == nil {
			for _, hash := range manifest.Pieces {
				pieces[pieceFolder+"/"+b.pieceName(hash)] = true
			}
		} else if !errors.Is(unread, vault.ErrDamaged) && !errors.Is(unread, chain.ErrUnknownElectorate) {
			err = unread
		}
	}
	for name, unlisted := range b.vault.All() {
		if delete(pieces, name); !yield(name, unlisted) || unlisted != nil {
			return
		}
	}
	for name := range pieces {
		if !yield(name, nil) {
			return
		}
	}
	if err != nil {
		yield("", err)
	}
}
