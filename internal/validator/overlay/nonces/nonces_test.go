package nonces

import (
	"cmp"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func blockWith(height uint64, digests ...chain.Hash) *chain.Block {
	return &chain.Block{Header: chain.Header{Height: height}, Nonces: digests}
}

func TestOnlyTheSecondBlockInARowThatLacksADigestOmitsIt(t *testing.T) {
	book := NewBook(0)
	first := book.List(1, chain.Nonce{1}, cmp.Compare)
	if book.IsOmittedBy(blockWith(1)) {
		t.Error("the first does")
	}
	book.Add(7, chain.Nonce{7})
	book.List(3, chain.Nonce{1}, cmp.Compare)
	if !book.IsOmittedBy(blockWith(3)) || book.IsOmittedBy(blockWith(3, first.Digest)) {
		t.Error("the second doesn't, or does although it has the older digest")
	}
}

func TestThoseWhoKeepAskingCrowdNobodyOut(t *testing.T) {
	const honest = MaxListed + 1
	book := NewBook(0)
	book.Add(honest, chain.Nonce{1})
	var readmitted []stake.Index
	for _, height := range []uint64{1, 3} {
		for liar := range stake.Index(honest) {
			book.Add(liar, chain.Nonce{byte(height)})
		}
		list, _ := book.Take(blockWith(height, book.List(height, chain.Nonce{}, cmp.Compare).Digest))
		readmitted = list.Owners
	}
	if len(readmitted) != MaxListed || !slices.Contains(readmitted, honest) {
		t.Errorf("the second block readmits %v", readmitted)
	}
}

func TestADigestIsOfferedForItsBlockAndTheNext(t *testing.T) {
	book := NewBook(0)
	book.Note(1, Digest{Height: 3, Digest: chain.Hash{1}})
	book.Note(1, Digest{Height: 3, Digest: chain.Hash{2}, OfObserver: true})
	for height, want := range map[uint64]int{1: 0, 3: 2, 5: 2, 7: 0} {
		if got := book.For(height, []stake.Index{0, 1}); len(got) != want {
			t.Errorf("block %d gets %v", height, got)
		}
	}
}
