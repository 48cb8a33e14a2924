package migration

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestRootLeavesNothingOfItsOwnInAHomesDirectories(t *testing.T) {
	const user = 65534
	for _, lostItsLedger := range []bool{false, true} {
		home, bundle := onItsOwn(recordedDevnet(t), "validators/0"), t.TempDir()
		if err := os.Chown(home, user, user); err != nil || os.Geteuid() != 0 {
			t.Skip("it needs root")
		}
		must.Do(giveToOwnerOf(home, home))
		must.Get(MakeBundle(t.Context(), home, bundle, Options{}))
		if lostItsLedger {
			must.Do(os.RemoveAll(home + "/ledger"))
		}
		must.Get(Run(t.Context(), home, bundle, Options{}))
		for _, directory := range []string{home + "/data", home + "/ledger"} {
			must.Do(filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
				if must.Get(os.Lstat(path)).Sys().(*syscall.Stat_t).Uid != user {
					t.Errorf("%s is root's", path)
					return cmp.Or(err, fs.SkipAll)
				}
				return err
			}))
		}
	}
}
