package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const bond = "XS0000000017"

var (
	morning      = time.Date(2026, 12, 31, 9, 0, 0, 0, time.UTC)
	roomy        = naive.Limits{Members: 99, Assets: 99, AssetsMade: 99, Accounts: 99, Positions: 99, KeyVersions: 99, Open: 999, Payouts: 9, Unagreed: 999, Unsolicited: 99, Work: 999, Window: 999}
	errNoArchive = &client.UndecidedError{Reason: instruction.CheckHistory, Cause: client.ErrPruned}
	errDown      = errors.New("no node is serving")
)

// A network is the naive ledger, which makes a block when told to. What it has been sent stays
// sent, whatever becomes of the gateway, and a block takes it in reverse, since nothing promises an order.
type network struct {
	file     *genesis.File
	ledger   *naive.Ledger
	now      time.Time
	isCutOff bool
	blocks   []block
	pool     []submission
	// terms are all that have ever been submitted, by ref.
	terms map[string][]string

	// down fails every question, and turnAway every submission.
	down     bool
	turnAway error
	// feedIsDown fails only the reading of histories.
	feedIsDown bool
	// calendarIsDown keeps every new instruction in the gateway's queue.
	calendarIsDown bool
	// needArchive are the refs of which the nodes in reach can say nothing.
	needArchive []string
	// noArchive has the same effect on every ref that was not made up at a height.
	noArchive bool
	// unlisted are left out of the open trades, so that they get no entry.
	unlisted []string
	users    []client.User
	// keyVersion is that of the key which signs what the gateway submits.
	keyVersion uint64
	restarts   []receipt.Restart
	// histories has each member's outcomes.
	histories map[uint64][]receipt.FeedOutcome
}

type block struct {
	*receipt.Block
	receipts []*receipt.Receipt
}

type submission struct {
	in   instruction.Instruction
	done func(*receipt.Receipt, error)
}

// newNetwork gives members 1 and 2 each 1,000 of the bond and USD 10,000 in their account 1. Both take unmatched deliveries.
func newNetwork(tolerances ...genesis.Tolerance) *network {
	file := &genesis.File{BIC: "TDWRZZ22XXX", Parameters: genesis.DefaultParameters()}
	ledgertest.Found(file)
	file.Settlement.Tolerances = append(file.Settlement.Tolerances, tolerances...)
	file.Members[1].BIC, file.Members[2].BIC = "M001ZZ22XXX", "M002ZZ22XXX"
	var holdings []naive.Holding
	for _, member := range []uint64{1, 2} {
		account := instruction.Account{Member: member, ID: "1"}
		holdings = append(holdings, naive.Holding{Account: account, Asset: bond, Quantity: 1000}, naive.Holding{Account: account, Asset: "USD", Quantity: 10_000_00})
	}
	n := &network{file: file, ledger: naive.New(file, holdings, roomy), now: morning, terms: map[string][]string{}, histories: map[uint64][]receipt.FeedOutcome{}}
	n.step()
	return n
}

// offer sends another member's instruction.
func (n *network) offer(in instruction.Instruction, cosigners ...uint64) {
	in.Expiry = n.now.Add(time.Hour).UnixMilli()
	signed := must.Get(instruction.DecodeBody(ledgertest.Body(in, nil, cosigners...)))
	n.pool = append(n.pool, submission{signed, func(*receipt.Receipt, error) {}})
}

func (n *network) step() {
	n.now = n.now.Add(time.Second)
	var bodies [][]byte
	for _, s := range slices.Backward(n.pool) {
		bodies = append(bodies, s.in.AppendBody(nil))
	}
	n.ledger = n.ledger.After(n.now.UnixMilli(), bodies)
	b := block{Block: &receipt.Block{Height: uint64(len(n.blocks) + 1), Time: uint64(n.now.UnixMilli())}}
	for order, leaf := range n.ledger.Leaves {
		in := must.Get(instruction.DecodeBody([]byte(leaf.Body)))
		b.receipts = append(b.receipts, &receipt.Receipt{Block: b.Block, Instruction: in, Outcome: leaf.Outcome, Progress: leaf.Progress, Order: uint32(order)})
	}
	n.blocks = append(n.blocks, b)
	for _, r := range b.receipts {
		for member := range n.ledger.Members {
			if r.Instruction.Concerns(member) {
				n.histories[member] = append(n.histories[member], receipt.FeedOutcome{Number: uint64(len(n.histories[member])), Receipt: r})
			}
		}
	}
	for _, s := range n.pool {
		if r := n.useOf(s.in.Sender(), s.in.Ref); r != nil && r.Instruction.SameTerms(&s.in) {
			s.done(r, nil)
		} else if r != nil {
			s.done(nil, &client.RefUsedError{First: r})
		}
	}
	n.pool = nil
}

func (n *network) newest(fits func(*instruction.Instruction) bool) (newest *receipt.Receipt) {
	for _, b := range n.blocks {
		for _, r := range b.receipts {
			if fits(&r.Instruction) {
				newest = r
			}
		}
	}
	return newest
}

func (n *network) Blocks(_ context.Context, from uint64) ([]*receipt.Block, error) {
	return []*receipt.Block{n.blocks[from-1].Block}, nil
}

func (n *network) Final(context.Context) (*receipt.Block, error) {
	if n.down {
		return nil, errDown
	}
	return n.blocks[len(n.blocks)-1].Block, nil
}

// The tests make a block only when they need one, so the newest is fresh unless the node is said to be cut off.
func (n *network) IsFresh(*receipt.Block, time.Time) bool { return !n.isCutOff }

func (n *network) useOf(sender uint64, ref string) *receipt.Receipt {
	return n.newest(func(in *instruction.Instruction) bool { return in.Ref == ref && in.Sender() == sender })
}

func (n *network) Feed(_ context.Context, signer instruction.Signer, request client.FeedRequest, each func(*receipt.FeedPage) error) error {
	if n.feedIsDown {
		return errDown
	}
	all, from, head := n.histories[signer.Member], request.From, n.blocks[len(n.blocks)-1]
	passed := func(o receipt.FeedOutcome) bool {
		return o.Number < from.Number || o.Height < from.Height || o.Time < from.Time
	}
	outcomes, previous := slices.DeleteFunc(slices.Clone(all), passed), uint64(0)
	if count := len(all) - len(outcomes); count > 0 {
		previous = all[count-1].Height
	}
	return each(&receipt.FeedPage{Outcomes: outcomes, PreviousHeight: previous, Next: receipt.Cursor{Number: uint64(len(all))},
		Complete: receipt.Completeness{Height: head.Height, Time: head.Time, Clock: head.Time}})
}

func (n *network) CashAccount(_ context.Context, signer instruction.Signer, id string) (string, error) {
	account := instruction.Account{Member: signer.Member, ID: id}
	if r := n.newest(func(in *instruction.Instruction) bool { return in.Kind == instruction.ShareCash && in.From == account }); r != nil {
		return r.Instruction.To.ID, nil
	}
	opens := func(in *instruction.Instruction) bool {
		return in.To == account && (in.Kind == instruction.Open || in.Kind == instruction.Pledge)
	}
	if id != "1" && n.newest(opens) == nil {
		return "", nil
	}
	return id, nil
}

func (n *network) Parameters() genesis.Parameters { return n.file.Parameters }

func (n *network) ProtocolVersion() uint32 { return genesis.NewestVersion }

func (n *network) SubmitForFirst(ctx context.Context, in *instruction.Instruction, done func(*receipt.Receipt, error), _ ...client.SubmitOption) error {
	return n.SubmitAsOf(ctx, in, n.now, done)
}

func (n *network) SubmitAsOf(_ context.Context, in *instruction.Instruction, decided time.Time, done func(*receipt.Receipt, error), _ ...client.SubmitOption) error {
	if n.turnAway != nil {
		return n.turnAway
	}
	if slices.Contains(n.needArchive, in.Ref) || n.noArchive && client.MadeUpAt(in.Ref) == 0 {
		return errNoArchive
	}
	in.Checked, in.Signatures = client.MadeUpAt(in.Ref), []instruction.Signature{{Member: in.Sender(), KeyVersion: n.keyVersion}}
	if in.Kind == instruction.Release || in.Kind == instruction.Hold { // The client dates each signature, which is after the blocks that it has seen.
		in.Signatures[0].SignedAt = decided.UnixMilli() + 1
	}
	if terms := string(in.AppendTerms(nil)); !slices.Contains(n.terms[in.Ref], terms) {
		n.terms[in.Ref] = append(n.terms[in.Ref], terms)
	}
	n.pool = append(n.pool, submission{*in, done})
	return nil
}

func (n *network) Status(_ context.Context, signer instruction.Signer, ref string) (client.Status, error) {
	if slices.Contains(n.needArchive, ref) {
		return client.Status{}, client.ErrPruned
	}
	return client.Status{Receipt: n.useOf(signer.Member, ref)}, nil
}

func (n *network) ReadOpenTrades(_ context.Context, signer instruction.Signer, filter client.TradeFilter, each func(client.OpenTrades) error) error {
	open := client.OpenTrades{Height: uint64(len(n.blocks))}
	for _, trade := range n.ledger.OpenTrades(signer.Member) {
		if in := must.Get(instruction.DecodeBody(trade.Body)); !slices.Contains(n.unlisted, in.Ref) && (filter.Refs == nil || slices.Contains(filter.Refs, in.Ref)) {
			r := n.useOf(in.Sender(), in.Ref)
			listed := receipt.OpenInstruction{Instruction: in, Step: r.Outcome, Progress: r.Progress}
			if r.Order > 0 {
				before := n.blocks[r.Height-1].receipts[r.Order-1]
				listed.TakeSellersAmount(&receipt.OpenInstruction{Instruction: before.Instruction, Step: before.Outcome})
			}
			open.Trades = append(open.Trades, client.OpenTrade{Instruction: in, Step: trade.Step, Progress: r.Progress, SellersAmount: listed.SellersAmount})
		}
	}
	return each(open)
}

func (n *network) Statement(_ context.Context, signer instruction.Signer, _ uint64) (*receipt.Statement, error) {
	statement := &receipt.Statement{Member: signer.Member, Height: uint64(len(n.blocks)), Time: uint64(n.now.UnixMilli())}
	for _, holding := range n.ledger.Holdings(signer.Member) {
		statement.Positions = append(statement.Positions, receipt.Position{Account: holding.Account.ID, Asset: holding.Asset, Quantity: holding.Quantity})
	}
	return statement, nil
}

func (n *network) Admission(_ context.Context, _ instruction.Signer, member uint64) (*receipt.Receipt, error) {
	return n.admission(func(in *instruction.Instruction) bool { return in.Kind == instruction.Admit && in.Subject == member })
}

func (n *network) AdmissionOfBIC(_ context.Context, _ instruction.Signer, bic string) (*receipt.Receipt, error) {
	return n.admission(func(in *instruction.Instruction) bool { return in.BIC == bic })
}

func (n *network) admission(fits func(*instruction.Instruction) bool) (*receipt.Receipt, error) {
	if r := n.newest(fits); r != nil {
		return r, nil
	}
	return nil, client.ErrNotAdmitted
}

func (n *network) Users(context.Context, instruction.Signer) (client.Users, error) {
	return client.Users{Users: n.users}, nil
}

func (n *network) Calendar(context.Context) (genesis.Calendar, error) {
	if n.calendarIsDown {
		return genesis.Calendar{}, errDown
	}
	var changes []genesis.CutOffChange
	if r := n.newest(func(in *instruction.Instruction) bool { return in.Kind == instruction.SetCutOffs }); r != nil {
		changes = append(changes, genesis.CutOffChange{Date: r.Instruction.Date, CutOffs: r.Instruction.CutOffs})
	}
	var added []instruction.Date
	if r := n.newest(func(in *instruction.Instruction) bool { return in.Kind == instruction.AddHoliday }); r != nil {
		added = append(added, r.Instruction.Date)
	}
	return n.file.Calendar().With(added).WithCutOffs(changes), nil
}

func (n *network) Restarts() []receipt.Restart { return slices.Clone(n.restarts) }
