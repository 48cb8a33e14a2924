package iso20022

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// pageSize is how many holdings or postings one message of a statement has.
const pageSize = 500

// A Posting is one movement of a bond or of cash in one of the owner's accounts. It holds all that
// a statement says of it, so that it can be kept until the end of the day.
type Posting struct {
	Account string
	// SecuritiesAccount is the one for which cash moved, if that shares the cash of Account.
	SecuritiesAccount string `json:",omitzero"`
	// Asset keeps the name under which gateways have saved it.
	Asset string `json:"ISIN"`
	// Quantity is negative for what leaves the account.
	Quantity int64
	// Securities and Amount are what its outcome moved of both, or was paid on.
	Securities   uint64 `json:",omitzero"`
	Amount       uint64
	Counterparty uint64 `json:",omitzero"`
	// ID is the movement's, as in package statement, and Outcome its outcome's number in the owner's history.
	ID      string `json:",omitzero"`
	Outcome uint64 `json:",omitzero"`
	Height  uint64
	Time    int64
	// Body is the instruction's body, as AppendBody encodes it.
	Body []byte
	// Closing says that it is of a repo's closing leg.
	Closing bool `json:",omitzero"`
	// TransactionType and CommonReference come from the message that gave rise to the instruction, if that message had
	// them.
	TransactionType, CommonReference string `json:",omitzero"`
}

// IsCash reports whether a posting is of cash, and not of a bond.
func (p *Posting) IsCash() bool { return isCurrency(p.Asset) }

func isCurrency(asset string) bool { return instruction.CheckCurrency(asset) == nil }
func isBond(asset string) bool     { return !isCurrency(asset) }

// Postings returns what an outcome did to the owner's accounts.
func (d *Desk) Postings(o receipt.FeedOutcome, source *Message) (postings []Posting) {
	movements, _ := statement.Describe(o, d.Owner.Member, d.Network.Calendar())
	securities := o.Moved().Quantity
	if o.Instruction.Kind == instruction.Interest { // Its entry names the holding that it is paid for.
		securities = o.Instruction.Quantity
	}
	for _, moved := range movements {
		postings = append(postings, Posting{
			Account: moved.Account, SecuritiesAccount: moved.SecuritiesAccount, Asset: moved.Asset, Quantity: moved.Quantity, Securities: securities, Amount: o.Moved().Amount,
			Counterparty: moved.Counterparty, ID: moved.ID.String(), Outcome: o.Number, Height: o.Height, Time: int64(o.AsOf()), Body: o.Instruction.AppendBody(nil), Closing: o.Progress.Closing,
			TransactionType: transactionType.first(source.body.at("SttlmParams"), false).textAt("Cd"),
			CommonReference: group("", commonReference.first(source.body.at("SttlmTpAndAddtlParams"), false)).textAt("CmonId"),
		})
	}
	return postings
}

// A Period is what a statement is drawn from.
type Period struct {
	// ID tells the statement from the owner's others.
	ID string
	// From and To are times in Unix milliseconds, and Postings are all that were made between them.
	From, To int64
	Postings []Posting
	// Positions are the owner's positions at To or at some later time. Later are the postings between To and that time.
	Positions []receipt.Position
	Later     []Posting
	// Skips, unless it is nil, is told the size of each page in turn, and says whether to leave it out.
	Skips func(entries int) bool
}

func (p *Period) skips(entries int) bool { return p.Skips != nil && p.Skips(entries) }

// Shows reports whether an account has a position or a posting, or with no name, whether any has.
func (p *Period) Shows(account string) bool {
	return slices.ContainsFunc(p.Positions, func(held receipt.Position) bool { return account == "" || held.Account == account }) ||
		slices.ContainsFunc(p.Postings, func(made Posting) bool { return account == "" || made.Account == account })
}

type holding struct{ account, asset string }

// closingBalances returns what was held of some assets at the period's end.
func (p *Period) closingBalances(isWanted func(asset string) bool) map[holding]int64 {
	balances := map[holding]int64{}
	for _, position := range p.Positions {
		balances[holding{position.Account, position.Asset}] = int64(position.Quantity)
	}
	for _, posting := range p.Later {
		balances[holding{posting.Account, posting.Asset}] -= posting.Quantity
	}
	maps.DeleteFunc(balances, func(held holding, quantity int64) bool { return quantity == 0 || !isWanted(held.asset) })
	return balances
}

// A report is a statement of one account.
type report struct {
	*Desk
	*Period
	// query is the message that asked for the statement, or the zero Message for a statement at the end of a day.
	query    *Message
	account  string
	closing  map[string]int64 // by ISIN
	postings []Posting
}

// Statements answers a query with one statement for each account that it asks about. If it asks about all accounts,
// those with bonds or postings get a statement, or failing any, those with cash. The source is the zero Message at the end of a day.
func (d *Desk) Statements(query Query, source *Message, period *Period) []Reply {
	return writeAll(d.PlanStatements(query, source, period))
}

// A Planned is one account's statement. It makes its pages when it is called, and may be called again.
type Planned func() []Reply

func writeAll(plan []Planned) (replies []Reply) {
	for _, write := range plan {
		replies = append(replies, write()...)
	}
	return replies
}

// PlanStatements is Statements for a caller that writes a few at a time.
func (d *Desk) PlanStatements(query Query, source *Message, period *Period) (plan []Planned) {
	reports := map[string]*report{}
	of := func(account string) *report {
		if reports[account] == nil {
			reports[account] = &report{Desk: d, Period: period, query: source, account: account, closing: map[string]int64{}}
		}
		return reports[account]
	}
	for held, quantity := range period.closingBalances(isBond) {
		of(held.account).closing[held.asset] = quantity
	}
	for _, posting := range period.Postings {
		if !posting.IsCash() {
			of(posting.Account).postings = append(of(posting.Account).postings, posting)
		}
	}
	if len(reports) == 0 && source.Kind != "" {
		for _, position := range period.Positions {
			of(position.Account)
		}
		for _, posting := range period.Postings {
			of(posting.Account)
		}
	}
	accounts := slices.Sorted(maps.Keys(reports))
	if query.Account != "" {
		accounts = []string{query.Account}
	}
	for _, account := range accounts {
		if query.Report == HoldingsReport {
			plan = append(plan, of(account).holdings)
		} else {
			plan = append(plan, of(account).movements)
		}
	}
	return plan
}

// pages cuts a list into pages. An empty list gives one empty page.
func pages[T any](all []T) [][]T {
	if len(all) == 0 {
		return [][]T{nil}
	}
	return slices.Collect(slices.Chunk(all, pageSize))
}

func (r *report) page(kind Kind, index, count int, period *element, entries []*element) Reply {
	asked := r.query.Kind != ""
	return Reply{Kind: kind, cause: r.query, body: join(list(
		group("Pgntn", leaf("PgNb", strconv.Itoa(index+1)), leaf("LastPgInd", strconv.FormatBool(index+1 == count))),
		group("StmtGnlDtls", when(asked, leaf("QryRef", referenceOrNone(r.query.ID()))), leaf("StmtId", r.Period.ID), period,
			leaf("Frqcy/Cd", pick(asked, "ADHO", "DAIL")), leaf("UpdTp/Cd", "COMP"), leaf("StmtBsis/Cd", "SETT"),
			leaf("ActvtyInd", strconv.FormatBool(len(entries) > 0)), leaf("SubAcctInd", "false")),
		group("AcctOwnr", r.Owner.id()), when(kind == HoldingsReport, leaf("AcctSvcr/Id/AnyBIC", r.Network.BIC)),
		safekeeping(r.account)), entries)}
}

func (r *report) holdings() (replies []Reply) {
	all := pages(slices.Sorted(maps.Keys(r.closing)))
	for index, bonds := range all {
		if r.skips(len(bonds)) {
			continue
		}
		var entries []*element
		for _, isin := range bonds {
			entries = append(entries, group("BalForAcct", leaf("FinInstrmId/ISIN", isin), r.balance("AggtBal", "Qty/Qty/Qty", isin, r.closing[isin])))
		}
		replies = append(replies, r.page(HoldingsReport, index, len(all), group("StmtDtTm", r.moment(time.UnixMilli(r.To))), entries))
	}
	return replies
}

// balance returns the element for a balance. A balance can be negative (SHOR) only where a page breaks off in the
// middle of a set of trades that were netted.
func (r *report) balance(name, path, isin string, quantity int64) *element {
	units := uint64(max(quantity, -quantity))
	size := r.quantityAt(path, isin, units)
	if units > instruction.MaxQuantity { // Several issues can add up to more than FaceAmt's 18 digits.
		size = leaf(path+"/DgtlTknUnit", strconv.FormatUint(units, 10))
	}
	return group(name, leaf("ShrtLngInd", pick(quantity < 0, "SHOR", "LONG")), size)
}

// movements returns the pages of a statement of postings. It works each opening balance back from the closing one. A
// bond whose postings run over a page has an intermediary balance where they break off.
func (r *report) movements() (replies []Reply) {
	slices.SortStableFunc(r.postings, func(a, b Posting) int { return cmp.Compare(a.Asset, b.Asset) })
	running, unlisted, opened := maps.Clone(r.closing), map[string]int{}, map[string]bool{}
	for _, posting := range r.postings {
		running[posting.Asset] -= posting.Quantity
		unlisted[posting.Asset]++
	}
	book := func(p Posting) {
		running[p.Asset], unlisted[p.Asset], opened[p.Asset] = running[p.Asset]+p.Quantity, unlisted[p.Asset]-1, true
	}
	all := pages(r.postings)
	for index, rest := range all {
		if r.skips(len(rest)) {
			for _, posting := range rest {
				book(posting)
			}
			continue
		}
		var entries []*element
		for len(rest) > 0 {
			isin, transactions := rest[0].Asset, list()
			opening := r.balance("OpngBal", pick(opened[isin], "OpngBal/Intrmy/Qty", "OpngBal/Frst/Qty"), isin, running[isin])
			for ; len(rest) > 0 && rest[0].Asset == isin; rest = rest[1:] {
				transactions = append(transactions, r.transaction(rest[0]))
				book(rest[0])
			}
			closing := r.balance("ClsgBal", pick(unlisted[isin] > 0, "ClsgBal/Intrmy/Qty", "ClsgBal/Fnl/Qty"), isin, running[isin])
			entries = append(entries, group("FinInstrmDtls", join(list(leaf("FinInstrmId/ISIN", isin), opening, closing), transactions)...))
		}
		replies = append(replies, r.page(PostingReport, index, len(all), r.span(), entries))
	}
	return replies
}

func (r *report) span() *element {
	if r.Network.Settlement.DayLength != 0 {
		return group("StmtPrd/FrDtToDt", leaf("FrDt", r.dateAt(r.From).String()), leaf("ToDt", r.dateAt(r.To).String()))
	}
	return group("StmtPrd/FrDtTmToDtTm", leaf("FrDtTm", dateTime(time.UnixMilli(r.From))), leaf("ToDtTm", dateTime(time.UnixMilli(r.To))))
}

// transaction returns the element for one posting. It shows an issue or a redemption as a corporate action, which has
// no chains of parties.
func (r *report) transaction(p Posting) *element {
	in, _ := instruction.DecodeBody(p.Body) // Can't fail: Postings encoded it.
	t := &trade{Desk: r.Desk, in: &in, source: new(Message), receives: p.Quantity > 0}
	ref, isTrade := t.ownRef(), in.Kind.IsTrade() || in.Kind == instruction.TakeOver
	t.in = &statement.AsLeg(&receipt.Receipt{Instruction: in, Progress: instruction.Progress{Closing: p.Closing}}).Instruction
	return group("Tx", ref, leaf("CmonId", p.CommonReference), group("TxDtls", join(
		list(leaf("TxActvty/Cd", pick(isTrade, "SETT", "CORP")), leaf("SttlmTxOrCorpActnEvtTp/SctiesTxTp/Cd", p.TransactionType)),
		t.direction(),
		list(r.quantityAt("PstngQty/Qty", p.Asset, uint64(max(p.Quantity, -p.Quantity))),
			when(in.Amount > 0, group("PstngAmt", t.cash(p.Amount), leaf("CdtDbt", cashDirection(t.receives)))),
			t.tradeDate(), group("FctvSttlmDt", r.moment(time.UnixMilli(p.Time))), t.settlementDate(p.Time),
			when(isTrade, t.chain(deliverers)), when(isTrade, t.chain(receivers))))...))
}
