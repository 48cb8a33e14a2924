package client

import (
	"crypto/md5"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var buyer = ledgertest.Signer(2, 0)

// keeping has the ledger remember so many refs. With 0 it forgets each in the next block.
func keeping(count uint32) func(*genesis.File) {
	return func(file *genesis.File) { file.Parameters.BlockInterval, file.Parameters.RefsKept = 100, count }
}

func signedBy(chain *apitest.Chain, in *instruction.Instruction, signers ...instruction.Signer) *instruction.Instruction {
	signed := *in
	for _, signer := range signers {
		signed.Sign(chain.ID, signer)
	}
	return &signed
}

func cashForBuyer() *instruction.Instruction {
	return &instruction.Instruction{Kind: instruction.Fund, Ref: "cash", Expiry: 1 << 50, By: 2, To: instruction.Account{Member: 2, ID: "7"}, Currency: "USD", Amount: 1_000_000}
}

// settleDirectly carries out instructions, and makes enough blocks for a ledger that keeps no refs to forget them.
func settleDirectly(chain *apitest.Chain, all ...*instruction.Instruction) {
	for _, in := range all {
		chain.Offer(in.Encode())
	}
	for range 4 {
		chain.Step()
	}
}

// rejecting has a relay turn away each instruction for which judge gives a reason.
func rejecting(judge func(envelope, body []byte) v1.Reason) lie {
	type stream struct {
		rejections chan map[uint32]*v1.FieldError
	}
	return lie{perStream: func(l *lie) {
		s := stream{make(chan map[uint32]*v1.FieldError, maxUnacknowledged+1)}
		l.request = func(request *v1.SettleRequest) {
			rejections := map[uint32]*v1.FieldError{}
			index := uint32(0)
			request.Unwanted = append(request.Unwanted, make([]byte, maxSubmissionItems/8)...)
			for _, encoded := range request.Instructions {
				sealed, _ := instruction.ReadSealed(encoded)
				for i, body := range sealed.Bodies {
					at := index + uint32(i)
					if reason := judge(encoded, body); reason != 0 {
						request.Unwanted[at/8] |= 1 << (at % 8)
						rejections[at] = &v1.FieldError{Field: "ref", Problem: "no", Reason: reason}
					}
				}
				index += uint32(max(len(sealed.Bodies), 1))
			}
			s.rejections <- rejections
		}
		l.response = func(response *v1.SettleResponse) {
			if acknowledgement := response.GetAcknowledgement(); acknowledgement != nil {
				rejections := <-s.rejections
				maps.Copy(rejections, acknowledgement.Rejections)
				acknowledgement.Rejections = rejections
			}
		}
	}}
}

func noFeed(*v1.FeedRequest) error {
	return connect.NewError(connect.CodeNotFound, errors.New("pruned"))
}

// startPruned starts an honest relay that has no receipt of any ref which its ledger has forgotten.
func startPruned(t *testing.T, chain *apitest.Chain, validator int, feed func(*v1.FeedRequest) error) Node {
	barOf := func(sender uint64, ref string) uint64 {
		return chain.Nodes[validator].Ledger().FinalRefs().Bar(refs.NameOf(sender, ref))
	}
	pruned := rejecting(func(_, body []byte) v1.Reason {
		if in := must.Get(instruction.DecodeBody(body)); chain.Nodes[validator].Ledger().FinalRefs().Believed(in.Checked) < barOf(in.Sender(), in.Ref) {
			return v1.Reason_REASON_CHECK_HISTORY
		}
		return 0
	})
	pruned.feed, pruned.any = feed, func(response proto.Message) {
		said, _ := response.(*v1.GetStatusResponse)
		for i, status := range said.GetStatuses() {
			if bar := barOf(payer.Member, status.Ref); bar > 0 && status.Stage != v1.Stage_STAGE_OPEN {
				said.Statuses[i] = &v1.InstructionStatus{Ref: status.Ref, Stage: v1.Stage_STAGE_UNKNOWN, ForgottenHeight: bar}
			}
		}
	}
	return startLiar(t, chain, validator, pruned)
}

// startForgetful starts a chain that has forgotten that "old" has settled. Its first node has the feed, and no node has any
// other way to that receipt.
func startForgetful(t *testing.T) (*apitest.Chain, []Node) {
	chain := startChainWithArchives(t, 4, 1, keeping(0))
	settleDirectly(chain, chain.Transfer("old", 5))
	chain.Run(testInterval / 2)
	return chain, []Node{startPruned(t, chain, 0, nil), startPruned(t, chain, 1, noFeed), startPruned(t, chain, 2, noFeed)}
}

func isUndecidedFor(err error, reason instruction.Reason) bool {
	undecided, is := errors.AsType[*UndecidedError](err)
	return is && undecided.Reason == reason
}

func TestAForgottenRefGetsItsFirstAnswerFromAnArchiveThatIsNotTrusted(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, nodes := startForgetful(t)
		c, ctx := warmClient(t, chain, nodes), testContext(t)
		if r, err := c.Transfer(ctx, chain.Transfer("old", 5), payer); err != nil || r.Height != 1 {
			t.Errorf("the same terms: %+v, %v", r, err)
		}
		_, err := c.Transfer(ctx, chain.Transfer("old", 6), payer)
		if used, is := errors.AsType[*RefUsedError](err); !is || used.First.Outcome != instruction.Settled || !slices.Equal(used.Fields, []string{"quantity"}) {
			t.Errorf("other terms: %v", err)
		}
		for ref, want := range map[string]v1.Stage{"old": v1.Stage_STAGE_FINAL, "new": v1.Stage_STAGE_UNKNOWN} {
			if status, err := c.Status(ctx, payer, ref); err != nil || status.Stage != want {
				t.Errorf("the status of %q: %+v, %v", ref, status, err)
			}
		}
		if r, err := c.Await(ctx, payer, "old"); err != nil || r.Height != 1 {
			t.Errorf("awaiting it: %+v, %v", r, err)
		}
		if r, err := c.Transfer(ctx, chain.Transfer("new", 5), payer); err != nil || r.Outcome != instruction.Settled || r.Instruction.Checked == 0 {
			t.Errorf("a new ref below it: %+v, %v", r, err)
		}
	})
}

func TestWithoutAnArchiveOnlyARefThatMayBeForgottenIsUndecided(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, nodes := startForgetful(t)
		liar := startLiar(t, chain, 3, func() lie {
			l := rejecting(func(_, _ []byte) v1.Reason { return v1.Reason_REASON_CHECK_HISTORY })
			l.feed, l.status = noFeed, func(status *v1.InstructionStatus) { *status = v1.InstructionStatus{Stage: v1.Stage_STAGE_UNKNOWN} }
			return l
		}())
		c, ctx := warmClient(t, chain, append(nodes[1:], liar)), testContext(t)
		makeLastResort(c, nodes[1])
		makeLastResort(c, nodes[2])
		for _, ref := range []string{must.Get(c.NewRef(ctx)), "ole"} {
			if r, err := c.Transfer(ctx, chain.Transfer(ref, 1), payer); err != nil || r.Outcome != instruction.Settled {
				t.Errorf("%q: %+v, %v", ref, r, err)
			}
		}
		if _, err := c.Transfer(ctx, chain.Transfer("old", 5), payer); !isUndecidedFor(err, instruction.CheckHistory) || !errors.Is(err, ErrPruned) {
			t.Errorf("sent again: %v", err)
		}
		if status, err := c.Status(ctx, payer, "old"); !errors.Is(err, ErrPruned) {
			t.Errorf("its status: %+v, %v", status, err)
		}
	})
}

func TestRefsInNoOrderAreTurnedAwayOnlyUntilTheKeysAreRead(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChainWithArchives(t, 1, 1, keeping(64))
		for i := range 200 {
			chain.Offer(chain.Transfer(fmt.Sprint("~", i), 1).Encode())
		}
		settleDirectly(chain)
		chain.Run(testInterval / 2)
		var turnedAway, fromTheStart atomic.Int64
		node := startLiar(t, chain, 0, lie{
			response: func(response *v1.SettleResponse) {
				turnedAway.Add(int64(len(response.GetAcknowledgement().GetRejections())))
			},
			feed: func(request *v1.FeedRequest) error {
				if request.FromNumber == 0 {
					fromTheStart.Add(1)
				}
				return nil
			},
		})
		options := Options{Genesis: chain.Genesis, Nodes: []Node{node}, Cache: t.TempDir()}
		for run := range int64(2) {
			c := startClient(t, options)
			for i := range 5 {
				must.Get(c.Transfer(testContext(t), chain.Transfer(fmt.Sprint("~new", run, i), 1), payer))
			}
			if c.Close(); turnedAway.Load() != run+1 || fromTheStart.Load() != 1 {
				t.Errorf("after run %d, %d copies were turned away, and the keys were downloaded %d times", run, turnedAway.Load(), fromTheStart.Load())
			}
		}
	})
}

func TestADeskOfUUIDsIsNotTurnedAwayWhenTheLedgerBeginsToForget(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChainWithArchives(t, 1, 1, keeping(64))
		chain.Run(testInterval / 2)
		var turnedAway atomic.Int64
		node := startLiar(t, chain, 0, lie{response: func(response *v1.SettleResponse) {
			turnedAway.Add(int64(len(response.GetAcknowledgement().GetRejections())))
		}})
		c := startClient(t, Options{Genesis: chain.Genesis, Nodes: []Node{node}})
		uuid := func(i int) string { return fmt.Sprintf("%x", md5.Sum([]byte{byte(i)})) }
		for i := range 200 {
			must.Get(c.Transfer(testContext(t), chain.Transfer(uuid(i), 1), payer))
		}
		if chain.Nodes[0].Ledger().FinalRefs().Bar(refs.NameOf(payer.Member, uuid(200))) == 0 {
			t.Fatal("the ledger has forgotten nothing")
		}
		if turnedAway.Load() > 0 {
			t.Errorf("%d copies were turned away", turnedAway.Load())
		}
	})
}

// The two chains have one genesis, as when a test network is started afresh.
func TestACacheOfAnotherHistoryIsDiscarded(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		cache := t.TempDir()
		for _, ref := range []string{"~other", "~old"} {
			chain := startChainWithArchives(t, 1, 1, keeping(0))
			settleDirectly(chain, chain.Transfer(ref, 5))
			chain.Run(testInterval / 2)
			c := startClient(t, Options{Genesis: chain.Genesis, Nodes: []Node{startPruned(t, chain, 0, nil)}, Cache: cache})
			if r, err := c.Transfer(testContext(t), chain.Transfer(ref, 5), payer); err != nil || r.Height != 1 {
				t.Errorf("%s: %+v, %v", ref, r, err)
			}
			c.Close()
		}
		if chains := must.Get(os.ReadDir(cache)); len(chains) != 1 {
			t.Errorf("the chains share no cache: %v", chains)
		}
	})
}

func TestVoidForcesAnAnswer(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, nodes := startForgetful(t)
		c, ctx := warmClient(t, chain, nodes), testContext(t)
		for ref, want := range map[string]instruction.Kind{"old": instruction.FOP, "withheld": instruction.Void} {
			if r, err := c.Void(ctx, payer, ref); err != nil || r.Instruction.Kind != want {
				t.Errorf("%s: %+v, %v", ref, r, err)
			}
		}
		_, err := c.Transfer(ctx, chain.Transfer("withheld", 1), payer)
		if used, is := errors.AsType[*RefUsedError](err); !is || !used.Voided() {
			t.Errorf("under a void ref: %v", err)
		}
	})
}

func TestAReservedCopyOutlastsTheLedgersMemory(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, nodes := startForgetful(t)
		c, ctx, in := warmClient(t, chain, nodes), testContext(t), chain.Transfer("~draft", 1)
		must.Succeed(t, c.Reserve(ctx, payer, in))
		settleDirectly(chain, chain.Transfer("later", 1))
		if r, err := c.Transfer(ctx, signedBy(chain, in, payer)); err != nil || r.Outcome != instruction.Settled {
			t.Errorf("reserved: %+v, %v", r, err)
		}
		in.Ref = "~unreserved"
		if _, err := c.Transfer(ctx, signedBy(chain, in, payer)); !isUndecidedFor(err, instruction.CheckHistory) {
			t.Errorf("not reserved: %v", err)
		}
	})
}

func sale(chain *apitest.Chain, ref string, checked uint64) *instruction.Instruction {
	in := chain.Transfer(ref, 1)
	in.Kind, in.Currency, in.Amount, in.Checked, in.Signatures = instruction.DVP, "USD", 1, checked, nil
	return in
}

func TestASenderSignsAnothersCheckedOnlyIfItsHistoryBearsThatOut(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, nodes := startForgetful(t)
		c := warmClient(t, chain, nodes)
		for _, test := range []struct {
			ref     string
			checked uint64
			signs   bool
		}{{"old", 2, false}, {"new", 1 << 40, false}, {"~99999.AAAAAAAAAAAAAAAAAAAAAA", 0, false}, {"new", 2, true}} {
			_, err := c.Transfer(testContext(t), signedBy(chain, sale(chain, test.ref, test.checked), buyer.Under("B", 0)), payer)
			if (err == nil) != test.signs || errors.As(err, new(*RejectedError)) == test.signs {
				t.Errorf("%+v: %v", test, err)
			}
		}
	})
}

func TestADraftIsSignedAgainUnderTheRefThatItsCosignerGives(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, nodes := startForgetful(t)
		c := warmClient(t, chain, nodes)
		for ref, earlier := range map[string]instruction.Signer{"~joint": buyer, "~voided": buyer.Under("~old", 0)} {
			must.Get(c.Void(testContext(t), buyer, "~old"))
			in := sale(chain, ref, must.Get(c.Newest(testContext(t))).Height)
			again := must.Get(c.Cosigner(testContext(t), buyer, ref+"-own", in, false))
			if r, err := c.Transfer(testContext(t), signedBy(chain, in, payer, earlier), again); err != nil || r.Instruction.RefOf(buyer.Member) != ref+"-own" {
				t.Errorf("%s gets %+v, %v", ref, r, err)
			}
		}
	})
}

func TestOnlyItsHistoryTellsACosignerOfARefThatTheLedgerHasForgotten(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChainWithArchives(t, 4, 1, keeping(0))
		settleDirectly(chain, signedBy(chain, sale(chain, "sale", 0), payer, buyer.Under("B-1", 0)))
		chain.Run(testInterval / 2)
		c := warmClient(t, chain, []Node{startPruned(t, chain, 0, nil), startPruned(t, chain, 1, noFeed), startPruned(t, chain, 2, noFeed)})
		if r, err := c.Void(testContext(t), buyer, "B-1"); err != nil || r.Instruction.Ref != "sale" {
			t.Errorf("the void gets %+v, %v", r, err)
		}
	})
}

// The sender has the buyer sign twice, the second time with a false Checked. A relay shows the buyer the first refusal.
func TestACosignerIsNotShownAnotherCopysRefusal(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChainWithArchives(t, 2, 2, keeping(0))
		refused := signedBy(chain, sale(chain, "twice", 0), payer, buyer)
		settleDirectly(chain, refused)
		chain.Nodes[1].Fail(apitest.CutOff)
		second := sale(chain, "twice", 3)
		settleDirectly(chain, signedBy(chain, cashForBuyer(), buyer), signedBy(chain, second, payer, buyer))
		silent := startLiar(t, chain, 0, rejecting(func(_, _ []byte) v1.Reason { return v1.Reason_REASON_CHECKED_AHEAD }))
		c := warmClient(t, chain, []Node{silent})
		shown := must.Get(warmClient(t, chain, nodesOf(chain)[1:]).Transfer(testContext(t), refused))
		if r, err := showing(t, c, shown.Receipt, signedBy(chain, second, payer), buyer); err != nil || r.Outcome != instruction.Settled {
			t.Errorf("shown %v, it says %+v, %v", shown.Outcome, r, err)
		}
	})
}

// asSharedProof takes the leaf to be in a full tree, where its place has the bits of its path's sides.
func asSharedProof(submission uint64, inclusion []byte) *v1.SharedProof {
	r := wire.NewReader(inclusion)
	leaf, path := r.Bytes(instruction.MaxLeafSize), merkle.ReadPath(r)
	return &v1.SharedProof{
		Submissions: []uint64{submission}, Indexes: []uint32{0}, Places: []uint32{uint32(path.Sides)}, Count: 1 << len(path.Siblings),
		Leaves: wire.AppendBytes(nil, leaf), Hashes: inclusion[len(inclusion)-len(path.Siblings)*len(merkle.Hash{}):],
	}
}

// showing submits an instruction, has the client's first relay answer it with a receipt, and returns what the client says.
func showing(t *testing.T, c *Client, shown *receipt.Receipt, in *instruction.Instruction, signers ...instruction.Signer) (*receipt.Ending, error) {
	answers := make(chan reply[*receipt.Ending], 1)
	must.Get(c.awaitFinal(testContext(t), 1))
	newest := func() *submission {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.submissions[c.lastNumber]
	}
	send := c.gatherUntilTold(platform{sender: in.Sender(), signed: true})
	must.Do(c.Submit(testContext(t), in, func(r *receipt.Ending, err error) { answers <- reply[*receipt.Ending]{r, err} }, SignAlone(signers...)))
	send()
	finality, inclusion := shown.Parts()
	relay, final := must.Get(c.working(testContext(t)))[0], &v1.FinalReceipts{Finality: finality, Shared: asSharedProof(newest().number, inclusion)}
	c.deliver(must.Get(c.onFinal(testContext(t), relay, final)))
	answer := <-answers
	return answer.answer, answer.err
}

// A thief of the founders' keys makes a chain of its own, on which the payment was refused.
func TestARetiredTablesReceiptCountsOnlyWithItsEntry(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, thiefs := startChainWithArchives(t, 1, 1), startChain(t, 1)
		payment := chain.Transfer("payment", 5)
		settleDirectly(thiefs, thiefs.Transfer("all", apitest.Holding), payment)
		forged := must.Get(warmClient(t, thiefs, nodesOf(thiefs)).Transfer(testContext(t), payment))
		settleDirectly(chain, chain.Transfer("old", 5))
		chain.Run(testInterval / 2)
		c := warmClient(t, chain, nodesOf(chain))
		chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 2}}}))
		settleUntil(t, c, chain, 1)
		if r, err := showing(t, c, forged.Receipt, payment, payer); !forged.Outcome.Refused() || err != nil || r.Outcome != instruction.Settled {
			t.Errorf("shown %v, it says %+v, %v", forged.Outcome, r, err)
		}
		if r, err := c.Transfer(testContext(t), chain.Transfer("old", 5), payer); err != nil || r.Height != 1 || r.Electorate.Epoch() != 1 {
			t.Errorf("a true one: %+v, %v", r, err)
		}
	})
}

// This is bug 770. Each repeat read a whole page of the history, of up to a megabyte.
func TestARepeatAfterAChangeOfTheTableReadsAtMostItsOwnBlocks(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const blocks = 30
		chain := startChain(t, 1)
		chain.Run(testInterval)
		var read atomic.Int64
		nodes := []Node{startLiar(t, chain, 0, lie{page: func(page *v1.FeedResponse) error { read.Add(int64(len(page.Outcomes))); return nil }})}
		c := warmClient(t, chain, nodes)
		var heights []uint64
		for ref := range blocks {
			heights = append(heights, must.Get(c.Transfer(testContext(t), chain.Transfer(ref, 1), payer)).Height)
		}
		chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 2}}}))
		settleUntil(t, c, chain, 1)
		for most, desk := range map[int64]*Client{0: c, 2: warmClient(t, chain, nodes)} {
			read.Store(0)
			must.Get(desk.Final(testContext(t)))
			if r, err := desk.Transfer(testContext(t), chain.Transfer(3, 1), payer); err != nil || r.Height != heights[3] || read.Load() > most {
				t.Errorf("a repeat has read %d outcomes, not %d, and gives %+v, %v", read.Load(), most, r, err)
			}
		}
	})
}

// This is bug 1061. Whoever has a retired table's keys could forge a block that such a clock takes for new.
func TestASlowClockWitnessesNoBlock(t *testing.T) {
	c, now := offlineClient(), time.Now()
	old := &receipt.Block{Height: 2, Time: uint64(now.UnixMilli())}
	if c.advance(old, now); !c.refs.witnessed.has(old) {
		t.Fatal("a new block is not witnessed")
	}
	if c.advance(&receipt.Block{Height: 1000, Time: uint64(now.Add(time.Hour).UnixMilli())}, now); c.refs.witnessed.has(old) {
		t.Error("it is still trusted, though the clock is an hour slow")
	}
	later := *c.table.Epoch
	later.Number++
	c.table.Epoch = &later
	if c.witness(old, now); c.refs.witnessed.has(old) {
		t.Error("a block of a table that is known to have retired is witnessed")
	}
}

func TestWithoutAKeyARetiredTablesReceiptTakesCredibleNodes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		old := chain.Transfer("old", 5)
		settleDirectly(chain, old)
		chain.Run(testInterval / 2)
		chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 3, Amount: 2}}}))
		for count := 1; count <= 2; count++ {
			c := warmClient(t, chain, nodesOf(chain)[:count])
			settleUntil(t, c, chain, 1)
			if _, err := c.Transfer(testContext(t), old); isUndecidedFor(err, instruction.Used) != (count == 1) || (err == nil) != (count == 2) {
				t.Errorf("from %d of 5 units of stake: %v", count, err)
			}
		}
	})
}

func TestAReplacedKeyGetsARetiredTablesReceiptFromCredibleNodes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		old := chain.Transfer("old", 5)
		settleDirectly(chain, old)
		chain.Run(testInterval / 2)
		chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 3, Amount: 2}}}))
		few, enough := warmClient(t, chain, nodesOf(chain)[:1]), warmClient(t, chain, nodesOf(chain)[:2])
		settleUntil(t, few, chain, 1)
		settleUntil(t, enough, chain, 1)
		replacement := &instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "replace", By: payer.Member, Key: ledgertest.Key(payer.Member, 1), Expiry: old.Expiry}
		must.Get(enough.Transfer(testContext(t), replacement, payer))
		if r, err := enough.Transfer(testContext(t), old, payer); err != nil || r.Height != 1 {
			t.Errorf("from 2 of 5 units of stake: %+v, %v", r, err)
		}
		if _, err := few.Transfer(testContext(t), old, payer); !IsUndecided(err) {
			t.Errorf("from 1 of 5 units of stake: %v", err)
		}
	})
}

func TestOfARefsUsesBeforeAMigrationTheOneThatMovedTheseTermsIsTheAnswer(t *testing.T) {
	ours, other := instruction.Instruction{Kind: instruction.Pay, Amount: 1}, instruction.Instruction{Kind: instruction.Pay, Amount: 2}
	uses := []*receipt.Receipt{
		{Block: &receipt.Block{Height: 1}, Instruction: ours, Outcome: instruction.ShortOfCash},
		{Block: &receipt.Block{Height: 2}, Instruction: ours, Outcome: instruction.Settled},
		{Block: &receipt.Block{Height: 3}, Instruction: ours, Outcome: instruction.ShortOfCash},
		{Block: &receipt.Block{Height: 4}, Instruction: other, Outcome: instruction.Settled},
	}
	for first := range uses {
		q := &inquiry{in: ours}
		for _, use := range slices.Concat(uses[first:], uses[:first]) {
			q.consider(use)
		}
		if q.found != uses[1] {
			t.Errorf("from use %d on, it takes that at height %d", first, q.found.Height)
		}
	}
}

func TestNoClientLetsATradeSettleAfterItsGiveUpTime(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		chain.Run(testInterval / 2)
		c, late := warmClient(t, chain, nodesOf(chain)), chain.Transfer("late", 1)
		late.Schedule = instruction.Schedule{Wait: true, GiveUp: time.Now().Add(-time.Hour).UnixMilli()}
		if _, err := c.Transfer(testContext(t), signedBy(chain, late, payer)); !errors.As(err, new(*RejectedError)) {
			t.Errorf("signed elsewhere: %v", err)
		}
		if r, err := c.Transfer(testContext(t), late, payer); err != nil || r.Outcome != instruction.Expired {
			t.Errorf("signed by the client: %+v, %v", r, err)
		}
	})
}

func TestADraftThatIsReservedAtAnArchiveVouchesForItsRef(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChainWithArchives(t, 1, 1, keeping(0))
		settleDirectly(chain, chain.Transfer("old", 5))
		chain.Run(testInterval / 2)
		c, draft := warmClient(t, chain, nodesOf(chain)), chain.Transfer("new", 5)
		eventually(t, "the archive has indexed it", func() bool { return chain.Nodes[0].Ledger().FindUse(refs.NameOf(1, "new")).Forgotten == 0 })
		if err := c.Reserve(testContext(t), payer, draft); err != nil || draft.Checked == 0 {
			t.Errorf("it is checked up to %d: %v", draft.Checked, err)
		}
	})
}

func TestAMadeUpRefNeedsNoArchiveHoweverLongItIsKept(t *testing.T) {
	if openbug.Fails(t, 505, "CHECK_HISTORY") {
		return
	}
	bubble.Run(t, func(t *testing.T) {
		chain, nodes := startForgetful(t)
		c, ctx := warmClient(t, chain, nodes[1:]), testContext(t)
		kept := must.Get(c.NewRef(ctx))
		must.Get(c.Transfer(ctx, chain.Transfer("ole", 1), payer))
		must.Get(c.Transfer(ctx, chain.Transfer(must.Get(c.NewRef(ctx)), 1), payer))
		eventually(t, "the later ref is forgotten", func() bool { return chain.Nodes[1].Ledger().FinalRefs().Bar(refs.NameOf(1, kept)) > MadeUpAt(kept) })
		if _, err := c.Transfer(ctx, chain.Transfer(kept, 1), payer); err != nil {
			t.Error(err)
		}
	})
}
