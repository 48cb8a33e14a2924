// Package stamps makes it safe to run a desk's command again, however much later.
//
// The ledger forgets old refs, and tells an old instruction from a new one by its signing time alone. So
// whoever signs the same instruction again must give it the same signing time. A Book is a file in
// which a desk notes each ref's signing time before it sends anything.
package stamps

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// A Book is the path of a file with a line for each ref: the sender, the signing time, and the ref in quotes. If a ref
// has several lines, the last one counts. Several processes may share a book.
type Book string

// In returns a network's book in a directory.
func In(directory string, chainID genesis.Hash) Book {
	return Book(filepath.Join(directory, fmt.Sprintf("stamps-%x.txt", chainID[:4])))
}

// A Name is a sender's ref.
type Name struct {
	Sender uint64
	Ref    string
}

// An Entry is a ref and its signing time.
type Entry struct {
	Name
	Stamp int64
	// Chosen means that the desk has given this signing time itself, so that it replaces the book's.
	Chosen bool
}

// Assign gives each entry whose ref is in the book the book's signing time, unless the entry is Chosen. It notes the
// other entries' own signing times in the book. If several entries share a ref, the first decides. The book is on disk
// when it returns.
func (b Book) Assign(entries []Entry) error {
	return b.consult(entries, func(file *os.File, known map[Name]int64) error {
		out := bufio.NewWriter(file)
		for i := range entries {
			entry := &entries[i]
			if noted := known[entry.Name]; noted != unknown && (!entry.Chosen || noted == entry.Stamp) {
				entry.Stamp = noted
				continue
			}
			known[entry.Name] = entry.Stamp
			fmt.Fprintf(out, "%d %d %q\n", entry.Sender, entry.Stamp, entry.Ref)
		}
		return errors.Join(out.Flush(), file.Sync(), syncDirectory(filepath.Dir(string(b))))
	})
}

// missing returns the entries whose signing times are neither chosen nor in the book.
func (b Book) missing(entries []Entry) (missing []*Entry, _ error) {
	err := b.consult(entries, func(_ *os.File, known map[Name]int64) error {
		for i := range entries {
			if !entries[i].Chosen && known[entries[i].Name] == unknown {
				missing = append(missing, &entries[i])
			}
		}
		return nil
	})
	return missing, err
}

const unknown = -1

// consult calls use with the locked file, and with the book's signing time for each entry's ref, or unknown.
func (b Book) consult(entries []Entry, use func(file *os.File, known map[Name]int64) error) error {
	file, err := os.OpenFile(string(b), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("the book of stamps: %w", err)
	}
	defer file.Close()
	known := make(map[Name]int64, len(entries))
	for i := range entries {
		known[entries[i].Name] = unknown
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
	if err == nil {
		err = read(file, known)
	}
	if err == nil {
		err = use(file, known)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", b, err)
	}
	return nil
}

// read fills in the signing times of the refs that are wanted. It cuts off an unfinished
// last line: that was never synced, so nothing has been sent with its signing time.
func read(file *os.File, wanted map[Name]int64) error {
	lines := bufio.NewReader(file)
	for number, sound := 1, int64(0); ; number++ {
		line, err := lines.ReadSlice('\n')
		if err == io.EOF {
			return file.Truncate(sound)
		}
		entry, ok := parseLine(line)
		if err != nil || !ok {
			return errors.Join(fmt.Errorf("line %d is damaged: restore it, since a lost stamp can let an instruction settle twice", number), err)
		}
		if _, isWanted := wanted[entry.Name]; isWanted {
			wanted[entry.Name] = entry.Stamp
		}
		sound += int64(len(line))
	}
}

func parseLine(line []byte) (Entry, bool) {
	senderText, rest, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
	stampText, refText, _ := bytes.Cut(rest, []byte(" "))
	sender, senderErr := strconv.ParseUint(string(senderText), 10, 64)
	stamp, stampErr := strconv.ParseUint(string(stampText), 10, 63)
	ref, refErr := strconv.Unquote(string(refText))
	return Entry{Name: Name{sender, ref}, Stamp: int64(stamp)}, errors.Join(senderErr, stampErr, refErr) == nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
