package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/refindex"
)

// Results.State must let a returning node check the whole ledger, yet hashing
// the whole ledger for every block would cost more than executing it. So it has
// two parts. A running hash covers what each block did, and shows divergence at
// once. And it vouches for the root of a checkpoint, which is taken every
// CheckpointInterval heights and enters half an interval later, leaving time to
// hash and write it in the background.

const (
	// pieceSize is the size of the parts that a checkpoint is fetched and checked in.
	pieceSize = 1 << 20
	// refsPerPiece makes a piece of the ref log no larger.
	refsPerPiece = pieceSize / refindex.EntrySize
	// maxPieces is a petabyte of them.
	maxPieces = 1 << 30
	// maxListedRefPieces keeps a manifest small however long the ref log grows.
	maxListedRefPieces = 64
)

// A Summary is the two parts of a block's Results.State.
type Summary struct {
	running chain.Hash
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
}

// extend moves on by one block. The seed stands for the last running hash, which it covers.
func (c *commitment) extend(seed saltSeed, outcomes, positions chain.Hash, refs []refindex.Entry) {
	c.running = sha256.Sum256(slices.Concat([]byte("tidewater/running"), seed[:], outcomes[:], positions[:]))
	c.refs.extend(refs)
}

func (s Summary) state() chain.Hash { return sha256.Sum256(s.Append([]byte("tidewater/state"))) }

// Describes reports whether this is a final block's summary.
func (s Summary) Describes(final chain.FinalBlock) bool {
	return s.state() == final.Finality.Results().State
}

// Append appends the summary's encoding.
func (s Summary) Append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(append(out, s.running[:]...), s.vouched.height)
	return append(out, s.vouched.root[:]...)
}

// ReadSummary reads what Summary.Append wrote.
func ReadSummary(r *wire.Reader) Summary {
	return Summary{chain.ReadHash(r), checkpointName{r.Uint64(), chain.ReadHash(r)}}
}

// takenAt returns the checkpoint that was taken at that height, if one was.
func (c *commitment) takenAt(height uint64) *checkpoint {
	if c.next != nil && c.next.height == height {
		return c.next
	}
	return nil
}

// append encodes a commitment at a checkpoint's height, when no piece is open.
func (c *commitment) append(out []byte) []byte {
	out = binary.AppendUvarint(c.Summary.Append(out), uint64(len(c.refs.pieces)))
	for _, piece := range c.refs.pieces {
		out = append(binary.AppendUvarint(out, piece.end), piece.hash[:]...)
	}
	return out
}

func readCommitment(r *wire.Reader) (c commitment) {
	c.Summary = ReadSummary(r)
	for count := r.Count(maxPieces); count > 0 && r.Err() == nil; count-- {
		c.refs.pieces = append(c.refs.pieces, refPiece{r.Uvarint(), chain.ReadHash(r)})
	}
	return c
}

// refLog hashes the ref log in pieces as it grows, so that no checkpoint has to
// read it again. Copies share their pieces: only the newest may be extended.
type refLog struct {
	pieces    []refPiece
	open      hash.Cloner // nil when openCount is 0
	openCount int
}

type refPiece struct {
	end  uint64 // the number of entries in this piece and all before it
	hash chain.Hash
}

// start returns the number of entries before a piece.
func (l *refLog) start(piece int) uint64 {
	if piece == 0 {
		return 0
	}
	return l.pieces[piece-1].end
}

func (l *refLog) extend(entries []refindex.Entry) {
	if l.open != nil {
		l.open, _ = l.open.Clone() // can't fail for SHA-256
	}
	const entriesPerWrite = 128
	buffer := make([]byte, 0, entriesPerWrite*refindex.EntrySize)
	for len(entries) > 0 {
		if l.open == nil {
			l.open = sha256.New().(hash.Cloner)
		}
		count := min(len(entries), entriesPerWrite, refsPerPiece-l.openCount)
		l.open.Write(appendEntries(buffer, entries[:count]))
		entries, l.openCount = entries[count:], l.openCount+count
		if l.openCount == refsPerPiece {
			l.closePiece()
		}
	}
}

func (l *refLog) closePiece() {
	if l.open != nil {
		l.pieces = append(l.pieces, refPiece{l.start(len(l.pieces)) + uint64(l.openCount), chain.Hash(l.open.Sum(nil))})
		l.open, l.openCount = nil, 0
	}
}

// refListing is what a manifest says of the ref log: its length, and the hashes of its
// newest pieces. The others are found at the start of the checkpoint's state.
type refListing struct {
	entries  uint64
	unlisted int
	newest   []chain.Hash
}

func (l *refLog) listing() refListing {
	listing := refListing{entries: l.start(len(l.pieces)), unlisted: max(len(l.pieces)-maxListedRefPieces, 0)}
	for _, piece := range l.pieces[listing.unlisted:] {
		listing.newest = append(listing.newest, piece.hash)
	}
	return listing
}

func (l refListing) append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(out, l.entries)
	return chain.AppendHashes(binary.BigEndian.AppendUint64(out, uint64(l.unlisted)), l.newest)
}

func readRefListing(r *wire.Reader) refListing {
	return refListing{r.Uint64(), int(r.Uint64()), chain.ReadHashes(r, maxListedRefPieces)}
}

func appendEntries(out []byte, entries []refindex.Entry) []byte {
	for _, entry := range entries {
		out = refindex.AppendEntry(out, entry)
	}
	return out
}

// checkpointRoot commits to the pieces of a checkpoint and of its ref log.
func checkpointRoot(statePieces []chain.Hash, refs refListing) chain.Hash {
	return sha256.Sum256(refs.append(chain.AppendHashes([]byte("tidewater/checkpoint"), statePieces)))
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
