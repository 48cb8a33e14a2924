package devnet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/workload"
)

// faultsSuffix names the test build, which lies beside the ordinary one.
const faultsSuffix = "-faults"

// programs are what validators run. Only those that will misbehave get the test build.
type programs struct{ honest, faulty string }

// findPrograms fails, before anything has started, if a behaviour can't be played.
func findPrograms(faults []workload.Fault, buildDir string) (found programs, err error) {
	if found.honest, err = os.Executable(); err != nil {
		return found, err
	}
	var known []string
	for _, fault := range faults {
		if fault.Action != workload.Byzantine {
			continue
		}
		if found.faulty == "" {
			if found.faulty, err = testBuild(found.honest, buildDir); err != nil {
				return found, fmt.Errorf("byzantine faults need the test build %s (`make build` makes it): %w", found.honest+faultsSuffix, err)
			}
			listed, _ := exec.Command(found.faulty, "devnet", "behaviours").Output()
			known = strings.Fields(string(listed))
		}
		if !slices.Contains(known, string(fault.Behaviour)) {
			return found, fmt.Errorf("behaviour: %s cannot play %q", found.faulty, fault.Behaviour)
		}
	}
	return found, nil
}

func testBuild(honest, buildDir string) (string, error) {
	if len(Behaviours()) > 0 {
		return honest, nil
	}
	if _, err := os.Stat(honest + faultsSuffix); err == nil {
		return honest + faultsSuffix, nil
	}
	source, err := findSource(honest)
	if err != nil {
		return "", err
	}
	built := filepath.Join(buildDir, "tidewater"+faultsSuffix)
	build := exec.Command("go", "build", "-tags", "faults", "-o", built, "./cmd/tidewater")
	build.Dir = source
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building it in %s: %w\n%s", source, err, output)
	}
	return built, nil
}

// findSource looks where this program was compiled, where it lies and where it runs.
func findSource(program string) (dir string, err error) {
	_, thisFile, _, _ := runtime.Caller(0)
	for _, dir = range []string{filepath.Join(thisFile, "../../.."), filepath.Join(program, "../.."), filepath.Dir(program), "."} {
		if _, err = os.Stat(filepath.Join(dir, "cmd/tidewater/main.go")); err == nil {
			return dir, nil
		}
	}
	return "", fmt.Errorf("no source to build it from: %w", err)
}
