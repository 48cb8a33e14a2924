// Package openbug marks a test as expected to fail, because it shows a bug that is not mended yet.
// The test says what should hold, as any other does, and begins with the mark:
//
//	func TestWhatShouldHold(t *testing.T) {
//		if openbug.Fails(t, bugNumber, "how it fails today") {
//			return
//		}
//		...
//	}
//
// Go can't take a failure back. So the mark runs the test in a second process, where the mark does
// nothing, and judges how it ends there. To see the failure itself, set SHOW_OPEN_BUGS=1.
package openbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const showVariable = "SHOW_OPEN_BUGS"

// Fails marks a test that ends the same way every time. It must fail, and print something that matches
// the regular expression symptom, so that a broken fixture doesn't pass for the bug. Fails reports
// whether the test has been run elsewhere, in which case the caller returns.
func Fails(t *testing.T, bug int, symptom string) bool {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		return false
	}
	ending := runApart(t)
	if err := ending.shows(symptom); err != nil {
		t.Fatalf("this test is marked as showing bug %d, but %v", bug, err)
	}
	t.Logf("bug %d is open:\n%s", bug, ending.output)
	return true
}

// MayFail is Fails for a test that depends on real time or chance. However that ends, the suite passes.
func MayFail(t *testing.T, bug int, symptom string) bool {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		return false
	}
	ending := runApart(t)
	if err := ending.shows(symptom); err != nil {
		t.Logf("bug %d did not show this time: %v", bug, err)
	} else {
		t.Logf("bug %d is open:\n%s", bug, ending.output)
	}
	return true
}

// An ending is how a test ended in the second process.
type ending struct {
	failed bool
	output []byte
}

func (e ending) shows(symptom string) error {
	if !e.failed {
		return fmt.Errorf("it passes; if the bug is mended, take the mark away")
	}
	if !regexp.MustCompile(symptom).Match(e.output) {
		return fmt.Errorf("it fails without saying %q:\n%s", symptom, e.output)
	}
	return nil
}

func runApart(t *testing.T) ending {
	levels := strings.Split(t.Name(), "/")
	for index, level := range levels {
		levels[index] = "^" + regexp.QuoteMeta(level) + "$"
	}
	command := exec.Command(os.Args[0], "-test.run="+strings.Join(levels, "/"))
	if deadline, limited := t.Deadline(); limited {
		// A test that hangs must run out of time before the suite does.
		command.Args = append(command.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)/2))
	}
	command.Env = append(os.Environ(), showVariable+"=1")
	// What the test has started and left running must not keep us waiting for its output.
	command.WaitDelay = time.Second
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatalf("starting the test in a second process: %v", err)
	}
	return ending{failed: !command.ProcessState.Success(), output: output}
}
