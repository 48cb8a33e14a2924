package clocks

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/clocks/steadytest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

const day, tolerated = 24 * time.Hour, 4 * time.Second

// A machine has a clock that is off by an offset. Time passes only when a test says so.
type machine struct {
	*Steady
	truth  time.Time
	offset time.Duration
	// asleep is how long it has been suspended. Its wall clock has moved on by that much, and its monotonic clock hasn't.
	asleep time.Duration
}

func startWith(offset time.Duration) *machine {
	m := &machine{truth: time.Now(), offset: offset}
	m.Steady = NewSteady(func() time.Time { return steadytest.Shift(m.truth, m.offset+m.asleep) }, func() time.Duration { return m.asleep })
	return m
}

// running returns a machine whose clock is off by an offset, on a chain whose time is just as wrong.
func running(offset time.Duration) *machine {
	m := startWith(offset)
	m.follow(1, offset-time.Second)
	return m
}

// follow has a block become final every 2 s, dated so far from the true time.
func (m *machine) follow(blocks int, lead time.Duration) {
	for range blocks {
		m.truth = m.truth.Add(2 * time.Second)
		m.Compare(m.truth.Round(0).Add(lead), tolerated)
	}
}

func (m *machine) wrongBy() time.Duration { return m.Now().Round(0).Sub(m.truth) - m.asleep }

func TestAJumpIsReportedAndNotFollowed(t *testing.T) {
	for _, jump := range []time.Duration{2 * day, 3 * time.Second, -3 * time.Second, -2 * day} {
		m := running(0)
		m.offset = jump
		if m.follow(20, -3*time.Second); m.wrongBy() != 0 || m.Jump() == "" || m.Gap() != "" {
			t.Errorf("after a jump of %v it is wrong by %v, and says %q and %q", jump, m.wrongBy(), m.Jump(), m.Gap())
		}
		if m.offset = 0; m.wrongBy() != 0 || m.Jump() != "" {
			t.Errorf("once a jump of %v is undone it is wrong by %v, and says %q", jump, m.wrongBy(), m.Jump())
		}
	}
}

func TestTheOldBlocksThatEndAStallBearOutNoJump(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, -time.Hour} {
		m := running(0)
		m.offset = jump
		if m.follow(1, -time.Hour); m.wrongBy() != 0 {
			t.Errorf("it is wrong by %v", m.wrongBy())
		}
	}
}

func TestAClockThatIsSetBeforeAnyBlockHasFittedItIsFollowedAtOnce(t *testing.T) {
	for _, offset := range []time.Duration{2 * day, -2 * day} {
		m := startWith(offset)
		if m.offset = 0; m.wrongBy() != 0 {
			t.Errorf("it is wrong by %v", m.wrongBy())
		}
	}
}

func TestTheTimeOfASuspensionCountsAtOnce(t *testing.T) {
	m := running(0)
	if m.asleep = day; m.wrongBy() != 0 || m.Jump() != "" {
		t.Errorf("it is wrong by %v, and says %q", m.wrongBy(), m.Jump())
	}
	if m.offset = day; m.wrongBy() != 0 {
		t.Errorf("after a later jump it is wrong by %v", m.wrongBy())
	}
}

func TestShortSuspensionsExcuseNoLaterJump(t *testing.T) {
	for _, jump := range []time.Duration{day, -day} {
		m := running(0)
		for range 3 {
			m.asleep += time.Second
			m.follow(1, m.asleep-time.Second)
		}
		if m.offset = jump; m.wrongBy() != 0 {
			t.Errorf("it is wrong by %v", m.wrongBy())
		}
	}
}

// A virtual machine's clocks stand still while it is paused, so nothing tells it that time has passed.
func TestAJumpForwardIsFollowedOnceTheChainIsAheadOfTheOldTime(t *testing.T) {
	m := running(-time.Hour)
	m.offset = 0
	if m.follow(1, -time.Second); m.wrongBy() != 0 || m.Jump()+m.Gap() != "" {
		t.Errorf("it is wrong by %v, and says %q", m.wrongBy(), m.Jump()+m.Gap())
	}
}

func TestAJumpThatLastsIsFollowedThoughTheChainFitsTheOldTime(t *testing.T) {
	for offset, doubt := range map[time.Duration]time.Duration{3 * time.Second: leastDoubt, day: leastDoubt, -time.Minute: leastDoubt, -day: day} {
		m := running(offset)
		m.offset = 0
		if m.follow(int(doubt/(2*time.Second)), offset-time.Second); m.wrongBy() != offset {
			t.Errorf("it was off by %v, and is wrong by %v before %v have passed", offset, m.wrongBy(), doubt)
		}
		if m.follow(1, offset-time.Second); m.wrongBy() != 0 || m.Jump() != "" {
			t.Errorf("it was off by %v, is wrong by %v, and says %q", offset, m.wrongBy(), m.Jump())
		}
	}
}

func TestAWrongJumpThatWasFollowedInTheEndIsPutRightAtOnce(t *testing.T) {
	m := running(0)
	m.offset = time.Minute
	if m.follow(int(leastDoubt/time.Second), -time.Second); m.wrongBy() != time.Minute {
		t.Fatalf("it is wrong by %v", m.wrongBy())
	}
	if m.offset = 0; m.wrongBy() != 0 {
		t.Errorf("it is still wrong by %v", m.wrongBy())
	}
}

// Until it does, a quorum of such nodes dates blocks too early within the day, and makes none after it, though every machine's clock is right.
func TestAQuorumsClocksThatArePutRightAreFollowedAtOnce(t *testing.T) {
	if openbug.Fails(t, 9, "it is still wrong by") {
		return
	}
	m := running(-time.Hour)
	m.offset = 0
	if m.follow(1, -time.Hour); m.wrongBy() != 0 {
		t.Errorf("it is still wrong by %v", m.wrongBy())
	}
}

func TestASmallStepIsFollowed(t *testing.T) {
	m := running(-time.Second)
	if m.offset = 0; m.wrongBy() != 0 || m.Jump() != "" {
		t.Errorf("it is wrong by %v, and says %q", m.wrongBy(), m.Jump())
	}
}

func TestAClockThatIsPutRightIsFollowedOnceTheChainBearsItOut(t *testing.T) {
	for offset, side := range map[time.Duration]string{day: "behind", time.Minute: "behind", -10 * time.Second: "ahead of", -day: "ahead of"} {
		m := startWith(offset)
		if m.follow(6, -time.Second); !strings.Contains(m.Gap(), side) {
			t.Errorf("a clock that is off by %v says %q", offset, m.Gap())
		}
		m.offset = 0
		if m.follow(1, -time.Second); m.wrongBy() != 0 || m.Jump()+m.Gap() != "" {
			t.Errorf("it was off by %v, is wrong by %v, and says %q", offset, m.wrongBy(), m.Jump()+m.Gap())
		}
	}
}

func TestTheOldBlocksThatEndAStallAreNoSignOfAWrongClock(t *testing.T) {
	m := startWith(0)
	if m.follow(3, -time.Hour); m.Gap() != "" {
		t.Error(m.Gap())
	}
}

// With syncs of 2.5 s, each block is dated rightly when it is proposed, and becomes final 46 s later. A node tells its clock only
// of the second moment. A cure must tell it of the first too, and so must this test then.
func TestBlocksThatAreOnlySlowToBecomeFinalBlameNoClock(t *testing.T) {
	m := running(0)
	for range 3 {
		proposedAt := m.Now().Round(0)
		m.truth = m.truth.Add(46 * time.Second)
		m.Compare(proposedAt, tolerated)
	}
	if m.Gap() != "" {
		t.Errorf("all clocks are right, and it says %q", m.Gap())
	}
}
