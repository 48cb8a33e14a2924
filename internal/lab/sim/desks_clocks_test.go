package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// This is TestAFalseRefusalDoesNotSilenceATrueOne with desks that sign with their time, as both clients do.
func TestABareQuorumWithFastClocksAnswersARealDeskWithinFiveSeconds(t *testing.T) {
	testkit.Slow(t)
	if openbug.MayFail(t, 273, "the first receipt took") {
		return
	}
	for seed := range uint64(6) {
		w := must.Get(Study{Stakes: []uint64{3300, 2000, 2000, 2000, 300, 300, 100}, Parameters: withRelays(4)}.world(seed)).warmUp()
		w.drop(stake.SetOf(0), true)
		keepSendingRefusals(w, 0, w.machines[6].process)
		for _, m := range w.machines[1:6] {
			w.after(10*time.Second, m.holdDown())
			m.skew = 5 * time.Minute
		}
		expect(t, w, 16*time.Second, "all vote again", func() bool {
			return !slices.ContainsFunc(w.machines[1:], func(m *machine) bool { return !m.isVoting() })
		})
		began := w.now
		if expectTransfer(t, w, time.Minute); w.now-began > 5*time.Second {
			t.Errorf("seed %d: the first receipt took %v", seed, w.now-began)
		}
	}
}

func TestAnInstructionWithNoSigningTimeDoesNotSettleIfItIsFirstSentAfterItsExpiry(t *testing.T) {
	testkit.Slow(t)
	w := twenty(t)
	sendAfterItsExpiry(t, w, w.machines[:3], func(late *transfer) { late.isDatedByDispatch = true })
}
