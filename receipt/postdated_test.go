package receipt

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// postdatedReceipts are by history, under a block from within the retired table's term. Only what they hold is dated later.
func (s *changingChain) postdatedReceipts() {
	pay := instruction.Instruction{Kind: instruction.Pay, Ref: "r", Expiry: 1_900_000_000_000, Currency: "USD", Amount: 5,
		From: instruction.Account{Member: 1, ID: "a"}, To: instruction.Account{Member: 2, ID: "b"}}
	pay.Sign(s.ID, ledgertest.Signer(1, 0))
	leaf := instruction.AppendLeaf(nil, pay.AppendBody(nil), instruction.Settled, instruction.Salt{})
	mark := history.Mark{Outcomes: 1, Height: 7, Time: s.Header(0, 7).Time}
	add := func(name string, want verdict, edit func(*history.Page)) {
		page := &history.Page{Member: 2, Mark: mark, Size: 1, State: history.State{Clock: mark.Time},
			Entries: []history.PageEntry{{Entry: history.Entry{To: mark, Clock: mark.Time}, Detail: Outcomes, Items: []history.Item{{Leaf: leaf}}}}}
		edit(page)
		entry := &page.Entries[0]
		entry.Leaves = history.HashLeaves([]merkle.Hash{merkle.Leaf(entry.Items[0].Leaf)})
		head := history.Head{Member: 2}.With(&entry.Entry, nil)
		head.Mark = page.Mark
		page.State.Heads = head.Hash(page.Salt)
		compact := Join(s.prove(0, 7, chain.Results{State: page.State.Hash()}), page.Append([]byte{byHistory}))
		s.steps = append(s.steps, sharedStep{Name: "a receipt by history " + name, Verdict: want, Compact: compact})
	}
	asOf := func(time uint64) func(*history.Page) {
		progress := instruction.Progress{Clock: int64(time)}
		return func(p *history.Page) { p.Entries[0].Items[0].Leaf = progress.Append(leaf) }
	}
	add("as of its block's very time", accepted, asOf(mark.Time))
	add("as of a time after its block", refused, asOf(mark.Time+1))
	add("of a later height than its proof", refused, func(p *history.Page) { p.Entries[0].To.Height++ })
	add("of a later time than its proof", refused, func(p *history.Page) { p.Entries[0].To.Time++ })
	add("that follows a later entry", refused, func(p *history.Page) { p.Entries[0].From.Height = 8 })
	add("whose entry has a later clock", refused, func(p *history.Page) { p.Entries[0].Clock++ })
	add("whose head is later than its proof", refused, func(p *history.Page) { p.Mark.Height++ })
	add("whose state has a later clock", refused, func(p *history.Page) { p.State.Clock++ })
}

func TestBooksAreNoLaterThanTheBlockThatProvesThem(t *testing.T) {
	s := &changingChain{forge: newForge(t, "cases")}
	verifier, time := must.Get(NewVerifier(s.Genesis)), s.Header(0, 7).Time
	for leaf, isTrue := range map[history.BooksLeaf]bool{{Time: time + 1}: true, {Height: 7, Time: time}: true, {Height: 8, Time: time}: false, {Height: 7, Time: time + 1}: false} {
		proof := history.BooksProof{State: history.State{Days: leaf.Hash()}, Leaf: leaf}
		if _, err := verifier.VerifyBooks(s.prove(0, 7, chain.Results{State: proof.State.Hash()}), proof.Append(nil)); (err == nil) != isTrue {
			t.Errorf("books of height %d and time %d: %v", leaf.Height, leaf.Time, err)
		}
	}
}

// sdk/typescript runs the same file.
func TestSharedPostdatedReceipts(t *testing.T) {
	const genesisPath, stepsPath = "testdata/cases/postdated-genesis.json", "testdata/cases/postdated.json"
	if *update {
		s := &changingChain{forge: newForge(t, "postdated")}
		s.postdatedReceipts()
		for path, contents := range map[string]any{genesisPath: s.Genesis, stepsPath: s.steps} {
			must.Succeed(t, os.WriteFile(path, append(must.Get(json.MarshalIndent(contents, "", " ")), '\n'), 0o644))
		}
	}
	var steps []sharedStep
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile(stepsPath)), &steps))
	verifier := must.Get(NewVerifier(must.Get(genesis.Load(genesisPath))))
	for _, step := range steps {
		if err := step.take(verifier); (err == nil) != (step.Verdict == accepted) {
			t.Errorf("%s: want %s, got %v", step.Name, step.Verdict, err)
		}
	}
}
