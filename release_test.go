package tidewater

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestEveryLinkInAReleaseWorks(t *testing.T) {
	testkit.Slow(t)
	if exec.Command("git", "rev-parse", "HEAD").Run() != nil {
		t.Skip("a release is made from a commit, and this is no repository")
	}
	// The programs take minutes to build, so a stand-in for the compilers only makes their directory.
	tools, out := t.TempDir(), t.TempDir()
	for _, name := range []string{"go", "x86_64-linux-gnu-gcc"} {
		must.Succeed(t, os.WriteFile(filepath.Join(tools, name), []byte("#!/bin/sh -e\nuntil [ \"$1\" = -o ]; do shift; done\nmkdir \"$2\"\n"), 0o700))
	}
	release := exec.Command("sh", "-ec", `PATH=$0:$PATH scripts/release.sh "$1"; cd "$1"; tar --strip-components 1 -xf *-amd64.tar.gz; test -f docs/operating.md`, tools, out)
	if output, err := release.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	t.Chdir(out)
	TestTheDocumentsLinkOnlyToFilesThatExist(t)
}

// time-sync.target is reached at once, unless a unit wants it and another holds it back.
func TestTheUnitAndTheGuideTogetherWaitForARightClock(t *testing.T) {
	unit, guide := string(must.Get(os.ReadFile("deploy/tidewater.service"))), string(must.Get(os.ReadFile("docs/operating.md")))
	if strings.Count(unit, "=network-online.target time-sync.target\n") != 2 || !strings.Contains(guide, "systemctl enable systemd-time-wait-sync") {
		t.Error("a node may start before its clock is set")
	}
}
