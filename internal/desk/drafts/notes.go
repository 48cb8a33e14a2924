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

// Note adds to a file of what this machine has signed, which several processes may share.
func Note[Signed any](path string, signed []Signed) error {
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

// ReadNotes yields what Note has written.
func ReadNotes[Signed any](path string) (iter.Seq[Signed], error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return func(yield func(Signed) bool) {
		for line := range bytes.Lines(text) {
			var one Signed
			if json.Unmarshal(line, &one) == nil && !yield(one) {
				return
			}
		}
	}, nil
}
