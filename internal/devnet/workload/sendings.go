package workload

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"regexp"
	"slices"
)

// SidesApart is how far apart the two sides of a matched row are sent at most, unless a run is told otherwise.
const SidesApart Millis = 5_000

// A Sending is one instruction that a desk sends: a row, or one side of a matched row.
type Sending struct {
	Row int
	At  Millis
	// Via is the relay to try first, if other rows have the same ref. Those try other relays. Otherwise it is -1.
	Via int
	// Buyer marks the buyer's side of a matched row. RandomRef and Serial say what its ref looks like: see BuyersSide.
	Buyer, RandomRef bool
	Serial           Millis
}

// Sender returns the member that sends this part of its row.
func (s *Sending) Sender(row *Transfer) uint64 {
	if s.Buyer {
		return row.To.Member
	}
	return row.From.Member
}

// Sendings returns all that the desks send, in order of time.
func (w *Workload) Sendings(apart Millis) []Sending {
	firstUses, random := w.FirstUses(), w.RandomRefs()
	nextVia := map[int]int{}
	for row, first := range firstUses {
		if first != row {
			nextVia[first] = first
		}
	}
	sendings := make([]Sending, 0, len(w.Transfers)*4/3)
	for row, first := range firstUses {
		transfer := &w.Transfers[row]
		seller, buyer := transfer.SentAt(apart)
		via, shared := nextVia[first]
		if shared {
			nextVia[first]++
		} else {
			via = -1
		}
		sendings = append(sendings, Sending{Row: row, At: seller, Via: via})
		if transfer.Kind == Matched {
			sendings = append(sendings, Sending{Row: row, At: buyer, Via: via, Buyer: true, RandomRef: random[transfer.To.Member], Serial: w.Transfers[first].At})
		}
	}
	slices.SortFunc(sendings, func(a, b Sending) int { return cmp.Or(cmp.Compare(a.At, b.At), a.Row-b.Row) })
	return sendings
}

// SentAt returns when the seller's and the buyer's side of a row are sent. The later side goes at At, so that every
// row's wait runs from At. In a matched row, the ref decides which side goes first, and by how much of apart.
// Both sides of a row that follows another go together.
func (t *Transfer) SentAt(apart Millis) (seller, buyer Millis) {
	if t.Kind != Matched || t.Behind > 0 {
		return t.At, t.At
	}
	hash := sha256.Sum256([]byte(t.Ref))
	earlier := max(0, t.At-Millis(binary.BigEndian.Uint32(hash[1:]))%(apart+1))
	if hash[0]%2 == 0 {
		return earlier, t.At
	}
	return t.At, earlier
}

// FirstUses returns, for each row, the first row of the file that has its sender and ref.
func (w *Workload) FirstUses() []int {
	type name struct {
		sender uint64
		ref    string
	}
	nameOf := func(row int) name { return name{w.Transfers[row].From.Member, w.Transfers[row].Ref} }
	// The table holds rows' numbers plus one, by open addressing. A map of the names would be eight times as large.
	firstUses, table, seed := make([]int, len(w.Transfers)), make([]uint32, 2*len(w.Transfers)), maphash.MakeSeed()
	for row := range firstUses {
		slot := int(maphash.Comparable(seed, nameOf(row)) % uint64(len(table)))
		for table[slot] != 0 && nameOf(int(table[slot]-1)) != nameOf(row) {
			slot = (slot + 1) % len(table)
		}
		table[slot] = cmp.Or(table[slot], uint32(row+1))
		firstUses[row] = int(table[slot] - 1)
	}
	return firstUses
}

// uuid matches a UUID without its hyphens, with which it would be too long for a ref.
var uuid = regexp.MustCompile(`^[[:xdigit:]]{32}$`)

// RandomRefs says of each member that sends a row whether its refs are random. They are if its first is a UUID.
func (w *Workload) RandomRefs() map[uint64]bool {
	random := map[uint64]bool{}
	for row := range w.Transfers {
		transfer := &w.Transfers[row]
		if _, known := random[transfer.From.Member]; !known {
			random[transfer.From.Member] = uuid.MatchString(transfer.Ref)
		}
	}
	return random
}
