package instruction

import (
	"bytes"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Outcome is what the ledger did with an instruction. The zero value is none.
//
// An outcome is an ending or a step. An instruction has one ending, and may have steps before it.
type Outcome uint8

const (
	// Settled means that the instruction took effect in full.
	Settled Outcome = iota + 1
	_

	// The other endings are refusals: the instruction will never move anything
	// more. Unless it had a step of PartlySettled, it has moved nothing.

	ShortOfSecurities
	ShortOfCash
	// Expired means that the instruction reached a block too late. Unlike the other outcomes it leaves the ref unused,
	// so a copy with the same terms and a later expiry may still settle.
	Expired
	RefUsed
	Overflow
	UnknownMember
	MemberSuspended
	NotPermitted
	Cancelled
	TooManyOpen
	NothingToCancel
	AlreadyMember
	LimitReached
	// Lapsed means that an open instruction waited for as long as it could.
	Lapsed
	// NotOpen answers a Hold or a Release of something that is not open, or is not its sender's to hold. See also UntilStopsJoint.
	NotOpen
	// AlreadyRequested refuses a Cancel if its sender has already asked to cancel that trade, and the other side has
	// yet to agree.
	AlreadyRequested
)

// Repeated refuses a Hold or a Release whose mark its trade remembers: see MarkedRef. It also refuses an operation whose ref and
// terms another operator has sent.
const Repeated Outcome = 23

// stepBit is set in every step and in no ending.
const stepBit = 0x80

// The steps. After any of them the instruction is open. After any but Unmatched and the preliminary ones, it has been matched or needs no
// matching.
const (
	// Unmatched means that one side of a trade waits for the other.
	Unmatched Outcome = stepBit + iota
	// AwaitingDate means that the trade is not due yet.
	AwaitingDate
	// OnHold means that one side or both have put the trade on hold.
	OnHold
	// AwaitingSecurities and AwaitingCash mean that the trade is due, but lacks securities or cash. It is tried again
	// when it can settle.
	AwaitingSecurities
	AwaitingCash
	// PartlySettled means that a part has settled, and the rest awaits securities.
	PartlySettled
	// CancellationRequested means that one side has asked to cancel the trade, which may still settle. Both the trade
	// and the Cancel get this step.
	CancellationRequested
)

var outcomeNames = [...]string{
	Settled:           "settled",
	ShortOfSecurities: "short of securities",
	ShortOfCash:       "short of cash",
	Expired:           "expired",
	RefUsed:           "ref already used",
	Overflow:          "position would overflow",
	UnknownMember:     "unknown member",
	MemberSuspended:   "member suspended",
	NotPermitted:      "not permitted",
	Cancelled:         "cancelled",
	TooManyOpen:       "too many open instructions",
	NothingToCancel:   "nothing to cancel",
	AlreadyMember:     "already a member",
	LimitReached:      "limit reached",
	Lapsed:            "lapsed",
	NotOpen:           "not open",
	AlreadyRequested:  "cancellation already requested",
	Repeated:          "repeated request",

	TermsDiffer:      "the terms differ",
	UserTaken:        "the user's name or key is taken",
	NoSuchUser:       "no such user",
	TooFewRoots:      "too few root keys",
	AwaitingApproval: "awaiting approval",

	AmendmentRefused: "amendment refused",
	TooManyChanges:   "too many changes at once",
	NothingToRetract: "nothing to retract",
	NotAnnounced:     "no such notice",
	TooSoon:          "the notice has not run out",

	UnknownAccount:  "unknown account",
	NotAccepted:     "not accepted by the account",
	RecordPassed:    "the record time has passed",
	BeingRepaid:     "the bond is being repaid",
	RecordWithinDay: "the record time is not a day's end",
	Paying:          "paying",

	UnknownBond:       "unknown bond",
	UnknownCurrency:   "unknown currency",
	Repaid:            "the bond has been repaid",
	BelowMinimum:      "below the bond's minimum",
	NotAMultiple:      "not a multiple of the bond's unit",
	AlreadyRegistered: "already registered",

	MissedCutOff:         "missed the cut-off",
	DayHasBegun:          "the day has begun",
	FailingForSecurities: "failing for lack of securities",
	FailingForCash:       "failing for lack of cash",
	Failing:              "failing",

	LinkNotOpen:     "the linked instruction is not open",
	LinkFailed:      "a linked instruction failed",
	LinksContradict: "the links contradict each other",
	AwaitingLink:    "awaiting a linked trade",
	AwaitingTurn:    "awaiting its turn",
	RepoOpened:      "repo opened",
	Standing:        "standing",
	Swept:           "swept",

	Locked:      "locked",
	BeingPaid:   "being paid",
	Returned:    "returned to the seller",
	WrongSecret: "wrong secret",
	IsLocked:    "the bonds are locked",

	AccountFrozen: "the account is frozen",
	BondFrozen:    "the bond is frozen",
	ClosedOut:     "closed out",
	NotSuspended:  "the member is not suspended",

	Unmatched:             "unmatched",
	AwaitingDate:          "awaiting date",
	OnHold:                "on hold",
	AwaitingSecurities:    "awaiting securities",
	AwaitingCash:          "awaiting cash",
	PartlySettled:         "partly settled",
	CancellationRequested: "cancellation requested",
}

// Known reports whether o is one of the outcomes above.
func (o Outcome) Known() bool { return int(o) < len(outcomeNames) && outcomeNames[o] != "" }

// Outcomes returns all the known outcomes, in the order of their bytes.
func Outcomes() (all []Outcome) {
	for o := range Outcome(len(outcomeNames)) {
		if o.Known() {
			all = append(all, o)
		}
	}
	return all
}

// Refused reports whether the instruction has ended without settling.
func (o Outcome) Refused() bool { return o.Ended() && o != Settled }

// Ended reports whether this is the instruction's last outcome.
func (o Outcome) Ended() bool { return o.Known() && o&stepBit == 0 }

func (o Outcome) String() string {
	if !o.Known() {
		return fmt.Sprintf("outcome %d", uint8(o))
	}
	return outcomeNames[o]
}

// Answers reports whether a receipt for in answers the encoded instruction that a desk sent. It does if the two have the same
// terms, whatever its outcome.
func (in *Instruction) Answers(encoded []byte) bool {
	var buffer [128]byte
	return bytes.HasPrefix(encoded, in.AppendTerms(buffer[:0]))
}

// A Salt is a secret that is hashed into a leaf of a block's outcome tree, and that only relays, observers and the
// instruction's parties know. Without it, anyone who saw the leaf's hash could test guesses at the trade.
type Salt [16]byte

// MaxLeafSize bounds the size of a leaf of a block's outcome tree.
const MaxLeafSize = 1 + len(Salt{}) + MaxSize + MaxProgressSize

// AppendLeaf appends the content of a leaf of a block's outcome tree: the outcome's byte, the salt, then the
// instruction's body. If the leaf has a Progress, the caller then adds it with Progress.Append.
func AppendLeaf(b, body []byte, outcome Outcome, salt Salt) []byte {
	return append(append(append(b, byte(outcome)), salt[:]...), body...)
}

// LeafIsSentBy reports whether a leaf is of an instruction that a member has sent. A holder's share of a payout is not,
// though it bears the payout's sender. Nor is a market claim.
func LeafIsSentBy(leaf []byte, member uint64) bool {
	body := leaf[min(len(leaf), 1+len(Salt{})):]
	return len(body) > 0 && !Kind(body[0]).IsUnsigned() && SenderOf(body) == member
}

// DecodeLeaf returns what AppendLeaf and Progress.Append were given.
func DecodeLeaf(leaf []byte) (in Instruction, _ Outcome, _ Progress, _ error) {
	outcome, progress, err := in.ParseLeaf(bytes.Clone(leaf))
	if err != nil {
		return Instruction{}, 0, Progress{}, err
	}
	return in, outcome, progress, nil
}

// ParseLeaf is DecodeLeaf in place. The instruction then refers to the leaf, which must not change.
func (in *Instruction) ParseLeaf(leaf []byte) (Outcome, Progress, error) {
	if len(leaf) == 0 || !Outcome(leaf[0]).Known() {
		return 0, Progress{}, invalid("outcome", "is not known")
	}
	r := wire.NewReader(leaf)
	r.Take(1 + len(Salt{}))
	in.readBody(r)
	progress := ReadProgress(r)
	if progress.SaysMoreThanClock() && !in.Kind.hasProgress() {
		r.Fail("this instruction can have no progress")
	}
	return Outcome(leaf[0]), progress, in.finish(r)
}
