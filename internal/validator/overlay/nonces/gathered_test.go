package nonces

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func digestsFrom(first byte, count int) (digests []chain.Hash) {
	for i := range count {
		digests = append(digests, chain.Hash{first, byte(i)})
	}
	return digests
}

func TestAFaultyGathererCrowdsOutNoOthersDigests(t *testing.T) {
	var gathered Gathered
	for junk := range byte(5) {
		gathered.Add(7, 1, digestsFrom(100+junk, 20), 20)
	}
	honest := digestsFrom(1, 10)
	gathered.Add(7, 2, honest[:6], 20)
	gathered.Add(7, 2, honest[6:], 20)
	gathered.Add(7, 3, honest, 20)
	filled := gathered.Fill(slices.Clone(honest[:2]), 7, 16)
	if len(filled) != 16 || slices.ContainsFunc(honest, func(digest chain.Hash) bool { return !slices.Contains(filled, digest) }) {
		t.Errorf("the block has %x", filled)
	}
	if all := gathered.Fill(nil, 7, 1000); len(all) != 30 {
		t.Errorf("%d digests are kept, or some are offered twice", len(all))
	}
}

func TestGatheredDigestsAreOfferedForTheirBlockAndTheNext(t *testing.T) {
	var gathered Gathered
	gathered.Add(7, 1, digestsFrom(1, 3), 20)
	for _, height := range []uint64{5, 7, 9, 11} {
		gathered.Forget(height)
		if offered := len(gathered.Fill(nil, height, 20)) > 0; offered != (height == 7 || height == 9) {
			t.Errorf("they are offered at %d: %t", height, offered)
		}
	}
	if len(gathered.bundles) > 0 {
		t.Error("they are never forgotten")
	}
}
