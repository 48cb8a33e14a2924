package instruction

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A member that signs another's instruction, and hands its signature over, must be able to take it back from any machine.
// So from protocol version 4 it signs under a ref of its own. The instruction then uses that ref and its sender's, both or
// neither, and the cosigner's Void of its ref ends the draft for ever.
//
// Keys that sign together with the sender's, as the instruction is sent, hand nothing over. They need no ref, and their
// instructions cost no more than before.

// CosignatureLife is for how long a cosignature without a ref counts. It outlasts an outage. It also ends what was cosigned
// before version 4, which no Void can.
const CosignatureLife = 24 * time.Hour

const (
	// hasCosignerRefs is added to a body's count of signers. Their refs then follow the signers.
	hasCosignerRefs = 32
	// cosignerRefsEnd ends such a body. Any other ends with a number's last byte, which is lower. So a node can pass over
	// the usual body without parsing it.
	cosignerRefsEnd = 0x80

	maxCosignerRefSize = 2 + 4*MaxRefLength + binary.MaxVarintLen64
)

// A Void can't have a ref that an instruction of its member's own has used. So from protocol version 5, a Reserve of one's own ref
// until one of these times, which are long past, stands in for it. It ends as NotPermitted where the Void would, or else settles.
// It is NotOpen, and does nothing, if the ref is not for its key to void.
const (
	// UntilStopsJoint also stops the member's joint signatures under the Target, as a Void does.
	UntilStopsJoint = 1
	// UntilAsksJoint changes nothing.
	UntilAsksJoint = 2
)

// Why the ledger passes over an instruction for its cosignatures. See CheckCosigners.
var (
	ErrCosignerRefTooEarly = Malformed.At("signatures", "a cosigner's own ref needs protocol version 4. Until the network is upgraded, leave it out")
	ErrNeedsCosignerRef    = CosignAgain.At("signatures", "a cosigner that doesn't sign together with the sender must sign under a ref of its own")
	ErrCosignatureTooOld   = CosignAgain.At("signatures", "a cosignature without a ref of its own counts for only a day")
)

// Under returns the same signer, which cosigns under one of its member's own refs. checked is as Instruction.Checked.
func (s Signer) Under(ref string, checked uint64) Signer {
	s.ref, s.checked = ref, checked
	return s
}

// Ref returns what Under was given, or nothing.
func (s Signer) Ref() (ref string, checked uint64) { return s.ref, s.checked }

// HasCosignerRefs reports whether any cosigner has signed under a ref of its own.
func (in *Instruction) HasCosignerRefs() bool {
	for i := range in.Signatures {
		if in.Signatures[i].Ref != "" {
			return true
		}
	}
	return false
}

// IsJoint reports whether the signature at an index is a cosigner's that has no ref of its own, and so goes by the sender's.
func (in *Instruction) IsJoint(signature int) bool {
	return signature > 0 && signature < len(in.Signatures) && in.Signatures[signature].Ref == ""
}

// IsKnownByAnothersRef reports whether a member has signed another's instruction, and may call it by that one's ref.
func (in *Instruction) IsKnownByAnothersRef(member uint64) bool {
	return in.Sender() != member && in.IsSignedBy(member) && in.RefOf(member) != in.Ref
}

// RefOf returns the ref of a member's that the instruction uses, as its sender or as a cosigner, or nothing.
func (in *Instruction) RefOf(member uint64) string {
	if member == in.Sender() {
		return in.Ref
	}
	return in.cosignerRefOf(member)
}

func (in *Instruction) cosignerRefOf(member uint64) string {
	for i := range in.Signatures {
		if in.Signatures[i].Member == member {
			return in.Signatures[i].Ref
		}
	}
	return ""
}

// CosignersWithRefs returns those of a valid body's signers that have a ref of their own. It is quick if there are none.
// The refs point into body.
func CosignersWithRefs(body []byte) []Signature {
	if len(body) == 0 || body[len(body)-1] != cosignerRefsEnd {
		return nil
	}
	var in Instruction
	in.readBody(wire.NewReader(body))
	return slices.DeleteFunc(in.Signatures, func(s Signature) bool { return s.Ref == "" })
}

// CheckCosigners returns why a block of some protocol version and time gives an instruction no outcome, whichever refs have
// been used. The time is in Unix milliseconds.
func (in *Instruction) CheckCosigners(protocol uint32, now int64) error {
	for i := 1; i < len(in.Signatures); i++ {
		switch s := &in.Signatures[i]; {
		case protocol < 4 && s.Ref != "":
			return ErrCosignerRefTooEarly
		case protocol < 4 || s.Ref != "" || now > in.Expiry: // What has expired moves nothing, and gets a receipt that says so.
		case s.SignedAt != in.Signatures[0].SignedAt:
			return ErrNeedsCosignerRef
		case s.SignedAt != 0 && now-s.SignedAt > CosignatureLife.Milliseconds():
			return ErrCosignatureTooOld
		}
	}
	return nil
}

func (in *Instruction) validateCosignerRefs() error {
	for i := range in.Signatures {
		switch s := &in.Signatures[i]; {
		case s.Ref == "" && s.Checked == 0:
		case i == 0:
			return invalid("signatures", "the sender signs under the instruction's ref, and under no other")
		default:
			if err := CheckCosignerRef(s.Ref); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckCosignerRef returns a *FieldError unless a cosigner may sign under a ref.
func CheckCosignerRef(ref string) error {
	if isApprovalRef(ref) || IsClaimRef(ref) {
		return invalid("cosigner_ref", "has the form of an approval's or a market claim's")
	}
	return checkRef("cosigner_ref", ref)
}

// appendRef appends nothing for a signature without a ref.
func (s *Signature) appendRef(b []byte) []byte {
	if s.Ref == "" {
		return b
	}
	return binary.AppendUvarint(wire.AppendBytes(b, s.Ref), s.Checked)
}

func (in *Instruction) appendCosignerRefs(b []byte) []byte {
	for i := 1; i < len(in.Signatures); i++ {
		if s := &in.Signatures[i]; s.Ref == "" {
			b = append(b, 0)
		} else {
			b = s.appendRef(b)
		}
	}
	return append(b, cosignerRefsEnd)
}

func (in *Instruction) readCosignerRefs(r *wire.Reader) {
	for i := 1; i < len(in.Signatures); i++ {
		s := &in.Signatures[i]
		if s.Ref = readText(r); s.Ref != "" {
			s.Checked = r.Uvarint()
		}
	}
	if r.Byte() != cosignerRefsEnd || !in.HasCosignerRefs() {
		r.Fail("bad refs of cosigners")
	}
}

// readSignerCount also says whether cosigners' refs follow the signers.
func readSignerCount(r *wire.Reader) (count int, hasRefs bool) {
	written := r.Uvarint()
	if written&^hasCosignerRefs > MaxSignatures {
		r.Fail("too many signers")
		return 0, false
	}
	return int(written &^ hasCosignerRefs), written&hasCosignerRefs != 0
}
