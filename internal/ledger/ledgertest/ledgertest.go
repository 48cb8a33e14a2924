// Package ledgertest makes a small world, and random instructions that are
// likely to collide in it: few accounts and refs, every kind, every refusal.
package ledgertest

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

var (
	// Members are the founders, then two who can be admitted.
	Members = []uint64{0, 1, 2, 3, 77, 5, math.MaxUint64}
	// Accounts are open for every founder, and UnopenedAccounts for nobody.
	Accounts         = []string{"0", "1", "7", "Client A/1", "CUSTODY-OMNIBUS-0123456789-ABCDEFGH"}
	UnopenedAccounts = []string{"00", "new"}
	// Bonds and Currencies each end with one that is not in the opening.
	Bonds      = []string{"US0378331005", "AU0000XVGZA3", "GB0002634946"}
	Currencies = []string{"USD", "EUR"}
)

// Founders is how many of Members are in the genesis file.
const Founders = 5

// Signer returns a version of a member's key.
func Signer(member, version uint64) instruction.Signer {
	return instruction.Signer{Member: member, KeyVersion: version, Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%020d %011d", member, version))}
}

// Key returns the public half of Signer.
func Key(member, version uint64) instruction.Key {
	return instruction.Key(Signer(member, version).Secret.Public().(ed25519.PublicKey))
}

// Found puts the founders and their roles in a genesis file.
func Found(file *genesis.File) {
	for _, id := range Members[:Founders] {
		file.Members = append(file.Members, genesis.Member{ID: id, Name: fmt.Sprint(id), Key: genesis.Key(Key(id, 0))})
	}
	file.Roles = genesis.Roles{Issuers: []uint64{1, 3}, CashAgents: []uint64{2, 3}, Operators: []uint64{0, 1, 3}, OperatorThreshold: 2, RecoveryDelay: 2000}
}

// Holdings calls hold with each opening position. Some are about to overflow.
func Holdings(hold func(account instruction.Account, asset string, quantity uint64)) {
	for _, member := range Members[:Founders] {
		for _, id := range Accounts {
			for _, asset := range []string{Bonds[0], Bonds[1], Currencies[0]} {
				quantity := uint64(3)
				if member == 3 && id == "1" && asset != Bonds[1] {
					quantity = math.MaxInt64 - 1
				}
				hold(instruction.Account{Member: member, ID: id}, asset, quantity)
			}
		}
	}
}

// Body encodes an instruction's body, naming the signers that it needs. The
// versions of their keys are by member, and may be nil. others are the further operators who sign.
func Body(in instruction.Instruction, versions map[uint64]uint64, others ...uint64) []byte {
	if in.Kind == instruction.Repay {
		in.OtherOperators = slices.DeleteFunc(slices.Clone(others), func(member uint64) bool { return member == in.Subject || member == in.Sender() })
	}
	if !in.Kind.ByOperators() {
		others = in.Cosigners()
	}
	in.Signatures = nil
	for _, member := range append([]uint64{in.Sender()}, others...) {
		in.Signatures = append(in.Signatures, instruction.Signature{Member: member, KeyVersion: versions[member]})
	}
	return in.AppendBody(nil)
}

// Source draws instructions.
type Source struct {
	*rand.Rand
	// Schedules adds trades that have dates or wait, and all that can be asked of them.
	Schedules bool
	// Payouts adds coupons and repayments.
	Payouts bool
	// Collateral adds links, repos, pledges and changes. It needs Schedules.
	Collateral bool
	// Locks adds trades that are paid outside. It needs Schedules.
	Locks bool
	// Oversight adds supervisors and defaults.
	Oversight bool
	// Crowded draws little else than trades that compete for a few positions.
	Crowded bool
	// Unordered adds refs that don't rise, and Void and Reserve.
	Unordered bool
	// CosignerRefs has cosigners sign under refs of their own, or at other times than their senders. It needs Unordered.
	CosignerRefs bool
	// StandIns has some reservations stand in for a Void. It needs Unordered.
	StandIns bool
	// Staff, if not nil, adds users. Set it afresh for each block, and Height too.
	Staff *Staff
	// Height, if not 0, is that of the block. Unordered then draws values of Checked near it, true or not.
	Height  uint64
	earlier []instruction.Instruction
	spare   instruction.Key
	// locks are the sellers' sides so far, and unmatchedLock the one whose other side comes next.
	locks         []instruction.Instruction
	unmatchedLock instruction.Instruction
	// versions are those of the members' keys, for the block that is being drawn.
	versions map[uint64]uint64
}

// NewSource returns a source that depends only on its seed.
func NewSource(seed uint64) *Source {
	return &Source{Rand: rand.New(rand.NewPCG(seed, 0)), spare: Key(0, 1)}
}

// Block draws up to size bodies for a block of that time, which mostly name the
// given key versions.
func (s *Source) Block(size int, now int64, versions map[uint64]uint64) (bodies [][]byte) {
	s.versions = versions
	if s.Schedules && s.IntN(4) == 0 {
		return nil // as a closing block has none
	}
	if s.Crowded {
		size = min(size, 24) // Long queues reach nothing more, and the naive ledger is slow with them.
	}
	for range s.IntN(size + 1) {
		in := s.draw(now)
		if s.Collateral {
			in = s.collateral(in, now)
		}
		if s.Locks {
			in = s.locking(in, now)
		}
		if s.Oversight {
			in = s.overseen(in)
		}
		if s.Unordered {
			in = s.unordered(in, now)
		}
		signers := versions
		if s.Staff != nil {
			in, signers = s.staffed(in, now)
		}
		s.earlier = append(s.earlier, in)
		var others []uint64
		if in.Kind.ByOperators() && s.IntN(8) > 0 {
			others = []uint64{s.member()}
		}
		if in.Kind == instruction.Repay || in.Kind.IsBySupervisor() {
			others = []uint64{0, 3}[:min(len(s.earlier)%8, 2)] // Mostly they are enough.
		}
		switch s.IntN(50) {
		case 0:
			bodies = append(bodies, Body(in, signers, others...)[1:])
		case 1:
			bodies = append(bodies, Body(in, nil, others...))
		default:
			bodies = append(bodies, Body(in, signers, others...))
		}
		if last := &bodies[len(bodies)-1]; s.CosignerRefs {
			*last = s.withCosignerRefs(*last, now)
		}
	}
	return bodies
}

// draw returns a fresh instruction, or one that echoes an earlier one.
func (s *Source) draw(now int64) instruction.Instruction {
	if s.Crowded {
		return s.crowded(now)
	}
	fresh := s.scheduled(s.fresh(now), now)
	if s.Payouts && s.IntN(6) == 0 {
		fresh = s.payingOut(instruction.Instruction{Ref: fresh.Ref, Expiry: fresh.Expiry}, now)
	}
	if len(s.earlier) == 0 || s.IntN(2) == 0 {
		return fresh
	}
	echo := s.earlier[len(s.earlier)-1-s.IntN(min(len(s.earlier), 1<<s.IntN(10)))]
	echo.Expiry = fresh.Expiry
	switch oneSided := echo.Kind == instruction.Deliver || echo.Kind == instruction.Receive; {
	case echo.Kind.IsPayout() && s.IntN(2) == 0:
		return s.requestAbout(echo, fresh.Ref)
	case s.Schedules && !echo.Kind.IsPayout() && (echo.Kind.OneSided() || echo.Scheduled() || echo.Target != "") && s.IntN(5) > 0:
		return s.followUp(echo, fresh.Ref)
	case oneSided && s.IntN(4) == 0:
		return instruction.Instruction{Kind: instruction.Cancel, Ref: fresh.Ref, Expiry: fresh.Expiry, By: echo.Sender(), Target: echo.Ref}
	case oneSided && s.IntN(4) > 0:
		echo.Kind, echo.Ref = pick(s, []instruction.Kind{instruction.Deliver, instruction.Receive}), fresh.Ref
	case echo.Quantity > 0:
		echo.Quantity = 1 + s.Uint64N(3)
	}
	return echo
}

func (s *Source) fresh(now int64) instruction.Instruction {
	kind := instruction.Kind(1 + s.IntN(int(instruction.ReplaceKey)))
	if s.IntN(2) == 0 {
		kind = instruction.Kind(1 + s.IntN(int(instruction.Receive)))
	} else if kind == instruction.Suspend && s.IntN(3) > 0 {
		kind = instruction.Reinstate
	} else if s.IntN(4) == 0 {
		kind = pick(s, []instruction.Kind{instruction.Open, instruction.Pay})
	}
	in := instruction.Instruction{Kind: kind, Ref: fmt.Sprint("ref-", len(s.earlier)), Expiry: now + 1000*(s.Int64N(12)-1)}
	if s.IntN(8) == 0 {
		return s.governing(in)
	}
	if kind.HasBy() {
		in.By = s.member()
	}
	if kind.HasFrom() {
		in.From = s.account()
	}
	if kind.HasTo() {
		in.To = s.account()
	}
	if kind <= instruction.Receive || kind == instruction.Issue || kind == instruction.Redeem {
		in.ISIN, in.Quantity = pick(s, Bonds), 1+s.Uint64N(3)
	}
	// It fills in only what it has drawn.
	//exhaustive:ignore
	switch kind {
	case instruction.DVP, instruction.Deliver, instruction.Receive, instruction.Fund, instruction.Withdraw, instruction.Pay:
		in.Currency, in.Amount = pick(s, Currencies), 1+s.Uint64N(3)
	case instruction.Open:
		in.Unsolicited = s.IntN(3) > 0
	case instruction.Cancel:
		in.Target = "ref-0"
	case instruction.Admit:
		in.Subject, in.Key = pick(s, Members), s.spare
		in.BIC = []string{"", "ALDRGB2LXXX", "BRCHUS33XXX"}[(in.By+in.Subject)%3]
	case instruction.Suspend, instruction.Reinstate:
		in.Subject = pick(s, Members)
	case instruction.ReplaceKey:
		in.Key = s.nextKey(in.By)
	}
	return in
}

// nextKey mostly returns a member's next key, and sometimes the one that it has, which is refused. So every version
// after the first is that of Signer.
func (s *Source) nextKey(member uint64) instruction.Key {
	if version := s.versions[member]; version > 0 && len(s.earlier)%8 == 0 {
		return Key(member, version)
	}
	return Key(member, 1+s.versions[member])
}

func (s *Source) account() instruction.Account {
	if s.IntN(8) == 0 {
		return instruction.Account{Member: s.member(), ID: pick(s, UnopenedAccounts)}
	}
	return instruction.Account{Member: s.member(), ID: pick(s, Accounts)}
}

func (s *Source) member() uint64 { return pick(s, Members[:Founders+s.IntN(3)]) }

func pick[T any](s *Source, from []T) T { return from[s.IntN(len(from))] }
