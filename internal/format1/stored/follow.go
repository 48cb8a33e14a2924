package stored

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// A checkpoint is taken only now and then, and a network stops at any moment. The blocks in between are not executed
// again, since this build has none of format 1's rules. They don't have to be: those rules decided what happens, and the
// outcomes say what they decided. Every change of a position, a key, a role or an open instruction has an outcome, so
// all that is left is book-keeping.

// Follow takes the state past the next block.
func (s *State) Follow(block *Block, tables *format1.Tables) error {
	if err := s.Enter(&block.Header, tables); err != nil {
		return err
	}
	for i := range block.Leaves {
		switch leaf := &block.Leaves[i]; {
		case leaf.IsVoid():
		case leaf.Kind.IsPayout():
			s.followPayout(leaf, int64(block.Time))
		case leaf.Kind.IsProceeds():
			s.payHolder(leaf)
		case leaf.Kind.HasFrom() && leaf.Kind.HasTo():
			s.settle(leaf)
			s.followTrade(leaf, int64(block.Time))
		case leaf.Outcome == instruction.CancellationRequested:
			s.trades.byName[nameOf(leaf.TargetName())].Request = leaf.Instruction
		case leaf.Outcome == instruction.Settled:
			s.changeAssets(leaf)
			s.changeMembers(leaf, &block.Header)
			s.changeAmendments(leaf)
		}
	}
	return nil
}

func (s *State) settle(leaf *Leaf) {
	switch moved := leaf.Moved(leaf.Outcome, leaf.Progress); {
	case leaf.Kind.Receives(): // The deliverer's leaf reports the same movement.
	case leaf.Kind == instruction.Pay:
		s.move(leaf.From, leaf.To, leaf.Currency, moved.Amount)
	default:
		s.move(leaf.From, leaf.To, leaf.ISIN, moved.Quantity)
		s.move(leaf.To, leaf.From, leaf.Currency, moved.Amount)
	}
}

func (s *State) changeAssets(leaf *Leaf) {
	asset, quantity := cmp.Or(leaf.ISIN, leaf.Currency), cmp.Or(leaf.Quantity, leaf.Amount)
	// Format 1 gains no kinds.
	//exhaustive:ignore
	switch leaf.Kind {
	case instruction.Open:
		s.members[leaf.To.Member].open(leaf.To.ID, leaf.Unsolicited)
	case instruction.Issue, instruction.Fund:
		if s.assets[asset] == nil {
			s.addAsset(asset, leaf.By)
			s.members[leaf.By].AssetsMade++
		}
		s.add(leaf.To, asset, quantity)
	case instruction.Redeem, instruction.Withdraw:
		s.add(leaf.From, asset, -quantity)
	case instruction.Assign:
		s.assets[leaf.Asset].Owner = leaf.Subject
	}
}

func (s *State) changeMembers(leaf *Leaf, block *chain.Header) {
	member := s.members[leaf.By]
	if leaf.Kind.HasSubject() {
		member = s.members[leaf.Subject]
	}
	// Format 1 gains no kinds.
	//exhaustive:ignore
	switch leaf.Kind {
	case instruction.Admit:
		s.addMember(&Member{ID: leaf.Subject, BIC: leaf.BIC, Keys: []Key{{leaf.Key, block.Height}}})
	case instruction.Suspend:
		if !member.Suspended {
			member.Suspended, member.SuspendedAt = true, block.Height
		}
		s.waiting.dropLists(func(operator epoch.Operator) bool { return operator.Member == member.ID })
	case instruction.Reinstate:
		member.Suspended = false
	case instruction.ReplaceKey, instruction.RevokeKey, instruction.RestoreKey:
		member.Keys, member.Notice, member.NoticeUntil = append(member.Keys, Key{leaf.Key, block.Height}), instruction.Key{}, 0
		if leaf.Kind == instruction.RevokeKey {
			member.revocations++
			s.waiting.disown(member.ID)
		}
	case instruction.AnnounceKey:
		member.Notice, member.NoticeUntil = leaf.Key, int64(block.Time)+s.Roles.KeyRecoveryDelay().Milliseconds()
	case instruction.Object:
		member.Notice, member.NoticeUntil = instruction.Key{}, 0
	case instruction.Appoint, instruction.Dismiss:
		s.setRole(leaf)
	}
}

func (s *State) setRole(leaf *Leaf) {
	holders := &s.Roles.CashAgents
	if leaf.Role == instruction.Issuer {
		holders = &s.Roles.Issuers
	}
	*holders = slices.DeleteFunc(slices.Clone(*holders), func(holder uint64) bool { return holder == leaf.Subject })
	if leaf.Kind == instruction.Appoint {
		*holders = append(*holders, leaf.Subject)
	}
}

func (s *State) changeAmendments(leaf *Leaf) {
	// Format 1 gains no kinds.
	//exhaustive:ignore
	switch leaf.Kind {
	case instruction.Amend, instruction.Petition:
		amendment, _ := format1.ParseAmendment([]byte(leaf.Amendment)) // The ledger has accepted it.
		s.waiting.accept(amendment)
	case instruction.Retract:
		s.waiting.retract(leaf.Serial)
	}
}

func (s *State) findPayout(sender uint64, ref string) int {
	return slices.IndexFunc(s.Payouts, func(p *Payout) bool { return p.From.Member == sender && p.Ref == ref })
}

func (s *State) followPayout(leaf *Leaf, now int64) {
	if leaf.First && leaf.Outcome.Ended() {
		return
	} else if leaf.First {
		s.announce(leaf.Instruction, now)
	}
	at := s.findPayout(leaf.From.Member, leaf.Ref)
	s.Payouts[at].Step = leaf.Outcome
	switch moved := leaf.Progress.Moved.Amount; {
	case leaf.Outcome == instruction.Paying:
		s.Payouts[at].Reserved = moved
		s.add(leaf.From, leaf.Currency, -moved)
	case leaf.Outcome.Ended():
		s.credit(leaf.From, leaf.Currency, moved) // What rounding has left over.
		s.Payouts = slices.Delete(s.Payouts, at, at+1)
	}
}

func (s *State) announce(in *format1.Instruction, now int64) {
	const openDays = 60
	calendar := s.file.Calendar()
	p := &Payout{Instruction: in, Due: s.onBusinessDay(max(in.Schedule.Due, in.Record))}
	lastDay := calendar.AddBusinessDays(calendar.DateAt(max(p.Due, now)), openDays)
	p.Lapse = min(cmp.Or(in.Schedule.GiveUp, math.MaxInt64), calendar.Start(lastDay+1)-1)
	s.record(p, now)
	s.Payouts = append(s.Payouts, p)
}

func (s *State) onBusinessDay(due int64) int64 {
	if calendar := s.file.Calendar(); due != 0 {
		return max(due, calendar.Start(calendar.AddBusinessDays(calendar.DateAt(due), 0)))
	}
	return 0
}

func (s *State) payHolder(leaf *Leaf) {
	p := s.Payouts[s.findPayout(leaf.By, leaf.Ref)]
	p.Paid.Quantity, p.Paid.Amount = p.Paid.Quantity+leaf.Quantity, p.Paid.Amount+leaf.Amount
	delete(p.Unpaid, s.holder(leaf.To))
	if leaf.Kind == instruction.Principal {
		s.add(leaf.To, leaf.ISIN, -leaf.Quantity)
	}
	s.credit(leaf.To, leaf.Currency, leaf.Amount)
}

// credit pays out of a payout's reserve. A position that this began beyond half of its member's quota raised the quota.
func (s *State) credit(account instruction.Account, currency string, amount uint64) {
	member := s.members[account.Member]
	before, quota := member.positions, cmp.Or(int(s.file.Settlement.MaxPositions), min(1<<24, 1<<28/max(len(s.file.Members), 1)))
	if s.add(account, currency, amount); member.positions > max(before, quota/2) {
		member.ExtraRoom++
	}
}
