package release

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Build returns the name by which operators approve this program. If it was built from a clean checkout, that is Version: every
// platform's program has the same, and so does a rebuild. No commit tells what any other program was made from, so that is named
// by its own bytes: "0.3.0+file.5b1e09c4d27a83f6".
//
// The name guards against mistakes. A relay that lies could give any, so a hash that resists attackers would add only time to a start.
var Build = sync.OnceValues(func() (string, error) {
	if version := Version(); version != Number && !strings.HasSuffix(version, ".modified") {
		return version, nil
	}
	sum, err := hashProgram()
	if err != nil {
		return "", fmt.Errorf("the program must read itself to name its build: %w", err)
	}
	return fmt.Sprintf("%s+file.%016x", Number, sum), nil
})

func hashProgram() (_ uint64, err error) {
	path := "/proc/self/exe" // The program's own path may have a newer build by now.
	if runtime.GOOS != "linux" {
		if path, err = os.Executable(); err != nil {
			return 0, err
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	hash := xxhash.New()
	_, err = io.Copy(hash, file)
	return hash.Sum64(), err
}
