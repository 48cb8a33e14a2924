package quota

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

var tenASecond = Quota{AtOnce: 100, PerHeight: 5, PerTimeout: 10}

// A reader takes empty messages from peers that always have another.
type reader struct {
	Buckets
	Moment
}

func newReader() *reader {
	return &reader{Moment: Moment{Now: time.Unix(1e9, 0), Timeout: time.Second}}
}

// gulp returns how many messages it reads before it is told to wait, and then waits.
func (r *reader) gulp(peer stake.Index, quota Quota) (count int) {
	for ; ; count++ {
		if wait := r.Charge(peer, 0, quota, r.Moment); wait > 0 {
			r.Now = r.Now.Add(wait)
			return count
		}
	}
}

func TestAPeerIsReadAtOnceAndThenAtItsRate(t *testing.T) {
	r := newReader()
	began := r.Now
	if count := r.gulp(1, tenASecond); count != 100 {
		t.Errorf("%d at once", count)
	}
	for range 599 {
		r.gulp(1, tenASecond)
	}
	if took := r.Now.Sub(began).Round(time.Millisecond); took != time.Minute {
		t.Errorf("600 more took %v", took)
	}
	if count := r.gulp(2, tenASecond); count != 100 {
		t.Errorf("another peer got %d", count)
	}
}

func TestEachHeightEarnsMoreUpToTheDepth(t *testing.T) {
	r := newReader()
	r.gulp(1, tenASecond)
	r.Height += 3
	if count := r.gulp(1, tenASecond); count != 15 {
		t.Errorf("three heights earned %d", count)
	}
	r.Height += 1000
	if count := r.gulp(1, tenASecond); count != 100 {
		t.Errorf("a thousand earned %d", count)
	}
}

func TestALargeMessageCountsForMany(t *testing.T) {
	r := newReader()
	if wait := r.Charge(1, 199*messageSize, tenASecond, r.Moment); wait != 10*time.Second {
		t.Errorf("the next waits %v", wait)
	}
}

func TestOnlyTheReadersOwnSilenceEarnsMoreThanTheDepth(t *testing.T) {
	r := newReader()
	for range 60 {
		r.Now = r.Now.Add(time.Second)
		r.Charge(2, 0, tenASecond, r.Moment)
	}
	if count := r.gulp(1, tenASecond); count != 100 {
		t.Errorf("a peer that was quiet for a minute got %d", count)
	}
	r.Now = r.Now.Add(time.Minute)
	if count := r.gulp(1, tenASecond); count < 700 || count > 702 {
		t.Errorf("after a pause of a minute it got %d", count)
	}
	for range 70 {
		r.Now = r.Now.Add(time.Second)
		r.Charge(2, 0, tenASecond, r.Moment)
	}
	if count := r.gulp(3, tenASecond); count != 100 {
		t.Errorf("long after that, another got %d", count)
	}
}

func TestASpellWithALesserQuotaLeavesNoDebtAndEarnsNothing(t *testing.T) {
	r := newReader()
	r.gulp(1, tenASecond)
	if wait := r.Charge(1, 0, Quota{AtOnce: 1, PerTimeout: 1}, r.Moment); wait != time.Second {
		t.Errorf("the next waits %v", wait)
	}
	if count := r.gulp(1, tenASecond); count != 0 {
		t.Errorf("back at its usual quota, it got %d", count)
	}
}

func TestAPeerThatMayNotKnowOfItsLesserQuotaMayStillSendAsMuchAtOnce(t *testing.T) {
	r := newReader()
	r.Charge(1, 0, tenASecond, r.Moment)
	for range 20 {
		r.Now = r.Now.Add(time.Second)
		r.Charge(2, 0, tenASecond, r.Moment)
	}
	if count := r.gulp(1, Quota{AtOnce: 3, PerTimeout: 0.1}); count != 100 {
		t.Errorf("%d were read at once", count)
	}
}

// A guest can come and go as it likes, and its quota changes each time.
func TestAPeerGainsNothingByChangingQuotas(t *testing.T) {
	r, lesser, read := newReader(), Quota{AtOnce: 25, PerTimeout: 0.5}, 0
	began := r.Now
	for range 10 {
		read += r.gulp(1, tenASecond) + 1
		for until := r.Now.Add(11 * time.Second); r.Now.Before(until); {
			read += r.gulp(1, lesser) + 1
		}
	}
	if took := r.Now.Sub(began); float64(read) > tenASecond.AtOnce+tenASecond.PerTimeout*took.Seconds() {
		t.Errorf("%d were read in %v", read, took)
	}
}
