package bucket

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// A volume is one object. Its label has its span of heights, and where each member's history stood at its end, so a
// search by height or by member reads only labels. Its frames are, in order:
//
//	for each height, its block with the proof, and then its record and signed batches; these are empty before a migration
//	the ending
//	for each member, its entries, and then their outcomes
//	the pages of its refs
type volume struct {
	*vault.Object
	number, after, last uint64
	positions           []histories.Position
}

// volumeHeadGuess is enough for the head of a volume of 4,096 heights and 180 members.
const volumeHeadGuess = 20 << 10

func readVolume(number uint64, object *vault.Object, err error) (*volume, error) {
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(object.Label)
	v := &volume{Object: object, number: number, after: r.Uvarint(), last: r.Uvarint()}
	for range r.Count(r.Remaining()) {
		v.positions = append(v.positions, histories.Position{Mark: history.Mark{Outcomes: r.Uvarint(), Height: r.Uvarint(), Time: r.Uvarint()}, Entries: r.Uvarint()})
	}
	if r.Finish() != nil || v.last <= v.after || v.last-v.after > math.MaxInt32/4 || v.Len() != v.firstRefsFrame()+pagesPerShard {
		return nil, falseIn(object.Name(), errors.New("its label is malformed"))
	}
	return v, nil
}

func (b *Bucket) openVolume(number uint64) (*volume, error) {
	object, err := b.vault.Open(shard{0, number}.name(), volumeHeadGuess)
	return readVolume(number, object, err)
}

func (b *Bucket) fetchVolume(number uint64) (*volume, error) {
	object, err := b.vault.Fetch(shard{0, number}.name())
	return readVolume(number, object, err)
}

func (v *volume) endingFrame() int             { return v.blockFrame(v.last + 1) }
func (v *volume) blockFrame(height uint64) int { return 2 * int(height-v.after-1) }
func (v *volume) memberFrame(member int) int   { return v.endingFrame() + 1 + 2*member }
func (v *volume) firstRefsFrame() int          { return v.memberFrame(len(v.positions)) }

// position is zero for a member that was admitted later.
func (v *volume) position(member int) histories.Position {
	if member >= len(v.positions) {
		return histories.Position{}
	}
	return v.positions[member]
}

// block returns a block that has been checked against the chain.
func (v *volume) block(network *chain.Network, height uint64) (store.WholeBlock, error) {
	frames, err := v.framesOf(height, 2)
	if err != nil {
		return store.WholeBlock{}, err
	}
	block, err := store.DecodeWholeBlock(slices.Concat(frames...))
	if err == nil {
		err = replica.CheckWhole(network, height, block)
	}
	return block, v.blame(err)
}

// final is block without the contents.
func (v *volume) final(network *chain.Network, height uint64) (chain.FinalBlock, error) {
	frames, err := v.framesOf(height, 1)
	if err != nil {
		return chain.FinalBlock{}, err
	}
	r := wire.NewReader(frames[0])
	final := chain.ReadFinalBlock(r)
	if r.Finish() != nil || final.Height != height {
		return final, v.blame(fmt.Errorf("it has no block at height %d", height))
	}
	return final, v.blame(final.Verify(network))
}

func (v *volume) framesOf(height uint64, count int) ([][]byte, error) {
	if height <= v.after || height > v.last {
		return nil, v.blame(fmt.Errorf("it lacks height %d", height))
	}
	return v.Frames(v.blockFrame(height), count)
}

// blame takes the error from a check of the volume's contents.
func (v *volume) blame(err error) error {
	if err == nil || errors.Is(err, chain.ErrUnknownElectorate) { // That only says that this node is behind.
		return err
	} else if errors.Is(err, chain.ErrGivenUp) {
		return fmt.Errorf("%s is %w, until an archive has the blocks to replace it: %w", v.Name(), vault.ErrDamaged, err)
	}
	return falseIn(v.Name(), err)
}

// An ending is all that the next volume needs of those before it.
type ending struct {
	height uint64
	heads  history.Heads
	// secret salts the heads. block and results are of the block at that height, once that is past the chain's origin.
	secret, block, state, outcomes chain.Hash
}

func (b *Bucket) firstEnding() ending {
	return ending{heads: histories.Founders(b.network.Genesis), secret: b.network.Genesis.Opening, block: b.network.Origin.Hash()}
}

func (e ending) append(out []byte) []byte {
	return e.heads.Append(binary.AppendUvarint(append(out, slices.Concat(e.secret[:], e.block[:], e.state[:], e.outcomes[:])...), e.height))
}

func decodeEnding(data []byte) (ending, error) {
	r := wire.NewReader(data)
	e := ending{secret: chain.ReadHash(r), block: chain.ReadHash(r), state: chain.ReadHash(r), outcomes: chain.ReadHash(r), height: r.Uvarint(), heads: history.ReadHeads(r)}
	return e, r.Finish()
}

// isAfter reports whether the ending is that of a block. A migrated chain's heads have a secret of their own until its
// first outcome, so until then they are checked only by the volumes that follow.
func (e ending) isAfter(network *chain.Network, block store.WholeBlock) bool {
	results, unsalted := block.Final.Finality.Results(), network.Genesis.Predecessor != nil && e.secret == network.Genesis.Opening
	return e.height == block.Final.Height && e.block == block.Final.Hash() && e.state == results.State && e.outcomes == results.Outcomes &&
		(unsalted || replica.AreHeadsAfter(block, e.heads, e.secret))
}

// isBefore reports whether a block is the next of the same chain.
func (e ending) isBefore(network *chain.Network, next chain.FinalBlock) bool {
	return next.Parent == e.block && (e.height == network.Origin.Height || next.Results.State == e.state && next.Results.Outcomes == e.outcomes)
}

// ending returns a volume's ending, checked against its last block.
func (v *volume) ending(network *chain.Network) (ending, error) {
	frame, err := v.Frame(v.endingFrame())
	if err != nil {
		return ending{}, err
	}
	e, err := decodeEnding(frame)
	if err != nil || e.height != v.last {
		return e, falseIn(v.Name(), errors.New("its ending is malformed"))
	} else if v.last <= network.Origin.Height {
		return e, nil
	}
	block, err := v.block(network, v.last)
	if err == nil && !e.isAfter(network, block) {
		err = falseIn(v.Name(), errors.New("its ending is not its last block's"))
	}
	return e, err
}

// errOtherChain stops an archive from writing, since either it or the bucket is on the losing side of a fork.
var errOtherChain = errors.New("the bucket's blocks and this node's are not one chain")

// compare returns vault.ErrDamaged unless a stored volume has what one that was just made has. Each block's proof may
// have other signers.
func (v *volume) compare(network *chain.Network, stored *volume) error {
	if stored.after != v.after {
		return falseIn(v.Name(), errors.New("it has other heights"))
	}
	for index := range min(v.Len(), stored.Len()) {
		own, ownErr := v.Frame(index)
		theirs, err := stored.Frame(index)
		height := v.after + uint64(index/2) + 1
		switch {
		case ownErr != nil || err != nil:
			return errors.Join(ownErr, err)
		case bytes.Equal(own, theirs):
		case index%2 == 1 || height > v.last || height <= network.Origin.Height:
			return falseIn(v.Name(), errors.New("it is not what its blocks make"))
		default:
			if err := stored.checkSame(network, height, chain.ReadFinalBlock(wire.NewReader(own))); err != nil {
				return err
			}
		}
	}
	if !bytes.Equal(v.Label, stored.Label) {
		return falseIn(v.Name(), errors.New("its label is not what its blocks make"))
	}
	return nil
}

func (v *volume) checkSame(network *chain.Network, height uint64, own chain.FinalBlock) error {
	final, err := v.final(network, height)
	if err == nil && (final.Header != own.Header || final.Finality.Results() != own.Finality.Results()) {
		return fmt.Errorf("%w: they differ at height %d", errOtherChain, height)
	}
	return err
}
