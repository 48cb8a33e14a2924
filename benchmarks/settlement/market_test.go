package settlement

import (
	"bytes"
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/hugepages"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const (
	// midnight starts a business day. A market opens an hour before.
	midnight = 20_826 * 24 * hour
	hour     = 3_600_000
	interval = 2000
)

// A market is a ledger of 180 members.
type market struct {
	*ledger.Ledger
	file   *genesis.File
	now    int64
	height uint64
	// keys has the version with which each member signs, if that is not its first.
	keys map[uint64]uint64
	// took is the time that all blocks have taken. longest is that of the longest with instructions, and without.
	took    time.Duration
	longest [2]time.Duration
	// With isTimed, a pair of blocks follows the last at once while the clock is behind, as on a network. gap is then how long that took.
	isTimed bool
	gap     int64
}

// votes is about what a pair of blocks takes on a network, beside being executed.
const votes = 450 * time.Millisecond

// The heap gets huge pages, as in a ledger node.
func init() { hugepages.BackHeap() }

var defaultQuotas genesis.Settlement

func openMarket(holdings []ledger.Holding, accounts []ledger.Account, quotas genesis.Settlement) *market {
	var opening bytes.Buffer
	file := &genesis.File{Opening: must.Get(ledger.WriteOpening(&opening, holdings, accounts...)), Settlement: quotas}
	ledgertest.NewMarket(1).Found(file)
	file.Roles.Issuers = append(file.Roles.Issuers, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	file.Roles.CashAgents = []uint64{0}
	file.Parameters, file.Validators = genesis.DefaultParameters(), []genesis.Validator{{Stake: 1}}
	return &market{Ledger: must.Get(ledger.Open(file, &opening, int64(opening.Len()))), file: file, now: midnight - hour}
}

// pair executes the next block of instructions and its closing block, and returns their leaves.
func (m *market) pair(instructions ...instruction.Instruction) (leaves []ledger.Leaf) {
	before := m.took
	for i, block := range m.draft(instructions) {
		start := time.Now()
		effects := m.Apply(block)
		m.Commit()
		took := time.Since(start)
		m.took, m.longest[i], leaves = m.took+took, max(m.longest[i], took), append(leaves, effects.Leaves...)
		if m.gap = 0; m.isTimed && effects.Behind {
			m.gap = (votes + m.took - before).Milliseconds()
		}
	}
	return leaves
}

// draft returns the next block of instructions and its closing block. The bodies lie together, as in a node.
func (m *market) draft(instructions []instruction.Instruction) []ledger.Block {
	const usualSize = 128
	m.now += cmp.Or(m.gap, interval)
	bodies, all := make([][]byte, len(instructions)), make([]byte, 0, usualSize*len(instructions))
	for i, in := range instructions {
		in.Checked, in.Expiry = m.height, m.now
		body := ledgertest.Body(in, m.keys)
		all = append(all, body...)
		bodies[i] = all[len(all)-len(body):]
	}
	m.height += 2
	return []ledger.Block{{Time: m.now, Bodies: bodies}, {Time: m.now}}
}

// processorTime includes the garbage collector's.
func processorTime() time.Duration {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func liveBytes() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

// enter returns how long the ledger takes to enter some trades.
func (m *market) enter(trades []instruction.Instruction) (took time.Duration) {
	for some := range slices.Chunk(trades, 12_000) {
		m.pair(some...)
	}
	took, m.took, m.longest = m.took, 0, [2]time.Duration{}
	return took
}

// enterForMidnight enters the instructions of so many trades, and goes on to the last block before midnight.
func (m *market) enterForMidnight(b *testing.B, instructions []instruction.Instruction, trades int) {
	before := liveBytes()
	b.ReportMetric(m.enter(instructions).Seconds()*1e6/float64(trades), "µs/entry")
	b.ReportMetric((liveBytes()-before)/float64(trades), "B/open")
	runtime.KeepAlive(instructions)
	m.awaitMidnight()
	m.isTimed = true
	runtime.GC()
}

// awaitMidnight plays the empty blocks of the last minutes before midnight.
func (m *market) awaitMidnight() {
	for m.now = midnight - 3*time.Minute.Milliseconds(); m.now < midnight-interval; {
		m.pair()
	}
	m.took = 0
}

// playQuietly plays a pair of blocks with one transfer, and shows follow their leaves. It returns what that last said.
func (m *market) playQuietly(follow func(ledger.Leaf) (done bool)) (done bool) {
	for _, leaf := range m.pair(instruction.Instruction{Kind: instruction.FOP, Ref: fmt.Sprint(m.now), From: issuer, To: issuer, ISIN: isin(0), Quantity: 1}) {
		done = follow(leaf)
	}
	return done
}

// playUntil plays on from midnight until follow is done, and reports what that took for so many trades.
func (m *market) playUntil(b *testing.B, trades int, follow func(ledger.Leaf) (done bool)) {
	for !m.playQuietly(follow) {
		if m.now > midnight+hour {
			b.Fatal("some trades have had no outcome in an hour")
		}
	}
	b.ReportMetric(float64(m.now-midnight+interval)/1000, "s-of-blocks")
	b.ReportMetric(m.took.Seconds()*1e6/float64(trades), "µs/trade")
}

func (m *market) reportLongest(b *testing.B) {
	b.ReportMetric(float64(m.longest[0].Milliseconds()), "ms-longest-transfers")
	b.ReportMetric(float64(m.longest[1].Milliseconds()), "ms-longest-closing")
	b.ReportMetric(0, "ns/op")
}

func isin(i int) string {
	body := fmt.Sprintf("XS%09d", i*7919)
	digit, _ := instruction.ISINCheckDigit(body)
	return body + string(digit)
}

const refPrefix, refDigits = "TRADE-", 10

// numberedRef is the ref of a trade whose outcomes a benchmark follows.
func numberedRef(number int) string { return fmt.Sprintf("%s%0*d", refPrefix, refDigits, number) }

func numberOf(leaf ledger.Leaf) (number int, numbered bool) {
	_, digits, numbered := bytes.Cut(leaf.Body, []byte(refPrefix))
	if numbered {
		number = must.Get(strconv.Atoi(string(digits[:refDigits])))
	}
	return number, numbered
}
