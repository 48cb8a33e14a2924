package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// oldState is the state of format 1, where that differs from today's.
type oldState struct {
	state
	Progress struct {
		progress
		// Cursor is a block, and a place among all members' outcomes in it.
		Cursor struct{ Height, Order uint64 }
		Ended  endedSpan
	}
	Entries table[string, oldEntry]
	// Requests has, by TxId, the place of each request in its message, a space, and that message's id.
	Requests table[string, []string]
}

type oldEntry struct {
	entry
	Signed []byte
	// Rejected means that the back office was told so. The old signature is void on the new chain, so that stays true.
	Rejected bool
}

// A Converter gives today's form of what a journal of format 1 has of the ledger's.
type Converter interface {
	// Body takes an instruction, with or without its signatures.
	Body(old []byte) ([]byte, error)
	Account(id string) string
}

// A Migration says what Migrate has done.
type Migration struct {
	// IsGateway is false for a directory that is no gateway's. Converted is false for one that needed nothing.
	IsGateway, Converted bool
}

// Migrate converts the state of a stopped gateway from format 1, and keeps the old journal in the folder kept, within the
// state's. One rename does it, so it can be cut short at any moment. The gateway goes over to the new chain when it is
// first started with a genesis file that continues its old one.
func Migrate(directory, kept string, to Converter) (Migration, error) {
	return migrate(folders{sharedDisk{}, directory}, kept, to)
}

func migrate(f folders, kept string, to Converter) (done Migration, _ error) {
	if names, _ := f.fs.List(f.path(stateFolder)); !slices.Contains(names, filepath.Base(journalFile)) {
		return done, nil
	}
	done.IsGateway = true
	lock, err := f.fs.Lock(f.path(stateFolder, "lock"))
	if err != nil {
		return done, fmt.Errorf("stop the gateway first: %w", err)
	}
	defer lock.Close()
	data, err := disk.ReadFile(f.fs, f.path(journalFile))
	if err != nil {
		return done, err
	}
	old := new(oldState)
	err = readRecords(bytes.NewReader(data), old, func() {})
	if err != nil || old.Progress.Format != 0 || old.Progress.Owner == "" {
		return done, err
	}
	converted, err := old.convert(to)
	if err != nil {
		return done, fmt.Errorf("%s: %w", f.path(journalFile), err)
	}
	copied := f.path(stateFolder, kept, "journal")
	if err := cmp.Or(f.fs.MakeDirectory(filepath.Dir(copied)), disk.WriteFile(f.fs, copied, data)); err != nil {
		return done, err
	}
	if done.Converted = true; old.Progress.Cursor.Order > 0 {
		endings, err := f.lastEndings(old.Progress.Ended)
		if err != nil {
			return Migration{IsGateway: true}, fmt.Errorf("%s: %w", f.path(endedFolder), err)
		}
		converted.noteSplitBlock(endings)
	}
	j := &journal{fs: f.fs, path: f.path(journalFile)}
	return done, errors.Join(j.rewrite(converted), j.close())
}

func (old *oldState) convert(to Converter) (_ *state, err error) {
	s := &old.state
	s.Progress = old.Progress.progress
	s.Progress.Format, s.Progress.Cursor.Height = format, old.Progress.Cursor.Height
	s.TxIDs = table[string, string]{}
	s.indexEntries()
	for name, was := range old.Entries.rows {
		if was.Rejected || was.Outcome.Ended() {
			continue
		}
		e := &was.entry
		if e.Body, err = to.Body(was.Signed); err != nil {
			return nil, fmt.Errorf("the instruction %q: %w", name, err)
		}
		for _, request := range *cmp.Or(old.Requests.rows[name], new([]string)) {
			place, id, _ := strings.Cut(request, " ")
			index, _ := strconv.Atoi(place)
			e.Requests = append(e.Requests, markOf(id, index, cmp.Or(e.Ref, name)))
		}
		e.Released = true // It may have been: format 1 kept no note of that.
		s.setEntry(name, e)
	}
	for serial, p := range s.Postings.rows {
		p.Account = to.Account(p.Account)
		if p.Body, err = to.Body(p.Body); err != nil {
			return nil, fmt.Errorf("posting %d: %w", serial, err)
		}
	}
	return s, nil
}
