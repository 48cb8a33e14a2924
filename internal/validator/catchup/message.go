package catchup

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
)

type kind byte

// Each request gets one reply, with its id.
const (
	// askStanding is answered with a standing, proved if it is above height.
	askStanding kind = iota + 1
	// askFinals is answered with up to index final blocks, from height on.
	askFinals
	// askBatches is answered with some of height's batches, from index on.
	askBatches
	// askOutcomes is answered with height's outcomes, as they are stored.
	askOutcomes
	// askManifest is answered with a checkpoint's manifest, or with nothing.
	askManifest
	// askPiece is answered with piece index of the checkpoint of height.
	askPiece
	// askLeg is answered with the outline and proof of the leg that begins at height.
	askLeg
	// askDifference is answered with piece index of height's difference.
	askDifference

	answered
	busy
	unavailable
)

func (k kind) isRequest() bool { return k < answered }

const (
	// maxFinalsPerAnswer take about 50 ms to verify.
	maxFinalsPerAnswer = 16
	// fullAnswer is the size at which nothing more is added to an answer.
	fullAnswer = 2 << 20
)

type message struct {
	kind kind
	id   uint64
	// A request's.
	height uint64
	index  uint32
	// An answer's.
	body []byte
}

func (m message) encode() []byte {
	out := binary.BigEndian.AppendUint64(append(make([]byte, 0, 21+len(m.body)), byte(m.kind)), m.id)
	if m.kind.isRequest() {
		return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(out, m.height), m.index)
	}
	return append(out, m.body...)
}

func decodeMessage(data []byte) (message, error) {
	r := wire.NewReader(data)
	m := message{kind: kind(r.Byte()), id: r.Uint64()}
	switch {
	case m.kind < askStanding || m.kind > unavailable:
		r.Fail("unknown kind of message")
	case m.kind.isRequest():
		m.height, m.index = r.Uint64(), r.Uint32()
	case m.kind == answered:
		m.body = r.Take(r.Remaining())
	}
	return m, r.Finish()
}

// A standing is what a peer says it has. All but the proof is hearsay.
type standing struct {
	oldest, height uint64
	refs           uint64
	proof          *chain.Finality // of height, or nil
}

func (s standing) encode() []byte {
	out := binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, s.oldest), s.height), s.refs)
	if s.proof != nil {
		out = s.proof.Append(out)
	}
	return out
}

func decodeStanding(data []byte) (standing, error) {
	r := wire.NewReader(data)
	s := standing{oldest: r.Uvarint(), height: r.Uvarint(), refs: r.Uvarint()}
	if r.Remaining() > 0 {
		s.proof = chain.ReadFinality(r)
	}
	return s, r.Finish()
}

func decodeFinals(data []byte) ([]chain.FinalBlock, error) {
	return decodeList(data, maxFinalsPerAnswer, chain.ReadFinalBlock)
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
