package hashqueue

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestDigestsAreThoseOfTheStandardLibrary(t *testing.T) {
	defer func(lanes, pairs bool) { hasLanes, hasPairs = lanes, pairs }(hasLanes, hasPairs)
	for _, has := range [][2]bool{{hasLanes, hasPairs}, {false, hasPairs}, {}} {
		hasLanes, hasPairs = has[0], has[1]
		source := rand.NewChaCha8([32]byte{})
		random := rand.New(source)
		for round := range 2000 {
			messages, q := make([][]byte, random.IntN(100)), New()
			digests := make([]Digest, len(messages))
			for i := range messages {
				size := round % 330 // Every length fills all the lanes in some round.
				if round%3 == 0 {
					size = random.IntN(330)
				}
				messages[i] = make([]byte, size)
				source.Read(messages[i])
				copy(q.Add(&digests[i], size), messages[i])
			}
			q.Close()
			for i, message := range messages {
				if digests[i] != sha256.Sum256(message) {
					t.Fatalf("lanes and pairs %v: message %d of %d, of %d bytes, has the wrong digest", has, i, len(messages), len(message))
				}
			}
		}
	}
}

func BenchmarkQueue(b *testing.B) {
	var digest Digest
	for _, size := range []int{20, 65, 140} {
		message := make([]byte, size)
		b.Run(fmt.Sprint(size, " bytes queued"), func(b *testing.B) {
			q := New()
			for b.Loop() {
				copy(q.Add(&digest, size), message)
			}
		})
		b.Run(fmt.Sprint(size, " bytes alone"), func(b *testing.B) {
			for b.Loop() {
				digest = sha256.Sum256(message)
			}
		})
	}
}

// The fuzzer picks the lengths, and so which lanes are full and what earlier messages have left in them.
func FuzzDigestsAreThoseOfTheStandardLibrary(f *testing.F) {
	for size := range 300 {
		f.Add([]byte{0xff, byte(size)}, uint16(size), []byte{0, 0, 0, 0, 1, 8, 64}, uint8(size))
	}
	f.Fuzz(func(t *testing.T, contents []byte, base uint16, extras []byte, count uint8) {
		messages, digests, q := make([][]byte, count), make([]Digest, count), New()
		for i := range messages {
			size := int(base % 320)
			if len(extras) > 0 {
				size += int(extras[i%len(extras)])
			}
			messages[i] = bytes.Repeat(append([]byte{byte(i)}, contents...), size/(1+len(contents))+1)[:size]
			copy(q.Add(&digests[i], size), messages[i])
		}
		q.Close()
		for i, message := range messages {
			if digests[i] != sha256.Sum256(message) {
				t.Fatalf("message %d of %d, of %d bytes, has the wrong digest", i, count, len(message))
			}
		}
	})
}
