package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// RefKey names an entry of the ref log. A member's ref has three kinds of key:
// FirstKey, a ReuseKey for each other set of terms sent under it, and an
// ExpiredKey for each copy that came too late.
type RefKey = [16]byte

// TermsHash is a hash of an instruction's terms, which tells a retry from a reuse of the ref with other terms. It can't
// be shorter. A sender who found two sets of terms with one hash could have the second set taken for a retry, and an
// honest cosigner of that set would never get a receipt.
type TermsHash = [16]byte

// Ref says where a leaf is, and which terms its instruction had.
type Ref struct {
	Key    RefKey
	Terms  TermsHash
	Height uint64
	Leaf   uint32 // its index in the block
	// Number is the entry's place in the ref log. It is set only in a Ref that was read from the log.
	Number uint64
}

// History is the ref log, as far as the last committed block. It is the part of the
// state that is too large for memory, so the ledger leaves it to its caller.
type History interface {
	// LookupAll calls found for each of the keys that the log has, with the key's index and its newest entry. It may
	// leave out entries that are forgotten.
	LookupAll(keys []RefKey, found func(i int, ref Ref)) error
}

const (
	firstDomain byte = iota
	reuseDomain
	expiredDomain
)

// FirstKey names the outcomes of the instruction that used a member's ref.
func FirstKey(member uint64, ref string) RefKey {
	var buffer [64]byte
	return shortHash(append(binary.BigEndian.AppendUint64(append(buffer[:0], firstDomain), member), ref...))
}

// ReuseKey names the refusal of other terms under a ref that was already used.
func ReuseKey(first RefKey, terms TermsHash) RefKey {
	var buffer [33]byte
	return shortHash(append(append(append(buffer[:0], reuseDomain), first[:]...), terms[:]...))
}

// ExpiredKey names the refusal of a copy that reached a block after its expiry.
func ExpiredKey(first RefKey, terms TermsHash, expiry int64) RefKey {
	var buffer [41]byte
	return shortHash(binary.BigEndian.AppendUint64(append(append(append(buffer[:0], expiredDomain), first[:]...), terms[:]...), uint64(expiry)))
}

// KeyOf returns the key under which a leaf is logged.
func KeyOf(in *instruction.Instruction, terms TermsHash, outcome instruction.Outcome) RefKey {
	first := FirstKey(in.Sender(), in.Ref)
	switch outcome {
	case instruction.RefUsed:
		return ReuseKey(first, terms)
	case instruction.Expired:
		return ExpiredKey(first, terms, in.Expiry)
	}
	return first
}

// Terms hashes an instruction's terms.
func Terms(in *instruction.Instruction) TermsHash {
	var buffer [128]byte
	return shortHash(in.AppendTerms(buffer[:0]))
}

// shortHash is the first 128 bits of SHA-256. That is enough for a ref's key. To hit another member's ref takes a
// second preimage, and a member that finds a collision among its own refs only gets its own instruction ignored.
func shortHash(data []byte) [16]byte {
	sum := sha256.Sum256(data)
	return [16]byte(sum[:])
}
