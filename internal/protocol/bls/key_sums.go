package bls

import (
	"math/bits"
	"slices"
	"sync"
)

// recentSums is how many sums of keys are remembered. That is enough for the certificates of two heights, both the
// committee's and those of all stake.
const recentSums = 8

// keySums adds up sets of a table's keys. Adding 600 keys costs two-thirds as much as the rest of a certificate's
// check. But one certificate has much the same signers as the last, above all in an outage, when every certificate
// lacks the same 600 signers. So keySums starts from the nearest sum that it knows, and adds or subtracts only the keys
// that differ.
type keySums struct {
	points []*keyPoint

	mutex sync.Mutex
	// known are the sums of nobody and of everybody, and then the recent ones, oldest first. The slice is replaced, never modified.
	known []*keySum
}

type keySum struct {
	signers bitmap
	point   keyPoint
}

func newKeySums(points []*keyPoint) *keySums {
	nobody, everybody := newBitmap(len(points)), newBitmap(len(points))
	for signer := range uint32(len(points)) {
		everybody.add(signer)
	}
	return &keySums{points: points, known: []*keySum{{signers: nobody}, {everybody, addKeys(points)}}}
}

// of returns the sum of the signers' keys. It fails unless there are signers, and each is in the table and is named
// once.
func (s *keySums) of(signers []uint32) (sum keyPoint, ok bool) {
	wanted := newBitmap(len(s.points))
	for _, signer := range signers {
		if uint64(signer) >= uint64(len(s.points)) || !wanted.add(signer) {
			return sum, false
		}
	}
	nearest := s.nearest(wanted)
	added := append(s.keysOnlyIn(wanted, nearest.signers), &nearest.point)
	sum = addKeys(added)
	if dropped := s.keysOnlyIn(nearest.signers, wanted); len(dropped) > 0 {
		sum = subtractKey(sum, addKeys(dropped))
	}
	if len(signers) >= worthRemembering && nearest.signers.distance(wanted) > 0 {
		s.remember(&keySum{wanted, sum})
	}
	return sum, len(signers) > 0
}

// worthRemembering is the fewest signers whose sum is remembered. Smaller sums are quick to make again, and would push
// out those of certificates.
const worthRemembering = 64

func (s *keySums) nearest(wanted bitmap) *keySum {
	s.mutex.Lock()
	known := s.known
	s.mutex.Unlock()
	return slices.MinFunc(known, func(a, b *keySum) int { return a.signers.distance(wanted) - b.signers.distance(wanted) })
}

func (s *keySums) remember(sum *keySum) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	permanent, recent := s.known[:2], s.known[2:]
	s.known = slices.Concat(permanent, recent[max(0, len(recent)+1-recentSums):], []*keySum{sum})
}

func (s *keySums) keysOnlyIn(set, other bitmap) (keys []*keyPoint) {
	for i := range set {
		for word := set[i] &^ other[i]; word != 0; word &= word - 1 {
			keys = append(keys, s.points[64*i+bits.TrailingZeros64(word)])
		}
	}
	return keys
}

// A bitmap is a set of signers.
type bitmap []uint64

func newBitmap(size int) bitmap { return make(bitmap, (size+63)/64) }

// add reports false if the signer was there already.
func (b bitmap) add(signer uint32) bool {
	before := b[signer/64]
	b[signer/64] |= 1 << (signer % 64)
	return b[signer/64] != before
}

// distance counts the signers that are in only one of two bitmaps.
func (b bitmap) distance(other bitmap) (count int) {
	for i := range b {
		count += bits.OnesCount64(b[i] ^ other[i])
	}
	return count
}
