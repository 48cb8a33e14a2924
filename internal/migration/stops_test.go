package migration

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// stopAt leaves a recorded home as if it had been killed at a final height, in the middle of its next writes. Its chain and its
// signing record were only ever appended to.
func stopAt(home string, final uint64) {
	tearFirst := func(path string, isLater func(kind byte, payload []byte) bool) {
		data := must.Get(os.ReadFile(path))
		end := int64(len(data))
		must.Get(record.Scan(bytes.NewReader(data), 0, func(offset int64, kind byte, payload []byte) error {
			if offset > 0 && isLater(kind, payload) {
				end = min(end, offset+int64(len(payload)/2))
			}
			return nil
		}))
		must.Do(os.Truncate(path, end))
	}
	const kindBlock, votedAhead = 5, 2
	tearFirst(home+"/ledger/chain/0000000000000001", func(kind byte, payload []byte) bool {
		return kind == kindBlock && chain.ReadFinalBlock(wire.NewReader(payload)).Height > final
	})
	tearFirst(home+"/data/signing/log", func(_ byte, payload []byte) bool { return binary.LittleEndian.Uint64(payload) > final+votedAhead })
	for _, path := range must.Get(filepath.Glob(home + "/ledger/checkpoints/*")) {
		if must.Get(strconv.ParseUint(filepath.Base(path), 10, 64)) > final {
			must.Do(os.Remove(path))
		}
	}
}

// outcomesOf returns those of the old chain's heights above one, up to another.
func outcomesOf(r *replica.Replica, after, last uint64) (all []byte) {
	for height := after + 1; height <= min(last, r.Final().Height); height++ {
		contents := must.Get(r.InheritedContents(height))
		for index := range contents.Count {
			all = contents.AppendLeaf(binary.AppendUvarint(all, height), index)
		}
	}
	return all
}

// hasEvent sees what the history leaves out: a change of the table, or a copy that was turned away.
func hasEvent(home string, after, last uint64) (has bool) {
	blocks := must.Get(stored.OpenDirectory(home + "/ledger"))
	for height := after + 1; height <= last && !has; height++ {
		block := must.Get(blocks.Block(height))
		has = block.Electorate.IsJoint() || stored.HadOutcomes(block.Finality.Results())
	}
	return has
}

// Desks were sending all through the recording.
func TestHomesThatStoppedAtRandomMomentsKeepEveryOutcomeOrRefuse(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	whole := recordedDevnet(t)
	must.Get(Run(t.Context(), whole, "", Options{}))
	truth := openReplica(t, whole)
	var migrated, refused int
	for seed := range uint64(12) {
		random, devnet, bundle := rand.New(rand.NewPCG(seed, 0)), recordedDevnet(t), t.TempDir()
		earliest, spread := 1+random.Uint64N(truth.Final().Height), uint64(2)<<random.IntN(4)
		var homes []string
		var finals []uint64
		for number := range 4 {
			home := onItsOwn(devnet, fmt.Sprint("validators/", number))
			stopAt(home, earliest+random.Uint64N(spread))
			homes, finals = append(homes, home), append(finals, must.Get(must.Get(stored.OpenDirectory(home+"/ledger")).Height()))
		}
		origin := must.Get(MakeBundle(t.Context(), homes[0], bundle, Options{})).Genesis.Predecessor.Height
		must.Get(Run(t.Context(), homes[0], bundle, Options{}))
		kept := openReplicaIn(t, homes[0], homes[0])
		for number, home := range homes[1:] {
			final, before := finals[number+1], contents(home)
			if _, err := Run(t.Context(), home, bundle, Options{}); err == nil {
				migrated++
				if reported := max(final, finals[0]); origin < reported || !bytes.Equal(outcomesOf(kept, 0, reported), outcomesOf(truth, 0, reported)) {
					t.Errorf("seed %d: of the final heights %v, %d is used again or loses an outcome", seed, finals, reported)
				}
			} else if refused++; !maps.Equal(before, contents(home)) || outcomesOf(truth, finals[0], final+2) == nil && !hasEvent(home, finals[0], final) {
				t.Errorf("seed %d: of the final heights %v, %d is changed, or refuses for nothing: %v", seed, finals, final, err)
			}
		}
		must.Do(os.RemoveAll(devnet))
	}
	if migrated == 0 || refused == 0 {
		t.Errorf("%d homes were migrated, and %d refused", migrated, refused)
	}
}
