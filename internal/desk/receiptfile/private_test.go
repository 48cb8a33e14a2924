package receiptfile

import (
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestOnlyTheirOwnerMayReadNewFilesOfReceipts(t *testing.T) {
	t.Chdir(t.TempDir())
	must.Succeed(t, must.Get(Append("all.jsonl")).Close())
	must.Get(keep("one.json", []byte("{}")))
	for _, path := range []string{"all.jsonl", "one.json"} {
		if mode := must.Get(os.Stat(path)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has the mode %o", path, mode)
		}
	}
}
