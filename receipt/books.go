package receipt

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Books are all of a member's positions and open instructions after one block. The chain takes them once a day, and a
// statement goes on from there through the feed. Only a Verifier makes them.
type Books struct {
	Member, Height uint64
	// Time is the block's own, in Unix milliseconds.
	Time uint64
	// Outcomes is how many the member had had, and so the number of the next.
	Outcomes  uint64
	Positions []Position
	// Head is the later block that proves them.
	Head *Block

	proof, contents []byte
	// days is the root over the books of every day.
	days genesis.Hash
}

// An OpenInstruction has had a step, and no ending.
type OpenInstruction struct {
	Instruction instruction.Instruction
	// Step is why it is open.
	Step     instruction.Outcome
	Progress instruction.Progress
	// SellersAmount is what settles, if this is a buyer's side that was matched with another amount. Otherwise it is 0.
	SellersAmount uint64
}

// TakeSellersAmount sets SellersAmount, if the leaf just before this one is its seller's side. In books and in a history, a
// matched trade's two leaves follow each other. Step may be an ending too.
func (o *OpenInstruction) TakeSellersAmount(before *OpenInstruction) {
	buyer, seller := &o.Instruction, &before.Instruction
	isMatched := !o.Step.Ended() || o.Progress.Total.Quantity > 0
	// Any other step is of a matched trade.
	//exhaustive:ignore
	switch o.Step {
	case instruction.Unmatched, instruction.AwaitingApproval, instruction.AwaitingTurn:
		isMatched = false
	case instruction.ShortOfCash, instruction.ShortOfSecurities:
		isMatched = true
	}
	if isMatched && before.Step == o.Step && buyer.Kind == instruction.Receive && seller.Kind == instruction.Deliver &&
		seller.From == buyer.From && seller.To == buyer.To && seller.Amount != buyer.Amount {
		o.SellersAmount = seller.Amount
	}
}

// Parts returns what the books were verified from.
func (b *Books) Parts() (finality, proof, contents []byte) {
	return b.Head.finality, b.proof, b.contents
}

// A BooksProof is the verified proof of books whose contents have yet to be read.
type BooksProof struct {
	// Size is the length of the contents. So a caller never keeps more of a node's answer than can be true.
	Size uint64
	// Head is the block that proves them.
	Head *Block

	leaf    history.BooksLeaf
	encoded []byte
	days    genesis.Hash
}

// VerifyBooks checks the proof of a member's books.
func (v *Verifier) VerifyBooks(finality, proof []byte) (*BooksProof, error) {
	r := wire.NewReader(proof)
	read := history.ReadBooksProof(r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("books: %w", err)
	}
	head, err := v.VerifyBlock(finality)
	if err != nil {
		return nil, err
	}
	if !read.LeadsTo(head.state) {
		return nil, errors.New("books: the chain has no such books")
	}
	// The opening books count as before any time, so theirs says nothing.
	if read.Leaf.Height > 0 && head.precedes(read.Leaf.Height, read.Leaf.Time) {
		return nil, errors.New("books: they are dated after the block that proves them")
	}
	return &BooksProof{read.Leaf.Size, head, read.Leaf, proof, read.State.Days}, nil
}

// Open checks the contents, and returns the books. The caller must check their Member.
func (p *BooksProof) Open(contents []byte) (*Books, error) {
	if sha256.Sum256(contents) != p.leaf.Contents {
		return nil, errors.New("books: they are not exactly those that the chain has for this member")
	}
	r := wire.NewReader(contents)
	positions, err := decodeList(r.Bytes(len(contents)))
	books := &Books{p.leaf.Member, p.leaf.Height, p.leaf.Time, p.leaf.Outcomes, positions, p.Head, p.encoded, contents, p.days}
	if err == nil {
		err = books.eachOpen(func(*OpenInstruction) bool { return true })
	}
	if err != nil {
		return nil, fmt.Errorf("books: %w", err)
	}
	return books, nil
}

// OpenInstructions yields the member's own side of a matched trade, and not the other. Each is decoded as it is asked for,
// since a million of them would take a gigabyte.
func (b *Books) OpenInstructions() iter.Seq[OpenInstruction] {
	return func(yield func(OpenInstruction) bool) {
		_ = b.eachOpen(func(open *OpenInstruction) bool { return yield(*open) }) // BooksProof.Open has decoded them all.
	}
}

func (b *Books) eachOpen(yield func(*OpenInstruction) bool) (err error) {
	r := wire.NewReader(b.contents)
	r.Bytes(len(b.contents)) // the positions
	var before, open OpenInstruction
	for r.Remaining() > 0 {
		before, open = open, OpenInstruction{}
		if open.Instruction, open.Step, open.Progress, err = instruction.DecodeLeaf(r.Bytes(instruction.MaxLeafSize)); err != nil {
			break
		}
		open.TakeSellersAmount(&before)
		// Another member's side of a matched trade is there only for its amount.
		if in := &open.Instruction; (in.Kind != instruction.Deliver || in.Sender() == b.Member || open.Step == instruction.Unmatched) && !yield(&open) {
			return nil
		}
	}
	return errors.Join(err, r.Finish())
}
