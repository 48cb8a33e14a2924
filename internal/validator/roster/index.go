package roster

import (
	"path/filepath"
	"strconv"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// indexFile is in a validator's data directory. It needs no checksum, since it only chooses among rows that have the
// validator's keys: see Identify.
const indexFile = "index"

// WriteIndex saves which row of the table is the validator's.
func WriteIndex(files disk.FS, data string, self stake.Index) error {
	return disk.WriteFile(files, filepath.Join(data, indexFile), []byte(strconv.Itoa(int(self))))
}

// ReadIndex returns what WriteIndex saved, or Nobody if that can't be read.
func ReadIndex(files disk.FS, data string) stake.Index {
	contents, _ := disk.ReadFile(files, filepath.Join(data, indexFile))
	if index, err := strconv.Atoi(string(contents)); err == nil && 0 <= index && index < int(Nobody) {
		return stake.Index(index)
	}
	return Nobody
}
