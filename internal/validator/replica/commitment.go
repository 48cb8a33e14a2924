package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/refindex"
)

// Results.State must let a returning node check the whole ledger, yet hashing
// the whole ledger for every block would cost more than executing it. So it has
// two parts. A running hash covers what each block did, and shows divergence at
// once. And it vouches for the root of a checkpoint, which is taken every
// CheckpointInterval heights and enters half an interval later, leaving time to
// hash and write it in the background. It also covers the block's own record: see record_parts.go.

const (
	// pieceSize is the size of the parts that a checkpoint is fetched and checked in.
	pieceSize = 1 << 20
	// refsPerPiece makes a piece of the ref log no larger.
	refsPerPiece = pieceSize / refindex.EntrySize
	// piecesOfRefsKept keeps a quiet network, whose refs span many checkpoints, from cutting its log into many tiny pieces.
	piecesOfRefsKept = 64
	// maxPieces is a petabyte of them.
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

// checkpointName is zero for no checkpoint.
type checkpointName struct {
	height uint64
	root   chain.Hash
	// holdings is the root of the tree that proves each member's positions.
	holdings chain.Hash
}

// extend moves on by one block. The seed stands for the last running hash, which it covers.
func (c *commitment) extend(seed saltSeed, outcomes, positions chain.Hash, refs []refindex.Entry) {
	c.running = sha256.Sum256(slices.Concat([]byte("tidewater/running"), seed[:], outcomes[:], positions[:]))
	c.refs.extend(refs)
}

// cover has the running hash cover more, if there is any.
func (c *commitment) cover(more []byte) {
	if len(more) > 0 {
		c.running = sha256.Sum256(slices.Concat(more, c.running[:]))
	}
}

// state is in two steps, so that a member's statement can show the holdings' root without the running hash, which is secret.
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

// refLog hashes the ref log in pieces as it grows, so that no checkpoint has to
// read it again. Copies share their memory: only the newest may be extended.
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

// closePiece makes a piece of the open entries, if there are enough.
func (l *refLog) closePiece(least int) {
	if l.openCount() >= max(least, 1) {
		l.pieces, l.open = append(l.pieces, refPiece{l.end(), sha256.Sum256(l.open)}), nil
	}
}

// forget drops the pieces that lie wholly below a number.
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

// checkpointRoot commits to the pieces of a checkpoint's state, which opens with the hashes of its ref log.
// The log's length is repeated here, since it tells a relay how much it has missed before it fetches anything.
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
