package ledger

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

// A mix makes the next few instructions of a flood out of a free transfer, which is the shortest.
type mix func(in instruction.Instruction) []instruction.Instruction

func each(change func(*instruction.Instruction)) mix {
	return func(in instruction.Instruction) []instruction.Instruction {
		change(&in)
		return []instruction.Instruction{in}
	}
}

func makeShort(in *instruction.Instruction) { in.Schedule.Wait, in.Quantity = true, in.Quantity+2e9 }

func bothSidesShort(in instruction.Instruction) []instruction.Instruction {
	makeShort(&in)
	other := in
	in.Kind, other.Kind, other.Ref = instruction.DeliverFree, instruction.ReceiveFree, "R"+in.Ref
	return []instruction.Instruction{in, other}
}

// askingOf has each request name another of the trades, which it uses up.
func askingOf(trades *[]instruction.Instruction, kind instruction.Kind) mix {
	return each(func(in *instruction.Instruction) {
		target := (*trades)[0]
		*trades = (*trades)[1:]
		*in = instruction.Instruction{Kind: kind, Ref: in.Ref, Expiry: in.Expiry, By: target.Sender(), Target: target.Ref}
	})
}

// BenchmarkFullBlock gives the processor time of a full block of each kind, beside a million waiting
// trades: filled by size alone, and with execution costs. Run it with -benchtime 5x -cpu 1.
func BenchmarkFullBlock(b *testing.B) {
	c := newCrowdedLedger()
	var waiting []instruction.Instruction
	c.fill(func(in *instruction.Instruction) {
		makeShort(in)
		if in.Quantity%4 != 0 {
			waiting = append(waiting, *in)
		}
	})
	c.Shuffle(len(waiting), func(i, j int) { waiting[i], waiting[j] = waiting[j], waiting[i] })
	for _, test := range []struct {
		name string
		mix  mix
	}{
		{"plain", each(func(*instruction.Instruction) {})},
		{"waiting", each(makeShort)},
		{"dated", each(func(in *instruction.Instruction) { in.Schedule.Due = 1<<41 + c.Int64N(1<<30) })},
		{"unmatched", each(func(in *instruction.Instruction) { in.Kind = instruction.DeliverFree })},
		{"unmatched, with all optional terms", each(func(in *instruction.Instruction) {
			in.Kind, in.Schedule.Matching = instruction.DeliverFree, instruction.Matching{CommonRef: in.Ref, FromClient: "A", ToClient: "B"}
		})},
		{"matched and waiting", bothSidesShort},
		{"hold", askingOf(&waiting, instruction.Hold)},
		{"cancel", askingOf(&waiting, instruction.Cancel)},
		{"open", each(func(in *instruction.Instruction) {
			*in = instruction.Instruction{Kind: instruction.Open, Ref: in.Ref, Expiry: in.Expiry, To: instruction.Account{Member: in.To.Member, ID: in.Ref}}
		})},
	} {
		for _, withCosts := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/withCosts=%v", test.name, withCosts), func(b *testing.B) {
				var times []time.Duration
				for b.Loop() {
					bodies := c.fullBlock(test.mix, withCosts)
					times = append(times, c.processorTimeOf(bodies))
					b.ReportMetric(float64(len(bodies)), "instructions")
				}
				slices.Sort(times)
				b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-cpu-ms")
			})
		}
	}
}

func (c *crowdedLedger) fullBlock(next mix, withCosts bool) (bodies [][]byte) {
	const lengthSize = 1
	for load := 0; load < int(c.file.Parameters.MaxBlockBytes); {
		free := c.Transfer(instruction.FOP)
		free.Currency, free.Amount = "", 0
		for _, in := range next(free) {
			body := ledgertest.Body(in, nil)
			bodies, load = append(bodies, body), load+len(body)+lengthSize
			if withCosts {
				load += instruction.ExecutionCost(body)
			}
		}
	}
	return bodies
}

func (c *crowdedLedger) processorTimeOf(bodies [][]byte) time.Duration {
	used := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Can't fail with these arguments.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	c.now += 2000
	start := used()
	c.Apply(Block{Time: c.now, Bodies: bodies})
	c.Commit()
	return used() - start
}

// BenchmarkBacklog gives the processor time of 19,000 trades and of their closing block. Three in ten are
// dated, short or instructed by each side, and some tens of thousands are open. Run it with -benchtime 40x -cpu 1.
func BenchmarkBacklog(b *testing.B) {
	c := newCrowdedLedger()
	var otherSides [][]byte
	var transfers, closing time.Duration
	for b.Loop() {
		bodies := slices.Clone(otherSides)
		otherSides = nil
		for len(bodies) < 19_000 {
			in := c.Transfer(instruction.DVP)
			switch draw := c.IntN(100); {
			case draw < 12:
				in.Schedule.Due = c.now + c.Int64N(120_000)
			case draw < 16:
				makeShort(&in)
				in.Schedule.GiveUp = c.now + 60_000
			case draw < 24:
				in.Kind, in.Currency, in.Amount = instruction.ReceiveFree, "", 0
				otherSides = append(otherSides, ledgertest.Body(in, nil))
				in.Kind, in.Ref = instruction.DeliverFree, "D"+in.Ref
			}
			bodies = append(bodies, ledgertest.Body(in, nil))
		}
		transfers += c.processorTimeOf(bodies)
		closing += c.processorTimeOf(nil)
	}
	b.ReportMetric(transfers.Seconds()*1000/float64(b.N), "transfers-cpu-ms")
	b.ReportMetric(closing.Seconds()*1000/float64(b.N), "closing-cpu-ms")
	b.ReportMetric(float64(c.tip().register.Len()), "open")
}
