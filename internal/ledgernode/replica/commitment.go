package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
)

// Results.State must let a returning node check the whole ledger, yet hashing the whole ledger for every block would
// cost more than executing the block. So Results.State is the hash of a Summary, which has three parts.
//
// The first is a running hash of what each block did, which shows at once if two ledgers diverge. The second is the
// root of a recent checkpoint. A checkpoint is taken every CheckpointInterval heights, and its root enters the summary
// half an interval later, which leaves time to hash and write it in the background. The summary is then said to vouch
// for that checkpoint. The third is a hash of the block's outcomes as the store keeps them: see record_parts.go.

const (
	// pieceSize is the size of the parts that a checkpoint is fetched and checked in.
	pieceSize = 1 << 20
	// refsPerPiece is how many entries of the ref log fit in pieceSize bytes.
	refsPerPiece = pieceSize / refindex.EntrySize
	// piecesOfRefsKept sets the smallest piece of the ref log that a checkpoint cuts off: 1/64 of the parameter
	// RefsKept. Without it a quiet network, whose remembered refs span many checkpoints, would cut its log into many
	// tiny pieces.
	piecesOfRefsKept = 64
	// maxPieces bounds a list of pieces that is being decoded. So many pieces would be a petabyte.
	maxPieces = 1 << 30
)

// A Summary is what a block's Results.State is the hash of.
type Summary struct {
	running chain.Hash
	// record is the recordDigest of the block's record.
	record  chain.Hash
	vouched checkpointName
}

// commitment is a summary, and what it takes to make those of later blocks.
type commitment struct {
	Summary
	refs refLog
	// next is the checkpoint that has been taken but is not yet vouched for.
	next *checkpoint
}

// checkpointName identifies a checkpoint by its height and roots. It is zero for no checkpoint.
type checkpointName struct {
	height uint64
	root   chain.Hash
	// holdings is the root of the tree that proves each member's positions.
	holdings chain.Hash
}

// extend advances the running hash and the ref log by one block. The previous running hash is not hashed in directly,
// because the seed is made from it.
func (c *commitment) extend(seed saltSeed, outcomes, positions chain.Hash, refs []refindex.Entry) {
	c.running = sha256.Sum256(slices.Concat([]byte("tidewater/running"), seed[:], outcomes[:], positions[:]))
	c.refs.extend(refs)
}

// cover mixes more bytes into the running hash. It does nothing if there are none.
func (c *commitment) cover(more []byte) {
	if len(more) > 0 {
		c.running = sha256.Sum256(slices.Concat(more, c.running[:]))
	}
}

// state returns the block's Results.State. It hashes in two steps, first the whole summary and then that hash with the
// root of the holdings. So the proof of a member's account statement can show the root of the holdings without
// revealing the running hash, which is secret.
func (s Summary) state() chain.Hash { return portfolio.State(s.rest(), s.vouched.holdings) }

func (s Summary) rest() chain.Hash { return sha256.Sum256(s.Append([]byte("tidewater/summary"))) }

// Describes reports whether this is a final block's summary.
func (s Summary) Describes(final chain.FinalBlock) bool {
	return s.state() == final.Finality.Results().State
}

// Append appends the summary's encoding.
func (s Summary) Append(out []byte) []byte {
	out = append(append(out, s.running[:]...), s.record[:]...)
	out = binary.BigEndian.AppendUint64(out, s.vouched.height)
	return append(append(out, s.vouched.root[:]...), s.vouched.holdings[:]...)
}

// ReadSummary reads what Summary.Append wrote.
func ReadSummary(r *wire.Reader) Summary {
	return Summary{chain.ReadHash(r), chain.ReadHash(r), checkpointName{r.Uint64(), chain.ReadHash(r), chain.ReadHash(r)}}
}

// takenAt returns the checkpoint that was taken at that height, if one was.
func (c *commitment) takenAt(height uint64) *checkpoint {
	if c.next != nil && c.next.height == height {
		return c.next
	}
	return nil
}

func (c *commitment) append(out []byte) []byte {
	out = binary.AppendUvarint(c.Summary.Append(out), c.refs.first)
	out = binary.AppendUvarint(out, uint64(len(c.refs.pieces)))
	for _, piece := range c.refs.pieces {
		out = append(binary.AppendUvarint(out, piece.end), piece.hash[:]...)
	}
	return wire.AppendBytes(out, c.refs.open)
}

func readCommitment(r *wire.Reader) (c commitment) {
	c.Summary, c.refs.first = ReadSummary(r), r.Uvarint()
	for count := r.Count(maxPieces); count > 0 && r.Err() == nil; count-- {
		c.refs.pieces = append(c.refs.pieces, refPiece{r.Uvarint(), chain.ReadHash(r)})
	}
	c.refs.open = slices.Clone(r.Bytes(pieceSize))
	return c
}

// refLog hashes the ref log in pieces as it grows, so that no checkpoint has to read the log again. Copies of a refLog
// share their memory, so only the newest copy may be extended.
type refLog struct {
	first  uint64 // the number of entries that are forgotten, and so in no piece
	pieces []refPiece
	open   []byte // the entries after the last piece
}

type refPiece struct {
	end  uint64 // the number of entries in this piece and all before it
	hash chain.Hash
}

// start returns the number of entries before a piece.
func (l *refLog) start(piece int) uint64 {
	if piece == 0 {
		return l.first
	}
	return l.pieces[piece-1].end
}

func (l *refLog) openCount() int { return len(l.open) / refindex.EntrySize }

func (l *refLog) end() uint64 { return l.start(len(l.pieces)) + uint64(l.openCount()) }

func (l *refLog) extend(entries []refindex.Entry) {
	for len(entries) > 0 {
		count := min(len(entries), refsPerPiece-l.openCount())
		l.open, entries = appendEntries(slices.Grow(l.open, pieceSize-len(l.open)), entries[:count]), entries[count:]
		l.closePiece(refsPerPiece)
	}
}

// closePiece makes a new piece of the entries after the last piece, unless they are fewer than least.
func (l *refLog) closePiece(least int) {
	if l.openCount() >= max(least, 1) {
		l.pieces, l.open = append(l.pieces, refPiece{l.end(), sha256.Sum256(l.open)}), nil
	}
}

// forget drops the pieces whose entries are all numbered below before.
func (l *refLog) forget(before uint64) {
	for len(l.pieces) > 0 && l.pieces[0].end <= before {
		l.first, l.pieces = l.pieces[0].end, l.pieces[1:]
	}
}

func appendEntries(out []byte, entries []refindex.Entry) []byte {
	for _, entry := range entries {
		out = refindex.AppendEntry(out, entry)
	}
	return out
}

// checkpointRoot hashes the list of the pieces of a checkpoint's state, and the length of its ref log. That covers the
// ref log's contents too, since the state opens with the hashes of the log's pieces. The length is in the state as
// well. It is repeated here so that a relay can tell how much it has missed before it fetches any piece.
func checkpointRoot(statePieces []chain.Hash, refs uint64) chain.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint64(chain.AppendHashes([]byte("tidewater/checkpoint"), statePieces), refs))
}

// pieceHasher hashes a stream in pieces.
type pieceHasher struct {
	hashes []chain.Hash
	open   hash.Hash
	size   int64
}

func newPieceHasher() *pieceHasher { return &pieceHasher{open: sha256.New()} }

func (p *pieceHasher) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		taken := min(len(rest), pieceSize-int(p.size%pieceSize))
		p.open.Write(rest[:taken])
		rest, p.size = rest[taken:], p.size+int64(taken)
		if p.size%pieceSize == 0 {
			p.hashes = append(p.hashes, chain.Hash(p.open.Sum(nil)))
			p.open.Reset()
		}
	}
	return len(data), nil
}

func (p *pieceHasher) pieces() []chain.Hash {
	if p.size%pieceSize == 0 {
		return p.hashes
	}
	return append(p.hashes, chain.Hash(p.open.Sum(nil)))
}
