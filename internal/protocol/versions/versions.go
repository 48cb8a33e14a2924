// Package versions says which versions of the protocol a build can follow.
package versions

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Rules are what one version of the protocol does its own way.
type Rules struct {
	// AlsoCovers, if not nil, returns further bytes of a block that this version mixes into the running hash.
	AlsoCovers func(*chain.Header) []byte
}

// A Set is the protocol versions that a build supports. A block is executed under the
// version of its epoch, so a build must keep the rules of every version whose blocks it may replay.
type Set map[uint32]Rules

// Released returns the protocol versions that this source code supports.
func Released() Set {
	return Set{genesis.OldestVersion: {}, genesis.Version3: {}, genesis.Version4: {}, genesis.Version5: {}}
}

// Supports reports whether a version is in the set.
func (v Set) Supports(version uint32) bool {
	_, found := v[version]
	return found
}

// List returns the version numbers in order.
func (v Set) List() []uint32 { return slices.Sorted(maps.Keys(v)) }

// Check returns an UnsupportedError unless a version is in the set.
func (v Set) Check(version uint32) error {
	if v.Supports(version) {
		return nil
	}
	return &UnsupportedError{version, v.List()}
}

// An UnsupportedError means that the chain has moved to a version that this build can't follow. Nothing is wrong with its data.
type UnsupportedError struct {
	Version   uint32
	Supported []uint32
}

func (e *UnsupportedError) Error() string {
	return fmt.Sprintf("the chain has moved to protocol version %d, and this build supports only %v: run a newer build on the same data", e.Version, e.Supported)
}
