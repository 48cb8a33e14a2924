package instruction

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// The kinds by which a member says who may act for it. docs/specification/users.md has their rules.
const (
	// Approve is By's consent to the instruction Target, which awaits approval and has the terms TermsHash. Its ref
	// must come from ApprovalRef.
	Approve Kind = 20
	// AddUser makes Key a user of By with these Rights, or replaces the rights of a user that has that key.
	AddUser Kind = 42
	// RevokeUser ends By's key of this Version for good, and stops what that key has left waiting.
	RevokeUser Kind = 43
	// SetPolicy replaces By's Policy.
	SetPolicy Kind = 44
)

const (
	// TermsDiffer refuses an Approve that signs other terms than those that await approval.
	TermsDiffer Outcome = iota + 19
	// UserTaken refuses an AddUser whose name is another user's, or whose number has been another key's or is revoked.
	UserTaken
	// NoSuchUser refuses a RevokeUser of a key that the member never had, or has no more.
	NoSuchUser
	// TooFewRoots refuses what would leave a member with fewer root keys than must agree.
	TooFewRoots

	// AwaitingApproval is the step of an instruction that its signer may not give alone. Until it is approved it
	// matches nothing and moves nothing.
	AwaitingApproval Outcome = stepBit + 7
)

// The fields that only these kinds have. They are encoded after all others.
const (
	hasRights fields = 1 << (20 + iota)
	hasPolicy
	hasTermsHash

	hasUserFields = hasRights | hasPolicy | hasTermsHash
)

// FirstUser is the lowest number of a user. A signature, a token or a permit has that number for its key's version. The
// versions below are those of a member's own key.
const FirstUser = 1 << 10

// UserNumber returns the number that a key has as a user's: FirstUser plus its first 20 bits. So nobody has to hand out
// numbers, and one key can't be two users.
func (k Key) UserNumber() uint64 { return FirstUser + uint64(binary.BigEndian.Uint32(k[:])>>12) }

// MaxRoots bounds how many root keys a policy can ask for.
const MaxRoots = 16

// A Policy is what a member asks of all its keys.
type Policy struct {
	// Roots is how many root keys must agree on what one of them instructs.
	Roots uint8
	// ApproveFreeDeliveries has each user's free delivery to another member await approval, whatever its limits.
	ApproveFreeDeliveries bool
}

// HashTerms returns what an Approve of the instruction signs.
func (in *Instruction) HashTerms() [sha256.Size]byte { return sha256.Sum256(in.AppendTerms(nil)) }

// An approval's ref ends in approvalMark and approvalDigits characters. No other instruction may have such a ref, so
// no colleague can use it up.
const approvalMark, approvalDigits = ".!", 21

// ApprovalRef returns the one ref under which a key can approve an instruction that has awaited approval since a
// height. So to approve twice is a retry, and whoever has the instruction can find all its approvals. The ref has the
// shape of one that a client has made up at that height, and so never needs an archive.
func ApprovalRef(termsHash [sha256.Size]byte, height, keyVersion uint64) string {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(termsHash[:], keyVersion))
	return "~" + strconv.FormatUint(height, 10) + approvalMark + base64.RawURLEncoding.EncodeToString(sum[:])[:approvalDigits]
}

// Approval returns the unsigned instruction by which a key approves this one, which has awaited that since a height.
func (in *Instruction) Approval(height uint64, by Signer) Instruction {
	approval := Instruction{Kind: Approve, By: by.Member, Target: in.Ref, TermsHash: in.HashTerms(), Checked: height, Expiry: in.Expiry}
	if sender := in.Sender(); sender != by.Member {
		approval.TargetSender = &sender
	}
	approval.Ref = ApprovalRef(approval.TermsHash, height, by.KeyVersion)
	return approval
}

// HasOwnApprovalRef reports whether an Approve's ref is one of those for its terms and its signer, at whatever height.
func (in *Instruction) HasOwnApprovalRef() bool {
	return strings.HasSuffix(in.Ref, strings.TrimPrefix(ApprovalRef(in.TermsHash, 0, in.Signatures[0].KeyVersion), "~0"))
}

// OwnRef returns a made-up ref as this signer may use it. For a user it then ends in the user's number, so a user that
// is held to a prefix can't use up the refs that others make up, some of which can be guessed.
func (s Signer) OwnRef(madeUp string) string {
	const digits = 6
	if s.KeyVersion < FirstUser {
		return madeUp
	}
	return fmt.Sprintf("%s%0*x", madeUp[:max(len(madeUp)-digits, 0)], digits, s.KeyVersion)
}

func isApprovalRef(ref string) bool {
	return len(ref) > approvalDigits && ref[0] == '~' && strings.HasSuffix(ref[:len(ref)-approvalDigits], approvalMark)
}

func (in *Instruction) appendUserFields(b []byte) []byte {
	// Only the kinds for users come here.
	//exhaustive:ignore
	switch in.Kind {
	case AddUser:
		return cmp.Or(in.Rights, new(Rights)).Append(b)
	case SetPolicy:
		return wire.AppendBool(append(b, in.Policy.Roots), in.Policy.ApproveFreeDeliveries)
	}
	return append(b, in.TermsHash[:]...)
}

func (in *Instruction) readUserFields(r *wire.Reader) {
	// Only the kinds for users come here.
	//exhaustive:ignore
	switch in.Kind {
	case AddUser:
		in.Rights = ReadRights(r)
	case SetPolicy:
		in.Policy = Policy{r.Byte(), r.Bool()}
	default:
		r.Fill(in.TermsHash[:])
	}
}

func (in *Instruction) validateUserFields() error {
	switch {
	case isApprovalRef(in.Ref) != (in.Kind == Approve):
		return invalid("ref", "an %v must have a ref of the form ~HEIGHT%sHASH, and no other kind may", Approve, approvalMark)
	case in.Kind == AddUser:
		return cmp.Or(in.Rights, new(Rights)).validate()
	case in.Kind == SetPolicy && (in.Policy.Roots < 1 || in.Policy.Roots > MaxRoots):
		return invalid("roots", "must be 1 to %d", MaxRoots)
	}
	return nil
}

// DescribeKey says in words which of a member's keys has a version.
func DescribeKey(member, version uint64) string {
	if version >= FirstUser {
		return fmt.Sprintf("user %d of member %d", version, member)
	}
	return fmt.Sprintf("version %d of member %d's key", version, member)
}
