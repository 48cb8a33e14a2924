package refindex

import (
	"slices"
	"sync"
)

// keysPerGroup is how many keys are looked up in each run together, which overlaps their cache misses.
const keysPerGroup = 256

// Lookup returns the entries with a key among those from first up to end, newest first.
func (x *Index) Lookup(key Key, first, end uint64) (entries []Entry, err error) {
	err = x.search([]Key{key}, span{first, end}, func(_ int, _ uint64, entry Entry) bool {
		entries = append(entries, entry)
		return false
	})
	return entries, err
}

// LookupAll looks for each key among the entries numbered from first up to end. For each key that it finds, it calls
// found with the newest such entry. The calls come in no particular order, and found must not call the index.
func (x *Index) LookupAll(keys []Key, first, end uint64, found func(i int, number uint64, entry Entry)) error {
	return x.search(keys, span{first, end}, func(i int, number uint64, entry Entry) bool {
		found(i, number, entry)
		return true
	})
}

// search visits each key's entries, newest first, until visit has had enough of that key.
func (x *Index) search(keys []Key, among span, visit func(i int, number uint64, entry Entry) (enough bool)) error {
	x.access.RLock()
	defer x.access.RUnlock()
	x.layout.RLock()
	defer x.layout.RUnlock()
	if err := x.Err(); err != nil || among.first == among.end {
		return err
	}
	if err := x.checkHeld(among.first, among.end); err != nil {
		return err
	}
	if x.rebuilding.Load() {
		return ErrNotHeld
	}
	memory := searchMemories.Get().(*searchMemory)
	defer searchMemories.Put(memory)
	for start := 0; start < len(keys); start += keysPerGroup {
		s := search{memory, x, among, keys[start:min(start+keysPerGroup, len(keys))], start, visit}
		if err := s.run(); err != nil {
			return err
		}
	}
	// Another lookup may have cut a corrupt log short meanwhile.
	return x.Err()
}

// A search is for one group of keys.
type search struct {
	*searchMemory
	index *Index
	among span
	keys  []Key
	start int // the group's place among all the keys
	visit func(i int, number uint64, entry Entry) (enough bool)
}

type searchMemory struct {
	prints  [keysPerGroup]uint64
	done    [keysPerGroup]bool
	entry   [1]Entry
	numbers []uint64
	page    [pageSize]byte
}

var searchMemories = sync.Pool{New: func() any { return new(searchMemory) }}

func (s *search) run() error {
	for i := range s.keys {
		s.prints[i], s.done[i] = s.index.salt.fingerprint(&s.keys[i]), false
	}
	for _, t := range slices.Backward(s.index.tables) {
		if err := s.inTable(t); err != nil {
			return err
		}
	}
	for _, r := range slices.Backward(s.index.runs) {
		// Runs outside the span are skipped unread. That matters after a restart, when the ledger executes blocks again
		// and looks up the very refs that Seek has hidden. Each of those would pass its run's filter, and cost a read.
		if r.first >= s.among.end || r.end <= s.among.first {
			continue
		}
		if err := s.inRun(r); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) inTable(t *table) error {
	for i := range s.keys {
		s.numbers = t.find(s.numbers[:0], s.prints[i])
		if len(s.numbers) == 0 {
			continue
		}
		if err := s.confirm(i); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) inRun(r *run) (err error) {
	for i := range s.keys {
		if s.done[i] || r.filter != nil && !r.filter.mayHold(s.prints[i]) {
			continue
		}
		if s.numbers, err = r.find(s.numbers[:0], s.prints[i], &s.page); err != nil {
			return s.index.checkRun(r, err)
		}
		if err := s.confirm(i); err != nil {
			return err
		}
	}
	return nil
}

// confirm reads the entries that s.numbers point to, and visits those that really have key i. Different keys can share
// a fingerprint.
func (s *search) confirm(i int) error {
	for _, number := range slices.Backward(s.numbers) {
		if s.done[i] || number < s.among.first || number >= s.among.end {
			continue
		}
		entries, err := s.index.read(s.entry[:0], number, 1)
		if err != nil {
			return err
		}
		s.done[i] = entries[0].Key == s.keys[i] && s.visit(s.start+i, number, entries[0])
	}
	return nil
}
