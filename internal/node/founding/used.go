package founding

import (
	"fmt"
	"os"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// A key outlives the disk of its home, and doesn't show whether it has voted. So a mark beside the key says that it has
// had its first signing record on a chain. A rotated key and a migrated chain's founder need no mark: neither is ever new.

func markOf(keyPath string, file *genesis.File) string {
	return fmt.Sprintf("%s.used-on-%.8s", keyPath, file.ChainID().String())
}

func checkUnused(keyPath string, file *genesis.File, validator genesis.Validator) error {
	if _, err := os.Stat(markOf(keyPath, file)); err == nil {
		return fmt.Errorf("%s has had a home on this network, and a second empty signing record could let it sign twice. "+
			"Put its config.toml back, and just start the node. Only if it has never run, delete %s", keyPath, markOf(keyPath, file))
	}
	keys, err := config.ReadKeyring(keyPath)
	isRotated := slices.ContainsFunc(keys, func(key config.ValidatorKey) bool { return key.Purpose.Replaces })
	if isMigrated := file.Predecessor != nil && slices.Contains(file.Validators, validator); isRotated || isMigrated {
		return fmt.Errorf("%s is of a validator that had a home before a rotation of keys or a migration, and a second empty signing record could let it sign twice. "+
			"Put its config.toml back, and just start the node", keyPath)
	}
	return err
}

func markUsed(keyPath string, file *genesis.File) error {
	if err := durable.WriteFile(markOf(keyPath, file), []byte("Keep this with the key. It stops a second `tidewater init`.\n")); err != nil {
		return fmt.Errorf("%s can't be marked as used, so nothing shows whether it has had a home, and a second empty signing record could let it sign twice. "+
			"Make its directory writable, or add --never-voted if it has never run on this network: %w", keyPath, err)
	}
	return nil
}
