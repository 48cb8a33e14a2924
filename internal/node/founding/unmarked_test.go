package founding

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// The key's name leaves no room for the mark's. That stands in for a read-only mount, and stops root too.
func TestAKeyThatCannotBeMarkedGetsNoSecondHome(t *testing.T) {
	if openbug.Fails(t, 961, "counts as unused") {
		return
	}
	dir, key := t.TempDir(), config.ValidatorKey{Vote: config.NewSeed(), Network: config.NewSeed()}
	must.Succeed(t, key.Write(filepath.Join(dir, "key")))
	path := filepath.Join(dir, strings.Repeat("k", 245))
	must.Succeed(t, os.Rename(filepath.Join(dir, "key"), path))
	own := Validator("own", 1, key)
	file := &genesis.File{Validators: []genesis.Validator{own}}
	if markUsed(path, file); checkUnused(path, file, own) == nil {
		t.Error("it counts as unused")
	}
}
