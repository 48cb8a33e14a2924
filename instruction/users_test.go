package instruction

import (
	"errors"
	"reflect"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestRightsThatMakeNoSenseNameTheirField(t *testing.T) {
	for field, changes := range map[string][]func(*Instruction){
		"":         {func(*Instruction) {}},
		"ref":      {func(in *Instruction) { in.Ref = ApprovalRef(in.TermsHash, 7, 0) }},
		"name":     {func(in *Instruction) { in.Rights.Name = "аnna" }},
		"role":     {func(in *Instruction) { in.Rights.Role = Root }, func(in *Instruction) { in.Rights = nil }},
		"prefix":   {func(in *Instruction) { in.Rights.Prefix = "" }},
		"accounts": {func(in *Instruction) { in.Rights.Accounts[0] = "*-1" }, func(in *Instruction) { in.Rights.Accounts[0] = "" }},
		"limits": {func(in *Instruction) { in.Rights.Unlimited = true }, func(in *Instruction) { in.Rights.Limits[0].Each = 3 },
			func(in *Instruction) { in.Rights.Limits[1].Asset = "EUR" }, func(in *Instruction) { in.Rights.Limits[0].Asset = "eur" }},
	} {
		for _, change := range changes {
			in := Instruction{Kind: AddUser, Ref: "U", Expiry: 1, By: 5, Key: signerOf(6).Public(),
				Rights: &Rights{Name: "anna", Role: Approver, Until: 9, Prefix: "A", Accounts: []string{"C-*"}, Limits: []Limit{{"EUR", 1, 2}, {OtherBonds, 0, 0}}}}
			change(&in)
			must.Succeed(t, in.Sign(testChain, signerOf(5)))
			decoded, err := Decode(in.Encode())
			if fault, refused := errors.AsType[*FieldError](err); refused && fault.Field != field || !refused && (field != "" || !reflect.DeepEqual(decoded, in)) {
				t.Errorf("want a fault in %q, got %v and %+v", field, err, decoded.Rights)
			}
		}
	}
}
