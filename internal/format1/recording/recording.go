// Package recording gives tests a whole devnet and a gateway as release 0.1 left them, killed straight after a transfer.
// record.sh says what had happened. Never change the recording: if a test of it fails, mend the code.
package recording

import (
	"bytes"
	_ "embed"
	"os/exec"
	"testing"
)

//go:embed recording.tar.gz
var archive []byte

// Unpack returns a new directory with four in it: devnet, gateway, the proofs that desks had kept, and the books as the
// old commands printed them.
func Unpack(t testing.TB) string {
	dir := t.TempDir()
	tar := exec.Command("tar", "--extract", "--gzip", "--no-same-owner", "--directory", dir)
	tar.Stdin = bytes.NewReader(archive)
	if output, err := tar.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return dir
}
