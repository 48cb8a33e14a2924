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
		"busy, or waiting for a core":         {strings.Repeat("w", 1000), 0},
		"busy, and often caught between two":  {strings.Repeat("wwwwwwwwaa", 100), 0},
		"given a moment every two seconds":    {strings.Repeat("rsss", 250), 0},
	} {
		if got := verdictAfter(c.looks); got != c.want {
			t.Errorf("%s: found hung at look %d, and not %d", name, got, c.want)
		}
	}
}
