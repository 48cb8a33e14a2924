package stake

// Joint returns the table that votes while one table replaces another. It has two columns of stake, and a quorum must
// hold in both. Of, Total and every draw go by the old column alone. The new table must be at least as long as the old,
// since validators are never removed.
func Joint(old, next *Table) *Table {
	stakes := make([]uint64, next.Len())
	copy(stakes, old.stakes)
	return &Table{stakes: stakes, total: old.total, old: old, next: next, approved: old.approved}
}

// Columns returns the old and the new table of a joint table. For any other table, it returns that table twice.
func (t *Table) Columns() (old, next *Table) {
	if t.next == nil {
		return t, t
	}
	return t.old, t.next
}

// Votes reports whether a validator has stake in either column.
func (t *Table) Votes(validator Index) bool { return t.WeightOf(validator) != Weight{} }

// WeightOf implements Scale.
func (t *Table) WeightOf(validator Index) Weight {
	old, next := t.Columns()
	return Weight{old.Of(validator), next.Of(validator)}
}

// Threshold returns the weight that is the given part of each column's total, such as its Quorum.
func (t *Table) Threshold(part func(total uint64) uint64) Weight {
	old, next := t.Columns()
	return Weight{part(old.total), part(next.total)}
}

// A Weight is an amount of stake in each column of a joint table. For any other table, and for a committee's seats, the
// two amounts are equal.
type Weight struct{ Old, New uint64 }

// Both returns the weight that has one amount in both columns.
func Both(amount uint64) Weight { return Weight{amount, amount} }

// Plus adds column by column.
func (w Weight) Plus(other Weight) Weight { return Weight{w.Old + other.Old, w.New + other.New} }

// Reaches reports whether the weight is at least the threshold in both columns.
func (w Weight) Reaches(threshold Weight) bool {
	return w.Old >= threshold.Old && w.New >= threshold.New
}

// A Scale weighs votes: a Table by stake, or a Committee by seats.
type Scale interface {
	Total() uint64
	WeightOf(validator Index) Weight
}

// Weigh returns the stake or the seats that some validators hold.
func Weigh(scale Scale, validators Set) (weight Weight) {
	for validator := range validators.All() {
		weight = weight.Plus(scale.WeightOf(validator))
	}
	return weight
}
