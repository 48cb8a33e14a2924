package catchup

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

type kind byte

// Each request gets one reply, with its id.
const (
	// askHoldings asks what the peer can serve. Its answer has only the holdings, which every other answer carries too.
	// An archive marks it as patient, and gives the lowest height that it needs of that peer, if any: see archives.
	// Its count is 1 if it lacks some file.
	askHoldings kind = iota + 1
	// askBlocks is answered with up to count final blocks and their summaries, from height on. Its index may ask for a heightRange too.
	askBlocks
	// askBatches is answered with up to count of height's batches, unsigned, from index on. It leaves out those that
	// the request marks as held.
	askBatches
	// askSignedBatches is askBatches with desks' signatures.
	askSignedBatches
	// askOutcomes is answered with part index of height's outcomes, as they are stored.
	askOutcomes
	// askManifest is answered with the manifest of a checkpoint at height or above.
	askManifest
	// askState is answered with the pieces of a checkpoint that it names, packed, up to the first that the peer lacks.
	askState
	// askFile is answered with the size of a replica.File, of the kind count, and its piece index, counted from the end.
	askFile

	answered
	busy
	unavailable
)

func (k kind) isRequest() bool { return k < answered }

// isLarge reports whether the answer to this kind of request may be as large as fullAnswer.
func (k kind) isLarge() bool {
	return k == askBatches || k == askSignedBatches || k == askState || k == askFile
}

const (
	// maxBlocksPerAnswer bounds a listing of blocks. So many take about 50 ms to verify.
	maxBlocksPerAnswer = 16
	// maxPiecesPerAnswer bounds the small pieces that come together. Each is a file to open.
	maxPiecesPerAnswer = 64
	// fullAnswer is the size at which nothing more is added to an answer.
	fullAnswer = 1 << 20
	bulkBytes  = 64 * fullAnswer
)

type message struct {
	kind kind
	id   uint64

	// These fields are for requests. A patient request is for a repair, and is served after all others.
	height       uint64
	index, count uint32
	patient      bool
	// pieces are the hashes of the pieces that askState wants. bulk says that its sender has over bulkBytes to fetch in all.
	pieces []chain.Hash
	bulk   bool
	// held has a bit for each of the block's batches that the sender of askBatches doesn't need.
	held bitmap
	// bucket is that of the archive that sends askHoldings, if it has one.
	bucket store.BucketID

	// These fields are for answers.
	holdings holdings
	body     []byte
	// fromStandby is set by the server, and is not sent.
	fromStandby bool
}

// holdings are what a peer says that it can serve. They are unproven, and only decide whom to ask.
type holdings struct {
	oldest, newest uint64    // the range of its final blocks
	gap            store.Gap // the largest gap in that range, or zero
	checkpoint     uint64    // the height of the checkpoint that it offers, or 0
	staged         staging
	// behind says that the peer is catching up itself, and so has no time to spare.
	behind bool
}

type bitmap []byte

func (b bitmap) has(index int) bool { return index/8 < len(b) && b[index/8]>>(index%8)&1 == 1 }

func (b bitmap) with(index int) bitmap {
	b = append(b, make(bitmap, max(0, index/8+1-len(b)))...)
	b[index/8] |= 1 << (index % 8)
	return b
}

func (m message) encode() []byte {
	out := binary.BigEndian.AppendUint64(append(make([]byte, 0, 48+len(m.body)), byte(m.kind)), m.id)
	switch {
	case m.kind.isRequest():
		out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(out, m.height), m.index)
		out = wire.AppendBool(binary.BigEndian.AppendUint32(out, m.count), m.patient)
		if m.kind == askState {
			out = wire.AppendBool(chain.AppendHashes(out, m.pieces), m.bulk)
		} else if m.kind == askBatches {
			out = wire.AppendBytes(out, []byte(m.held))
		} else if m.kind == askHoldings && m.patient {
			out = append(out, m.bucket[:]...)
		}
	case m.kind == answered:
		for _, height := range []uint64{m.holdings.oldest, m.holdings.newest, m.holdings.gap.First, m.holdings.gap.Last, m.holdings.checkpoint} {
			out = binary.AppendUvarint(out, height)
		}
		out = append(wire.AppendBool(m.holdings.staged.append(out), m.holdings.behind), m.body...)
	}
	return out
}

func decodeMessage(data []byte) (message, error) {
	r := wire.NewReader(data)
	m := message{kind: kind(r.Byte()), id: r.Uint64()}
	switch {
	case m.kind < askHoldings || m.kind > unavailable:
		r.Fail("unknown kind of message")
	case m.kind.isRequest():
		m.height, m.index, m.count, m.patient = r.Uint64(), r.Uint32(), r.Uint32(), r.Bool()
		if m.kind == askState {
			m.pieces, m.bulk = chain.ReadHashes(r, maxPiecesPerAnswer), r.Bool()
		} else if m.kind == askBatches {
			m.held = r.Bytes(genesis.MaxBlockBatchesLimit / 8)
		} else if m.kind == askHoldings && m.patient {
			r.Fill(m.bucket[:])
		}
	case m.kind == answered:
		m.holdings = holdings{r.Uvarint(), r.Uvarint(), store.Gap{First: r.Uvarint(), Last: r.Uvarint()}, r.Uvarint(), readStaging(r), r.Bool()}
		m.body = r.Take(r.Remaining())
	}
	return m, r.Finish()
}

// decodeBlocks returns blocks that have no contents yet.
func decodeBlocks(data []byte) ([]replica.PastBlock, error) {
	return decodeList(data, maxBlocksPerAnswer, func(r *wire.Reader) replica.PastBlock {
		return replica.PastBlock{Final: chain.ReadFinalBlock(r), Summary: replica.ReadSummary(r)}
	})
}

func decodeBatches(data []byte) ([][]byte, error) {
	return decodeList(data, genesis.MaxBlockBatchesLimit, func(r *wire.Reader) []byte { return r.Bytes(mempool.MaxSize) })
}

// decodeList reads at least one element, up to the end of the data.
func decodeList[Element any](data []byte, limit int, read func(*wire.Reader) Element) ([]Element, error) {
	r := wire.NewReader(data)
	list := []Element{read(r)}
	for r.Remaining() > 0 && len(list) < limit {
		list = append(list, read(r))
	}
	return list, r.Finish()
}
