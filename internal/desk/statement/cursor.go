package statement

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// Two chains number a member's outcomes alike, so an export that went on from a number of a chain that was given up
// would omit movements of the kept one. It goes on only from a cursor, which has a hash of the history too.

// ErrGivenUp means that a cursor is not in the history.
var ErrGivenUp = errors.New("it is of a chain that was given up, or of another network. After a restart, give your export to `tidewater restart lost`, " +
	"drop your rows above the height that it names, and go on from the cursor of the last that is left")

// A mark is the start of the root over a member's history, up to and including one block.
type mark [16]byte

// lastSuffix ends the cursor of an outcome's last movement. An export goes on from that without the outcome's block.
// Any other has innerPrefix before its hash, unless it is as release 0.3 wrote it: see begunRepayments.
const lastSuffix, innerPrefix = "_end", "on_"

// Cursor returns the id of an exported movement, with a hash that tells its chain from any other.
func (id ID) Cursor() string {
	plain, hash := id.String()+"_", hex.EncodeToString(id.chain[:])
	switch {
	case id.isOf03:
		return plain + hash
	case id.isLast:
		return plain + hash + lastSuffix
	}
	return plain + innerPrefix + hash
}

// endsOutcome reports whether an id is known to leave nothing of its outcome to export.
func (id ID) endsOutcome() bool { return id.isLast || id.Leg == maxLegs }

// ParseCursor reads what Cursor wrote.
func ParseCursor(text string) (id ID, _ error) {
	plain, hash, _ := strings.Cut(text, "_")
	hash, isLast := strings.CutSuffix(hash, lastSuffix)
	hash, isInner := strings.CutPrefix(hash, innerPrefix)
	decoded, err := hex.DecodeString(hash)
	if err != nil || isLast && isInner || len(decoded) != len(id.chain) || id.UnmarshalText([]byte(plain)) != nil {
		return ID{}, fmt.Errorf("%q is not a cursor", text)
	}
	id.chain, id.isLast, id.isOf03 = mark(decoded), isLast, !isLast && !isInner
	return id, nil
}

// marksIn returns the mark of each of a page's outcomes.
func marksIn(page *receipt.FeedPage) []mark {
	marks, roots, entry := make([]mark, len(page.Outcomes)), page.Roots(), 0
	for i, outcome := range page.Outcomes {
		for page.Entries[entry].First+page.Entries[entry].Count <= outcome.Number {
			entry++
		}
		marks[i] = mark(roots[entry][:])
	}
	return marks
}
