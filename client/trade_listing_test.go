package client

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// openHeldTrades has the payer put so many trades on hold, under the refs T-0 and up.
func openHeldTrades(chain *apitest.Chain, count int) {
	var drafts []instruction.Draft
	for i := range count {
		in := &instruction.Instruction{Kind: instruction.FOP, Ref: fmt.Sprint("T-", i), Expiry: 1 << 50, ISIN: apitest.Bond, Quantity: 1,
			From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 2, ID: "7"}, Schedule: instruction.Schedule{Hold: true}}
		drafts = append(drafts, instruction.Draft{Instruction: in, Signers: []instruction.Signer{payer}})
	}
	for len(drafts) > 0 {
		sealed := must.Get(instruction.Seal(chain.ID, rand.Reader, drafts[:min(len(drafts), 1000)]...))
		chain.Offer(sealed.Encode())
		chain.Step()
		drafts = drafts[len(sealed.Bodies):]
	}
	chain.Step()
}

func TestALargeBookIsReadWholeThoughItTakesLongAndANodeLies(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		const count, largePages = 56_000, 4
		chain := startChain(t, 4, func(file *genesis.File) { file.Settlement.MaxOpen = 1 << 20 })
		openHeldTrades(chain, count)
		var sentWhole atomic.Int32
		var nodes []Node
		for validator := range chain.Nodes { // Whichever is first asked for a large page lies about it.
			nodes = append(nodes, startLiar(t, chain, validator, lie{any: func(answer proto.Message) {
				page, _ := answer.(*v1.ListOpenTradesResponse)
				for _, trade := range page.GetTrades() {
					trade.Fields = nil // A liar doesn't pass on the client's wish for only the bytes.
				}
				if len(page.GetTrades()) > 2048 && sentWhole.Add(1) == 1 {
					page.Trades = page.Trades[1:]
				}
			}}))
		}
		c := warmClient(t, chain, nodes)
		read := 0
		must.Succeed(t, c.ReadOpenTrades(testContext(t), buyer, TradeFilter{}, func(page OpenTrades) error {
			for _, trade := range page.Trades {
				if want := fmt.Sprint("T-", read); trade.Instruction.Ref != want {
					return fmt.Errorf("got %s in place of %s", trade.Instruction.Ref, want)
				}
				read++
			}
			time.Sleep(time.Second) // The bubble's time passes once the digests have gone ahead.
			for range 20 {          // Together that is longer than a node keeps a listing that nobody reads.
				chain.Step()
			}
			return nil
		}))
		if read != count || sentWhole.Load() != largePages+1 {
			t.Errorf("read %d trades, for which nodes sent %d large pages", read, sentWhole.Load())
		}
	})
}

func TestARefIsFoundWithoutReadingTheBook(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		openHeldTrades(chain, 2100)
		var most atomic.Int64
		c := clientThatPrefers(t, chain, startLiar(t, chain, 3, lie{any: func(answer proto.Message) {
			if page, is := answer.(*v1.ListOpenTradesResponse); is {
				most.Store(max(most.Load(), int64(len(page.Trades))))
			}
		}}))
		found := must.Get(c.FindOpenTrades(testContext(t), buyer, TradeFilter{Refs: []string{"T-2099", "none"}})).Trades
		if len(found) != 1 || found[0].Instruction.Ref != "T-2099" || most.Load() != 1 {
			t.Errorf("found %d trades, and a node sent %d", len(found), most.Load())
		}
	})
}
