// Package clitest runs tidewater and tidelab as processes, the way their users do.
package clitest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// asProgram makes a test binary act as the program that it tests, both for the
// tests and for the validators that they start in turn.
const asProgram = "TIDEWATER_TEST_AS_PROGRAM"

// Main is the TestMain of a program with this main function.
func Main(m *testing.M, main func()) {
	// A test of an open bug runs itself in a second process, which inherits the variable.
	if runsTests := len(os.Args) > 1 && strings.HasPrefix(os.Args[1], "-test."); os.Getenv(asProgram) != "" && !runsTests {
		main()
		return
	}
	os.Setenv(asProgram, "1")
	// A race inside a validator then ends it, which the tests notice.
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	cache := must.Get(os.MkdirTemp("", "cache")) // The commands must leave nothing in the user's own.
	os.Setenv("GOCACHE", strings.TrimSpace(string(must.Get(exec.Command("go", "env", "GOCACHE").Output()))))
	os.Setenv("XDG_CACHE_HOME", cache)
	os.Setenv("TIDEWATER_PROFILE", os.DevNull)
	status := m.Run()
	os.RemoveAll(cache)
	os.Exit(status)
}

// A Program is the path of an executable.
type Program string

// Self is the program under test.
var Self = Program(must.Get(os.Executable()))

// Build compiles another of the module's programs, such as "tidewater".
func Build(t *testing.T, name string) Program {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if output, err := exec.Command("go", "build", "-o", path, "github.com/tidewater-clearing/tidewater/cmd/"+name).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", name, err, output)
	}
	return Program(path)
}

// Command prepares to run the program in a directory, until the test ends.
func (p Program) Command(t testing.TB, dir string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), string(p), arguments...)
	command.Dir = dir
	return command
}

// Succeed runs a command line that must succeed, and returns what it printed.
func (p Program) Succeed(t *testing.T, dir, line string) string {
	t.Helper()
	output, err := p.Command(t, dir, strings.Fields(line)...).CombinedOutput()
	if err != nil {
		t.Errorf("%s: %v\n%s", line, err, output)
	}
	return strings.TrimSpace(string(output))
}

// Fail runs a command line that must fail with a complaint.
func (p Program) Fail(t *testing.T, dir, line, complaint string) {
	t.Helper()
	if output, err := p.Command(t, dir, strings.Fields(line)...).CombinedOutput(); err == nil || !bytes.Contains(output, []byte(complaint)) {
		t.Errorf("%s: %v, want a complaint about %q:\n%s", line, err, complaint, output)
	}
}

// WriteText writes a file for a program to read.
func WriteText(t *testing.T, dir, name, text string) {
	t.Helper()
	if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}
