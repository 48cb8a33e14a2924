package epoch

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// ApprovalLife is how long after an amendment's serial the operators' approvals of it can be handed in.
const ApprovalLife = 24 * time.Hour

// Lapse is the last time at which the operators' approvals of an amendment can be handed in.
func (a *Amendment) Lapse() time.Time { return time.UnixMilli(int64(a.Serial)).Add(ApprovalLife) }

// GuardsAmendments reports whether the epoch has the rules of protocol version 3: an approval ends with its draft, a list
// that needs a revoked key is retracted, and keys that are not ready hold up no others.
func (e *Epoch) GuardsAmendments() bool { return e.Version > genesis.OldestVersion }

// DraftRef returns the ref under which the operators' amendment is sent, with the approvals that it has so far. It rises
// with the serial, so that it needs no history. Its hash is shorter than that, or could become its stem. It has not the
// 32 bytes of a UUID, since those may have taken all stems of that length.
func (a *Amendment) DraftRef() string {
	hash := sha256.Sum256(a.Append(nil))
	return fmt.Sprintf("AMEND-%013d-%x", a.Serial, hash[:5])
}

var draftRef = regexp.MustCompile(`^AMEND-([0-9]{13})-[0-9a-f]{10,12}$`)

// SerialOfDraft returns the serial in a ref that DraftRef has made.
func SerialOfDraft(ref string) (serial uint64, isDraft bool) {
	parts := draftRef.FindStringSubmatch(ref)
	if parts == nil {
		return 0, false
	}
	serial, _ = strconv.ParseUint(parts[1], 10, 64) // Can't fail.
	return serial, true
}
