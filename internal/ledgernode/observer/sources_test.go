package observer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAChangeOfRelaysCostsOneSilenceAtMost(t *testing.T) {
	small := &relay{stake: 1}
	r := &relays{all: []*relay{small}}
	o := &Observer{log: slog.New(slog.DiscardHandler), relays: r}
	for range 50 {
		r.all = append(r.all, &relay{stake: 1 << 50})
	}
	endAndTake := func(used *relay, why error) *relay {
		o.streamEnded(used, why == errRotation, why)
		next, _ := r.take()
		return next
	}
	other := endAndTake(small, errRotation)
	if other == small {
		t.Fatal("it tries no other relay")
	} else if endAndTake(other, errLate) != small {
		t.Fatal("it goes on among the silent")
	} else if endAndTake(endAndTake(small, errLate), errLate) == small {
		t.Error("it goes back to one that has fallen silent too")
	}
}

// Bug 1968.
func TestAStandbyIsTriedOnceTheFirstMachinesHaveFailed(t *testing.T) {
	n := chaintest.New(t, []uint64{1 << 40, 1 << 40}, ledgertest.Found)
	founders := []epoch.Addresses{{API: "https://a.example:7401"}, {API: "https://b.example:7401"}}
	r := newRelays(roster.New(n.History, founders), map[stake.Index]string{1: "https://standby.example:7401"})
	for try := range 3 {
		taken, failedBefore := r.take()
		if isStandby := taken.api == "https://standby.example:7401" && taken.number == 1; failedBefore || isStandby != (try == 2) {
			t.Fatalf("try %d is of %s", try, taken.api)
		}
		r.release(taken, false, false)
	}
}

func TestDarkStandbysHoldOneStreamAtMost(t *testing.T) {
	r := &relays{all: []*relay{{stake: 1 << 40, failedAt: time.Now()}, {number: 1, stake: 1, isStandby: true}, {number: 2, stake: 1, isStandby: true}}}
	first, _ := r.take()
	if second, _ := r.take(); !first.isStandby || second.isStandby {
		t.Errorf("it takes %+v and %+v", first, second)
	}
}

func TestARelayIsNotFollowedAtBothOfItsAddresses(t *testing.T) {
	r := &relays{all: []*relay{{stake: 1 << 40}, {stake: 1, isStandby: true}}}
	r.take()
	if second, _ := r.take(); second != nil {
		t.Errorf("it also takes %+v", second)
	}
}

func TestAFailingFirstMachineDoesNotKeepItsStandbyOut(t *testing.T) {
	r := &relays{all: []*relay{{stake: 1 << 40, failedAt: time.Now(), inUse: true}, {stake: 1, isStandby: true}}}
	if taken, _ := r.take(); taken == nil || !taken.isStandby {
		t.Errorf("it takes %+v", taken)
	}
}

func TestARelayIsNotFollowedAtBothOfItsAddressesAfterAStall(t *testing.T) {
	if openbug.Fails(t, 1986, "it also takes") {
		return
	}
	r := &relays{all: []*relay{{stake: 1 << 40, failedAt: time.Now(), inUse: true}, {stake: 1, isStandby: true}}}
	r.noteVerdict(r.all[0], accepted)
	if second, _ := r.take(); second != nil {
		t.Errorf("it also takes %+v", second)
	}
}
