package ledgertest

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
)

// Staff is what a source must know of the state before a block, to draw users' instructions that mostly have a point.
type Staff struct {
	// Keys has each member's users that are not revoked.
	Keys map[uint64][]instruction.Key
	// Awaiting are the instructions that await approval.
	Awaiting []Sent
}

// StaffOf reads a Staff from the naive ledger.
func StaffOf(state *naive.Ledger) *Staff {
	staff := &Staff{Keys: map[uint64][]instruction.Key{}}
	for id := range state.Members {
		staff.Keys[id] = state.UsersKeys(id)
	}
	for _, w := range state.Waiting {
		staff.Awaiting = append(staff.Awaiting, Sent{Instruction: w.Instruction, Height: w.Height})
	}
	return staff
}

// Sent is an instruction, and the height of its block.
type Sent struct {
	instruction.Instruction
	Height uint64
}

// staffed sometimes puts one of the users' kinds in an instruction's place. It also draws the key that each member signs with.
func (s *Source) staffed(in instruction.Instruction, now int64) (_ instruction.Instruction, signers map[uint64]uint64) {
	signers = map[uint64]uint64{}
	for _, member := range Members {
		signers[member] = s.keyOf(member)
	}
	blank := instruction.Instruction{Ref: fmt.Sprint("ref-", len(s.earlier)), Expiry: in.Expiry, By: s.member()}
	switch choice := s.IntN(100); {
	case choice < 16:
		if in = s.administering(blank, now); s.IntN(2) == 0 {
			signers[in.By] = s.versions[in.By]
		}
	case choice < 46 && len(s.Staff.Awaiting) > 0:
		return s.answering(pick(s, s.Staff.Awaiting), blank, signers), signers
	case choice < 54 && len(s.earlier) > 0:
		in = s.requestAbout(s.recentTrade(), blank.Ref)
		in.Kind, in.Expiry = pick(s, []instruction.Kind{instruction.Hold, instruction.Release, instruction.Release, instruction.Cancel}), blank.Expiry
	case choice == 99:
		in = blank
		in.Kind, in.By, in.Subject = pick(s, []instruction.Kind{instruction.AnnounceKey, instruction.RestoreKey}), 0, 2
		in.Key, in.Version = s.nextKey(in.Subject), 1+s.versions[in.Subject]
	}
	if (in.Kind.ByOperators() || in.Kind == instruction.Repay) && s.IntN(4) > 0 {
		issuer := signers[in.Sender()]
		if maps.Copy(signers, s.versions); in.Kind == instruction.Repay {
			signers[in.Sender()] = issuer
		}
	}
	if s.IntN(8) == 0 {
		in.Ref = fmt.Sprintf("~%d.%06x", len(s.earlier), s.mostly(signers[in.Sender()], s.keyOf(in.Sender())))
	}
	if s.IntN(32) == 0 { // It may be answered in its own block, or though it awaits nothing.
		s.Staff.Awaiting = append(s.Staff.Awaiting, Sent{in, s.Height})
	}
	return in, signers
}

func (s *Source) mostly(usual, rare uint64) uint64 {
	if s.IntN(12) == 0 {
		return rare
	}
	return usual
}

// keyOf returns the version of a member's own key, or the number of one of its users.
func (s *Source) keyOf(member uint64) uint64 {
	versions := []uint64{s.versions[member]}
	for _, key := range s.Staff.Keys[member] {
		versions = append(versions, key.UserNumber())
	}
	return pick(s, versions)
}

func (s *Source) recentTrade() instruction.Instruction {
	for _, in := range slices.Backward(s.earlier) {
		if in.Scheduled() && s.IntN(3) == 0 {
			return in
		}
	}
	return s.earlier[0]
}

// answering draws an approval of an instruction, which may be faulty, or a request about it.
func (s *Source) answering(target Sent, blank instruction.Instruction, signers map[uint64]uint64) (in instruction.Instruction) {
	if s.IntN(6) == 0 {
		in = s.requestAbout(target.Instruction, blank.Ref)
	} else {
		by := pick(s, append(target.Cosigners(), target.Sender()))
		target.Quantity *= s.mostly(1, 2)
		in = target.Approval(s.mostly(target.Height, s.Height), instruction.Signer{Member: by, KeyVersion: s.mostly(signers[by], s.keyOf(by))})
		in.Checked = s.mostly(min(target.Height, s.Height-1), 0)
	}
	in.Expiry = blank.Expiry
	return in
}

// administering draws an AddUser, a SetPolicy or a RevokeUser.
func (s *Source) administering(in instruction.Instruction, now int64) instruction.Instruction {
	switch keys, choice := s.Staff.Keys[in.By], s.IntN(40); {
	case choice < 8:
		in.Kind, in.Policy = instruction.SetPolicy, instruction.Policy{Roots: pick(s, []uint8{1, 2, 2, 3}), ApproveFreeDeliveries: s.IntN(2) == 0}
	case choice < 8+len(keys):
		in.Kind, in.Version = instruction.RevokeUser, s.mostly(s.keyOf(in.By), s.keyOf(s.member()))
	case choice == 39 && len(keys) > 0:
		in.Kind, in.Key = instruction.ReplaceKey, pick(s, keys)
	default:
		in.Kind, in.Key = instruction.AddUser, s.usersKey(in.By)
		in.Rights = s.rightsOf(in.Key, now)
	}
	return in
}

// usersKey returns a new key or a user's, and now and then one that is refused.
func (s *Source) usersKey(member uint64) instruction.Key {
	keys := s.Staff.Keys[member]
	if s.IntN(30) == 0 {
		return Key(member, s.Uint64N(1+s.versions[member]))
	} else if s.IntN(8) >= len(keys) {
		return Key(member, instruction.FirstUser+s.Uint64N(64))
	}
	key := pick(s, keys)
	for twin := s.IntN(20) == 0; twin; twin = key.Check() != nil { // It has the same number.
		key[20]++
	}
	return key
}

// rightsOf takes the name, and whether it is a root, mostly from the key, since a user can't change those.
func (s *Source) rightsOf(key instruction.Key, now int64) *instruction.Rights {
	trait := s.mostly(uint64(key[3]), s.Uint64N(256))
	r := &instruction.Rights{Name: fmt.Sprint("user-", trait%32), Role: instruction.Root}
	if s.mostly(trait, s.Uint64N(3))%3 == 0 {
		return r
	}
	r.Role = instruction.UserRole(s.mostly(uint64(instruction.Instructor)+s.Uint64N(2), uint64(instruction.Reader)))
	r.Until = int64(s.mostly(0, uint64(now)+2000*s.Uint64N(5)))
	if s.IntN(3) == 0 {
		r.Prefix = pick(s, []string{"ref-", "ref-", "r", "ref-1"})
		r.Accounts = pick(s, [][]string{nil, {"0"}, {"0*", "C*"}, {"1", "7", "Client"}, {"*"}})
	}
	if r.Role == instruction.Reader {
		return r
	}
	r.Unlimited = s.IntN(4) == 0
	for _, asset := range []string{Currencies[0], Currencies[1], Bonds[0], instruction.OtherBonds} {
		if each := 1 + s.Uint64N(5); !r.Unlimited && s.IntN(4) > 0 {
			r.Limits = append(r.Limits, instruction.Limit{Asset: asset, Each: each, Daily: each + s.Uint64N(4)})
		}
	}
	return r
}
