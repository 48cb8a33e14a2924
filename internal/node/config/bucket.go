package config

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// Bucket names the object store to which an archive moves its old history. With one, a node is an archive, and its disk
// stops growing. A busy day's statement is also read from the member's own outcomes, and not from all the day's blocks.
// It is off by default, because it takes a store, credentials and a recovery key. Set it before an archive's disk fills,
// or to start a new archive or observer at once. See journal/bucket.md.
type Bucket struct {
	objects.Settings
	// Key is the path of the file with which the objects are encrypted.
	Key string `toml:"key"`
}

// IsSet reports whether there is a bucket.
func (b Bucket) IsSet() bool { return b.Endpoint != "" || b.Name != "" }

func (b Bucket) validate() error {
	if !b.IsSet() {
		return nil
	} else if err := b.Check(); err != nil {
		return fmt.Errorf("bucket.%w", err)
	}
	return nil
}

// ReadKey reads the bucket's key.
func (b Bucket) ReadKey() (vault.Key, error) {
	text, err := keyfile.Read(b.Key)
	if errors.Is(err, fs.ErrNotExist) {
		return vault.Key{}, fmt.Errorf("bucket.key: there is no %s: run `tidewater bucket init` for a new bucket, or `tidewater bucket recover` for one that is in use", b.Key)
	} else if err != nil {
		return vault.Key{}, fmt.Errorf("bucket.key: %w", err)
	}
	key, err := vault.ParseKey(text)
	if err != nil {
		return key, fmt.Errorf("bucket.key: %s: %w", b.Key, err)
	}
	return key, nil
}
