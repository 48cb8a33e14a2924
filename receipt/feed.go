package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Cursor is a place in a member's history: the first outcome whose Number, Height and block Time are at least the
// cursor's. The zero Cursor is the start. After a restart of the network, one whose Restarts doesn't count it is refused
// with ErrGivenUp, unless it is only a Height up to the restart's Common.
type Cursor = history.Cursor

// A Detail says how much a feed shows.
type Detail = history.Detail

const (
	// Keys shows only the keys of the refs that the member has used.
	Keys = history.Keys
	// Outcomes gives each outcome a receipt by history. A whole page then takes one finality proof.
	Outcomes = history.Outcomes
	// Receipts gives each outcome the receipt of its own block, which is shorter, but takes a finality proof for each
	// block. An outcome from before a migration has no such block, and comes as for Outcomes. So does one whose
	// block is older than a restart can vouch for.
	Receipts = history.Receipts
)

// A FeedPage is a verified stretch of a member's history. It has everything from the cursor that it was opened with up
// to Next. Only a Verifier makes one.
type FeedPage struct {
	Member uint64
	// Head is the block that proves the page. AtHead says that the member has no further outcome up to that block.
	Head   *Block
	AtHead bool
	// Next is where to go on from.
	Next     Cursor
	Complete Completeness
	Entries  []FeedEntry
	// Outcomes is empty at the detail Keys.
	Outcomes []FeedOutcome
	// Before is the root over the member's entries before the page's, and After that over these too. Whoever keeps a
	// copy of the history can tell by them that the page continues it.
	Before, After genesis.Hash
	// PreviousHeight is that of the member's last entry before the page's, or 0.
	PreviousHeight uint64

	encoded []byte
	proven  *history.Page
	// start and end are the history's marks before and after the page. days is the root over the books of every day.
	start, end history.Mark
	days       genesis.Hash
}

// Completeness says which outcomes can't come after a page. Times are in Unix milliseconds.
type Completeness struct {
	// Height rules out those of blocks up to and including it, and Time those of blocks dated before it.
	Height, Time uint64
	// Clock rules out those that count as of a time before it: see Receipt.AsOf.
	Clock uint64
}

// A FeedEntry is Count outcomes of one block, numbered from First.
type FeedEntry struct {
	Height, Time, First, Count uint64
	// Keys are those of the refs that the member used in them, at the detail Keys.
	Keys [][16]byte
}

// A FeedOutcome is one outcome in a member's history.
type FeedOutcome struct {
	// Number counts the member's outcomes from 0. It never changes.
	Number uint64
	// Hash is that of the outcome's leaf.
	Hash genesis.Hash
	// Receipt is nil if the node gave only the hash.
	*Receipt
}

// Parts returns what OpenFeed was given, so that the page can be saved and verified again.
func (p *FeedPage) Parts() (finality, page []byte) { return p.Head.finality, p.encoded }

// Follows reports whether the page goes on from an earlier one, so that its Head proves that one too.
func (p *FeedPage) Follows(earlier *FeedPage) bool {
	return p.Before == earlier.After && p.start == earlier.end
}

// Roots returns the root over the member's history up to and including each of the Entries. Two chains have the same
// root there only if the member's whole history up to that block is the same on both.
func (p *FeedPage) Roots() []genesis.Hash {
	roots, through := make([]genesis.Hash, len(p.Entries)), p.proven.Before
	for i := range roots {
		through = through.With(0, p.proven.Entries[i].Hash(), nil)
		roots[i] = through.Root()
	}
	return roots
}

// Proves reports whether the page's Head proves some books too. It can't show that if later books have been taken between the two proofs.
func (p *FeedPage) Proves(books *Books) bool { return p.days == books.days }

// CheckWhole fails unless the page is of this member, and gives none of its outcomes only as a hash.
func (p *FeedPage) CheckWhole(member uint64) error {
	if p.Member != member {
		return errors.New("page: the history is another member's")
	} else if slices.ContainsFunc(p.Outcomes, func(o FeedOutcome) bool { return o.Receipt == nil }) {
		return errors.New("page: an outcome is withheld")
	}
	return nil
}

// OpenFeed verifies a page of a feed: that it is true, leaves out nothing from the cursor on, and has the detail that
// was asked for. The caller must check its Member, as CheckWhole does. The result refers to page, which must not change.
func (v *Verifier) OpenFeed(finality, page []byte, from Cursor, detail Detail) (*FeedPage, error) {
	restarts := len(v.history.Cuts()) // One that comes during the call may give the head up.
	head, err := v.VerifyBlock(finality)
	if err := cmp.Or(err, CheckCursor(v.history, from)); err != nil {
		return nil, err
	}
	proven, err := head.openPage(page)
	if err != nil {
		return nil, err
	}
	if !from.HasPassed(proven.Start()) || len(proven.Entries) > 0 && from.HasPassed(proven.Entries[0].To) {
		return nil, errors.New("page: it does not start at the cursor")
	}
	opened := &FeedPage{Member: proven.Member, Head: head, AtHead: proven.End() == proven.Size, Next: from, PreviousHeight: proven.Start().Height,
		Before: proven.Before.Root(), After: proven.Through(nil).Root(), encoded: page, proven: proven.Page, start: proven.Start(), end: proven.Start(), days: proven.State.Days}
	opened.Next.Number, opened.Next.Restarts = max(from.Number, proven.Start().Outcomes), restarts
	for i := range proven.Entries {
		entry := &proven.Entries[i]
		opened.end = entry.To
		opened.Next.Number, opened.Complete = entry.To.Outcomes, Completeness{entry.To.Height - 1, entry.To.Time, entry.Clock}
		if entry.Detail != detail && (entry.Detail != Outcomes || detail != Receipts) {
			return nil, errors.New("page: an entry lacks the detail that was asked for")
		}
		opened.Entries = append(opened.Entries, FeedEntry{entry.To.Height, entry.To.Time, entry.From.Outcomes, entry.Count(), entry.UsedKeys})
		if opened.Outcomes, err = v.appendOutcomes(opened.Outcomes, proven, i, from.Number); err != nil {
			return nil, err
		}
	}
	if opened.AtHead {
		opened.Complete = Completeness{head.Height, head.Time, proven.State.Clock}
	}
	return opened, nil
}

// appendOutcomes appends those outcomes of a page's entry whose numbers are at least from.
func (v *Verifier) appendOutcomes(outcomes []FeedOutcome, page *provenPage, index int, from uint64) (_ []FeedOutcome, err error) {
	entry, block, hasOwnProof := &page.Entries[index], page.blockOf(index), false
	if entry.Detail == Receipts {
		own, err := v.VerifyBlock(entry.Finality)
		if err != nil {
			return nil, err
		}
		if own.Height != entry.To.Height || own.Time != entry.To.Time {
			return nil, errors.New("page: an entry has the proof of another block")
		}
		if own.unlistedIn == nil {
			block, hasOwnProof = own, true
		}
	}
	for i, item := range entry.Items {
		outcome := FeedOutcome{Number: entry.From.Outcomes + uint64(i), Hash: item.Hash}
		switch {
		case outcome.Number < from:
			continue
		case len(item.Leaf) == 0:
		case hasOwnProof:
			outcome.Receipt, err = block.Open(item.Path.Append(wire.AppendBytes(nil, item.Leaf)))
		default:
			outcome.Receipt, err = page.receipt(block, index, i)
		}
		if err != nil {
			return nil, err
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

// A provenPage is a page that is under the state hash of a final block, its head.
type provenPage struct {
	*history.Page
	head      *Block
	narrowing func() func(entry, item int) *history.Page
}

func (b *Block) openPage(encoded []byte) (*provenPage, error) {
	r := wire.NewReader(encoded)
	page := history.ReadPage(r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("page: %w", err)
	}
	if !page.LeadsTo(b.state) {
		return nil, errors.New("page: it is not of the history that the chain has for this member")
	}
	isLater := func(e history.PageEntry) bool {
		return b.precedes(max(e.From.Height, e.To.Height), max(e.From.Time, e.To.Time, e.Clock))
	}
	if b.precedes(page.Mark.Height, max(page.Mark.Time, page.State.Clock)) || slices.ContainsFunc(page.Entries, isLater) {
		return nil, errors.New("page: it is dated after the block that proves it")
	}
	return &provenPage{page, b, sync.OnceValue(page.Narrowing)}, nil
}

// blockOf returns what the page proves of an entry's block.
func (p *provenPage) blockOf(entry int) *Block {
	e := &p.Entries[entry]
	return &Block{ChainID: p.head.ChainID, Height: e.To.Height, Time: e.To.Time, Electorate: p.head.Electorate, finality: p.head.finality, unlistedIn: p.head.unlistedIn, calendar: p.head.calendar}
}

// receipt returns the receipt by history of one outcome. Its inclusion takes kilobytes, and few are ever saved, so that
// is made only when it is asked for.
func (p *provenPage) receipt(block *Block, entry, item int) (*Receipt, error) {
	r, err := block.receiptOf(p.Entries[entry].Items[item].Leaf)
	if err == nil {
		r.inHistory = placeInPage{p, entry, item}
	}
	return r, err
}

type placeInPage struct {
	page        *provenPage
	entry, item int
}

// byHistory opens an inclusion by history. An ordinary inclusion opens with its leaf's length, which is never 0.
const byHistory = 0

func (at placeInPage) inclusion() []byte {
	return at.page.narrowing()(at.entry, at.item).Append([]byte{byHistory})
}

// openByHistory verifies a page that shows a single outcome.
func (b *Block) openByHistory(encoded []byte) (*Receipt, error) {
	page, err := b.openPage(encoded)
	if err != nil {
		return nil, fmt.Errorf("inclusion: %w", err)
	}
	item, single := soleOutcome(page.Page)
	if !single {
		return nil, errors.New("inclusion: its page must show exactly one outcome")
	}
	return page.receipt(page.blockOf(0), 0, item)
}

func soleOutcome(page *history.Page) (index int, single bool) {
	if len(page.Entries) != 1 || page.Entries[0].Detail != Outcomes {
		return 0, false
	}
	shown := 0
	for i, item := range page.Entries[0].Items {
		if len(item.Leaf) > 0 {
			index, shown = i, shown+1
		}
	}
	return index, shown == 1
}

// IsByHistory reports whether a later block proves the receipt, through a member's history. Its Height and Time are
// still those of its own block. Its Electorate is the later block's, and it has no Iteration or BlockHash.
func (r *Receipt) IsByHistory() bool { return r.inHistory.page != nil }
