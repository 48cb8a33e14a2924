package mempool

import (
	"crypto/sha256"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// BodiesIn returns the instructions of an encoded batch, or nil if it is malformed. Unlike Decode it hashes nothing, so
// the caller must check what it uses in some other way.
func BodiesIn(data []byte) [][]byte {
	const beforeEnvelopes = 4 + 4 + sha256.Size + 4 + 8
	var b Batch
	r := wire.NewReader(Unsigned(data))
	r.Take(beforeEnvelopes)
	if b.readEnvelopes(r); r.Err() != nil {
		return nil
	}
	return BodiesOf(&b)
}
