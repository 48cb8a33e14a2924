package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/keys"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var everyOrder = flag.Bool("every-order", false, "play the mishaps of a lock in all 24 orders")

func TestDemoOfAnOutsidePayment(t *testing.T) {
	t.Parallel()
	demo := exec.CommandContext(t.Context(), "../../scripts/demo-outside.sh", string(clitest.Self), "--block-interval", "500ms", "--validators", "1")
	if output, err := demo.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func ordersOf(events ...string) (orders [][]string) {
	for i, first := range events {
		for _, rest := range ordersOf(slices.Delete(slices.Clone(events), i, i+1)...) {
			orders = append(orders, append([]string{first}, rest...))
		}
	}
	if len(events) == 0 {
		return [][]string{nil}
	}
	return orders
}

// Trades are instructed before, between and after the events, so the lock too takes every place in their order.
func TestTheBuyerGetsLockedBondsIfAndOnlyIfItHasPaid(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for i, connector := range []string{"--cash-genesis=cash/genesis.json", "--folders=bank"} {
		t.Run(connector[2:6], func(t *testing.T) {
			t.Parallel()
			s := newOutsideSale(t, connector)
			orders := ordersOf("pay", "stall", "kill", "suspend")
			if !*everyOrder {
				orders = [][]string{{"stall", "pay", "kill", "suspend"}, {"suspend", "kill", "pay", "stall"}}[i : i+1]
			}
			for _, order := range orders {
				s.play(order)
			}
			s.check()
		})
	}
}

// An outsideSale has member 2 sell to member 4, with member 3 as their agent. The nth trade's amount is n, or more than the
// buyer has if n is odd.
type outsideSale struct {
	*testing.T
	dir, connector, url string
	bonds, cash         *runningDevnet
	agent               *exec.Cmd
	trades, orders      int
	isAgentFrozen       bool

	mutex   sync.Mutex
	endings map[int]instruction.Outcome
	// payments counts by trade the messages that the bank has taken.
	payments map[int]int
}

const tooMuch = 100_000_000_000_000

type runningDevnet struct {
	*client.Client
	commands io.Writer
	dir      string
}

func (d *runningDevnet) signer(member int) instruction.Signer {
	return must.Get(keys.Open(fmt.Sprintf("%s/members/%d.key", d.dir, member)))
}

// startLogged starts the program, and returns once its log has some text.
func startLogged(t testing.TB, command *exec.Cmd, log, awaited string) (text string) {
	file := must.Get(os.Create(log))
	defer file.Close()
	command.Stdout, command.Stderr = file, file
	must.Succeed(t, command.Start())
	for deadline := time.Now().Add(5 * time.Minute); !strings.Contains(text, awaited); time.Sleep(20 * time.Millisecond) {
		if text = string(must.Get(os.ReadFile(log))); time.Now().After(deadline) {
			t.Fatalf("%s has no %q:\n%s", log, awaited, text)
		}
	}
	return text
}

func startDevnetIn(t testing.TB, dir string, flags ...string) *runningDevnet {
	command := clitest.Self.Command(t, filepath.Dir(dir), append([]string{"devnet", "--data", dir}, flags...)...)
	commands := must.Get(command.StdinPipe())
	startLogged(t, command, dir+".log", "Commands")
	t.Cleanup(func() { fmt.Fprintln(commands, "quit"); command.Wait() })
	d := desk{genesis: dir + "/genesis.json"}
	file := must.Get(d.loadGenesis())
	c := must.Get(client.New(client.Options{Genesis: file, Nodes: must.Get(d.listNodes(file))}))
	t.Cleanup(c.Close)
	return &runningDevnet{c, commands, dir}
}

func newOutsideSale(t *testing.T, connector string) *outsideSale {
	s := &outsideSale{T: t, dir: t.TempDir(), connector: connector, endings: map[int]instruction.Outcome{}, payments: map[int]int{}}
	flags := []string{"--validators", "2", "--block-interval", "200ms", "--round-trips", "0s"}
	s.bonds = startDevnetIn(t, s.dir+"/bonds", flags...)
	clitest.WriteText(t, s.dir, "accounts.csv", "member,bic\n2,ALDRGB2L\n4,BRCHUS33\n")
	if strings.Contains(connector, "cash") {
		s.cash = startDevnetIn(t, s.dir+"/cash", flags...)
		clitest.WriteText(t, s.dir, "accounts.csv", "member,account,key\n2,2/1,\n4,4/1,cash/members/4.key\n")
	}
	s.startAgent()
	return s
}

func agentIn(t testing.TB, dir, connector string) *exec.Cmd {
	return clitest.Self.Command(t, dir, "agent", "agent", "--genesis=bonds/genesis.json", "--key=bonds/members/3.key", "--accounts=accounts.csv", "--listen=127.0.0.1:0", connector)
}

func (s *outsideSale) startAgent() {
	s.agent = agentIn(s.T, s.dir, s.connector)
	s.url = regexp.MustCompile(`http://[0-9.:]+`).FindString(startLogged(s.T, s.agent, s.dir+"/agent.log", "serving"))
}

func refOfSale(n int) string { return fmt.Sprintf("T-%06d", n) }

func lockedSide(n int, seller, buyer, quantity, amount uint64) *instruction.Instruction {
	in := &instruction.Instruction{Kind: instruction.DeliverFree, Ref: refOfSale(n), From: instruction.Account{Member: seller, ID: "1"},
		To: instruction.Account{Member: buyer, ID: "1"}, ISIN: devnetBond, Quantity: quantity, Lock: &instruction.Lock{Agent: 3, Currency: "USD", Amount: amount}}
	in.Schedule.Matching.CommonRef = in.Ref
	return in
}

// instruct sends both sides, and returns a channel that is closed once the bonds are locked or the trade has ended. If the buyer
// can pay and the agent runs, it also waits for the payment to start, which a suspension could otherwise still prevent.
func (s *outsideSale) instruct(ctx context.Context, n int, side *instruction.Instruction, ended *sync.WaitGroup) <-chan struct{} {
	started, other := make(chan struct{}), *side
	start, isLockEnough := sync.OnceFunc(func() { close(started) }), side.Lock.Amount > tooMuch || s.isAgentFrozen
	other.Kind, other.Schedule.GiveUp = instruction.ReceiveFree, time.Now().Add(time.Hour).UnixMilli()
	isRefused := make(chan bool, 1)
	must.Succeed(s.T, s.bonds.SubmitForFirst(ctx, &other, func(r *receipt.Receipt, err error) {
		isRefused <- err == nil && r.Outcome == instruction.MemberSuspended
	}, client.SignWith(s.bonds.signer(4))))
	ended.Go(func() {
		if <-isRefused { // If the suspension fell between the two sides, the seller's would stay unmatched.
			cancel := instruction.Instruction{Kind: instruction.Cancel, Ref: side.Ref + "-C", By: 2, Target: side.Ref}
			if _, err := s.bonds.Transfer(ctx, &cancel, s.bonds.signer(2)); err != nil {
				s.Error(err)
			}
		}
	})
	ended.Add(1)
	must.Succeed(s.T, s.bonds.Submit(ctx, side, func(ending *receipt.Ending, err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if start(); err == nil {
			s.endings[n] = ending.Outcome
		}
		ended.Done()
	}, client.SignWith(s.bonds.signer(2)), client.OnStep(func(step receipt.Step) {
		if (step.Outcome == instruction.Locked && isLockEnough) || step.Outcome == instruction.BeingPaid {
			start()
		}
	})))
	return started
}

func (s *outsideSale) govern(kind instruction.Kind, done *sync.WaitGroup) {
	in := instruction.Instruction{Kind: kind, Ref: fmt.Sprintf("G-%03d-%d", s.orders, kind), By: 1, Subject: 2}
	done.Go(func() {
		if ending, err := s.bonds.Transfer(s.Context(), &in, s.bonds.signer(1)); err != nil || ending.Outcome != instruction.Settled {
			s.Errorf("the %v has failed: %v", kind, err)
		}
	})
}

func (s *outsideSale) play(order []string) {
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	defer cancel()
	var sides []*instruction.Instruction
	for n := s.trades + 1; len(sides) < 2*(len(order)+2); n++ {
		sides = append(sides, lockedSide(n, 2, 4, 10, uint64(n+n%2*tooMuch)))
	}
	must.Succeed(s.T, client.AskAgent(ctx, s.url, sides...))
	var ended, bank sync.WaitGroup
	var barred int // A payable trade that the suspension has reached before its agent.
	if s.orders++; s.cash != nil {
		must.Get(s.cash.Positions(ctx, s.cash.signer(4))) // A network that has never moved tells the agent nothing.
		fmt.Fprintln(s.cash.commands, "pause 0")
	}
	for i, event := range append(order, "") {
		refused, paid := s.instruct(ctx, s.trades+1, sides[2*i], &ended), s.instruct(ctx, s.trades+2, sides[2*i+1], &ended)
		if s.trades += 2; i == 0 {
			_, _ = <-paid, <-refused
			s.checkLocked(ctx)
			s.lockBehindAFrozenAgent(ctx, sides[2], sides[3], &ended)
			sides = sides[2:]
		} else {
			time.Sleep(time.Duration(s.trades%7) * 150 * time.Millisecond) // So that the events find them at different steps.
		}
		switch event {
		case "stall":
			fmt.Fprintln(s.bonds.commands, "pause 0")
		case "kill":
			must.Succeed(s.T, s.agent.Process.Kill())
			s.agent.Wait()
		case "suspend":
			var suspended sync.WaitGroup
			s.govern(instruction.Suspend, &suspended)
			if ended.Go(suspended.Wait); s.isAgentFrozen {
				suspended.Wait()
				barred = s.trades
			}
		case "pay":
			bank.Go(func() { s.pay(ctx) })
		}
		if s.isAgentFrozen && event != "kill" {
			must.Succeed(s.T, s.agent.Process.Signal(syscall.SIGCONT))
		}
		s.isAgentFrozen = false
	}
	s.startAgent()
	fmt.Fprintln(s.bonds.commands, "resume")
	if ended.Wait(); ctx.Err() != nil {
		s.Fatalf("after %v, only %d of %d trades have ended:\n%s", order, len(s.endings), s.trades, must.Get(os.ReadFile(s.dir+"/agent.log")))
	}
	if barred != 0 {
		s.checkBarred(ctx, barred)
	}
	s.govern(instruction.Reinstate, &ended)
	ended.Wait()
	cancel()
	bank.Wait()
}

// lockBehindAFrozenAgent has the first event meet two trades that are locked, and whose payments have not started.
func (s *outsideSale) lockBehindAFrozenAgent(ctx context.Context, odd, even *instruction.Instruction, ended *sync.WaitGroup) {
	must.Succeed(s.T, s.agent.Process.Signal(syscall.SIGSTOP))
	s.isAgentFrozen = true
	refused, payable := s.instruct(ctx, s.trades+1, odd, ended), s.instruct(ctx, s.trades+2, even, ended)
	_, _ = <-refused, <-payable
	s.trades += 2
}

// checkBarred wants the ledger to have refused the start of a trade's payment, and the seller to have its bonds back.
func (s *outsideSale) checkBarred(ctx context.Context, n int) {
	var starts []instruction.Outcome
	must.Succeed(s.T, s.bonds.Feed(ctx, s.bonds.signer(3), client.FeedRequest{}, func(page *receipt.FeedPage) error {
		for _, o := range page.Outcomes {
			if o.Instruction.Kind == instruction.StartPayment && o.Instruction.Target == refOfSale(n) {
				starts = append(starts, o.Outcome)
			}
		}
		return nil
	}))
	if !slices.Equal(starts, []instruction.Outcome{instruction.MemberSuspended}) || s.endings[n] != instruction.Returned {
		s.Errorf("after the suspension, the start of trade %d is %v, and its ending %v", n, starts, s.endings[n])
	}
}

// checkLocked has the seller try to spend one bond more than it has outside the lock.
func (s *outsideSale) checkLocked(ctx context.Context) {
	in := instruction.Instruction{Kind: instruction.FOP, Ref: fmt.Sprint("SPEND-", s.orders), From: instruction.Account{Member: 2, ID: "1"},
		To: instruction.Account{Member: 1, ID: "1"}, ISIN: devnetBond, Quantity: 1_000_000 - 10*s.delivered() - 20 + 1}
	if ending := must.Get(s.bonds.Transfer(ctx, &in, s.bonds.signer(2))); ending.Outcome != instruction.ShortOfSecurities {
		s.Errorf("to spend locked bonds is %v", ending.Outcome)
	}
}

func (s *outsideSale) delivered() (count uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, ending := range s.endings {
		if ending == instruction.Settled {
			count++
		}
	}
	return count
}

var inCreditTransfer = regexp.MustCompile(`<EndToEndId>T-0*(\d+)</EndToEndId><UETR>(.*)</UETR>`)

// pay has the other system work. The bank pays whatever it finds, even a repeat.
func (s *outsideSale) pay(ctx context.Context) {
	if s.cash != nil {
		fmt.Fprintln(s.cash.commands, "resume")
		return
	}
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, path := range must.Get(filepath.Glob(s.dir + "/bank/outbox/*.xml")) {
			found, n := inCreditTransfer.FindStringSubmatch(string(must.Get(os.ReadFile(path)))), 0
			fmt.Sscan(found[1], &n)
			s.payments[n] += 1 - n%2
			answer := fmt.Sprintf("<Document><FIToFIPmtStsRpt><TxInfAndSts><OrgnlUETR>%s</OrgnlUETR>%s</TxInfAndSts></FIToFIPmtStsRpt></Document>", found[2],
				[]string{"<TxSts>ACSC</TxSts>", "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AM04</Cd></Rsn></StsRsnInf>"}[n%2])
			must.Do(os.WriteFile(s.dir+"/bank/inbox/"+filepath.Base(path), []byte(answer), 0o600))
			must.Do(os.Remove(path))
		}
	}
}

func (s *outsideSale) check() {
	if s.cash != nil {
		must.Succeed(s.T, s.cash.Feed(s.Context(), s.cash.signer(2), client.FeedRequest{}, func(page *receipt.FeedPage) error {
			for _, o := range page.Outcomes {
				s.payments[int(o.Moved().Amount)]++
			}
			return nil
		}))
	}
	counts := map[instruction.Outcome]int{}
	for n := 1; n <= s.trades; n++ {
		if counts[s.endings[n]]++; s.payments[n] > 1 || (s.payments[n] == 1) != (s.endings[n] == instruction.Settled) {
			s.Errorf("trade %d has been paid %d times, and is %v", n, s.payments[n], s.endings[n])
		}
	}
	if s.Log(counts); counts[instruction.Settled] < s.orders || counts[instruction.Returned] < s.orders {
		s.Errorf("too few locks have been opened: %v", counts)
	}
	for member, want := range map[int]uint64{2: 1_000_000 - 10*s.delivered(), 3: 1_000_000, 4: 1_000_000 + 10*s.delivered()} {
		clitest.Self.Succeed(s.T, s.dir+"/bonds", fmt.Sprintf("statement --key members/%d.key --proof %[1]d.json", member))
		clitest.Self.Succeed(s.T, s.dir+"/bonds", fmt.Sprintf("verify %d.json", member))
		proven := string(must.Get(os.ReadFile(fmt.Sprintf("%s/bonds/%d.json", s.dir, member))))
		closing := strings.Join(strings.Fields(regexp.MustCompile(`(?s)"closing":.*?]`).FindString(proven)), "")
		if !strings.Contains(closing, fmt.Sprintf(`"asset":%q,"quantity":"%d"`, devnetBond, want)) || strings.Contains(closing, "lock") {
			s.Errorf("member %d should have %d bonds, and none locked: %s", member, want, closing)
		}
	}
}
