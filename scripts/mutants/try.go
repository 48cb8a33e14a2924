package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A mutant is the code with one fault in it.
type mutant struct {
	// name says what goes wrong.
	name string
	// In file, the only occurrence of sound becomes faulty.
	file, sound, faulty string
	// killers are the packages whose tests should notice, the cheapest first.
	killers []string
}

// A tree is a module's source.
type tree struct{ root string }

var errSurvived = errors.New("it survived")

// mutate returns the text of the mutant's file, with the fault.
func (t tree) mutate(m mutant) ([]byte, error) {
	text, err := os.ReadFile(filepath.Join(t.root, m.file))
	if err != nil {
		return nil, err
	}
	if count := bytes.Count(text, []byte(m.sound)); count != 1 {
		return nil, fmt.Errorf("%s has %#q %d times, and should have it once", m.file, m.sound, count)
	}
	return bytes.Replace(text, []byte(m.sound), []byte(m.faulty), 1), nil
}

// try returns the test that kills a mutant. Only if the mutant's own packages have none does it run all the others.
func (t tree) try(ctx context.Context, m mutant, quick bool) (killer test, err error) {
	scratch, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return test{}, err
	}
	defer os.RemoveAll(scratch)
	overlay, err := t.writeOverlay(m, scratch)
	if err != nil {
		return test{}, err
	}
	for _, packages := range append(m.killers[:len(m.killers):len(m.killers)], "...") {
		if packages == "..." && quick {
			break
		}
		failed, err := t.runTests(ctx, overlay, "./"+packages)
		if err != nil {
			return test{}, err
		}
		if len(failed) > 0 {
			return t.confirm(ctx, failed)
		}
	}
	return test{}, errSurvived
}

// confirm returns a test that passes without the fault. One that fails anyway has noticed nothing.
func (t tree) confirm(ctx context.Context, failed []test) (test, error) {
	for _, suspect := range failed {
		again, err := t.runTests(ctx, "", "-run=^"+cmp.Or(suspect.Test, ".*")+"$", suspect.Package)
		if err != nil || len(again) == 0 {
			return suspect, err
		}
	}
	return test{}, fmt.Errorf("%s fails without the fault too", failed[0])
}

// writeOverlay returns the flag that has the compiler read the mutant in place of its file.
func (t tree) writeOverlay(m mutant, scratch string) (flag string, err error) {
	text, err := t.mutate(m)
	if err != nil {
		return "", err
	}
	original, err := filepath.Abs(filepath.Join(t.root, m.file))
	if err != nil {
		return "", err
	}
	faulty, overlay := filepath.Join(scratch, "faulty.go"), filepath.Join(scratch, "overlay.json")
	mapping, err := json.Marshal(map[string]any{"Replace": map[string]string{original: faulty}})
	return "-overlay=" + overlay, errors.Join(err, os.WriteFile(faulty, text, 0o600), os.WriteFile(overlay, mapping, 0o600))
}

// A test has no name of its own if its whole program crashed or ran out of time.
type test struct{ Package, Test string }

func (t test) String() string { return strings.TrimSpace(filepath.Base(t.Package) + " " + t.Test) }

// runTests returns the tests that fail. Vet is off and code that doesn't compile is an error, so only a test can kill.
func (t tree) runTests(ctx context.Context, overlay string, arguments ...string) (failed []test, err error) {
	command := exec.CommandContext(ctx, "go", append([]string{"test", "-json", "-failfast", "-vet=off"}, arguments...)...)
	command.Dir = t.root
	if overlay != "" {
		// The cache of results doesn't know which programs a test builds.
		command.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -count=1 "+overlay)
	}
	var complaints bytes.Buffer
	command.Stderr = &complaints
	output, exit := command.Output()
	for line := range bytes.Lines(output) {
		var event struct {
			test
			Action, Output string
		}
		if err := json.Unmarshal(line, &event); err != nil {
			return nil, err
		}
		switch {
		case event.Action == "build-output":
			complaints.WriteString(event.Output)
		case event.Action == "build-fail":
			return nil, fmt.Errorf("it doesn't compile: %s", &complaints)
		case event.Action == "fail" && !strings.Contains(event.Test, "/"):
			failed = append(failed, event.test)
		}
	}
	if exit != nil && len(failed) == 0 {
		return nil, fmt.Errorf("go test: %w: %s", exit, &complaints)
	}
	return failed, nil
}
