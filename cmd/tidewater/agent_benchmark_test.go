package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var locksPerSecond = flag.Int("locks-per-second", 1000, "the rate of BenchmarkOutsidePayments")

// BenchmarkOutsidePayments times each trade from the asking for its hashes to the seller's ending, for a minute. After 15 s
// the network of the bonds loses 30% of its stake, and after 40 s that of the cash. One payment in 20 is refused.
func BenchmarkOutsidePayments(b *testing.B) {
	dir, flags := b.TempDir(), []string{"--validators", "10"}
	bonds, cash := startDevnetIn(b, dir+"/bonds", flags...), startDevnetIn(b, dir+"/cash", flags...)
	must.Do(os.WriteFile(dir+"/accounts.csv", []byte("member,account,key\n1,1/1,cash/members/1.key\n2,2/1,cash/members/2.key\n4,4/1,cash/members/4.key\n"), 0o600))
	url := regexp.MustCompile(`http://[0-9.:]+`).FindString(startLogged(b, agentIn(b, dir, "--cash-genesis=cash/genesis.json"), dir+"/agent.log", "msg=working"))
	signers := map[uint64]instruction.Signer{1: bonds.signer(1), 2: bonds.signer(2), 4: bonds.signer(4)}
	must.Get(cash.Positions(b.Context(), cash.signer(1)))

	const ticks, perSecond = 1200, 20
	waits, paid := make([]time.Duration, ticks**locksPerSecond/perSecond), map[uint64]uint64{}
	var ended sync.WaitGroup
	began, n := time.Now(), 0
	for tick := range ticks {
		due := began.Add(time.Duration(tick) * time.Second / perSecond)
		time.Sleep(time.Until(due))
		if victim := map[int]*runningDevnet{15 * perSecond: bonds, 40 * perSecond: cash}[tick]; victim != nil {
			fmt.Fprintln(victim.commands, "kill 30%")
		}
		sides := make([]*instruction.Instruction, *locksPerSecond/perSecond)
		for i := range sides {
			parties := [][2]uint64{{2, 4}, {2, 4}, {2, 4}, {2, 1}, {4, 2}, {1, 4}}[rand.IntN(6)]
			sides[i] = lockedSide(n+i, parties[0], parties[1], 1, 1+rand.Uint64N(100)+uint64((n+i)%20/19)*tooMuch)
		}
		must.Do(client.AskAgent(b.Context(), url, sides...))
		for _, side := range sides {
			other, wait, want := *side, &waits[n], instruction.Returned
			if other.Kind, n = instruction.ReceiveFree, n+1; side.Lock.Amount < tooMuch {
				want, paid[side.From.Member] = instruction.Settled, paid[side.From.Member]+side.Lock.Amount
			}
			ended.Add(1)
			must.Do(bonds.SubmitForFirst(b.Context(), &other, func(*receipt.Receipt, error) {}, client.SignWith(signers[other.To.Member])))
			must.Do(bonds.Submit(b.Context(), side, func(ending *receipt.Ending, err error) {
				if *wait = time.Since(due); err != nil || ending.Outcome != want {
					b.Errorf("%s is not %v: %v", side.Ref, want, err)
				}
				ended.Done()
			}, client.SignWith(signers[side.From.Member])))
		}
	}
	ended.Wait()
	for seller := range signers {
		must.Do(cash.Feed(b.Context(), cash.signer(int(seller)), client.FeedRequest{}, func(page *receipt.FeedPage) error {
			for _, o := range page.Outcomes {
				if o.Instruction.To.Member == seller {
					paid[seller] -= o.Moved().Amount
				}
			}
			return nil
		}))
		if paid[seller] != 0 {
			b.Errorf("member %d is owed %d", seller, int64(paid[seller]))
		}
	}
	for second := 0; second < ticks/perSecond; second += 10 {
		b.Logf("from %2d s: worst %.1f s", second, slices.Max(waits[second**locksPerSecond:][:10**locksPerSecond]).Seconds())
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds(), "p50-s")
	b.ReportMetric(waits[len(waits)*99/100].Seconds(), "p99-s")
	b.ReportMetric(waits[len(waits)-1].Seconds(), "worst-s")
}
