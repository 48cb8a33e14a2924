package founding

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAKeyThatHasBeenRotatedOrMigratedCountsAsUsed(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "validator.key"), config.ValidatorKey{Vote: config.NewSeed(), Network: config.NewSeed()}
	must.Succeed(t, key.Write(path))
	own := Validator("own", 1, key)
	expect := func(what, path string, file genesis.File, isUsed bool) {
		if err := checkUnused(path, &file, own); (err != nil) != isUsed || isUsed && !strings.Contains(err.Error(), "could let it sign twice") {
			t.Errorf("%s: %v", what, err)
		}
	}
	founded := genesis.File{Validators: []genesis.Validator{own}}
	expect("a founder", path, founded, false)
	expect("a newcomer to a migrated chain", path, genesis.File{Predecessor: new(genesis.Predecessor)}, false)
	expect("a founder of a migrated chain", path, genesis.File{Validators: founded.Validators, Predecessor: new(genesis.Predecessor)}, true)
	_, rotated, err := config.AddValidatorKey(path, 0)
	must.Succeed(t, err)
	expect("the first key of a ring", path, founded, true)
	must.Succeed(t, os.Remove(path))
	expect("a rotated key", rotated, founded, true)
}
