package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// Seed is the secret from which a key pair is derived. It prints and logs as a
// placeholder; only a key file's Write reveals it.
type Seed [32]byte

// NewSeed draws a seed from the operating system's randomness.
func NewSeed() Seed {
	var seed Seed
	rand.Read(seed[:])
	return seed
}

const hidden = "[secret]"

// Format hides the seed from every fmt verb.
func (Seed) Format(state fmt.State, _ rune) { io.WriteString(state, hidden) }

// MarshalText hides the seed from JSON and structured logs.
func (Seed) MarshalText() ([]byte, error) { return []byte(hidden), nil }

// Ed25519 derives the seed's Ed25519 key.
func (s Seed) Ed25519() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(s[:]) }

// ValidatorKey holds a validator's secrets.
type ValidatorKey struct {
	// Vote derives the BLS key that signs votes.
	Vote Seed
	// Network derives the Ed25519 key that authenticates connections.
	Network Seed
	// Purpose is zero for a validator's first key.
	Purpose epoch.Purpose
}

// MemberKey holds the secret with which a member signs instructions.
type MemberKey struct {
	Member uint64
	// Version counts how often the member has replaced its key.
	Version uint64
	Signing Seed
}

// AliasKey holds the secret that conceals a member's clients' names. It signs nothing.
type AliasKey struct {
	Member uint64
	Secret Seed
}

func (k AliasKey) file() keyFile {
	return keyFile{Kind: aliasKind, Member: &k.Member, Aliases: hex.EncodeToString(k.Secret[:])}
}

// ReadAliasKey fails if other users have access to the file.
func ReadAliasKey(path string) (AliasKey, error) {
	return readKey(path, func(text []byte) (key AliasKey, _ error) {
		file, err := parseKeyFile(text, aliasKind)
		if err != nil || file.Member == nil {
			return key, errors.New("not a key file made by `tidewater keygen aliases`")
		}
		key.Member, err = *file.Member, key.Secret.parse("alias_secret", file.Aliases)
		return key, err
	})
}

// ObserverKey holds the secret with which an observer proves itself to relays and desks.
type ObserverKey struct{ Network Seed }

// Public returns the key that a permit names.
func (k ObserverKey) Public() genesis.Key { return genesis.Key(k.Network.Ed25519()[ed25519.SeedSize:]) }

// LinkKey is the secret that a validator shares with a ledger node on another machine.
type LinkKey struct{ Network Seed }

const (
	aliasKind     = "aliases"
	linkKind      = "link"
	observerKind  = "observer"
	validatorKind = "validator"
	memberKind    = "member"
)

// keyFile is the JSON on disk, for any kind of key.
type keyFile struct {
	Kind      string       `json:"kind"`
	Member    *uint64      `json:"member,omitempty"`
	Version   uint64       `json:"version,omitempty"`
	Validator *stake.Index `json:"validator,omitempty"`
	Signing   string       `json:"signing_secret,omitempty"`
	Vote      string       `json:"vote_secret,omitempty"`
	Network   string       `json:"network_secret,omitempty"`
	Aliases   string       `json:"alias_secret,omitempty"`
}

// ReadValidatorKey reads a validator's key file. It fails if other users have access to the file.
func ReadValidatorKey(path string) (ValidatorKey, error) {
	return readKey(path, parseValidatorKey)
}

// ReadMemberKey reads a member's key file. It fails if other users have access to the file.
func ReadMemberKey(path string) (MemberKey, error) {
	return readKey(path, parseMemberKey)
}

// ReadObserverKey reads an observer's key file. It fails if other users have access to the file.
func ReadObserverKey(path string) (ObserverKey, error) {
	return readKey(path, parseObserverKey)
}

// ReadLinkKey reads a link's key file. It fails if other users have access to the file.
func ReadLinkKey(path string) (LinkKey, error) {
	return readKey(path, func(text []byte) (LinkKey, error) {
		seed, err := parseNetworkSeed(text, linkKind)
		return LinkKey{seed}, err
	})
}

// A Key is any of the kinds of secret that a key file holds.
type Key interface{ file() keyFile }

// WriteKey saves a key for its owner's eyes only, and encrypts it unless the passphrase is empty. It never replaces a file.
func WriteKey(key Key, path, passphrase string) error { return key.file().write(path, passphrase, nil) }

// Write is WriteKey without a passphrase.
func (k LinkKey) Write(path string) error { return WriteKey(k, path, "") }

// Write is WriteKey without a passphrase.
func (k ObserverKey) Write(path string) error { return WriteKey(k, path, "") }

// Write is WriteKey without a passphrase.
func (k ValidatorKey) Write(path string) error { return WriteKey(k, path, "") }

// Write is WriteKey without a passphrase.
func (k MemberKey) Write(path string) error { return WriteKey(k, path, "") }

func (k LinkKey) file() keyFile {
	return keyFile{Kind: linkKind, Network: hex.EncodeToString(k.Network[:])}
}

func (k ObserverKey) file() keyFile {
	return keyFile{Kind: observerKind, Network: hex.EncodeToString(k.Network[:])}
}

func (k ValidatorKey) file() keyFile {
	file := keyFile{Kind: validatorKind, Vote: hex.EncodeToString(k.Vote[:]), Network: hex.EncodeToString(k.Network[:])}
	if k.Purpose.Replaces {
		file.Validator = &k.Purpose.Validator
	}
	return file
}

func (k MemberKey) file() keyFile {
	return keyFile{Kind: memberKind, Member: &k.Member, Version: k.Version, Signing: hex.EncodeToString(k.Signing[:])}
}

// write saves a key for the owner of the file like, or for the caller if that is nil.
func (k keyFile) write(path, passphrase string, like fs.FileInfo) error {
	text, err := json.MarshalIndent(k, "", "  ")
	if text = append(text, '\n'); err == nil && passphrase != "" {
		text, err = keyfile.Encrypt(text, passphrase)
	}
	if err != nil {
		return err
	}
	return durable.CreateSecret(path, text, like)
}

func readKey[Key any](path string, parse func([]byte) (Key, error)) (key Key, err error) {
	text, _, err := keyfile.Process.Open(path)
	if err != nil {
		return key, err
	}
	if key, err = parse(text); err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

func parseKeyFile(text []byte, kind string) (keyFile, error) {
	var file keyFile
	// The decoder's own error may quote the file, so it is not passed on.
	if json.Unmarshal(text, &file) != nil {
		return file, errors.New("not a key file made by `tidewater keygen`")
	}
	return file, demand(file.Kind == kind, "kind: expected the %s's key", kind)
}

func parseValidatorKey(text []byte) (key ValidatorKey, err error) {
	file, err := parseKeyFile(text, validatorKind)
	if err != nil {
		return key, err
	}
	if file.Validator != nil {
		key.Purpose = epoch.Replacing(*file.Validator)
	}
	err = errors.Join(key.Vote.parse("vote_secret", file.Vote), key.Network.parse("network_secret", file.Network))
	return key, err
}

func parseObserverKey(text []byte) (ObserverKey, error) {
	seed, err := parseNetworkSeed(text, observerKind)
	return ObserverKey{seed}, err
}

func parseNetworkSeed(text []byte, kind string) (seed Seed, err error) {
	file, err := parseKeyFile(text, kind)
	if err != nil {
		return seed, err
	}
	err = seed.parse("network_secret", file.Network)
	return seed, err
}

func parseMemberKey(text []byte) (MemberKey, error) {
	signer, err := instruction.ParseSigner(text)
	if err != nil {
		return MemberKey{}, err
	}
	return MemberKey{Member: signer.Member, Version: signer.KeyVersion, Signing: Seed(signer.Secret.(ed25519.PrivateKey).Seed())}, nil
}

func (s *Seed) parse(field, text string) error {
	decoded, err := hex.DecodeString(text)
	copy(s[:], decoded)
	return demand(err == nil && len(decoded) == len(s), "%s: must be %d hexadecimal digits", field, 2*len(s))
}

// IsKey reports whether some text is that of a plain key file, of any kind.
func IsKey(text []byte) bool {
	var file keyFile
	return json.Unmarshal(text, &file) == nil && file.Signing+file.Network+file.Aliases != ""
}
