package ledger

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/payouts"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
	"github.com/tidewater-clearing/tidewater/internal/ledger/users"
)

// execution is one block being applied to the top layer.
type execution struct {
	*state.Update
	*layer
	trading  *trades.Run
	paying   *payouts.Run
	vetting  *users.Run
	amending amendments.Block
	ledger   *Ledger
	block    Block
	// shown is how many leaves the block's Emitted has been shown.
	shown int
	// isStopped is as Effects.Stopped.
	isStopped bool
}

func (l *Ledger) begin(block Block) *execution {
	parent := l.tip()
	top := &layer{registry: parent.registry}
	top.Height, top.Time, top.register = parent.Height+1, block.Time, parent.register.Fork()
	l.layers = append(l.layers, top)
	u := l.store.Begin(&parent.Version, &top.Version, &top.undo, &l.Limits, len(block.Bodies))
	u.Protocol = parent.amendments.Epoch.Version
	x := &execution{Update: u, layer: top, ledger: l, block: block, trading: trades.Begin(u, top.register, l.queues, &top.tradeLog, &top.registry)}
	x.setBudget(&parent.registry)
	x.paying, top.payouts = payouts.Begin(u, parent.payouts)
	x.vetting, top.users = users.Begin(u, parent.users, x)
	u.BondWatcher, u.CreditWatcher = x.paying, x.trading
	return x
}

func (x *execution) run() {
	x.forgetRefs()
	x.trading.ForgetSettlements()
	x.beginBlock()
	x.followHeader()
	x.executeAll()
	x.endBlock()
	x.End(len(x.block.Bodies))
	x.proposeChange()
}

// showLeaves calls the block's Emitted, if there are enough new leaves.
func (x *execution) showLeaves() {
	const enough = 1024
	if len(x.Leaves) >= x.shown+enough && x.block.Emitted != nil {
		x.shown = len(x.Leaves) - len(x.Leaves)%enough
		x.block.Emitted(Emission{x.Leaves[:x.shown], x.Places})
	}
}

// decide carries out an instruction that has not expired, and whose ref is unused.
func (x *execution) decide(p *state.Prepared, body []byte, wasApproved bool) instruction.Outcome {
	if movesAlone(p.Kind) && x.trading.IsNamed(p.OwnKey) {
		return instruction.LinksContradict
	}
	if x.leavesPartnerBehind(p) {
		return instruction.LinkNotOpen
	}
	if p.Kind.IsPayout() {
		return x.paying.Announce(p, body)
	}
	if p.Scheduled() || p.Kind.OneSided() || x.trading.IsNamed(p.OwnKey) && p.Kind.IsTrade() {
		if refusal := x.checkLinks(p, wasApproved); refusal != state.Unrefused {
			return refusal
		}
		return x.trading.Enter(p, body)
	}
	switch p.Kind {
	case instruction.FOP, instruction.DVP, instruction.Pay, instruction.Pledge, instruction.EndPledge:
		return x.trading.TransferPlainly(p, body)
	case instruction.Open:
		return x.Open(p)
	case instruction.Cancel:
		if !p.ClosingLeg && x.vetting.Cancel(p) {
			return instruction.Settled
		}
		return x.trading.Request(p, body)
	case instruction.Hold, instruction.Release, instruction.Modify:
		outcome := x.trading.Request(p, body)
		if p.Kind == instruction.Hold && (outcome == instruction.Settled || outcome == state.Reported) {
			x.vetting.CancelReleases(p.By, x.register.Synonyms(&p.Instruction))
		}
		return outcome
	case instruction.StartPayment, instruction.Unlock:
		return x.trading.Request(p, body)
	case instruction.ShareCash:
		return x.ShareCash(p)
	case instruction.AskWithdrawal:
		return x.trading.EnterWithdrawal(p, body)
	case instruction.TakeOver:
		return x.trading.EnterTakeOver(p, body)
	case instruction.Sweep:
		return x.trading.EnterSweep(p, body)
	case instruction.Total:
		return x.Total(p, body)
	case instruction.Issue, instruction.Fund, instruction.Redeem, instruction.Withdraw:
		return x.trading.ChangeSupply(p, body)
	case instruction.Register:
		return x.Register(p, x.trading.IsBeingIssued(state.AssetCode(p.Asset)))
	case instruction.Admit:
		return x.admit(p)
	case instruction.Suspend:
		return x.suspend(p.Subject)
	case instruction.Reinstate:
		return x.reinstate(p.Subject)
	case instruction.Approve:
		return x.vetting.Approve(p)
	case instruction.AddUser:
		return x.vetting.Add(p)
	case instruction.RevokeUser:
		return x.revokeUser(p.By, p.Version)
	case instruction.SetPolicy:
		return x.vetting.SetPolicy(p.By, p.Policy)
	case instruction.ReplaceKey:
		return x.addKey(p.By, p)
	case instruction.Claim, instruction.AddHoliday, instruction.SetCutOffs, instruction.Freeze, instruction.Thaw, instruction.FreezeBond,
		instruction.ThawBond, instruction.CloseOut, instruction.MoveAccounts, instruction.Amend, instruction.Petition, instruction.Retract,
		instruction.Appoint, instruction.Dismiss, instruction.Assign, instruction.AnnounceKey, instruction.Object, instruction.RestoreKey,
		instruction.RevokeKey, instruction.Deliver, instruction.Receive, instruction.DeliverFree, instruction.ReceiveFree, instruction.Void,
		instruction.Reserve, instruction.Coupon, instruction.Repay, instruction.Interest, instruction.Principal:
	}
	return x.govern(p)
}
