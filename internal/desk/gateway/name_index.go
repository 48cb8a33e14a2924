package gateway

// A nameIndex has the names of entries by some key.
type nameIndex[Key comparable] map[Key]map[string]bool

// add ignores the zero key.
func (x nameIndex[Key]) add(key Key, name string) {
	if key == *new(Key) {
		return
	}
	if x[key] == nil {
		x[key] = map[string]bool{}
	}
	x[key][name] = true
}

func (x nameIndex[Key]) remove(key Key, name string) {
	if delete(x[key], name); len(x[key]) == 0 {
		delete(x, key)
	}
}
