package client

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A busyDesk sends member 1's instructions with SignWith.
type busyDesk struct {
	*Client
	t     *testing.T
	chain *apitest.Chain
}

// startBusyDesk returns once its tail works.
func startBusyDesk(t *testing.T, chain *apitest.Chain, nodes []Node) busyDesk {
	chain.Run(testInterval)
	d := busyDesk{warmClient(t, chain, nodes), t, chain}
	must.Get(d.Final(testContext(t)))
	d.settle(chain.Transfer("first", 1))
	return d
}

func (d busyDesk) send(in *instruction.Instruction, options ...SubmitOption) <-chan reply[*receipt.Ending] {
	answer := make(chan reply[*receipt.Ending], 1)
	done := func(r *receipt.Ending, err error) { answer <- reply[*receipt.Ending]{r, err} }
	must.Do(d.Submit(testContext(d.t), in, done, append(options, SignWith(payer))...))
	return answer
}

// settle sends instructions together, and returns how long the last receipt took.
func (d busyDesk) settle(all ...*instruction.Instruction) time.Duration {
	began, answers := time.Now(), []<-chan reply[*receipt.Ending]{}
	for _, in := range all {
		answers = append(answers, d.send(in))
	}
	for i, answer := range answers {
		got := <-answer
		if got.err != nil || got.answer.Outcome != instruction.Settled || !got.answer.Instruction.SameTerms(all[i]) {
			d.t.Fatalf("%s: got %+v, %v", all[i].Ref, got.answer, got.err)
		}
		if i%97 == 0 {
			must.Get(d.Verifier().Verify(got.answer.Compact()))
		}
	}
	return time.Since(began)
}

func (d busyDesk) transfers(prefix string, count int) (all []*instruction.Instruction) {
	for one := *d.chain.Transfer("", 1); len(all) < count; {
		one.Ref = fmt.Sprint(prefix, len(all))
		all = append(all, new(one))
	}
	return all
}

// open has so many trades wait for their other side, and returns their endings to come.
func (d busyDesk) open(count int) (endings []<-chan reply[*receipt.Ending]) {
	var stepped sync.WaitGroup
	for _, in := range d.transfers("open", count) {
		in.Kind = instruction.DeliverFree
		stepped.Add(1)
		once := sync.OnceFunc(stepped.Done)
		endings = append(endings, d.send(in, OnStep(func(receipt.Step) { once() })))
	}
	stepped.Wait()
	return endings
}

func (d busyDesk) cancelOpen(count int) {
	for i := range count {
		cancel := &instruction.Instruction{Kind: instruction.Cancel, By: 1, Ref: fmt.Sprint("cancel", i), Target: fmt.Sprint("open", i), Expiry: 1 << 50}
		d.chain.Offer(signedBy(d.chain, cancel, payer).Encode())
	}
}

func expectEndings(t *testing.T, endings []<-chan reply[*receipt.Ending]) {
	for _, ending := range endings {
		if got := <-ending; got.err != nil || got.answer.Outcome != instruction.Cancelled {
			t.Fatalf("got %+v, %v", got.answer, got.err)
		}
	}
}

func checked(chain *apitest.Chain) (total int64) {
	for _, node := range chain.Nodes {
		total += node.Checked.Load()
	}
	return total
}

// The block has more of the member's outcomes than a page or an entry holds, and others' among them.
func TestABusyDesksInstructionsGoToOneRelayEach(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const count = 9000
		chain := startChain(t, 4)
		d := startBusyDesk(t, chain, nodesOf(chain))
		time.Sleep(2 * pingInterval)
		before := checked(chain)
		incoming := chain.Transfer("incoming", 1)
		incoming.From, incoming.To = instruction.Account{Member: 2, ID: "0"}, incoming.From
		chain.Offer(signedBy(chain, incoming, ledgertest.Signer(2, 0)).Encode())
		d.settle(d.transfers("", count)...)
		if copies := checked(chain) - before; copies != count {
			t.Errorf("relays checked %d copies of %d instructions", copies, count)
		}
	})
}

// This is bug 277: in a night, open trades that were sent to new relays held up immediate transfers.
func TestOpenTradesAreNeverSentAgainWhateverBecomesOfTheirRelays(t *testing.T) {
	for _, fault := range []apitest.Fault{apitest.Killed, apitest.Paused, apitest.CutOff} {
		t.Run(string(fault), bubble.Test(func(t *testing.T) {
			const open = 300
			chain := startChain(t, 5)
			d := startBusyDesk(t, chain, nodesOf(chain))
			endings := append(d.open(open), d.open(open)...) // Nor are their retries.
			time.Sleep(2 * pingInterval)
			before := chain.Nodes[0].Checked.Load()
			for _, node := range chain.Nodes[1:] {
				node.Fail(fault)
			}
			time.Sleep(renewTime / 2)
			d.cancelOpen(open)
			if took := d.settle(chain.Transfer("immediate", 1)); took > 3*testInterval {
				t.Errorf("an immediate transfer took %v", took)
			}
			expectEndings(t, endings)
			if copies := chain.Nodes[0].Checked.Load() - before; copies != 1 {
				t.Errorf("the relay that is left was sent %d instructions", copies)
			}
		}))
	}
}

func TestARetryThatIsShownAnOldStepStillGetsItsEnding(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		d := startBusyDesk(t, chain, nodesOf(chain))
		endings := d.open(1)
		var oldStep atomic.Pointer[v1.FinalReceipts]
		var shows atomic.Bool
		var nodes []Node
		for validator := range chain.Nodes {
			nodes = append(nodes, startLiar(t, chain, validator, lie{response: func(response *v1.SettleResponse) {
				final := response.GetFinal()
				isForRetry := slices.Contains(final.GetShared().GetSubmissions(), 1) // An earlier client may still be showing its credential.
				if isForRetry && !oldStep.CompareAndSwap(nil, final) && shows.Swap(false) {
					response.Event = &v1.SettleResponse_Final{Final: oldStep.Load()}
				}
			}}))
		}
		retry := func() []<-chan reply[*receipt.Ending] {
			restarted := busyDesk{warmClient(t, chain, nodes), t, chain}
			must.Get(restarted.Final(testContext(t)))
			return restarted.open(1)
		}
		endings = append(endings, retry()...)
		d.cancelOpen(1)
		expectEndings(t, endings)
		time.Sleep(3 * testInterval)
		shows.Store(true)
		if expectEndings(t, retry()); shows.Load() {
			t.Error("it was never shown the old step")
		}
	})
}

// This is bug 286. A relay takes an envelope just before the ledger forgets, and so the block gives all or some of it no outcome.
func TestWhatIsBarredOnItsWayToABlockIsSoonSignedAgainEachTime(t *testing.T) {
	for name, prefixes := range map[string][]string{"all": {"~lost"}, "some": {"rising", "~lost"}} {
		t.Run(name, bubble.Test(func(t *testing.T) {
			chain := startChainWithArchives(t, 1, 1, func(file *genesis.File) { file.Parameters.RefsKept = 0 })
			settleDirectly(chain)
			d := busyDesk{warmClient(t, chain, nodesOf(chain)), t, chain}
			must.Get(d.Final(testContext(t)))
			var overtakes atomic.Pointer[instruction.Instruction]
			chain.Nodes[0].AtPool = func([][]byte) {
				if in := overtakes.Load(); in != nil && checked(chain) > 0 && overtakes.CompareAndSwap(in, nil) {
					settleDirectly(chain, in)
				}
			}
			for round := range 3 {
				chain.Nodes[0].Checked.Store(0)
				overtakes.Store(d.checkedNow(fmt.Sprint("~other", round)))
				var last <-chan reply[*receipt.Ending]
				for _, prefix := range prefixes {
					last = d.send(chain.Transfer(fmt.Sprint(prefix, round), 1))
				}
				for range 2 {
					time.Sleep(askAgainTime + 4*reviewInterval)
					chain.Step()
					chain.Step()
				}
				if time.Sleep(reviewInterval); len(last) == 0 || overtakes.Load() != nil {
					t.Fatalf("in round %d it has no answer, or was not overtaken", round)
				}
				must.Do((<-last).err)
				time.Sleep(2 * pingInterval)
			}
		}))
	}
}

func (d busyDesk) checkedNow(ref string) *instruction.Instruction {
	in := d.chain.Transfer(ref, 1)
	in.Checked, in.Signatures = d.chain.Nodes[0].Ledger().Final().Height, nil
	return signedBy(d.chain, in, payer)
}

// This is bug 286 too. The way to a block takes as long as three blocks, and the ledger remembers one.
func TestRandomRefsGetThroughALedgerThatForgetsFasterThanTheyArrive(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const interval = 100 * time.Millisecond
		chain := startChainWithArchives(t, 1, 1, keeping(0))
		chain.Run(interval)
		chain.Nodes[0].Fail(apitest.Deceiving)
		chain.Nodes[0].AtPool = func(envelopes [][]byte) {
			for _, e := range envelopes {
				time.AfterFunc(3*interval, func() { chain.Offer(e) })
			}
		}
		d := busyDesk{warmClient(t, chain, nodesOf(chain)), t, chain}
		must.Get(d.Final(testContext(t)))
		var rows sync.WaitGroup
		for i := range 60 {
			rows.Go(func() {
				if took := d.settle(chain.Transfer(fmt.Sprint("~", i), 1)); took > 2900*time.Millisecond { // That allows for being barred twice.
					t.Errorf("row %d took %v", i, took)
				}
			})
			time.Sleep(2 * interval)
		}
		rows.Wait()
	})
}

func TestARelayThatFreezesWithAnEnvelopeInHandIsLeftAtOnce(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 2)
		d := startBusyDesk(t, chain, nodesOf(chain))
		d.mutex.Lock()
		d.patience.congestedAt = time.Now() // Not even a client that has been patient waits longer.
		favourite := d.choose(&submission{}, time.Now()).validator
		d.mutex.Unlock()
		chain.Nodes[favourite].Fail(apitest.Paused)
		before := chain.Nodes[1-favourite].Submitted.Load()
		d.send(chain.Transfer("second", 1))
		time.Sleep(300 * time.Millisecond)
		if chain.Nodes[1-favourite].Submitted.Load() == before {
			t.Error("it is still with the frozen relay")
		}
	})
}

func TestARelayThatIsOnlyBusyKeepsItsEnvelope(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 2)
		var slow atomic.Bool
		for _, node := range chain.Nodes {
			node.AtPool = func([][]byte) {
				if slow.Swap(false) {
					time.Sleep(silenceTime * 3 / 2)
				}
			}
		}
		d := startBusyDesk(t, chain, nodesOf(chain))
		time.Sleep(2 * pingInterval)
		before := checked(chain)
		slow.Store(true)
		d.settle(chain.Transfer("second", 1))
		if checked(chain) > before+1 {
			t.Error("it has gone to another relay")
		}
	})
}

func onTail(change func(*v1.TailPage)) lie {
	return lie{response: func(response *v1.SettleResponse) {
		if page := response.GetTail(); page != nil && page.Refusal == "" {
			change(page)
		}
	}}
}

func onEntries(change func(*history.Page, *v1.TailPage)) lie {
	return onTail(func(said *v1.TailPage) {
		if page := history.ReadPage(wire.NewReader(said.Page)); len(page.Entries) > 0 {
			change(page, said)
			said.Page = page.Append(nil)
		}
	})
}

func TestNoRelayCanHideOrFalsifyAnOutcomeInATail(t *testing.T) {
	for name, l := range map[string]lie{
		"silence": {request: func(request *v1.SettleRequest) { request.Tail = nil }},
		"refusal": onTail(func(page *v1.TailPage) { page.Refusal = "no" }),
		"a later start": {request: func(request *v1.SettleRequest) {
			if request.Tail != nil {
				request.Tail.FromHeight += 100
			}
		}},
		"an earlier start": {request: func(request *v1.SettleRequest) {
			if request.Tail != nil {
				request.Tail.FromHeight, request.Tail.FromNumber = 0, 0
			}
		}},
		"no end":           onTail(func(page *v1.TailPage) { page.Last, page.NextNumber = false, 0 }),
		"no proofs":        onTail(func(page *v1.TailPage) { page.Proofs = nil }),
		"another's number": onTail(func(page *v1.TailPage) { page.Tail++ }),
		"wrong places": onEntries(func(_ *history.Page, said *v1.TailPage) {
			said.Proofs[0].Places = append(said.Proofs[0].Places, 1<<20)
		}),
		"a withheld outcome": onEntries(func(page *history.Page, _ *v1.TailPage) { page.Entries[0].Items[0].Leaf = nil }),
		"another outcome":    onEntries(func(page *history.Page, _ *v1.TailPage) { page.Entries[0].Items[0].Leaf[0]++ }),
	} {
		t.Run(name, bubble.Test(func(t *testing.T) {
			chain := startChain(t, 7, allRelays)
			nodes := nodesOf(chain)[:5]
			for liar := range 2 {
				nodes[liar] = startLiar(t, chain, liar, l)
			}
			d := startBusyDesk(t, chain, nodes)
			d.mutex.Lock()
			slices.SortFunc(d.links, func(a, b *link) int { return int(a.validator) - int(b.validator) })
			d.mutex.Unlock()
			endings := d.open(3)
			d.cancelOpen(3)
			expectEndings(t, endings)
			for round := range 10 {
				if took := d.settle(d.transfers(fmt.Sprint(round, "-"), 3)...); took > 3*testInterval+3*minTailPatience {
					t.Errorf("round %d took %v", round, took)
				}
			}
			d.mutex.Lock()
			defer d.mutex.Unlock()
			if !d.tails.all[0].works {
				t.Error("the tail has broken off")
			}
		}))
	}
}

func TestIfNoRelayGivesATailTheyAreAskedForTheReceipts(t *testing.T) {
	for name, spoil := range map[string]func(*v1.TailRequest) *v1.TailRequest{
		"silence": func(*v1.TailRequest) *v1.TailRequest { return nil },
		"refusal": func(read *v1.TailRequest) *v1.TailRequest { read.Token = ""; return read },
	} {
		t.Run(name, bubble.Test(func(t *testing.T) {
			chain := startChain(t, 2)
			var broken atomic.Bool
			l := lie{request: func(request *v1.SettleRequest) {
				if request.Tail != nil && broken.Load() {
					request.Tail = spoil(request.Tail)
				}
			}}
			d := startBusyDesk(t, chain, []Node{startLiar(t, chain, 0, l), startLiar(t, chain, 1, l)})
			endings := d.open(3)
			broken.Store(true)
			d.cancelOpen(3)
			d.settle(d.transfers("", 3)...)
			expectEndings(t, endings)
		}))
	}
}

func TestATailGivesEachUseOfARefItsOwnAnswer(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 2)
		d := startBusyDesk(t, chain, nodesOf(chain))
		first, again, other := d.send(chain.Transfer("ref", 1)), d.send(chain.Transfer("ref", 1)), d.send(chain.Transfer("ref", 2))
		a, b, c := <-first, <-again, <-other
		if used, is := errors.AsType[*RefUsedError](c.err); a.err != nil || b.err != nil || a.answer.LeafHash() != b.answer.LeafHash() || !is || used.First.LeafHash() != a.answer.LeafHash() {
			t.Errorf("got %+v, %+v and %+v", a, b, c)
		}
		d.settle(chain.Transfer("ref", 1), chain.Transfer("first", 1))
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if waiting := d.tails.all[0].waiting; len(waiting) > 0 {
			t.Errorf("the tail still looks for %v", waiting)
		}
	})
}

func TestWhatATailWillAnswerIsPendingMeanwhile(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		d := startBusyDesk(t, chain, nodesOf(chain))
		chain.Nodes[0].Fail(apitest.Deceiving)
		d.send(chain.Transfer("second", 1))
		time.Sleep(testInterval)
		if status := must.Get(d.Status(testContext(t), payer, "second")); status.Stage != v1.Stage_STAGE_PENDING {
			t.Errorf("it is %v", status.Stage)
		}
	})
}

func TestAStallLeavesFewEnvelopesAndTheyAllSettleAsItEnds(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 2)
		d := busyDesk{warmClient(t, chain, nodesOf(chain)), t, chain}
		for range 6 {
			chain.Step()
			time.Sleep(testInterval)
		}
		var answers []<-chan reply[*receipt.Ending]
		for _, in := range d.transfers("", 350) {
			answers = append(answers, d.send(in))
			time.Sleep(100 * time.Millisecond)
		}
		resumed := time.Now()
		chain.Run(testInterval)
		for _, answer := range answers {
			must.Do((<-answer).err)
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if took := time.Since(resumed); d.lastNumber > 60 || took > 6*testInterval {
			t.Errorf("%d envelopes took %v", d.lastNumber, took)
		}
	})
}

func TestWhileEveryRelayIsSlowWithATailNothingIsSentAgainAndFewAreAsked(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 10, allRelays)
		var slow atomic.Bool
		var asked atomic.Int64
		var nodes []Node
		for validator := range chain.Nodes {
			nodes = append(nodes, startLiar(t, chain, validator, lie{request: func(request *v1.SettleRequest) {
				if request.Tail != nil && slow.Load() {
					asked.Add(1)
					time.Sleep(2 * time.Second)
					slow.Store(false)
				}
			}}))
		}
		d := startBusyDesk(t, chain, nodes)
		time.Sleep(2 * pingInterval)
		before := checked(chain)
		slow.Store(true)
		d.settle(d.transfers("", 10)...)
		if time.Sleep(3 * time.Second); asked.Load() > 4 || checked(chain) != before+10 {
			t.Errorf("%d were asked, and they checked %d instructions", asked.Load(), checked(chain)-before)
		}
	})
}
