package receiptfile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Folder keeps receipts in a file each. It never replaces one.
type Folder struct {
	directory *os.File
	// unsynced are the files that hold this run's receipts.
	unsynced []string
}

// OpenFolder opens a directory, or makes it.
func OpenFolder(path string) (*Folder, error) {
	if err := durable.MakeDirectory(path); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	return &Folder{directory: directory}, err
}

// Add writes a receipt to NAME.json. If that holds another receipt, it goes on to NAME.2.json, NAME.3.json and so on,
// until one is free or already has this receipt.
func (f *Folder) Add(name string, r *receipt.Receipt) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return locked(f.directory, func() error {
		path := filepath.Join(f.directory.Name(), name+".json")
		for number := 2; ; number++ {
			if kept, err := keep(path, append(text, '\n')); kept || err != nil {
				f.unsynced = append(f.unsynced, path)
				return err
			}
			path = filepath.Join(f.directory.Name(), fmt.Sprintf("%s.%d.json", name, number))
		}
	})
}

// keep writes a receipt to a file that is new, or that an interrupted run left empty. It reports whether the file now
// holds that receipt.
func keep(path string, text []byte) (kept bool, err error) {
	held, err := os.ReadFile(path)
	if len(held) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		heldName, _ := nameOf(held)
		name, _ := nameOf(text)
		return heldName == name, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return false, err
	}
	if _, err = file.Write(text); err != nil {
		err = errors.Join(err, file.Truncate(0))
	}
	return true, errors.Join(err, file.Close())
}

// Close returns once all is on the disk. Syncing each file as it is written would hold up the receipts that follow.
func (f *Folder) Close() (err error) {
	for _, path := range f.unsynced {
		err = cmp.Or(err, durable.Sync(path))
	}
	return errors.Join(err, f.directory.Sync(), f.directory.Close())
}
