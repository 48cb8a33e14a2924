package replica

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The guesser here has the node's own code, and guesses right all that can be
// guessed: the opening positions, every body, and how they were batched. It only
// lacks one signature. None of its hashes may agree with a published one, or
// that hash would confirm the guess.
func TestNoPublishedHashConfirmsAGuess(t *testing.T) {
	w := newWorld(t)
	offer := transfer("offer")
	offer.Kind, offer.Currency, offer.Amount, offer.Expiry = instruction.Deliver, "USD", 1, int64(w.Origin.Time)+1
	own := append(ledgertest.Body(transfer("own"), nil), make([]byte, 64)...)
	published := func(signature [64]byte) map[string]chain.Hash {
		v := w.validator()
		batch := must.Get(mempool.Decode(mempool.Encode(0, 0, [][]byte{own, append(ledgertest.Body(offer, nil), signature[:]...)})))
		first := link{Block: w.Child(w.Origin.Block, w.origin().results, batch.Digest)}
		first.Time = w.Origin.Time
		first.results = must.Get(v.Execute(first.Block, []*mempool.Batch{batch}))
		must.Do(v.Finalize(w.proof(first)))
		second := link{Block: w.Child(first.Block, first.results)} // no batches, but the offer expires in it
		second.Time = w.Origin.Time + 2000
		second.results = must.Get(v.Execute(second.Block, nil))
		return map[string]chain.Hash{
			"contents": first.Contents, "outcomes": first.results.Outcomes, "state": first.results.State,
			"the sibling in one's own receipt": must.Get(v.Outcomes(1)).Path(0)[0],
			"outcomes at the expiry":           second.results.Outcomes, "state at the expiry": second.results.State,
		}
	}
	guessed := published([64]byte{})
	for name, hash := range published([64]byte{1}) {
		if hash == guessed[name] {
			t.Errorf("%s confirms the guess", name)
		}
	}
}

func TestEveryLeafHasItsOwnSalt(t *testing.T) {
	v := newWorld(t).validator()
	seen := map[instruction.Salt]bool{}
	for _, l := range v.lead(testInterval) {
		outcomes := must.Get(v.Outcomes(l.Height))
		for i := range outcomes.Len() {
			salt := instruction.Salt(outcomes.AppendLeaf(nil, i)[1:])
			if seen[salt] {
				t.Fatalf("leaf %d of height %d repeats a salt", i, l.Height)
			}
			seen[salt] = true
		}
	}
	if len(seen) <= groupSize {
		t.Fatalf("only %d leaves were tried", len(seen))
	}
}
