package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func restore(file *genesis.File, height uint64, snapshot []byte) (*Ledger, error) {
	return Restore(file, height, bytes.NewReader(snapshot), int64(len(snapshot)))
}

func world() (file *genesis.File, holdings []Holding, opening []byte) {
	ledgertest.Holdings(func(account instruction.Account, asset string, quantity uint64) {
		holdings = append(holdings, Holding{account, asset, quantity})
	})
	var buffer bytes.Buffer
	file = &genesis.File{Opening: must.Get(WriteOpening(&buffer, holdings, accepting(holdings)...))}
	ledgertest.Found(file)
	file.Settlement = ledgertest.Settlement
	seatValidators(file)
	return file, holdings, buffer.Bytes()
}

func accepting(holdings []Holding) (accounts []Account) {
	for _, holding := range holdings {
		accounts = append(accounts, Account{Account: holding.Account, Unsolicited: true})
	}
	return accounts
}

func opened() *Ledger { return openedWith(genesis.DefaultParameters()) }

func openedWith(parameters genesis.Parameters) *Ledger {
	file, _, opening := world()
	file.Parameters = parameters
	return must.Get(Open(file, bytes.NewReader(opening), int64(len(opening))))
}

func encode(snapshot *Snapshot) []byte {
	defer snapshot.Release()
	var buffer bytes.Buffer
	if err := snapshot.Write(&buffer); err != nil {
		panic(err)
	}
	return buffer.Bytes()
}

// trial runs the ledger and the naive one side by side.
type trial struct {
	*testing.T
	source *ledgertest.Source
	ledger *Ledger
	// steps[0] is the last committed block.
	steps []step
	seen  map[instruction.Outcome]int
	// saved is the checkpoint of steps[0].
	saved  Saved
	pieces ledgertest.Pieces
}

type step struct {
	height uint64
	naive  *naive.Ledger
	// early was encoded at once. The late one must match it, whatever came between.
	early []byte
	late  *Snapshot
}

// These count the netted leaves, and the holders' proceeds, among the outcomes that a trial has seen.
const netted, proceeds instruction.Outcome = 0, 2

func TestAgreesWithNaiveLedgerThroughForksAndRestarts(t *testing.T) {
	testkit.Slow(t)
	seen := runTrials(t, state.StandardLimits)
	t.Run("users", func(t *testing.T) { maps.Copy(seen, runTrials(t, state.StandardLimits, withUsers)) })
	t.Run("collateral", func(t *testing.T) { maps.Copy(seen, runTrials(t, state.StandardLimits, withCollateral)) })
	t.Run("locks", func(t *testing.T) { maps.Copy(seen, runTrials(t, state.StandardLimits, withCollateral, withLocks)) })
	t.Run("locks and users", func(t *testing.T) { runTrials(t, tightLimits, withLocks, withUsers) })
	t.Run("oversight", func(t *testing.T) {
		seen := runTrials(t, state.StandardLimits, withCollateral, withLocks, withOversight)
		if min(seen[instruction.AccountFrozen], seen[instruction.BondFrozen], seen[instruction.ClosedOut]) == 0 {
			t.Errorf("the trials never froze, or never closed out: %v", seen)
		}
	})
	t.Run("oversight and users", func(t *testing.T) { runTrials(t, tightLimits, withOversight, withUsers) })
	t.Run("collateral and users", func(t *testing.T) { runTrials(t, state.StandardLimits, withCollateral, withUsers) })
	for _, outcome := range append(instruction.Outcomes(), netted, proceeds) {
		if expected := outcome <= instruction.BeingRepaid || !outcome.Ended() && !outcome.IsFailing() && outcome != instruction.Standing && outcome != instruction.Swept && outcome != instruction.AwaitingTurn; expected && seen[outcome] == 0 && outcome != instruction.RefUsed && outcome != instruction.TooManyOpen && outcome != instruction.LimitReached {
			t.Errorf("the trials never produced %q", outcome)
		}
	}
}

func withOversight(s *ledgertest.Source) { s.Oversight = true }

func withLocks(s *ledgertest.Source) { s.Locks = true }

func withCollateral(s *ledgertest.Source) { s.Collateral = true }

func withUsers(s *ledgertest.Source) { s.Staff = new(ledgertest.Staff) }

func TestAgreesWithNaiveLedgerOnUsersWhoseRefsAreForgotten(t *testing.T) {
	parameters := genesis.DefaultParameters()
	parameters.RefsKept = 64
	if seen := runTrialsWith(t, state.StandardLimits, parameters, withUsers); seen[instruction.AwaitingApproval] == 0 {
		t.Errorf("nothing ever awaited approval: %v", seen)
	}
}

func TestAgreesWithNaiveLedgerOnCosignersRefs(t *testing.T) {
	parameters := genesis.DefaultParameters()
	parameters.RefsKept = 64
	withCosignerRefs := func(s *ledgertest.Source) { s.Unordered, s.CosignerRefs = true, true }
	runTrialsWith(t, state.StandardLimits, parameters, withCosignerRefs)
	t.Run("users", func(t *testing.T) { runTrialsWith(t, state.StandardLimits, parameters, withCosignerRefs, withUsers) })
}

func TestAgreesWithNaiveLedgerOnJointSignatures(t *testing.T) {
	parameters := genesis.DefaultParameters()
	parameters.RefsKept = 64
	withStandIns := func(s *ledgertest.Source) { s.Unordered, s.StandIns = true, true }
	runTrialsWith(t, state.StandardLimits, parameters, withStandIns, withUsers)
}

// Every founder starts with 15 positions, and there is room for one more member and one more asset.
var tightLimits = Limits{Members: ledgertest.Founders + 1, Assets: 4, AssetsMade: 1, Accounts: 6, Positions: 16, Unsolicited: 15, KeyVersions: 3, Open: 2, Unagreed: 2, Payouts: 3, Owed: state.StandardLimits.Owed, Work: state.StandardLimits.Work,
	Window: state.StandardLimits.Window, Misses: 2, Places: 2, Budget: math.MaxInt}

func TestEveryStateAtTheLimitsSurvivesACheckpoint(t *testing.T) {
	t.Run("collateral", func(t *testing.T) { runTrials(t, tightLimits, withCollateral) })
	if seen := runTrials(t, tightLimits); seen[instruction.LimitReached] == 0 || seen[instruction.TooManyOpen] == 0 {
		t.Errorf("the trials never reached the limits: %v", seen)
	}
}

// There is room for both of the assets that the opening lacks, but not for one member to make them both.
func TestAgreesWithNaiveLedgerOnWhoMayMakeAssets(t *testing.T) {
	testkit.Slow(t)
	limits := state.StandardLimits
	limits.AssetsMade, limits.SpareAssets = 1, 0
	if seen := runTrials(t, limits); seen[instruction.LimitReached] == 0 {
		t.Errorf("the trials never reached the limit: %v", seen)
	}
}

// Only the first of the assets that the opening lacks can be made, as a spare one.
func TestAgreesWithNaiveLedgerOnWhatMembersLeaveOthers(t *testing.T) {
	testkit.Slow(t)
	limits := state.StandardLimits
	limits.Unagreed, limits.AssetsMade, limits.SpareAssets = 2, 0, tightLimits.Assets
	if seen := runTrials(t, limits); seen[instruction.TooManyOpen] == 0 || seen[instruction.LimitReached] == 0 {
		t.Errorf("the trials never reached the limits: %v", seen)
	}
}

func TestAgreesWithNaiveLedgerOnSpareRoomForOpenTrades(t *testing.T) {
	limits := state.StandardLimits
	limits.Open, limits.SpareOpen = 1, 8
	if seen := runTrials(t, limits); seen[instruction.TooManyOpen] == 0 {
		t.Errorf("the trials never reached the limit: %v", seen)
	}
}

func TestAgreesWithNaiveLedgerWhenTradesCompete(t *testing.T) {
	limits := state.StandardLimits
	limits.Positions, limits.Unsolicited = 18, 16
	if seen := runTrials(t, limits, func(s *ledgertest.Source) { s.Crowded = true }); seen[netted] == 0 || seen[instruction.LimitReached] == 0 {
		t.Errorf("the trials never netted, or never reached a quota: %v", seen)
	}
}

// runTrials returns how often each outcome came up.
func runTrials(t *testing.T, limits Limits, adjustments ...func(*ledgertest.Source)) map[instruction.Outcome]int {
	return runTrialsWith(t, limits, genesis.DefaultParameters(), adjustments...)
}

func runTrialsWith(t *testing.T, limits Limits, parameters genesis.Parameters, adjustments ...func(*ledgertest.Source)) map[instruction.Outcome]int {
	seen := map[instruction.Outcome]int{}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			file, holdings, _ := world()
			r := &trial{T: t, source: ledgertest.NewSource(seed), ledger: openedWith(parameters), seen: seen, pieces: ledgertest.Pieces{}}
			r.ledger.Limits, file.Parameters = limits, parameters
			r.source.Schedules, r.source.Payouts = true, seed%2 == 0
			if parameters != genesis.DefaultParameters() {
				r.source.Unordered = true
			}
			for _, adjust := range adjustments {
				adjust(r.source)
			}
			r.steps = []step{r.step(0, naive.New(file, asNaive(holdings), naive.Limits(limits)))}
			r.saved = r.ledger.Snapshot().SaveFirst(r.pieces.Keep)
			for range 100 {
				r.advance()
				r.compareFinalState()
			}
		})
	}
	return seen
}

func asNaive(holdings []Holding) (converted []naive.Holding) {
	for _, holding := range holdings {
		converted = append(converted, naive.Holding(holding))
	}
	return converted
}

// restore returns the ledger that a step's snapshot holds.
func (r *trial) restore(s step) *Ledger {
	restored, err := restore(founding(), s.height, s.early)
	if err != nil || !bytes.Equal(encode(restored.Snapshot()), s.early) {
		r.Fatalf("the state at height %d does not survive a checkpoint: %v", s.height, err)
	}
	restored.Limits = r.ledger.Limits
	return restored
}

func (r *trial) step(height uint64, state *naive.Ledger) step {
	s := step{height, state, encode(r.ledger.Snapshot()), r.ledger.Snapshot()}
	r.restore(s)
	return s
}

func (r *trial) finish(s step) {
	if !bytes.Equal(encode(s.late), s.early) {
		r.Fatalf("the snapshot of height %d was changed by later blocks", s.height)
	}
}

func (r *trial) advance() {
	switch choice := r.source.IntN(20); {
	case choice == 0:
		r.restart()
	case choice < 10 || len(r.steps) == 1:
		r.apply()
	case choice < 13:
		r.finish(r.steps[len(r.steps)-1])
		r.steps = r.steps[:len(r.steps)-1]
		r.ledger.Undo()
	default:
		r.ledger.Commit()
		r.finish(r.steps[0])
		r.steps = r.steps[1:]
		r.ledger.layers[r.ledger.final].snapshots++
		previous := r.saved
		r.saved = (&Snapshot{ledger: r.ledger, at: r.ledger.layers[r.ledger.final]}).Save(previous, r.pieces.Keep)
		previous.Release()
	}
}

func (r *trial) restart() {
	final, limits := r.steps[0], r.ledger.Limits
	if final.height == 0 {
		r.ledger = r.restore(final)
		r.saved.Snapshot = r.ledger.Snapshot()
	} else {
		var err error
		r.ledger, r.saved, err = Load(founding(), r.saved.Checkpoint, Source{Fetch: r.pieces.Fetch, Beside: func(work func()) { go work() }})
		if err != nil || !bytes.Equal(encode(r.ledger.Snapshot()), final.early) {
			r.Fatalf("the state at height %d is not that of its checkpoint: %v", final.height, err)
		}
		r.ledger.Limits = limits
	}
	r.steps = []step{r.step(final.height, final.naive)}
}

func (r *trial) apply() {
	parent := r.steps[len(r.steps)-1]
	versions := map[uint64]uint64{}
	for id, member := range parent.naive.Members {
		versions[id] = member.KeyVersion
	}
	block := Block{Time: 1_000_000 + 2000*int64(parent.height)}
	if r.source.Height = parent.height + 1; r.source.Staff != nil {
		r.source.Staff = ledgertest.StaffOf(parent.naive)
	}
	block.Bodies = r.source.Block([]int{10, 40, 40, 306}[r.source.IntN(4)], block.Time, versions)
	want, effects := parent.naive.After(block.Time, block.Bodies), r.ledger.Apply(block)
	var got []naive.Leaf
	for i, leaf := range effects.Leaves {
		got = append(got, naive.Leaf{Body: string(leaf.Body), Outcome: leaf.Outcome, Progress: leaf.Said()})
		r.seen[leaf.Outcome]++
		if leaf.Said().Netted {
			r.seen[netted]++
		}
		in := must.Get(instruction.DecodeBody(leaf.Body))
		if in.Kind.IsProceeds() {
			r.seen[proceeds]++
		}
		if leaf.IsFirstOrLast() && !slices.Contains(effects.Refs, Ref{Key: in.RefKey(), Height: parent.height + 1, Leaf: uint32(i)}) {
			r.Fatalf("leaf %d is not among the refs", i)
		}
	}
	if err := want.Compare(got); err != nil {
		r.Fatalf("at height %d, %v", parent.height+1, err)
	}
	r.steps = append(r.steps, r.step(parent.height+1, want))
}

func (r *trial) compareFinalState() {
	final := r.steps[0]
	for _, id := range ledgertest.Members {
		if height, got := r.ledger.Positions(id); height != final.height || !slices.Equal(asNaive(got), final.naive.Holdings(id)) {
			r.Fatalf("positions of %d at %d:\n got %v\nwant %v", id, height, got, final.naive.Holdings(id))
		}
		same := func(a OpenTrade, b naive.OpenTrade) bool {
			return reflect.DeepEqual(naive.OpenTrade{Body: a.Body, Step: a.Step, Progress: a.Progress, Lapse: a.Lapse, SellersBody: a.SellersBody}, b)
		}
		if _, got := r.ledger.OpenTrades(id); !slices.EqualFunc(got, final.naive.OpenTrades(id), same) {
			r.Fatalf("the open trades of %d differ", id)
		}
		if got, _ := r.ledger.Membership().Member(id); naive.Member(got) != final.naive.Members[id] {
			r.Fatalf("got %+v, want %+v", got, final.naive.Members[id])
		}
	}
}

func tally(l *Ledger, block Block) map[instruction.Outcome]int {
	counts := map[instruction.Outcome]int{}
	for _, leaf := range l.Apply(block).Leaves {
		counts[leaf.Outcome]++
	}
	return counts
}

// Both credits of a DvP within one member open a position, and there is room for only one.
func TestATradeWithinOneMemberRespectsItsLimit(t *testing.T) {
	l := opened()
	l.Limits.Positions = 17
	issue := instruction.Instruction{Kind: instruction.Issue, Ref: "issue", Expiry: 10, By: 1,
		To: instruction.Account{Member: 1, ID: "new"}, ISIN: ledgertest.Bonds[2], Quantity: 2}
	trade := instruction.Instruction{Kind: instruction.DVP, Ref: "trade", Expiry: 10,
		From: issue.To, To: instruction.Account{Member: 1, ID: "0"}, ISIN: issue.ISIN, Quantity: 1, Currency: "USD", Amount: 1}
	open := instruction.Instruction{Kind: instruction.Open, Ref: "open", Expiry: 10, To: issue.To}
	got := tally(l, Block{Bodies: [][]byte{ledgertest.Body(open, nil), ledgertest.Body(issue, nil), ledgertest.Body(trade, nil)}})
	if got[instruction.Settled] != 2 || got[instruction.LimitReached] != 1 || l.store.Books[1].Size != 16 {
		t.Errorf("outcomes %v, and %d positions", got, l.store.Books[1].Size)
	}
}

func TestAStateBeyondTheLimitsIsStillRestored(t *testing.T) {
	l := opened()
	l.Limits.KeyVersions *= 2
	var block Block
	for version := range uint64(state.StandardLimits.KeyVersions) {
		in := instruction.Instruction{Kind: instruction.ReplaceKey, Ref: fmt.Sprint(version), Expiry: 10, Key: ledgertest.Key(0, version+1)}
		block.Bodies = append(block.Bodies, ledgertest.Body(in, map[uint64]uint64{0: version}))
	}
	l.Apply(block)
	snapshot := encode(l.Snapshot())
	restored, err := restore(founding(), 1, snapshot)
	must.Succeed(t, err)
	if member, _ := restored.Membership().Member(0); member.KeyVersion != uint64(state.StandardLimits.KeyVersions) {
		t.Errorf("key version %d", member.KeyVersion)
	}
}

// Two of the operators 0, 1 and 3 must sign.
func TestOperatorsCannotSuspendThemselvesBelowTheirThreshold(t *testing.T) {
	l := opened()
	for i, test := range []struct {
		kind             instruction.Kind
		subject, by, and uint64
		settles          int
	}{
		{instruction.Suspend, 1, 0, 1, 0}, // 3 may have lost its key
		{instruction.Suspend, 3, 0, 1, 1},
		{instruction.Suspend, 1, 0, 1, 0},
		{instruction.Suspend, 0, 0, 1, 0},
		{instruction.Reinstate, 3, 0, 1, 1},
	} {
		in := instruction.Instruction{Kind: test.kind, Ref: fmt.Sprint(i), Expiry: 10, By: test.by, Subject: test.subject}
		if got := tally(l, Block{Bodies: [][]byte{ledgertest.Body(in, nil, test.and)}}); got[instruction.Settled] != test.settles {
			t.Errorf("step %d: %v", i, got)
		}
	}
}

func TestOpening(t *testing.T) {
	file, holdings, opening := world()
	slices.Reverse(holdings)
	if must.Get(WriteOpening(new(bytes.Buffer), holdings, accepting(holdings)...)) != file.Opening {
		t.Error("the order of the holdings changes the opening")
	}
	for name, extra := range map[string]Holding{
		"a bad asset": {Account: holdings[0].Account, Asset: "US0378331006", Quantity: 1},
		"an overflow": {Account: holdings[0].Account, Asset: "USD", Quantity: MaxPosition},
	} {
		if _, err := WriteOpening(new(bytes.Buffer), append(holdings, extra)); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	for i := range opening {
		changed := bytes.Clone(opening)
		changed[i] ^= 1
		if _, err := Open(file, bytes.NewReader(changed), int64(len(changed))); err == nil {
			t.Fatalf("an opening with byte %d changed was accepted", i)
		}
	}
}

func TestLargeOpeningSurvivesItsEncoding(t *testing.T) {
	file, _, _ := world()
	var holdings []Holding
	for number := range uint64(40_000) {
		holdings = append(holdings, Holding{instruction.Account{Member: 1, ID: fmt.Sprint(number * number * number)}, "USD", number + 1})
	}
	var opening bytes.Buffer
	file.Opening = must.Get(WriteOpening(&opening, holdings))
	if _, got := must.Get(Open(file, &opening, int64(opening.Len()))).Positions(1); !slices.Equal(got, holdings) {
		t.Error("the positions differ from the holdings")
	}
}

func FuzzRestore(f *testing.F) {
	l := opened()
	source := ledgertest.NewSource(1)
	source.Schedules, source.Payouts = true, true
	block := Block{Time: 1_000_000, Bodies: source.Block(200, 1_000_000, nil)}
	l.Apply(block)
	f.Add(encode(l.Snapshot()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if restored, err := restore(founding(), 1, data); err == nil {
			restored.Apply(block)
			restored.Positions(0)
			encode(restored.Snapshot())
		}
	})
}

var founding = sync.OnceValue(func() *genesis.File {
	file, _, _ := world()
	return file
})

// A relay needs 2 GB with a million trades waiting.
func TestTheDefaultQuotasLeaveRoomForEveryMember(t *testing.T) {
	const members = 180
	limits := state.LimitsOf(&genesis.File{Members: make([]genesis.Member, members)})
	if members*limits.AssetsMade+limits.SpareAssets > limits.Assets {
		t.Errorf("%d issuers can use up all assets", (limits.Assets-limits.SpareAssets)/limits.AssetsMade+1)
	}
	if !limits.MayMakeAsset(32_767, 100_000) || limits.MayMakeAsset(32_768, 100_000) || limits.MayMakeAsset(limits.AssetsMade, limits.SpareAssets) {
		t.Error("an issuer can't have 32,768 of the spare assets, or can have more")
	}
	if open := members*int64(limits.Open) + int64(limits.SpareOpen); open > 1<<22 {
		t.Errorf("the members can keep %d trades in every relay's memory", open)
	}
	const tradeSize, accountSize, positionSize = 2000, 45, 16
	if each := limits.Open*tradeSize + limits.Accounts*accountSize + limits.Positions*positionSize; each > 60<<20 {
		t.Errorf("one member's share takes %d bytes of every relay's memory", each)
	}
	if most := genesis.DefaultMaxOpen*tradeSize + limits.Accounts*accountSize + limits.Positions*positionSize; most > 295e6 {
		t.Errorf("with the spare room, one member can take %d bytes of every relay's memory", most)
	}
}

// Bug 1219. The coupon's cycle is made up 2,250 ms after the last, which is just after the repayment's record time.
func TestARepaymentsRecordTimePutsNoMissedCycleOff(t *testing.T) {
	file, holdings, _ := world()
	file.Parameters = genesis.DefaultParameters()
	ledger, plain := opened(), naive.New(file, asNaive(holdings), naive.Limits(state.StandardLimits))
	coupon := instruction.Instruction{
		Kind: instruction.Coupon, Ref: "coupon", Expiry: 1_010_000, From: instruction.Account{Member: 1, ID: "0"}, ISIN: ledgertest.Bonds[1],
		Currency: "USD", Quantity: 100, Amount: 1, Schedule: instruction.Schedule{Due: 1_006_000},
	}
	repay := coupon
	repay.Kind, repay.Ref, repay.Subject, repay.Record, repay.Schedule = instruction.Repay, "repay", 0, 1_007_000, instruction.Schedule{}
	bodies := [][]byte{ledgertest.Body(coupon, nil), ledgertest.Body(repay, nil, 0, 3)}
	var got []naive.Leaf
	for _, block := range []Block{{Time: 1_005_131, Bodies: bodies}, {Time: 1_005_131}, {Time: 1_007_469}} {
		plain, got = plain.After(block.Time, block.Bodies), nil
		for _, leaf := range ledger.Apply(block).Leaves {
			got = append(got, naive.Leaf{Body: string(leaf.Body), Outcome: leaf.Outcome, Progress: leaf.Said()})
		}
		must.Succeed(t, plain.Compare(got))
	}
	if len(got) == 0 || got[0].Progress.Clock != 1_007_381 {
		t.Errorf("the last block has %v", got)
	}
}
