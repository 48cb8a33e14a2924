package scenario

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func isJustUnder(share, limit float64) bool { return share > limit-0.01 && share <= limit }

func TestEachOverlapHitsThirtyPercentInAll(t *testing.T) {
	made := day(t, "overlap", 0.002)
	for episode := range slices.Chunk(made.Faults, 4) {
		first, second := away(episode[0]), away(episode[1])
		if len(workload.Without(first, second)) != len(first) || len(second) == 0 || !isJustUnder(made.Share(slices.Concat(first, second)), 0.3) {
			t.Errorf("%s, and then %s", made.Describe(episode[0]), made.Describe(episode[1]))
		}
	}
	lengths := map[int]int{}
	for _, chain := range made.Chains() {
		lengths[chain.Length]++
		if last := made.Transfers[chain.Last]; last.From != made.Transfers[chain.Last-last.Behind].To {
			t.Errorf("row %d doesn't sell what the row before it bought", chain.Last)
		}
	}
	if lengths[2] != 65 || lengths[6] != 65 {
		t.Errorf("chains by length: %v", lengths)
	}
}

func TestTheDropAfterALostRegionNeedsTheMendedTable(t *testing.T) {
	made := day(t, "lost-region", 0.0002)
	lost, mend, drop := made.Faults[0].Validators, made.Faults[1], made.Faults[2].Validators
	mended, standby := made.AsScheduled(mend.At), len(made.Validators)-1
	if mended.Held(lost) > 0 || !isJustUnder(made.Share(lost), 0.3) || !isJustUnder(mended.Share(drop), 0.3) || made.Held(slices.Concat(lost, drop)) <= made.Spare() {
		t.Errorf("%s, and then %s", made.Describe(made.Faults[0]), made.Describe(made.Faults[2]))
	}
	if made.Validators[standby].Stake > 0 || mended.Validators[standby].Stake == 0 {
		t.Error("no standby takes over")
	}
}

func TestTheBlackStartsNightFallsDueInTheDark(t *testing.T) {
	made := day(t, "black-start", 0.002)
	dark, back := made.Faults[0], made.Faults[1]
	due := countBy(made.Transfers, func(row workload.Transfer) bool { return row.At < dark.At && row.Due > dark.At && row.Due < back.At })
	if due[true] != 2000 || back.At-dark.At != 20_000 || !isJustUnder(1-made.Share(back.Validators), 0.3) {
		t.Errorf("%d trades fall due, and then %s", due[true], made.Describe(back))
	}
}

func TestADayCanBeMadeHarder(t *testing.T) {
	asked := RecipeFor("night", 0.01)
	asked.Stakes, asked.Dated, asked.Hot, asked.Relays, asked.SecondOutage = must.Get(stake.Generate("solana", 2000, 1)), 0, 0.35, 300, true
	made := generate(t, asked)
	if relays := len(chain.RelaysOf(must.Get(stake.NewTable(made.Stakes())), genesis.DefaultParameters(), genesis.NewestVersion)); relays != 300 {
		t.Errorf("the table needs %d relays", relays)
	}
	hot := made.Holdings[1]
	touching := countBy(made.Transfers, func(row workload.Transfer) bool {
		return row.ISIN == hot.Asset && (row.From == hot.Account || row.To == hot.Account)
	})[true]
	if percent := 100 * touching / len(made.Transfers); percent < 32 || percent > 37 {
		t.Errorf("one position is on %d%% of the rows", percent)
	}
	if second := made.Faults[2]; second.At <= made.Faults[1].At || !isJustUnder(made.Share(workload.Without(second.Validators, made.Faults[0].Validators)), 0.3) {
		t.Errorf("the third fault is %s", made.Describe(second))
	}
	asked.Relays = 2000
	if _, err := Generate(asked); err == nil {
		t.Error("a table was found that needs all its validators as relays")
	}
}
