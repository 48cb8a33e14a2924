package bucket

// A cover says how far a bucket's volumes and runs reach. An archive that has been away puts the newest blocks there first, and
// those that it has skipped only once it has fetched them. So the highest block says nothing of what a restore would give.
type cover struct {
	// whole is the height up to which the bucket has every block, with desks' signatures.
	whole uint64
	// It has every block above hole and up to top, perhaps without signatures. hole is 0 if no run is lacking.
	hole, top uint64
}

// coverOf takes runs in the order of their first heights. Those up to floor don't count, since they are being removed.
func coverOf(runs []run, volumesEnd, floor uint64) cover {
	c := cover{whole: volumesEnd, top: max(volumesEnd, floor)}
	for _, r := range runs {
		if r.last <= floor {
			continue
		}
		if r.isSigned && r.first <= c.whole+1 {
			c.whole = max(c.whole, r.last)
		}
		if r.first > c.top+1 {
			c.hole = r.first - 1
		}
		c.top = max(c.top, r.last)
	}
	return c
}
