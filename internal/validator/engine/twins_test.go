package engine

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

type namedLink struct {
	LedgerLink
	name string
	// knocks counts those that it has been asked for, if it is not nil.
	knocks *int
}

func (l namedLink) Send(notice link.Notice) {
	if notice == (link.Knock{}) && l.knocks != nil {
		*l.knocks++
	}
}

// testTwins plays the engine for two ledger nodes, of which the first is active.
type testTwins struct {
	proposed                            stake.Set
	twins                               *Twins
	first, second                       *Twin
	now                                 time.Time
	attached, follows                   string
	heard                               []link.Report
	unanswered, standbyHangs, isLeaf    bool
	isOutOfTouch, isAlone, isStandbyCut bool
	knocks                              int
	isStalled                           bool
}

func (t *testTwins) repeatStanding()                                         {}
func (t *testTwins) outlook(time.Time) (uint64, bool)                        { return 1000, !t.isOutOfTouch }
func (t *testTwins) isUnvouched() bool                                       { return t.isStalled }
func (t *testTwins) vouchesAlone() bool                                      { return t.isAlone }
func (t *testTwins) bars(build epoch.Build) bool                             { return build.Name == "barred" }
func (t *testTwins) proposedRelays() stake.Set                               { return t.proposed }
func (t *testTwins) isRelay() bool                                           { return !t.isLeaf }
func (t *testTwins) attach(_ time.Time, to LedgerLink)                       { t.attached = to.(namedLink).name }
func (t *testTwins) detach(time.Time)                                        { t.attached = "" }
func (t *testTwins) hear(_ time.Time, reports ...link.Report)                { t.heard = reports }
func (t *testTwins) Ping() bool                                              { return t.unanswered }
func (t *testTwins) attachStandby(_ time.Time, _ LedgerLink, follows string) { t.follows = follows }
func (t *testTwins) detachStandby()                                          { t.follows = "" }

func progress(height uint64, fresh bool) link.Progress {
	return link.Progress{Fresh: fresh, Final: chain.FinalBlock{Block: &chain.Block{Header: chain.Header{Height: height, Time: 1000 * height}}}}
}

func twinsAt(first, second uint64) *testTwins {
	t := new(testTwins)
	t.first, t.second = &Twin{LedgerLink: namedLink{name: "first", knocks: &t.knocks}}, &Twin{LedgerLink: namedLink{name: "second", knocks: &t.knocks}}
	t.twins = &Twins{seats: t, log: slog.New(slog.DiscardHandler), versions: map[string]uint32{}}
	t.twins.referee.random = rand.New(rand.NewPCG(1, 2))
	t.first.Name = "first"
	t.twins.Join(t.now, t.first)
	t.twins.Join(t.now, t.second)
	t.twins.Hear(t.now, t.first, progress(first, true), link.Listening{Address: "first:1"})
	t.twins.Hear(t.now, t.second, progress(second, true), link.Listening{Address: "second:1"})
	return t
}

func TestTheEngineHearsAStandbyOnlyOnceItHasTakenOver(t *testing.T) {
	pair := twinsAt(10, 9)
	if pair.attached != "first" || pair.follows != "first:1" || pair.heard[0].(link.Progress).Final.Height != 10 {
		t.Fatalf("at first: %+v", pair)
	}
	pair.twins.Leave(pair.now, pair.first)
	pair.twins.Leave(pair.now, pair.first)
	pair.twins.Hear(pair.now, pair.second, link.Executed{}, progress(10, false), progress(10, true), link.Executed{})
	if pair.attached != "second" || len(pair.heard) != 2 || !pair.heard[0].(link.Progress).Fresh {
		t.Fatalf("after the first has gone: %+v", pair)
	}
	if pair.twins.Join(pair.now, new(Twin)); pair.attached != "second" || pair.follows != "second:1" {
		t.Errorf("once it is back: %+v", pair)
	}
}

// play reviews for a while, and returns which is then active.
func (t *testTwins) play(length time.Duration) string {
	for end := t.now.Add(length); t.now.Before(end); {
		t.now = t.now.Add(reviewGap)
		if standby := t.twins.standby; standby != nil && !t.standbyHangs {
			t.twins.Hear(t.now, standby, link.Pong{})
			if t.knocks > 0 && !t.isStandbyCut {
				t.knocks = 0
				t.twins.Hear(t.now, standby, link.Knock{})
			}
		}
		t.twins.review(t.now)
	}
	return t.attached
}

const silence = longestSilence * reviewGap

func TestWhenTheActiveLedgerNodeIsReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		first, second            uint64
		unanswered, standbyHangs bool
		after                    time.Duration
		want                     string
	}{
		"a stall":                      {100, 100, false, false, time.Hour, "first"},
		"a short silence":              {100, 100, true, false, silence - reviewGap, "first"},
		"a long one":                   {100, 100, true, false, silence, "second"},
		"a standby that is far behind": {100, 30, true, false, 2*silence - reviewGap, "first"},
		"and a twin that hangs":        {100, 30, true, false, 2 * silence, "second"},
		"one that has just woken":      {100, 85, true, false, silence, "second"},
		"both hang":                    {100, 100, true, true, time.Hour, "first"},
		"it is behind, but answers":    {10, 90, false, false, time.Hour, "first"},
	} {
		pair := twinsAt(c.first, c.second)
		pair.unanswered, pair.standbyHangs = c.unanswered, c.standbyHangs
		if pair.play(c.after) != c.want {
			t.Errorf("%s: the %s is active", name, pair.attached)
		}
	}
}

// Bug 688: the first machine may answer its validator, and yet be unfit.
func TestOnlyAnOperatorHandsBack(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.second.Unpublished = true
	pair.twins.Leave(pair.now, pair.first)
	pair.twins.Join(pair.now, pair.first)
	if want := (TwinsStatus{Ready: true, OnStandby: true, Passage: "second:1"}); pair.play(time.Hour) != "second" || pair.twins.status() != want {
		t.Fatalf("the %s is active: %+v", pair.attached, pair.twins.status())
	}
	if pair.twins.Leave(pair.now, pair.second); pair.attached != "first" || pair.twins.status() != (TwinsStatus{}) {
		t.Errorf("once the standby has been stopped, the %s is active: %+v", pair.attached, pair.twins.status())
	}
	if pair.play(firstCalls * reviewGap); pair.twins.status().Passage != "first:1" {
		t.Error("no call is passed on to the first")
	}
}

func TestAValidatorThatWasFrozenBlamesItsLedgerNodeOnlyForWhatLasts(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.play(time.Second)
	pair.unanswered, pair.now = true, pair.now.Add(10*time.Second)
	if pair.play(silence-reviewGap) != "first" || pair.play(reviewGap) != "second" {
		t.Error("it doesn't get its whole time")
	}
}

func TestAStandbyTakesOverFromALedgerNodeThatNeverOpens(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.twins.Leave(pair.now, pair.second)
	pair.twins.Leave(pair.now, pair.first)
	standby := &Twin{LedgerLink: namedLink{name: "second"}}
	pair.twins.Join(pair.now, &Twin{LedgerLink: namedLink{name: "first"}})
	pair.twins.Join(pair.now, standby)
	if pair.unanswered = true; pair.play(time.Minute) != "first" || pair.follows != link.NotListening {
		t.Fatalf("the standby is not told to open: %+v", pair)
	}
	pair.twins.Hear(pair.now, standby, progress(10, true), link.Listening{Address: "second:1"})
	if pair.play(silence-reviewGap) != "first" || pair.play(reviewGap) != "second" {
		t.Errorf("once the standby is open: %+v", pair)
	}
}

func TestAVersionIsSupportedOnlyIfBothLedgerNodesSaySo(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.twins.Leave(pair.now, pair.second)
	for _, twin := range []*Twin{pair.first, pair.second} {
		if !pair.twins.support(2) || pair.twins.support(3) {
			t.Errorf("before %+v has said anything", twin)
		}
		twin.Version = 3
		pair.twins.Hear(pair.now, twin, link.Listening{Address: "again:1"})
	}
	if !pair.twins.support(3) || pair.twins.support(4) {
		t.Error("after both have")
	}
}

func TestARelayThatHasBecomeALeafWaitsForNoDeadStandby(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.twins.Expect("dead")
	if pair.isLeaf = true; !pair.twins.support(3) {
		t.Error("it is not ready for a new version")
	}
}

func TestAnArchivesStandbyIsReadyOnlyWithTheHistory(t *testing.T) {
	pair := twinsAt(10, 10)
	for _, lacks := range []bool{true, false} {
		report := progress(10, false)
		report.Repairing = lacks
		if pair.twins.Hear(pair.now, pair.second, report); pair.twins.status().Ready == lacks {
			t.Errorf("it lacks blocks: %t, and is ready: %[1]t", lacks)
		}
	}
}

func TestAHungRemoteLedgerNodeIsGivenUpThoughItHasNoStandby(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.twins.Leave(pair.now, pair.second)
	pair.unanswered = true
	if pair.play(time.Minute) != "" {
		t.Error("it still counts as linked")
	}
}

func TestARemoteLedgerNodeThatNeverOpensIsGivenUpThoughItHasNoStandby(t *testing.T) {
	if openbug.Fails(t, 682, "it keeps its link") {
		return
	}
	pair := twinsAt(10, 10)
	pair.twins.Leave(pair.now, pair.second)
	pair.twins.Leave(pair.now, pair.first)
	pair.twins.Join(pair.now, &Twin{LedgerLink: namedLink{name: "first"}, Name: "first"})
	if pair.unanswered = true; pair.play(time.Hour) != "" {
		t.Error("it keeps its link")
	}
}

func TestBesideALedgerNodeOfAnOlderBuildOnlyTheValidatorsLinksCount(t *testing.T) {
	for version, count := range map[uint32]int{3: 2, 4: 1} {
		pair := twinsAt(10, 10)
		pair.proposed, pair.first.Version = stake.SetOf(0, 1), version
		pair.twins.Hear(pair.now, pair.first, link.Listening{Address: "first:1"})
		if pair.twins.Hear(pair.now, pair.first, progress(11, false)); len(pair.heard) != count {
			t.Errorf("in version %d the engine hears %v", version, pair.heard)
		}
	}
}

// Either ledger node needs 5 s for the block, and answers no ping meanwhile. A standby of release 0.3 executes only final blocks, so it answers.
func TestTwinsGetThroughABlockThatIsSlowOnBoth(t *testing.T) {
	pair, takeovers := twinsAt(10, 10), 0
	pair.unanswered = true
	for worked := time.Duration(0); worked < 5*time.Second; worked += reviewGap {
		active := pair.twins.active
		if pair.play(reviewGap); pair.twins.active == active {
			continue
		}
		if worked, takeovers = 0, takeovers+1; takeovers == 20 {
			t.Fatalf("after %d takeovers the block is not executed", takeovers)
		}
		afresh := &Twin{LedgerLink: active.LedgerLink}
		pair.twins.Join(pair.now, afresh)
		pair.twins.Hear(pair.now, afresh, progress(10, true), link.Listening{Address: "afresh:1"})
	}
}

// sharingAt returns twins that keep a pulse and share the work, which have executed these heights.
func sharingAt(first, second uint64) *testTwins {
	pair := twinsAt(first, second)
	for twin, height := range map[*Twin]uint64{pair.first: first, pair.second: second} {
		twin.Version = uint32(rule.TwinsShareTheWork)
		pair.twins.Hear(pair.now, twin, link.Executed{Height: height})
	}
	pair.first.dialsFor = firstLinks
	return pair
}

// lasts returns for how long the active one stays so, up to an hour, if it sends this pulse.
func (t *testTwins) lasts(pulse link.Pulse) (length time.Duration) {
	for active := t.twins.active; t.twins.active == active && length < time.Hour; length += reviewGap {
		t.twins.Hear(t.now, active, pulse)
		t.play(reviewGap)
	}
	return length
}

func TestWhenALedgerNodeThatKeepsItsPulseIsReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		first, second                          uint64
		isBusy, isStandbyBusy, isValidatorsCut bool
		pulse                                  link.Pulse
		want                                   time.Duration
	}{
		"nothing to do":                     {first: 100, second: 100, pulse: link.Pulse{HearsNobody: true}, want: time.Hour},
		"a block that is slow on both":      {first: 100, second: 100, isBusy: true, isStandbyBusy: true, want: time.Hour},
		"work that only the standby does":   {first: 100, second: 100, isBusy: true, want: silence},
		"a standby that has not got there":  {first: 100, second: 95, isBusy: true, want: 10 * time.Second},
		"a standby that is ahead":           {first: 90, second: 100, want: silence + reviewGap},
		"no peer answers":                   {first: 100, second: 100, pulse: link.Pulse{Lacks: true, HearsNobody: true}, want: 2 * time.Second},
		"nor does any answer its validator": {first: 100, second: 100, isValidatorsCut: true, pulse: link.Pulse{Lacks: true, HearsNobody: true}, want: time.Hour},
		"a line too narrow for batches":     {first: 100, second: 100, pulse: link.Pulse{Lacks: true}, want: 10 * time.Second},
	} {
		pair := sharingAt(c.first, c.second)
		pair.unanswered, pair.standbyHangs, pair.isOutOfTouch = c.isBusy, c.isStandbyBusy, c.isValidatorsCut
		if got := pair.lasts(c.pulse); got != c.want {
			t.Errorf("%s: it lasts %v, and not %v", name, got, c.want)
		}
	}
}

func TestALedgerNodeThatIsCutOffIsReplacedHoweverFarBehindEitherIs(t *testing.T) {
	for _, heights := range [][2]uint64{{100, 100}, {100, 0}, {0, 0}} {
		pair, report := sharingAt(heights[0], heights[1]), progress(heights[0], false)
		report.Isolated = true
		if pair.twins.Hear(pair.now, pair.first, report); pair.play(firstLinks*reviewGap) != "second" {
			t.Errorf("at heights %v it stays", heights)
		}
	}
}

func TestACutOffFirstMachineStaysIfDesksCouldNotFollow(t *testing.T) {
	pair := sharingAt(10, 10)
	if pair.second.Version--; pair.lasts(link.Pulse{Lacks: true, HearsNobody: true}) != time.Hour {
		t.Error("a standby of release 0.3 takes over")
	}
}

func TestATryLeavesTheStandbyTimeToFetchAProposalsBatches(t *testing.T) {
	pair, cut := sharingAt(10, 10), link.Pulse{Lacks: true, HearsNobody: true}
	pair.twins.Hear(pair.now, pair.first, cut)
	pair.play((longestCut - 1) * reviewGap)
	if pair.twins.Hear(pair.now, pair.first, link.Selection{}); pair.lasts(cut) != longestCopy*reviewGap {
		t.Error("it doesn't wait just so long")
	}
}

func TestATakeoverIsAsQuickAfterALongStall(t *testing.T) {
	pair, cut := sharingAt(10, 10), link.Pulse{Lacks: true, HearsNobody: true}
	for range 100 {
		last := pair.twins.active
		if got := pair.lasts(cut); got > 12*time.Second {
			t.Fatalf("a try lasts %v", got)
		}
		pair.rejoin(last)
	}
	if pair.play(triesKept * reviewGap); pair.lasts(cut) != 2*time.Second {
		t.Error("the stall is not forgotten")
	}
}

func TestARelayThatVouchesAloneWaitsALittleForItsStandbysCopy(t *testing.T) {
	pair, fit := sharingAt(10, 10), link.Verdict{Candidate: chain.Hash{1}, Fit: true}
	pair.isAlone = true
	if pair.twins.Hear(pair.now, pair.first, fit); len(pair.heard) > 0 {
		t.Error("it doesn't wait")
	}
	if pair.twins.Hear(pair.now, pair.second, fit); len(pair.heard) != 1 {
		t.Error("it waits though the standby has the batches")
	}
	pair.twins.Hear(pair.now, pair.first, link.Verdict{Candidate: chain.Hash{2}, Fit: true})
	if pair.play(longestCopy * reviewGap); len(pair.heard) != 1 {
		t.Error("it waits for long")
	}
}

// Later turns are longer, or a standby that is slow to link would never get to (bug 1863).
func TestAStandbyThatIsTriedInVainHasOnlyTheShortestTurn(t *testing.T) {
	pair, cut, longest := sharingAt(10, 10), link.Pulse{Lacks: true, HearsNobody: true}, time.Duration(0)
	defer func() {
		if longest < 2*firstLinks*reviewGap {
			t.Errorf("its longest turn is %v", longest)
		}
	}()
	for turn := range 20 {
		last := pair.twins.active
		if got := pair.lasts(cut); turn%2 == 1 && turn < 4 && got != firstLinks*reviewGap {
			t.Fatalf("turn %d lasts %v", turn, got)
		} else if turn%2 == 1 {
			longest = max(longest, got)
		}
		pair.rejoin(last)
	}
}

// Bug 1807.
func TestAStandbyWhoseKnocksGoUnansweredIsTriedOnlyAsALastResort(t *testing.T) {
	for _, pulse := range []link.Pulse{{Lacks: true, HearsNobody: true}, {Lacks: true}} {
		pair := sharingAt(10, 10)
		pair.twins.Hear(pair.now, pair.first, pulse)
		pair.play(1500 * time.Millisecond) // They are answered in an earlier trouble, which passes.
		pair.twins.Hear(pair.now, pair.first, link.Pulse{})
		if pair.play(time.Minute); pair.knocks > 0 {
			t.Error("it knocks in good times")
		}
		if pair.isStandbyCut = true; pair.lasts(pulse) != 30*time.Second {
			t.Fatalf("at %+v it is not tried after 30 s", pulse)
		}
		if pair.rejoin(pair.first); pair.lasts(link.Pulse{Lacks: true, HearsNobody: true}) != firstLinks*reviewGap {
			t.Error("the way back waits for knocks too")
		}
	}
}

// rejoin starts a ledger node afresh that has given way, and has the other say that it has taken over.
func (t *testTwins) rejoin(last *Twin) {
	afresh := &Twin{LedgerLink: last.LedgerLink, Version: last.Version}
	t.twins.Join(t.now, afresh)
	t.twins.Hear(t.now, afresh, progress(10, true), link.Listening{Address: "afresh:1"})
	t.twins.Hear(t.now, t.twins.active, progress(10, true))
}

func TestVainTriesAreForgottenInGoodTimes(t *testing.T) {
	pair, cut := sharingAt(10, 10), link.Pulse{Lacks: true, HearsNobody: true}
	for outage := range 10 {
		for turn := range 2 * (shortTries + 1) {
			last := pair.twins.active
			if got := pair.lasts(cut); turn%2 == 1 && turn < 2*shortTries && got != firstLinks*reviewGap {
				t.Fatalf("in outage %d, turn %d lasts %v", outage, turn, got)
			}
			pair.rejoin(last)
		}
		pair.play(triesKept * reviewGap)
	}
}

func TestATwinThatMayNotVouchIsNeverPreferred(t *testing.T) {
	barred, cut := link.Build{Build: epoch.Build{Name: "barred"}}, link.Pulse{Lacks: true, HearsNobody: true}
	for name, c := range map[string]struct {
		first, second bool
		pulse         link.Pulse
		want          time.Duration
	}{
		"the standby": {second: true, pulse: cut, want: time.Hour},
		"the active":  {first: true, want: reviewGap},
		"both":        {first: true, second: true, want: time.Hour},
	} {
		pair := sharingAt(10, 10)
		for twin, isBarred := range map[*Twin]bool{pair.first: c.first, pair.second: c.second} {
			if isBarred {
				pair.twins.Hear(pair.now, twin, barred)
			}
		}
		if got := pair.lasts(c.pulse); got != c.want {
			t.Errorf("if %s may not, the active one lasts %v", name, got)
		}
	}
}

func TestABarredFirstMachineGivesWayToAReleasedStandby(t *testing.T) {
	pair := sharingAt(10, 10)
	pair.second.Version = 4
	if pair.twins.Hear(pair.now, pair.first, link.Build{Build: epoch.Build{Name: "barred"}}); pair.lasts(link.Pulse{}) != time.Hour {
		t.Fatal("desks lose the relay, though the chain can do without it")
	}
	if pair.isStalled = true; pair.lasts(link.Pulse{}) != reviewGap {
		t.Error("it stays")
	}
}
