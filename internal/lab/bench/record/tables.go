package record

import (
	"cmp"
	"slices"
)

// HandoversFile is beside GenesisFile, once the table has changed.
const HandoversFile = "handovers.json"

// A Table says who votes from a height on, as the final chain's headers have it.
type Table struct {
	Height  uint64 `json:"height"`
	Epoch   uint32 `json:"epoch"`
	Version uint32 `json:"version"`
	// Joint says that the previous table votes too.
	Joint  bool     `json:"joint,omitempty"`
	Stakes []uint64 `json:"stakes"`
	Relays []int    `json:"relays"`
}

// DistinctTables returns the record's tables in order of height, each only once, however many machines noted it.
func (r *Record) DistinctTables() []Table {
	tables := slices.SortedFunc(slices.Values(r.Tables), func(a, b Table) int { return cmp.Compare(a.Height, b.Height) })
	return slices.CompactFunc(tables, func(a, b Table) bool { return a.Height == b.Height })
}
