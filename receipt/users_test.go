package receipt

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// These are receipts and authorisations under the genesis of TestSharedCases. sdk/typescript runs the same file.
func TestSharedCasesOfUsers(t *testing.T) {
	const path = "testdata/cases/users.json"
	if *update {
		f := newForge(t, "cases")
		f.users()
		must.Succeed(t, os.WriteFile(path, append(must.Get(json.MarshalIndent(f.cases, "", " ")), '\n'), 0o644))
	}
	verifier := must.Get(NewVerifier(must.Get(genesis.Load("testdata/cases/genesis.json"))))
	var cases []sharedCase
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile(path)), &cases))
	for _, c := range cases {
		data := append(c.Compact, c.File...)
		_, err := verifier.Verify(data)
		if IsAuthorisation(data) {
			_, err = verifier.VerifyAuthorisation(data)
		}
		if (err == nil) != c.Genuine {
			t.Errorf("%s: genuine is %t, but verifying gave %v", c.Name, c.Genuine, err)
		}
	}
}

func (f *forge) users() {
	root, anna := ledgertest.Signer(1, 0), ledgertest.Signer(1, 1)
	anna.KeyVersion = anna.Public().UserNumber()
	var leaves, signatures [][]byte
	add := func(in instruction.Instruction, signer instruction.Signer, outcome instruction.Outcome) int {
		in.Expiry = 1_900_000_000_000
		must.Do(in.Sign(f.ID, signer))
		body := in.AppendBody(nil)
		leaves, signatures = append(leaves, instruction.AppendLeaf(nil, body, outcome, instruction.Salt{})), append(signatures, in.Encode()[len(body):])
		return len(leaves) - 1
	}
	rights := &instruction.Rights{Name: "anna", Role: instruction.Approver, Until: 1_900_000_000_001, Prefix: "A-", Accounts: []string{"HOUSE", "CLIENT-*"},
		Limits: []instruction.Limit{{Asset: "EUR", Each: 100, Daily: instruction.MaxQuantity}, {Asset: instruction.OtherBonds}}}
	payment := instruction.Instruction{Kind: instruction.Pay, Ref: "A-1", From: instruction.Account{Member: 1, ID: "HOUSE"}, To: instruction.Account{Member: 2, ID: "1"}, Currency: "EUR", Amount: 101}
	larger := payment
	larger.Amount++
	added := add(instruction.Instruction{Kind: instruction.AddUser, Ref: "U-1", By: 1, Key: anna.Public(), Rights: rights}, root, instruction.Settled)
	elsewhere := add(instruction.Instruction{Kind: instruction.AddUser, Ref: "U-1", By: 2, Key: anna.Public(),
		Rights: &instruction.Rights{Name: "ben", Role: instruction.Instructor, Unlimited: true}}, ledgertest.Signer(2, 0), instruction.Settled)
	waiting, approved := add(payment, anna, instruction.AwaitingApproval), add(payment.Approval(0, root), root, instruction.Settled)
	refused, another := add(payment.Approval(0, root), root, instruction.TermsDiffer), add(larger.Approval(0, root), root, instruction.Settled)
	add(instruction.Instruction{Kind: instruction.RevokeUser, Ref: "U-2", By: 1}, root, instruction.NoSuchUser)
	add(instruction.Instruction{Kind: instruction.SetPolicy, Ref: "U-3", By: 1, Policy: instruction.Policy{Roots: 2, ApproveFreeDeliveries: true}}, root, instruction.TooFewRoots)
	f.fill(leaves...)
	f.kinds()

	authorisation := func(key int, approvals ...int) []byte {
		var proofs [][]byte
		for _, i := range approvals {
			proofs = append(proofs, JoinAuthorisation(f.compact(i), signatures[i], [][]byte{nil}))
		}
		return AppendApprovals(JoinAuthorisation(f.compact(waiting), signatures[waiting], [][]byte{f.compact(key)}), proofs)
	}
	file := must.Get(json.Marshal(must.Get(f.verifier.VerifyAuthorisation(authorisation(added, approved)))))
	f.cases = append(f.cases, sharedCase{Name: "an authorisation with its approval", Genuine: genuine, File: string(file)})
	f.add("a user's authorisation", genuine, authorisation(added))
	f.add("another member's user", forged, authorisation(elsewhere))
	f.add("an approval that was refused", forged, authorisation(added, refused))
	f.add("an approval of other terms", forged, authorisation(added, another))
	f.add("an approval twice", forged, authorisation(added, approved, approved))
	f.add("an approval that is none", forged, authorisation(added, added))
	f.add("a count of no approvals", forged, append(authorisation(added), 0))
}
