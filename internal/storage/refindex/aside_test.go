package refindex

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const logPath, logEntries = "refs/log-0", 1000

// damagedAt returns a disk whose log has a flipped bit in one entry, and the log as it was.
func damagedAt(t *testing.T, number int64) (*disk.Memory, []byte) {
	files := disk.NewMemory()
	x := openWith(t, files, small)
	must.Succeed(t, errors.Join(appendAll(x, entries(1, 0, logEntries)), x.Sync(), x.Close()))
	sound := must.Get(disk.ReadFile(files, logPath))
	files.Damage(logPath, number*storedSize+5)
	return files, sound
}

func meetDamage(files disk.FS) {
	if x, err := open(files, "refs", small, testOptions()); err == nil {
		x.Read(0, int(x.Len()))
		x.Close()
	}
}

func setAsideIn(files *disk.Memory) []string {
	return slices.DeleteFunc(files.Paths(), func(path string) bool { return !strings.HasSuffix(path, ".aside") })
}

// On a network that prunes, the logs are the only copies, and each may be damaged somewhere.
func TestTheEntriesAfterACorruptOneAreNeverLost(t *testing.T) {
	for _, number := range []int64{10, logEntries - 10} { // One is found by a reader, and the other at the start.
		for steps, done := 0, false; !done; steps++ {
			files, sound := damagedAt(t, number)
			files.FailAfter(steps, syscall.ENOSPC)
			meetDamage(files)
			files.CutPower()
			done = must.Get(files.Open(logPath)).Size() < int64(len(sound))
			meetDamage(files)
			aside := setAsideIn(files)
			if len(aside) != 1 {
				t.Fatalf("entry %d, after %d steps: the files are %v", number, steps, files.Paths())
			}
			// This is the repair by hand of docs/storage.md.
			log := must.Get(files.Open(logPath))
			must.Get(log.Write(sound[number*storedSize:][:storedSize]))
			must.Get(log.Write(must.Get(disk.ReadFile(files, aside[0]))[storedSize:]))
			x := openWith(t, files, small)
			settle(t, x)
			expect(t, x, entries(1, 0, logEntries), nil)
		}
	}
}

func TestWhatWasSetAsideGoesOnceTheLogHasItAgain(t *testing.T) {
	files, _ := damagedAt(t, 10)
	meetDamage(files)
	x := openWith(t, files, small)
	for _, step := range []struct{ entries, setAside int }{{logEntries - 1, 1}, {logEntries, 0}} {
		must.Succeed(t, errors.Join(appendAll(x, entries(1, x.Len(), uint64(step.entries))), x.Sync()))
		if len(setAsideIn(files)) != step.setAside {
			t.Errorf("with %d entries, the files are %v", step.entries, files.Paths())
		}
	}
}

func TestATornEndIsOnlyCut(t *testing.T) {
	files, _ := damagedAt(t, logEntries-1)
	if x := openWith(t, files, small); x.Len() != logEntries-1 || len(setAsideIn(files)) > 0 {
		t.Errorf("%d entries, in %v", x.Len(), files.Paths())
	}
}

func TestALogThatBeginsAgainLowerDownIsSetAside(t *testing.T) {
	files := disk.NewMemory()
	x := openWith(t, files, small)
	x.Seek(100)
	must.Succeed(t, x.Append(entries(0, 100, 110)))
	x.Seek(0)
	must.Succeed(t, x.Append(entries(0, 0, 10)))
	if aside := setAsideIn(files); len(aside) != 1 {
		t.Errorf("it has set aside %v", aside)
	}
}
