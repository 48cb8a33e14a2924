// Package bucket keeps an archive's old history in an object store, and reads it from there.
//
// The history is cut into volumes by a rule that depends only on the chain. So archives that share a bucket write the same
// contents under the same names, and need no lock, no leader and no list of what is there. Under a prefix for the chain:
//
//	settings       the rule's limits, and a copy of key.age: see settings.go
//	key.age        the bucket's key, for those who hold a recovery key
//	keys/          the same as each rotation has left it, never overwritten: see rotation.go
//	volumes/N      a span of blocks, each member's outcomes in them, and their refs: see volume.go
//	refs-L/N       the refs of 16^L volumes, merged: see refs.go
//	books/HEIGHT   a day's books. The history from before a migration is in folders like it: see files.go
//	checkpoints/   with pieces/, what a new observer starts from: see checkpoints.go
//	recent/        with handovers/, the blocks that are in no volume yet: see recent.go and restore.go
//
// Package vault encrypts them, and notices any change that was made without the key. A holder of the key is not trusted
// either: all that is read is checked against the chain.
//
// This package waits for the network, so unlike the ledger node it is plain goroutines, and not a state machine.
package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// Limits end a volume. They are fixed when a bucket is made.
type Limits struct {
	// Heights bounds how long a quiet chain waits for its next volume, and Bytes the memory that it takes to make one.
	// Bytes counts the blocks and the members' copies of their outcomes, before they are compressed.
	Heights uint64 `json:"heights"`
	Bytes   int    `json:"bytes"`
}

// StandardLimits make a volume of 68 minutes, or of about 100,000 transfers.
var StandardLimits = Limits{Heights: 4096, Bytes: 32 << 20}

// A Bucket is one chain's part of an object store, with its key. It is safe for concurrent use.
type Bucket struct {
	ctx      context.Context
	vault    *vault.Vault
	network  *chain.Network
	id       store.BucketID
	prints   printer
	namesKey []byte
	secrets  int
}

func prefixOf(network *chain.Network) string { return fmt.Sprintf("tidewater/%x/", network.ID[:]) }

// Open makes no request. All requests end with ctx.
func Open(ctx context.Context, in objects.Store, network *chain.Network, key vault.Key) *Bucket {
	b := &Bucket{ctx, vault.New(ctx, in, prefixOf(network), key), network, IDOf(key), newPrinter(key), key.Derive("names"), key.Secrets()}
	b.vault.MayChange, b.vault.Witness = b.mayChange, settingsName
	return b
}

// mayChange reads the settings before each write or removal. To an old key, an object under a newer one looks damaged. But none
// is written until the settings are under that key too. So if they still open after an object has failed to, the damage is real.
func (b *Bucket) mayChange(name string) (err error) {
	if name != settingsName {
		_, err = b.readSettings(true)
	}
	return err
}

// IDOf returns the id of the bucket that has a key. It is no secret.
func IDOf(key vault.Key) store.BucketID { return store.BucketID(key.Derive("id")) }

// ID returns the bucket's id.
func (b *Bucket) ID() store.BucketID { return b.id }

// ErrExists means that a store already has a history of the chain, or the start of one.
var ErrExists = errors.New("the bucket has been prepared for this chain already")

// CheckUnused returns ErrExists unless Create may be called.
func CheckUnused(ctx context.Context, in objects.Store, network *chain.Network) error {
	for _, err := range vault.New(ctx, in, prefixOf(network), vault.Key{}).All() { // The key's copy alone is a Create that was cut short.
		return cmp.Or(err, ErrExists)
	}
	return nil
}

// Create prepares a store for a chain's history. Each of the recipients can recover the key from it.
func Create(ctx context.Context, in objects.Store, network *chain.Network, key vault.Key, limits Limits, recipients ...age.Recipient) error {
	if err := CheckUnused(ctx, in, network); err != nil {
		return err
	}
	escrow, err := key.Escrow(recipients...)
	if err != nil {
		return err
	} else if err := vault.New(ctx, in, prefixOf(network), key).PutEscrow(escrow); err != nil {
		return err
	}
	b := Open(ctx, in, network, key)
	if err := b.writeSettings(limits, escrow); err != nil {
		return err
	}
	return b.vault.TryListing()
}

// Recover returns the key of a chain's bucket. If key.age gives none that opens the settings, a rotation's own copy may.
func Recover(ctx context.Context, in objects.Store, network *chain.Network, identities ...age.Identity) (vault.Key, error) {
	v := vault.New(ctx, in, prefixOf(network), vault.Key{})
	isInForce := func(key vault.Key) bool {
		_, err := Open(ctx, in, network, key).Limits()
		return err == nil
	}
	key, failure := v.Recover(vault.EscrowName, identities...)
	if failure == nil && isInForce(key) {
		return key, nil
	}
	copies, err := v.Copies()
	for _, each := range copies {
		if other, err := v.Recover(each.Name(), identities...); err == nil && isInForce(other) {
			return other, nil
		}
	}
	return key, cmp.Or(failure, err)
}

// Traffic counts the requests so far.
func (b *Bucket) Traffic() vault.Traffic { return b.vault.Traffic() }

// falseIn is the error for an object that a holder of the key wrote, and that is not what the chain has.
func falseIn(name string, why error) error {
	return fmt.Errorf("%s is %w: %v", name, vault.ErrDamaged, why)
}
