package receipt

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// describeUserFields lists the terms that only the kinds for users have.
func describeUserFields(in *instruction.Instruction) (fields fieldList) {
	switch {
	case in.Kind == instruction.AddUser && in.Rights != nil:
		return append(fieldList{{"user", decimal(in.Key.UserNumber())}}, DescribeRights(in.Rights)...)
	case in.Kind == instruction.SetPolicy:
		return fieldList{{"roots", decimal(uint64(in.Policy.Roots))}, {"approve_free_deliveries", strconv.FormatBool(in.Policy.ApproveFreeDeliveries)}}
	case in.Kind == instruction.Approve:
		return fieldList{{"terms_hash", hex.EncodeToString(in.TermsHash[:])}}
	}
	return nil
}

// DescribeRights lists a user's rights. A limit reads ASSET=EACH/DAILY, in the asset's smallest units.
func DescribeRights(r *instruction.Rights) []Field {
	fields := fieldList{{"name", r.Name}, {"role", r.Role.String()}}
	fields.add(r.Until != 0, "until", formatTime(r.Until))
	fields.add(r.Prefix != "", "prefix", r.Prefix)
	fields.add(!r.HasAllAccounts(), "accounts", strings.Join(r.Accounts, ","))
	var limits []string
	for _, limit := range r.Limits {
		limits = append(limits, fmt.Sprintf("%s=%d/%d", limit.Asset, limit.Each, limit.Daily))
	}
	fields.add(r.Unlimited, "limits", "unlimited")
	fields.add(limits != nil, "limits", strings.Join(limits, " "))
	return fields
}
