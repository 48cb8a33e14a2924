package ledger

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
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
