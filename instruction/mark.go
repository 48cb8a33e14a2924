package instruction

import (
	"crypto/sha256"
	"encoding/base64"
	"strings"
)

// A Hold or a Release may have to be told from a repeat of itself, since a release that came again would lift a later
// hold. Its ref could do that, but to show that a ref is new may take an archive, for which a hold must never wait. So its
// ref is made up afresh, and carries a mark that names the request. The trade remembers marks for as long as it is open.

const (
	// MarkSize is the length of a mark, and MaxMarks how many a trade remembers for each side.
	MarkSize, MaxMarks = 8, 64
	// A marked ref ends in markSign and markedDigits bytes, which begin with the mark.
	markSign, markedDigits = ".=", 21
)

// MarkedRef returns a ref for a Hold or a Release. All requests about one trade that are given the same name count as one.
// The ref has the shape of one that a client has made up at that Checked, and so never needs an archive.
func MarkedRef(checked uint64, name string) string {
	sum := sha256.Sum256([]byte(name))
	return MadeUpPrefix(checked) + markSign + base64.RawURLEncoding.EncodeToString(sum[:])[:markedDigits]
}

// WithMarkOf returns a ref that has the mark of a marked one, and is as new as one that has just been made up.
func WithMarkOf(marked, madeUp string) string {
	prefix, _, _ := strings.Cut(madeUp, ".")
	return prefix + markSign + MarkIn(marked) + madeUp[len(madeUp)-(markedDigits-MarkSize):]
}

// MarkIn returns the mark in a ref, or "" if it has none.
func MarkIn(ref string) string {
	start := len(ref) - markedDigits
	if start <= 0 || ref[0] != '~' || !strings.HasSuffix(ref[:start], markSign) {
		return ""
	}
	return ref[start : start+MarkSize]
}
