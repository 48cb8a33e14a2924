package consensus

import (
	"crypto/ed25519"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestOnlyASoundRecordSignsHaltAndOnlyItOrANamedNonceVotesAfterTheRestart(t *testing.T) {
	operator := instruction.Signer{Member: 1, Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	n := chaintest.New(t, []uint64{1, 1, 1, 1}, func(file *genesis.File) {
		file.Members = []genesis.Member{{ID: 1, Key: genesis.Key(operator.Public())}}
		file.Roles.Operators, file.Roles.OperatorThreshold = []uint64{1}, 1
	})
	base, before := n.Header(0, 4), n.History.Fork()
	tip, named, other := Record{Tip: n.Certify(base.Statement(chain.Ratify))}, chain.Nonce{1}, chain.Nonce{2}
	restart := n.SignRestart(n.History.Latest(), &epoch.Restart{Base: base, Nonces: []chain.Nonce{named}}, operator)
	must.Succeed(t, n.History.TakeRestart([]*epoch.Handover{restart}))
	for name, c := range map[string]struct {
		records           []Record
		nonce             chain.Nonce
		halts, votesAfter bool
	}{
		"sound":                      {[]Record{FirstRecord(), tip}, other, true, true},
		"copied":                     {[]Record{tip}, named, false, true},
		"begun after the restart":    {nil, other, false, false},
		"with a floor above its tip": {[]Record{{Floor: new(uint64(6))}, tip}, named, false, true},
		"overridden":                 {[]Record{OverrideRecord(), tip}, other, false, false},
	} {
		first, _, _ := Halt(c.records, before, c.nonce)
		saved, _, halt := Halt(append(c.records, must.Get(DecodeRecord(first.Append(nil)))), before, chain.Nonce{3})
		if (halt != nil) != c.halts || c.halts && halt.Height != 4 {
			t.Errorf("a record that is %s signs %v", name, halt)
		}
		if floor, halted := floorNow(saved, before); floor != never || !halted {
			t.Errorf("a record that is %s may vote before the restart", name)
		}
		if floor, halted := floorNow(saved, n.History); halted || (floor == 0) != c.votesAfter {
			t.Errorf("a record that is %s has the floor %d after the restart", name, floor)
		}
	}

	// Bug 927: the validator halts again while the restart's file is lost.
	halted, _, _ := Halt([]Record{FirstRecord()}, n.History, other)
	for _, last := range []Record{halted, {Floor: new(uint64(6)), Era: restart.Change.Number}} {
		saved, _, halt := Halt([]Record{last}, before, other)
		if _, isHalted := floorNow(saved, n.History); halt != nil || !isHalted {
			t.Errorf("it signs %v, and is halted once the file is back: %v", halt, isHalted)
		}
	}
}
