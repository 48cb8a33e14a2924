package drafts

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
)

// A Cosignature says that a member has signed an instruction under another's ref. The network learns of that only when
// the instruction is submitted, so until then only the machine that signed can tell.
type Cosignature struct {
	Member uint64 `json:"member,string"`
	Sender uint64 `json:"sender,string"`
	Ref    string `json:"ref"`
}

// NoteCosignatures adds to a file of them, which several processes may share.
func NoteCosignatures(path string, signed []Cosignature) error {
	text := bytes.NewBufferString("\n") // A crash may have left half a line.
	for _, one := range signed {
		if err := json.NewEncoder(text).Encode(one); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text.Bytes())
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadCosignatures yields what NoteCosignatures has written.
func ReadCosignatures(path string) (iter.Seq[Cosignature], error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return func(yield func(Cosignature) bool) {
		for line := range bytes.Lines(text) {
			var one Cosignature
			if json.Unmarshal(line, &one) == nil && !yield(one) {
				return
			}
		}
	}, nil
}
