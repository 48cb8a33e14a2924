//go:build !portable

package receipt

import (
	"os/exec"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// With the tag, tests still sign with the library that validators use, and verify with the other.
// The test of the examples builds and runs a desk's programs with no cgo at all.
func TestThePureGoLibraryGivesTheSameVerdicts(t *testing.T) {
	testkit.Slow(t)
	command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-tags", "portable", "../internal/protocol/bls", "../internal/protocol/epoch", ".")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
