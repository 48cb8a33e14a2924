package replica

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// recordOfSize makes up a record with so many bytes after its summary, and a final block that vouches for it.
func (w *world) recordOfSize(size int) (chain.FinalBlock, []byte) {
	contents := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(contents)
	summary, l := Summary{record: recordDigest(hashParts(contents))}, w.child(w.origin(), nil)
	l.results.State = summary.state()
	return w.proof(l), append(summary.Append(nil), contents...)
}

func TestARecordOfAnySizeTravelsInPartsThatAreCheckedAlone(t *testing.T) {
	w := newWorld(t)
	for _, boundary := range []int{2, pieceSize, 2 * pieceSize, 9 * pieceSize} {
		for size := boundary - 1; size <= boundary+1; size++ {
			final, whole := w.recordOfSize(size)
			var held Assembly
			for held.Record == nil {
				part := must.Get(partOf(whole, held.Next()))
				previous, _ := partOf(whole, held.Next()-1)
				following, _ := partOf(whole, held.Next()+1)
				for i, wrong := range [][]byte{previous, following, part[:len(part)-1], append(slices.Clip(part), 0)} {
					if _, err := held.With(final, wrong); err == nil {
						t.Fatalf("%d bytes: wrong part %d was taken for part %d", size, i, held.Next())
					}
				}
				held = must.Get(held.With(final, part))
			}
			if !bytes.Equal(held.Record, whole) || held.Next() != (size+pieceSize-1)/pieceSize {
				t.Fatalf("%d bytes: %d parts add up to another record", size, held.Next())
			}
		}
	}
}

func TestTheRecordsOfOpenTradesTravelAndAreCheckedToo(t *testing.T) {
	w := newWorld(t)
	w.source.Schedules = true
	v := w.validator()
	for range 12 {
		var instructions [][]byte
		for range 12 {
			instructions = append(instructions, v.randomInstructions(v.tip())...)
		}
		l := v.settle(instructions...)
		final, whole, part := v.Final(), must.Get(v.StoredOutcomes(l.Height)), must.Get(v.OutcomesPart(l.Height, 0))
		must.Succeed(t, CheckOutcomes(final, whole))
		if !bytes.Equal(must.Get(Assembly{}.With(final, part)).Record, whole) {
			t.Fatalf("the part of height %d is another record", l.Height)
		}
		for at := 0; at < len(part); at += 7 {
			part[at] ^= 1
			if _, err := (Assembly{}).With(final, part); err == nil {
				t.Fatalf("height %d: a part with byte %d changed was taken", l.Height, at)
			}
			part[at] ^= 1
		}
	}
}

func TestEveryByteOfAPartIsChecked(t *testing.T) {
	v := newWorld(t).validator()
	l := v.manyLeaves(6)
	part := must.Get(v.OutcomesPart(l.Height, 0))
	must.Get(Assembly{}.With(v.Final(), part))
	for at := range part {
		part[at] ^= 1
		if _, err := (Assembly{}).With(v.Final(), part); err == nil {
			t.Fatalf("a part with byte %d changed was taken", at)
		}
		part[at] ^= 1
	}
}

// forgeries returns records that are not the block's, though they have its summary and its root of outcomes.
func (v *validator) forgeries(l link) map[string][]byte {
	genuine := must.Get(v.Outcomes(l.Height))
	collapsed := &Outcomes{Excerpt: Excerpt{count: 1, groups: []group{{[]ledger.Leaf{{}}, nil, genuine.crown}}}}
	leaves := slices.Clone(genuine.groups[0].leaves)
	leaves[0].Source = ledger.Earlier
	backdated := &Outcomes{Excerpt: genuine.Excerpt}
	backdated.groups = append([]group{{leaves, nil, genuine.groups[0].tree}}, genuine.groups[1:]...)
	summary := must.Get(v.Listing(l.Height)).Summary
	recordOf := func(o *Outcomes) []byte {
		var groups [][]byte
		for i := range o.groups {
			groups = append(groups, appendGroup(nil, &o.groups[i]))
		}
		return append(summary.Append(nil), encodeRecord(o, l.batches, groups)...)
	}
	return map[string][]byte{
		"the whole tree posing as one group":       recordOf(collapsed),
		"a new instruction posing as an older one": recordOf(backdated),
	}
}

func TestOnlyOneRecordPassesForABlocks(t *testing.T) {
	v := newWorld(t).validator()
	l := v.manyLeaves(6)
	must.Succeed(t, CheckOutcomes(v.Final(), must.Get(v.StoredOutcomes(l.Height))))
	for name, forged := range v.forgeries(l) {
		must.Get(readRecord(v.Final(), forged, nil)) // The root alone doesn't give it away.
		if CheckOutcomes(v.Final(), forged) == nil {
			t.Errorf("%s passed", name)
		}
		if _, err := (Assembly{}).With(v.Final(), must.Get(partOf(forged, 0))); err == nil {
			t.Errorf("%s passed as a part", name)
		}
	}
}

func TestTheScrubFindsAFalseRecordWhoseChecksumIsRight(t *testing.T) {
	w := newWorld(t)
	leader := w.validator()
	l := leader.manyLeaves(6)
	final, batches := leader.Final(), dataOf(l.batches)
	for name, forged := range leader.forgeries(l) {
		inLog, inRepair := w.validatorWith(archiveOptions), w.validatorWith(archiveOptions)
		must.Do(errors.Join(inLog.store.LeaveGapTo(l.Height-1), inLog.store.Append(store.WholeBlock{Final: final, Batches: batches, Outcomes: forged})))
		must.Do(errors.Join(inRepair.store.LeaveGapTo(l.Height), inRepair.store.Repair(final, batches, forged)))
		for _, v := range []*validator{inLog, inRepair} {
			for !must.Get(v.store.Scrub()) {
			}
			if gaps := v.store.Gaps(); len(gaps) == 0 || gaps[len(gaps)-1].Last != l.Height {
				t.Fatalf("with %s, the gaps are %v", name, gaps)
			}
			v.repairFrom(leader)
			v.expectWholeHistory(leader)
		}
	}
}
