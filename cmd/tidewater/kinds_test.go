package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Random instructions go through the real ledger. Whatever a desk is then told has moved must be the change of its positions.
func TestWhatDesksAreToldHasMovedIsTheChangeOfPositions(t *testing.T) {
	testkit.Slow(t)
	validators, seen := chaintest.New(t, []uint64{1}).Genesis.Validators, map[any]bool{}
	for seed := uint64(0); seed < 48 && !t.Failed(); seed++ {
		newShownDay(t, seed, validators, seen).play()
	}
	wanted := []any{"a closing leg", "a lock", "a part", "interest in shared cash", "a closed-out sweep", "a repayment of the issuer's own"}
	for _, kind := range instruction.Kinds() {
		if effect := kind.Effect(); effect.Bonds.Moves() || effect.Cash.Moves() {
			wanted = append(wanted, kind)
		}
	}
	for _, what := range wanted {
		if !seen[what] && !t.Failed() {
			t.Errorf("nothing has moved by %v", what)
		}
	}
}

type shownPosition struct {
	instruction.Account
	asset string
}

type shownDay struct {
	*testing.T
	seed     uint64
	seen     map[any]bool
	file     *genesis.File
	ledger   *ledger.Ledger
	source   *ledgertest.Source
	currency string
	decimals int
	// booked is what the members' statements add up to. unsupplied is what their issuers' have yet to account for, by asset.
	booked     map[shownPosition]int64
	unsupplied map[string]int64
	// hasMoved has the instructions under which anything has moved for good.
	hasMoved map[instruction.RefKey]bool
	// paying counts the payouts whose cash is in no account.
	paying int
}

func newShownDay(t *testing.T, seed uint64, validators []genesis.Validator, seen map[any]bool) *shownDay {
	d := &shownDay{T: t, seed: seed, seen: seen, source: ledgertest.NewSource(seed), currency: []string{"JPY", "USD", "KWD"}[seed%3], decimals: []int{0, 2, 3}[seed%3],
		booked: map[shownPosition]int64{}, unsupplied: map[string]int64{}, hasMoved: map[instruction.RefKey]bool{}}
	d.source.Schedules, d.source.Payouts, d.source.Collateral, d.source.Locks, d.source.Oversight = true, seed%4 > 0, true, true, true
	d.file = &genesis.File{Time: 1_800_000_000_000, Validators: validators, Parameters: genesis.DefaultParameters(),
		Settlement: genesis.Settlement{DayLength: ledgertest.Settlement.DayLength, DvPCutOff: 18 * 60}}
	if seed%8 == 7 {
		d.file.Version = 4
	}
	ledgertest.Found(d.file)
	var accounts []ledger.Account
	var holdings []ledger.Holding
	ledgertest.Holdings(func(account instruction.Account, asset string, _ uint64) {
		asset = strings.ReplaceAll(asset, "USD", d.currency)
		holdings, d.booked[shownPosition{account, asset}] = append(holdings, ledger.Holding{Account: account, Asset: asset, Quantity: 2000}), 2000
		if asset == d.currency {
			accounts = append(accounts, ledger.Account{Account: account, Unsolicited: true})
		}
	})
	var opening bytes.Buffer
	d.file.Opening = must.Get(ledger.WriteOpening(&opening, holdings, accounts...))
	d.ledger = must.Get(ledger.Open(d.file, &opening, int64(opening.Len())))
	return d
}

// rare returns the instructions that the source draws too seldom, or never.
func (d *shownDay) rare(height int, now int64) []instruction.Instruction {
	account := func(member uint64, id string) instruction.Account { return instruction.Account{Member: member, ID: id} }
	bond := ledgertest.Bonds[0]
	return map[int][]instruction.Instruction{
		0: {{Kind: instruction.Assign, Subject: 1, Governance: instruction.Governance{Asset: bond}},
			{Kind: instruction.Register, By: 1, Governance: instruction.Governance{Asset: bond},
				BondTerms: &instruction.BondTerms{Currency: "USD", Minimum: 1, Multiple: 1, FaceDecimals: uint8(d.seed % 2 * 2)}},
			{Kind: instruction.ShareCash, From: account(0, "7"), To: account(0, "1")},
			{Kind: instruction.Sweep, From: account(77, "7"), To: account(2, instruction.Withdrawals), Currency: "USD", Amount: 1500},
			{Kind: instruction.AskWithdrawal, From: account(0, "0"), To: account(2, instruction.Withdrawals), Currency: "USD", Amount: 1234},
			{Kind: instruction.Pledge, From: account(0, "0"), To: account(0, "0").PledgedTo(3), Subject: 3, ISIN: bond, Quantity: 5},
			{Kind: instruction.EndPledge, By: 3, From: account(0, "0").PledgedTo(3), To: account(3, "0"), ISIN: bond, Quantity: 2},
			{Kind: instruction.DVP, From: account(0, "1"), To: account(3, "7"), ISIN: bond, Quantity: 2500, Currency: "USD", Amount: 1000,
				Schedule: instruction.Schedule{Wait: true, Partial: true, GiveUp: now + 5000}},
			{Kind: instruction.DVP, From: account(1, "0"), To: account(3, "1"), ISIN: bond, Quantity: 300, Currency: "USD", Amount: 10,
				Schedule: instruction.Schedule{Repo: instruction.Repo{Due: now + 2000, Amount: 11}}},
			{Kind: instruction.Coupon, From: account(1, "7"), ISIN: bond, Quantity: 100, Currency: "USD", Amount: 1}},
		12: {{Kind: instruction.Suspend, Subject: 77}, {Kind: instruction.CloseOut, By: ledgertest.Supervisor, Subject: 77}},
		30: {{Kind: instruction.Repay, From: account(1, "1"), ISIN: ledgertest.Bonds[1], Quantity: 1000, Currency: "USD", Amount: 7}},
	}[height]
}

func (d *shownDay) play() {
	now := int64(d.file.Time)
	for height := range 40 {
		var bodies [][]byte
		for i, in := range d.rare(height, now) {
			in.Ref, in.Expiry = fmt.Sprint("rare-", height, "-", i), now
			operators := []uint64{0, 3}
			if in.Sender() == 0 {
				operators = operators[1:]
			}
			bodies = append(bodies, ledgertest.Body(in, nil, operators...))
		}
		bodies = append(bodies, slices.DeleteFunc(d.source.Block(60, now, nil), func(body []byte) bool {
			in, err := instruction.DecodeBody(body)
			return err != nil || in.Key != instruction.Key{} && in.Kind != instruction.Admit // Other keys would end the trading.
		})...)
		for i, body := range bodies {
			bodies[i] = ledgertest.SignedTogether(bytes.ReplaceAll(body, []byte("USD"), []byte(d.currency)), now)
		}
		for _, leaf := range d.ledger.Apply(ledger.Block{Time: now, Bodies: bodies}).Leaves {
			d.check(&receipt.Receipt{Block: &receipt.Block{Time: uint64(now)}, Instruction: must.Get(instruction.DecodeBody(leaf.Body)), Outcome: leaf.Outcome, Progress: leaf.Said()})
		}
		d.ledger.Commit()
		d.checkBooks()
		now += 100 * d.source.Int64N(8)
	}
}

func (d *shownDay) fail(r *receipt.Receipt, format string, arguments ...any) {
	d.Helper()
	d.Errorf("seed %d: %s, for %v", d.seed, fmt.Sprintf(format, arguments...), r.Fields())
}

func (d *shownDay) check(r *receipt.Receipt) {
	in, changes := &r.Instruction, map[shownPosition]int64{}
	for _, member := range ledgertest.Members {
		moved, supplied := statement.Describe(receipt.FeedOutcome{Receipt: r}, member, d.file.Calendar())
		for _, m := range moved {
			position := shownPosition{instruction.Account{Member: member, ID: m.Account}, m.Asset}
			changes[position] += m.Quantity
			d.booked[position] += m.Quantity
			if isOwnSupply := member == in.Sender() && in.Kind.HasFrom() != in.Kind.HasTo() && m.Asset == cmp.Or(in.ISIN, in.Currency); !isOwnSupply {
				d.unsupplied[m.Asset] += m.Quantity
			}
		}
		for _, m := range supplied {
			d.unsupplied[m.Asset] -= m.Quantity
		}
		if slices.ContainsFunc(moved, func(m statement.Movement) bool { return m.Sender != in.Sender() }) {
			d.fail(r, "a row has another sender: %v", moved)
		}
		d.checkMoved(r, moved)
	}
	if shape := fmt.Sprint(in.Kind, r.Outcome, d.currency, in.Currency, in.Lock != nil, r.Progress.Closing, r.Progress.ToCash != "", d.file.Version); !d.seen[shape] {
		d.seen[shape] = true
		d.checkPrinted(r, fieldsForPeople(r), "")
		d.checkPrinted(r, asFirstUse(r), firstUsePrefix)
		if row := describeTrade(&client.OpenTrade{Instruction: *in, Progress: r.Progress}, nil, d.file.Calendar()); row["sender"] != fmt.Sprint(in.Sender()) {
			d.fail(r, "it is listed under the sender %s", row["sender"])
		}
	}
	if saysMore := r.Progress.Moved.Quantity != 0; in.Kind == instruction.Interest && r.Progress.ToCash != "" && saysMore != (d.file.Version == 4) {
		d.fail(r, "only up to version 4 is the holding in the progress")
	}
	d.checkTotals(r, changes)
	d.checkEnding(r, len(changes) > 0)
}

// checkMoved compares what the receipt says with a member's rows, which checkBooks compares with the positions.
func (d *shownDay) checkMoved(r *receipt.Receipt, rows []statement.Movement) {
	if len(rows) == 0 || r.Outcome == instruction.Locked || r.Outcome == instruction.Returned { // Those only set bonds aside.
		return
	}
	var want instruction.Movement
	for _, m := range rows {
		if size := uint64(max(m.Quantity, -m.Quantity)); instruction.IsCurrency(m.Asset) {
			want.Amount = size
		} else {
			want.Quantity = size
		}
	}
	if r.Moved() != want {
		d.fail(r, "it says that %v has moved, and not %v", r.Moved(), want)
	}
}

// checkPrinted requires each amount in its currency's decimals, and nothing as moved that has not.
func (d *shownDay) checkPrinted(r *receipt.Receipt, fields []receipt.Field, prefix string) {
	var output strings.Builder
	must.Succeed(d.T, printFields(&output, fields))
	printed, in := map[string]string{}, &r.Instruction
	for line := range strings.Lines(output.String()) {
		name, value, _ := strings.Cut(line, " ")
		printed[strings.TrimPrefix(name, prefix)] = strings.TrimSpace(value)
	}
	for name, value := range asObject(r.Fields()) {
		decimals := d.decimals
		if name != "outside_amount" && cmp.Or(in.Currency, in.Asset) == "EUR" {
			decimals = 2
		}
		units, _ := strconv.ParseUint(value, 10, 64)
		if want := instruction.FormatDecimal(units, decimals); strings.HasSuffix(name, "amount") && printed[name] != want {
			d.fail(r, "%s%s is printed as %s, and not %s", prefix, name, printed[name], want)
		}
	}
	if text, has := printed["moved_quantity"]; has && text != fmt.Sprint(r.Moved().Quantity) {
		d.fail(r, "%s bonds are printed as moved", text)
	}
}

// checkTotals compares the totals of a file of one line with what that did to its sender, if it has settled at once and in full.
func (d *shownDay) checkTotals(r *receipt.Receipt, changes map[shownPosition]int64) {
	in := &r.Instruction
	if !bulk.Takes(in.Kind) || in.Kind.IsUnsigned() || r.Outcome != instruction.Settled {
		return
	}
	sums := totalsOf([]bulk.Line{{Instruction: *in}})
	units := func(sum *big.Int) int64 { return cmp.Or(sum, new(big.Int)).Int64() }
	if l := in.Lock; l != nil && (units(sums.GivenOutside[l.Currency]) > 0 != in.Kind.Receives() || units(sums.GivenOutside[l.Currency])+units(sums.GotOutside[l.Currency]) != int64(l.Amount)) {
		d.fail(r, "the totals are %+v", sums)
	}
	if !in.Kind.HasFrom() || !in.Kind.HasTo() || in.Kind.OneSided() && in.From.Member == in.To.Member || r.Progress.Closing || r.Moved() != (instruction.Movement{Quantity: in.Quantity, Amount: in.Amount}) {
		return
	}
	for _, asset := range []string{in.ISIN, in.Currency} {
		var gained int64
		for position, change := range changes {
			if position.Member == in.Sender() && position.asset == asset {
				gained += change
			}
		}
		if units(sums.Got[asset])-units(sums.Given[asset]) != gained {
			d.fail(r, "the totals are %+v, and its sender has gained %d of %s", sums, gained, asset)
		}
	}
}

// checkEnding requires that submit counts as refused only what has moved nothing.
func (d *shownDay) checkEnding(r *receipt.Receipt, hasRows bool) {
	in := &r.Instruction
	if r.Outcome == instruction.Paying {
		d.paying++
	} else if in.Kind.IsPayout() && r.Outcome == instruction.Settled {
		d.paying--
	}
	var counts tally
	if counts.noteReceipt(new(lineOutcome), r); counts.Refused > 0 && d.hasMoved[in.RefKey()] && r.Outcome != instruction.RefUsed {
		d.fail(r, "it is counted as refused, though it has moved something")
	}
	d.seen["a closed-out sweep"] = d.seen["a closed-out sweep"] || in.Kind == instruction.Sweep && r.Outcome == instruction.ClosedOut && d.hasMoved[in.RefKey()]
	if !hasRows || r.Moved() == (instruction.Movement{}) {
		return
	}
	d.hasMoved[in.RefKey()] = !in.Kind.IsUnsigned()
	for what, is := range map[any]bool{in.Kind: true, "a closing leg": r.Progress.Closing && in.Kind == instruction.DVP, "a lock": in.Lock != nil, "a part": r.Outcome == instruction.PartlySettled,
		"interest in shared cash": in.Kind == instruction.Interest && r.Progress.ToCash != "", "a repayment of the issuer's own": in.Kind == instruction.Principal && in.To.Member == in.By} {
		d.seen[what] = d.seen[what] || is
	}
}

func (d *shownDay) checkBooks() {
	held := map[shownPosition]int64{}
	for _, member := range ledgertest.Members {
		_, holdings := d.ledger.Positions(member)
		for _, h := range holdings {
			held[shownPosition{h.Account, h.Asset}] = int64(h.Quantity)
		}
	}
	for _, position := range slices.Concat(slices.Collect(maps.Keys(held)), slices.Collect(maps.Keys(d.booked))) {
		if held[position] != d.booked[position] {
			d.Fatalf("seed %d: the rows of %v add up to %d, and it holds %d", d.seed, position, d.booked[position], held[position])
		}
	}
	for asset, missing := range d.unsupplied {
		if missing != 0 && d.paying == 0 {
			d.Fatalf("seed %d: the rows of the issuers and agents miss %d of %s", d.seed, missing, asset)
		}
	}
}
