package health

import (
	"testing"
	"time"
)

const peer = 7

var start = time.Unix(1_800_000_000, 0)

func expectState(t *testing.T, view *View, after time.Duration, want State) {
	t.Helper()
	if got := view.State(peer, start.Add(after)); got != want {
		t.Fatalf("after %v the peer is %v, not %v", after, got, want)
	}
}

func TestAPeerIsSilentFromItsEarliestDeadlineUntilItIsHeard(t *testing.T) {
	var view View
	expectState(t, &view, 0, Unknown)
	view.Expect(peer, start.Add(time.Second))
	if deadline := view.Expect(peer, start.Add(time.Minute)); !deadline.Equal(start.Add(time.Second)) {
		t.Fatalf("asking again moved the deadline to %v", deadline)
	}
	expectState(t, &view, time.Second-1, Unknown)
	expectState(t, &view, time.Second, Silent)
	view.Heard(peer, start.Add(2*time.Second))
	expectState(t, &view, time.Hour, Responsive)
}

func TestALinkStaysBrokenUntilThePeerIsBack(t *testing.T) {
	var view View
	view.LinkChanged(peer, false, start)
	expectState(t, &view, time.Hour, Broken)
	view.LinkChanged(peer, true, start)
	expectState(t, &view, 0, Responsive)
}

func TestTalkLiftsNeitherABackOffNorABan(t *testing.T) {
	var view View
	view.BackOff(peer, start)
	view.Heard(peer, start)
	expectState(t, &view, minBackOff-1, BackedOff)
	expectState(t, &view, minBackOff, Responsive)

	if !view.Ban(peer, start) || view.Ban(peer, start.Add(time.Second)) {
		t.Fatal("only the first ban is news")
	}
	view.LinkChanged(peer, true, start)
	expectState(t, &view, BanTime-1, Banned)
	expectState(t, &view, BanTime, Responsive)
}

func TestABackOffDoublesAndIsForgiven(t *testing.T) {
	var view View
	var elapsed time.Duration
	for _, seconds := range []time.Duration{2, 4, 8, 16, 32, 60, 60} {
		view.BackOff(peer, start.Add(elapsed))
		view.BackOff(peer, start.Add(elapsed+time.Second))
		elapsed += seconds * time.Second
		expectState(t, &view, elapsed-1, BackedOff)
		expectState(t, &view, elapsed, Unknown)
	}
	elapsed += 2 * maxBackOff
	view.BackOff(peer, start.Add(elapsed))
	expectState(t, &view, elapsed+minBackOff, Unknown)
}

func TestRoundTripsAreRecentAndBelievable(t *testing.T) {
	var view View
	if _, measured := view.RoundTrip(peer); measured || view.Patience(peer) != assumedRoundTrip+answerSlack {
		t.Fatal("nothing has been measured yet")
	}
	for _, milliseconds := range []time.Duration{10, 900, 80, 5000, 90, -1, 100, 85} {
		view.Measured(peer, milliseconds*time.Millisecond)
	}
	if trip, _ := view.RoundTrip(peer); trip != 80*time.Millisecond || view.Patience(peer) != 100*time.Millisecond+answerSlack {
		t.Fatalf("round trip %v, patience %v", trip, view.Patience(peer))
	}
}
