package ledger

import (
	"bytes"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestASnapshotIsReadWholeDuringOneBlockThatChangesItsBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newDepository(t).Ledger
		want, snapshot := encode(l.Snapshot()), l.Snapshot()
		for range errandAge() - 1 {
			l.Apply(Block{Time: 1})
		}
		var bodies [][]byte
		for i := range uint64(100_000) {
			in := payment(fmt.Sprint(i), i%2, 1-i%2, 1+i%7, instruction.Schedule{})
			if i%100 == 0 {
				in = instruction.Instruction{Kind: instruction.Open, Ref: in.Ref, To: instruction.Account{Member: 1, ID: fmt.Sprint("new-", i)}}
			}
			in.Expiry = 10
			bodies = append(bodies, ledgertest.Body(in, nil))
		}

		var written bytes.Buffer
		isReading, done, wasDone := false, make(chan error, 1), false
		effects := l.Apply(Block{Time: 1, Bodies: bodies, Emitted: func(Emission) {
			if !isReading {
				isReading = true
				go func() { done <- snapshot.Write(&written) }()
			}
			synctest.Wait()
			wasDone = len(done) > 0
		}})
		if err := <-done; err != nil || !wasDone || !bytes.Equal(written.Bytes(), want) {
			t.Errorf("it was done in time: %t, and is right: %t (%v)", wasDone, bytes.Equal(written.Bytes(), want), err)
		}
		for _, leaf := range effects.Leaves[:3] {
			if leaf.Outcome != instruction.Settled {
				t.Errorf("an instruction is %v", leaf.Outcome)
			}
		}
	})
}

func TestACheckpointIsTheSameThoughBlocksAreExecutedAndUndoneMeanwhile(t *testing.T) {
	for seed := range uint64(4) {
		l, source := openedWith(genesis.DefaultParameters()), ledgertest.NewSource(seed)
		source.Schedules, source.Payouts, source.Collateral = true, true, seed%2 == 0
		apply := func() {
			source.Height = l.tip().Height + 1
			now := 1_000_000 + 2000*int64(source.Height)
			l.Apply(Block{Time: now, Bodies: source.Block(300, now, map[uint64]uint64{})})
		}
		discard := func(chain.Hash, []byte) {}
		previous := l.Snapshot().SaveFirst(discard)
		for range 5 {
			apply()
			l.Commit()
			whole, saved := encode(l.Snapshot()), l.Snapshot().Save(previous, discard)
			stop, snapshot := make(chan struct{}), l.Snapshot()
			var reader sync.WaitGroup
			reader.Go(func() {
				for !t.Failed() {
					var written bytes.Buffer
					must.Do(snapshot.Write(&written))
					if !bytes.Equal(written.Bytes(), whole) || !reflect.DeepEqual(snapshot.Save(previous, discard).Checkpoint, saved.Checkpoint) {
						t.Errorf("seed %d: the state at height %d has changed", seed, snapshot.at.Height)
					}
					select {
					case <-stop:
						return
					default:
					}
				}
			})
			for range 4 {
				apply()
				apply()
				l.Undo()
				l.Commit()
			}
			close(stop)
			reader.Wait()
			snapshot.Release()
			previous.Release()
			previous = saved
		}
	}
}
