package instruction

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// Outcome is what the ledger did with an instruction. The zero value is none.
type Outcome uint8

const (
	// Settled means that the instruction took effect in full.
	Settled Outcome = iota + 1
	// Unmatched means that a Deliver or Receive now waits for its other side.
	// It is the only outcome that is followed by another.
	Unmatched

	// The rest are refusals: the instruction moved nothing, and never will.

	ShortOfSecurities
	ShortOfCash
	// Expired means that the instruction reached a block too late. Unlike the other
	// outcomes it leaves the ref unused, and says nothing of a copy with another expiry.
	Expired
	RefUsed
	Overflow
	UnknownMember
	MemberSuspended
	NotPermitted
	Cancelled
	TooManyUnmatched
	NothingToCancel
	AlreadyMember
	LimitReached
	// Lapsed means that an unmatched instruction waited until its expiry.
	Lapsed
)

var outcomeNames = [...]string{
	Settled:           "settled",
	Unmatched:         "unmatched",
	ShortOfSecurities: "short of securities",
	ShortOfCash:       "short of cash",
	Expired:           "expired",
	RefUsed:           "ref already used",
	Overflow:          "position would overflow",
	UnknownMember:     "unknown member",
	MemberSuspended:   "member suspended",
	NotPermitted:      "not permitted",
	Cancelled:         "cancelled",
	TooManyUnmatched:  "too many unmatched instructions",
	NothingToCancel:   "nothing to cancel",
	AlreadyMember:     "already a member",
	LimitReached:      "limit reached",
	Lapsed:            "lapsed",

	AmendmentRefused: "amendment refused",
	TooManyChanges:   "too many changes at once",
	NothingToRetract: "nothing to retract",
	NotAnnounced:     "no such notice",
	TooSoon:          "the notice has not run out",
}

// Known reports whether o is one of the outcomes above.
func (o Outcome) Known() bool { return int(o) < len(outcomeNames) && outcomeNames[o] != "" }

// Refused reports whether the instruction has ended without settling.
func (o Outcome) Refused() bool { return o.Known() && o != Settled && o != Unmatched }

// Ended reports whether this is the instruction's last outcome.
func (o Outcome) Ended() bool { return o.Known() && o != Unmatched }

func (o Outcome) String() string {
	if !o.Known() {
		return fmt.Sprintf("outcome %d", uint8(o))
	}
	return outcomeNames[o]
}

// Answers reports whether a leaf with this instruction and outcome is the answer
// to an encoded instruction. The terms must be the same, and for Expired the expiry too.
func (in *Instruction) Answers(encoded []byte, outcome Outcome) bool {
	var buffer [128]byte
	prefix := in.AppendTerms(buffer[:0])
	if outcome == Expired {
		prefix = binary.AppendUvarint(prefix, uint64(in.Expiry))
	}
	return bytes.HasPrefix(encoded, prefix)
}

// A Salt is the part of a leaf that only relays, observers and the instruction's parties
// know. Without it, anyone who saw the leaf's hash could test guesses at the trade.
type Salt [16]byte

// MaxLeafSize bounds a leaf.
const MaxLeafSize = 1 + len(Salt{}) + MaxSize

// AppendLeaf appends the content of a leaf of a block's outcome tree: the
// outcome's byte, the salt, then the instruction's body.
func AppendLeaf(b, body []byte, outcome Outcome, salt Salt) []byte {
	return append(append(append(b, byte(outcome)), salt[:]...), body...)
}

// DecodeLeaf returns the instruction and outcome that AppendLeaf was given.
func DecodeLeaf(leaf []byte) (Instruction, Outcome, error) {
	if len(leaf) == 0 || !Outcome(leaf[0]).Known() {
		return Instruction{}, 0, invalid("outcome", "is not known")
	}
	in, err := DecodeBody(leaf[min(1+len(Salt{}), len(leaf)):])
	return in, Outcome(leaf[0]), err
}
