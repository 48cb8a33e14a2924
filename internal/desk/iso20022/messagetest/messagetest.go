// Package messagetest gives tests the documented ISO 20022 messages, and checks messages against ISO's schemas.
package messagetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// InRepository returns a path from the repository's root.
func InRepository(path string) string {
	_, here, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(here), "../../../..", path)
}

// Example returns a message of docs/examples, after applying changes as Change does.
func Example(t testing.TB, name string, changes ...string) []byte {
	t.Helper()
	return Change(t, must.Get(os.ReadFile(InRepository("docs/examples/"+name))), changes...)
}

// Change edits a message. changes are pairs of a regular expression and the text that replaces it.
func Change(t testing.TB, message []byte, changes ...string) []byte {
	t.Helper()
	for i := 0; i < len(changes); i += 2 {
		pattern := regexp.MustCompile("(?s)" + changes[i])
		if !pattern.Match(message) {
			t.Fatalf("the message has no %s", changes[i])
		}
		message = pattern.ReplaceAll(message, []byte(changes[i+1]))
	}
	return message
}

var spaceBetweenTags = regexp.MustCompile(`>\s+<`)

// Lacks returns the first of some patterns that a message does not match, or "" if it matches all. White space between
// the message's tags is removed first.
func Lacks(message []byte, patterns ...string) string {
	compact := spaceBetweenTags.ReplaceAll(message, []byte("><"))
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?s)" + pattern).Match(compact) {
			return pattern
		}
	}
	return ""
}

var rootElement = regexp.MustCompile(`(?s)<(?:AppHdr|Document) xmlns="urn:iso:std:iso:20022:tech:xsd:([a-z0-9.]+)">.*?</(?:AppHdr|Document)>`)

// Validate checks each message's header and document against its schema. The schemas are
// ISO's and are not in the repository, so this is a subtest, which may be skipped.
func Validate(t *testing.T, messages ...[]byte) {
	t.Run("schemas", func(t *testing.T) {
		if complaints := Complaints(t, messages...); complaints != "" {
			t.Error(complaints)
		}
	})
}

// Schemas returns the directory of ISO's schemas, or skips the test.
func Schemas(t *testing.T) string {
	schemas := os.Getenv("TIDEWATER_ISO20022_SCHEMAS")
	if schemas == "" {
		t.Skip("skipped: set TIDEWATER_ISO20022_SCHEMAS to the absolute path of a directory with ISO's schemas")
	}
	return schemas
}

// Complaints returns what xmllint finds wrong with the messages, or skips the test.
func Complaints(t *testing.T, messages ...[]byte) string {
	schemas := Schemas(t)
	if _, err := exec.LookPath("xmllint"); err != nil {
		t.Skip("skipped: xmllint is not installed")
	}
	directory, files, seen := t.TempDir(), map[string][]string{}, map[string]bool{}
	for _, message := range messages {
		roots := rootElement.FindAllSubmatch(message, -1)
		if len(roots) == 0 {
			return fmt.Sprintf("there is no document in\n%s", message)
		}
		for _, root := range roots {
			if !seen[string(root[0])] {
				seen[string(root[0])] = true
				name := fmt.Sprint(len(seen), ".xml")
				must.Do(os.WriteFile(filepath.Join(directory, name), root[0], 0o600))
				files[string(root[1])] = append(files[string(root[1])], name)
			}
		}
	}
	var complaints strings.Builder
	for definition, names := range files {
		xmllint := exec.CommandContext(t.Context(), "xmllint", append([]string{"--noout", "--nonet", "--schema", filepath.Join(schemas, definition+".xsd")}, names...)...)
		xmllint.Dir = directory
		if output, err := xmllint.CombinedOutput(); err != nil {
			fmt.Fprintf(&complaints, "%s: %v\n%.3000s\n", definition, err, regexp.MustCompile(`(?m)^.* validates\n`).ReplaceAll(output, nil))
		}
	}
	return complaints.String()
}
