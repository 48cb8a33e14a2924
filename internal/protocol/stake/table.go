// Package stake holds the stake table, the exact arithmetic of quorums, and
// the sortition of proposers, committees and collectors.
package stake

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// MaxValidators bounds a table, and with it every bitmap of signers.
const MaxValidators = 1 << 14

// An Index is a validator's position in the table.
type Index uint32

// A Table gives each validator's stake. It never changes.
type Table struct {
	stakes []uint64
	total  uint64
}

// NewTable checks that every stake is positive and that their sum fits in 63 bits.
func NewTable(stakes []uint64) (*Table, error) {
	if len(stakes) == 0 || len(stakes) > MaxValidators {
		return nil, fmt.Errorf("there must be 1 to %d validators, not %d", MaxValidators, len(stakes))
	}
	table := &Table{stakes: slices.Clone(stakes)}
	for validator, amount := range stakes {
		if amount == 0 {
			return nil, fmt.Errorf("validator %d has no stake", validator)
		}
		if amount > math.MaxInt64-table.total {
			return nil, errors.New("the sum of the stakes does not fit in 63 bits")
		}
		table.total += amount
	}
	return table, nil
}

// Len returns the number of validators.
func (t *Table) Len() int { return len(t.stakes) }

// Has reports whether the table has such a validator.
func (t *Table) Has(validator Index) bool { return uint64(validator) < uint64(len(t.stakes)) }

// Total returns the sum of all stake.
func (t *Table) Total() uint64 { return t.total }

// Of returns a validator's stake, which is zero for a stranger.
func (t *Table) Of(validator Index) uint64 {
	if !t.Has(validator) {
		return 0
	}
	return t.stakes[validator]
}

// Sum returns the stake that a set of validators holds.
func (t *Table) Sum(validators Set) uint64 { return Weigh(t, validators) }

// Quorum returns the least amount that is strictly more than two-thirds of total.
func Quorum(total uint64) uint64 { return total/3*2 + total%3*2/3 + 1 }

// IsQuorum reports whether validators hold more than two-thirds of all stake.
func (t *Table) IsQuorum(validators Set) bool { return t.Sum(validators) >= Quorum(t.total) }

// Largest returns all validators by falling stake, and equals by rising index.
func (t *Table) Largest() []Index {
	order := t.indexes()
	slices.SortStableFunc(order, func(a, b Index) int { return cmp.Compare(t.stakes[b], t.stakes[a]) })
	return order
}

// LargestHolding returns the fewest of the largest validators that hold a percentage
// of all stake, and more of them if that makes fewer than atLeast.
func (t *Table) LargestHolding(percent uint32, atLeast int) []Index {
	order := t.Largest()
	share := t.total/100*uint64(percent) + (t.total%100*uint64(percent)+99)/100
	var held uint64
	for count, validator := range order {
		if count >= atLeast && held >= share {
			return order[:count]
		}
		held += t.stakes[validator]
	}
	return order
}

func (t *Table) indexes() []Index {
	indexes := make([]Index, len(t.stakes))
	for i := range indexes {
		indexes[i] = Index(i)
	}
	return indexes
}
