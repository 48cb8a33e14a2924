package catchup

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A checkpoint with its refs is over a hundred megabytes, and if many relays return together, the few that stayed can't
// send that much to each. So the returning relays pass pieces on among themselves. Each fetches the pieces in a random
// order, tells its peers which it has staged, and serves those pieces as any other relay would.

// maxStagedBitmap bounds, in bytes, the bitmap of staged pieces that every answer carries. It covers checkpoints of up
// to 8 GiB; later pieces are not passed on.
const maxStagedBitmap = 1024

// staging is the pieces that a relay holds of a checkpoint that it is still fetching.
type staging struct {
	height uint64
	pieces string // a bit for each index
}

func (s staging) has(height uint64, index int) bool {
	return s.height == height && index/8 < len(s.pieces) && s.pieces[index/8]>>(index%8)&1 == 1
}

// with returns s and one more piece, or only that piece if it is of another checkpoint.
func (s staging) with(height uint64, index int) staging {
	if index/8 >= maxStagedBitmap {
		return s
	}
	pieces := make([]byte, index/8+1)
	if s.height == height {
		pieces = append([]byte(s.pieces), pieces[min(len(s.pieces), len(pieces)):]...)
	}
	pieces[index/8] |= 1 << (index % 8)
	return staging{height, string(pieces)}
}

func (s staging) append(out []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(out, s.height), s.pieces)
}

func readStaging(r *wire.Reader) staging {
	return staging{r.Uvarint(), string(r.Bytes(maxStagedBitmap))}
}
