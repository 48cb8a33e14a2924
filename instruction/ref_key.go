package instruction

import (
	"crypto/sha256"
	"encoding/binary"
)

// A RefKey stands for a sender's ref, in the ledger's memory and in a member's history. 128 bits are enough. To hit
// another member's ref takes a second preimage, and a member that finds a collision among its own refs only gets its
// own instruction ignored.
type RefKey = [16]byte

// KeyOfRef returns the key of a sender's ref: the start of SHA-256(0x00 ‖ sender (8 bytes, big-endian) ‖ ref).
func KeyOfRef(sender uint64, ref string) RefKey {
	var buffer [64]byte
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(buffer[:1], sender), ref...))
	return RefKey(sum[:])
}

// RefKey returns the key of the instruction's ref.
func (in *Instruction) RefKey() RefKey { return KeyOfRef(in.Sender(), in.Ref) }
