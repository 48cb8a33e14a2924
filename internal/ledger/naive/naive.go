// Package naive is docs/specification/ledger.md in the plainest code, with no thought of cost.
// Tests and the simulator hold the real ledger to it, so it shares no code with that but the search for a set to net.
package naive

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Ledger is the state after a block. It never changes.
type Ledger struct {
	Members map[uint64]Member
	// Leaves are those of the block that led to this state.
	Leaves    []Leaf
	blockTime int64

	roles genesis.Roles
	oversight
	limits     Limits
	accounts   map[instruction.Account]bool // whether each accepts what is unsolicited
	positions  map[position]uint64
	owners     map[string]uint64
	bonds      map[string]bond
	sharedCash map[instruction.Account]instruction.Account
	made       map[uint64]int // how many assets each member has made
	extraRoom  map[uint64]int // how far payouts have raised each member's quota of positions
	pastKeys   map[uint64][]instruction.Key
	refs       refs
	lifecycle
	staff
	payouts    []*payout // oldest first
	notices    map[uint64]notice
	Amendments PendingAmendments
	// protocol is the version whose rules the block follows, and firstProtocol the one in which the chain began.
	protocol, firstProtocol uint32
}

// Limits, Member and Holding can be converted to and from the real ledger's.
type (
	Limits struct{ Members, Assets, Accounts, Positions, KeyVersions, Open, Payouts, SpareOpen, Borrowed, Aside, AllAside, Unagreed, AssetsMade, SpareAssets, Unsolicited, Work, Window, Misses, Places, Owed, Budget int }
	Member struct {
		ID         uint64
		Key        instruction.Key
		KeyVersion uint64
		Suspended  bool
		BIC        string
	}
	Holding struct {
		Account  instruction.Account
		Asset    string
		Quantity uint64
	}
)

// Leaf is an instruction's body and its outcome.
type Leaf struct {
	Body     string
	Outcome  instruction.Outcome
	Progress instruction.Progress
}

type position struct {
	account instruction.Account
	asset   string
}

// New returns the state at height 0. The holdings' accounts accept what is unsolicited.
func New(file *genesis.File, holdings []Holding, limits Limits) *Ledger {
	n := &Ledger{roles: file.Roles, limits: limits, accounts: map[instruction.Account]bool{}, positions: map[position]uint64{}, Members: map[uint64]Member{},
		owners: map[string]uint64{}, bonds: map[string]bond{}, made: map[uint64]int{}, extraRoom: map[uint64]int{}, pastKeys: map[uint64][]instruction.Key{},
		notices: map[uint64]notice{}}
	n.Amendments = PendingAmendments{Scheme: chain.BLS(), Epoch: epoch.First(file), fullAt: map[uint64]int64{}, keysFullAt: map[uint64]int64{}, replacedAt: map[uint64]int64{}}
	n.oversight = newOversight(file.Roles.Supervisors)
	n.firstProtocol = n.Amendments.Epoch.Version
	for _, m := range file.Members {
		n.Members[m.ID] = Member{ID: m.ID, Key: instruction.Key(m.Key), BIC: m.BIC}
	}
	for _, holding := range holdings {
		n.accounts[holding.Account] = true
		n.positions[position{holding.Account, holding.Asset}] += holding.Quantity
		n.owners[holding.Asset] = firstOrNobody(file.Roles.Issuers)
		if len(holding.Asset) == 3 {
			n.owners[holding.Asset] = firstOrNobody(file.Roles.CashAgents)
		}
	}
	n.lifecycle = newLifecycle(file, slices.Collect(maps.Keys(n.accounts)))
	return n
}

func firstOrNobody(members []uint64) uint64 {
	if len(members) == 0 {
		return instruction.Anyone // No member can have this number.
	}
	return members[0]
}

// After returns the state that follows a block with this time and these bodies.
func (n *Ledger) After(now int64, bodies [][]byte) *Ledger {
	parentTime := n.now
	n = new(*n)
	n.Members, n.Leaves, n.accounts, n.positions = maps.Clone(n.Members), nil, maps.Clone(n.accounts), maps.Clone(n.positions)
	n.owners, n.bonds, n.made = maps.Clone(n.owners), maps.Clone(n.bonds), maps.Clone(n.made)
	n.extraRoom, n.pastKeys, n.sharedCash = maps.Clone(n.extraRoom), maps.Clone(n.pastKeys), copyOf(n.sharedCash)
	n.refs, n.lifecycle, n.staff = n.refs.after(now, n.Amendments.Epoch.Parameters, len(n.Members)), n.lifecycle.clone(now), n.staff.clone()
	n.blockTime, n.protocol = now, n.Amendments.Epoch.Version
	for _, t := range n.where(func(t *trade) bool { return t.revokedAtUpgrade != 0 && n.protocol >= 3 }) {
		t.revoked, t.revokedAtUpgrade = t.revoked|t.revokedAtUpgrade, 0
	}
	n.copyPayouts()
	n.holdBack(parentTime)
	n.lastCalls(parentTime)
	n.followHeader(now)
	n.checkOffices()
	for _, body := range bodies {
		in, err := instruction.DecodeBody(body)
		if err == nil && n.authorised(in) && in.IsKnownIn(n.protocol) && (now > in.Expiry || !n.awaitsTable(in)) {
			n.take(in, now)
		}
	}
	n.expireWaiters()
	n.passOnRevocations()
	n.raiseCarriers()
	n.endBlock(len(bodies) == 0)
	n.Amendments.propose(n.now, n.awaitsRestoration)
	return n
}

func (n *Ledger) authorised(in instruction.Instruction) bool {
	if in.Kind.IsUnsigned() {
		return false
	}
	if in.Kind == instruction.Petition {
		return n.Amendments.mayPetition(in)
	}
	if !n.maySign(in) {
		return false
	}
	if in.Kind.IsBySupervisor() {
		if !n.isNamedSupervisor(in.By) || len(in.Signatures) == 1 {
			return false
		}
		in.Signatures = in.Signatures[1:]
	}
	var counted uint32
	for _, signature := range in.Signatures {
		m, known := n.Members[signature.Member]
		if !known {
			return false
		}
		if in.Kind.ByOperators() && (m.Suspended || !slices.Contains(n.roles.Operators, m.ID)) {
			return false
		}
		if in.Kind != instruction.Suspend || m.ID != in.Subject {
			counted++
		}
	}
	if in.Kind == instruction.Repay {
		return n.isApproved(in) && !n.hasSuspendedApprover(in)
	}
	return !in.Kind.ByOperators() || counted >= n.roles.OperatorThreshold
}

func (n *Ledger) decide(in instruction.Instruction, now int64) instruction.Outcome {
	subject, subjectKnown := n.Members[in.Subject]
	owner, owned := n.owners[in.ISIN+in.Currency]
	switch {
	case in.Kind.IsPayout():
		return n.announce(in)
	case in.Kind == instruction.Register:
		return n.register(in)
	case in.Kind == instruction.AddHoliday:
		return n.addHoliday(in.Date)
	case in.Kind == instruction.SetCutOffs:
		return n.setCutOffs(in)
	case in.Kind == instruction.Total:
		return n.total(in)
	case in.Kind == instruction.Sweep && !n.hours().HasCutOff(true):
		return instruction.NotPermitted
	case in.Kind == instruction.ShareCash || in.Kind.IsWithdrawing():
		return n.trade(in)
	case in.Kind == instruction.Approve:
		return n.approve(in)
	case in.Kind.IsBySupervisor():
		return n.handleDefault(in)
	case in.Kind == instruction.TakeOver:
		return n.takeOver(in)
	case in.Kind.IsForLock():
		return n.request(in)
	case in.Kind >= instruction.Amend || in.Kind == instruction.ReplaceKey:
		return n.govern(in, now)
	case (in.Kind == instruction.Issue || in.Kind == instruction.Redeem) && !slices.Contains(n.roles.Issuers, in.By),
		(in.Kind == instruction.Fund || in.Kind == instruction.Withdraw) && !slices.Contains(n.roles.CashAgents, in.By),
		in.Kind.HasFrom() != in.Kind.HasTo() && owned && owner != in.By:
		return instruction.NotPermitted
	case in.Target != "":
		return n.request(in)
	case in.Kind == instruction.Admit && (subjectKnown || n.hasBIC(in.BIC)):
		return instruction.AlreadyMember
	case in.Kind == instruction.Admit && len(n.Members) == n.limits.Members:
		return instruction.LimitReached
	case in.Kind == instruction.Admit:
		n.Members[in.Subject] = Member{ID: in.Subject, Key: in.Key, BIC: in.BIC}
	case in.Kind.ByOperators() && !subjectKnown:
		return instruction.UnknownMember
	case in.Kind == instruction.Suspend:
		return n.suspend(in.Subject)
	case in.Kind == instruction.Reinstate && !subject.Suspended:
	case in.Kind == instruction.Reinstate:
		subject.Suspended = false
		n.mandates = slices.DeleteFunc(slices.Clone(n.mandates), func(m instruction.Instruction) bool { return m.From.Member == in.Subject })
		n.Members[in.Subject] = subject
		n.lift(obstacle{refusal: instruction.MemberSuspended, member: in.Subject})
	default:
		return n.trade(in)
	}
	return instruction.Settled
}

func (n *Ledger) hasBIC(bic string) bool {
	return bic != "" && slices.ContainsFunc(slices.Collect(maps.Values(n.Members)), func(m Member) bool { return m.BIC == bic })
}

func (n *Ledger) trade(in instruction.Instruction) instruction.Outcome {
	parties := []uint64{in.Sender()}
	if in.Kind.HasFrom() {
		parties = append(parties, in.From.Member)
	}
	if in.Kind.HasTo() {
		parties = append(parties, in.To.Member)
	}
	if in.Kind == instruction.Pledge {
		parties = append(parties, in.Subject)
	}
	if slices.ContainsFunc(parties, func(id uint64) bool { return n.Members[id] == Member{} }) {
		return instruction.UnknownMember
	}
	if slices.ContainsFunc(parties, func(id uint64) bool {
		return n.Members[id].Suspended && (in.Kind != instruction.EndPledge || id == in.By)
	}) {
		return instruction.MemberSuspended
	}
	if in.Kind == instruction.Open {
		return n.open(in)
	}
	if in.Kind.IsWithdrawing() {
		return n.withdraw(in)
	}
	if in.Kind == instruction.Pledge && n.isOpen(in.From) && n.openIfNew(in) != 0 {
		return instruction.LimitReached
	}
	if in.Kind.HasFrom() && !n.isOpen(in.From) || in.Kind.HasTo() && !n.isOpen(in.To) {
		return instruction.UnknownAccount
	}
	if in.Kind == instruction.ShareCash && n.frozen[position{account: in.From}] {
		return instruction.AccountFrozen
	}
	if in.Kind == instruction.ShareCash {
		n.sharedCash[in.From] = in.To
		return instruction.Settled
	}
	if refusal := n.checkAssets(in); refusal != 0 {
		return refusal
	}
	if in.Lock != nil {
		if refusal := n.admitLock(in); refusal != 0 {
			return refusal
		}
	}
	if in.Scheduled() || in.Kind.OneSided() || in.Kind.IsTrade() && n.isNamedByALink(nameOf(in)) {
		return n.enter(in)
	}
	if n.isClosed(in, n.now) {
		return instruction.MissedCutOff
	}
	return n.settlePlain(in)
}

// settle debits and credits a copy of the positions that it names, and keeps it if all went well.
func (n *Ledger) settle(in instruction.Instruction, cash cashAccounts) instruction.Outcome {
	if refusal := n.freezeOn(in, cash); refusal != 0 {
		return refusal
	}
	return n.settleThoughFrozen(in, cash)
}

func (n *Ledger) settleThoughFrozen(in instruction.Instruction, cash cashAccounts) instruction.Outcome {
	if n.isFrozen(in.ISIN) {
		return instruction.BeingRepaid
	}
	positions := map[position]uint64{}
	for _, at := range []position{{in.From, in.ISIN}, {in.To, in.ISIN}, {cash[0], in.Currency}, {cash[1], in.Currency}} {
		positions[at] = n.positions[at]
	}
	move := func(from, to instruction.Account, debits, credits bool, asset string, quantity uint64) bool {
		if debits {
			if positions[position{from, asset}] < quantity {
				return false
			}
			positions[position{from, asset}] -= quantity
		}
		if credits {
			positions[position{to, asset}] += quantity
		}
		return true
	}
	debits, credits, payer, payee := in.Kind.HasFrom(), in.Kind.HasTo(), cash[1], cash[0]
	if debits != credits || in.ISIN == "" {
		payer, payee = payee, payer
	}
	if !move(in.From, in.To, debits, credits, in.ISIN, in.Quantity) {
		return instruction.ShortOfSecurities
	}
	if !move(payer, payee, debits, credits, in.Currency, in.Amount) {
		return instruction.ShortOfCash
	}
	if slices.Max(slices.Collect(maps.Values(positions))) > math.MaxInt64 || in.Kind == instruction.Fund && n.supplyOver(in.Currency, in.Amount) && !n.supplyOver(in.Currency, 0) {
		return instruction.Overflow
	}
	if refusal := n.refuseDust(in); refusal != 0 {
		return refusal
	}
	return n.keepWithinLimits(in, positions)
}

// keepWithinLimits stores new positions, unless the state that results is too large.
func (n *Ledger) keepWithinLimits(in instruction.Instruction, changed map[position]uint64) instruction.Outcome {
	positions, owners, counts := maps.Clone(n.positions), maps.Clone(n.owners), map[uint64]int{}
	maps.Copy(positions, changed)
	if !in.Kind.HasFrom() {
		owners[in.ISIN+in.Currency] = in.By
	}
	for at, quantity := range positions {
		counts[at.account.Member] += int(min(quantity, 1))
	}
	for member, count := range counts {
		if count > n.quotaOf(member) && count > len(n.Holdings(member)) {
			return instruction.LimitReached
		}
	}
	if len(owners) > len(n.owners) {
		if !n.mayMakeAsset(in.By) {
			return instruction.LimitReached
		}
		n.made[in.By]++
	}
	for at, quantity := range changed {
		n.setPosition(at, quantity)
	}
	n.owners = owners
	return instruction.Settled
}

func (n *Ledger) quotaOf(member uint64) int { return n.limits.Positions + n.extraRoom[member] }

// Holdings returns a member's non-zero positions, by account and then asset.
func (n *Ledger) Holdings(member uint64) []Holding {
	var holdings []Holding
	for at, quantity := range n.positions {
		if at.account.Member == member && quantity > 0 {
			holdings = append(holdings, Holding{at.account, at.asset, quantity})
		}
	}
	slices.SortFunc(holdings, func(a, b Holding) int {
		return cmp.Or(instruction.CompareAccountIDs(a.Account.ID, b.Account.ID), cmp.Compare(a.Asset, b.Asset))
	})
	return holdings
}
