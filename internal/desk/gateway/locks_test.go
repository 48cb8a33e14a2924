package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestALockedTradeIsReportedAndConfirmedOnlyOnceItIsDelivered(t *testing.T) {
	o := inMemory(t)
	const agent = 3
	ask := func(kind instruction.Kind, target string, secret *instruction.Secret) {
		o.offer(instruction.Instruction{Kind: kind, Ref: kind.String() + target, By: agent, Target: target, TargetSender: new(uint64(1)), Secret: secret})
		o.settle()
	}
	for _, ref := range []string{"PAID", "UNPAID"} {
		side := ledgertest.Locked(o.purchase(ref, 100), agent)
		side.Kind, side.Currency, side.Amount = instruction.DeliverFree, "", 0
		o.offer(side)
		side.Kind = instruction.ReceiveFree
		o.offer(side)
		o.settle()
		ask(instruction.StartPayment, ref, nil)
	}
	o.sendAndSettle("a", o.request(cancel, "PAID"))
	ask(instruction.Unlock, "UNPAID", &ledgertest.Secrets[1])
	o.now = midnight
	o.restart()
	o.settle()
	ask(instruction.Unlock, "PAID", &ledgertest.Secrets[0])
	const locking = "sese.028\nsese.024 Mtchd CDLR\nsese.024 Mtchd CDLR\n"
	o.expect(locking + locking + `sese.027.a OTHR
		sese.024 CANS
		semt.017 1000 900 100 100 100
		semt.017 0 100 100 100 100
		semt.002 900
		semt.002 100
		sese.025 100`)
	o.validate()
}

const intermediary = "<CshPties><Intrmy><Id><PrtryId><Id>3</Id><Issr>TDWR</Issr></PrtryId></Id></Intrmy></CshPties>"

// lockedSale is paid outside, with member 3 as the agent.
func (o *office) lockedSale(ref string, changes ...string) []byte {
	outside := []string{"APMT", "FREE", "<Pty2>.*</Pty2>", "", "<SttlmAmt>", intermediary + "$0"}
	return o.sale(ref, slices.Concat(outside, changes)...)
}

func TestAMessageInstructsALockOnceItsAgentGivesTheHashes(t *testing.T) {
	o := inMemory(t)
	purchase := ledgertest.Locked(o.purchase("P", 500), 3)
	purchase.Kind, purchase.Currency, purchase.Amount, purchase.Schedule.Matching.CommonRef = instruction.ReceiveFree, "", 0, "DEAL-77"
	purchase.Lock.Currency, purchase.Lock.Amount = "USD", 50125
	var isUp atomic.Bool
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var deals []instruction.Hash
		if json.NewDecoder(r.Body).Decode(&deals); !isUp.Load() || !slices.Equal(deals, []instruction.Hash{purchase.Deal()}) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		json.NewEncoder(w).Encode([]instruction.Hashes{purchase.Lock.Hashes})
	}))
	defer agent.Close()
	o.agentURLs = map[string]string{"3": agent.URL}
	o.restart()
	o.send("a", o.lockedSale("S"))
	o.send("b", o.sale("OTHER"))
	o.run(5)
	o.expect("sese.024.b CMIS")
	isUp.Store(true)
	o.settle()
	o.offerAndSettle(purchase)
	for _, secret := range []*instruction.Secret{nil, &ledgertest.Secrets[0]} {
		kind := map[bool]instruction.Kind{true: instruction.StartPayment, false: instruction.Unlock}[secret == nil]
		o.offerAndSettle(instruction.Instruction{Kind: kind, Ref: kind.String(), By: 3, Target: "S", TargetSender: new(uint64(1)), Secret: secret})
	}
	o.sendAndSettle("c", o.lockedSale("S"))
	o.expect(`sese.024.b CMIS
		sese.024.a CMIS
		sese.024.a Mtchd CDLR
		sese.024.a Mtchd CDLR
		sese.025.a 500
		sese.024.c REFE`)
	o.validate()
}

func TestALockThatCannotBeHonouredIsRejected(t *testing.T) {
	for code, all := range map[string][][]string{
		"CASH": {{"FREE", "APMT"}, {"<Id>3<", "<Id>2<"}, {"<Id>3<", "<Id>0<"}, {"<Intrmy>", "<Cdtr><Id><BICFI>BANKZZ22</BICFI></Id></Cdtr>$0"},
			{"Intrmy>(.*)</Intrmy", "DbtrAgt>$1</DbtrAgt"}, {"Intrmy>(.*)</Intrmy", "CdtrAgt>$1</CdtrAgt", "<SttlmAmt>.*</SttlmAmt>", ""}, // Bug 1425.
			{"<PrtlSttlmInd>", "<SttlmTxCond><Cd>DLWM</Cd></SttlmTxCond>$0"}},
		"IIND": {{"<CmonId>DEAL-77</CmonId>", ""}},
		"SAFE": {{"M002ZZ22", "M001ZZ22"}},
		"SETS": {{"NPAR", "PART"}},
		"DMON": {{"<SttlmAmt>.*</SttlmAmt>", ""}, {"CRDT", "DBIT"}},
	} {
		for _, change := range all {
			o := inMemory(t)
			o.agentURLs = map[string]string{"2": "unused", "3": "unused"}
			o.restart()
			o.sendAndSettle("a", o.lockedSale("S", change...))
			o.expect("sese.024.a " + code)
		}
	}
}

func TestATakeOverIsConfirmedToTheSuccessorAndToTheDefaulter(t *testing.T) {
	appoint := instruction.Instruction{Kind: instruction.Appoint, Subject: ledgertest.Supervisor}
	appoint.Role = instruction.Supervisor
	for defaulter, want := range map[uint64]string{2: "sese.024 Mtchd\nsese.025 70", 1: "sese.025 70"} {
		o, successor := inMemory(t), 3-defaulter
		from, to := instruction.Account{Member: defaulter, ID: "1"}, instruction.Account{Member: successor, ID: "NEW"}
		for _, in := range []instruction.Instruction{
			{Kind: instruction.Admit, Subject: ledgertest.Supervisor, Key: ledgertest.Key(ledgertest.Supervisor, 0)},
			appoint,
			{Kind: instruction.Suspend, Subject: defaulter},
		} {
			in.Ref = in.Kind.String()
			o.offer(in, 3)
			o.settle()
		}
		o.now = o.now.Add(time.Minute)
		o.offer(instruction.Instruction{Kind: instruction.MoveAccounts, Ref: "M", By: ledgertest.Supervisor, From: from, Subject: successor}, 0, 3)
		o.settle()
		o.offerAndSettle(instruction.Instruction{Kind: instruction.TakeOver, Ref: "T", By: successor, From: from, To: to, ISIN: bond, Quantity: 70})
		o.expect(want)
		o.validate()
	}
}

func TestAnAllegementOfALockNamesItsAgentAndAmount(t *testing.T) {
	o := inMemory(t)
	purchase := ledgertest.Locked(o.purchase("P", 500), 3)
	purchase.Kind, purchase.Currency, purchase.Amount = instruction.ReceiveFree, "", 0
	purchase.Lock.Currency, purchase.Lock.Amount = "EUR", 50125
	o.offerAndSettle(purchase)
	o.offer(instruction.Instruction{Kind: instruction.Admit, Ref: "A", Subject: 4, Key: ledgertest.Key(4, 0), BIC: "AGNTZZ22XXX"}, 3)
	o.settle()
	sale := purchase
	sale.Kind, sale.Ref, sale.From, sale.To = instruction.DeliverFree, "S", purchase.To, purchase.From
	sale.Lock = &instruction.Lock{Agent: 4, Currency: "JPY", Amount: 7, Hashes: purchase.Lock.Hashes}
	o.offerAndSettle(sale)
	o.expect("sese.028\nsese.028")
	for i, want := range []string{
		`<PrtryId><Id>3</Id><Issr>TDWR</Issr></PrtryId></Id></DbtrAgt></CshPties><SttlmAmt><AmtCcy="EUR">501.25</Amt><CdtDbtInd>DBIT<`,
		`<BICFI>AGNTZZ22XXX</BICFI></Id></DbtrAgt></CshPties><SttlmAmt><AmtCcy="JPY">7</Amt><CdtDbtInd>CRDT<`,
	} {
		if got := strings.Join(strings.Fields(string(o.received[i].data)), ""); !strings.Contains(got, want) || !strings.Contains(got, "<Pmt>FREE<") {
			t.Errorf("the allegement is not FREE with %s:\n%s", want, o.received[i].data)
		}
	}
	o.validate()
}

// Bug 1436. The second ordinary trade has to wait for the first, and so needs another try.
func TestAnAgentThatHangsHoldsUpOnlyItsOwnLocks(t *testing.T) {
	testkit.Slow(t)
	o, asked := inMemory(t), make(chan struct{})
	agent := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		asked <- struct{}{}
		<-t.Context().Done()
	}))
	t.Cleanup(agent.Close)
	o.agentURLs = map[string]string{"3": agent.URL}
	o.restart()
	o.gateway.start = func(work func()) { // Work is done at once, unless it hangs in the agent.
		done := make(chan struct{})
		go func() { work(); close(done) }()
		select {
		case <-done:
		case <-asked:
		}
	}
	for n := range 2 * turnSize {
		o.send(fmt.Sprintf("a%04d", n), o.lockedSale(fmt.Sprint("L-", n), "DEAL-77", fmt.Sprint("D-", n)))
	}
	o.send("b", o.sale("FIRST"))
	o.send("c", o.sale("SECOND", linked("AFTE", "FIRST")...))
	o.run(12)
	o.expect("sese.024.b CMIS\nsese.024.c CMIS")
	o.now = o.now.Add(2 * maxSilence)
	if trouble := o.gateway.readMessages(); trouble == nil {
		t.Error("the gateway is healthy")
	}
}

// Bug 1439.
func TestThePrincipalOfALockedBondIsAnnouncedWithItsTrade(t *testing.T) {
	o := inMemory(t)
	side := ledgertest.Locked(o.purchase("LOCKED", 100), 3)
	side.Currency, side.Amount, side.From, side.To = "", 0, side.To, side.From
	for _, side.Kind = range []instruction.Kind{instruction.DeliverFree, instruction.ReceiveFree} {
		o.offerAndSettle(side)
	}
	request := instruction.Instruction{Kind: instruction.StartPayment, Ref: "START", By: 3, Target: "LOCKED", TargetSender: new(uint64(2))}
	o.offerAndSettle(request)
	o.offer(instruction.Instruction{Kind: instruction.Repay, Ref: "P", From: side.To, ISIN: bond, Quantity: 100, Currency: "USD", Amount: 1_00}, 0, 3)
	o.settle()
	request.Kind, request.Ref, request.Secret = instruction.Unlock, "END", &ledgertest.Secrets[0]
	o.offerAndSettle(request)
	var said []byte
	for _, reply := range slices.Concat(o.received[len(o.received)-3:], o.cash[len(o.cash)-1:]) {
		said = append(said, reply.data...)
	}
	if lacking := messagetest.Lacks(said, "in favour of the receiver", "<SctiesSttlmTxId>LOCKED<", "<Cd>TRAN<", "<SubFmlyCd>REDM<"); lacking != "" {
		t.Errorf("no %s in\n%s", lacking, o.summary())
	}
	o.validate()
}

// Bug 1960.
func TestThePrincipalOfAReturnedLockIsConfirmedOnceToEachAccount(t *testing.T) {
	o := inMemory(t)
	side := ledgertest.Locked(o.purchase("LOCKED", 100), 3)
	side.Currency, side.Amount = "", 0
	for _, side.Kind = range []instruction.Kind{instruction.DeliverFree, instruction.ReceiveFree} {
		o.offerAndSettle(side)
	}
	o.offer(instruction.Instruction{Kind: instruction.Repay, Ref: "P", From: side.From, ISIN: bond, Quantity: 100, Currency: "USD", Amount: 1_00}, 0, 3)
	o.settle()
	before := len(o.received)
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Cancel, Ref: "END", By: 3, Target: "LOCKED", TargetSender: new(uint64(1))})
	var said []string
	for _, reply := range o.received[before:] {
		if found := regexp.MustCompile(`(?s)xsd:(sese\.032|sese\.025).*<CdtDbtInd>(\w+)<`).FindSubmatch(reply.data); found != nil {
			said = append(said, string(found[1])+" "+string(found[2]))
		}
	}
	if want := []string{"sese.032 CRDT", "sese.025 CRDT", "sese.032 DBIT", "sese.025 DBIT"}; !slices.Equal(said, want) {
		t.Errorf("it says %q, want %q, in\n%s", said, want, o.summary())
	}
	o.validate()
}

// Bug 1962.
func TestALocksPrincipalIsAnnouncedAsSuchBesideARepoAndAfterAReplay(t *testing.T) {
	for _, isReplayed := range []bool{false, true} {
		o := inMemory(t)
		repo := o.purchase("R", 500)
		repo.Kind, repo.Schedule.Partial, repo.Schedule.Repo = instruction.DVP, false, instruction.Repo{Due: midnight.AddDate(0, 0, 6).UnixMilli(), Amount: 501_30}
		o.offerAndSettle(repo)
		side := ledgertest.Locked(o.purchase("LOCKED", 100), 3)
		side.Currency, side.Amount = "", 0
		for _, side.Kind = range []instruction.Kind{instruction.DeliverFree, instruction.ReceiveFree} {
			o.offerAndSettle(side)
		}
		o.offer(instruction.Instruction{Kind: instruction.Repay, Ref: "P", From: side.From, ISIN: bond, Quantity: 100, Currency: "USD", Amount: 1_00}, 0, 3)
		if o.settle(); isReplayed {
			o.now, o.replayFrom = midnight.AddDate(0, 0, 4), must.Get(instruction.ParseDate("2027-01-05"))
			o.settle()
			o.loseState()
			o.settle()
		}
		before := len(o.received)
		o.offerAndSettle(instruction.Instruction{Kind: instruction.Cancel, Ref: "END", By: 3, Target: "LOCKED", TargetSender: new(uint64(1))})
		if said := fmt.Sprintf("%s", o.received[before:]); strings.Count(said, "repaid while they were locked") != 2 {
			t.Errorf("replayed: %t. It gives\n%s", isReplayed, o.summary())
		}
	}
}
