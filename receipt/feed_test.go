package receipt

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A feedCase is a page of a feed, or a day's books, on which every verifier must agree.
type feedCase struct {
	Name     string `json:"name"`
	Finality []byte `json:"finality"`

	Page       []byte `json:"page,omitempty"`
	FromNumber uint64 `json:"from_number,omitempty"`
	FromHeight uint64 `json:"from_height,omitempty"`
	FromTime   uint64 `json:"from_time_ms,omitempty"`
	Detail     Detail `json:"detail,omitempty"`

	BooksProof []byte `json:"books_proof,omitempty"`
	Contents   []byte `json:"contents,omitempty"`

	// Proves is nil for a forgery.
	Proves *proven `json:"proves"`
}

type proven struct {
	// Next is the number of the outcome to go on from.
	Next           uint64 `json:"next_number"`
	AtHead         bool   `json:"at_head"`
	CompleteHeight uint64 `json:"complete_height"`
	CompleteTime   uint64 `json:"complete_time_ms"`
	CompleteClock  uint64 `json:"complete_clock_ms"`
	// Shows has keys in hexadecimal, outcomes as their number and kind, positions, and open instructions' kinds and steps.
	Shows []string `json:"shows"`
}

func (p *proven) show(words ...any) {
	p.Shows = append(p.Shows, string(bytes.TrimSpace(fmt.Appendln(nil, words...))))
}

func (c feedCase) openPage(verifier *Verifier) (*proven, error) {
	page, err := verifier.OpenFeed(c.Finality, c.Page, Cursor{Number: c.FromNumber, Height: c.FromHeight, Time: c.FromTime}, c.Detail)
	if err != nil {
		return nil, err
	}
	p := &proven{page.Next.Number, page.AtHead, page.Complete.Height, page.Complete.Time, page.Complete.Clock, nil}
	for _, entry := range page.Entries {
		for _, key := range entry.Keys {
			p.show(fmt.Sprintf("%x", key))
		}
	}
	for _, outcome := range page.Outcomes {
		if outcome.Receipt == nil {
			p.show(outcome.Number, "withheld")
		} else {
			p.show(outcome.Number, outcome.Instruction.Kind)
		}
	}
	return p, nil
}

func (c feedCase) open(verifier *Verifier) (*proven, error) {
	if c.BooksProof == nil {
		return c.openPage(verifier)
	}
	proof, err := verifier.VerifyBooks(c.Finality, c.BooksProof)
	if err != nil {
		return nil, err
	}
	books, err := proof.Open(c.Contents)
	if err != nil {
		return nil, err
	}
	p := &proven{Next: books.Outcomes, CompleteHeight: books.Height, CompleteTime: books.Time}
	for _, position := range books.Positions {
		p.show(position.Account, position.Asset, position.Quantity)
	}
	for open := range books.OpenInstructions() {
		p.show(open.Instruction.Kind, open.Step)
	}
	return p, nil
}

const feedCasesPath = "testdata/cases/feed.json"

func readFeedCases() (verifier *Verifier, cases []feedCase) {
	must.Do(json.Unmarshal(must.Get(os.ReadFile(feedCasesPath)), &cases))
	return must.Get(NewVerifier(must.Get(genesis.Load(casesGenesis)))), cases
}

// sdk/typescript runs the same file.
func TestSharedFeedCases(t *testing.T) {
	if *update {
		p := newForgedPast(newForge(t, "cases"))
		p.genuinePages()
		p.forgedPages()
		p.books()
		must.Succeed(t, os.WriteFile(feedCasesPath, append(must.Get(json.MarshalIndent(p.cases, "", " ")), '\n'), 0o644))
	}
	verifier, cases := readFeedCases()
	for _, c := range cases {
		if got, err := c.open(verifier); fmt.Sprint(got) != fmt.Sprint(c.Proves) {
			t.Errorf("%s: want %v, got %v, %v", c.Name, c.Proves, got, err)
		}
	}
}

func FuzzOpenFeedAndBooks(f *testing.F) {
	verifier, cases := readFeedCases()
	cases = slices.DeleteFunc(cases, func(c feedCase) bool { return c.Proves == nil })
	for i, c := range cases {
		f.Add(uint(i), append(c.Page, c.BooksProof...))
	}
	f.Fuzz(func(t *testing.T, index uint, data []byte) {
		c := cases[index%uint(len(cases))]
		if c.Page = data; c.BooksProof != nil {
			c.BooksProof = data
		}
		if got, err := c.open(verifier); err == nil && (got.Next > 2*pastEntries || got.CompleteHeight > headHeight) {
			t.Fatalf("a forgery proves %v", got)
		}
	})
}

// A forgedPast gives member 2 five entries, with two of the forge's leaves each. The first is of the forge's block, and
// the others of the heights 3, 5, 5 and 7. A block at headHeight proves them, and the member's books.
type forgedPast struct {
	*forge
	entries []history.Entry
	whole   history.Page
	head    []byte
	cases   []feedCase
}

const pastEntries, headHeight = 5, 9

func (f *forge) timeOf(height uint64) uint64 { return f.block.Time + 1000*(height-1) }

func newForgedPast(f *forge) *forgedPast {
	p, head := &forgedPast{forge: f}, history.Head{Member: 2}
	for i, height := range [pastEntries]uint64{1, 3, 5, 5, 7} {
		p.entries = append(p.entries, history.Entry{From: head.Mark, To: history.Mark{Outcomes: head.Outcomes + 2, Height: height, Time: f.timeOf(height)}, Clock: f.timeOf(height) - 1500,
			Leaves: history.HashLeaves([]merkle.Hash{f.tree.Leaf(2 * i), f.tree.Leaf(2*i + 1)}), Keys: history.HashKeys([]history.Key{{15: byte(i)}})})
		head = head.With(&p.entries[i], nil)
	}
	tree := history.Heads{{Member: 0}, {Member: 1}, head, {Member: 3}, {Member: 4}}.Tree(merkle.Hash{5})
	state := history.State{Rest: merkle.Hash{1}, Holdings: merkle.Hash{2}, Days: merkle.Hash{3}, Heads: tree.Root(), Clock: f.timeOf(headHeight) - 500}
	p.whole = history.Page{State: state, Salt: history.HeadSalts(merkle.Hash{5})(2), Member: 2, Mark: head.Mark, Size: pastEntries, Path: tree.PathOf(2)}
	p.head = p.proveState(state)
	return p
}

func (p *forgedPast) proveState(state history.State) []byte {
	block := *p.block
	block.Height, block.Time = headHeight, p.timeOf(headHeight)
	block.Validation = p.Certify(p.ValidationFor(&block.Header))
	return p.Finalize(&block, p.Child(&block, chain.Results{State: state.Hash()})).Finality.Append(nil)
}

// page returns the entries from one index up to another.
func (p *forgedPast) page(first, end int, detail Detail) *history.Page {
	page := p.whole
	var hashes []merkle.Hash
	for i, entry := range p.entries {
		if hashes = append(hashes, entry.Hash()); i < first {
			page.Before = page.Before.With(0, hashes[i], nil)
		} else if i < end {
			item := func(leaf int) history.Item {
				return history.Item{Hash: p.tree.Leaf(leaf), Leaf: p.leaves[leaf], Path: p.tree.PathOf(leaf)}
			}
			page.Entries = append(page.Entries, history.PageEntry{Entry: entry, Detail: detail, UsedKeys: []history.Key{{15: byte(i)}},
				Finality: p.finality.Append(nil), Items: []history.Item{item(2 * i), item(2*i + 1)}})
		}
	}
	for subtree := range history.Between(uint64(end), pastEntries) {
		page.After = append(page.After, merkle.Root(hashes[subtree.End-1<<subtree.Level:subtree.End]))
	}
	return &page
}

func (p *forgedPast) addPage(name string, page *history.Page, from Cursor, detail Detail, proves *proven) {
	p.cases = append(p.cases, feedCase{Name: name, Finality: p.head, Page: page.Append(nil),
		FromNumber: from.Number, FromHeight: from.Height, FromTime: from.Time, Detail: detail, Proves: proves})
}

func (p *forgedPast) genuinePages() {
	toHead := func(shows ...string) *proven {
		return &proven{2 * pastEntries, true, headHeight, p.timeOf(headHeight), p.timeOf(headHeight) - 500, shows}
	}
	into := func(height, next uint64, shows ...string) *proven {
		return &proven{next, false, height - 1, p.timeOf(height), p.timeOf(height) - 1500, shows}
	}
	p.addPage("the first entry's outcomes", p.page(0, 1, Outcomes), Cursor{}, Outcomes, into(1, 2, "0 DVP", "1 DELIVER"))
	p.addPage("the first entry's receipts", p.page(0, 1, Receipts), Cursor{}, Receipts, into(1, 2, "0 DVP", "1 DELIVER"))
	p.addPage("outcomes in place of receipts", p.page(0, 1, Outcomes), Cursor{}, Receipts, into(1, 2, "0 DVP", "1 DELIVER"))
	p.addPage("keys that end within a block", p.page(2, 3, Keys), Cursor{Height: 4}, Keys, into(5, 6, fmt.Sprintf("%032x", 2)))
	p.addPage("from a number within an entry", p.page(3, 5, Outcomes), Cursor{Number: 7}, Outcomes, toHead("7 REDEEM", "8 WITHDRAW", "9 SUSPEND"))
	p.addPage("from a time", p.page(4, 5, Outcomes), Cursor{Time: p.timeOf(5) + 1}, Outcomes, toHead("8 WITHDRAW", "9 SUSPEND"))
	p.addPage("nothing since the last number", p.page(5, 5, Keys), Cursor{Number: 10}, Keys, toHead())
	p.addPage("nothing since a height", p.page(5, 5, Keys), Cursor{Height: 8}, Keys, toHead())
	withheld := p.page(0, 1, Receipts)
	withheld.Entries[0].Items[0].Leaf = nil
	p.addPage("an outcome that is given as its hash", withheld, Cursor{}, Receipts, into(1, 2, "0 withheld", "1 DELIVER"))
}

func (p *forgedPast) forgedPages() {
	p.addPage("a page that starts an outcome too late", p.page(2, 3, Keys), Cursor{Number: 3}, Keys, nil)
	p.addPage("a page that skips the first entry of a height", p.page(3, 5, Keys), Cursor{Height: 5}, Keys, nil)
	p.addPage("a page that skips the first entry of a time", p.page(3, 5, Keys), Cursor{Time: p.timeOf(5)}, Keys, nil)
	p.addPage("a page that starts an entry too early", p.page(1, 3, Keys), Cursor{Number: 4}, Keys, nil)
	p.addPage("nothing, though there is more", p.page(5, 5, Keys), Cursor{Height: 7}, Keys, nil)
	p.addPage("no entries, short of the head", p.page(4, 4, Keys), Cursor{Number: 10}, Keys, nil)
	p.addPage("keys in place of outcomes", p.page(0, 1, Keys), Cursor{}, Outcomes, nil)
	p.addPage("outcomes in place of keys", p.page(0, 1, Outcomes), Cursor{}, Keys, nil)
	p.addPage("receipts with the proof of another height", p.page(0, 2, Receipts), Cursor{}, Receipts, nil)
	add := func(name string, detail Detail, change func(*history.Page, *history.PageEntry)) {
		page := p.page(0, 1, detail)
		change(page, &page.Entries[0])
		p.addPage(name, page, Cursor{}, detail, nil)
	}
	add("a key missing", Keys, func(_ *history.Page, e *history.PageEntry) { e.UsedKeys = nil })
	add("another outcome", Outcomes, func(_ *history.Page, e *history.PageEntry) { e.Items[0].Leaf = p.leaves[2] })
	add("outcomes in another order", Outcomes, func(_ *history.Page, e *history.PageEntry) { slices.Reverse(e.Items) })
	add("a receipt with a wrong path", Receipts, func(_ *history.Page, e *history.PageEntry) { e.Items[0].Path.Sides++ })
	add("an entry with a later clock", Keys, func(_ *history.Page, e *history.PageEntry) { e.Clock++ })
	add("a state with a later clock", Keys, func(page *history.Page, _ *history.PageEntry) { page.State.Clock++ })
	add("another member", Keys, func(page *history.Page, _ *history.PageEntry) { page.Member++ })
	add("a head that ends early", Keys, func(page *history.Page, e *history.PageEntry) { page.Mark, page.Size, page.After = e.To, 1, nil })
	add("a hash left over", Keys, func(page *history.Page, _ *history.PageEntry) { page.After = append(page.After, merkle.Hash{}) })
}

func (p *forgedPast) books() {
	trade, _, _, _ := instruction.DecodeLeaf(p.leaves[1])
	positions := wire.AppendBytes(nil, portfolio.AppendPosition(nil, "a", portfolio.AssetCode("USD"), 500))
	contents := wire.AppendBytes(positions, instruction.AppendLeaf(nil, trade.AppendBody(nil), instruction.Unmatched, instruction.Salt{}))
	leaves := []history.BooksLeaf{{}, {Height: 4, Time: p.timeOf(4), Member: 2, Outcomes: 4, Size: uint64(len(contents)), Contents: sha256.Sum256(contents)}, {}}
	days := history.Days{{}, {}, {Root: history.BooksTree(leaves).Root()}}.Tree()
	proof := history.BooksProof{State: history.State{Days: days.Root()}, Leaf: leaves[1], InDay: history.BooksTree(leaves).PathOf(1), AmongDays: days.PathOf(2)}
	add := func(name string, finality, contents []byte, proves *proven) {
		p.cases = append(p.cases, feedCase{Name: name, Finality: finality, BooksProof: proof.Append(nil), Contents: contents, Proves: proves})
	}
	finality := p.proveState(proof.State)
	add("a day's books", finality, contents, &proven{Next: 4, CompleteHeight: 4, CompleteTime: p.timeOf(4), Shows: []string{"a USD 500", "DELIVER unmatched"}})
	add("books without their open trade", finality, positions, nil)
	add("books under another block", p.head, contents, nil)
	proof.Leaf.Outcomes++
	add("books of a later outcome", finality, contents, nil)
}

// byHistory adds receipts by history to the forge's cases.
func (f *forge) byHistory() {
	p := newForgedPast(f)
	compact := func(page *history.Page) []byte { return Join(p.head, page.Append([]byte{byHistory})) }
	narrow := p.page(0, pastEntries, Outcomes).Narrowing()
	f.add("a receipt by history", genuine, compact(narrow(1, 0)))
	file := must.Get(json.MarshalIndent(must.Get(f.verifier.Verify(compact(narrow(1, 0)))), "", "  "))
	f.cases = append(f.cases, sharedCase{Name: "the file of a receipt by history", Genuine: genuine, File: string(file)},
		sharedCase{Name: "a file by history with its head's height", File: string(bytes.Replace(file, []byte(`"height": "3"`), []byte(`"height": "9"`), 1))})
	f.add("a receipt by history of two outcomes", forged, compact(p.page(1, 2, Outcomes)))
	f.add("a receipt by history of keys", forged, compact(p.page(1, 2, Keys)))
	none, other := narrow(1, 0), narrow(1, 0)
	none.Entries[0].Items[0].Leaf, other.Entries[0].Items[0].Leaf = nil, f.leaves[0]
	f.add("a receipt by history of no outcome", forged, compact(none))
	f.add("a receipt by history of another entry's outcome", forged, compact(other))
	f.add("a receipt by history under another block", forged, Join(f.finality.Append(nil), narrow(1, 0).Append([]byte{byHistory})))
}
