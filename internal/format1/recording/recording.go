// Package recording gives tests a whole devnet and a gateway as release 0.1 left them, killed straight after a transfer.
// record.sh says what had happened. record-format2.sh does so for a second one, of format 2 in protocol version 2, and
// record-bucket.sh and record-names.sh for two more. record-version3.sh is for a network of release 0.2, in version 3,
// and record-version4.sh for one of release 0.3. record-days.sh made the random days that the ledger's tests replay.
// Never change a recording: if a test of it fails, mend the code.
package recording

import (
	"bytes"
	_ "embed"
	"os/exec"
	"testing"
)

//go:embed recording.tar.gz
var format1 []byte

//go:embed format2.tar.gz
var format2 []byte

//go:embed bucket.tar.gz
var bucket []byte

//go:embed names.tar.gz
var names []byte

//go:embed version3.tar.gz
var version3 []byte

//go:embed version4.tar.gz
var version4 []byte

// Unpack returns a new directory with four in it: devnet, gateway, the proofs that desks had kept, and the books as the
// old commands printed them.
func Unpack(t testing.TB) string { return unpack(t, format1) }

// UnpackFormat2 is Unpack for the second recording, which has no books.
func UnpackFormat2(t testing.TB) string { return unpack(t, format2) }

// UnpackBucket returns a new directory with an archive of protocol version 2 that was killed in a backlog, its bucket's objects,
// and their keys.
func UnpackBucket(t testing.TB) string { return unpack(t, bucket) }

// UnpackNames is Unpack for a devnet of format 1 whose accounts are named like pledges. It has no books.
func UnpackNames(t testing.TB) string { return unpack(t, names) }

// UnpackVersion3 returns a new directory with a network of protocol version 3 that was killed in a backlog. It has a standby,
// a bucket's objects, a gateway, and a desk's proofs, drafts, books and cache.
func UnpackVersion3(t testing.TB) string { return unpack(t, version3) }

// UnpackVersion4 is UnpackVersion3 for a network of protocol version 4. That has also been restarted and had a default, and
// has an agent with a lock at each step, and what a caller of the service had kept.
func UnpackVersion4(t testing.TB) string { return unpack(t, version4) }

func unpack(t testing.TB, archive []byte) string {
	dir := t.TempDir()
	tar := exec.Command("tar", "--extract", "--gzip", "--no-same-owner", "--directory", dir)
	tar.Stdin = bytes.NewReader(archive)
	if output, err := tar.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return dir
}
