package founding

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/genesiscache"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// Init makes a home for a validator that has never voted, and returns its entry in the genesis file. For a newcomer,
// which is not in that file, the entry has only its keys. The files that home names are relative to the working
// directory. It marks the key as used, and fails if it can't, unless the caller vouches that the key has neverVoted.
func Init(dir string, home config.Home, neverVoted bool) (validator genesis.Validator, err error) {
	if _, err := os.Stat(filepath.Join(dir, config.FileName)); err == nil {
		return validator, fmt.Errorf("%s is a home already; a second empty signing record could let its validator sign twice", dir)
	}
	if err := makeAbsolute(&home.Paths); err != nil {
		return validator, err
	}
	if validator, err = identify(home.Paths, len(home.Peers.Join) > 0); err != nil {
		return validator, err
	}
	file, err := genesis.LoadCurrent(home.Paths.Genesis)
	if err != nil {
		return validator, err
	}
	if err := cmp.Or(checkStarted(file, home.Paths.Genesis), checkUnused(home.Paths.Key, file, validator), fitToRole(&home, file, validator)); err != nil {
		return validator, err
	}
	keyPath := home.Paths.Key
	if err := markUsed(keyPath, file); err != nil && !neverVoted {
		return validator, err
	}
	defer func() {
		if err != nil {
			_ = os.Remove(markOf(keyPath, file)) // If it stays, the next init says how to remove it.
		}
	}()
	if err := home.Write(dir); err != nil {
		return validator, err
	}
	home, err = config.Load(dir)
	if err == nil {
		err = foundOnChain(home)
	}
	if err != nil {
		return validator, errors.Join(err, os.Remove(filepath.Join(dir, config.FileName)))
	}
	return validator, nil
}

// foundOnChain makes the first signing record, and the copy of the genesis that says which chain it is for.
func foundOnChain(home config.Home) error {
	_, saveCopy, err := genesiscache.Open(home.Paths.Genesis, disk.OS{}, home.Paths.Data)
	if err == nil {
		err = node.Found(home)
	}
	if err == nil {
		_ = saveCopy() // Otherwise the first start makes it.
	}
	return err
}

// checkStarted fails before the time of the genesis. No block is dated before that, so validators that ran sooner would
// put the chain's time ahead.
func checkStarted(file *genesis.File, genesisPath string) error {
	if start := time.UnixMilli(int64(file.Time)); time.Now().Before(start) {
		return fmt.Errorf("%s: the chain starts at %s, which by this machine's clock has not come; run this again then", genesisPath, start.UTC().Format(time.RFC3339))
	}
	return nil
}

// Roles returns the founding validators that are relays, and so need the opening positions, and those of them whose
// stake makes them archives.
func Roles(file *genesis.File) (relays, archives []stake.Index, _ error) {
	history, err := epoch.NewHistory(file, chain.BLS())
	if err != nil {
		return nil, nil, err
	}
	return history.First().Relays(), custody.Keepers(history.First().Table), nil
}

// fitToRole sees that a founding relay has the opening positions, that a leaf has not, and that a keeper's
// configuration says that it is an archive.
func fitToRole(home *config.Home, file *genesis.File, validator genesis.Validator) error {
	relays, archives, err := Roles(file)
	index := slices.Index(file.Validators, validator)
	switch {
	case err != nil || index < 0:
		return err
	case !slices.Contains(relays, stake.Index(index)):
		home.Paths.Opening = ""
	case home.Paths.Opening == "" && len(home.Peers.Join) == 0:
		return fmt.Errorf("%s is a relay, and keeps the ledger: get opening.state from the founders, and give --opening", validator.Name)
	case home.History.ArchiveByStake && slices.Contains(archives, stake.Index(index)):
		home.History.Archive = true
	}
	return nil
}

// InitObserver makes a home for an observer, and returns its permit.
func InitObserver(dir string, home config.Home) (none access.Permit, err error) {
	if _, err := os.Stat(filepath.Join(dir, config.FileName)); err == nil {
		return none, fmt.Errorf("%s is a home already", dir)
	}
	if err := makeAbsolute(&home.Paths); err != nil {
		return none, err
	}
	file, err := readNetwork(home.Paths)
	if err != nil {
		return none, err
	}
	_, permit, err := config.ReadObserver(home.Paths, file.ChainID())
	if err := cmp.Or(err, file.VerifyProofs()); err != nil {
		return none, err
	}
	return permit, home.Write(dir)
}

func makeAbsolute(paths *config.Paths) (err error) {
	for _, path := range []*string{&paths.Key, &paths.Genesis, &paths.Opening, &paths.Addresses, &paths.Permit} {
		if *path != "" && err == nil {
			*path, err = filepath.Abs(*path)
		}
	}
	return err
}

// readNetwork checks that the files which all nodes share fit together.
func readNetwork(paths config.Paths) (*genesis.File, error) {
	file, genesisErr := genesis.LoadCurrent(paths.Genesis)
	var addresses []config.Address
	var addressesErr, openingErr error
	if paths.Addresses != "" {
		addresses, addressesErr = config.ReadAddresses(paths.Addresses)
	}
	if paths.Opening != "" {
		_, openingErr = os.Stat(paths.Opening)
	}
	if err := errors.Join(genesisErr, addressesErr, openingErr); err != nil {
		return nil, err
	}
	if paths.Addresses != "" && len(addresses) != file.Founders() {
		return nil, fmt.Errorf("%s: lists %d validators, but genesis has %d", paths.Addresses, len(addresses), file.Founders())
	}
	return file, nil
}

// identify finds the validator in the genesis file whose key is at paths.Key. If there is none and mayJoin is set, it
// returns a nameless entry. It also checks the genesis file's proofs of possession, which take too long to check at
// every start.
func identify(paths config.Paths, mayJoin bool) (none genesis.Validator, err error) {
	key, keyErr := config.ReadValidatorKey(paths.Key)
	file, networkErr := readNetwork(paths)
	if err := errors.Join(keyErr, networkErr); err != nil {
		return none, err
	}
	own := Validator("", 0, key)
	index := slices.IndexFunc(file.Validators, func(listed genesis.Validator) bool { return PublicKey(listed) == PublicKey(own) })
	switch {
	case index >= 0:
		return file.Validators[index], file.VerifyProofs()
	case mayJoin:
		return own, file.VerifyProofs()
	}
	return none, fmt.Errorf("%s: is not the key of any validator in %s; a newcomer needs --join", paths.Key, paths.Genesis)
}
