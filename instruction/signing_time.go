package instruction

import "time"

// SignedAt returns the latest time that any of the signatures gives, in Unix milliseconds. This copy can't have been
// sent before then, unless a signer's clock was fast.
func (in *Instruction) SignedAt() (latest int64) {
	for i := range in.Signatures {
		latest = max(latest, in.Signatures[i].SignedAt)
	}
	return latest
}

// IsAheadOf reports whether the copy was signed more than the tolerance after a time, which is in Unix milliseconds.
// A block with that time gives it no outcome.
func (in *Instruction) IsAheadOf(at int64, tolerance time.Duration) bool {
	return in.SignedAt()-at > tolerance.Milliseconds()
}

// ErrSignedAhead rejects a copy that IsAheadOf both a node's clock and its newest final block.
var ErrSignedAhead = SignedAhead.At("signatures", "it was signed at a time that is still to come, so the signer's clock may be fast")
