package drafts

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// userNames are the fields that only the kinds for users have.
var userNames = []string{"user", "name", "until", "prefix", "accounts", "limits", "roots", "approve_free_deliveries", "terms_hash"}

func (r *reader) userFields(in *instruction.Instruction) {
	// Only the kinds for users have such fields.
	//exhaustive:ignore
	switch in.Kind {
	case instruction.AddUser:
		if in.Rights = r.rights(); r.number("user") != in.Key.UserNumber() {
			r.fail("user", "the number of this key is %d", in.Key.UserNumber())
		}
	case instruction.SetPolicy:
		in.Policy = instruction.Policy{Roots: uint8(min(r.number("roots"), math.MaxUint8)), ApproveFreeDeliveries: r.flag("approve_free_deliveries")}
	case instruction.Approve:
		if wire.FromHex(in.TermsHash[:], []byte(r.fields["terms_hash"])) != nil {
			r.fail("terms_hash", "must be 64 hexadecimal digits")
		}
	}
}

func (r *reader) rights() *instruction.Rights {
	role, err := instruction.ParseUserRole(r.fields["role"])
	r.err = cmp.Or(r.err, err)
	rights := &instruction.Rights{Name: r.fields["name"], Role: role, Until: r.time("until"), Prefix: r.fields["prefix"], Unlimited: r.fields["limits"] == "unlimited"}
	if r.fields["accounts"] != "" {
		rights.Accounts = strings.Split(r.fields["accounts"], ",")
	}
	if rights.Unlimited {
		return rights
	}
	for text := range strings.FieldsSeq(r.fields["limits"]) {
		asset, amounts, _ := strings.Cut(text, "=")
		limit := instruction.Limit{Asset: asset}
		if _, _ = fmt.Sscanf(amounts, "%d/%d", &limit.Each, &limit.Daily); amounts != fmt.Sprintf("%d/%d", limit.Each, limit.Daily) {
			r.fail("limits", "%q is not of the form ASSET=EACH/DAILY", text)
		}
		rights.Limits = append(rights.Limits, limit)
	}
	return rights
}
