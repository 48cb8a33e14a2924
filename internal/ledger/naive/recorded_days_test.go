package naive_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A recordedDay is a random day of every kind of instruction, with what release 0.3 made of it.
type recordedDay struct {
	Name              string
	Version           uint32
	Genesis           *genesis.File
	Opening           []byte
	Window, Allowance int
	SpareRoom         int
	Blocks            []recordedBlock
	Plays             []recordedPlay
}

type recordedBlock struct {
	Time          int64
	Bodies        [][]byte
	Starts        uint32
	Retires, Calm bool
}

// A recordedPlay has a checksum of each block's results at one budget, and the checkpoint after the block at Height.
type recordedPlay struct {
	Budget, Height int
	Checkpoint     []byte
	Results        []uint32
}

func (r *recordedDay) open(budget int) *ledger.Ledger {
	return (&day{file: r.Genesis, opening: r.Opening, window: r.Window, allowance: r.Allowance, spareRoom: r.SpareRoom}).open(budget)
}

// execute returns a checksum of all that nodes must agree on.
func (b recordedBlock) execute(l *ledger.Ledger, budget int) uint32 {
	if l.Limits.Budget = budget; b.Calm {
		l.Limits.Budget = math.MaxInt
	}
	effects := l.Apply(ledger.Block{Time: b.Time, Bodies: b.Bodies, Starts: b.Starts, Retires: b.Retires})
	results := fmt.Appendln(nil, effects.UsedRefs, effects.Positions, effects.Clock, effects.Behind)
	for _, leaf := range effects.Leaves {
		progress := leaf.Said()
		results = progress.Append(append(append(results, leaf.Body...), byte(leaf.Outcome)))
	}
	l.Commit()
	return crc32.ChecksumIEEE(results)
}

// If this fails, mend the code: never change the recording.
func TestRecordedDaysOfReleasedVersionsHaveTheSameResults(t *testing.T) {
	var days []recordedDay
	unzipped := must.Get(gzip.NewReader(bytes.NewReader(must.Get(os.ReadFile("../../format1/recording/days.json.gz")))))
	must.Succeed(t, json.NewDecoder(unzipped).Decode(&days))
	if len(days) == 0 {
		t.Fatal("the recording is empty")
	}
	for _, day := range days {
		t.Run(day.Name, func(t *testing.T) {
			t.Parallel()
			day.Genesis.Version = genesis.Version(day.Version) // A file of the oldest names none.
			for _, play := range day.Plays {
				whole := day.open(play.Budget)
				restored := must.Get(ledger.Restore(day.Genesis, uint64(play.Height), bytes.NewReader(play.Checkpoint), int64(len(play.Checkpoint))))
				restored.Limits = whole.Limits
				for i, block := range day.Blocks {
					if block.execute(whole, play.Budget) != play.Results[i] {
						t.Fatalf("at a budget of %d, block %d has other results", play.Budget, i+1)
					}
					if i >= play.Height && block.execute(restored, play.Budget) != play.Results[i] {
						t.Fatalf("at a budget of %d, block %d has other results after checkpoint %d", play.Budget, i+1, play.Height)
					}
				}
			}
		})
	}
}
