package ledger

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A rightsRow is one of docs/specification/rights.md.
type rightsRow struct{ sender, key, accounts, suspended string }

// Members 0, 1 and 3 are the operators, 1 is the issuer, 2 the cash agent and most trades' counterparty, and 5 a supervisor.
var otherRoles = map[uint64]string{0: "an operator", 1: "an issuer", 2: "a counterparty", 5: "a supervisor", 6: "a stranger", 7: "another issuer", 8: "another cash agent"}

// A rightsTrial plays one kind's case of the costs, which is its rightful sender's, after something has changed.
type rightsTrial struct {
	*sizedLedger
	kind instruction.Kind
	costCase
}

// succeeds reports whether the case does its work after a block of some lines. An actor other than nil sends it in its sender's place.
func (c rightsTrial) succeeds(lines []string, key string, actor *uint64) bool {
	start := c.now
	c.sent = map[string]sent{}
	c.play.Apply(c.block(1, c.adjust, c.before...))
	if settled := slices.DeleteFunc(slices.Clone(c.play.Apply(c.block(1, nil, lines...)).Leaves), func(leaf Leaf) bool {
		return leaf.Outcome != instruction.Settled || !strings.HasPrefix(must.Get(instruction.DecodeBody(leaf.Body)).Ref, "z")
	}); len(settled) != len(lines) {
		panic(fmt.Sprintf("only %d of %q have settled", len(settled), lines))
	}
	defer func() { c.play.Undo(); c.play.Undo(); c.now = start }()
	block := c.block(1, c.adjust, fmt.Sprintf("x$ %v %s %s", c.kind, c.line, key))
	if in := must.Get(instruction.DecodeBody(block.Bodies[0])); actor != nil {
		if in.Target != "" && in.Kind != instruction.Reserve && in.TargetSender == nil {
			in.TargetSender = new(in.Sender())
		}
		if in.By == in.Sender() {
			in.By = *actor
		}
		if in.TargetSender != nil && *in.TargetSender == *actor {
			in.TargetSender = nil
		}
		in.Signatures[0].Member = *actor
		block.Bodies[0] = ledgertest.SignedTogether(in.AppendBody(nil), c.now)
		if forged, err := instruction.DecodeBody(block.Bodies[0]); err != nil || forged.Signatures[0].Member != *actor {
			return false // No batch can hold it.
		}
	}
	defer c.play.Undo()
	return slices.ContainsFunc(c.play.Apply(block).Leaves, func(leaf Leaf) bool {
		return leaf.Outcome == c.outcome && must.Get(instruction.DecodeBody(leaf.Body)).Kind == c.kind
	})
}

func (c rightsTrial) sender() uint64 {
	return new(must.Get(instruction.DecodeBody(c.block(1, c.adjust, append(slices.Clone(c.before), fmt.Sprintf("x$ %v %s", c.kind, c.line))...).Bodies[len(c.before)]))).Sender()
}

func TestEveryKindNeedsTheRightsOfItsRow(t *testing.T) {
	rows, cases := map[string]rightsRow{}, costCases()
	for _, cells := range testkit.Table(t, "../../docs/specification/rights.md", "Kinds") {
		for name := range strings.SplitSeq(cells[0], ", ") {
			rows[name] = rightsRow{cells[1], cells[2], cells[3], cells[4]}
		}
	}
	cases[instruction.RevokeUser] = costCase{[]string{"u$ ADD_USER by=2 user=u$ role=approve"}, "by=2 user=u$", instruction.Settled, nil}
	cases[instruction.Issue] = costCase{nil, "by=1 >1 bond=1", instruction.Settled, nil} // Any issuer may begin a new bond.
	register := cases[instruction.Register]
	register.before = []string{"i$ ISSUE by=1 >1 bond=1", "r$ REDEEM by=1 1> bond=1"}
	cases[instruction.Register] = register
	c := newSizedLedger(0)
	c.play.apply(c.block(1, nil, "e ADMIT by=1 subject=6 key=6", "f ADMIT by=1 subject=7 key=7", "g ADMIT by=1 subject=8 key=8",
		"h APPOINT by=1 subject=7 office=issuer", "i APPOINT by=1 subject=8 office=cash-agent"))
	for kind := range instruction.Kind(math.MaxUint8) {
		if _, err := instruction.ParseKind(kind.String()); err != nil {
			continue
		}
		switch row, hasRow := rows[kind.String()]; {
		case !hasRow:
			t.Errorf("%v has no row", kind)
		case (row.sender == "the ledger") != kind.IsUnsigned() || (row.sender == "no member") != (kind == instruction.Petition):
			t.Errorf("the sender of %v is not %s", kind, row.sender)
		case row.key != "":
			t.Run(kind.String(), func(t *testing.T) { rightsTrial{c, kind, cases[kind]}.playAll(t, row) })
		}
	}
}

func (c rightsTrial) playAll(t *testing.T, row rightsRow) {
	sender := c.sender()
	expect := func(who string, wanted bool, key string, actor *uint64, lines ...string) {
		if c.succeeds(lines, key, actor) != wanted {
			t.Errorf("%s: the table says %t", who, wanted)
		}
	}
	suspend := func(member uint64) string {
		return fmt.Sprintf("zs SUSPEND by=%d subject=%d", map[bool]int{true: 0, false: 1}[member == 1], member)
	}
	expect("its sender", true, "", nil)
	expect("its sender, suspended", row.suspended == "yes", "", nil, suspend(sender))
	expect("its sender's replaced key", false, "", nil, fmt.Sprintf("zk REPLACE_KEY by=%d key=next", sender))

	roles := []string{"read", "instruct", "approve", "root", "own"}
	user := func(rights string) string { return fmt.Sprintf("zu ADD_USER by=%d user=w %s", sender, rights) }
	for rank, role := range roles[:4] {
		rights := "role=" + role + map[string]string{"instruct": " unlimited", "approve": " unlimited"}[role]
		mayDo := rank >= slices.Index(roles, row.key)
		expect("a user that may "+role, mayDo, "as=w", nil, user(rights))
		expect("that user, revoked", false, "as=w", nil, user(rights), fmt.Sprintf("zr REVOKE_USER by=%d user=w", sender))
		if role != "root" {
			expect("that user, expired", false, "as=w", nil, user(rights+" until=1s"))
			expect("that user, with other accounts", mayDo && row.accounts == "none", "as=w", nil, user(rights+" prefix=x accounts=OTHER"))
			expect("that user, with the accounts named", mayDo && row.accounts != "all", "as=w", nil, user(rights+" prefix=x accounts=A,rich,o0*"))
		}
	}

	office := map[string]string{"the issuer": "issuer", "the cash agent": "cash-agent", "a supervisor": "supervisor", "the asset's member, or a supervisor": "issuer"}[row.sender]
	if office != "" {
		expect("its sender, dismissed", c.kind == instruction.Total, "", nil, fmt.Sprintf("zd DISMISS by=1 subject=%d office=%s", sender, office))
	}
	if row.sender == "itself" { // Such an instruction names no member but its sender.
		return
	}
	for member, role := range otherRoles {
		mayDo := row.sender == "any member" || row.sender == "a party, or the lock's agent" && member <= 2 || row.sender == "an operator" && member < 2 || c.kind == instruction.Total && member == 5
		if member != sender {
			expect(role, mayDo, "", &member)
			expect(role+", suspended", mayDo && row.suspended == "yes" && c.kind != instruction.Total, "", &member, suspend(member))
		}
	}
}
