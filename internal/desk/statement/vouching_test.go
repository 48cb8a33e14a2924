package statement

import (
	"crypto/sha256"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A story is member 2's opening cash, and the one payment that it gets, at height 3.
type story struct{ opening, paid uint64 }

// toldBy returns a story's proof under a table's block, with a page of the payment and an empty one after it.
func (s story) toldBy(n *chaintest.Network, epoch uint32, height uint64) (p proof) {
	p.Books.Contents = wire.AppendBytes(nil, portfolio.AppendPosition(nil, "b", portfolio.AssetCode("USD"), s.opening))
	books := history.BooksProof{Leaf: history.BooksLeaf{Member: 2, Size: uint64(len(p.Books.Contents)), Contents: sha256.Sum256(p.Books.Contents)}}
	pay := instruction.Instruction{Kind: instruction.Pay, Ref: "r", Expiry: 1_900_000_000_000, Currency: "USD", Amount: s.paid,
		From: instruction.Account{Member: 1, ID: "a"}, To: instruction.Account{Member: 2, ID: "b"}}
	must.Do(pay.Sign(n.ID, ledgertest.Signer(1, 0)))
	leaf := instruction.AppendLeaf(nil, pay.AppendBody(nil), instruction.Settled, instruction.Salt{})
	entry := history.Entry{To: history.Mark{Outcomes: 1, Height: 3, Time: n.Header(0, 3).Time}, Leaves: history.HashLeaves([]merkle.Hash{merkle.Leaf(leaf)})}
	head := history.Head{Member: 2}.With(&entry, nil)
	books.State = history.State{Days: books.Leaf.Hash(), Heads: head.Hash(history.Salt{})}

	header := n.Header(chain.Alone(epoch), height)
	header.Contents = chain.Hash{1}
	child := (&chain.Block{Header: header}).Closing(chain.Results{State: books.State.Hash()})
	finality := chain.Finality{Headers: []chain.Header{header, child}, Validation: n.Certify(n.ValidationFor(&header)), Seal: n.Certify(child.Statement(chain.Seal))}
	p.Books.Finality, p.Books.Proof = finality.Append(nil), books.Append(nil)

	page := history.Page{State: books.State, Member: 2, Mark: entry.To, Size: 1, Entries: []history.PageEntry{{Entry: entry, Detail: history.Outcomes, Items: []history.Item{{Leaf: leaf}}}}}
	empty := page
	empty.Before, empty.Entries = page.Through(nil), nil
	p.Pages = []savedPage{{p.Books.Finality, page.Append(nil)}, {p.Books.Finality, empty.Append(nil)}}
	return p
}

func TestARetiredTableVouchesForNoPartOfALaterStatement(t *testing.T) {
	n := chaintest.New(t, []uint64{1}, ledgertest.Found)
	n.RetireKeys(10)
	verifier := must.Get(receipt.NewVerifier(n.Genesis))
	must.Succeed(t, verifier.History().Extend(n.History.Handovers(0, 1)[0]))
	truth := story{100, 5}
	for name, c := range map[string]struct {
		books, page story
		want        error
	}{
		"true parts":      {truth, truth, nil},
		"false books":     {story{999, 5}, truth, errOlderTable},
		"a false outcome": {truth, story{100, 999}, errOlderTable},
	} {
		mixed := truth.toldBy(n, 1, 21)
		mixed.Books, mixed.Pages[0] = c.books.toldBy(n, 0, 7).Books, c.page.toldBy(n, 0, 7).Pages[0]
		if s, err := mixed.draw(verifier, 2, Period{FirstHeight: 15, LastHeight: 20}, false); err != c.want || err == nil && (s.Closing[0].Quantity != 105 || s.Epoch != 1) {
			t.Errorf("with %s by the retired table: %v, %+v", name, err, s)
		}
	}
}
