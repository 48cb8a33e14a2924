// Package receiptfile keeps many receipts: in a folder, or in one file as JSON Lines. Each line
// is a whole receipt, so one can be cut out and shown without the others. Several runs may share either at once.
package receiptfile

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/internal/storage/filelock"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Extension ends the name of such a file.
const Extension = ".jsonl"

// lineStart opens every line that a Writer writes, of any format.
const lineStart = `{"format":"tidewater receipt `

// OpensAsReceipt reports whether data begins as a Writer's lines do.
func OpensAsReceipt(data []byte) bool { return bytes.HasPrefix(data, []byte(lineStart)) }

// A Writer adds receipts to a file. It never removes one, since a node may have pruned it since.
type Writer struct {
	file *os.File
	// held names the receipts in the file, so that a command that is run again adds only what is new.
	held map[[sha256.Size]byte]bool
	// whole and lines are how far the file has been read, in bytes and in lines. Other runs may have added more since.
	whole int64
	lines int
}

// Append opens a file, or makes it. It drops a last line that an interrupted run left unfinished.
func Append(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, held: map[[sha256.Size]byte]bool{}}
	if err := locked(file, w.readOn); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// locked does something while no other run is reading or writing the file.
func locked(file *os.File, do func() error) error {
	if err := filelock.Lock(file); err != nil {
		return &fs.PathError{Op: "lock", Path: file.Name(), Err: err}
	}
	return errors.Join(do(), filelock.Unlock(file))
}

// readOn reads to the end of the file, and leaves it ending in a whole line. It needs the lock.
func (w *Writer) readOn() error {
	for rest := bufio.NewReader(io.NewSectionReader(w.file, w.whole, math.MaxInt64-w.whole)); ; {
		line, err := rest.ReadBytes('\n')
		name, isReceipt := nameOf(line)
		switch {
		case err != nil && err != io.EOF:
			return err
		case len(line) == 0:
			return nil
		case isReceipt && err == nil:
			w.note(name, len(line))
		case isReceipt: // All that it lacks is its newline.
			w.note(name, len(line)+1)
			_, err = w.file.WriteString("\n")
			return err
		case err == io.EOF && (OpensAsReceipt(line) || bytes.HasPrefix([]byte(lineStart), line)):
			return os.Truncate(w.file.Name(), w.whole) // Windows refuses that through a file that is open for appending.
		default:
			return fmt.Errorf("line %d is not a receipt", w.lines+1)
		}
	}
}

func (w *Writer) note(name [sha256.Size]byte, length int) {
	w.held[name], w.whole, w.lines = true, w.whole+int64(length), w.lines+1
}

// nameOf returns a hash that identifies the receipt on a line, and whether the line is a receipt at all. The hash
// leaves out the proofs, since one outcome has many: by other signers, and by history after a change of the table.
func nameOf(line []byte) (name [sha256.Size]byte, isReceipt bool) {
	var fields struct {
		Height    string `json:"height"`
		Inclusion string `json:"inclusion"`
	}
	if json.Unmarshal(line, &fields) != nil || fields.Inclusion == "" {
		return name, false
	}
	inclusion, _ := hex.DecodeString(fields.Inclusion) // A damaged one gets a name that no receipt has.
	return nameBy(fields.Height, receipt.UnverifiedLeafHash(inclusion)), true
}

func nameBy(height string, leaf genesis.Hash) [sha256.Size]byte {
	return sha256.Sum256(append(leaf[:], height...))
}

// Add writes a receipt, unless the file has it.
func (w *Writer) Add(r *receipt.Receipt) error {
	line, err := r.MarshalJSON()
	if err != nil {
		return err
	}
	name := nameBy(strconv.FormatUint(r.Height, 10), r.LeafHash())
	return locked(w.file, func() error {
		if err := w.readOn(); err != nil || w.held[name] {
			return err
		}
		written, err := w.file.Write(append(line, '\n'))
		if err == nil {
			w.note(name, written)
		}
		return err
	})
}

// Close returns once all is on the disk.
func (w *Writer) Close() error {
	return errors.Join(w.file.Sync(), w.file.Close(), durable.Sync(filepath.Dir(w.file.Name())))
}

// Read passes on each receipt of a file, unverified, with the number of its line. A file of any other kind,
// such as one receipt in either form, is passed on whole as line 0. The bytes are good only during the call.
func Read(file io.Reader, each func(line int, data []byte) error) error {
	var head bytes.Buffer
	if _, err := io.CopyN(&head, file, receipt.MaxSize+1); err != nil && err != io.EOF {
		return err
	}
	first, rest, _ := bytes.Cut(head.Bytes(), []byte("\n"))
	if _, isReceipt := nameOf(first); !isReceipt || len(bytes.TrimSpace(rest)) == 0 && head.Len() <= receipt.MaxSize {
		// The file may be a statement, which can be far larger than a receipt, so read on.
		if _, err := io.CopyN(&head, file, int64(receipt.MaxStatementSize-head.Len())); err != nil && err != io.EOF {
			return err
		}
		return each(0, head.Bytes())
	}
	lines := bufio.NewScanner(io.MultiReader(&head, file))
	lines.Buffer(nil, receipt.MaxSize+1)
	for number := 1; lines.Scan(); number++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		if err := each(number, lines.Bytes()); err != nil {
			return err
		}
	}
	return lines.Err()
}
