// Package stamps makes it safe to run a desk's command again, however much later.
//
// The ledger forgets old refs, and tells an old instruction from a new one by its signing time alone. So
// whoever signs the same instruction again must give it the same signing time. A Book is a file in
// which a desk notes each ref's signing time before it sends anything. Decide gives a ref its first.
package stamps

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/storage/filelock"
)

// A Book is the path of a file with a line for each ref: the sender, the signing time, the ref in quotes, and any
// doubt. If a ref has several lines, the last one counts. Several processes may share a book.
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

// A doubt says why a signing time in the book is not safe to use again without asking the nodes.
type doubt string

const (
	// unasked is a signing time that was noted without the sender's key, which it takes to ask about a ref.
	unasked doubt = "unasked"
	// postdated is a signing time that was in the future, and so rests on the desk's word.
	postdated doubt = "postdated"
)

// An entry is a ref and its signing time.
type entry struct {
	Name
	stamp int64
	doubt doubt
	// replaces means that this signing time takes the place of the book's.
	replaces bool
	// renews is what the book had when the nodes were asked. This signing time takes its place, but not that of another
	// run's that has come since: if one of the two were postdated, both could settle.
	renews *entry
}

// assign gives each entry whose ref is in the book the book's signing time, unless the entry replaces that. It notes
// the other entries' own signing times in the book. If several entries share a ref, the first decides. The book is on
// disk when it returns.
func (b Book) assign(entries []entry) error {
	return b.consult(entries, func(file *os.File, known map[Name]*entry) error {
		out := bufio.NewWriter(file)
		for i := range entries {
			e := &entries[i]
			if noted := known[e.Name]; noted != nil && !e.overrules(noted) {
				e.stamp = noted.stamp
				continue
			}
			known[e.Name] = e
			fmt.Fprintln(out, strings.TrimSpace(fmt.Sprintf("%d %d %q %s", e.Sender, e.stamp, e.Ref, e.doubt)))
		}
		return errors.Join(out.Flush(), file.Sync(), syncDirectory(filepath.Dir(string(b))))
	})
}

// Keep is for a program that chooses signing times on its own word, such as a bench on a network of its own. It notes
// each ref's signing time, or if the book has the ref already, puts the book's in its place.
func (b Book) Keep(names []Name, stamps []int64) error {
	entries := make([]entry, len(names))
	for i, name := range names {
		entries[i] = entry{Name: name, stamp: stamps[i]}
	}
	err := b.assign(entries)
	for i := range entries {
		stamps[i] = entries[i].stamp
	}
	return err
}

// Stamp returns the signing time that the book has for a ref, or 0.
func (b Book) Stamp(name Name) (int64, error) {
	noted, err := b.lookUp([]entry{{Name: name}})
	if noted[name] == nil {
		return 0, err
	}
	return noted[name].stamp, err
}

// Serial returns the serial under which the operators' request for an amendment is made: the one that it had before, or
// else fresh, which it notes. If the one that it had is spent, fresh takes its place. So a deliberate repeat names the
// serial that it follows, and can itself be run again.
func (b Book) Serial(request string, fresh, spent uint64) (uint64, error) {
	entries := []entry{{Name: nameOf(request), stamp: int64(fresh), renews: &entry{stamp: int64(spent)}}}
	err := b.assign(entries)
	return uint64(entries[0].stamp), err
}

// HasSerial reports whether Serial would return one that the book has already.
func (b Book) HasSerial(request string, spent uint64) (bool, error) {
	name := nameOf(request)
	noted, err := b.lookUp([]entry{{Name: name}})
	return noted[name] != nil && noted[name].stamp != int64(spent), err
}

func nameOf(request string) Name {
	return Name{Ref: fmt.Sprintf("amendment %x", sha256.Sum256([]byte(request)))} // That is too long to be a ref.
}

func (e *entry) overrules(noted *entry) bool {
	if noted.doubt == unasked && e.doubt != unasked {
		return true
	}
	replaces := e.replaces || e.renews != nil && e.renews.stamp == noted.stamp
	return replaces && (e.stamp != noted.stamp || e.doubt != noted.doubt && e.doubt != unasked)
}

// lookUp returns what the book has for each entry's ref, or nil.
func (b Book) lookUp(entries []entry) (noted map[Name]*entry, _ error) {
	err := b.consult(entries, func(_ *os.File, known map[Name]*entry) error {
		noted = known
		return nil
	})
	return noted, err
}

// consult calls use with the locked file, and with what the book has for each entry's ref, or nil.
func (b Book) consult(entries []entry, use func(file *os.File, known map[Name]*entry) error) error {
	file, err := os.OpenFile(string(b), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("the book of stamps: %w", err)
	}
	defer file.Close()
	known := make(map[Name]*entry, len(entries))
	for i := range entries {
		known[entries[i].Name] = nil
	}
	err = filelock.Lock(file)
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

// read fills in the entries of the refs that are wanted. It cuts off an unfinished
// last line: that was never synced, so nothing has been sent with its signing time.
func read(file *os.File, wanted map[Name]*entry) error {
	lines := bufio.NewReader(file)
	for number, sound := 1, int64(0); ; number++ {
		line, err := lines.ReadSlice('\n')
		if err == io.EOF {
			return file.Truncate(sound)
		}
		e, ok := parseLine(line)
		if err != nil || !ok {
			return errors.Join(fmt.Errorf("line %d is damaged: restore it, since a lost stamp can let an instruction settle twice", number), err)
		}
		if _, isWanted := wanted[e.Name]; isWanted {
			wanted[e.Name] = new(e)
		}
		sound += int64(len(line))
	}
}

func parseLine(line []byte) (entry, bool) {
	senderText, rest, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
	stampText, rest, _ := strings.Cut(rest, " ")
	end := strings.LastIndexByte(rest, '"') + 1
	sender, senderErr := strconv.ParseUint(senderText, 10, 64)
	stamp, stampErr := strconv.ParseUint(stampText, 10, 63)
	ref, refErr := strconv.Unquote(rest[:end])
	e := entry{Name: Name{sender, ref}, stamp: int64(stamp), doubt: doubt(strings.TrimSpace(rest[end:]))}
	return e, errors.Join(senderErr, stampErr, refErr) == nil && (e.doubt == "" || e.doubt == unasked || e.doubt == postdated)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
