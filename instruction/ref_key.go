package instruction

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
)

// A RefKey stands for a sender's ref, in the ledger's memory and in a member's history. 128 bits are enough. To hit
// another member's ref takes a second preimage, and a member that finds a collision among its own refs only gets its
// own instruction ignored.
type RefKey = [16]byte

// KeyOfRef returns the key of a sender's ref: the start of SHA-256(0x00 ‖ sender (8 bytes, big-endian) ‖ ref).
func KeyOfRef(sender uint64, ref string) RefKey {
	var buffer [64]byte
	sum := sha256.Sum256(appendName(buffer[:0], sender, ref))
	return RefKey(sum[:])
}

// QueueRefKey is RefKey through a queue. The key is the start of the digest.
func (in *Instruction) QueueRefKey(q *hashqueue.Queue, digest *hashqueue.Digest) {
	QueueKeyOfRef(q, digest, in.Sender(), in.Ref)
}

// QueueKeyOfRef is the same for KeyOfRef.
func QueueKeyOfRef(q *hashqueue.Queue, digest *hashqueue.Digest, sender uint64, ref string) {
	appendName(q.Add(digest, 1+8+len(ref))[:0], sender, ref)
}

func appendName(b []byte, sender uint64, ref string) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, 0), sender), ref...)
}

// RefKey returns the key of the instruction's ref.
func (in *Instruction) RefKey() RefKey { return KeyOfRef(in.Sender(), in.Ref) }
