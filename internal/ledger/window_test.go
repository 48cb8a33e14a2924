package ledger

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAgreesWithNaiveLedgerWhileRefsAreForgotten(t *testing.T) {
	for _, kept := range []uint32{0, 300} {
		parameters := genesis.DefaultParameters()
		parameters.RefWindow, parameters.RefsKept = 6000, kept
		runTrialsWith(t, standardLimits, parameters)
	}
}

// A clock runs a ledger whose blocks are all committed at once.
type clock struct {
	*Ledger
	history mapHistory
	now     int64
}

const testWindow = 10_000

func newClock(refsKept uint32) *clock {
	return &clock{openedWith(genesis.Parameters{BlockInterval: 2000, RefWindow: testWindow, RefsKept: refsKept}), mapHistory{}, 1_000_000}
}

// after makes one block, so many milliseconds on.
func (c *clock) after(pause int64, all ...instruction.Instruction) (outcomes []instruction.Outcome) {
	c.now += pause
	block := Block{Time: c.now}
	for _, in := range all {
		block.Bodies = append(block.Bodies, ledgertest.Body(in, nil))
	}
	effects := must.Get(c.Apply(block, c.history))
	for _, ref := range effects.Refs {
		c.history[ref.Key] = ref
	}
	c.Commit()
	for _, leaf := range effects.Leaves {
		outcomes = append(outcomes, leaf.Outcome)
	}
	return outcomes
}

// funding always settles if it is carried out.
func funding(ref string, stamp int64, amount uint64) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.Fund, Ref: ref, Stamp: stamp, Expiry: 1 << 60, By: 2,
		To: instruction.Account{Member: 2, ID: ledgertest.Accounts[0]}, Currency: "USD", Amount: amount}
}

// Whoever holds a copy may send it at any moment, with whichever expiry its sender has signed.
func TestNoCopySettlesAfterAnyAnswer(t *testing.T) {
	for _, ahead := range []int64{0, testWindow/4 - 1, testWindow / 4, 3 * testWindow} {
		for wait := range 70 {
			c := newClock(0)
			settled := funding("R", c.now+ahead, 1)
			c.after(0, settled)
			for range 9 {
				c.after(1000)
			}
			refused := funding("R", c.now+ahead, 2)
			if got := c.after(0, refused); len(got) != 1 || got[0] != instruction.RefUsed {
				t.Fatalf("a reuse within the window gave %v", got)
			}
			for range wait {
				c.after(1000)
			}
			late := settled
			late.Expiry = 1
			if got := c.after(0, refused, late, settled); len(got) > 0 {
				t.Fatalf("stamped %d ms ahead and sent again after %d s: %v", ahead, wait, got)
			}
			if wait == 69 && c.after(0, funding("R", c.now, 3))[0] != instruction.Settled {
				t.Fatal("the ref was never forgotten")
			}
		}
	}
}

func TestWhatWaitedThroughAStallIsNotTooOld(t *testing.T) {
	c := newClock(0)
	for range 30 {
		c.after(1000)
	}
	waited := funding("R", c.now, 1)
	c.after(100 * testWindow)
	if got := c.after(1000, waited); len(got) != 1 {
		t.Error("it has no outcome")
	}
}

func TestAQuietLedgerForgetsOnlyWhatItHasNoRoomFor(t *testing.T) {
	c := newClock(64)
	first := funding("first", c.now, 1)
	c.after(0, first)
	for count := 1; !c.FinalRefs().TooOld(first.Stamp); count++ {
		c.after(testWindow, funding(fmt.Sprint(count), c.now+testWindow, 1))
		if remembered := c.FinalRefs(); count > 70 || remembered.TooOld(first.Stamp) && count < 64 {
			t.Fatalf("after %d more refs: %+v", count, remembered)
		}
	}
}

func TestPostdatingHasAQuotaThatTimeGivesBack(t *testing.T) {
	c := newClock(1 << 20)
	var all []instruction.Instruction
	for i := range MaxPostdated + 1 {
		all = append(all, funding(fmt.Sprint(i), c.now+2*testWindow, 1))
	}
	extra := all[MaxPostdated]
	if got := c.after(0, all...); len(got) != MaxPostdated || c.FinalRefs().CheckQuota(&extra) == nil {
		t.Fatalf("%d were taken", len(got))
	}
	far := funding("far", c.now+40*86_400_000, 1)
	if got := c.after(2*testWindow, append(all, far, funding("next", c.now+4*testWindow, 1))...); len(got) != 2 {
		t.Errorf("once their time had come, there were %d outcomes", len(got))
	}
}
