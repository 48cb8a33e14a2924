package vault

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"filippo.io/age"
)

// A Key is a vault's secrets, oldest first. The newest seals what is written, and each opens what it has sealed.
type Key struct{ secrets string }

const keyLead, secretSize = "tidewater-bucket-key-1:", 32

// NewKey draws a key.
func NewKey() Key { return Key{}.Rotated() }

// Rotated returns the key with a new secret added.
func (k Key) Rotated() Key {
	secret := make([]byte, secretSize)
	rand.Read(secret)
	return Key{k.secrets + string(secret)}
}

// Follows reports whether a key is another, or has come from it by rotations.
func (k Key) Follows(earlier Key) bool { return strings.HasPrefix(k.secrets, earlier.secrets) }

func (k Key) each() iter.Seq[[]byte] { return slices.Chunk([]byte(k.secrets), secretSize) }

// Text returns what a key's file holds: a line for each secret.
func (k Key) Text() (text []byte) {
	for secret := range k.each() {
		text = fmt.Appendf(text, "%s%x\n", keyLead, secret)
	}
	return text
}

// ParseKey reads what Text wrote.
func ParseKey(text []byte) (key Key, _ error) {
	for line := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n") {
		digits, found := strings.CutPrefix(strings.TrimSpace(line), keyLead)
		secret, err := hex.DecodeString(digits)
		if !found || err != nil || len(secret) != secretSize {
			return Key{}, errors.New("it is not a bucket's key")
		}
		key.secrets += string(secret)
	}
	return key, nil
}

// Derive returns 32 bytes for one purpose, which tell nothing of those for another. A rotation doesn't change them.
func (k Key) Derive(purpose string) []byte { return derive([]byte(k.secrets[:secretSize]), purpose) }

func derive(secret []byte, purpose string) []byte {
	derived, _ := hkdf.Key(sha256.New, secret, nil, "tidewater/bucket "+purpose, secretSize) // Can't fail at this length.
	return derived
}

// EscrowName is the object that has the key's file in the age format, so that the age tool can recover it too.
const EscrowName = "key.age"

// Escrow returns a key's file, encrypted so that any one of the recipients can recover it.
func (k Key) Escrow(recipients ...age.Recipient) ([]byte, error) {
	encrypting, err := age.EncryptReader(bytes.NewReader(k.Text()), recipients...)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(encrypting)
}

// Secrets returns how many secrets the key has.
func (k Key) Secrets() int { return len(k.secrets) / secretSize }

// PutEscrow writes what Key.Escrow returned, as Put does. It is a bucket's first object, for which a store may have to make room.
func (v *Vault) PutEscrow(encrypted []byte) error { return v.put(EscrowName, encrypted, 30) }

// TryListing fails for a store that can't list from a name on. That would otherwise show only once it has many objects.
func (v *Vault) TryListing() error {
	_, err := v.list("", EscrowName, 1)
	return err
}

// Escrow reads what PutEscrow wrote.
func (v *Vault) Escrow() ([]byte, error) { return v.get(EscrowName, 0, maxEscrowSize) }

const maxEscrowSize = 2 << 20

// Recover returns the key that is in escrow under a name: EscrowName, or a Copy's.
func (v *Vault) Recover(name string, identities ...age.Identity) (Key, error) {
	encrypted, err := v.get(name, 0, maxEscrowSize)
	if err != nil {
		return Key{}, err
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
		return Key{}, fmt.Errorf("%s is %w: %w", name, ErrDamaged, err)
	}
	return ParseKey(text)
}
