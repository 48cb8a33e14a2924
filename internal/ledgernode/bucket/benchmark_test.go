package bucket

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/seaweed"
)

var (
	sizes      = flag.String("days", "1,6", "after how many days of 1.6 million transfers BenchmarkOldHistory measures")
	fullDayGap = flag.Duration("full-day-gap", time.Second, "the time between the heights of its second day")
)

const (
	// dayTransfers make 4 billion in ten years.
	dayTransfers = 1_600_000
	// Every day but the second has a few large blocks, since a signature for each of five million heights would take hours.
	usualHeights   = 160
	accounts, isin = 200_000, 2000
	storeDelay     = 30 * time.Millisecond
)

// A closedMarket's accounts each trade one bond, so its ledger doesn't grow. The busiest member has a quarter of the trades.
type closedMarket struct {
	*rand.Rand
	accounts []instruction.Account
	bonds    []string
	refs     int
	// samples are a few of the instructions.
	samples []instruction.Instruction
}

func newClosedMarket() *closedMarket {
	m := &closedMarket{Rand: rand.New(rand.NewPCG(3, 4))}
	for n := range accounts {
		m.accounts = append(m.accounts, instruction.Account{Member: uint64(math.Pow(ledgertest.MarketMembers+1, m.Float64())) - 1, ID: strconv.Itoa(n)})
	}
	for range isin {
		body := fmt.Sprintf("XS%09d", m.IntN(1e9))
		digit, _ := instruction.ISINCheckDigit(body)
		m.bonds = append(m.bonds, body+string(digit))
	}
	return m
}

func (m *closedMarket) holdings(hold func(account instruction.Account, asset string, quantity uint64)) {
	for n, account := range m.accounts {
		hold(account, "USD", 1e12)
		hold(account, m.bonds[n%isin], 1e9)
	}
}

func (m *closedMarket) block(size int) (bodies [][]byte) {
	for range size {
		seller := m.IntN(accounts)
		m.refs++
		in := instruction.Instruction{Kind: instruction.FOP, Ref: "TRADE-" + strconv.Itoa(1e9+m.refs), Expiry: 1 << 42, From: m.accounts[seller],
			To: m.accounts[(seller+isin*(1+m.IntN(accounts/isin-1)))%accounts], ISIN: m.bonds[seller%isin], Quantity: 1 + m.Uint64N(10_000)}
		if m.IntN(2) == 0 {
			in.Kind, in.Currency, in.Amount = instruction.DVP, "USD", in.Quantity*99
		}
		if bodies = append(bodies, ledgertest.Body(in, nil)); m.refs%100_003 == 0 {
			m.samples = append(m.samples, in)
		}
	}
	return bodies
}

// live adds a day to the chain.
func (a *archive) live(m *closedMarket, heights int) {
	blocks := make(chan []*mempool.Batch, 2)
	go func() {
		for height := range heights {
			blocks <- batchesOf(m.block((1 - height%2) * dayTransfers / (heights / 2)))
		}
		close(blocks)
	}()
	var working sync.WaitGroup
	var over atomic.Bool
	working.Go(func() {
		for ; a.keeper != nil && !over.Load(); time.Sleep(100 * time.Millisecond) {
			must.Do(a.keeper.Settle())
		}
	})
	for batches := range blocks {
		a.make(day/time.Duration(heights), batches)
	}
	over.Store(true)
	working.Wait()
}

// serve starts the API, and returns a desk's client.
func (a *archive) serve() (_ *client.Client, stop func()) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := api.New(api.Backend{Network: a.Network.Network, Ledger: a.Replica, Status: func() api.Status {
		return api.Status{Condition: api.Healthy, Voting: true, StakePresent: a.Table.Total()}
	}})
	ctx, cancel := context.WithCancel(a.Context())
	var serving sync.WaitGroup
	serving.Go(func() {
		must.Do(server.Serve(ctx, listener, api.TLS{NetworkKey: func() ed25519.PrivateKey { return a.NetworkKeys[0] }}, http.NotFoundHandler()))
	})
	desk := must.Get(client.New(client.Options{Genesis: a.Genesis, Nodes: []client.Node{{Address: listener.Addr().String()}}, OnlyNodes: true}))
	must.Do(desk.Ready(ctx))
	return desk, func() {
		desk.Close()
		cancel()
		serving.Wait()
	}
}

// timed prints what some work takes.
func (a *archive) timed(what string, work func() string) {
	var before, after vault.Traffic
	if a.keeper != nil {
		before = a.keeper.Traffic()
	}
	began, keeper := time.Now(), a.keeper
	said := work()
	took := time.Since(began)
	if time.Sleep(10 * storeDelay); a.keeper != nil { // What is being fetched ahead counts too.
		after = a.keeper.Traffic()
	}
	if keeper != a.keeper {
		before = vault.Traffic{}
	}
	fmt.Printf("  %-44s %6.2f s %5d requests %8.2f MB  %s\n", what, took.Seconds(), after.Requests-before.Requests, float64(after.ReadBytes-before.ReadBytes)/1e6, said)
}

// ask times a desk's question to an archive that has just started, and so has nothing in its caches.
func (a *archive) ask(what string, question func(*client.Client) string) {
	a.stop()
	a.start()
	a.upkeep()
	desk, stop := a.serve()
	defer stop()
	a.timed(what, func() string { return question(desk) })
}

func (a *archive) askForReceipt(in instruction.Instruction) {
	a.ask("the receipt of "+in.Ref, func(desk *client.Client) string {
		status := must.Get(desk.Status(a.Context(), ledgertest.Signer(in.Sender(), 0), in.Ref))
		if got := status.Receipt.Instruction; status.Receipt.Outcome != instruction.Settled || got.Ref != in.Ref || got.Quantity != in.Quantity {
			a.Fatalf("%+v has the receipt %+v", in, status.Receipt)
		}
		return fmt.Sprint("height ", status.Receipt.Height)
	})
}

func (a *archive) askForStatement(member uint64, first, days int) {
	from := time.UnixMilli(int64(a.Genesis.Time)).Add(time.Duration(first) * day)
	a.ask(fmt.Sprintf("member %d's statement of days %d to %d", member, first+1, first+days), func(desk *client.Client) string {
		drawn := must.Get(statement.DrawBetween(a.Context(), desk, ledgertest.Signer(member, 0), from, from.Add(time.Duration(days)*day)))
		must.Do(drawn.WriteCSV(io.Discard))
		return fmt.Sprint(len(drawn.Movements), " movements")
	})
}

func (a *archive) measure(m *closedMarket, days int) {
	for range 3 * a.Parameters.CheckpointInterval { // So every start replays only empty blocks.
		a.make(0, nil)
	}
	if a.keeper != nil {
		a.settle()
		fmt.Printf("%d transfers, and %d MB written: %+v\n", m.refs, a.link.written.Load()/1e6, a.keeper.Status())
		a.link.intercept(func(context.Context, string, string) error { time.Sleep(storeDelay); return nil })
		defer a.link.intercept(nil)
	} else {
		fmt.Printf("%d transfers\n", m.refs)
	}
	for range 3 {
		a.stop()
		a.timed("a start", func() string { a.start(); return "" })
	}
	if days < 4 {
		return
	}
	for _, share := range []float64{0, 0.2, 0.4, 0.6} {
		a.askForReceipt(m.samples[int(share*float64(len(m.samples)))])
	}
	for _, member := range []uint64{90, 10, 0} {
		a.askForStatement(member, 1, 1)
		a.askForStatement(member, days/2, 1)
	}
	a.askForStatement(90, 2, days-3)
	if a.keeper != nil {
		a.measureNewArchive(m)
	}
}

func (a *archive) measureNewArchive(m *closedMarket) {
	fresh := &archive{world: a.world, files: disk.OS{}, directory: a.TempDir(), options: a.options, link: a.link}
	fresh.start()
	defer func() { fresh.stop() }()
	fresh.skipToCheckpointOf(a)
	fresh.timed("a new archive, until it has the history", func() string {
		k := fresh.keeper
		for k.do(k.duties[0]); k.do(k.duties[1]) && k.Status().Offloaded == 0; {
		}
		return fmt.Sprint("up to height ", k.Status().Offloaded)
	})
	fresh.settle()
	fresh.askForReceipt(m.samples[1])
}

// BenchmarkOldHistory grows a chain, and asks a real API about its old days through the real client. Run it with
// -benchtime 1x. The bucket is in SeaweedFS, with storeDelay added to each request.
func BenchmarkOldHistory(b *testing.B) {
	lookUpBurst, lookUpPatience = usualLookUpBurst, usualLookUpPatience
	for _, kind := range []string{"bucket", "directory"} {
		b.Run(kind, func(b *testing.B) {
			var in objects.Store = new(objects.Memory)
			if kind == "bucket" {
				in = must.Get(objects.NewS3(seaweed.Start(b).Bucket("history")))
			}
			m, stops := newClosedMarket(), strings.Split(*sizes, ",")
			days := must.Get(strconv.Atoi(stops[len(stops)-1]))
			w := foundWorld(b, m.holdings, in, StandardLimits, func(file *genesis.File) {
				file.Time, file.Parameters.CheckpointInterval = uint64(time.Now().Truncate(day).Add(-time.Duration(days+1)*day).UnixMilli()), 128
			})
			a := &archive{world: w, files: disk.OS{}, directory: b.TempDir(), options: store.Options{Archive: true, KeepHeights: 64}}
			if kind == "bucket" {
				a.link = &link{Store: in}
			}
			a.start()
			defer func() { a.stop() }()
			for lived, began := 1, time.Now(); lived <= days; lived++ {
				heights := usualHeights
				if lived == 2 {
					heights = int(day / *fullDayGap)
				}
				if a.live(m, heights); slices.Contains(stops, strconv.Itoa(lived)) {
					fmt.Printf("after %v, ", time.Since(began).Round(time.Second))
					a.measure(m, lived)
				}
			}
		})
	}
}
