package ledgernode

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestTheNextBlockOpensWhenTheClockHasWork(t *testing.T) {
	const now, signed = 100_000, 97_000
	for name, c := range map[string]struct {
		parent ledger.Outlook
		full   bool
		needed uint64
	}{
		"no work":                  {ledger.Outlook{}, false, signed},
		"a backlog":                {ledger.Outlook{IsBehind: true}, true, signed},
		"a night after that block": {ledger.Outlook{Night: 102_000}, false, signed},
		"a night before it":        {ledger.Outlook{Night: 100_700}, true, 98_700},
		"a backlog before a night": {ledger.Outlook{IsBehind: true, Night: 100_700}, true, signed},
		"a night that has come":    {ledger.Outlook{Night: 99_990}, true, 99_990},
	} {
		if got := hurried(link.Selection{NeededTime: signed}, c.parent, time.UnixMilli(now), 2*time.Second); got.Full != c.full || got.NeededTime != c.needed {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestOnlyAQuickNodeExecutesALongCycleBeforeItsParentIsFinal(t *testing.T) {
	for _, isQuick := range []bool{false, true} {
		f := newTestFollower(t)
		block := f.child(f.Origin.Block, 0)
		f.execute(block)
		f.executions[block.Hash()].outlook.IsCycleLong, f.hasQuickCycles = true, isQuick
		f.takeBranch(f.now, nil, block)
		if f.foreseeClosing(); len(f.branch) > 1 {
			t.Error("it foresees the closing block of one that is not ratified")
		}
		f.takeBranch(f.now, []*chain.Block{block}, nil)
		f.foreseeClosing()
		if isForeseen := f.branch[len(f.branch)-1].hash == f.child(block, 0).Hash(); isForeseen != isQuick || isQuick && f.holdsBack(f.now, f.branch[1]) {
			t.Errorf("a node that is quick: %t, foresees the closing block: %t", isQuick, isForeseen)
		}
	}
}

// Otherwise a node that has held one closing block back would never time one, and would hold back all.
func TestAFinalBlockStillSaysThatItsCycleIsLong(t *testing.T) {
	f := newTestFollower(t)
	block := f.child(f.Origin.Block, 0)
	f.execute(block)
	f.executions[block.Hash()].outlook.IsCycleLong = true
	if f.keepFinal(chain.FinalBlock{Block: block}, &execution{block: block}); len(f.executions) != 1 || !f.executions[block.Hash()].outlook.IsCycleLong {
		t.Errorf("it keeps %v", f.executions)
	}
}
