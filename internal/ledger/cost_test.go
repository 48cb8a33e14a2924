package ledger

import (
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A block's load is judged by its instructions' kinds alone. That is sound only if none costs more on a larger state.

// A costCase is an instruction in the scripts' language, without its ref and kind, and the outcome that shows that it has done
// its work. Those before it come in an earlier block, once for each instruction. '$' is its number.
type costCase struct {
	before  []string
	line    string
	outcome instruction.Outcome
	// adjust sets what the language can't say.
	adjust func(in *instruction.Instruction, number int)
}

func costCases() map[instruction.Kind]costCase {
	const settled = instruction.Settled
	ownBond := func(in *instruction.Instruction, number int) {
		if in.Asset != "" {
			in.Asset = numberedBond(firstOwnBond + number)
		} else if in.ISIN != "" {
			in.ISIN = numberedBond(firstOwnBond + number)
		}
	}
	ownKey := func(in *instruction.Instruction, _ int) {
		if in.Kind == instruction.AnnounceKey || in.Kind == instruction.RestoreKey {
			in.Version = 1
		}
	}
	laterDate := func(in *instruction.Instruction, number int) { in.Date += instruction.Date(7 * (1 + number%16)) }
	noAmendment := func(in *instruction.Instruction, _ int) { in.Amendment = "none" }
	trade, issue := []string{"t$ FOP 0>2 bond=1 due=9h hold"}, []string{"i$ ISSUE by=1 >1 bond=1"}
	member, user := "m$ ADMIT by=1 subject=9$ key=m$", "u$ ADD_USER by=9$ user=u role=instruct limit=EUR:1:1"
	lock := []string{"s$ DELIVER_FREE 0/rich>2 bond=1 agent=1", "r$ RECEIVE_FREE 0/rich>2 bond=1 agent=1"}
	notice := []string{member, "n$ ANNOUNCE_KEY by=1 subject=9$ key=n$"}
	return map[instruction.Kind]costCase{
		instruction.FOP:           {nil, "0/rich>2 bond=1", settled, nil},
		instruction.DVP:           {nil, "0/rich>2 bond=1 EUR=1", settled, nil},
		instruction.Pay:           {nil, "0/rich>2 EUR=1", settled, nil},
		instruction.Deliver:       {[]string{"r$ RECEIVE 0/rich>2 bond=1 EUR=1"}, "0/rich>2 bond=1 EUR=1", settled, nil},
		instruction.Receive:       {[]string{"d$ DELIVER 0/rich>2 bond=1 EUR=1"}, "0/rich>2 bond=1 EUR=1", settled, nil},
		instruction.DeliverFree:   {[]string{"r$ RECEIVE_FREE 0/rich>2 bond=1"}, "0/rich>2 bond=1", settled, nil},
		instruction.ReceiveFree:   {[]string{"d$ DELIVER_FREE 0/rich>2 bond=1"}, "0/rich>2 bond=1", settled, nil},
		instruction.Cancel:        {trade, "by=0 target=t$", settled, nil},
		instruction.Hold:          {[]string{"t$ FOP 0>2 bond=1 due=9h"}, "by=0 target=t$", settled, nil},
		instruction.Release:       {trade, "by=0 target=t$", settled, nil},
		instruction.Modify:        {trade, "by=0 target=t$ priority=top", settled, nil},
		instruction.Issue:         {nil, "by=1 >1 bond=1", settled, ownBond},
		instruction.Redeem:        {nil, "by=1 0/rich> bond=1", settled, nil},
		instruction.Fund:          {nil, "by=2 >0 EUR=1", settled, nil},
		instruction.Withdraw:      {nil, "by=2 0/rich> EUR=1", settled, nil},
		instruction.Admit:         {nil, "by=1 subject=9$ key=m$", settled, func(in *instruction.Instruction, number int) { in.BIC = numberedBIC(firstOwnBond + number) }},
		instruction.Suspend:       {[]string{member}, "by=1 subject=9$", settled, nil},
		instruction.Reinstate:     {[]string{member, "s$ SUSPEND by=1 subject=9$"}, "by=1 subject=9$", settled, nil},
		instruction.ReplaceKey:    {[]string{member}, "by=9$ key=n$", settled, nil},
		instruction.RevokeKey:     {[]string{member}, "by=9$ key=n$", settled, nil},
		instruction.AnnounceKey:   {[]string{member}, "by=1 subject=9$ key=n$", settled, ownKey},
		instruction.RestoreKey:    {notice, "by=1 subject=9$ key=n$", settled, ownKey},
		instruction.Object:        {notice, "by=9$", settled, ownKey},
		instruction.Void:          {nil, "by=0", instruction.Cancelled, nil},
		instruction.Reserve:       {[]string{member}, "by=9$ target=t", settled, func(in *instruction.Instruction, _ int) { in.Until = in.Expiry }},
		instruction.Appoint:       {[]string{member}, "by=1 subject=9$ office=issuer", settled, nil},
		instruction.Dismiss:       {[]string{member, "a$ APPOINT by=1 subject=9$ office=issuer"}, "by=1 subject=9$ office=issuer", settled, nil},
		instruction.Assign:        {issue, "by=1 subject=3 asset=bond", settled, ownBond},
		instruction.Register:      {nil, "by=1 asset=bond terms=EUR:1:1", settled, ownBond},
		instruction.Amend:         {nil, "by=1", instruction.AmendmentRefused, noAmendment},
		instruction.Petition:      {nil, fmt.Sprint("key=k by=", instruction.Anyone), instruction.AmendmentRefused, noAmendment},
		instruction.Retract:       {nil, "by=1", instruction.NothingToRetract, func(in *instruction.Instruction, number int) { in.Serial = uint64(1 + number) }},
		instruction.AddUser:       {[]string{member}, "by=9$ user=u role=approve", settled, nil},
		instruction.RevokeUser:    {[]string{"u$ ADD_USER by=3 user=u$ role=approve"}, "by=3 user=u$", settled, nil},
		instruction.SetPolicy:     {[]string{member}, "by=9$ roots=1 approve-free", settled, nil},
		instruction.Approve:       {[]string{member, user, "o$ OPEN >9$", "p$ PAY 9$>0 EUR=2 as=u"}, "by=9$ target=p$", settled, nil},
		instruction.AddHoliday:    {nil, "by=1 date=Mon", settled, laterDate},
		instruction.SetCutOffs:    {nil, "by=1 date=Mon dvp=16:00 fop=18:00", settled, laterDate},
		instruction.Pledge:        {nil, "0/rich>0/rich~pledge~2 subject=2 bond=1", settled, nil},
		instruction.EndPledge:     {[]string{"p$ PLEDGE 0/rich>0/rich~pledge~2 subject=2 bond=1"}, "by=2 0/rich~pledge~2>2 bond=1", settled, nil},
		instruction.Open:          {nil, ">0/o$", settled, nil},
		instruction.ShareCash:     {[]string{"o$ OPEN >0/o$"}, "0/o$>0", settled, nil},
		instruction.AskWithdrawal: {nil, "0/rich>2/WITHDRAWALS EUR=1", settled, nil},
		instruction.Sweep:         {[]string{"o$ OPEN >0/o$"}, "0/o$>2/WITHDRAWALS EUR=1", instruction.Standing, nil},
		instruction.Total:         {nil, "by=1 asset=bond", settled, nil},
		instruction.StartPayment:  {lock, "by=1 target=s$", settled, nil},
		instruction.Unlock:        {append(lock, "p$ START_PAYMENT by=1 target=s$"), "by=1 target=s$ secret=delivers", settled, nil},
		instruction.Coupon:        {issue, "1> bond=1 EUR=1 due=9h", instruction.AwaitingDate, ownBond},
		instruction.Repay:         {issue, "1> bond=1 EUR=1 due=9h", instruction.AwaitingDate, ownBond},
		instruction.Freeze:        {[]string{"o$ OPEN >0/o$"}, "by=5 >0/o$", settled, nil},
		instruction.Thaw:          {[]string{"o$ OPEN >0/o$", "f$ FREEZE by=5 >0/o$"}, "by=5 >0/o$", settled, nil},
		instruction.FreezeBond:    {issue, "by=5 asset=bond", settled, ownBond},
		instruction.ThawBond:      {append(issue, "f$ FREEZE_BOND by=5 asset=bond"), "by=5 asset=bond", settled, ownBond},
		instruction.CloseOut:      {[]string{member, "s$ SUSPEND by=1 subject=9$"}, "by=5 subject=9$", settled, nil},
		instruction.MoveAccounts:  {nil, "by=5 77/o$> subject=0", settled, nil},
		instruction.TakeOver:      {nil, "by=0 77/rich>0 bond=1", settled, nil},
	}
}

const firstOwnBond = 100_000

func numberedBond(number int) string {
	for check := 0; ; check++ {
		if isin := fmt.Sprintf("XS%09d%d", number, check); instruction.CheckISIN(isin) == nil {
			return isin
		}
	}
}

func numberedBIC(number int) string {
	return fmt.Sprintf("BANKGB2%c%03X", 'A'+number>>12%14, number%(1<<12))
}

// A sizedLedger has so many of everything.
type sizedLedger struct {
	*script
	now int64
}

func newSizedLedger(size int) *sizedLedger {
	holdings, accounts := parseOpening("0/rich bond=1000000 EUR=1000000\n77/rich bond=1000000\n")
	d := foundDepository(nil, holdings, accounts, func(file *genesis.File) { file.Settlement.FoPCutOff, file.Settlement.DvPCutOff = 23*60, 23*60 })
	d.Limits.Budget, d.Limits.Payouts = math.MaxInt, math.MaxInt32
	c := &sizedLedger{&script{play: newPlay(d), sent: map[string]sent{}}, parseTime("Fri1:00")}
	c.play.apply(c.block(1, nil, "a ADMIT by=1 subject=5 key=supervisor", "b APPOINT by=1 subject=5 office=supervisor", "c SUSPEND by=1 subject=77"))
	c.play.apply(c.block(1, nil, "d MOVE_ACCOUNTS by=5 77/*> subject=0"))
	each := func(in *instruction.Instruction, number int) {
		switch {
		case in.Kind == instruction.Admit && in.Subject%2 == 0:
			in.BIC = numberedBIC(number)
		case in.Date != 0:
			in.Date += instruction.Date(700 + 7*number)
		case in.Asset != "":
			in.Asset = numberedBond(number)
		case in.Kind == instruction.Issue || in.Kind.IsPayout():
			in.ISIN = numberedBond(number)
		}
	}
	c.play.apply(c.block(size, each,
		"A$ ADMIT by=1 subject=1$0 key=A$", "B$ APPOINT by=1 subject=1$0 office=issuer", "C$ APPOINT by=1 subject=1$0 office=cash-agent",
		"D$ ADMIT by=1 subject=1$1 key=D$", "E$ APPOINT by=1 subject=1$1 office=supervisor",
		"F$ REGISTER by=1 asset=bond terms=EUR:1:1", "G$ ISSUE by=1 >1 bond=1", "H$ ASSIGN by=1 subject=3 asset=bond", "I$ COUPON 3> bond=1 EUR=1 due=20h",
		"J$ OPEN >2/J$", "K$ FREEZE by=5 >2/J$", "L$ MOVE_ACCOUNTS by=5 77/L$> subject=2", "M$ DVP 0>2 bond=1 EUR=1 due=20h", "N$ DELIVER 0>2 bond=2 EUR=1 due=20h",
		"O$ ADD_USER by=2 user=O$ role=approve", "P$ SET_CUTOFFS by=1 date=Mon dvp=16:00 fop=18:00", "Q$ ADD_HOLIDAY by=1 date=Tue"))
	return c
}

// block repeats some lines, in a block that is dated after any notice so far.
func (c *sizedLedger) block(times int, adjust func(*instruction.Instruction, int), lines ...string) Block {
	c.now += 3000
	block := Block{Time: c.now}
	for number := range times {
		for _, line := range lines {
			body := c.parseInstruction(strings.Fields(strings.ReplaceAll(line, "$", fmt.Sprintf("%04d", number))), c.now, func(in *instruction.Instruction) {
				if adjust != nil {
					adjust(in, number)
				}
			})
			block.Bodies = append(block.Bodies, ledgertest.SignedTogether(body, c.now))
		}
	}
	return block
}

// withBlockOf calls measure with a block of so many instructions of a kind, which it must apply and undo.
func (c *sizedLedger) withBlockOf(kind instruction.Kind, of costCase, count int, measure func(Block)) {
	start := c.now
	c.sent = map[string]sent{}
	c.play.Apply(c.block(count, of.adjust, of.before...))
	measure(c.block(count, of.adjust, fmt.Sprintf("x$ %v %s", kind, of.line)))
	c.play.Undo()
	c.now = start
}

// bytesFor returns what a thousand more instructions allocate. A block may copy a table once, however many of them change it.
func (c *sizedLedger) bytesFor(t *testing.T, kind instruction.Kind, of costCase) int64 {
	least := map[int]int64{200: math.MaxInt64, 1200: math.MaxInt64}
	c.withBlockOf(kind, of, 1200, func(block Block) {
		for _, count := range []int{1200, 200, 1200, 200} { // A table may double in one try.
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			effects := c.play.Apply(Block{Time: block.Time, Bodies: block.Bodies[:count]})
			runtime.ReadMemStats(&after)
			c.play.Undo()
			least[count] = min(least[count], int64(after.TotalAlloc-before.TotalAlloc))
			outcomes := map[instruction.Outcome]int{}
			for _, leaf := range effects.Leaves {
				if must.Get(instruction.DecodeBody(leaf.Body)).Kind == kind {
					outcomes[leaf.Outcome]++
				}
			}
			if outcomes[of.outcome] < count {
				t.Fatalf("%d instructions have had the outcomes %v", count, outcomes)
			}
		}
	})
	return least[1200] - least[200]
}

const smallState, largeState = 40, 4000

func TestNoInstructionCostsMoreOnALargerState(t *testing.T) {
	testkit.Slow(t)
	small, large, cases := newSizedLedger(smallState), newSizedLedger(largeState), costCases()
	for kind := range instruction.Kind(math.MaxUint8) {
		if _, err := instruction.ParseKind(kind.String()); err != nil || kind == instruction.Claim || kind.IsProceeds() { // Only the ledger writes these.
			continue
		}
		t.Run(kind.String(), func(t *testing.T) {
			of, hasCase := cases[kind]
			if !hasCase {
				t.Fatal("the kind has no case")
			}
			if few, many := small.bytesFor(t, kind, of), large.bytesFor(t, kind, of); many > 2*few {
				t.Errorf("a thousand take %d bytes, and %d on a state a hundred times as large", few, many)
			}
		})
	}
}

var countedRun = flag.String("counted-run", "", "the size of the state and the number of instructions, for a child of TestNoInstructionScansTheState")

// A scan needn't allocate. So this builds the tests with coverage, which counts how often each piece of the ledger's code runs.
func TestNoInstructionScansTheState(t *testing.T) {
	testkit.Slow(t)
	var size, count int
	if _, err := fmt.Sscan(*countedRun, &size, &count); err == nil {
		c := newSizedLedger(size)
		for kind, of := range costCases() {
			c.withBlockOf(kind, of, 1200, func(block Block) {
				c.play.Apply(Block{Time: block.Time, Bodies: block.Bodies[:count]})
				c.play.Undo()
			})
		}
		return
	}
	t.Parallel()
	program, profile := filepath.Join(t.TempDir(), "counted"), filepath.Join(t.TempDir(), "profile")
	run := func(name string, arguments ...string) {
		if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	run("go", "test", "-c", "-vet=off", "-tags=", "-covermode=count", "-coverpkg=./...", "-o", program) // Invariants do scan.
	runsFor := func(size int) map[string]int {
		runs := map[string]int{}
		for count, sign := range map[int]int{200: -1, 1200: 1} {
			run(program, "-test.run="+t.Name(), "-test.coverprofile="+profile, fmt.Sprint("-counted-run=", size, " ", count))
			for line := range strings.Lines(string(must.Get(os.ReadFile(profile)))) {
				if fields := strings.Fields(line); len(fields) == 3 {
					runs[fields[0]] += sign * must.Get(strconv.Atoi(fields[2]))
				}
			}
		}
		return runs
	}
	// One kind's scan adds 4,000,000. Deeper trees, and hash tables that are fuller or double, add up to 300,000.
	const slack = 1_000_000
	few, many := runsFor(smallState), runsFor(largeState)
	if len(many) == 0 {
		t.Fatal("nothing was counted")
	}
	for code, runs := range many {
		if runs > 2*few[code]+slack {
			t.Errorf("for a thousand of each kind, %s runs %d times, and %d on a state a hundred times as large", code, few[code], runs)
		}
	}
}

// A day's books read every member's, so each must cost the same however many others there are.
func TestOneMembersBooksCostNoMoreAmongManyMembers(t *testing.T) {
	bytesAmong := func(members int) uint64 {
		s := newScript(t, math.MaxInt)
		var admissions strings.Builder
		for id := range members {
			fmt.Fprintf(&admissions, "m%d ADMIT by=1 subject=%[1]d key=m\n", 100+id)
		}
		s.block("1s", admissions.String())
		snapshot := s.play.Snapshot()
		defer snapshot.Release()
		s.block("2s", "later PAY 0>2 EUR=1")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range 100 {
			snapshot.AppendBooks(nil, 0)
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := bytesAmong(smallState), bytesAmong(largeState); many > 2*few {
		t.Errorf("they take %d bytes, and %d among a hundred times as many members", few, many)
	}
}
