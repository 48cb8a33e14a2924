package sim

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

func TestAnInstructionWithNoSigningTimeDoesNotSettleIfItIsFirstSentAfterItsExpiry(t *testing.T) {
	testkit.Slow(t)
	w := twenty(t)
	sendAfterItsExpiry(t, w, w.machines[:3], func(late *transfer) { late.isDatedByDispatch = true })
}

func TestAnOldSignatureWithNoDispatchDoesNotSettleAfterItsExpiryAtARelayWithASlowClock(t *testing.T) {
	testkit.Slow(t)
	w := twenty(t)
	sendAfterItsExpiry(t, w, w.machines[:3], func(late *transfer) { late.statesSendingTime = true })
}
