package instruction

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Who authorises an instruction and who sends it can differ, and so can the times: a key in a vault may sign on Monday
// what the desk sends on Friday. A dispatch is the sending signature. It goes in front of an envelope, and says when the
// envelope was sent, and to which relay.
//
//   - No block that is dated more than the clocks' tolerance before that time carries the envelope out.
//   - Only that relay may put it in its bulk lane, so no other can fill blocks with copies of it.
//
// A dispatch authorises nothing, so any of the sender's keys will do, even one that may only read, and so will that
// of an observer which has its permit.
const (
	dispatchDomain = "tidewater dispatch 2\x00"
	permitDomain   = "tidewater permit 1\x00"
	// dispatchMark and permitMark would otherwise begin an envelope of no instructions, and of one.
	dispatchMark, permitMark = "\x00\x00", "\x00\x01"
	// permitSize is that of a permit in a dispatch: its expiry, the observer's key, and the member's signature.
	permitSize = 8 + len(Key{}) + ed25519.SignatureSize

	// AnyRelay is the Relay of a dispatch that only gives the time.
	AnyRelay = ^uint32(0)

	// SentLater, as the time in a sender's signature, makes the instruction worthless without a dispatch. Any other
	// signature stands for the sending too, so whoever handles the envelope can take a dispatch off.
	SentLater = 1
)

// ErrNeedsDispatch rejects an envelope whose sender has signed with SentLater, if it has no dispatch.
var ErrNeedsDispatch = SignersMissing.At("dispatch", "its sender signed it to be sent later, so it needs a sending signature, by any key of that member")

// A Dispatch is what a sending signature says.
type Dispatch struct {
	Member, KeyVersion uint64
	// SentAt is by the sender's clock, in Unix milliseconds.
	SentAt int64
	// Relay is a validator's index, or AnyRelay.
	Relay uint32
}

// SendingLater returns the same signer, whose signatures say SentLater.
func (s Signer) SendingLater() Signer {
	s.signedAt = SentLater
	return s
}

// PermitMessage returns what a member signs to say that an observer is its own.
func PermitMessage(chainID [32]byte, member, keyVersion uint64, expiry int64, observer Key) []byte {
	out := binary.BigEndian.AppendUint64(append([]byte(permitDomain), chainID[:]...), member)
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, keyVersion), uint64(expiry)), observer[:]...)
}

// WithPermit returns a signer that can only dispatch. Its Secret is an observer's, and its Member and KeyVersion are those
// that have signed the permit.
func (s Signer) WithPermit(expiry int64, signature []byte) Signer {
	observer := s.Public()
	s.permit = string(slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(expiry)), observer[:], signature))
	return s
}

// Dispatch returns an encoded envelope, which must have no dispatch, behind one that this key signs. It fails as Sign does.
func (s Signer) Dispatch(chainID [32]byte, envelope []byte, sentAt int64, relay uint32) ([]byte, error) {
	mark := dispatchMark
	if s.permit != "" {
		mark = permitMark
	}
	fields := append(wire.AppendUvarints([]byte(mark), s.Member, s.KeyVersion, uint64(sentAt), uint64(relay+1)), s.permit...)
	signature, err := s.SignMessage(appendDispatchMessage(nil, chainID, fields, envelope))
	if err != nil {
		return nil, err
	}
	return slices.Concat(fields, signature[:], envelope), nil
}

func appendDispatchMessage(b []byte, chainID [32]byte, fields []byte, envelope ...[]byte) []byte {
	digest := sha256.New()
	for _, part := range envelope {
		digest.Write(part)
	}
	return append(digest.Sum(append(append(b, dispatchDomain...), chainID[:]...)), fields[len(dispatchMark):]...)
}

// cutDispatch parts encoded bytes into their dispatch, which is nil if there is none, and the rest.
func cutDispatch(data []byte) (dispatch, rest []byte, err error) {
	hasPermit := bytes.HasPrefix(data, []byte(permitMark))
	if !hasPermit && !bytes.HasPrefix(data, []byte(dispatchMark)) {
		return nil, data, nil
	}
	r := wire.NewReader(data[len(dispatchMark):])
	if sending := readDispatch(r); hasPermit && sending.SentAt > int64(r.Uint64()) {
		return nil, nil, invalid("dispatch", "its permit has expired")
	} else if hasPermit {
		r.Take(permitSize - 8)
	}
	if r.Take(ed25519.SignatureSize); r.Err() != nil {
		return nil, nil, invalid("dispatch", "is malformed")
	}
	size := len(data) - r.Remaining()
	return data[:size:size], data[size:], nil
}

func readDispatch(r *wire.Reader) Dispatch {
	member, version, sentAt, relay := r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	if sentAt > uint64(MaxTime) || relay > uint64(AnyRelay) {
		r.Fail("a number is too large")
	}
	return Dispatch{member, version, int64(sentAt), uint32(relay) - 1}
}

// Sending reads the envelope's dispatch. Without one it gives the time 0 and AnyRelay.
func (s Sealed) Sending() Dispatch {
	if s.Dispatch == nil {
		return Dispatch{Relay: AnyRelay}
	}
	return readDispatch(wire.NewReader(s.Dispatch[len(dispatchMark):]))
}

// WithoutDispatch returns the envelope as its signers sealed it.
func (s Sealed) WithoutDispatch() Sealed {
	s.Dispatch = nil
	s.Hints = s.Hints[:min(len(s.Hints), s.HintsSize())]
	return s
}

// noteDispatch checks who has signed the dispatch, and takes its time. The cosigner of a lone instruction may send that
// too, since it often signs last.
func (e *Envelope) noteDispatch() error {
	sending, maySend := e.Sending(), e.consents[:1]
	if len(e.Bodies) == 1 {
		maySend = e.consents
	}
	if e.Dispatch != nil && !slices.ContainsFunc(maySend, func(c consent) bool { return c.member == sending.Member && c.ownKey == nil }) {
		return SignerNotPermitted.At("dispatch", "member %d may not send this envelope", sending.Member)
	}
	e.DatedByDispatch = sending.SentAt > e.SignedAt || e.consents[0].signedAt == SentLater
	e.SignedAt = max(e.SignedAt, sending.SentAt)
	return nil
}

// addDispatch puts an envelope's sending signature in the check.
func (c jointCheck) addDispatch(e *Envelope) error {
	if e.Dispatch == nil {
		if e.DatedByDispatch {
			return ErrNeedsDispatch
		}
		return nil
	}
	sending, fields := e.Sending(), e.Dispatch[:len(e.Dispatch)-ed25519.SignatureSize]
	message := appendDispatchMessage(make([]byte, 0, 128), c.verifier.chainID, fields, e.Contents, e.Seal)
	signer, observer := signerName{sending.Member, sending.KeyVersion}, (*Key)(nil)
	if bytes.HasPrefix(fields, []byte(permitMark)) {
		permit := wire.NewReader(fields[len(fields)-permitSize:])
		expiry := int64(permit.Uint64())
		observer = new(Key(permit.Take(len(Key{}))))
		if err := c.add(signer, nil, permit.Take(ed25519.SignatureSize), PermitMessage(c.verifier.chainID, signer.member, signer.keyVersion, expiry, *observer), nil); err != nil {
			return err
		}
	}
	return c.add(signer, observer, e.Dispatch[len(fields):], message, e.hint(len(e.consents)))
}
