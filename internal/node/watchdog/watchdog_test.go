package watchdog

import (
	"strings"
	"testing"
	"time"
)

// verdictAfter returns the number of the look that finds a process hung, or 0. Each letter is
// a look: w for working, a for asleep, s for stopped, and r for stopped after it has run a little.
func verdictAfter(looks string) int {
	var dog Watchdog
	ran := time.Hour
	for index, look := range looks {
		if look != 's' {
			ran += time.Millisecond
		}
		if dog.Look(Vitals{map[rune]State{'w': Working, 'a': Asleep, 's': Stopped, 'r': Stopped}[look], ran}) != nil {
			return index + 1
		}
	}
	return 0
}

func TestOnlyAProcessThatDoesNothingIsHung(t *testing.T) {
	for name, c := range map[string]struct {
		looks string
		want  int
	}{
		"stopped":                             {"ssssssss", 5},
		"deadlocked":                          {"aaaaaaaa", 5},
		"deadlocked, and still taking blocks": {strings.Repeat("aw", 20), 13},
		"stopped after a long job":            {strings.Repeat("w", 100) + "ssssssss", 105},
		"let go, and asleep having answered":  {"ssssa", 0},
		"let go, and then deadlocked":         {"ssssaaaaaa", 9},
		"busy, or waiting for a core":         {strings.Repeat("w", 1000), 0},
		"busy, and often caught between two":  {strings.Repeat("wwwwwwwwaa", 100), 0},
		"given a moment every two seconds":    {strings.Repeat("rsss", 250), 0},
	} {
		if got := verdictAfter(c.looks); got != c.want {
			t.Errorf("%s: found hung at look %d, and not %d", name, got, c.want)
		}
	}
}

func TestOnlyAProcessThatComputesAndFinishesNothingIsLooping(t *testing.T) {
	// verdictAfter returns the time at which a process that gets so many cores is found looping, or 0.
	verdictAfter := func(guard *LoopGuard, cores float64, headway func(look uint64) uint64) time.Duration {
		for look := range uint64(1000) {
			if at := time.Duration(look) * Interval; guard.Look(Vitals{Working, time.Duration(cores * float64(at))}, headway(look)) != nil {
				return at
			}
		}
		return 0
	}
	none, guard := func(uint64) uint64 { return 1 }, new(LoopGuard)
	for name, c := range map[string]struct{ got, want time.Duration }{
		"looping":             {verdictAfter(guard, 1, none), 20 * time.Second},
		"its successor":       {verdictAfter(guard, 1, none), 40 * time.Second},
		"busy on many cores":  {verdictAfter(new(LoopGuard), 16, none), 20 * time.Second},
		"starved":             {verdictAfter(new(LoopGuard), 0.02, none), 0},
		"opening its ledger":  {verdictAfter(new(LoopGuard), 1, func(uint64) uint64 { return 0 }), 0},
		"making blocks final": {verdictAfter(new(LoopGuard), 1, func(look uint64) uint64 { return 1 + look/30 }), 0},
	} {
		if c.got != c.want {
			t.Errorf("%s: found looping after %v, and not %v", name, c.got, c.want)
		}
	}
}
