package config

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

func readPermit(path string) (permit access.Permit, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return permit, err
	}
	if err := json.Unmarshal(text, &permit); err != nil || len(permit.Signature) == 0 {
		return permit, fmt.Errorf("%s: not a permit made by `tidewater permit`", path)
	}
	return permit, nil
}

// WritePermit saves a permit. It holds no secret.
func WritePermit(path string, permit access.Permit) error {
	text, err := json.MarshalIndent(permit, "", "  ")
	if err != nil {
		return err
	}
	return durable.Publish(path, append(text, '\n'))
}

// ReadObserver reads an observer's key and permit, and checks that they fit each other and the chain.
func ReadObserver(paths Paths, chainID genesis.Hash) (ObserverKey, access.Permit, error) {
	key, keyErr := ReadObserverKey(paths.Key)
	permit, permitErr := readPermit(paths.Permit)
	return key, permit, cmp.Or(errors.Join(keyErr, permitErr),
		demand(permit.Observer == key.Public(), "%s: is for another observer than %s", paths.Permit, paths.Key),
		demand(permit.ChainID == chainID, "%s: is for another network than %s", paths.Permit, paths.Genesis))
}
