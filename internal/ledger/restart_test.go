package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const restartedAt, restartedLedgersNow = 1_000_000, 2_000_000

// A resumedLedger has had a restart, has then paid under the ref ~a at height 3, and has forgotten that.
type resumedLedger struct {
	*Ledger
	expiry int64
}

func (l *resumedLedger) pay(ref string, checked uint64, signedAt int64) (outcomes int) {
	in := payment(ref, 0, 2, 1, instruction.Schedule{})
	in.Checked, in.Expiry = checked, l.expiry
	must.Do(in.ParseBody(ledgertest.Body(in, nil)))
	in.Signatures[0].SignedAt = signedAt
	defer l.Commit()
	return len(l.Apply(Block{Time: restartedLedgersNow, Bodies: [][]byte{in.AppendBody(nil)}}).Leaves)
}

func restartedLedger(t *testing.T) *resumedLedger {
	parameters := genesis.DefaultParameters()
	parameters.RefsKept = 64
	const now = restartedLedgersNow
	l := &resumedLedger{openedWith(parameters), 2 * now}
	restarted := *l.Membership().Succession().Epoch
	restarted.Number, restarted.Restarted, restarted.Restarts, restarted.CommonHeight = 1000, 1000, 1, 0
	for _, block := range []Block{{Time: 1, Restart: &restarted, RestartTerms: &epoch.Restart{}}, {Time: now - 60_000}} { // The first is an emergency block.
		l.Apply(block)
		l.Commit()
	}
	if l.pay("~a", 0, now) != 1 || l.Membership().Succession().Epoch.Number != 1000 {
		t.Fatal("the ledger has not gone on in the new epoch")
	}
	for height := uint64(4); height < 400; height++ {
		l.pay(fmt.Sprint("~later-", height), instruction.CheckedAt(1, height-1), now)
	}
	return l
}

// The desk checked its ref on the lost chain, up to height 390. It then paid under that ref on the kept chain, at height 3.
func TestACopyThatWasCheckedOnALostChainDoesNotPayAgain(t *testing.T) {
	const now, day = restartedLedgersNow, 24 * 60 * 60 * 1000
	l := restartedLedger(t)
	if l.pay("~a", 390, restartedAt-1)+l.pay("~a", 390, now-60_001)+l.pay("~a", 390, now) != 0 {
		t.Error("it has paid again")
	}
	if l.pay("~b", instruction.CheckedAt(2, 390), now) != 0 {
		t.Error("a copy that was checked after a restart that is yet to come is believed")
	}
	if l.pay("~b", instruction.CheckedAt(1, 390), now) != 1 {
		t.Error("a copy that was checked after the restart is not believed")
	}

	// Bug 928.
	if l.expiry = restartedAt + 30*day; l.pay("~a", 390, 0)+l.pay("~a", 390, instruction.SentLater) != 0 {
		t.Error("a draft without a time has paid again")
	}
	if l.expiry = now + 33*day; l.pay("~c", instruction.CheckedAt(1, 390), instruction.SentLater) != 1 {
		t.Error("a draft that is to be sent later is never believed again")
	}
}

func TestNorDoesACopyPayAgainThatHasNoTimeAndLastsLong(t *testing.T) {
	l := restartedLedger(t)
	if l.expiry = restartedLedgersNow + 33*24*time.Hour.Milliseconds(); l.pay("~a", 390, 0) != 0 {
		t.Error("it has paid again")
	}
}
