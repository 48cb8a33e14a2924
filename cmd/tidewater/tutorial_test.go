package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
)

var fencedBlock = regexp.MustCompile("(?s)```(\\w*)\n(.*?)```")

func TestTutorial(t *testing.T) { followGuide(t, "tutorial.md", 18) }

func TestTheReadme(t *testing.T) { followGuide(t, "../README.md", 1, "TMPDIR="+t.TempDir()) }

func TestDailyRoutines(t *testing.T) { followGuide(t, "routines.md", 7) }

func TestOperatorsGuide(t *testing.T) {
	t.Parallel()
	for document, blocks := range map[string]int{"operating.md": 4, "changing.md": 6} {
		t.Run(document, func(t *testing.T) {
			port, claim, err := devnet.ReservePorts()
			if err != nil {
				t.Fatal(err)
			}
			defer claim.Close()
			followGuide(t, document, blocks, fmt.Sprint("PORT=", port))
		})
	}
}

// followGuide runs a document's sh blocks in one shell. The lines of a text
// block must appear, in order, in what the sh block before it printed. Spacing
// is free, and an ellipsis stands for anything.
func followGuide(t *testing.T, document string, blocks int, environment ...string) {
	t.Parallel()
	text, err := os.ReadFile(filepath.Join("../../docs", document))
	if err != nil {
		t.Fatal(err)
	}
	const separator = "-- next block --"
	var commands, expected []string
	for _, block := range fencedBlock.FindAllStringSubmatch(string(text), -1) {
		switch block[1] {
		case "sh":
			commands, expected = append(commands, block[2]), append(expected, "")
		case "text":
			expected[len(expected)-1] += block[2]
		default:
			t.Fatalf("a block is neither sh nor text:\n%s", block[2])
		}
	}
	printed := strings.Split(runScript(t, strings.Join(commands, "echo '"+separator+"'\n"), environment), separator)
	if len(printed) != len(commands) || len(commands) < blocks {
		t.Fatalf("%d of %d blocks ran", len(printed), len(commands))
	}
	for i, output := range printed {
		var pattern string
		for line := range strings.Lines(expected[i]) {
			pattern += `(?s:.*)` + strings.NewReplacer(" ", " +", "…", ".*").Replace(regexp.QuoteMeta(strings.Join(strings.Fields(line), " ")))
		}
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("%sshould print\n%sbut printed\n%s", commands[i], expected[i], output)
		}
	}
}

// runScript runs bash in an empty directory, with tidewater on its path.
func runScript(t *testing.T, script string, environment []string) string {
	bin := t.TempDir()
	if err := os.Symlink(string(clitest.Self), filepath.Join(bin, "tidewater")); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	const stopJobsOnExit = "trap 'kill $(jobs -p) 2> /dev/null || true; wait' EXIT\n"
	shell := exec.CommandContext(ctx, "bash", "-e", "-c", stopJobsOnExit+script)
	shell.Dir, shell.Env = t.TempDir(), slices.Concat(os.Environ(), environment, []string{"PATH=" + bin + ":" + os.Getenv("PATH")})
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	output, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%v after\n%s", err, output)
	}
	return string(output)
}
