package steady

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/steady/steadytest"
)

const day, tolerated = 24 * time.Hour, 4 * time.Second

// A machine has a clock that is off by an offset. Time passes only when a test says so.
type machine struct {
	*Clock
	truth  time.Time
	offset time.Duration
}

func startWith(offset time.Duration) *machine {
	m := &machine{truth: time.Now(), offset: offset}
	m.Clock = New(func() time.Time { return steadytest.Shift(m.truth, m.offset) })
	return m
}

// follow has a block become final every 2 s, dated so far from the true time.
func (m *machine) follow(blocks int, lead time.Duration) {
	for range blocks {
		m.truth = m.truth.Add(2 * time.Second)
		m.Compare(m.truth.Round(0).Add(lead), tolerated)
	}
}

func (m *machine) wrongBy() time.Duration { return m.Now().Round(0).Sub(m.truth) }

func TestAJumpIsReportedAndNotFollowed(t *testing.T) {
	for _, jump := range []time.Duration{2 * day, 3 * time.Second, -3 * time.Second, -2 * day} {
		m := startWith(0)
		m.offset = jump
		if m.follow(20, -3*time.Second); m.wrongBy() != 0 || m.Jump() == "" || m.Gap() != "" {
			t.Errorf("after a jump of %v it is wrong by %v, and says %q and %q", jump, m.wrongBy(), m.Jump(), m.Gap())
		}
		if m.offset = 0; m.wrongBy() != 0 || m.Jump() != "" {
			t.Errorf("once a jump of %v is undone it is wrong by %v, and says %q", jump, m.wrongBy(), m.Jump())
		}
	}
}

func TestAJumpForwardIsNotFollowedInAStall(t *testing.T) {
	m := startWith(0)
	m.offset = time.Hour
	if m.follow(1, -time.Hour); m.wrongBy() != 0 {
		t.Errorf("it is wrong by %v", m.wrongBy())
	}
}

func TestASmallStepIsFollowed(t *testing.T) {
	m := startWith(-time.Second)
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
