package receipt

import (
	"encoding/json"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Each edit replaces the first match of a pattern in the genesis file or the handovers. sdk/typescript runs the same file.
func TestSharedEdits(t *testing.T) {
	var edits []struct {
		File, Name, Pattern, Replacement string
		Verdict                          verdict
	}
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile("testdata/cases/edits.json")), &edits))
	verifier := must.Get(LoadVerifier(casesGenesis))
	for _, edit := range edits {
		text := must.Get(os.ReadFile("testdata/cases/" + edit.File))
		match := regexp.MustCompile(edit.Pattern).FindIndex(text)
		if match == nil {
			t.Fatalf("%s with %s: the pattern matches nothing", edit.File, edit.Name)
		}
		text = slices.Replace(text, match[0], match[1], []byte(edit.Replacement)...)
		var err error
		if edit.File == "genesis.json" {
			_, err = genesis.Parse(text)
		} else {
			err = verifier.ReadHandovers(text)
		}
		if (err == nil) != (edit.Verdict == accepted) {
			t.Errorf("%s with %s: want %s, got %v", edit.File, edit.Name, edit.Verdict, err)
		}
	}
}
