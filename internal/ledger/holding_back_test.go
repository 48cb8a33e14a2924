package ledger

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// Bug 1496. The restart's first block is an emergency block, and the chain moves only two hours after the draft.
func TestADeclaredLossPutsOffTradesAndNoticesUntilDesksHaveHadTheirTime(t *testing.T) {
	const hour = 3_600_000
	l, ended := foundDepository(t, nil, nil, func(file *genesis.File) { file.Roles.RecoveryDelay = 60_000 }), map[string]instruction.Outcome{}
	base := l.now
	declaredAt, resumes := base+hour, base+3*hour
	end := resumes + epoch.RenewalTime.Milliseconds()
	run := func(block Block, instructions ...instruction.Instruction) {
		for _, in := range instructions {
			in.Expiry = math.MaxInt64
			cosigners := map[bool][]uint64{true: {1}}[in.Kind.ByOperators()]
			block.Bodies = append(block.Bodies, ledgertest.SignedTogether(ledgertest.Body(in, nil, cosigners...), block.Time))
		}
		for _, leaf := range l.Apply(block).Leaves {
			if in, _ := instruction.DecodeBody(leaf.Body); leaf.Outcome.Ended() {
				ended[in.Ref] = leaf.Outcome
			}
		}
		l.Commit()
	}
	dated := func(ref string, giveUp int64) instruction.Instruction {
		return payment(ref, 0, 2, 1, instruction.Schedule{Due: base + 1, GiveUp: giveUp})
	}
	side := func(kind instruction.Kind, ref string) instruction.Instruction {
		return sale(kind, ref, 0, 2, 1, 1, instruction.Schedule{Wait: true})
	}
	announcement := instruction.Instruction{Kind: instruction.AnnounceKey, Ref: "notice", Subject: 2, Key: ledgertest.Key(2, 1), Governance: instruction.Governance{Version: 1}}
	run(Block{Time: base}, dated("held", 0), dated("left", 0), dated("hurried", end-1), announcement, side(instruction.Deliver, "sale"))
	restarted := *l.Membership().Succession().Epoch
	restarted.Number, restarted.Restarted, restarted.Restarts = 1000, 1000, 1
	run(Block{Time: base + 1, Restart: &restarted, RestartTerms: &epoch.Restart{Time: uint64(declaredAt), Lost: []epoch.LostBlock{{Height: 9}}}, PossibleLossAt: declaredAt})
	run(Block{Time: resumes, PossibleLossAt: declaredAt}, payment("new", 0, 2, 1, instruction.Schedule{}), side(instruction.Receive, "purchase"))
	run(Block{Time: end - 1, PossibleLossAt: declaredAt}, instruction.Instruction{Kind: instruction.Hold, Ref: "hold", Target: "held"})
	if ended["left"] != 0 || ended["sale"] != 0 || ended["hold"] != instruction.Settled || ended["new"] != instruction.Settled || ended["hurried"] != instruction.Lapsed {
		t.Errorf("by the end of the desks' time, these have ended: %v", ended)
	}
	if notices := l.Membership().Governance().Notices; !slices.ContainsFunc(notices, func(n Notice) bool { return n.Until == end }) {
		t.Errorf("the notices are %v", notices)
	}
	if run(Block{Time: end, PossibleLossAt: declaredAt}); ended["left"] != instruction.Settled || ended["sale"] != instruction.Settled || ended["held"] != 0 {
		t.Errorf("afterwards these have ended: %v", ended)
	}
}

// restartAt runs the first block of a restart that may have lost receipts.
func (d *depository) restartAt(time int64) []Leaf {
	restarted := *d.Membership().Succession().Epoch
	restarted.Number, restarted.Restarted, restarted.Restarts = 1000, 1000, 1
	d.now = time
	defer d.Commit()
	return d.Apply(Block{Time: time, Restart: &restarted, RestartTerms: &epoch.Restart{Time: uint64(time), Lost: []epoch.LostBlock{{Height: 9}}}, PossibleLossAt: time}).Leaves
}

// Bug 1839. The restart comes before Friday's cut-off, after it, and just before Monday's.
func TestASweepMovesNothingUntilDesksHaveHadTheirTime(t *testing.T) {
	const minute, day = 60_000, 24 * 60 * 60_000
	for _, afterCutOff := range []int64{-10 * minute, 10 * minute, 3*day - 10*minute} {
		d := foundDepository(t, nil, nil, func(file *genesis.File) { must.Do(file.Settlement.DvPCutOff.UnmarshalText([]byte("16:00"))) })
		d.block(instruction.Instruction{Kind: instruction.Sweep, Ref: "W", From: accountOf(0), To: instruction.Account{Member: 2, ID: instruction.Withdrawals}, Currency: "EUR", Amount: 1})
		leaves := d.restartAt(d.now - 1000 + 16*60*minute + afterCutOff)
		d.now += epoch.RenewalTime.Milliseconds() - 2000
		if later := d.block(); len(leaves)+len(later) > 0 {
			t.Errorf("with a restart %d ms after the cut-off, the pause has %d outcomes", afterCutOff, len(leaves)+len(later))
		}
		d.now += 3 * day
		if later := d.block(); len(later) != 1 || !strings.Contains(later[0], "swept") {
			t.Errorf("with a restart %d ms after the cut-off, the next days have %v", afterCutOff, later)
		}
	}
}

func TestAPaymentThatIsSentAgainAtOnceIsNotRefusedForWhatARestartHasPutOff(t *testing.T) {
	if openbug.Fails(t, 1930, "short of cash") {
		return
	}
	d := foundDepository(t, nil, nil, func(*genesis.File) {})
	d.block(payment("in", 0, 2, 500_00, instruction.Schedule{Due: d.now + 60_000}))
	d.restartAt(d.now + 120_000)
	if leaves := d.block(payment("on", 2, 3, 1500_00, instruction.Schedule{})); strings.Contains(leaves[0], "short") {
		t.Error(leaves)
	}
}

// Bug 1941. The pause runs past Friday's end, which is the record time. Either side may be the one that the restart has kept.
func TestATradeThatIsMatchedInThePauseKeepsItsDayAndItsClaim(t *testing.T) {
	const minute, day = 60_000, 24 * 60 * 60_000
	for _, kinds := range [][2]instruction.Kind{{instruction.Deliver, instruction.Receive}, {instruction.Receive, instruction.Deliver}} {
		d := foundDepository(t, nil, nil, func(*genesis.File) {})
		friday := d.now
		side := func(kind instruction.Kind) instruction.Instruction {
			return sale(kind, kind.String(), 0, 2, 10, 1, instruction.Schedule{Due: friday, Wait: true})
		}
		d.block(side(kinds[0]))
		d.restartAt(friday + day - 10*minute)
		d.block(side(kinds[1]), instruction.Instruction{Kind: instruction.Coupon, Ref: "C", From: accountOf(1), ISIN: bond, Quantity: 1, Currency: "EUR", Amount: 1, Record: friday + day})
		d.now += 11 * minute
		if leaves := d.block(); !slices.ContainsFunc(leaves, func(leaf string) bool { return strings.Contains(leaf, "~claim-") }) {
			t.Errorf("with the %v kept, the record time has %v", kinds[0], leaves)
		}
	}
}
