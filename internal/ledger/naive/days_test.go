package naive_test

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const quickDays = 32

var (
	days     = flag.Uint64("days", quickDays, "how many random days to play")
	firstDay = flag.Uint64("first-day", 0, "the seed of the first")
)

var budgets = []int{1, 3_000, 20_000, 100_000, 1_000_000}

// seeds returns those that the flags ask for, and those of days that once failed.
func seeds() []uint64 {
	all := []uint64{175, 291, 354, 410, 555, 579, 988, 1004, 1098, 1340, 1459, 1651, 1904, 1919, 2462, 3392, 3727, 6485, 200200, 5000012, 5300217}
	for day := range *days {
		all = append(all, *firstDay+day)
	}
	return all
}

func TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget(t *testing.T) {
	var seen sync.Map
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	t.Run("day", func(t *testing.T) {
		for _, seed := range seeds() {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				newDay(seed, validators).playAtEveryBudget(t, &seen)
			})
		}
	})
	for _, expected := range []any{"behind", "ahead of the clock", "netted", "proceeds", instruction.Settled, instruction.PartlySettled, instruction.Lapsed, instruction.ShortOfCash, instruction.BeingRepaid,
		instruction.OnHold, instruction.Cancelled, instruction.NotAccepted, instruction.Repeated,
		instruction.UnknownBond, instruction.UnknownCurrency, instruction.Repaid, instruction.BelowMinimum, instruction.NotAMultiple, instruction.AlreadyRegistered,
		instruction.MissedCutOff, instruction.DayHasBegun, instruction.Failing, instruction.FailingForCash, instruction.FailingForSecurities,
		instruction.RepoOpened, instruction.AwaitingLink, instruction.LinkFailed, instruction.LinksContradict, "closed repo", "repaid repo", "group", "end of a pledge",
		instruction.Swept, "claim", "shared cash", "withdrawal",
		instruction.Modify, instruction.Hold, instruction.Release, instruction.Cancel, instruction.DVP, instruction.Receive, instruction.Pay} { // These have awaited their turn.
		if _, found := seen.Load(expected); !found && *days >= quickDays {
			t.Errorf("no day had %q", expected)
		}
	}
}

func TestTheSameHoldsOnADayThatIsUpgradedHalfway(t *testing.T) {
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	for day := range *days / 2 {
		t.Run(fmt.Sprint(*firstDay+day), func(t *testing.T) {
			t.Parallel()
			d := newDay(*firstDay+day, validators)
			if d.file.Version = genesis.OldestVersion; day >= *days/4 {
				d.file.Version = genesis.Version3
			}
			d.blocks[14].Bodies = append(d.blocks[14].Bodies, ledgertest.Upgrade(d.file, d.blocks[14].Time))
			d.blocks[16].Starts, d.blocks[18].Retires = 1, true
			d.blocks[18].calm = true // What a backlog has left undone comes under the new rules.
			d.playAtEveryBudget(t, new(sync.Map))
		})
	}
}

func TestTheSameHoldsWhenInstructionsContestTheBacklogsPositions(t *testing.T) {
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	for _, seed := range seeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drawDay(seed, validators, contested).playAtEveryBudget(t, new(sync.Map))
		})
	}
}

// Bug 1496. The rest of the day is put off, so that it goes on around the end of the desks' time.
func TestTheSameHoldsOnADayThatIsHeldBackAfterADeclaredLoss(t *testing.T) {
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	for day := range *days {
		t.Run(fmt.Sprint(*firstDay+day), func(t *testing.T) {
			t.Parallel()
			d := newDay(*firstDay+day, validators)
			first := 5 + d.IntN(len(d.blocks)/2)
			for d.blocks[first].Time == d.blocks[first-1].Time {
				first++
			}
			for i := first; i < len(d.blocks); i++ {
				if d.blocks[i].PossibleLossAt = d.blocks[first].Time; i > first+6 {
					d.blocks[i].Time += epoch.RenewalTime.Milliseconds()
				}
			}
			d.playAtEveryBudget(t, new(sync.Map))
		})
	}
}

func (d *day) playAtEveryBudget(t *testing.T, seen *sync.Map) {
	want := d.playNaively(t, seen)
	for _, budget := range budgets {
		got, err := d.play(budget, seen)
		if err := cmp.Or(err, got.compare(want)); err != nil {
			t.Fatalf("at a budget of %d, %v", budget, err)
		}
	}
}

// stories has, for each instruction, the outcomes that moved something or ended it, each with the time as of which it counts.
type stories map[string][]naive.Leaf

func (s stories) add(leaves []naive.Leaf, blockTime int64) {
	for _, leaf := range leaves {
		if leaf.Progress.Clock = leaf.Progress.AsOf(blockTime); leaf.Outcome.Ended() || leaf.Outcome == instruction.Locked || leaf.Progress.Moved != (instruction.Movement{}) {
			s[leaf.Body] = append(s[leaf.Body], leaf)
		}
	}
}

func (s stories) compare(want stories) error {
	for _, body := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(s))) {
		if !slices.Equal(s[body], want[body]) {
			return fmt.Errorf("the ledger has\n%v\nand the naive one\n%v", s[body], want[body])
		}
	}
	return nil
}

func leavesOf(effects ledger.Effects) (leaves []naive.Leaf) {
	for _, leaf := range effects.Leaves {
		leaves = append(leaves, naive.Leaf{Body: string(leaf.Body), Outcome: leaf.Outcome, Progress: leaf.Said()})
	}
	return leaves
}

func (d *day) open(budget int) *ledger.Ledger {
	l := must.Get(ledger.Open(d.file, bytes.NewReader(d.opening), int64(len(d.opening))))
	l.Limits.Window, l.Limits.Misses, l.Limits.Places, l.Limits.Budget = d.window, d.allowance, d.allowance, budget
	if d.spareRoom != 0 {
		l.Limits.Borrowed, l.Limits.SpareOpen, l.Limits.Unagreed = d.spareRoom, 2*d.spareRoom, 3
	}
	return l
}

// playNaively also requires that a ledger without a budget agrees leaf for leaf.
func (d *day) playNaively(t *testing.T, seen *sync.Map) stories {
	unlimited, told := d.open(math.MaxInt), stories{}
	n := naive.New(d.file, d.holdings, naive.Limits(unlimited.Limits))
	for height, block := range d.blocks {
		n = n.KnowingOfLoss(block.PossibleLossAt).Before(block.Starts, block.Retires).After(block.Time, block.Bodies)
		if err := n.Compare(leavesOf(unlimited.Apply(block.Block))); err != nil {
			t.Fatalf("at height %d, in windows of %d, %v", height+1, d.window, err)
		}
		unlimited.Commit()
		told.add(n.Leaves, block.Time)
		for _, leaf := range n.Leaves {
			seen.Store(leaf.Outcome, true)
			noteWhatSettled(leaf, seen)
			if leaf.Outcome == instruction.Repaid && leaf.Progress.Closing {
				seen.Store("repaid repo", true)
			}
			if leaf.Progress.Netted {
				seen.Store("netted", true)
			} else if instruction.Kind(leaf.Body[0]).IsProceeds() {
				seen.Store("proceeds", true)
			}
		}
	}
	if version := n.Amendments.Epoch.Version; version != genesis.NewestVersion {
		t.Fatalf("the day has ended in protocol version %d", version)
	}
	return told
}

func noteWhatSettled(leaf naive.Leaf, seen *sync.Map) {
	in := must.Get(instruction.DecodeBody([]byte(leaf.Body)))
	for what, is := range map[string]bool{"closed repo": leaf.Progress.Closing, "group": in.Schedule.With != "", "end of a pledge": in.Kind == instruction.EndPledge,
		"claim": in.Kind == instruction.Claim, "shared cash": leaf.Progress.FromCash != "", "withdrawal": in.Kind == instruction.AskWithdrawal} {
		if is && leaf.Outcome == instruction.Settled {
			seen.Store(what, true)
		}
	}
}

// play executes the day among rival blocks that are undone, and restarts. It requires the same leaves in the same blocks as
// from a ledger that is spared both, since nodes that paused the clock at different points would fork.
func (d *day) play(budget int, seen *sync.Map) (stories, error) {
	l, spared, told, random := d.open(budget), d.open(budget), stories{}, rand.New(rand.NewPCG(d.seed, uint64(budget)))
	var clock int64
	for height, block := range d.blocks {
		if l.Limits.Budget = budget; random.IntN(5) == 0 {
			l.Apply(ledger.Block{Time: block.Time + random.Int64N(3000), Bodies: d.blocks[min(height+random.IntN(6), len(d.blocks)-1)].Bodies})
			l.Apply(ledger.Block{Time: block.Time + 3000})
			l.Undo()
			l.Undo()
		}
		if block.calm {
			l.Limits.Budget = math.MaxInt
		}
		spared.Limits = l.Limits
		effects := l.Apply(block.Block)
		leaves := leavesOf(effects)
		if want := spared.Apply(block.Block); !slices.Equal(leaves, leavesOf(want)) || effects.Positions != want.Positions || effects.Clock != want.Clock {
			return nil, fmt.Errorf("%w block %d", errForked, height+1)
		}
		if effects.Clock < clock || slices.ContainsFunc(leaves, func(leaf naive.Leaf) bool { return leaf.Progress.AsOf(block.Time) < clock }) {
			return nil, fmt.Errorf("block %d goes back before the clock's time", height+1)
		}
		for _, leaf := range leaves {
			var in instruction.Instruction
			in.ParseParties([]byte(leaf.Body))
			if d.answered[in.Kind] = true; leaf.Progress.Clock > effects.Clock {
				seen.Store("ahead of the clock", true)
			}
			if instruction.Kind(leaf.Body[0]) == instruction.Claim {
				d.claimed[must.Get(instruction.DecodeBody([]byte(leaf.Body))).Ref] = true
			}
			if leaf.Outcome == instruction.AwaitingTurn {
				seen.Store(must.Get(instruction.DecodeBody([]byte(leaf.Body))).Kind, true)
			}
		}
		if told.add(leaves, block.Time); effects.Behind {
			seen.Store("behind", true)
		}
		clock = effects.Clock
		spared.Commit()
		if l.Commit(); random.IntN(8) == 0 {
			l = d.restart(l, uint64(height+1))
		}
		if d.isRough && !bytes.Equal(checkpointOf(l), checkpointOf(spared)) {
			return nil, fmt.Errorf("%w the state after block %d", errForked, height+1)
		}
	}
	return told, nil
}

var errForked = errors.New("an undone block or a restart has changed")

func checkpointOf(l *ledger.Ledger) []byte {
	var saved bytes.Buffer
	snapshot := l.Snapshot()
	defer snapshot.Release()
	must.Do(snapshot.Write(&saved))
	return saved.Bytes()
}

func (d *day) restart(l *ledger.Ledger, height uint64) *ledger.Ledger {
	saved := checkpointOf(l)
	restored, err := ledger.Restore(d.file, height, bytes.NewReader(saved), int64(len(saved)))
	must.Do(err)
	restored.Limits = l.Limits
	return restored
}
