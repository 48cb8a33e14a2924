package sim

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
)

// founderSecrets are the founders' first keys. Every other member's first key is spareSecret.
var founderSecrets, spareSecret = func() (map[uint64]crypto.Signer, crypto.Signer) {
	secrets := map[uint64]crypto.Signer{}
	for _, member := range ledgertest.Members[:ledgertest.Founders] {
		secrets[member] = ledgertest.Signer(member, 0).Secret
	}
	return secrets, ledgertest.Signer(0, 1).Secret
}()

// sign signs an order with its signers' current keys, unless it has been already.
func (d *desks) sign(o *order) {
	members := d.judge.ledger.Members
	if o.encoded != nil && !slices.ContainsFunc(o.Signatures, func(s instruction.Signature) bool { return s.KeyVersion != members[s.Member].KeyVersion }) {
		return
	}
	if o.encoded != nil {
		d.note("%v is signed again, with a new key", o)
		d.noteWait(o)
	}
	for index, signature := range o.Signatures {
		o.Signatures[index].KeyVersion = members[signature.Member].KeyVersion
		if signature.SignedAt == 0 && !d.clockless {
			o.Signatures[index].SignedAt = dawn.Add(d.now).UnixMilli()
		}
	}
	body := o.AppendBody(nil)
	for index, signature := range slices.Clone(o.Signatures) {
		secret := founderSecrets[signature.Member]
		if signature.KeyVersion > 0 {
			secret = ledgertest.Signer(signature.Member, signature.KeyVersion).Secret
		} else if secret == nil {
			secret = spareSecret
		}
		if o.ownKey != nil {
			secret = o.ownKey
		}
		if d.realSignatures {
			o.Sign(d.network.ID, instruction.Signer{Member: signature.Member, KeyVersion: signature.KeyVersion, Secret: secret}.At(time.UnixMilli(signature.SignedAt)))
		} else {
			o.Signatures[index].Bytes = standInSignature(instruction.Key(secret.Public().(ed25519.PublicKey)), body)
		}
	}
	o.encoded, o.signedAt, d.signed[string(body)] = o.Encode(), d.now, true
}

func standInSignature(key instruction.Key, body []byte) [ed25519.SignatureSize]byte {
	return sha512.Sum512(append(key[:], body...))
}

// A standInVerifier checks stand-in signatures. Like the real one, it needs the signers' keys to be final.
type standInVerifier struct{ keys instruction.KeySource }

func (w *world) newVerifier(keys instruction.KeySource) replica.Verifier {
	if w.play != nil {
		return w.meter.Verifier(&w.play.rows.verifier)
	}
	if w.realSignatures {
		return w.meter.Verifier(instruction.NewVerifier(w.network.ID, keys))
	}
	return w.meter.Verifier(standInVerifier{keys})
}

func (v standInVerifier) VerifyEnvelopes(all ...*instruction.Envelope) error {
	for _, e := range all {
		for _, signature := range e.Signatures() {
			key, known := v.keys(signature.Member, signature.KeyVersion)
			if instruction.Kind(e.Contents[0]) == instruction.Petition {
				key, known = e.Extract(0).Key, true
			}
			if !known {
				return instruction.ErrUnknownKey
			}
			if signature.Bytes != standInSignature(key, e.Contents) {
				return instruction.ErrBadSignature
			}
		}
	}
	return nil
}
