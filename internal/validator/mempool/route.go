package mempool

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// route hashes an instruction's sender and ref with FNV-1a.
func route(item []byte) uint64 {
	var signatures [2]instruction.Signature
	in := instruction.Instruction{Signatures: signatures[:0]}
	if in.Parse(item) != nil {
		in = instruction.Instruction{Ref: string(item)} // a nonce
	}
	hash := 14695981039346656037 ^ mix(in.Sender())
	for i := range len(in.Ref) {
		hash = (hash ^ uint64(in.Ref[i])) * 1099511628211
	}
	return hash
}

// rendezvous picks the target that scores highest for a route. Two nodes that
// differ about one target then still agree on most routes.
func rendezvous(route uint64, targets []stake.Index) (best stake.Index) {
	highest := uint64(0)
	for _, target := range targets {
		if score := mix(route ^ mix(uint64(target)+1)); score >= highest {
			best, highest = target, score
		}
	}
	return best
}

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
