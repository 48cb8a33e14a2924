package migration

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestARetiredValidatorStaysShutOut(t *testing.T) {
	old := chaintest.New(t, []uint64{1, 1, 1}).Genesis
	table := &format1.Table{Parameters: old.Parameters}
	for _, validator := range old.Validators {
		table.Validators = append(table.Validators, &format1.Validator{Validator: validator})
	}
	table.Validators[1].Stake, table.Validators[2].Stake, table.Validators[2].Retired = 0, 0, true
	file := continuation(old, &stored.State{Table: table}, &chain.Header{Height: 2}, 2, Options{})
	if r := roster.New(must.Get(epoch.NewHistory(file, chain.BLS())), nil); !r.Admits(1) || r.Admits(2) {
		t.Errorf("one that awaits its stake is admitted: %t, and one that has retired: %t", r.Admits(1), r.Admits(2))
	}
}

func TestAnOperatorsNewKeyDoesNotOvertakeWhatItHadApproved(t *testing.T) {
	file := must.Get(Run(t.Context(), recordedDevnet(t), "", Options{})).Genesis
	var approvals []epoch.Approval
	for _, operator := range file.Predecessor.Operators {
		approvals = append(approvals, epoch.Approval{Member: operator.Member})
	}
	newKey := &epoch.Amendment{Serial: 2, Approvals: approvals[:1], Terms: &epoch.ReplaceOperatorKey{Member: approvals[0].Member, Key: file.Validators[0].NetworkKey}}
	for _, terms := range []epoch.Terms{&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 7}}}, &epoch.Upgrade{Version: genesis.NewestVersion, Parameters: file.Parameters}} {
		approved := &epoch.Amendment{Serial: 1, Approvals: approvals, Terms: terms}
		file.Predecessor.Amendments = []genesis.Bytes{approved.Append(nil), newKey.Append(nil)}
		block := amendments.Block{Pending: amendments.New(epoch.First(file), approved, newKey), Scheme: chain.BLS()}
		if block.ProposeChange(); block.Pending.Change.Amendments[0] != approved {
			t.Errorf("the new key goes before %T, and voids its approval", terms)
		}
	}
}
