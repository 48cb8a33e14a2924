package settlement

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A manner is how desks instruct their immediate transfers.
type manner string

const (
	// plain: half are free of payment, and half cosigned.
	plain manner = "plain"
	// cosigned: each is a DVP that both members sign.
	cosigned manner = "cosigned"
	// matched: each is a DVP of two sides with a common ref, which come a block apart.
	matched manner = "matched"
)

// BenchmarkTransfers reports the processor time of an immediate transfer, parsing included, in blocks of 20,000.
func BenchmarkTransfers(b *testing.B) {
	for _, millions := range []int{3, 20} {
		b.Run(fmt.Sprint(millions, "M-positions"), func(b *testing.B) {
			traders := ledgertest.NewMarket(millions * 1_000_000 / 3)
			m := marketOf(traders)
			for _, manner := range []manner{plain, cosigned, matched} {
				b.Run(string(manner), func(b *testing.B) {
					for b.Loop() {
						m.playTransfers(b, traders, manner)
					}
				})
			}
			b.Run("checkpoint", m.timeCheckpoint)
		})
	}
}

func marketOf(traders *ledgertest.Market) *market {
	var holdings []ledger.Holding
	var accounts []ledger.Account
	traders.Holdings(func(account instruction.Account, asset string, quantity uint64) {
		if holdings = append(holdings, ledger.Holding{Account: account, Asset: asset, Quantity: quantity}); asset == "USD" {
			accounts = append(accounts, ledger.Account{Account: account, Unsolicited: true})
		}
	})
	return openMarket(holdings, accounts, genesis.Settlement{MaxPositions: genesis.MostPositions})
}

func (m *market) playTransfers(b *testing.B, traders *ledgertest.Market, manner manner) {
	const pairs, size = 50, 20_000
	var blocks []ledger.Block
	var next []instruction.Instruction
	for range pairs {
		instructions := next
		next = nil
		for range size {
			in := traders.Transfer(instruction.DVP)
			if manner != plain {
				in.Kind, in.Currency, in.Amount = instruction.DVP, "USD", in.Quantity
			}
			if manner == matched {
				in.Kind, in.Schedule.Matching.CommonRef = instruction.Receive, in.Ref
				next = append(next, in)
				in.Kind, in.Ref = instruction.Deliver, "D"+in.Ref
			}
			instructions = append(instructions, in)
		}
		traders.Shuffle(len(next), func(i, j int) { next[i], next[j] = next[j], next[i] })
		blocks = append(blocks, m.draft(instructions)...)
	}
	m.timeTransfers(b, append(blocks, m.draft(next)...), pairs*size)
}

func (m *market) timeTransfers(b *testing.B, blocks []ledger.Block, transfers int) {
	runtime.GC()
	start, unsettled := processorTime(), 0
	for _, block := range blocks {
		unsettled += len(block.Bodies)
		for _, leaf := range m.Apply(block).Leaves {
			if leaf.Outcome == instruction.Settled {
				unsettled--
			}
		}
		m.Commit()
	}
	b.ReportMetric((processorTime()-start).Seconds()*1e6/float64(transfers), "µs/transfer")
	b.ReportMetric(0, "ns/op")
	if unsettled != 0 {
		b.Errorf("%d instructions have not settled", unsettled)
	}
}

func (m *market) timeCheckpoint(b *testing.B) {
	for b.Loop() {
		var saved bytes.Buffer
		snapshot, start := m.Snapshot(), time.Now()
		must.Do(snapshot.Write(&saved))
		snapshot.Release()
		b.ReportMetric(time.Since(start).Seconds(), "s-to-write")
		b.ReportMetric(float64(saved.Len())/1e6, "MB-written")

		before, start := liveBytes(), time.Now()
		restored, err := ledger.Restore(m.file, m.height, &saved, int64(saved.Len()))
		must.Do(err)
		b.ReportMetric(time.Since(start).Seconds(), "s-to-restore")
		b.ReportMetric((liveBytes()-before)/1e6, "MB-live")
		runtime.KeepAlive([]any{restored, &saved})
	}
	b.ReportMetric(0, "ns/op")
}
