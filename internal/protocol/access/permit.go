package access

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	credentialDomain = "tidewater observer 1\x00"
	observerBit      = 1 << 31
)

// ObserverNumber is what an observer has in place of a validator's index, in tokens and in its status.
func ObserverNumber(key genesis.Key) stake.Index {
	return stake.Index(binary.BigEndian.Uint32(key[:]) | observerBit)
}

// IsObserver reports whether a node's number is an observer's.
func IsObserver(number stake.Index) bool { return number&observerBit != 0 }

// A Permit is a member's word that an observer is its own. With it, the observer's
// machine needs no key that could move the member's assets.
type Permit struct {
	ChainID    chain.Hash  `json:"chain_id"`
	Member     uint64      `json:"member"`
	KeyVersion uint64      `json:"key_version"`
	Observer   genesis.Key `json:"observer"`
	Expiry     time.Time   `json:"expires"`
	Signature  []byte      `json:"signature"`
}

// NewPermit signs a permit.
func NewPermit(chainID chain.Hash, signer instruction.Signer, observer genesis.Key, expiry time.Time) (Permit, error) {
	permit := Permit{ChainID: chainID, Member: signer.Member, KeyVersion: signer.KeyVersion, Observer: observer, Expiry: expiry.UTC().Truncate(time.Second)}
	signature, err := signer.SignMessage(permit.message())
	permit.Signature = signature[:]
	return permit, err
}

// Credential is what the observer shows to a relay: the permit, and proof that the observer holds the key which the
// permit names. The proof names the relay, so that the relay can't pass for the observer elsewhere.
func (p Permit) Credential(observer ed25519.PrivateKey, relay stake.Index) []byte {
	return append(append(p.appendClaims(nil), p.Signature...), ed25519.Sign(observer, p.proofFor(relay))...)
}

// OpenCredential returns the permit in a credential that is meant for this relay. It does not Check the permit.
func OpenCredential(credential []byte, chainID chain.Hash, relay stake.Index) (Permit, error) {
	r := wire.NewReader(credential)
	permit := Permit{ChainID: chainID, Member: r.Uint64(), KeyVersion: r.Uint64(), Expiry: time.UnixMilli(int64(r.Uint64()))}
	r.Fill(permit.Observer[:])
	permit.Signature = r.Take(ed25519.SignatureSize)
	proof := r.Take(ed25519.SignatureSize)
	if r.Finish() != nil || !ed25519.Verify(permit.Observer[:], permit.proofFor(relay), proof) {
		return Permit{}, errors.New("it is not signed by the observer for this relay and chain")
	}
	return permit, nil
}

// Check says why the permit is not good now, given its member's key.
func (p Permit) Check(key instruction.Key, now time.Time) error {
	if !ed25519.Verify(key[:], p.message(), p.Signature) {
		return fmt.Errorf("the permit is not signed by member %d", p.Member)
	}
	return p.CheckExpiry(now)
}

// CheckExpiry fails once the permit has run out.
func (p Permit) CheckExpiry(now time.Time) error {
	if now.After(p.Expiry) {
		return errors.New("the permit has expired")
	}
	return nil
}

func (p Permit) message() []byte {
	return instruction.PermitMessage(p.ChainID, p.Member, p.KeyVersion, p.Expiry.UnixMilli(), instruction.Key(p.Observer))
}

// Dispatcher returns the signer with which the observer addresses its member's envelopes to relays.
func (p Permit) Dispatcher(observer ed25519.PrivateKey) instruction.Signer {
	return instruction.Signer{Member: p.Member, KeyVersion: p.KeyVersion, Secret: observer}.WithPermit(p.Expiry.UnixMilli(), p.Signature)
}

func (p Permit) proofFor(relay stake.Index) []byte {
	return binary.BigEndian.AppendUint32(append([]byte(credentialDomain), p.ChainID[:]...), uint32(relay))
}

func (p Permit) appendClaims(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, p.Member), p.KeyVersion)
	return append(binary.BigEndian.AppendUint64(out, uint64(p.Expiry.UnixMilli())), p.Observer[:]...)
}
