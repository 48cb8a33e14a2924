package rowlog

import (
	"bytes"
	"iter"

	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
)

// Any tree whose keys are one word can be a table. Its values must never change once they are in it, must not be zero,
// and must not have an empty encoding.

// RowsOf yields the rows of some of a tree's entries.
func RowsOf[Value any](entries iter.Seq2[[1]uint64, Value], encode func(codec.Encoder, Value)) Rows {
	return func(yield func(uint64, []byte) bool) {
		e := codec.NewEncoder()
		for key, value := range entries {
			e.Reset()
			if encode(e, value); !yield(key[0], e.Bytes()) {
				return
			}
		}
	}
}

// ChangedRows yields the rows that differ from those of an earlier fork. It compares their bytes, so the result doesn't
// depend on which values a node happens to share between the two.
func ChangedRows[Value comparable](changes iter.Seq2[[1]uint64, btree.Change[Value]], encode func(codec.Encoder, Value)) Rows {
	return func(yield func(uint64, []byte) bool) {
		var none Value
		was, is := codec.NewEncoder(), codec.NewEncoder()
		for key, change := range changes {
			was.Reset()
			if is.Reset(); change.New != none {
				if encode(is, change.New); change.Old != none {
					encode(was, change.Old)
				}
			}
			if (change.New == none || !bytes.Equal(was.Bytes(), is.Bytes())) && !yield(key[0], is.Bytes()) {
				return
			}
		}
	}
}

// PutInTree returns what loads rows into a tree.
func PutInTree[Value any](tree *btree.Tree[[1]uint64, Value], decode func(d *codec.Decoder, key uint64) Value) Put {
	var d codec.Decoder
	return func(key uint64, row []byte) error {
		if len(row) == 0 {
			tree.Remove([1]uint64{key})
			return nil
		}
		d = codec.DecoderOf(row)
		tree.Put([1]uint64{key}, decode(&d, key))
		return d.Finish()
	}
}
