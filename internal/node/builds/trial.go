package builds

import (
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const trialFile = "trial"

// A Trial adds up the chain's time for which a canary has computed the very results that became final. Blocks that it skipped
// don't count, and one disagreement takes all back. It is safe for concurrent use.
type Trial struct {
	files Files
	build string

	// saving is held while the file is written, and guards saved.
	saving sync.Mutex
	saved  time.Duration

	mutex  sync.Mutex
	agreed time.Duration
	last   chain.Header
}

// OpenTrial goes on with a build's trial. That begins afresh if the last was of another build, or its file is unsound.
func (f Files) OpenTrial(build string) *Trial {
	t := &Trial{files: f, build: build}
	text, _ := f.read(t.path())
	var name string
	var milliseconds time.Duration
	if _, err := fmt.Sscanf(string(text), "%s %d\n", &name, &milliseconds); err == nil && name == build {
		t.agreed, t.saved = milliseconds*time.Millisecond, milliseconds*time.Millisecond
	}
	return t
}

func (t *Trial) path() string { return filepath.Join(t.files.Home.Ledger.Data, trialFile) }

// Agree counts a final block that the node has executed. It stands for at most so much time, since a stall tests nothing.
func (t *Trial) Agree(block *chain.Header, most time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.last.Height > 0 && block.Height == t.last.Height+1 {
		t.agreed += min(time.Duration(block.Time-t.last.Time)*time.Millisecond, most)
	}
	t.last = *block
}

// Agreed returns the time so far.
func (t *Trial) Agreed() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.agreed
}

// Disagree ends the trial so far, on disk too.
func (t *Trial) Disagree() error {
	t.mutex.Lock()
	t.agreed = 0
	t.mutex.Unlock()
	return t.Save()
}

// Save writes the time so far, if it has changed. A crash loses only what has been added since.
func (t *Trial) Save() error {
	t.saving.Lock()
	defer t.saving.Unlock()
	agreed := t.Agreed()
	if agreed == t.saved {
		return nil
	}
	err := t.files.write(t.path(), fmt.Appendf(nil, "%s %d\n", t.build, agreed.Milliseconds()))
	if err == nil {
		t.saved = agreed
	}
	return err
}
