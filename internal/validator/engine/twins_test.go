package engine

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

type namedLink struct {
	LedgerLink
	name string
}

func (namedLink) Send(link.Notice) {}

// testTwins plays the engine for two ledger nodes, of which the first is active.
type testTwins struct {
	proposed                         stake.Set
	twins                            *Twins
	first, second                    *Twin
	now                              time.Time
	attached, follows                string
	heard                            []link.Report
	unanswered, standbyHangs, isLeaf bool
	state                            ledgerState
	// lowOnStake is what Twins would have to ask, to mend bug 688.
	lowOnStake bool
}

func (t *testTwins) ledgerState() ledgerState                                { return t.state }
func (t *testTwins) proposedRelays() stake.Set                               { return t.proposed }
func (t *testTwins) isRelay() bool                                           { return !t.isLeaf }
func (t *testTwins) Attach(_ time.Time, to LedgerLink)                       { t.attached = to.(namedLink).name }
func (t *testTwins) Detach(time.Time)                                        { t.attached = "" }
func (t *testTwins) Hear(_ time.Time, reports ...link.Report)                { t.heard = reports }
func (t *testTwins) Ping() bool                                              { return t.unanswered }
func (t *testTwins) attachStandby(_ time.Time, _ LedgerLink, follows string) { t.follows = follows }
func (t *testTwins) detachStandby()                                          { t.follows = "" }

func progress(height uint64, fresh bool) link.Progress {
	return link.Progress{Fresh: fresh, Final: chain.FinalBlock{Block: &chain.Block{Header: chain.Header{Height: height}}}}
}

func twinsAt(first, second uint64) *testTwins {
	t := &testTwins{first: &Twin{LedgerLink: namedLink{name: "first"}}, second: &Twin{LedgerLink: namedLink{name: "second"}}}
	t.twins = &Twins{seats: t, log: slog.New(slog.DiscardHandler), versions: map[string]uint32{}}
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

func TestWhenTheActiveLedgerNodeIsReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		first, second, chain, chainLater uint64
		unanswered                       bool
		after                            time.Duration
		want                             string
	}{
		"a stall":                             {100, 100, 100, 100, false, time.Hour, "first"},
		"a short silence":                     {100, 100, 100, 100, true, longestSilence - 1, "first"},
		"a long one":                          {100, 100, 100, 100, true, longestSilence, "second"},
		"a standby that is far behind":        {100, 50, 100, 100, true, 2*longestSilence - 1, "first"},
		"and a twin that hangs":               {100, 50, 100, 100, true, 2 * longestSilence, "second"},
		"a little lag":                        {100, 100, 100, 100 + mostLag, false, time.Second, "first"},
		"more":                                {100, 100, 100, 101 + mostLag, false, time.Second, "second"},
		"both have yet to catch up":           {10, 10, 100, 200, false, time.Hour, "first"},
		"only the active one has an old disk": {10, 90, 100, 100, false, time.Second, "second"},
	} {
		pair := twinsAt(c.first, c.second)
		pair.twins.Review(pair.now, c.chain)
		pair.twins.Hear(pair.now, pair.second, link.Pong{})
		pair.unanswered = c.unanswered
		if pair.twins.Review(pair.now.Add(c.after), c.chainLater); pair.attached != c.want {
			t.Errorf("%s: the %s is active", name, pair.attached)
		}
	}
}

func (t *testTwins) reviewAfter(wait time.Duration) string {
	t.now = t.now.Add(wait)
	if standby := t.twins.standby; standby != nil && !t.standbyHangs {
		t.twins.Hear(t.now, standby, link.Pong{})
	}
	t.twins.Review(t.now, 10)
	return t.attached
}

func TestLedgerNodesThatAreStuckTakeEverLongerTurns(t *testing.T) {
	for _, state := range []ledgerState{{executed: 10, ratified: 12}, {owesVerdict: true}, {executed: 12, ratified: 12, isolated: true}} {
		pair := twinsAt(10, 10)
		pair.state = state
		pair.reviewAfter(0)
		turns := []string{pair.reviewAfter(firstTurn - 1), pair.reviewAfter(1)}
		pair.twins.Join(pair.now, pair.first)
		pair.twins.Hear(pair.now, pair.second, progress(10, true))
		turns = append(turns, pair.reviewAfter(2*firstTurn-1), pair.reviewAfter(1))
		if !slices.Equal(turns, []string{"first", "second", "second", "first"}) {
			t.Errorf("%+v: the active ones are %v", state, turns)
		}
	}
}

func TestAStandbyTakesOverFromALedgerNodeThatNeverOpens(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.twins.Leave(pair.now, pair.second)
	pair.twins.Leave(pair.now, pair.first)
	standby := &Twin{LedgerLink: namedLink{name: "second"}}
	pair.twins.Join(pair.now, &Twin{LedgerLink: namedLink{name: "first"}})
	pair.twins.Join(pair.now, standby)
	if pair.unanswered = true; pair.reviewAfter(time.Minute) != "first" || pair.follows != link.NotListening {
		t.Fatalf("the standby is not told to open: %+v", pair)
	}
	pair.twins.Hear(pair.now, standby, progress(10, true), link.Listening{Address: "second:1"})
	if pair.reviewAfter(longestSilence-1) != "first" || pair.reviewAfter(1) != "second" {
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

func TestAnIsolatedLedgerNodeThatNobodyCanCallNeverGetsALongTurn(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.first.Unpublished, pair.twins.troubles[cutOff].extra, pair.state.isolated = true, time.Minute, true
	if pair.reviewAfter(firstTurn) != "second" {
		t.Error("it is still active")
	}
}

func TestALedgerNodeThatIsCutOffIsReplacedHoweverFarBehindEitherIs(t *testing.T) {
	for _, heights := range [][2]uint64{{10, 10}, {100, 10}, {50, 10}} {
		pair := twinsAt(heights[0], heights[1])
		pair.state.isolated = true
		if pair.twins.Review(pair.now.Add(firstTurn), 100); pair.attached != "second" {
			t.Errorf("at the heights %v, it is still active", heights)
		}
	}
}

func TestATakeoverIsAsQuickAfterALongStall(t *testing.T) {
	for _, state := range []ledgerState{{executed: 10, ratified: 12}, {executed: 10, ratified: 10, isolated: true}} {
		pair := twinsAt(10, 10)
		for second := range 200 {
			if pair.state = state; second >= 190 {
				pair.state = ledgerState{executed: 10, ratified: 10}
			}
			active := pair.twins.active
			if pair.reviewAfter(time.Second); pair.twins.active != active {
				pair.twins.Join(pair.now, active)
			}
		}
		before := pair.attached
		if pair.state = state; pair.reviewAfter(firstTurn) == before {
			t.Errorf("%+v: it is still active", state)
		}
	}
}

// play reviews for a while. A twin that is replaced joins again at once. It returns how many were.
func (t *testTwins) play(length time.Duration) (changes int) {
	for end := t.now.Add(length); t.now.Before(end); {
		active := t.twins.active
		if t.reviewAfter(time.Second / 4); t.twins.active != active {
			changes++
			t.twins.Join(t.now, active)
			t.state.isolated = t.twins.active.isolated
		}
	}
	return changes
}

func TestTheFitterTwinBecomesActiveAndStaysSo(t *testing.T) {
	for scene := range 16 {
		pair := twinsAt(10, 10)
		pair.second.Unpublished = true
		if scene&1 != 0 {
			pair.twins.Leave(pair.now, pair.first)
			pair.twins.Join(pair.now, pair.first)
		}
		pair.first.isolated, pair.second.isolated, pair.standbyHangs = scene&2 != 0, scene&4 != 0, scene&8 != 0
		pair.state.isolated = pair.twins.active.isolated
		before, want := pair.attached, "first"
		if pair.standbyHangs || pair.first.isolated && pair.second.isolated {
			want = before
		} else if pair.first.isolated {
			want = "second"
		}
		if pair.play(firstTurn); pair.attached != want || pair.play(time.Hour) > 0 {
			t.Errorf("scene %04b: it went from the %s to the %s, and should stay on the %s", scene, before, pair.attached, want)
		}
		if address, isOpen := pair.twins.Passage(pair.now); address != want+":1" || !isOpen {
			t.Errorf("scene %04b: calls go to %q: %t", scene, address, isOpen)
		}
		pair.first.isolated, pair.second.isolated, pair.state.isolated, pair.standbyHangs = false, false, false, false
		if pair.play(firstTurn); pair.attached != "first" {
			t.Errorf("scene %04b: all is well again, and no desk can call it", scene)
		}
		if pair.first.HandedBack || want == "second" && !pair.second.HandedBack {
			t.Errorf("scene %04b: a failure is taken for a plan, or the reverse", scene)
		}
	}
}

func TestAFirstTwinThatOnlySeemsWellIsTriedEverLessOften(t *testing.T) {
	pair, changes := twinsAt(10, 10), 0
	pair.second.Unpublished = true
	for range 1200 {
		pair.unanswered = pair.attached == "first"
		changes += pair.play(time.Second / 4)
	}
	if changes < 16 || changes > 26 {
		t.Errorf("they changed places %d times in five minutes", changes)
	}
}

func TestAFirstTwinThatOnlySeemsInReachNeverGetsALongerTurn(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.second.Unpublished = true
	for try := range 4 {
		if pair.state.isolated = true; pair.play(firstTurn) != 1 {
			t.Fatalf("try %d lasts longer", try)
		}
		pair.play(returnTurn << try)
	}
}

func TestAFirstTwinThatIsStuckAtEveryTryNeverGetsALongerTurn(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.second.Unpublished = true
	for try := range 4 {
		if pair.state.owesVerdict = true; pair.play(firstTurn) != 1 {
			t.Fatalf("try %d lasts longer", try)
		}
		pair.state.owesVerdict = false
		pair.play(returnTurn << try)
	}
}

func TestAFirstTwinGetsALongerTurnIfItsStandbyWasSlowToo(t *testing.T) {
	pair := twinsAt(10, 10)
	pair.second.Unpublished, pair.state.owesVerdict = true, true
	pair.play(2*firstTurn + time.Second)
	pair.state.owesVerdict = false
	pair.play(returnTurn)
	if pair.state.owesVerdict = true; pair.attached != "first" || pair.play(firstTurn+time.Second) > 0 {
		t.Error("it is interrupted again")
	}
}

// endsOfSuspicion are what should bring back a first twin that has had a hidden fault.
var endsOfSuspicion = map[string]func(*testTwins){
	"stake is back":   func(pair *testTwins) { pair.lowOnStake = false },
	"it was long ago": func(pair *testTwins) { pair.now = pair.now.Add(10 * time.Minute) },
	"it has restarted": func(pair *testTwins) {
		pair.twins.Leave(pair.now, pair.first)
		pair.twins.Join(pair.now, pair.first)
	},
	"its probes have seen a cut end": func(pair *testTwins) {
		pair.first.isolated = true
		pair.play(time.Second)
		pair.first.isolated = false
	},
}

// afterAHiddenFault also returns how often the twins changed places in the minute after the first one's probes passed again.
func afterAHiddenFault() (pair *testTwins, changes int) {
	pair = twinsAt(10, 10)
	pair.second.Unpublished, pair.state.owesVerdict, pair.lowOnStake = true, true, true
	pair.play(firstTurn)
	pair.state.owesVerdict, pair.first.isolated = false, true // Its narrow line has yet to drain.
	pair.play(2 * firstTurn)
	pair.first.isolated = false
	return pair, pair.play(time.Minute)
}

func TestAFirstTwinWithAHiddenFaultIsNotTriedWhileStakeIsLow(t *testing.T) {
	if openbug.Fails(t, 688, "it is tried again") {
		return
	}
	if pair, changes := afterAHiddenFault(); changes > 0 || pair.attached != "second" {
		t.Error("it is tried again")
	}
}

func TestAFirstTwinThatHadAHiddenFaultDoesNotStayAway(t *testing.T) {
	for name, end := range endsOfSuspicion {
		pair, _ := afterAHiddenFault()
		end(pair)
		if pair.play(firstTurn); pair.attached != "first" {
			t.Errorf("it stays away, though %s", name)
		}
	}
}

func TestAValidatorThatWasAwayBlamesItsLedgerNodeOnlyForWhatLasts(t *testing.T) {
	const pause = 10 * time.Second
	for name, seem := range map[string]func(*testTwins){
		"silent": func(pair *testTwins) { pair.unanswered = true },
		"stuck":  func(pair *testTwins) { pair.state.owesVerdict = true },
	} {
		pair := twinsAt(10, 10)
		pair.play(time.Second)
		seem(pair)
		pair.now = pair.now.Add(pause)
		if pair.twins.Woke(pair.now, pause); pair.play(firstTurn-time.Second) > 0 || pair.play(time.Second) != 1 {
			t.Errorf("one that seems %s doesn't get exactly one turn", name)
		}
	}
	for name, beAway := range map[string]func(*testTwins){
		"paused":  func(pair *testTwins) { pair.twins.Woke(pair.now, pause) },
		"cut off": func(pair *testTwins) { pair.state.stalled = true },
	} {
		pair := twinsAt(10, 10)
		pair.play(pause)
		beAway(pair)
		pair.play(time.Second)
		pair.state.stalled = false
		reviewAt := func(final uint64) string {
			pair.twins.Hear(pair.now, pair.second, link.Pong{})
			pair.twins.Review(pair.now, final)
			return pair.attached
		}
		if reviewAt(30) != "first" {
			t.Errorf("%s: it is replaced for lacking what its validator has only just learnt", name)
			continue
		}
		pair.now, pair.first.final, pair.second.final = pair.now.Add(firstTurn), 30, 30
		if reviewAt(30) != "first" || reviewAt(31+mostLag) != "second" {
			t.Errorf("%s: a later lag is excused too", name)
		}
	}
}

func TestTheFirstTwinDoesNotComeBackTooSoon(t *testing.T) {
	for name, hinder := range map[string]func(*testTwins){
		"it is behind":                    func(pair *testTwins) { pair.first.final = 1 },
		"the other is at work on a block": func(pair *testTwins) { pair.state.ratified = 1 },
	} {
		pair := twinsAt(10, 10)
		pair.second.Unpublished = true
		pair.twins.Leave(pair.now, pair.first)
		pair.twins.Join(pair.now, pair.first)
		if hinder(pair); pair.play(2*returnTurn) > 0 {
			t.Errorf("it is back, though %s", name)
		}
	}
}

func TestAnArchivesStandbyIsReadyOnlyWithTheHistory(t *testing.T) {
	pair := twinsAt(10, 10)
	for _, lacks := range []bool{true, false} {
		report := progress(10, false)
		report.Repairing = lacks
		if pair.twins.Hear(pair.now, pair.second, report); pair.twins.HasWholeStandby() == lacks {
			t.Errorf("it lacks blocks: %t, and is ready: %[1]t", lacks)
		}
	}
}

func TestAHungRemoteLedgerNodeIsGivenUpThoughItHasNoStandby(t *testing.T) {
	if openbug.Fails(t, 682, "it still counts as linked") {
		return
	}
	pair := twinsAt(10, 10)
	pair.twins.Leave(pair.now, pair.second)
	pair.unanswered = true
	for second := range 60 {
		pair.twins.Review(pair.now.Add(time.Duration(second)*time.Second), 10+uint64(second))
	}
	if pair.attached != "" {
		t.Error("it still counts as linked")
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
