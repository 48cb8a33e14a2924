package sim

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAnInstructionWithNoSigningTimeDoesNotSettleIfItIsFirstSentAfterItsExpiry(t *testing.T) {
	testkit.Slow(t)
	w := twenty(t)
	sendAfterItsExpiry(t, w, w.machines[:3], func(late *transfer) { late.isDatedByDispatch = true })
}

func TestAnOldSignatureWithNoDispatchDoesNotSettleAfterItsExpiryAtARelayWithASlowClock(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 112, `its outcome is "settled"`) {
		return
	}
	w := twenty(t)
	sendAfterItsExpiry(t, w, w.machines[:3], nil)
}
