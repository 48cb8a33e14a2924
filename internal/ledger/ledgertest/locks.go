package ledgertest

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Secrets are those of every Lock: the one that delivers, the one that returns, and a wrong one.
var Secrets = [3]instruction.Secret{{1}, {2}, {3}}

// Locked makes one side of a free delivery that of a trade which is paid outside.
func Locked(in instruction.Instruction, agent uint64) instruction.Instruction {
	in.Schedule.Partial, in.Schedule.With, in.Schedule.Matching.CommonRef = false, "", "deal"
	in.Schedule.ToColleague = in.Schedule.ToColleague && in.Schedule.After != ""
	in.Lock = &instruction.Lock{Agent: agent, Currency: Currencies[0], Amount: 2, Hashes: instruction.Hashes{Delivers: Secrets[0].Hash(), Returns: Secrets[1].Hash()}}
	return in
}

// RequestOfLock returns the request about a seller's side that a number stands for, without its ref and expiry.
func RequestOfLock(side instruction.Instruction, choice int) instruction.Instruction {
	seller, buyer, agent := side.From.Member, side.To.Member, side.Lock.Agent
	start, unlock, cancel := instruction.StartPayment, instruction.Unlock, instruction.Cancel
	all := []instruction.Instruction{{Kind: start, By: agent}, {Kind: start, By: agent}, {Kind: start, By: agent}, {Kind: start, By: buyer},
		{Kind: unlock, By: agent, Secret: &Secrets[0]}, {Kind: unlock, By: buyer, Secret: &Secrets[0]}, {Kind: unlock, By: agent, Secret: &Secrets[1]},
		{Kind: unlock, By: seller, Secret: &Secrets[2]}, {Kind: unlock, By: seller}, {Kind: unlock, By: buyer},
		{Kind: cancel, By: seller}, {Kind: cancel, By: buyer}, {Kind: cancel, By: seller}, {Kind: cancel, By: buyer}, {Kind: cancel, By: agent},
		{Kind: instruction.Hold, By: buyer}}
	in := all[choice%len(all)]
	if in.Target = side.Ref; in.By != seller {
		in.TargetSender = &seller
	}
	return in
}

// locking puts a side of a trade that is paid outside, or a request about one, in the place of some instructions.
func (s *Source) locking(in instruction.Instruction, now int64) instruction.Instruction {
	next := s.unmatchedLock
	switch choice := s.IntN(8); {
	case next.Lock != nil:
		next.Kind, s.unmatchedLock = instruction.ReceiveFree, instruction.Instruction{}
	case choice == 0:
		first := s.IntN(Founders)
		next = instruction.Instruction{Kind: instruction.DeliverFree, Ref: fmt.Sprint("ref-", len(s.earlier)), ISIN: pick(s, Bonds), Quantity: 1 + s.Uint64N(2),
			From: instruction.Account{Member: Members[first], ID: Accounts[0]}, To: instruction.Account{Member: Members[(first+1)%Founders], ID: Accounts[0]}}
		next = Locked(s.withOptions(next, now), Members[first+2])
		s.unmatchedLock, s.locks = next, append(s.locks, next)
	case choice < 3 && len(s.locks) > 0:
		next = RequestOfLock(pick(s, s.locks[max(len(s.locks)-6, 0):]), s.IntN(16))
	default:
		return in
	}
	next.Ref, next.Expiry = fmt.Sprint("ref-", len(s.earlier)), now+1000
	return next
}
