package bucket

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// A packer makes one volume, a block at a time.
type packer struct {
	*Bucket
	limits        Limits
	number, after uint64
	ending
	draft   *vault.Draft
	members *histories.Packer
	refs    []refEntry
	size    int
	// newest is the last block, unless that is from before a migration.
	newest  store.WholeBlock
	encoded []byte
}

func (b *Bucket) newPacker(limits Limits, number uint64, after ending) *packer {
	return &packer{Bucket: b, limits: limits, number: number, after: after.height, ending: after,
		draft: b.vault.Draft(shard{0, number}.name()), members: histories.NewPacker(after.height, after.heads)}
}

func (p *packer) isFull() bool {
	return p.height-p.after >= p.limits.Heights || p.size >= p.limits.Bytes || p.height > p.after && p.height == p.network.Origin.Height
}

// isNextInherited reports whether the next height is from before a migration, and so has no block.
func (p *packer) isNextInherited() bool { return p.height < p.network.Origin.Height }

// addBlock takes the next block, which must be sound and signed.
func (p *packer) addBlock(block store.WholeBlock) error {
	if !p.isBefore(p.network, block.Final) {
		return fmt.Errorf("%w: height %d does not follow the one before it", errOtherChain, block.Final.Height)
	}
	contents, err := replica.ContentsOf(block)
	if err != nil {
		return err
	}
	if contents.Count > 0 {
		p.secret = replica.HeadsSecret(block)
	}
	results := block.Final.Finality.Results()
	p.newest, p.block, p.state, p.outcomes = block, block.Final.Hash(), results.State, results.Outcomes
	p.encoded, p.size = block.Append(p.encoded[:0]), p.size+block.Held() // The proof doesn't count, since archives have different ones.
	proof := len(block.Final.Append(nil))
	p.add(p.encoded[:proof], p.encoded[proof:], contents)
	return nil
}

func (p *packer) add(final, rest []byte, contents replica.Contents) {
	p.draft.Add(final)
	p.draft.Add(rest)
	p.height, p.size = p.height+1, p.size+p.members.Add(contents.Block, contents.Seed, contents.AppendLeaf)
	p.refs = slices.Grow(p.refs, len(contents.Refs))
	for _, ref := range contents.Refs {
		p.refs = append(p.refs, p.prints.entryOf(ref))
	}
}

// finish returns the volume, in memory, and its ending. The packer can't be used again.
func (p *packer) finish() (*volume, ending, error) {
	if p.heads = p.members.Heads(); p.newest.Final.Block != nil && !p.isAfter(p.network, p.newest) {
		return nil, ending{}, fmt.Errorf("the members' heads that the bucket has for height %d don't lead to the chain's", p.after)
	}
	p.draft.Add(p.ending.append(nil))
	label := appendVarints(nil, p.after, p.height, uint64(len(p.heads)))
	for member := range p.heads {
		at := histories.PositionIn(p.heads, member)
		label = appendVarints(label, at.Outcomes, at.Height, at.Time, at.Entries)
		entries, leaves := p.members.Take(member)
		p.draft.Add(entries)
		p.draft.Add(leaves)
	}
	shard{0, p.number}.addPages(p.draft, p.refs)
	made, err := readVolume(p.number, p.draft.Finish(label), nil)
	return made, p.ending, err
}

func appendVarints(out []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		out = binary.AppendUvarint(out, number)
	}
	return out
}
