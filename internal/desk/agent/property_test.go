package agent

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var seeds = flag.Uint64("agent.seeds", 100, "how many random stories the agent's property plays")

// Whatever happens, a deal is paid at most once, as it was agreed. Its bonds are delivered only if it was paid, and returned only
// if it never can be. Once the owner has done what /health asks, no lock is left, and a payment without its delivery is named.
func TestEachDealIsPaidOnceAndItsBondsFollowTheMoney(t *testing.T) {
	testkit.Slow(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inOffice(t, seed, func(o *office) { (&randomStory{office: o, forgotten: map[*deal]bool{}}).play() })
		})
	}
}

type randomStory struct {
	*office
	// forgotten are the deals of which a lost log may have taken all knowledge.
	forgotten map[*deal]bool
}

// oddAnswers say nothing of whether the money moves.
var oddAnswers = []string{rejection("AM05"), rejection("AG09"), rejection("NOOR"), rejection("NARR"), "<TxSts>RJCT</TxSts>", "<TxSts>CANC</TxSts>", "<TxSts>PDNG</TxSts>", "",
	"<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Prtry>DUPLICATE</Prtry></Rsn></StsRsnInf>", `<TxSts>ACSC</TxSts><OrgnlTxRef><IntrBkSttlmAmt Ccy="JPY">999</IntrBkSttlmAmt></OrgnlTxRef>`,
	rejection("TM01"), rejection("DT01"), "<OrgnlEndToEndId>ANOTHER</OrgnlEndToEndId><TxSts>ACSC</TxSts>"}

func (s *randomStory) play() {
	s.byMessages = s.random.IntN(2) == 0
	s.start()
	s.wait(time.Second)
	s.sell()
	events := []struct {
		name   string
		weight int
		do     func()
	}{
		{"a sale", 6, func() { s.sell() }},
		{"a trade is sent again", 3, func() { d := s.any(); s.send(d, d.side.Ref) }},
		{"the same terms under another ref", 1, func() { d := s.any(); s.send(d, d.side.Ref+"-AGAIN") }},
		{"the bank takes orders", 4, s.takeOrders},
		{"the bank decides", 3, s.decideOrders},
		{"an odd answer", 3, func() { s.answer(s.any(), "-odd", oddAnswers[s.random.IntN(len(oddAnswers))]) }},
		{"a kill", 3, s.kill},
		{"a suspension begins or ends", 1, func() { s.locked(func() { s.bonds.isSuspended = !s.bonds.isSuspended }) }},
		{"the accounts are edited", 2, s.editAccounts},
		{"a restart of the bonds", 2, func() { s.restart(s.bonds) }},
		{"a restart of the cash", 1, func() { s.restart(s.cash) }},
		{"a backup", 2, s.backUp},
		{"a loss", 2, s.lose},
		{"the owner looks", 2, s.lookAfter},
		{"a payment is undone by a restore in place", 1, s.payAndRestoreInPlace},
		{"a payment is undone by a backup of the last release", 1, s.payAndRestoreLastRelease},
		{"an order is made again, and the first is then rejected", 2, s.orderAgain},
	}
	var draws []int
	for i, event := range events {
		for n := event.weight * min(s.random.IntN(4), 1); n > 0; n-- { // Each story leaves some kinds out.
			draws = append(draws, i)
		}
	}
	for range 30 {
		event := events[draws[s.random.IntN(len(draws))]]
		fmt.Fprintln(s, "---", event.name)
		if event.do(); s.random.IntN(4) > 0 {
			s.start()
		}
		s.wait(time.Duration(s.random.IntN(1500)) * time.Millisecond)
	}
	s.finish()
}

func (s *randomStory) any() *deal {
	return s.deals[max(s.random.IntN(len(s.deals)), s.random.IntN(len(s.deals)))]
}

func (s *randomStory) editAccounts() {
	s.kill()
	s.buyersBank, s.sellersAccount = []uint64{0, 20, 21, 22}[s.random.IntN(4)], 1+s.random.IntN(2)
	s.byMessages = s.byMessages != (s.random.IntN(4) == 0)
}

func (s *randomStory) restart(c *modelChain) {
	s.kill()
	s.wait(time.Second)
	s.locked(func() { c.restart(1 + c.height - s.random.Uint64N(min(c.height, 30)+1)) })
}

func (s *randomStory) backUp() {
	s.restore("agent.backup", "agent")
	if _, err := os.Stat(s.path("bank")); err == nil {
		s.restore("bank.backup", "bank")
	}
}

func (s *randomStory) lose() {
	s.kill()
	how := s.random.IntN(5)
	for _, d := range s.deals {
		s.forgotten[d] = s.forgotten[d] || how != 4
	}
	_, lacksBackup := os.Stat(s.path("agent.backup"))
	switch {
	case how == 0:
		s.loseAllBut(seedName)
	case how == 1:
		s.loseAllBut(seedName, progressName)
	case how < 4 && lacksBackup == nil:
		s.restore("agent", "agent.backup")
	}
	if _, err := os.Stat(s.path("bank.backup")); how >= 3 && err == nil {
		s.takeOrders()
		s.restore("bank", "bank.backup")
		for _, path := range must.Get(filepath.Glob(s.path("bank", "outbox", "*.xml"))) { // The link has had those.
			must.Do(os.Remove(path))
		}
	}
}

// sellAndPay plays a new deal up to some moment of its payment, and forgets them all.
func (s *randomStory) sellAndPay(afterSale func()) {
	s.sell()
	afterSale()
	s.start()
	s.wait(time.Duration(s.random.IntN(3000)) * time.Millisecond)
	s.kill()
	s.takeOrders()
	for _, d := range s.deals {
		s.forgotten[d] = true
	}
}

func (s *randomStory) payAndRestoreInPlace() {
	s.start()
	s.sellAndPay(func() { s.wait(time.Duration(s.random.IntN(700)) * time.Millisecond); s.backUp() })
	if s.random.IntN(2) == 0 {
		s.restart(s.bonds)
	}
	s.editAccounts()
	s.copyOver("agent", "agent.backup", []string{"*", logName}[s.random.IntN(2)])
	if s.random.IntN(2) == 0 {
		s.copyOver("bank", "bank.backup", ".*")
		s.copyOver("bank/outbox", "bank.backup/outbox", ".*")
	}
}

// payAndRestoreLastRelease sets the agent up from the secrets and the books alone, as release 0.3 left them before any lock.
func (s *randomStory) payAndRestoreLastRelease() {
	s.sellAndPay(func() {})
	s.editAccounts()
	s.loseAllBut(seedName)
	books := (&Network{Ledger: s.cash}).booksOf(instruction.Account{Member: s.buyersBank})
	must.Do(os.WriteFile(s.path("agent", booksName), fmt.Appendf(nil, `{"%d":%q}`, buyerMember, books), 0o600))
}

// orderAgain is an owner who hears that an order can't be carried out, and mends the cause before the bank has answered.
func (s *randomStory) orderAgain() {
	s.start()
	d := s.sell()
	for d.side.Lock.Amount%3 != 0 {
		d = s.sell()
	}
	s.wait(3 * time.Second)
	s.takeOrders()
	if i := slices.IndexFunc(s.orders, func(order bankOrder) bool { return order.deal == d }); i >= 0 {
		s.locked(func() { s.orders, d.isMended = slices.Delete(s.orders, i, i+1), true })
		s.decide(d.id + ".unsent")
		s.wait(3 * time.Second)
		s.takeOrders()
		s.answer(d, "-odd", rejection("AC04"))
		s.wait(3 * time.Second)
		os.Remove(s.path("bank", "inbox", d.id+"-odd.xml"))
	}
}

// lookAfter is an owner who takes the steps that /health names, and tells the truth.
func (s *randomStory) lookAfter() {
	s.start()
	s.wait(2 * time.Second)
	_, doubts := s.doubts()
	for _, doubt := range doubts {
		s.takeOrders()
		s.decideOrders()
		s.wait(time.Second)
		if s.cash.underWay > 0 {
			continue
		}
		for _, d := range s.deals {
			if _, err := os.Stat(s.path("bank", "outbox", d.id+".pacs.009.xml")); err == nil {
				return
			}
		}
		s.takeStep(doubt)
		s.wait(1100 * time.Millisecond)
	}
}

func (s *randomStory) takeStep(doubt Doubt) {
	isForAll := strings.Contains(doubt.Step, restUnsent)
	for _, d := range s.deals {
		if payments, _, _ := s.fateOf(d); doubt.Why == unchecked.Why && doubt.Payment == d.id && s.locksOf(d)[instruction.BeingPaid] > 0 {
			s.decide(d.id + []string{".refused", ".paid"}[min(payments, 1)])
		}
		if !isForAll && !strings.Contains(doubt.Step, d.id+".unsent") {
			continue
		}
		if payments, isRefused, _ := s.fateOf(d); payments > 0 && (!isForAll || s.locksOf(d)[instruction.Settled] == 0) {
			s.decide(d.id + ".paid")
		} else if isRefused {
			s.decide(d.id + ".refused")
		} else if !isForAll && s.buyersBank != 0 && s.locksOf(d)[instruction.BeingPaid]+s.locksOf(d)[instruction.Locked] > 0 {
			s.decide(d.id + ".unsent")
		}
	}
	if isForAll {
		s.decide(restUnsent)
	}
	for why, pattern := range map[string]string{unclearAnswer.Why: s.path("bank", "inbox", "*-odd.xml"), badDecision.Why: s.path("agent", decidedName, "*")} {
		for _, path := range must.Get(filepath.Glob(pattern)) {
			if doubt.Why == why {
				os.Remove(path)
			}
		}
	}
}

func (s *randomStory) finish() {
	fmt.Fprintln(s, "--- all is mended")
	s.kill()
	s.locked(func() { s.bonds.isSuspended, s.buyersBank = false, max(s.buyersBank, 20) })
	s.start()
	isOpen := func() bool {
		for _, d := range s.deals {
			if locks := s.locksOf(d); locks[instruction.Locked]+locks[instruction.BeingPaid] > 0 {
				return true
			}
		}
		return false
	}
	for rounds := 0; rounds == 0 || isOpen(); rounds++ {
		if rounds == 12 {
			_, doubts := s.doubts()
			s.Fatalf("a lock stays open, and /health names %v", doubts)
		}
		s.takeOrders()
		s.decideOrders()
		s.wait(4 * time.Second)
		s.lookAfter()
	}
	s.takeOrders()
	s.decideOrders()
	s.wait(3 * time.Second)
	for _, d := range s.deals {
		payments, _, _ := s.fateOf(d)
		isDelivered, wasOnCash := s.locksOf(d)[instruction.Settled] > 0, len(s.cash.cuts) > 0
		if payments > 0 && !isDelivered && !s.forgotten[d] && !s.isNamed(d, undoneTrade) {
			s.Errorf("%s is paid for and not delivered, and the agent doesn't say so", d.side.Ref)
		}
		if payments == 0 && isDelivered && (!wasOnCash || !s.forgotten[d] && !s.isNamed(d, undonePayment) && !s.isNamed(d, unchecked) && !s.byMessages) {
			s.Errorf("%s is delivered and not paid for, and the agent doesn't say so", d.side.Ref)
		}
	}
}
