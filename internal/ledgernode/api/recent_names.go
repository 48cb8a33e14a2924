package api

import "sync"

// recentNames remembers roughly which instructions the node has lately taken without watching them. That is enough to
// call one pending, which promises nothing, and to tell a copy from new work.
type recentNames struct {
	mutex sync.Mutex
	// newer takes the names, and replaces older once it has been in use for namesHeights, or is full.
	newer, older map[uint64]struct{}
	since        uint64
}

// add takes an envelope's names at a final height, and reports whether it had the first or the last already.
func (r *recentNames) add(hashes []uint64, height uint64) (isCopy bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.age(height)
	isCopy = r.holds(hashes[0]) || r.holds(hashes[len(hashes)-1])
	for _, hash := range hashes {
		r.newer[hash] = struct{}{}
	}
	return isCopy
}

func (r *recentNames) remove(hashes []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, hash := range hashes {
		delete(r.newer, hash)
	}
}

func (r *recentNames) has(of name, height uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.age(height)
	return r.holds(of.hash())
}

func (r *recentNames) holds(hash uint64) bool {
	_, isNew := r.newer[hash]
	_, isOld := r.older[hash]
	return isNew || isOld
}

func (r *recentNames) age(height uint64) {
	if height >= r.since+2*namesHeights {
		r.newer = nil
	}
	if r.newer == nil || height >= r.since+namesHeights || len(r.newer) >= maxWatches/2 {
		r.older, r.newer, r.since = r.newer, make(map[uint64]struct{}, len(r.newer)), height
	}
}
