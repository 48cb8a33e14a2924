package iso20022

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var (
	update        = flag.Bool("update", false, "write the documented replies afresh")
	settlementDay = time.Date(2026, 12, 31, 9, 0, 0, 0, time.UTC)
)

func encode(reply Reply) []byte { return deskOf(1).Encode(reply, "K7Q2ZD000001", settlementDay) }

func receiptOf(in instruction.Instruction, outcome instruction.Outcome, progress instruction.Progress) *receipt.Receipt {
	in.Expiry = 1
	if !in.Kind.IsProceeds() {
		in.Signatures = []instruction.Signature{{Member: in.Sender()}}
	}
	return &receipt.Receipt{Block: &receipt.Block{Height: 4200, Time: uint64(settlementDay.UnixMilli())}, Instruction: in, Outcome: outcome, Progress: progress}
}

func settledOutcome(in instruction.Instruction) receipt.FeedOutcome {
	return receipt.FeedOutcome{Number: 7, Receipt: receiptOf(in, instruction.Settled, instruction.Progress{})}
}

// everyReplyTo returns the rejection of a message, and if it is accepted, a reply of each other kind.
func everyReplyTo(data []byte) (files [][]byte) {
	d := deskOf(1)
	m, in, faults := read(d, data)
	replies := []Reply{m.Reject(0, append(faults, Fault{"OTHR", "A reason."}))}
	switch {
	case faults != nil:
	case m.Kind == SettlementInstruction:
		settled := receiptOf(in, instruction.Settled, instruction.Progress{})
		replies = append(d.Report(settled, m, Background{}), d.Statements(Query{Report: PostingReport}, new(Message), &Period{Postings: d.Postings(settledOutcome(in), m)})...)
		replies = append(replies, d.NotifyCash(d.Postings(settledOutcome(in), m), m)...)
	case m.Kind == StatementQuery:
		if query, faults, _ := d.ReadQuery(m); faults == nil {
			replies = d.Statements(query, m, &Period{})
		}
	default:
		replies = append(replies, m.Answer(0, instruction.Settled, Standing{}))
	}
	for _, reply := range replies {
		files = append(files, encode(reply))
	}
	return files
}

func TestTheDocumentedRepliesAreThoseThatAreWritten(t *testing.T) {
	seller, buyer := deskOf(1), deskOf(2)
	m, in, _ := read(seller, messagetest.Example(t, sale))
	unmatched, settled := receiptOf(in, instruction.Unmatched, instruction.Progress{}), receiptOf(in, instruction.Settled, instruction.Progress{})
	period := &Period{From: settlementDay.Add(-9 * time.Hour).UnixMilli(), To: settlementDay.Add(15*time.Hour).UnixMilli() - 1, ID: "2026-12-31",
		Positions: []receipt.Position{{Account: "1", Asset: bond, Quantity: 9500}, {Account: "1", Asset: "USD", Quantity: 50125}}, Postings: seller.Postings(settledOutcome(in), m)}
	mistake, _, faults := read(seller, messagetest.Example(t, sale, "M002ZZ22XXX", "STRGZZ22XXX"))
	var all [][]byte
	for name, got := range map[string][]byte{
		"unmatched.sese.024.xml":  encode(seller.Report(unmatched, m, Background{})[0]),
		"rejected.sese.024.xml":   encode(mistake.Reject(0, faults)),
		"settled.sese.025.xml":    encode(seller.Report(settled, m, Background{Previous: instruction.AwaitingDate})[0]),
		"allegement.sese.028.xml": encode(buyer.Allege(unmatched)),
		"holdings.semt.002.xml":   encode(seller.Statements(Query{Report: HoldingsReport}, new(Message), period)[0]),
		"credit.camt.054.xml":     encode(seller.NotifyCash(period.Postings, m)[0]),
		"cash.camt.053.xml":       encode(seller.CashStatements(period)[0]),
		"postings.semt.017.xml":   encode(seller.Statements(Query{Report: PostingReport}, new(Message), period)[0]),
	} {
		if *update {
			must.Do(os.WriteFile(messagetest.InRepository("docs/examples/"+name), got, 0o644))
		}
		all = append(all, got)
		if !bytes.Equal(got, messagetest.Example(t, name)) {
			t.Errorf("%s is out of date: run this test with -update, and read the change\n%s", name, got)
		}
	}
	messagetest.Validate(t, all...)
}

func TestACashBalanceOfOver18DigitsComesInParts(t *testing.T) {
	period := &Period{From: settlementDay.UnixMilli(), To: settlementDay.UnixMilli(), ID: "2026-12-31",
		Positions: []receipt.Position{{Account: "1", Asset: "USD", Quantity: 2*instruction.MaxQuantity + 5}}}
	file := encode(deskOf(1).CashStatements(period)[0])
	messagetest.Validate(t, file)
	for text, want := range map[string]int{">OPBD PART<": 3, ">CLBD PART<": 3, ">CLBD<": 0, ">9999999999999999.99<": 4, ">0.05<": 2} {
		if got := bytes.Count(file, []byte(text)); got != want {
			t.Errorf("it has %s %d times, not %d:\n%s", text, got, want, file)
		}
	}
}

func TestEachStatusHasISOsCodeFromEachSide(t *testing.T) {
	type progress = instruction.Progress
	part := progress{Moved: instruction.Movement{Quantity: 100, Amount: 10025}, Total: instruction.Movement{Quantity: 300, Amount: 30075}}
	rest := progress{Moved: instruction.Movement{Quantity: 200, Amount: 20050}, Total: instruction.Movement{Quantity: 500, Amount: 50125}}
	var all [][]byte
	for _, test := range []struct {
		outcome       instruction.Outcome
		progress      progress
		days          int64
		seller, buyer string
	}{
		{instruction.Unmatched, progress{}, -1, "<Umtchd>.*CMIS.*<Pdg>.*FUTU", "CMIS"},
		{instruction.AwaitingDate, progress{}, -1, "<Mtchd>.*<Pdg>.*FUTU", "FUTU"},
		{instruction.OnHold, progress{Held: instruction.FromSide}, 0, "<Pdg>.*PREA.*<Ind>true", "<Pdg>.*PRCY.*<Ind>false"},
		{instruction.AwaitingSecurities, progress{}, 0, "<Pdg>.*LACK", "<Pdg>.*CLAC"},
		{instruction.AwaitingCash, progress{}, 1, "<Flng>.*CMON", "<Flng>.*MONY"},
		{instruction.CancellationRequested, progress{Cancelling: instruction.ToSide}, 0, "<CxlReqd>", "<PdgCxl>.*CONF"},
		{instruction.PartlySettled, part, 0, "PAIN.*<SttldQty><Qty><FaceAmt>100<.*<PrevslySttldQty><FaceAmt>200<.*<RmngToBeSttldQty><FaceAmt>200<.*>100.25</Amt><CdtDbtInd>CRDT.*PART.*LACK",
			">100.25</Amt><CdtDbtInd>DBIT.*CLAC.*<SttlmQty><Qty><FaceAmt>200<"},
		{instruction.Settled, rest, 0, "PARC.*<SttldQty><Qty><FaceAmt>200<.*<SttldAmt><Amt Ccy=\"USD\">200.50", "RECE.*PARC"},
		{instruction.Cancelled, progress{}, 0, "<Canc>.*CANI", "CANI"},
		{instruction.Lapsed, progress{}, 90, "<Canc>.*CANS", "CANS"},
		{instruction.UnknownAccount, progress{}, 0, "<Rjctd>.*SAFE", "SAFE"},
		{instruction.MemberSuspended, progress{Total: part.Total}, 0, "<Canc>.*CANS.*suspended.*<SttlmQty><Qty><FaceAmt>200<", "CANS"},
	} {
		for member, side := range map[uint64][3]string{1: {sale, test.seller, "<RequestPayload><AppHdr.*sese.02[45].001"}, 2: {"receive.sese.023.xml", test.buyer, `\?><Document [^>]*\.002\.`}} {
			m, in, _ := read(deskOf(member), messagetest.Example(t, side[0]))
			r := receiptOf(in, test.outcome, test.progress)
			r.Time += uint64(test.days * 24 * time.Hour.Milliseconds())
			previous := instruction.OnHold
			if test.outcome == instruction.UnknownAccount || test.outcome == instruction.MemberSuspended {
				previous = 0
			}
			var written []byte
			for _, reply := range deskOf(member).Report(r, m, Background{Previous: previous}) {
				written, all = append(written, encode(reply)...), append(all, encode(reply))
			}
			if lacks := messagetest.Lacks(written, side[1], side[2]); lacks != "" {
				t.Errorf("%v: member %d has no %s in\n%s", test.outcome, member, lacks, written)
			}
		}
	}
	messagetest.Validate(t, all...)
}

func TestInformationIsReturned(t *testing.T) {
	replies := everyReplyTo(informative())
	if lacks := messagetest.Lacks(replies[1], "sese.025.002", "<CmonId>DEAL/77<", "<TradId>T1</TradId><TradId>T2<", "XLON", ">0.995<", "<NbOfDaysAcrd>90<",
		"CCPN", "EXAMPLE 3 PCT", "ZZ00BANK0001", "<Id>REPO<", "NOMC", "A Client", "PENSION-4", "THEIRS", "ECLR", "<AcrdIntrstAmt><Amt Ccy=\"USD\">3.75<", "BRKRZZ22"); lacks != "" {
		t.Errorf("there is no %s in\n%s", lacks, replies[1])
	}
}

var fieldText = regexp.MustCompile(`>[^<>]*[^<>\s][^<>]*<`)

// Nothing checks a message against a schema on its way in, so each field in turn is given texts that no schema allows.
func TestRepliesFitTheSchemasWhateverAMessageHolds(t *testing.T) {
	var replies [][]byte
	header := regexp.MustCompile(`(?s)<AppHdr.*</AppHdr>`).Find(messagetest.Example(t, sale))
	for _, message := range [][]byte{
		informative(), messagetest.Change(t, informative(), "023.002", "023.001"), messagetest.Example(t, "query.semt.021.xml"),
		messagetest.Example(t, "cancel.sese.020.xml", "<Document", string(header)+"$0"), messagetest.Example(t, "hold.sese.030.xml", "001.10", "002.09"),
	} {
		for _, at := range fieldText.FindAllIndex(message, -1) {
			for _, text := range []string{"", "/é_&lt;//", "99999999999999999", strings.Repeat("7", 400)} {
				replies = append(replies, everyReplyTo(slices.Concat(message[:at[0]+1], []byte(text), message[at[1]-1:]))...)
			}
		}
	}
	for _, test := range accepted {
		replies = append(replies, everyReplyTo(messagetest.Example(t, sale, test.changes...))...)
	}
	messagetest.Validate(t, replies...)
}

func TestRepliesFitTheSchemasWhicheverElementAMessageRepeats(t *testing.T) {
	var replies [][]byte
	opening := regexp.MustCompile(`<(\w+)[^<>/]*>`)
	for _, message := range [][]byte{informative(), messagetest.Example(t, "query.semt.021.xml"), messagetest.Example(t, "cancel.sese.020.xml"), messagetest.Example(t, "hold.sese.030.xml")} {
		for _, at := range opening.FindAllSubmatchIndex(message, -1) {
			closing := "</" + string(message[at[2]:at[3]]) + ">"
			end := at[0] + strings.Index(string(message[at[0]:]), closing) + len(closing)
			replies = append(replies, everyReplyTo(slices.Concat(message[:end], message[at[0]:]))...)
		}
	}
	messagetest.Validate(t, replies...)
}

// The request's own ending is "cancelled", which a reader could take for the trade's.
func TestAWithdrawnRequestToCancelIsDenied(t *testing.T) {
	m, _ := Parse(messagetest.Example(t, "cancel.sese.020.xml"))
	if reply := string(encode(m.Answer(0, instruction.Cancelled, Standing{Outcome: instruction.OnHold}))); !strings.Contains(reply, "<Dnd>") {
		t.Error(reply)
	}
}

func TestEveryOutcomeHasAReplyThatFitsTheSchemas(t *testing.T) {
	var replies [][]byte
	strange := termsOfSale()
	strange.Ref, strange.To.Member, strange.Schedule.Due = "\x00<\uffff>é", 4, instruction.MaxTime
	for _, outcome := range instruction.Outcomes() {
		r := receiptOf(strange, outcome, instruction.Progress{})
		for _, reply := range append(deskOf(1).Report(r, new(Message), Background{}), deskOf(4).Allege(r)) {
			withHeaders := deskOf(4)
			withHeaders.Headers = true
			replies = append(replies, withHeaders.Encode(reply, "1", settlementDay))
		}
		for _, request := range [][]byte{messagetest.Example(t, "cancel.sese.020.xml"), messagetest.Example(t, "cancel.sese.020.xml", "002.07", "001.07"),
			messagetest.Example(t, "hold.sese.030.xml"), messagetest.Example(t, "hold.sese.030.xml", "001.10", "002.09")} {
			m, _ := Parse(request)
			if outcome != instruction.CancellationRequested || m.Kind == CancellationRequest {
				replies = append(replies, encode(m.Answer(0, outcome, Standing{})), encode(m.Answer(0, instruction.NotOpen, Standing{Outcome: outcome})))
			}
		}
	}
	messagetest.Validate(t, replies...)
	t.Run("the check can fail", func(t *testing.T) {
		if messagetest.Complaints(t, messagetest.Example(t, "receive.sese.023.xml", "RECE", "TAKE")) == "" {
			t.Error("xmllint passes a bad message")
		}
	})
}

func TestALongStatementHasPagesWhoseBalancesJoin(t *testing.T) {
	period := &Period{Positions: []receipt.Position{{Account: "1", Asset: bond, Quantity: 7}}}
	for i := range pageSize + 1 {
		in := termsOfSale()
		in.Ref, in.Quantity = fmt.Sprint(i), 1
		period.Postings = append(period.Postings, deskOf(1).Postings(settledOutcome(in), new(Message))...)
	}
	replies := deskOf(1).Statements(Query{Report: PostingReport}, new(Message), period)
	first, last := encode(replies[0]), encode(replies[1])
	if lacks := messagetest.Lacks(first, "<LastPgInd>false", "<Frst><Qty><FaceAmt>508<", "<ClsgBal><Intrmy><Qty><FaceAmt>8<") +
		messagetest.Lacks(last, "<PgNb>2</PgNb><LastPgInd>true", "<OpngBal><Intrmy><Qty><FaceAmt>8<", "<Fnl><Qty><FaceAmt>7<"); lacks != "" {
		t.Errorf("there is no %s, and the last page is\n%s", lacks, last)
	}
	messagetest.Validate(t, first, last)
}

func TestAnIssueAndARepaymentArePostedAsCorporateActions(t *testing.T) {
	own, period := instruction.Account{Member: 1, ID: "1"}, new(Period)
	for _, in := range []instruction.Instruction{
		{Kind: instruction.Issue, Ref: "issue", By: 3, To: own, ISIN: bond, Quantity: 9},
		{Kind: instruction.Principal, Ref: "repay", By: 3, To: own, ISIN: bond, Quantity: 9, Currency: "USD", Amount: 900},
	} {
		period.Postings = append(period.Postings, deskOf(1).Postings(settledOutcome(in), new(Message))...)
	}
	report := encode(deskOf(1).Statements(Query{Report: PostingReport}, new(Message), period)[0])
	if lacks := messagetest.Lacks(report, "<Frst><Qty><FaceAmt>0<.*NONREF.*CORP.*RECE.*FREE.*CORP.*DELI.*APMT.*>9.00</Amt><CdtDbt>CRDT"); lacks != "" {
		t.Errorf("there is no %s in\n%s", lacks, report)
	}
	messagetest.Validate(t, report)
}

func TestAHoldOnATransferBetweenOwnAccountsIsTheOwnersOwn(t *testing.T) {
	m, in, _ := read(deskOf(2), messagetest.Example(t, "receive.sese.023.xml"))
	in.From.Member = in.To.Member
	for kind, held := range map[instruction.Kind]instruction.Sides{instruction.FOP: instruction.FromSide, instruction.DVP: instruction.BothSides} {
		in.Kind = kind
		written := string(encode(deskOf(2).Report(receiptOf(in, instruction.OnHold, instruction.Progress{Held: held}), m, Background{})[0]))
		if !strings.Contains(written, "PREA") || strings.Contains(written, "PRCY") {
			t.Errorf("%v:\n%s", kind, written)
		}
	}
}

func TestAShortageOfATransferBetweenOwnAccountsIsTheOwnersOwn(t *testing.T) {
	for member, example := range map[uint64]string{1: "deliver.sese.023.xml", 2: "receive.sese.023.xml"} {
		m, in, _ := read(deskOf(member), messagetest.Example(t, example))
		in.Kind, in.From.Member, in.To.Member = instruction.DVP, member, member
		for outcome, want := range map[instruction.Outcome]string{instruction.AwaitingSecurities: "LACK", instruction.AwaitingCash: "MONY"} {
			written := string(encode(deskOf(member).Report(receiptOf(in, outcome, instruction.Progress{}), m, Background{})[0]))
			if !strings.Contains(written, want) || strings.Contains(written, "other side") {
				t.Errorf("%s, %v:\n%s", example, outcome, written)
			}
		}
	}
}
