//go:build !portable

package receipt

import (
	"os"
	"os/exec"
	"testing"
)

func runGo(t *testing.T, cgo string, arguments ...string) {
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Env = append(os.Environ(), "CGO_ENABLED="+cgo)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("go %v: %v\n%s", arguments, err, output)
	}
}

func TestADesksPackagesBuildWithoutCgo(t *testing.T) {
	t.Parallel()
	runGo(t, "0", "build", ".", "../client")
}

// With the tag, tests still sign with the library that validators use, and verify with the other.
func TestThePureGoLibraryGivesTheSameVerdicts(t *testing.T) {
	t.Parallel()
	runGo(t, "1", "test", "-vet=off", "-tags", "portable", "../internal/protocol/bls", "../internal/protocol/epoch", ".")
}
