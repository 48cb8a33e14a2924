package api

import "hash/maphash"

// A watchTable finds watches by name. It chains the watches themselves, so to add one takes a single cache miss, and to
// remove one takes no search. With a map, a quarter of the API's time went here.
type watchTable struct {
	buckets []*watch // a power of two of them
	count   int
}

// chainLink is a watch's place in its bucket. previous is whichever pointer leads to it.
type chainLink struct {
	hash     uint64
	previous **watch
	next     *watch
}

var nameSeed = maphash.MakeSeed()

func (n name) hash() uint64 {
	return maphash.String(nameSeed, n.ref) ^ maphash.Comparable(nameSeed, n.member)
}

func newWatchTable() watchTable { return watchTable{buckets: make([]*watch, 64)} }

func (t *watchTable) bucket(hash uint64) **watch { return &t.buckets[int(hash)&(len(t.buckets)-1)] }

// add takes a watch whose hash is set.
func (t *watchTable) add(w *watch) {
	if t.count++; 2*t.count > len(t.buckets) {
		t.grow()
	}
	link(t.bucket(w.hash), w)
}

func link(at **watch, w *watch) {
	if w.previous, w.next, *at = at, *at, w; w.next != nil {
		w.next.previous = &w.next
	}
}

// grow splits each chain in two, and keeps their order.
func (t *watchTable) grow() {
	old := t.buckets
	t.buckets = make([]*watch, 2*len(old))
	for i, w := range old {
		for ends := [2]**watch{&t.buckets[i], &t.buckets[i+len(old)]}; w != nil; {
			next, end := w.next, &ends[min(int(w.hash)&len(old), 1)]
			link(*end, w)
			*end, w = &w.next, next
		}
	}
}

func (t *watchTable) remove(w *watch) {
	if *w.previous = w.next; w.next != nil {
		w.next.previous = w.previous
	}
	w.previous, w.next = nil, nil
	t.count--
}

// find appends at most limit watches of a name, newest first.
func (t *watchTable) find(found []*watch, of name, limit int) []*watch {
	hash := of.hash()
	for w := *t.bucket(hash); w != nil && len(found) < limit; w = w.next {
		if w.hash == hash && w.name == of {
			found = append(found, w)
		}
	}
	return found
}

func (t *watchTable) has(of name) bool { return len(t.find(make([]*watch, 0, 1), of, 1)) > 0 }
