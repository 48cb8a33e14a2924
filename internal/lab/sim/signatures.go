package sim

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/sha512"
	"io"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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
		signer := o.signerOf(signature)
		if d.realSignatures {
			o.Sign(d.network.ID, signer)
		} else {
			o.Signatures[index].Bytes = standInSignature(signer.Public(), body)
		}
	}
	o.encoded, o.signedAt, d.signed[string(body)] = o.Encode(), d.now, true
}

func (o *order) signerOf(signature instruction.Signature) instruction.Signer {
	secret := founderSecrets[signature.Member]
	if signature.KeyVersion > 0 {
		secret = ledgertest.Signer(signature.Member, signature.KeyVersion).Secret
	} else if secret == nil {
		secret = spareSecret
	}
	if o.ownKey != nil {
		secret = o.ownKey
	}
	return instruction.Signer{Member: signature.Member, KeyVersion: signature.KeyVersion, Secret: secret}.
		At(time.UnixMilli(signature.SignedAt)).Under(signature.Ref, signature.Checked)
}

// enclose returns the envelopes for some signed orders. An order that is sent again may get other company, so relays see
// envelopes that overlap, as well as copies. One whose deadline is near goes alone, or a relay would hold back the rest with it.
func (d *desks) enclose(orders []*order) (envelopes []*instruction.Envelope) {
	var drafts []instruction.Draft
	for _, o := range orders {
		if !o.isRandom || o.Deadline() < dawn.Add(d.now+resendPause).UnixMilli() {
			envelopes = append(envelopes, ledgertest.Envelopes(o.encoded)...)
			continue
		}
		draft := instruction.Draft{Instruction: &o.Instruction}
		for _, signature := range o.Signatures {
			draft.Signers = append(draft.Signers, o.signerOf(signature))
		}
		drafts = append(drafts, draft)
	}
	slices.SortStableFunc(drafts, func(a, b instruction.Draft) int { return cmp.Compare(a.Sender(), b.Sender()) })
	for len(drafts) > 0 {
		e := must.Get(must.Get(instruction.Seal(d.network.ID, bytes.NewReader(d.network.ID[:]), drafts...)).Open(nil))
		for i, signature := range e.Signatures() {
			if !d.realSignatures {
				standIn := standInSignature(new(order).signerOf(signature).Public(), e.Contents)
				copy(e.Seal[len(e.Seal)%len(standIn)+i*len(standIn):], standIn[:])
			}
		}
		envelopes, drafts = append(envelopes, e), drafts[len(e.Bodies):]
	}
	return envelopes
}

// dispatch addresses envelopes to a relay, with their senders' keys. It leaves bare those that have no time to give.
func (d *desks) dispatch(to *process, sentAt int64, envelopes []*instruction.Envelope) []*instruction.Envelope {
	for i, e := range envelopes {
		at := max(sentAt, e.SignedAt)
		if at == 0 || instruction.IsPetitioner(e.Sender()) {
			continue
		}
		signer := new(order).signerOf(e.Signatures()[0])
		if !d.realSignatures {
			signer.Secret = blankSigner{signer.Secret}
		}
		envelopes[i] = ledgertest.Envelopes(must.Get(signer.Dispatch(d.network.ID, e.Encode(), at, uint32(to.index))))[0]
	}
	return envelopes
}

// A blankSigner takes no time. A standInVerifier doesn't look at dispatches, which no simulated liar forges.
type blankSigner struct{ crypto.Signer }

func (blankSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return new(sha512.Sum512(message))[:], nil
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
