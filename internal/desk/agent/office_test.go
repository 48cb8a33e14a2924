package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// An office is a real agent, on a real disk, between two model networks and a model bank. Its clock is synctest's.
// The nth deal has the amount n, so each payment says what it is for.
type office struct {
	*testing.T
	mutex       sync.Mutex
	random      *rand.Rand
	dir         string
	bonds, cash *modelChain
	story       strings.Builder

	agent *Agent
	stop  func()
	// byMessages, buyersBank and sellersAccount are the agent's settings. A buyersBank of 0 leaves the buyer out.
	byMessages     bool
	buyersBank     uint64
	sellersAccount int

	deals []*deal
	// orders are with the bank, which has yet to decide them.
	orders []bankOrder
}

type deal struct {
	side instruction.Instruction
	id   string
	// paidByBank counts payments. isRefusedByBank says that the last order was refused.
	paidByBank      int
	isRefusedByBank bool
	// isMended says that the cause for which its orders were refused is gone.
	isMended bool
}

type bankOrder struct {
	*deal
	isCovered bool
}

func inOffice(t *testing.T, seed uint64, play func(*office)) {
	synctest.Test(t, func(t *testing.T) {
		o := &office{T: t, random: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), buyersBank: 20, sellersAccount: 1}
		chance := rand.New(rand.NewPCG(seed, 1))
		o.bonds = &modelChain{Mutex: &o.mutex, random: chance, id: genesis.Hash{1}, judge: o.judge}
		o.cash = &modelChain{Mutex: &o.mutex, random: chance, id: genesis.Hash{2}, isCovered: o.isCovered}
		defer func() {
			o.kill()
			if time.Sleep(time.Second); t.Failed() {
				t.Log(o.story.String())
			}
		}()
		play(o)
	})
}

func (o *office) path(names ...string) string { return filepath.Join(o.dir, filepath.Join(names...)) }

func (o *office) locked(do func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	do()
}

// wait leaves every other goroutine blocked, so a story may then read the models without their lock.
func (o *office) wait(d time.Duration) {
	o.locked(func() {}) // This puts what it has read before whatever a timer goes on to write. A sleep alone doesn't.
	time.Sleep(d)
	synctest.Wait()
}

func (o *office) Write(text []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.story.Write(text)
}

func (o *office) connect(ctx context.Context, running *sync.WaitGroup) Connector {
	if !o.byMessages {
		wallets := map[uint64]*Wallet{sellerMember: {Account: instruction.Account{Member: 10, ID: fmt.Sprint("S", o.sellersAccount)}}}
		if o.buyersBank != 0 {
			wallets[buyerMember] = &Wallet{Account: instruction.Account{Member: o.buyersBank, ID: "B"}, Signer: &instruction.Signer{Member: o.buyersBank}}
		}
		return &Network{Ledger: o.cash, Wallets: wallets}
	}
	banks := map[uint64]Bank{sellerMember: {"ALDRGB2LXXX", fmt.Sprint("S", o.sellersAccount)}}
	if o.buyersBank != 0 {
		banks[buyerMember] = Bank{"BRCHUS33XXX", fmt.Sprint("B", o.buyersBank)}
	}
	folders := must.Get(OpenFolders(o.path("bank"), banks, nil))
	running.Go(func() { folders.Run(ctx); folders.Close() })
	return folders
}

func (o *office) start() {
	if o.agent != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	running := new(sync.WaitGroup)
	a := must.Get(Open(Options{Directory: o.path("agent"), Network: o.bonds, Signer: instruction.Signer{Member: agentMember}, Connector: o.connect(ctx, running),
		Patience: 5 * time.Second, Log: slog.New(slog.NewTextHandler(o, nil))}))
	running.Go(func() {
		if err := a.Run(ctx); err != nil {
			fmt.Fprintln(o, "the agent has ended:", err)
		}
	})
	o.agent, o.stop = a, func() { cancel(); running.Wait(); a.Close() }
}

// kill stops the agent wherever it waits, and takes back the progress that it saves as it ends.
func (o *office) kill() {
	if o.agent == nil {
		return
	}
	o.wait(0)
	progress, err := os.ReadFile(o.path("agent", progressName))
	o.stop()
	if o.agent = nil; err == nil {
		must.Do(os.WriteFile(o.path("agent", progressName), progress, 0o600))
	} else {
		os.Remove(o.path("agent", progressName))
	}
}

// sell locks a new deal's bonds.
func (o *office) sell() *deal {
	n, seed := uint64(len(o.deals)+1), secrets{chain: o.bonds.id}
	must.Do(seed.seed.UnmarshalText(must.Get(os.ReadFile(o.path("agent", seedName)))[:64]))
	side := instruction.Instruction{Kind: instruction.DeliverFree, Ref: fmt.Sprint("S-", n), From: instruction.Account{Member: sellerMember, ID: "1"},
		To: instruction.Account{Member: buyerMember, ID: "1"}, ISIN: "XS0000000017", Quantity: 1, Lock: &instruction.Lock{Agent: agentMember, Currency: "JPY", Amount: n}}
	side.Schedule.Matching.CommonRef = fmt.Sprint("D-", n)
	side.Expiry, side.Signatures = 1<<41, []instruction.Signature{{Member: sellerMember, SignedAt: 1 << 40}}
	side.Lock.Hashes = seed.hashes(side.Deal())
	d := &deal{side: side, id: seed.paymentID(side.Deal())}
	o.locked(func() { o.deals = append(o.deals, d) })
	o.send(d, side.Ref)
	return d
}

// send locks a deal's bonds under a ref, unless the chain has that.
func (o *office) send(d *deal, ref string) {
	side := d.side
	side.Ref = ref
	o.locked(func() {
		if o.bonds.last(sellerMember, ref) == nil {
			o.bonds.add(side, instruction.Locked)
		}
	})
}

// locksOf counts a deal's locks by their last outcomes.
func (o *office) locksOf(d *deal) map[instruction.Outcome]int {
	counts := map[instruction.Outcome]int{}
	for _, r := range o.bonds.outcomes {
		if in := &r.Instruction; in.Lock != nil && in.Lock.Amount == d.side.Lock.Amount && r == o.bonds.last(sellerMember, in.Ref) {
			counts[r.Outcome]++
		}
	}
	return counts
}

// fateOf is the truth about a deal's money.
func (o *office) fateOf(d *deal) (payments int, isRefused, isUnderWay bool) {
	payments, isRefused = d.paidByBank, d.isRefusedByBank
	for _, r := range o.cash.outcomes {
		if r.Instruction.Amount == d.side.Lock.Amount && r.Outcome == instruction.Settled {
			payments++
		} else if r.Instruction.Amount == d.side.Lock.Amount {
			isRefused = true
		}
	}
	_, err := os.Stat(o.path("bank", "outbox", d.id+".pacs.009.xml"))
	for _, order := range o.orders {
		isUnderWay = isUnderWay || order.deal == d
	}
	return payments, isRefused && payments == 0, isUnderWay || err == nil
}

// judge sees the agent end a lock.
func (o *office) judge(side *instruction.Instruction, ending instruction.Outcome) {
	d := o.deals[side.Lock.Amount-1]
	payments, _, isUnderWay := o.fateOf(d)
	locks := o.locksOf(d)
	switch isForAnother := locks[instruction.Settled] > 0 || locks[instruction.BeingPaid] > 0 && o.bonds.last(sellerMember, side.Ref).Outcome == instruction.Locked; {
	case ending == instruction.Settled && (payments == 0 || locks[instruction.Settled] > 0):
		o.Errorf("%s is delivered for nothing", side.Ref)
	case ending == instruction.Returned && (payments > 0 || isUnderWay) && !isForAnother:
		o.Errorf("%s is returned, and has been paid for or yet may be", side.Ref)
	}
}

// isCovered decides an order, in either system.
func (o *office) isCovered(in *instruction.Instruction) bool {
	if payments, _, isUnderWay := o.fateOf(o.deals[in.Amount-1]); payments > 0 || isUnderWay {
		o.Errorf("deal %d is paid twice", in.Amount)
	}
	if in.Currency != "JPY" || !strings.HasPrefix(in.To.ID, "S") || !strings.HasPrefix(in.From.ID, "B") {
		o.Errorf("deal %d is paid in %s from %v to %v", in.Amount, in.Currency, in.From, in.To)
	}
	return in.Amount%3 != 0 || o.deals[in.Amount-1].isMended
}

var inOrder = regexp.MustCompile(`(?s)Ccy="(.*?)">(\d+)<.*<IntrBkSttlmDt>(.*?)<.*<DbtrAcct><Id><Othr><Id>(.*?)<.*<CdtrAcct><Id><Othr><Id>(.*?)<`)

// takeOrders empties the outbox. The bank pays whatever it finds, even a repeat.
func (o *office) takeOrders() {
	for _, path := range must.Get(filepath.Glob(o.path("bank", "outbox", "*.xml"))) {
		found := inOrder.FindStringSubmatch(string(must.Get(os.ReadFile(path))))
		in := instruction.Instruction{Currency: found[1], From: instruction.Account{ID: found[4]}, To: instruction.Account{ID: found[5]}}
		fmt.Sscan(found[2], &in.Amount)
		if found[3] != o.bonds.DateAt(uint64(time.Now().UnixMilli())).String() {
			o.Errorf("deal %d is paid on the wrong date", in.Amount)
		}
		o.locked(func() {
			must.Do(os.Remove(path))
			o.orders = append(o.orders, bankOrder{o.deals[in.Amount-1], o.isCovered(&in)})
		})
	}
}

func (o *office) answer(d *deal, name, says string) {
	text := fmt.Sprintf("<FIToFIPmtStsRpt><TxInfAndSts><OrgnlUETR>%s</OrgnlUETR>%s</TxInfAndSts></FIToFIPmtStsRpt>", d.id, says)
	must.Do(os.MkdirAll(o.path("bank", "inbox"), 0o700))
	must.Do(os.WriteFile(o.path("bank", "inbox", d.id+name+".xml"), []byte(text), 0o600))
}

func rejection(reason string) string {
	return "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>" + reason + "</Cd></Rsn></StsRsnInf>"
}

func (o *office) decideOrders() {
	o.locked(func() {
		for _, order := range o.orders {
			if order.isRefusedByBank = !order.isCovered; order.isCovered {
				order.paidByBank++
				o.answer(order.deal, "", "<TxSts>ACSC</TxSts>")
			} else {
				o.answer(order.deal, "", rejection("AM04"))
			}
		}
		o.orders = nil
	})
}

// doubts returns what /health names.
func (o *office) doubts() (status int, _ []Doubt) {
	response, answer := httptest.NewRecorder(), health{}
	o.agent.Handler().ServeHTTP(response, httptest.NewRequest("GET", "/health", nil))
	must.Do(json.Unmarshal(response.Body.Bytes(), &answer))
	return response.Code, answer.Doubts
}

func (o *office) isNamed(d *deal, as Doubt) bool {
	status, doubts := o.doubts()
	for _, named := range doubts {
		if named.Payment == d.id && named.Why == as.Why {
			return status == 503 && strings.Contains(o.story.String(), as.Why+`" payment=`+d.id)
		}
	}
	return false
}

func (o *office) decide(name string) {
	fmt.Fprintln(o, "the owner says", name)
	os.WriteFile(o.path("agent", decidedName, name), nil, 0o600)
}

// restore replaces a directory with a copy of another.
func (o *office) restore(to, from string) {
	must.Do(os.RemoveAll(o.path("copy")))
	must.Do(os.CopyFS(o.path("copy"), os.DirFS(o.path(from))))
	os.Chmod(o.path("copy", seedName), 0o600)
	os.Rename(o.path(to), o.path(fmt.Sprint("old-", o.random.Uint64()))) // It is kept, so that no file gets its inode.
	must.Do(os.Rename(o.path("copy"), o.path(to)))
}

// copyOver writes a backup's files into those that are there, as cp does, so that they keep their identities.
func (o *office) copyOver(to, from, pattern string) {
	for _, path := range must.Get(filepath.Glob(o.path(from, pattern))) {
		if text, err := os.ReadFile(path); err == nil {
			must.Do(os.WriteFile(o.path(to, filepath.Base(path)), text, 0o600))
		}
	}
}

// loseAllBut sets the agent up again from some of its files.
func (o *office) loseAllBut(names ...string) {
	old := o.path(fmt.Sprint("old-", o.random.Uint64()))
	must.Do(os.Rename(o.path("agent"), old))
	must.Do(os.Mkdir(o.path("agent"), 0o700))
	for _, name := range names {
		os.Rename(filepath.Join(old, name), o.path("agent", name))
	}
}
