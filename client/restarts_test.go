package client

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func isStopped(err error) bool { return errors.As(err, new(*receipt.UnconfirmedRestartError)) }

// everyCall returns calls that each need the network.
func everyCall(c *Client, chain *apitest.Chain) map[string]func(context.Context) error {
	failure := func(_ any, err error) error { return err }
	return map[string]func(context.Context) error{
		"Transfer":       func(ctx context.Context) error { return failure(c.Transfer(ctx, chain.Transfer("new", 1), payer)) },
		"Void":           func(ctx context.Context) error { return failure(c.Void(ctx, payer, "void")) },
		"Status":         func(ctx context.Context) error { return failure(c.Status(ctx, payer, "never")) },
		"Await":          func(ctx context.Context) error { return failure(c.Await(ctx, payer, "never")) },
		"LookUp":         func(ctx context.Context) error { return failure(c.LookUp(ctx, payer, "never")) },
		"Final":          func(ctx context.Context) error { return failure(c.Final(ctx)) },
		"Positions":      func(ctx context.Context) error { return failure(c.Positions(ctx, payer)) },
		"Statement":      func(ctx context.Context) error { return failure(c.Statement(ctx, payer, 1<<20)) },
		"OpenTrades":     func(ctx context.Context) error { return failure(c.OpenTrades(ctx, payer, nil)) },
		"Members":        func(ctx context.Context) error { return failure(c.Members(ctx)) },
		"Governance":     func(ctx context.Context) error { return failure(c.Governance(ctx)) },
		"FetchHandovers": c.FetchHandovers,
		"Feed": func(ctx context.Context) error {
			return c.Feed(ctx, payer, FeedRequest{Follow: true}, func(*receipt.FeedPage) error { return nil })
		},
		"Outcomes": func(ctx context.Context) error {
			return c.Outcomes(ctx, payer, Cursor{}, func(*receipt.Receipt, Cursor) error { return nil })
		},
	}
}

func TestEveryCallOfAClientThatHasNotConfirmedARestartSaysSo(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 2)
		chain.Restart() // No block of the new table has come yet, so no proof gives the restart away.
		expectStops := func() {
			for name := range everyCall(nil, chain) {
				c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain)})
				for _, when := range []string{"first", "again"} {
					ctx := testContext(t)
					if err := everyCall(c, chain)[name](ctx); !isStopped(err) || ctx.Err() != nil {
						t.Errorf("%s, %s: %v", name, when, err)
					}
				}
			}
		}
		expectStops()
		chain.Run(testInterval)
		expectStops()
		for _, node := range chain.Nodes {
			if taken := node.Submitted.Load(); taken > 0 {
				t.Errorf("a node has taken %d of its instructions", taken)
			}
		}
	})
}

func TestARunningClientStopsAtARestartAndSoDoesTheNextRun(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 2)
		stop := chain.Run(testInterval)
		options := Options{Genesis: chain.Genesis, Nodes: nodesOf(chain), Handovers: filepath.Join(t.TempDir(), "handovers.json")}
		c, waiting := startClient(t, options), make(chan error)
		before := must.Get(c.Transfer(testContext(t), chain.Transfer("before", 1)))
		open := chain.Transfer("open", 1)
		open.Schedule.Hold = true
		calls := everyCall(c, chain)
		calls["open"] = func(ctx context.Context) error { _, err := c.Transfer(ctx, open, payer); return err }
		outstanding := []string{"open", "Feed", "Outcomes", "Statement"}
		for _, name := range outstanding {
			go func() { waiting <- calls[name](testContext(t)) }()
		}
		must.Get(c.Transfer(testContext(t), chain.Transfer("meanwhile", 1)))
		stop()
		id := chain.Restart()
		chain.Run(testInterval)
		for range outstanding {
			if err := <-waiting; !isStopped(err) || !IsUndecided(err) {
				t.Errorf("a call that was outstanding gives %v", err)
			}
		}
		c.Close()
		if _, err := New(options); !isStopped(err) {
			t.Fatalf("the next run gives %v", err)
		}
		must.Succeed(t, receipt.SaveConfirmed(receipt.ConfirmedBeside(options.Handovers), id))
		again := must.Get(startClient(t, options).Transfer(testContext(t), chain.Transfer("before", 1), payer))
		if again.Height != before.Height {
			t.Errorf("it settled at %d, and again at %d", before.Height, again.Height)
		}
	})
}

// fork returns two chains of one genesis. Each has changed its table twice, and the restart keeps the second.
func fork(t *testing.T, desk *Options) (lost, kept *apitest.Chain, id genesis.Hash) {
	lost, kept = startChain(t, 2), startChain(t, 2)
	for stake, chain := range map[uint64]*apitest.Chain{2: lost, 3: kept} {
		for validator := range 2 {
			chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: stake + uint64(validator)}}}))
			for range 8 {
				chain.Step()
			}
		}
	}
	kept.Offer(kept.Transfer("kept", 1).Encode())
	id = kept.Restart()
	lost.Run(testInterval)
	kept.Run(testInterval)
	*desk = Options{Genesis: lost.Genesis, Nodes: nodesOf(lost), Handovers: filepath.Join(t.TempDir(), "handovers.json"), Cache: t.TempDir()}
	return lost, kept, id
}

func TestADeskOfTheLostChainFindsTheRestartAndForgetsThatChain(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var desk Options
		lost, kept, id := fork(t, &desk)
		c := startClient(t, desk)
		undone := must.Get(c.Transfer(testContext(t), lost.Transfer("undone", 1)))
		must.Get(c.LookUp(testContext(t), payer, "undone")) // That fills the cache.
		c.Close()

		desk.Nodes = nodesOf(kept)
		c = startClient(t, desk)
		if _, err := c.Status(testContext(t), payer, "undone"); !isStopped(err) {
			t.Fatalf("before it has confirmed the restart it gets %v", err)
		}
		c.Close()
		desk.ConfirmedRestarts, desk.Nodes = []genesis.Hash{id}, slices.Concat(nodesOf(lost), nodesOf(kept))
		for i := range desk.Nodes {
			desk.Nodes[i].Name = ""
		}
		c = startClient(t, desk)
		if _, err := c.Verifier().Verify(undone.Compact()); !errors.Is(err, receipt.ErrGivenUp) {
			t.Errorf("the receipt that was undone gives %v", err)
		}
		for ref, want := range map[string]bool{"undone": false, "kept": true} {
			if use := must.Get(c.LookUp(testContext(t), payer, ref)); (use.Receipt != nil) != want {
				t.Errorf("%q has the use %+v", ref, use)
			}
		}
		again := must.Get(c.Transfer(testContext(t), kept.Transfer("undone", 1), payer))
		if again.Outcome != instruction.Settled || again.Electorate.Epoch() != 1000 {
			t.Errorf("sent again, it is %v in %v", again.Outcome, again.Electorate)
		}
	})
}

func TestANodeGainsNothingByWithholdingAConfirmedRestart(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var desk Options
		lost, _, id := fork(t, &desk)
		desk.ConfirmedRestarts = []genesis.Hash{id}
		for name, call := range everyCall(startClient(t, desk), lost) {
			if err := call(testContext(t)); err == nil && name != "FetchHandovers" {
				t.Errorf("%s takes the lost chain's answer", name)
			}
		}
	})
}

// Bug 1378. A relay that has failed counts as out of reach for a while, and it may be the only archive.
func TestAClientThatLearnsAConfirmedRestartBlamesNoRelay(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 3)
		id := chain.Restart()
		chain.Run(testInterval)
		c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain), ConfirmedRestarts: []genesis.Hash{id}})
		must.Succeed(t, c.Ready(testContext(t)))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.lastFailure != nil {
			t.Error(c.lastFailure)
		}
	})
}

func TestACursorOfTheLostChainIsRefused(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var desk Options
		lost, kept, id := fork(t, &desk)
		first := func(c *Client, from Cursor) (next Cursor, err error) {
			err = c.Outcomes(testContext(t), payer, from, func(_ *receipt.Receipt, at Cursor) error { next = at; return io.EOF })
			return next, err
		}
		c := startClient(t, desk)
		undone := must.Get(c.Transfer(testContext(t), lost.Transfer("undone", 1)))
		stale, _ := first(c, Cursor{Height: undone.Height})
		c.Close()

		desk.ConfirmedRestarts, desk.Nodes = []genesis.Hash{id}, nodesOf(kept)
		c = startClient(t, desk)
		if _, err := first(c, stale); !errors.Is(err, receipt.ErrGivenUp) {
			t.Errorf("it goes on from %+v, past the receipt of \"kept\": %v", stale, err)
		}
		if _, err := first(c, Cursor{Height: c.Restarts()[0].Common | 1, Order: 1}); !errors.Is(err, receipt.ErrGivenUp) {
			t.Errorf("it goes on within the common block, whose results are in one that may be given up: %v", err)
		}
		must.Get(c.Transfer(testContext(t), kept.Transfer("later", 1)))
		rewound, _ := first(c, Cursor{Height: 1})
		if _, err := first(c, rewound); rewound.Order == 0 || err != io.EOF {
			t.Errorf("from %+v, which is of the kept chain, it gives %v", rewound, err)
		}
	})
}

func TestAFeedsCursorOfTheLostChainSkipsNothingInSilence(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var desk Options
		lost, kept, id := fork(t, &desk)
		read := func(from receipt.Cursor) (refs []string, next receipt.Cursor, err error) {
			c := startClient(t, desk)
			defer c.Close()
			err = c.Feed(testContext(t), payer, FeedRequest{From: from}, func(page *receipt.FeedPage) error {
				for _, outcome := range page.Outcomes {
					refs, next = append(refs, outcome.Instruction.Ref), receipt.Cursor{Number: outcome.Number + 1}
				}
				return nil
			})
			return refs, next, err
		}
		c := startClient(t, desk)
		must.Get(c.Transfer(testContext(t), lost.Transfer("undone", 1)))
		c.Close()
		before, stale, err := read(receipt.Cursor{})
		must.Succeed(t, err)

		desk.ConfirmedRestarts, desk.Nodes = []genesis.Hash{id}, nodesOf(kept)
		if after, _, err := read(stale); err == nil && !slices.Contains(slices.Concat(before, after), "kept") {
			t.Errorf("it has skipped the outcome of \"kept\": it gave %q, and then %q", before, after)
		}
		c = startClient(t, desk)
		var rewound receipt.Cursor
		must.Succeed(t, c.Feed(testContext(t), payer, FeedRequest{}, func(page *receipt.FeedPage) error { rewound = page.Next; return nil }))
		common := c.Restarts()[0].Common | 1
		for from, want := range map[receipt.Cursor]error{stale: receipt.ErrGivenUp, {Height: common + 1}: receipt.ErrGivenUp, {Time: 1}: receipt.ErrGivenUp, {Height: common}: nil, rewound: nil} {
			if _, _, err := read(from); !errors.Is(err, want) {
				t.Errorf("from %+v it gives %v", from, err)
			}
		}
	})
}

// Bug 930. The lost chain is the longer one, and the kept one uses the refs at a height that the desk has checked.
func TestWhatWasCheckedOnALostChainPaysOnceOnTheKeptOne(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		lost, kept := startChainWithArchives(t, 4, 1, keeping(0)), startChainWithArchives(t, 4, 1, keeping(0))
		for range 100 {
			lost.Step()
		}
		id, ctx := kept.Restart(), testContext(t)
		stop := lost.Run(testInterval)
		desk := Options{Genesis: lost.Genesis, Nodes: nodesOf(lost), Cache: t.TempDir()}
		c := startClient(t, desk)
		madeUp, claim := must.Get(c.NewRef(ctx)), must.Get(c.LookUp(ctx, payer, "~random")).Checked
		c.Close()
		stop()

		early := kept.Transfer(madeUp, 1)
		early.Checked, early.Signatures = MadeUpAt(madeUp), nil
		settleDirectly(kept, signedBy(kept, early, payer), kept.Transfer("~random", 1))
		for range 120 {
			kept.Step()
		}
		late := kept.Transfer("~random", 1)
		late.Checked, late.Signatures = claim, nil
		settleDirectly(kept, signedBy(kept, late, payer))
		kept.Run(testInterval)
		desk.ConfirmedRestarts, desk.Nodes, desk.Handovers = []genesis.Hash{id, id}, nodesOf(kept), filepath.Join(t.TempDir(), "handovers.json")
		c = startClient(t, desk)
		must.Succeed(t, c.FetchHandovers(testContext(t)))
		c.Close()
		desk.Nodes = []Node{startPruned(t, kept, 0, nil), startPruned(t, kept, 1, noFeed), startPruned(t, kept, 2, noFeed)}
		c, ctx = startClient(t, desk), testContext(t)
		for _, ref := range []string{madeUp, "~random"} {
			if r := must.Get(c.Transfer(ctx, kept.Transfer(ref, 1), payer)); r.Height > 50 {
				t.Errorf("%q has paid again, at height %d", ref, r.Height)
			}
		}
		fresh := must.Get(c.NewRef(ctx))
		for _, ref := range []string{fresh, "~new"} {
			if r := must.Get(c.Transfer(ctx, kept.Transfer(ref, 1), payer)); r.Instruction.Checked < instruction.CheckedAt(1, 120) {
				t.Errorf("%q was checked at %d", ref, r.Instruction.Checked)
			}
		}
		if MadeUpAt(fresh) < instruction.CheckedAt(1, 120) {
			t.Errorf("%q names no restart", fresh)
		}
	})
}

// Bug 1485. One node of four has a restart, which a revoked key may have helped to sign.
func TestOneNodesRestartStopsNoDeskOfASoundChain(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		sound, rogue := startChain(t, 4), startChain(t, 4)
		id := rogue.Restart()
		sound.Run(testInterval)
		rogue.Run(testInterval)
		var warned atomic.Bool
		desk := Options{Genesis: sound.Genesis, Nodes: slices.Concat(nodesOf(rogue)[:1], nodesOf(sound)[1:]), Handovers: filepath.Join(t.TempDir(), "handovers.json")}
		desk.Warn = func(err error) { warned.CompareAndSwap(false, strings.Contains(err.Error(), id.String())) }
		c := startClient(t, desk)
		must.Succeed(t, c.FetchHandovers(testContext(t)))
		paid := must.Get(c.Transfer(testContext(t), sound.Transfer("paid", 1)))
		c.Close()
		c = startClient(t, desk)
		if _, err := c.Verifier().Verify(paid.Compact()); err != nil || !warned.Load() {
			t.Errorf("its receipt gives %v, and it was warned: %v", err, warned.Load())
		}
		c.Close()

		for name, nodes := range map[string][]Node{"half of stake has it": slices.Concat(nodesOf(rogue)[:2], nodesOf(sound)[2:]), "too few answer": nodesOf(rogue)[:1]} {
			c = startClient(t, Options{Genesis: sound.Genesis, Nodes: nodes})
			if err := c.FetchHandovers(testContext(t)); !isStopped(err) {
				t.Errorf("%s, and the desk gets %v", name, err)
			}
			if _, err := c.Verifier().Verify(paid.Compact()); !errors.As(err, new(*receipt.UnprovenError)) {
				t.Errorf("%s, and its receipt gives %v", name, err)
			}
		}
	})
}

// Bug 1485. The table still lists the key of operator 1, which has signed the restart.
func TestNoDeskTakesARestartThatRestsOnASuspendedOperator(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		sound, rogue := startChain(t, 4), startChain(t, 4)
		id := rogue.Restart()
		sound.Run(testInterval)
		rogue.Run(testInterval)
		operators := startClient(t, Options{Genesis: sound.Genesis, Nodes: nodesOf(sound)})
		suspension := instruction.Instruction{Kind: instruction.Suspend, Ref: "suspension", Subject: 1}
		suspended := must.Get(operators.Instruct(testContext(t), &suspension, ledgertest.Signer(0, 0), ledgertest.Signer(3, 0)))
		if suspended.Outcome != instruction.Settled {
			t.Fatalf("the suspension is %v", suspended.Outcome)
		}
		var wasShown atomic.Bool
		desk := Options{Genesis: sound.Genesis, Nodes: slices.Concat(nodesOf(rogue)[:1], nodesOf(sound)[1:]), Handovers: filepath.Join(t.TempDir(), "handovers.json")}
		desk.Warn = func(err error) { wasShown.CompareAndSwap(false, strings.Contains(err.Error(), id.String())) }
		for range 2 { // The second starts from what the first has saved.
			c := startClient(t, desk)
			err := c.FetchHandovers(testContext(t))
			if err != nil || len(c.Verifier().Restarts()) > 0 {
				t.Fatalf("the desk has taken it: %v", err)
			}
			must.Get(c.Verifier().Verify(suspended.Compact()))
			c.Close()
		}
		if !wasShown.Load() {
			t.Error("no node has shown it")
		}
	})
}
