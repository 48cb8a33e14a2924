//go:build !amd64 || purego

package hashqueue

var hasLanes = false

func hashLanes(*[lanes]*Digest, *[lanes][mostBlocks * blockSize]byte, int) {
	panic("hashqueue: this build has no lanes")
}

func hashPrefixedLanes(*[lanes]*Digest, *[lanes]*Block, uint32) {
	panic("hashqueue: this build has no lanes")
}
