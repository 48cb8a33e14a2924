package devnet

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// IsFounded reports whether a directory holds a devnet.
func IsFounded(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, foundedFile))
	return err == nil
}

// MarkFounded notes which chain a devnet's directory holds. No build starts another in it.
func MarkFounded(dir string, chainID genesis.Hash) error {
	return disk.WriteFile(disk.OS{}, filepath.Join(dir, foundedFile), []byte(chainID.String()))
}

// checkFormat refuses a devnet that has yet to be migrated. It comes before anything is written.
func (c *Cluster) checkFormat() error {
	if file, err := genesis.Load(c.GenesisPath()); err == nil && file.IsFormat1() && IsFounded(c.Dir) {
		return fmt.Errorf("%s holds a network in format 1. Run `tidewater migrate %[1]s`, and then this command again; nothing has been changed", c.Dir)
	}
	return nil
}

// adoptMigrated reports whether the directory holds a migrated network with the founders that the options give, and if
// so takes its genesis. That file can't be made again from the options, so their parameters and positions don't count.
func (c *Cluster) adoptMigrated() bool {
	file, err := genesis.Load(c.GenesisPath())
	if err != nil || file.Predecessor == nil || file.Founders() != len(c.Genesis.Validators) ||
		!slices.Equal(file.Members[:min(len(file.Members), len(c.Genesis.Members))], c.Genesis.Members) {
		return false
	}
	c.Genesis = file
	return true
}
