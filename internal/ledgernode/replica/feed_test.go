package replica

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// readFeed verifies a member's whole feed, as a desk would.
func (v *validator) readFeed(member uint64, detail receipt.Detail) (hashes []merkle.Hash, keys [][16]byte, _ error) {
	verifier := must.Get(receipt.NewVerifier(v.world.Genesis))
	for page := new(receipt.FeedPage); !page.AtHead; {
		served, final, err := v.Feed(member, page.Next, detail)
		if err != nil {
			return nil, nil, err
		}
		page = must.Get(verifier.OpenFeed(final.Finality.Append(nil), served.Append(nil), page.Next, detail))
		for _, outcome := range page.Outcomes {
			hashes = append(hashes, must.Get(verifier.Verify(outcome.Compact())).LeafHash())
		}
		for _, entry := range page.Entries {
			keys = append(keys, entry.Keys...)
		}
	}
	return hashes, keys, nil
}

// requireFeeds checks the founders' feeds against the leader's blocks.
func (v *validator) requireFeeds(leader *validator) {
	v.world.Helper()
	for _, member := range ledgertest.Members[:2] {
		var wantHashes []merkle.Hash
		var wantKeys [][16]byte
		for height := range v.Final().Height {
			outcomes := must.Get(leader.Outcomes(height + 1))
			for i := range outcomes.Len() {
				in := must.Get(instruction.DecodeBody(outcomes.leaf(i).Body))
				if in.Concerns(member) {
					wantHashes = append(wantHashes, merkle.Leaf(outcomes.AppendLeaf(nil, i)))
				}
				if in.Sender() == member && !slices.Contains(wantKeys, in.RefKey()) {
					wantKeys = append(wantKeys, in.RefKey())
				}
			}
		}
		for _, detail := range []receipt.Detail{receipt.Keys, receipt.Outcomes, receipt.Receipts} {
			hashes, keys, err := v.readFeed(member, detail)
			if err != nil || detail == receipt.Keys && !slices.Equal(keys, wantKeys) || detail != receipt.Keys && !slices.Equal(hashes, wantHashes) {
				v.world.Fatalf("at detail %d, member %d has %d of %d outcomes and %d of %d keys: %v", detail, member, len(hashes), len(wantHashes), len(keys), len(wantKeys), err)
			}
		}
	}
}

// booksHeights returns the heights of all the books that the validator can prove for member 1, newest first.
func (v *validator) booksHeights() (heights []uint64) {
	verifier := must.Get(receipt.NewVerifier(v.world.Genesis))
	for limit := v.Final().Height; limit != math.MaxUint64; limit = heights[len(heights)-1] - 1 {
		page := must.Get(v.Books(1, limit, math.MaxUint64, 0, math.MaxUint64))
		heights = append(heights, must.Get(must.Get(verifier.VerifyBooks(page.Finality.Append(nil), page.Proof.Append(nil))).Open(page.Contents)).Height)
	}
	return heights
}

// In a world of short days, each has a checkpoint and a half.
func newWorldOfShortDays(t testing.TB) *world {
	return newWorldOf(t, func(file *genesis.File) { file.Settlement.DayLength = 12 * file.Parameters.BlockInterval / 2 })
}

func TestHistoriesAndBooksSurviveForksAndPowerCuts(t *testing.T) {
	w := newWorldOfShortDays(t)
	leader, v := w.validator(), w.validator()
	for _, l := range leader.lead(4*testInterval + 5) {
		v.grow(v.tip(), leader.randomInstructions(v.tip())) // This block is undone.
		must.Get(v.Execute(l.Block, l.batches))
		must.Do(v.Finalize(w.proof(l)))
		if l.Height%3 == 0 {
			v.losePower()
		}
		v.saveCheckpoints()
	}
	v.requireFeeds(leader)
	if got, want := v.booksHeights(), leader.booksHeights(); !slices.Equal(got, want) || len(want) < 3 {
		t.Errorf("it has the books of %v, and the leader those of %v", got, want)
	}
}

func TestAnArchiveThatSkipsAheadHasWholeHistoriesOnceItIsRepaired(t *testing.T) {
	w := newWorldOfShortDays(t)
	leader, v := w.validator(), w.validatorWith(store.Options{Archive: true})
	v.follow(leader.lead(3))
	links := leader.lead(3*testInterval + 2)
	must.Do(v.importFrom(leader))
	skipped := v.Final().Height
	v.follow(links)
	if _, _, err := v.readFeed(1, receipt.Keys); !errors.Is(err, store.ErrMissing) {
		t.Fatalf("with a gap, the feed gives %v", err)
	}
	for height := uint64(4); height <= skipped; height++ {
		listing, batches, err := leader.readBlock(height)
		must.Do(errors.Join(err, v.store.Repair(listing.Final, batches, listing.Outcomes)))
	}
	v.follow(leader.lead(1))
	v.requireFeeds(leader)
}
