package receipt

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A SharedProof ties many outcomes to their block, for about two hashes each if they lie together. The API's message of
// that name has the same fields.
type SharedProof struct {
	// Count is how many leaves the block has. Places are those of the outcomes among them, and never fall.
	Count  uint32
	Places []uint32
	// Leaves has each outcome's leaf after its length. Hashes are the others that lead to the root.
	Leaves, Hashes []byte
}

// Proven are the outcomes of a SharedProof that has been verified.
type Proven struct {
	block *Block
	tree  *merkle.Partial
	// leaves are without repeats, and leafOf has each outcome's place among them.
	leaves [][]byte
	leafOf []int32
}

// OpenShared verifies that all of a proof's outcomes belong to this block. The result refers to the proof's leaves, so
// the caller must not change them.
func (b *Block) OpenShared(proof SharedProof) (*Proven, error) {
	count := len(proof.Places)
	p := &Proven{block: b, leaves: make([][]byte, 0, count), leafOf: make([]int32, count)}
	places, hashes, r := make([]int, 0, count), make([]merkle.Hash, 0, count), wire.NewReader(proof.Leaves)
	for i, place := range proof.Places {
		if leaf := r.Bytes(instruction.MaxLeafSize); i == 0 || place != proof.Places[i-1] {
			p.leaves, places, hashes = append(p.leaves, leaf), append(places, int(place)), append(hashes, merkle.Leaf(leaf))
		} else if !bytes.Equal(leaf, p.leaves[len(p.leaves)-1]) {
			r.Fail("two leaves have one place")
		}
		p.leafOf[i] = int32(len(p.leaves) - 1)
	}
	if err := errors.Join(r.Finish(), p.climb(proof.Count, places, hashes, proof.Hashes)); err != nil {
		return nil, fmt.Errorf("shared proof: %w", err)
	}
	return p, nil
}

// climb checks that the hashes of the leaves, with the others, lead to the block's root.
func (p *Proven) climb(count uint32, places []int, hashes []merkle.Hash, encodedOthers []byte) (err error) {
	others, r := make([]merkle.Hash, len(encodedOthers)/len(merkle.Hash{})), wire.NewReader(encodedOthers)
	for i := range others {
		r.Fill(others[i][:])
	}
	p.tree, err = merkle.NewPartial(int(count), places, hashes, others)
	if err = errors.Join(r.Finish(), err); err == nil && p.tree.Root() != p.block.outcomes {
		return errors.New("the block does not hold these instructions with these outcomes")
	}
	return err
}

// Receipt returns the receipt of the i-th outcome. It stands alone, and shows nothing of the others. Its own path is
// only put together when it is asked for, so until it is dropped it keeps the whole proof in memory.
func (p *Proven) Receipt(i int) (*Receipt, error) { return p.receiptOf(int(p.leafOf[i])) }

func (p *Proven) receiptOf(leaf int) (*Receipt, error) {
	at := placeInProof{p, leaf}
	r, err := p.block.receiptOf(p.leaves[at.leaf])
	if err == nil {
		r.Order, r.inProof = orderOf(p.tree.Turns(at.leaf)), at
	}
	return r, err
}

type placeInProof struct {
	proof *Proven
	leaf  int
}

func (at placeInProof) inclusion() []byte {
	return at.proof.tree.PathOf(at.leaf).Append(wire.AppendBytes(nil, at.proof.leaves[at.leaf]))
}
