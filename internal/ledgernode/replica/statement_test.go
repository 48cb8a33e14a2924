package replica

import (
	"fmt"
	"maps"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// proven reads a member's statement in pages of a size, and verifies it as a desk would.
func (v *validator) proven(member uint64, pageSize int) *receipt.Statement {
	witness := v.Witness()
	var page StatementPage
	var list []byte
	for skip := 0; skip == 0 || page.More; skip += pageSize {
		page = must.Get(v.Statement(witness.Checkpoint, member, skip, pageSize))
		list = append(list, page.List...)
	}
	proof := receipt.AppendStatementProof(nil, witness.Finality.Append(nil), witness.State, page.Leaf, page.Index, page.Count, page.Path)
	return must.Get(must.Get(receipt.NewVerifier(v.world.Genesis)).OpenStatement(proof, list))
}

func (v *validator) heldBy(member uint64) map[string]uint64 {
	held := map[string]uint64{}
	_, positions := v.Positions(member)
	for _, p := range positions {
		held[fmt.Sprint(p.Account.ID, " ", p.Asset)] = p.Quantity
	}
	return held
}

func TestStatementsShowThePositionsAtTheCheckpointHoweverANodeCameByIt(t *testing.T) {
	w := newWorld(t)
	leader, importer, then := w.validator(), w.validator(), w.validator()
	links := leader.lead(2*testInterval + testInterval/2)
	then.follow(links[:2*testInterval])
	must.Do(importer.importFrom(leader))
	importer.follow(links)
	importer.mend(leader)
	leader.losePower()
	for _, member := range ledgertest.Members[:ledgertest.Founders] {
		for pageSize, v := range map[int]*validator{1: leader, 4: importer, 1000: leader} {
			statement, listed := v.proven(member, pageSize), map[string]uint64{}
			for _, p := range statement.Positions {
				listed[fmt.Sprint(p.Account, " ", p.Asset)] = p.Quantity
			}
			if statement.Height != 2*testInterval || statement.Time != then.Final().Time || !maps.Equal(listed, then.heldBy(member)) {
				t.Fatalf("member %d in pages of %d: %+v", member, pageSize, statement)
			}
		}
	}
}

// A statement shows the hashes of its neighbours in the tree. The same positions must not give the same hash.
func TestANeighboursHashConfirmsNoGuess(t *testing.T) {
	w := newWorld(t, ledger.Holding{Account: instruction.Account{Member: 0, ID: "x"}, Asset: "USD", Quantity: 1})
	salts := map[[16]byte]bool{}
	for _, ref := range []string{"A", "B"} {
		v := w.validator()
		v.settle(ledgertest.Body(instruction.Instruction{Kind: instruction.Cancel, Ref: ref, Expiry: 1 << 60, By: 2, Target: "none"}, nil))
		for range testInterval + testInterval/2 {
			v.settle()
		}
		v.saveCheckpoints()
		for member := range uint64(2) {
			salts[must.Get(v.Statement(testInterval, member, 0, 1)).Leaf.Salt] = true
		}
	}
	if len(salts) != 4 {
		t.Errorf("two members on two chains with the same positions have %d salts", len(salts))
	}
}
