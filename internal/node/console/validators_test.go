package console

import (
	"crypto/ed25519"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func TestANewcomerHasMissedNoRollCallFromBeforeItJoined(t *testing.T) {
	operator := instruction.Signer{Member: 1, Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	network := chaintest.New(t, []uint64{1, 2, 3}, func(file *genesis.File) {
		file.Members = []genesis.Member{{ID: operator.Member, Key: genesis.Key(operator.Secret.Public().(ed25519.PublicKey))}}
		file.Roles.Operators, file.Roles.OperatorThreshold = []uint64{operator.Member}, 1
	})
	f := &fixture{T: t, Console: New(Node{Network: network.History.First(), VersionOf: func(stake.Index) uint32 { return 7 }})}
	f.Finalized(finalAt(1, 0), Measures{Present: stake.SetOf(0, 1, 2)})
	network.Change(2, network.Approve(&epoch.SetStakes{Newcomers: []epoch.Newcomer{network.Newcomer("west", 1)}}, operator))
	f.Finalized(finalAt(5, 0), Measures{Present: stake.SetOf(0, 1, 2, 3)})
	var page validatorPage
	f.read("/validator.json?index=3", &page)
	if calls := page.RollCalls; len(calls) != 1 || !calls[0].Present {
		t.Errorf("its page has a roll call from before it joined: %+v", calls)
	}
}

func TestAnObserverShowsNoRollCalls(t *testing.T) {
	network := chaintest.New(t, []uint64{1, 1, 1, 1})
	f := &fixture{T: t, Console: New(Node{Network: network.History.First(), ObserverOf: new(uint64(1)), VersionOf: func(stake.Index) uint32 { return 0 }})}
	f.Finalized(finalAt(1, 0), Measures{Present: stake.SetOf(0, 1, 2)})
	var page validatorPage
	if f.read("/validator.json?index=3", &page); len(page.RollCalls) > 0 {
		t.Errorf("a certificate's signers are taken for a roll call: %+v", page.RollCalls)
	}
}
