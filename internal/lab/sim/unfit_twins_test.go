package sim

import (
	"fmt"
	"testing"
	"time"

	messages "github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// runUnapproved has each ledger node of a machine say that its build is one which nobody has approved.
func (m *machine) runUnapproved() (end func()) {
	isOver := false
	var keep func()
	keep = func() {
		if p := m.ledgerNode; p != nil {
			p.parent.post(true, func(now time.Time) {
				p.parent.engine.Twins().Hear(now, p.seat, messages.Build{Build: epoch.Build{Name: "0.9.9+bbbbbbb"}})
			})
		}
		if !isOver {
			m.world.after(100*time.Millisecond, keep)
		}
	}
	keep()
	return func() { isOver = true }
}

var unapproved = machineFault{"has an unapproved build", (*machine).runUnapproved}

// An overlap is a passing trouble in a network that needs relays 0 and 1, while the standby of relay 0 has a fault for good.
type overlap struct {
	unfit machineFault
	// isOwnPause says that the first machine of relay 0 is paused. Otherwise the ledger nodes of relay 1 are killed.
	isOwnPause bool
	length     time.Duration
}

func (o overlap) play(seed uint64, machinesEach int) (s *twinScene, wasOnStandby bool) {
	s = newTwinScene(seed, machinesEach, 35, 35, 30)
	s.machines[2].holdDown()
	s.run(8 * time.Second)
	s.strike(s.machines[0], 1, o.unfit, time.Hour)
	s.run(3*time.Second + s.upTo(time.Second))
	if o.isOwnPause {
		s.strike(s.machines[0], 0, machineFaults[2], o.length)
	} else {
		s.strike(s.machines[1], 0, machineFaults[0], o.length)
		s.strike(s.machines[1], 1, machineFaults[0], o.length)
	}
	s.runUntil(o.length+12*time.Second, func() bool {
		wasOnStandby = wasOnStandby || s.machines[0].process.engine.Status().Twins.OnStandby
		return false
	})
	s.finish(recoverWithin)
	return s, wasOnStandby
}

// check plays it with standbys and without, and judges as TestStandbysMakeNoRowLate does.
func (o overlap) check(seed uint64) (wasOnStandby bool, _ error) {
	without, _ := o.play(seed, 1)
	with, wasOnStandby := o.play(seed, 2)
	for _, s := range []*twinScene{without, with} {
		if s.failure != nil {
			return wasOnStandby, s.failure
		}
	}
	for i, row := range with.rows {
		if alone, paired := without.waits[without.rows[i]], with.waits[row]; paired >= promisedWait && alone < promisedWait-2*time.Second {
			return wasOnStandby, fmt.Errorf("row %d waits %v, and without standbys %v", i, paired, alone)
		}
	}
	return wasOnStandby, nil
}

// Bugs 1802, 1803 and 1807.
func TestAnUnfitStandbyMakesNoRowLateInAnotherTrouble(t *testing.T) {
	testkit.Slow(t)
	hangs, cut, cutSilently := machineFaults[3], machineFaults[4], machineFaults[5]
	kinds := []overlap{
		{unfit: cut}, {unfit: cutSilently}, {unfit: unapproved}, {unfit: unapproved, isOwnPause: true}, {unfit: hangs}, {unfit: hangs, isOwnPause: true},
	}
	_, err := Each(*firstTwinSeed, *twinSeeds, func(seed uint64) (_ struct{}, err error) {
		kind := kinds[seed%uint64(len(kinds))]
		kind.length = 2500*time.Millisecond + time.Duration(seed/uint64(len(kinds))%5)*time.Second
		wasOnStandby, err := kind.check(seed)
		if err == nil && wasOnStandby {
			err = fmt.Errorf("it takes over")
		}
		if err != nil {
			err = fmt.Errorf("seed %d, a standby that %s, own pause: %t, for %v: %w", seed, kind.unfit.name, kind.isOwnPause, kind.length, err)
		}
		return struct{}{}, err
	})
	must.Succeed(t, err)
}

// Bug 1807. Rows that were sent late in the outage would be on time, but for a try.
func TestACutOffStandbyMakesNoRowLateAtTheEndOfALongOutage(t *testing.T) {
	testkit.Slow(t)
	_, err := Each(1, 8, func(seed uint64) (bool, error) {
		return overlap{unfit: machineFaults[4], length: time.Duration(11+seed) * time.Second}.check(seed)
	})
	must.Succeed(t, err)
}

// The outage ends during the try that is a last resort.
func TestACutOffStandbyMakesNoRowLateAfterAnOutageOfHalfAMinute(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 1807, "and without standbys") {
		return
	}
	_, err := Each(1, 6, func(seed uint64) (bool, error) {
		return overlap{unfit: machineFaults[4], length: 27*time.Second + time.Duration(seed)*time.Second/2}.check(seed)
	})
	must.Succeed(t, err)
}

func TestAFirstMachineThatMayNotVouchGivesWay(t *testing.T) {
	s := newTwinScene(1, 2, 50, 50)
	s.strike(s.machines[0], 0, unapproved, time.Hour)
	s.run(5 * time.Second)
	if s.finish(promisedWait); s.failure != nil || !s.machines[0].process.engine.Status().Twins.OnStandby {
		t.Errorf("it stays: %v", s.failure)
	}
}
