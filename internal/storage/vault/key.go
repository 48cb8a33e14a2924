package vault

import (
	"bytes"
	"context"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
)

// A Key is a vault's secret.
type Key [32]byte

const keyLead = "tidewater-bucket-key-1:"

// NewKey draws a key.
func NewKey() (key Key) {
	rand.Read(key[:])
	return key
}

// Text returns what a key's file holds.
func (k Key) Text() []byte { return fmt.Appendf(nil, "%s%x\n", keyLead, k[:]) }

// ParseKey reads what Text wrote.
func ParseKey(text []byte) (Key, error) {
	digits, found := strings.CutPrefix(strings.TrimSpace(string(text)), keyLead)
	key, err := hex.DecodeString(digits)
	if !found || err != nil || len(key) != len(Key{}) {
		return Key{}, errors.New("it is not a bucket's key")
	}
	return Key(key), nil
}

// Derive returns 32 bytes for one purpose, which tell nothing of those for another.
func (k Key) Derive(purpose string) []byte {
	derived, _ := hkdf.Key(sha256.New, k[:], nil, "tidewater/bucket "+purpose, len(k)) // Can't fail at this length.
	return derived
}

// EscrowName is the object that has the key's file in the age format, so that the age tool can recover it too.
const EscrowName = "key.age"

// Escrow puts a key in the store, encrypted so that any one of the recipients can recover it.
func Escrow(ctx context.Context, store objects.Store, prefix string, key Key, recipients ...age.Recipient) error {
	encrypting, err := age.EncryptReader(bytes.NewReader(key.Text()), recipients...)
	if err != nil {
		return err
	}
	encrypted, err := io.ReadAll(encrypting)
	if err != nil {
		return err
	}
	return store.Put(ctx, prefix+EscrowName, encrypted)
}

// Recover undoes Escrow.
func Recover(ctx context.Context, store objects.Store, prefix string, identities ...age.Identity) (Key, error) {
	const most = 1 << 20
	encrypted, err := store.Get(ctx, prefix+EscrowName, 0, most)
	if err != nil {
		return Key{}, fmt.Errorf("%s: %w", prefix+EscrowName, err)
	}
	decrypting, err := age.Decrypt(bytes.NewReader(encrypted), identities...)
	if _, other := errors.AsType[*age.NoIdentityMatchError](err); other {
		return Key{}, errors.New("the recovery key is not this bucket's")
	}
	var text []byte
	if err == nil {
		text, err = io.ReadAll(decrypting)
	}
	if err != nil {
		return Key{}, fmt.Errorf("%s is %w: %w", EscrowName, ErrDamaged, err)
	}
	return ParseKey(text)
}
