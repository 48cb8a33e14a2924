//go:build !purego

package hashqueue

import "golang.org/x/sys/cpu"

var hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// hasPairs is for the SHA extensions, which package cpu doesn't report. A processor with AVX2 has extendedFeatures.
var hasPairs = cpu.X86.HasAVX2 && extendedFeatures()>>29&1 == 1

// extendedFeatures returns EBX of CPUID's leaf 7.
func extendedFeatures() uint32

// hashPair hashes so many blocks of two padded messages.
//
//go:noescape
func hashPair(firstDigest, secondDigest *Digest, first, second *message, blocks int)

// hashLanes hashes so many blocks of each padded message. Each digest is at the start of its row.
//
//go:noescape
func hashLanes(digests *[lanes][blockSize]byte, messages *[lanes]message, blocks int)

// tables are what the assembly reads. The first two are from FIPS 180-4, sections 4.2.2 and 5.3.3.
type tables struct {
	rounds  [64]uint32
	initial [8]uint32
	// paired is initial in the order of the SHA extensions.
	paired [8]uint32
	// swap reverses the bytes of each word. low and high interleave the lower and the upper halves of two rows.
	swap      [16]byte
	low, high [lanes]uint32
}

//lint:ignore U1000 The assembly uses it.
var constants = tables{
	rounds: [64]uint32{
		0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
		0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
		0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
		0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
		0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
		0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
		0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
		0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
	},
	initial: [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19},
	paired:  [8]uint32{0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372},
	swap:    [16]byte{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12},
	low:     [lanes]uint32{0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23},
	high:    [lanes]uint32{8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31},
}
