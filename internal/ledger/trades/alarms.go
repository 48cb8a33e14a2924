package trades

import (
	"math"

	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
)

// Most trades that stay open are sides that find their match within seconds, long before their alarm. So the newest trades'
// alarms are not filed, and we keep only a time before which none of them rings. Which are filed differs between nodes, and
// decides nothing.

// mostUnfiled bounds the trades that one call of fileAlarms goes through, beyond those of its own block.
const mostUnfiled = 1 << 17

type alarms struct {
	// filed has the alarms of the trades with numbers up to newest.
	filed  btree.Set[alarmKey]
	newest uint64
	// unfiled counts the later trades' alarms, and soonest is not after any of them.
	unfiled int
	soonest int64
}

func (a *alarms) Len() int { return a.filed.Len() + a.unfiled }

func (a *alarms) rekey(old, next alarmKey) {
	if old.number() > a.newest {
		a.unfiled, old = a.unfiled-1, alarmKey{}
	}
	if next.number() > a.newest {
		a.unfiled, a.soonest, next = a.unfiled+1, min(a.soonest, next.time()), alarmKey{}
	}
	rekey(&a.filed, old, next)
}

// nextAlarm returns the first alarm that has come by now.
func (x *Run) nextAlarm() (next alarmKey, found bool) {
	switch a, numbered := &x.queues.alarms, x.register.numbered; {
	case a.soonest <= x.Now:
		x.fileAlarms(numbered)
		a.soonest = math.MaxInt64
	case numbered > a.newest+mostUnfiled:
		x.fileAlarms(numbered - mostUnfiled/2)
	}
	next, _, found = x.queues.alarms.filed.First()
	return next, found && next.time() <= x.Now
}

// fileAlarms files those of the trades up to a number.
func (x *Run) fileAlarms(last uint64) {
	a := &x.queues.alarms
	for t := range x.register.from(a.newest + 1) {
		if t.number > last {
			break
		}
		if rekey(&a.filed, alarmKey{}, x.register.filingOf(t).keys().alarm) {
			a.unfiled--
		}
	}
	a.newest = max(a.newest, last)
}

// agreesWith reports whether the alarms are those of a set that has all of them filed.
func (a *alarms) agreesWith(all *alarms) bool {
	filed := 0
	for key := range all.filed.All() {
		if _, found := a.filed.Find(key); found {
			filed++
		} else if key.number() <= a.newest || key.time() < a.soonest {
			return false
		}
	}
	return filed == a.filed.Len() && a.Len() == all.Len()
}
