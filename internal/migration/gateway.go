package migration

import (
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/desk/gateway"
	"github.com/tidewater-clearing/tidewater/internal/format1"
)

// RunOnGateway converts the state of the gateway in a directory, if there is one. That takes no bundle.
func RunOnGateway(dir string) (gateway.Migration, error) {
	done, err := gateway.Migrate(dir, KeptDirectory, format1.Renaming{})
	if state := filepath.Join(dir, "state"); err == nil && done.IsGateway {
		err = giveToOwnerOf(state, state)
	}
	return done, err
}

// HasGenesis reports whether a directory has a genesis file, which Run must convert.
func HasGenesis(dir string) bool { return exists(filepath.Join(dir, genesisFile)) }
