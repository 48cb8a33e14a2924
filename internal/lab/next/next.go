// Package next has made-up builds for rehearsing an upgrade: a good one with a new protocol version, and a bad one. Only tidelab has them.
package next

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
)

// Version returns the number after the newest released one.
func Version() uint32 { return slices.Max(versions.Released().List()) + 1 }

// Versions returns the released ones and the next, in which the state also commits to each block's time.
// Desks can't tell, but a relay that applied the wrong rule to a single block would never agree with the others again.
func Versions() versions.Set {
	supported := versions.Released()
	supported[Version()] = versions.Rules{AlsoCovers: func(header *chain.Header) []byte { return binary.BigEndian.AppendUint64(nil, header.Time) }}
	return supported
}
