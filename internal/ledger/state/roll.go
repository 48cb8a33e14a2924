package state

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
)

// A roll is a map that remembers the order in which its entries were put, since checkpoints and answers list them so. A change
// copies only a path of its tree. The zero value is empty.
type roll[Key btree.Words, Value any] struct {
	entries btree.Tree[Key, enrolled[Value]]
	puts    uint64
}

type enrolled[Value any] struct {
	value Value
	// number rises with each put.
	number uint64
}

// fork returns a roll that may be changed. The original must never change again.
func (r *roll[Key, Value]) fork() roll[Key, Value] { return roll[Key, Value]{r.entries.Fork(), r.puts} }

func (r *roll[Key, Value]) size() int { return r.entries.Len() }

func (r *roll[Key, Value]) find(key Key) (Value, bool) {
	entry, found := r.entries.Find(key)
	return entry.value, found
}

// put makes an entry the last, in place of any with its key.
func (r *roll[Key, Value]) put(key Key, value Value) {
	r.puts++
	r.entries.Put(key, enrolled[Value]{value, r.puts})
}

func (r *roll[Key, Value]) remove(key Key) { r.entries.Remove(key) }

// inOrder yields the values, the last put last. It sorts them all, so it is not for an instruction.
func (r *roll[Key, Value]) inOrder() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		all := make([]enrolled[Value], 0, r.size())
		for _, entry := range r.entries.All() {
			all = append(all, entry)
		}
		slices.SortFunc(all, func(a, b enrolled[Value]) int { return cmp.Compare(a.number, b.number) })
		for _, entry := range all {
			if !yield(entry.value) {
				return
			}
		}
	}
}
