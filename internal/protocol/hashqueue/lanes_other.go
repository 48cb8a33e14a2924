//go:build !amd64 || purego

package hashqueue

var hasLanes, hasPairs = false, false

func hashPair(_, _ *Digest, _, _ *message, _ int) { panic("hashqueue: this build has no pairs") }

func hashLanes(*[lanes][blockSize]byte, *[lanes]message, int) {
	panic("hashqueue: this build has no lanes")
}
