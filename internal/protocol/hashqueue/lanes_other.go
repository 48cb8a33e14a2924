//go:build !amd64 || purego

package hashqueue

var hasLanes = false

func hashLanes(*[lanes][blockSize]byte, *[lanes][mostBlocks * blockSize]byte, int) {
	panic("hashqueue: this build has no lanes")
}
