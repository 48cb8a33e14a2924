package ledger

import (
	"math"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

func TestARetractionEndsWhatNeedsThatCosignatureAndNothingElse(t *testing.T) {
	sale := oneBond
	sale.Kind, sale.Currency, sale.Amount = instruction.DVP, "USD", 1
	suspension := instruction.Instruction{Kind: instruction.Suspend, By: 0, Subject: 77}
	user := ledgertest.Key(77, 9)
	for name, one := range map[string]struct {
		in      instruction.Instruction
		signers []uint64
		// The last signer retracts the ref, by a user of that account if there is one. It signs so much later.
		ref, account string
		later        int64
		stands       bool
	}{
		"a sale":                   {in: sale, signers: []uint64{2, 77}, ref: "T"},
		"signed by a fast clock":   {in: sale, signers: []uint64{2, 77}, ref: "T", later: 2000},
		"signed afterwards":        {in: sale, signers: []uint64{2, 77}, ref: "T", later: 2001, stands: true},
		"another ref":              {in: sale, signers: []uint64{2, 77}, ref: "U", stands: true},
		"the account's user":       {in: sale, signers: []uint64{2, 77}, ref: "T", account: "0"},
		"another account's user":   {in: sale, signers: []uint64{2, 77}, ref: "T", account: "1"},
		"another prefix's user":    {in: sale, signers: []uint64{2, 77}, ref: "U", account: "0", stands: true},
		"the member's own":         {in: oneBond, signers: []uint64{2}, ref: "T", stands: true},
		"an operator that counts":  {in: suspension, signers: []uint64{0, 3}, ref: "T"},
		"an operator that doesn't": {in: suspension, signers: []uint64{0, 1, 3}, ref: "T", stands: true},
	} {
		c, by, versions := newCouncil(t, 4), one.signers[len(one.signers)-1], map[uint64]uint64{}
		if one.account != "" {
			c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.AddUser, By: by, Key: user,
				Rights: &instruction.Rights{Name: "anna", Prefix: "T", Role: instruction.Instructor, Accounts: []string{one.account}}})
			versions[by] = user.UserNumber()
		}
		expect := func(want instruction.Outcome, body []byte) {
			block := Block{Time: c.now, Bodies: [][]byte{body}}
			c.naive = c.naive.After(block.Time, block.Bodies)
			if got := []instruction.Outcome{c.Apply(block).Leaves[0].Outcome, c.naive.Leaves[0].Outcome}; !slices.Equal(got, []instruction.Outcome{want, want}) {
				t.Errorf("%s: the ledger and the naive one say %v, want %v", name, got, want)
			}
			c.Commit()
			c.restart()
		}
		isPermitted := one.account == "" || one.ref == "T"
		expect(map[bool]instruction.Outcome{true: instruction.Settled, false: instruction.NotPermitted}[isPermitted], ledgertest.Body(instruction.Instruction{Kind: instruction.Cancel, By: by, Ref: "TR", Expiry: math.MaxInt64,
			Target: one.ref, TargetSender: new(uint64(instruction.Anyone))}, versions))
		one.in.Ref, one.in.Expiry = "T", math.MaxInt64
		for _, member := range one.signers {
			one.in.Signatures = append(one.in.Signatures, instruction.Signature{Member: member, SignedAt: c.now + one.later})
		}
		c.now += 10_000
		expect(map[bool]instruction.Outcome{true: instruction.Settled, false: instruction.Cancelled}[one.stands], one.in.AppendBody(nil))
	}
}
