package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// naive is docs/ledger.md in the plainest code, with no thought of cost.
type naive struct {
	roles     genesis.Roles
	limits    Limits
	positions map[naivePosition]uint64
	members   map[uint64]Member
	owners    map[string]uint64
	usedRefs  map[naiveRef]bool
	seenTerms map[string]bool
	waiting   []instruction.Instruction
	leaves    []naiveLeaf
}

type naivePosition struct {
	account instruction.Account
	asset   string
}

type naiveRef struct {
	member uint64
	ref    string
}

type naiveLeaf struct {
	body    string
	outcome instruction.Outcome
}

func newNaive(file *genesis.File, holdings []Holding, limits Limits) *naive {
	n := &naive{roles: file.Roles, limits: limits, positions: map[naivePosition]uint64{}, members: map[uint64]Member{},
		owners: map[string]uint64{}, usedRefs: map[naiveRef]bool{}, seenTerms: map[string]bool{}}
	for _, m := range file.Members {
		n.members[m.ID] = Member{ID: m.ID, Key: instruction.Key(m.Key)}
	}
	for _, holding := range holdings {
		n.positions[naivePosition{holding.Account, holding.Asset}] += holding.Quantity
		n.owners[holding.Asset] = file.Roles.Issuers[0]
		if len(holding.Asset) == 3 {
			n.owners[holding.Asset] = file.Roles.CashAgents[0]
		}
	}
	return n
}

// after returns the state that follows a block, and leaves n alone.
func (n *naive) after(block Block) *naive {
	n = &naive{n.roles, n.limits, maps.Clone(n.positions), maps.Clone(n.members), maps.Clone(n.owners), maps.Clone(n.usedRefs), maps.Clone(n.seenTerms), slices.Clone(n.waiting), nil}
	byExpiry := slices.Clone(n.waiting)
	slices.SortStableFunc(byExpiry, func(a, b instruction.Instruction) int { return cmp.Compare(a.Expiry, b.Expiry) })
	for _, in := range byExpiry {
		if in.Expiry < block.Time {
			n.end(func(w instruction.Instruction) bool { return w.SameTerms(&in) }, func() instruction.Outcome { return instruction.Expired })
		}
	}
	for _, body := range block.Bodies {
		in, err := instruction.DecodeBody(body)
		if err != nil || !n.authorised(in) || n.seenTerms[string(in.AppendTerms(nil))] {
			continue
		}
		outcome, ref := instruction.RefUsed, naiveRef{in.Sender(), in.Ref}
		if !n.usedRefs[ref] {
			outcome = n.decide(in, block.Time)
		}
		n.usedRefs[ref], n.seenTerms[string(in.AppendTerms(nil))] = true, true
		n.leaves = append(n.leaves, naiveLeaf{string(body), outcome})
	}
	return n
}

func (n *naive) authorised(in instruction.Instruction) bool {
	var counted uint32
	for _, signature := range in.Signatures {
		m, known := n.members[signature.Member]
		if !known || m.KeyVersion != signature.KeyVersion {
			return false
		}
		if in.Kind.ByOperators() && (m.Suspended || !slices.Contains(n.roles.Operators, m.ID)) {
			return false
		}
		if in.Kind != instruction.Suspend || m.ID != in.Subject {
			counted++
		}
	}
	return !in.Kind.ByOperators() || counted >= n.roles.OperatorThreshold
}

func (n *naive) decide(in instruction.Instruction, now int64) instruction.Outcome {
	subject, subjectKnown := n.members[in.Subject]
	owner, owned := n.owners[in.ISIN+in.Currency]
	switch {
	case now > in.Expiry:
		return instruction.Expired
	case (in.Kind == instruction.Issue || in.Kind == instruction.Redeem) && !slices.Contains(n.roles.Issuers, in.By),
		(in.Kind == instruction.Fund || in.Kind == instruction.Withdraw) && !slices.Contains(n.roles.CashAgents, in.By),
		in.Kind.HasFrom() != in.Kind.HasTo() && owned && owner != in.By:
		return instruction.NotPermitted
	case in.Kind == instruction.Cancel:
		if n.end(func(w instruction.Instruction) bool { return w.Sender() == in.By && w.Ref == in.Target }, func() instruction.Outcome { return instruction.Cancelled }) == 0 {
			return instruction.NothingToCancel
		}
	case in.Kind == instruction.Admit && subjectKnown:
		return instruction.AlreadyMember
	case in.Kind == instruction.Admit && len(n.members) == n.limits.Members,
		in.Kind == instruction.ReplaceKey && int(n.members[in.By].KeyVersion)+1 == n.limits.KeyVersions:
		return instruction.LimitReached
	case in.Kind == instruction.Admit:
		n.members[in.Subject] = Member{ID: in.Subject, Key: in.Key}
	case in.Kind.ByOperators() && !subjectKnown:
		return instruction.UnknownMember
	case in.Kind.ByOperators():
		subject.Suspended = in.Kind == instruction.Suspend
		n.members[in.Subject] = subject
	case in.Kind == instruction.ReplaceKey:
		n.members[in.By] = Member{in.By, in.Key, n.members[in.By].KeyVersion + 1, n.members[in.By].Suspended}
	default:
		return n.trade(in)
	}
	return instruction.Settled
}

func (n *naive) trade(in instruction.Instruction) instruction.Outcome {
	parties := []uint64{in.Sender()}
	if in.Kind.HasFrom() {
		parties = append(parties, in.From.Member)
	}
	if in.Kind.HasTo() {
		parties = append(parties, in.To.Member)
	}
	if slices.ContainsFunc(parties, func(id uint64) bool { return n.members[id] == Member{} }) {
		return instruction.UnknownMember
	}
	if slices.ContainsFunc(parties, func(id uint64) bool { return n.members[id].Suspended }) {
		return instruction.MemberSuspended
	}
	if in.Kind != instruction.Deliver && in.Kind != instruction.Receive {
		return n.settle(in)
	}
	matches := func(w instruction.Instruction) bool {
		return w.Kind != in.Kind && w.From == in.From && w.To == in.To && w.ISIN == in.ISIN &&
			w.Quantity == in.Quantity && w.Currency == in.Currency && w.Amount == in.Amount
	}
	if outcome := n.end(matches, func() instruction.Outcome { return n.settle(in) }); outcome != 0 {
		return outcome
	}
	others := func(w instruction.Instruction) bool { return w.Sender() != in.Sender() }
	if len(slices.DeleteFunc(slices.Clone(n.waiting), others)) == n.limits.Unmatched {
		return instruction.TooManyUnmatched
	}
	n.waiting = append(n.waiting, in)
	return instruction.Unmatched
}

// end ends the oldest waiting instruction that fits, if there is one.
func (n *naive) end(fits func(instruction.Instruction) bool, how func() instruction.Outcome) instruction.Outcome {
	i := slices.IndexFunc(n.waiting, fits)
	if i < 0 {
		return 0
	}
	outcome := how()
	n.leaves = append(n.leaves, naiveLeaf{string(n.waiting[i].AppendBody(nil)), outcome})
	n.waiting = slices.Delete(n.waiting, i, i+1)
	return outcome
}

// settle debits and credits a copy of the positions that it names, and keeps it if all went well.
func (n *naive) settle(in instruction.Instruction) instruction.Outcome {
	positions := map[naivePosition]uint64{}
	for _, at := range []naivePosition{{in.From, in.ISIN}, {in.To, in.ISIN}, {in.From, in.Currency}, {in.To, in.Currency}} {
		positions[at] = n.positions[at]
	}
	move := func(from, to instruction.Account, debits, credits bool, asset string, quantity uint64) bool {
		if debits {
			if positions[naivePosition{from, asset}] < quantity {
				return false
			}
			positions[naivePosition{from, asset}] -= quantity
		}
		if credits {
			positions[naivePosition{to, asset}] += quantity
		}
		return true
	}
	debits, credits, payer, payee := in.Kind.HasFrom(), in.Kind.HasTo(), in.To, in.From
	if debits != credits {
		payer, payee = in.From, in.To
	}
	if !move(in.From, in.To, debits, credits, in.ISIN, in.Quantity) {
		return instruction.ShortOfSecurities
	}
	if !move(payer, payee, debits, credits, in.Currency, in.Amount) {
		return instruction.ShortOfCash
	}
	if slices.Max(slices.Collect(maps.Values(positions))) > MaxPosition {
		return instruction.Overflow
	}
	return n.keepWithinLimits(in, positions)
}

// keepWithinLimits stores new positions, unless the state that results is too large.
func (n *naive) keepWithinLimits(in instruction.Instruction, changed map[naivePosition]uint64) instruction.Outcome {
	positions, owners, counts := maps.Clone(n.positions), maps.Clone(n.owners), map[uint64]int{}
	maps.Copy(positions, changed)
	if !in.Kind.HasFrom() {
		owners[in.ISIN+in.Currency] = in.By
	}
	for at, quantity := range positions {
		counts[at.account.Member] += int(min(quantity, 1))
	}
	if slices.Max(slices.Collect(maps.Values(counts))) > n.limits.Positions || len(owners) > n.limits.Assets {
		return instruction.LimitReached
	}
	n.positions, n.owners = positions, owners
	return instruction.Settled
}

func (n *naive) holdings(member uint64) []Holding {
	var holdings []Holding
	for at, quantity := range n.positions {
		if at.account.Member == member && quantity > 0 {
			holdings = append(holdings, Holding{at.account, at.asset, quantity})
		}
	}
	slices.SortFunc(holdings, func(a, b Holding) int {
		return cmp.Or(cmp.Compare(a.Account.Number, b.Account.Number), cmp.Compare(a.Asset, b.Asset))
	})
	return holdings
}

func (n *naive) unmatched(member uint64) (bodies [][]byte) {
	for _, in := range n.waiting {
		if in.Concerns(member) {
			bodies = append(bodies, in.AppendBody(nil))
		}
	}
	return bodies
}
