package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/node/builds"
	"github.com/tidewater-clearing/tidewater/internal/node/founding"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestALostNoteOfTheFirstBuildApprovesNoOther(t *testing.T) {
	testkit.Slow(t)
	loseNotesAndInstall(t, "/"+builds.FirstFile)
}

func TestALostMachineApprovesNoOtherBuild(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 1509, "CLEARANCE_UNLISTED") {
		return
	}
	loseNotesAndInstall(t, "/"+builds.FirstFile, "."+builds.FirstFile+"-*")
}

func loseNotesAndInstall(t *testing.T, notes ...string) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	n.transfer("with the first build")
	v.install(newBuild, func(v *validator) {
		for _, note := range notes {
			n.check(os.Remove(must.Get(filepath.Glob(v.home.Paths.Data + note))[0]))
		}
		v.start()
	})
	status := v.await("a clearance", func(status *v1.GetNetworkResponse) bool { return status.Builds.GetOwn() == newBuild })
	if status.Builds.Clearance != v1.Clearance_CLEARANCE_BARRED {
		t.Errorf("a build that nobody has approved is %v", status.Builds.Clearance)
	}
}

// The validator is the whole network, so whatever is final after the loss of its disk, it has signed anew.
func TestAKeyThatIsCopiedWithoutItsMarkSignsNoHeightTwice(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 1509, "a second time") {
		return
	}
	n := startNetwork(t, 1)
	v := n.validators[0]
	n.transfer("before")
	v.stop()
	n.check(os.RemoveAll(v.home.Paths.Data))
	n.check(os.RemoveAll(v.home.Ledger.Data))
	n.check(os.Remove(engine.NotePath(v.home.Paths.Data)))
	home := v.home
	home.Paths.Key = filepath.Join(t.TempDir(), "copy.key")
	n.check(os.WriteFile(home.Paths.Key, must.Get(os.ReadFile(v.home.Paths.Key)), 0o600))
	_, err := founding.Init(t.TempDir(), home, false)
	n.check(err)
	v.start()
	status := v.await("a final block, or no right to vote", func(status *v1.GetNetworkResponse) bool {
		return status.Final.GetHeight() > 0 || status.Condition == v1.Condition_CONDITION_STALLED && strings.Contains(status.Reason, "tidewater restart")
	})
	if status.Final.GetHeight() > 0 {
		t.Error("it has signed height 1 a second time")
	}
}
