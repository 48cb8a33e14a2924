package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Results.State must let a returning node check the whole ledger, yet hashing the whole ledger for every block would
// cost more than executing the block. So Results.State is the hash of a Summary, which has four parts.
//
// The first is a running hash of what each block did, which shows at once if two ledgers diverge. The second is the
// root of a recent checkpoint. A checkpoint is taken about every CheckpointInterval seconds, and its root enters the summary
// half an interval later, which leaves time to hash and write it in the background. The summary is then said to vouch
// for that checkpoint. The third is a hash of the block's outcomes as the store keeps them: see record_parts.go.
// The fourth is the roots over the members' histories and their books of every day: see history.go.

// A Summary is what a block's Results.State is the hash of.
type Summary struct {
	running chain.Hash
	// record is the recordDigest of the block's record.
	record  chain.Hash
	vouched checkpointName
	roots   pastRoots
}

// commitment is a summary, and what it takes to make those of later blocks.
type commitment struct {
	Summary
	past past
	// usedRefs is how many refs the network has ever used.
	usedRefs uint64
	// last is the newest checkpoint that has been taken. next is the same until that is vouched for, and then nil.
	last, next *checkpoint
}

// checkpointName identifies a checkpoint by its height and roots. It is zero for no checkpoint.
type checkpointName struct {
	height uint64
	root   chain.Hash
	// holdings is the root of the tree that proves each member's positions.
	holdings chain.Hash
}

// extend advances the running hash by one block. The previous running hash is not hashed in directly,
// because the seed is made from it.
func (c *commitment) extend(seed saltSeed, outcomes, positions chain.Hash) {
	c.running = sha256.Sum256(slices.Concat([]byte("tidewater/running"), seed[:], outcomes[:], positions[:]))
}

// cover mixes more bytes into the running hash. It does nothing if there are none.
func (c *commitment) cover(more []byte) {
	if len(more) > 0 {
		c.running = sha256.Sum256(slices.Concat(more, c.running[:]))
	}
}

// state returns the block's Results.State.
func (s Summary) state() chain.Hash { return s.parts().Hash() }

// parts returns what a member's proofs show of the state. The whole summary is in it only as a hash, since the running
// hash is secret.
func (s Summary) parts() history.State {
	rest := sha256.Sum256(s.Append([]byte("tidewater/summary")))
	return history.State{Rest: rest, Holdings: s.vouched.holdings, Days: s.roots.days, Heads: s.roots.heads, Clock: s.roots.clock}
}

// Describes reports whether this is a final block's summary.
func (s Summary) Describes(final chain.FinalBlock) bool {
	return s.state() == final.Finality.Results().State
}

// Append appends the summary's encoding.
func (s Summary) Append(out []byte) []byte {
	out = append(append(out, s.running[:]...), s.record[:]...)
	out = binary.BigEndian.AppendUint64(out, s.vouched.height)
	out = append(append(out, s.vouched.root[:]...), s.vouched.holdings[:]...)
	out = append(append(out, s.roots.heads[:]...), s.roots.days[:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, s.roots.clockBefore), s.roots.clock)
}

// ReadSummary reads what Summary.Append wrote.
func ReadSummary(r *wire.Reader) Summary {
	return Summary{chain.ReadHash(r), chain.ReadHash(r), checkpointName{r.Uint64(), chain.ReadHash(r), chain.ReadHash(r)},
		pastRoots{chain.ReadHash(r), chain.ReadHash(r), r.Uint64(), r.Uint64()}}
}

// takenAt returns the checkpoint that was taken at that height, if one was.
func (c *commitment) takenAt(height uint64) *checkpoint {
	if c.next != nil && c.next.height == height {
		return c.next
	}
	return nil
}
