package bucket

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// Rotate adds a secret to a bucket's key, and has save keep the result. From then on only the recipients can recover it.
//
// Sealing the settings comes last. It stops the archives that have the old key, and lets those with the new one write. So whenever
// Rotate is cut short, no object is under a secret that could be lost, and it can be called again.
func Rotate(ctx context.Context, in objects.Store, network *chain.Network, old vault.Key, save func(vault.Key) error, recipients ...age.Recipient) error {
	before := Open(ctx, in, network, old)
	earlier, err := before.readSettings(false)
	if err != nil {
		return err
	}
	key := old.Rotated()
	err = install(ctx, in, network, key, earlier.Limits, func(key vault.Key) error {
		// A store has no lock. So this is asked as late as can be: objects may be under another rotation's secret by now.
		if _, err := before.Limits(); areSettingsLost(err) {
			return errOvertaken
		} else if err != nil {
			return err
		}
		return save(key)
	}, recipients)
	if errors.Is(err, vault.ErrDamaged) { // The other's write has come before ours was read back.
		return errors.Join(errOvertaken, err)
	} else if err != nil {
		return err
	}
	return Open(ctx, in, network, key).yieldIfOvertaken(earlier)
}

var errOvertaken = errors.New("another home seems to have rotated the key at the same time. Choose one home, the one that succeeded if any did, and rotate again only there. " +
	"If that is refused, first move its key aside and run `tidewater bucket recover` there, with whichever recovery key it takes. Then copy its key to the others")

// yieldIfOvertaken lets the one of two rotations win that wrote key.age last. The loser's settings may have replaced the winner's,
// so it removes them. Then no archive writes under its secret, and the winner's key mends them.
func (b *Bucket) yieldIfOvertaken(earlier settings) error {
	own, err := b.readSettings(true)
	if areSettingsLost(err) {
		return errOvertaken
	} else if err != nil {
		return err
	}
	// An archive puts the earlier copy back if a rotation is slow. That is no rival.
	if stored, err := b.vault.Escrow(); err != nil || bytes.Equal(stored, own.Escrow) || bytes.Equal(stored, earlier.Escrow) {
		return err
	}
	return errors.Join(errOvertaken, b.vault.Delete(settingsName))
}

// install makes a key the bucket's.
func install(ctx context.Context, in objects.Store, network *chain.Network, key vault.Key, limits Limits, save func(vault.Key) error, recipients []age.Recipient) error {
	escrow, err := key.Escrow(recipients...)
	if err != nil {
		return err
	}
	if err := vault.New(ctx, in, prefixOf(network), key).PutEscrow(escrow); err != nil {
		return err
	} else if err := save(key); err != nil {
		return err
	}
	return Open(ctx, in, network, key).writeSettings(limits, escrow)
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
