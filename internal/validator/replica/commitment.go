package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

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

// commitment is what Results.State is made from, as of one block.
type commitment struct {
	running chain.Hash
	vouched checkpointName
	refs    refLog
	// next is the checkpoint that has been taken but is not yet vouched for.
	next *job
	// expectedSize is that of the last checkpoint. It only sets the pace of the next.
	expectedSize int64
}

// checkpointName is zero for no checkpoint.
type checkpointName struct {
	height uint64
	root   chain.Hash
}

func (c *commitment) extend(summary Summary, refs []refindex.Entry) {
	c.running = summary.after(c.running)
	c.refs.extend(refs)
}

func (c *commitment) state() chain.Hash {
	return sha256.Sum256(c.appendSummary([]byte("tidewater/state")))
}

func (c *commitment) appendSummary(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(append(out, c.running[:]...), c.vouched.height)
	return append(out, c.vouched.root[:]...)
}

// jobAt returns the job that began at that height, if there is one.
func (c *commitment) jobAt(height uint64) *job {
	if c.next != nil && c.next.height == height {
		return c.next
	}
	return nil
}

// append encodes a commitment at a checkpoint's height, when no piece is open.
func (c *commitment) append(out []byte) []byte {
	out = binary.AppendUvarint(c.appendSummary(out), uint64(len(c.refs.pieces)))
	for _, piece := range c.refs.pieces {
		out = append(binary.AppendUvarint(out, piece.end), piece.hash[:]...)
	}
	return out
}

func readCommitment(r *wire.Reader) (c commitment) {
	c.running, c.vouched = chain.ReadHash(r), checkpointName{r.Uint64(), chain.ReadHash(r)}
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
		if entries, l.openCount = entries[count:], l.openCount+count; l.openCount == refsPerPiece {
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

// refListing is what a manifest says of the ref log: the hashes of its newest
// pieces. The others are found at the start of the checkpoint's state.
type refListing struct {
	unlisted int
	newest   []chain.Hash
}

func (l *refLog) listing() refListing {
	listing := refListing{unlisted: max(len(l.pieces)-maxListedRefPieces, 0)}
	for _, piece := range l.pieces[listing.unlisted:] {
		listing.newest = append(listing.newest, piece.hash)
	}
	return listing
}

func (l refListing) append(out []byte) []byte {
	return chain.AppendHashes(binary.BigEndian.AppendUint64(out, uint64(l.unlisted)), l.newest)
}

func readRefListing(r *wire.Reader) refListing {
	return refListing{int(r.Uint64()), chain.ReadHashes(r, maxListedRefPieces)}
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
		if rest, p.size = rest[taken:], p.size+int64(taken); p.size%pieceSize == 0 {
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
