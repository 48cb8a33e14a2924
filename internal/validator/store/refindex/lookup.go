package refindex

import "sync"

// keysPerGroup are taken through each run together, which overlaps their cache misses.
const keysPerGroup = 256

// Lookup returns the oldest entry with a key.
func (x *Index) Lookup(key Key) (entry Entry, found bool, err error) {
	err = x.LookupAll([]Key{key}, func(_ int, e Entry) { entry, found = e, true })
	return entry, found, err
}

// LookupAll calls found, in no particular order, with the oldest entry of each
// of the keys that has one. found must not call the index.
func (x *Index) LookupAll(keys []Key, found func(i int, entry Entry)) error {
	x.access.RLock()
	defer x.access.RUnlock()
	x.layout.RLock()
	defer x.layout.RUnlock()
	if err := x.Err(); err != nil {
		return err
	}
	s := searches.Get().(*search)
	defer searches.Put(s)
	for start := 0; start < len(keys); start += keysPerGroup {
		group := keys[start:min(start+keysPerGroup, len(keys))]
		if err := s.run(x, group); err != nil {
			return err
		}
		for i := range group {
			if s.found[i] {
				found(start+i, s.entries[i])
			}
		}
	}
	// Another lookup may have cut a corrupt log short meanwhile.
	return x.Err()
}

// search is the working memory for a group of keys.
type search struct {
	prints  [keysPerGroup]uint64
	found   [keysPerGroup]bool
	entries [keysPerGroup]Entry
	numbers []uint64
	page    [pageSize]byte
}

var searches = sync.Pool{New: func() any { return new(search) }}

func (s *search) run(x *Index, keys []Key) error {
	for i := range keys {
		s.prints[i], s.found[i] = x.salt.fingerprint(&keys[i]), false
	}
	for _, r := range x.runs {
		if r.first >= x.visible {
			return nil // A replay looks up just the entries that are hidden, so each would cost a read.
		}
		if err := s.inRun(x, r, keys); err != nil {
			return err
		}
	}
	for _, t := range x.tables {
		for i := range keys {
			s.numbers = t.find(s.numbers[:0], s.prints[i])
			if len(s.numbers) == 0 {
				continue
			}
			if err := s.confirm(x, i, keys[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *search) inRun(x *Index, r *run, keys []Key) (err error) {
	for i := range keys {
		if s.found[i] || r.filter != nil && !r.filter.mayHold(s.prints[i]) {
			continue
		}
		if s.numbers, err = r.find(s.numbers[:0], s.prints[i], &s.page); err != nil {
			return x.checkRun(r, err)
		}
		if err := s.confirm(x, i, keys[i]); err != nil {
			return err
		}
	}
	return nil
}

// confirm reads the entries that s.numbers point to: different keys can share a fingerprint.
func (s *search) confirm(x *Index, i int, key Key) error {
	for _, number := range s.numbers {
		if s.found[i] || number >= x.visible {
			break
		}
		entries, err := x.read(s.entries[i:i], number, 1)
		if err != nil {
			return err
		}
		s.found[i] = entries[0].Key == key
	}
	return nil
}
