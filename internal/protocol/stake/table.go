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
// A validator without stake has retired, or has yet to join, and keeps its index.
type Table struct {
	stakes []uint64
	total  uint64
	// old and next are the columns of a joint table, and nil in any other.
	old, next *Table
	// approved are the only validators that may keep a ledger. If it is nil, any may.
	approved Set
}

// The reasons for which stakes make no table.
var (
	ErrEmpty    = errors.New("no validator would have any stake")
	ErrOverflow = errors.New("the sum of the stakes does not fit in 63 bits")
)

// NewTable checks that the sum of the stakes is positive and fits in 63 bits.
func NewTable(stakes []uint64) (*Table, error) {
	if len(stakes) == 0 || len(stakes) > MaxValidators {
		return nil, fmt.Errorf("there must be 1 to %d validators, not %d", MaxValidators, len(stakes))
	}
	table := &Table{stakes: slices.Clone(stakes)}
	for _, amount := range stakes {
		if amount > math.MaxInt64-table.total {
			return nil, ErrOverflow
		}
		table.total += amount
	}
	if table.total == 0 {
		return nil, ErrEmpty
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
func (t *Table) Sum(validators Set) uint64 { return Weigh(t, validators).Old }

// Quorum returns the least amount that is strictly more than two-thirds of total.
func Quorum(total uint64) uint64 { return total/3*2 + total%3*2/3 + 1 }

// Percent returns the least amount that is at least a percentage of total.
func Percent(total uint64, percent uint32) uint64 {
	return total/100*uint64(percent) + (total%100*uint64(percent)+99)/100
}

// IsQuorum reports whether validators hold more than two-thirds of all stake, in each column.
func (t *Table) IsQuorum(validators Set) bool {
	return Weigh(t, validators).Reaches(t.Threshold(Quorum))
}

// Largest returns the validators that have stake, by falling stake, and equals by rising index.
func (t *Table) Largest() []Index {
	order := t.indexes()
	slices.SortStableFunc(order, func(a, b Index) int { return cmp.Compare(t.stakes[b], t.stakes[a]) })
	return order
}

// Approving returns the table in which only some validators may keep a ledger, or any if there are none.
func (t *Table) Approving(validators []Index) *Table {
	limited := *t
	limited.approved = SetOf(validators...)
	return &limited
}

// Eligible is Largest, without those that may not keep a ledger.
func (t *Table) Eligible() []Index {
	return slices.DeleteFunc(t.Largest(), func(validator Index) bool { return len(t.approved) > 0 && !t.approved.Has(validator) })
}

// LargestHolding returns the fewest of the Eligible that hold the given stake together, or else all of them. If those are fewer
// than atLeast, it returns the largest atLeast.
func (t *Table) LargestHolding(share uint64, atLeast int) []Index {
	order := t.Eligible()
	var held uint64
	for count, validator := range order {
		if count >= atLeast && held >= share {
			return order[:count]
		}
		held += t.stakes[validator]
	}
	return order
}

// Holders returns the number of validators that have stake.
func (t *Table) Holders() int { return len(t.indexes()) }

// indexes returns the validators that have stake. Leaving the others out keeps them from affecting any draw.
func (t *Table) indexes() []Index {
	indexes := make([]Index, 0, len(t.stakes))
	for i, amount := range t.stakes {
		if amount > 0 {
			indexes = append(indexes, Index(i))
		}
	}
	return indexes
}

// Capped returns a table in which only the given validators have stake, and none has more than a cap. The cap is the
// lowest at which their stakes still add up to total. If they hold less than total, nobody is capped.
func (t *Table) Capped(validators []Index, total uint64) *Table {
	capAt := func(most uint64) (sum uint64) {
		for _, validator := range validators {
			sum += min(t.Of(validator), most)
		}
		return sum
	}
	low, high := uint64(1), t.total
	for low < high {
		if middle := low + (high-low)/2; capAt(middle) >= total {
			high = middle
		} else {
			low = middle + 1
		}
	}
	capped := &Table{stakes: make([]uint64, t.Len()), total: capAt(low)}
	for _, validator := range validators {
		capped.stakes[validator] = min(t.Of(validator), low)
	}
	return capped
}
