// Package scenario generates the workloads that `tidelab bench` and the simulator play: a market with uneven
// accounts and bonds, and a schedule of faults for each kind of trouble.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// Recipe describes a workload to generate. Equal recipes give equal workloads.
type Recipe struct {
	Seed uint64

	// Stakes is the stake table, one entry for each validator.
	Stakes []uint64
	// Regions is how many there are. The first holds Share of the stake, so
	// that losing it is an outage of that size; the rest share equally.
	Regions int

	Members, Accounts, Bonds int
	// Rate is the mean number of transfers a second.
	Rate     int
	Duration time.Duration
	// Lifecycle is the share of the transfers that may be dated, wait, be matched or be of cash alone.
	Lifecycle float64
	// Waiting is how many trades are entered first, WaitingRate a second, to wait for the whole run.
	Waiting, WaitingRate int
	// Dated is how many trades with certain endings enter in the first 80 s, and fall due together at 90 s.
	// Over 800,000 take longer to enter.
	Dated int
	// Repos is how many repos open in the same 80 s, and close at 90 s.
	Repos int
	// Matched is the share of the trades against payment that each side instructs by itself.
	Matched float64
	// RandomRefs is the share of the members whose refs are random UUIDs.
	RandomRefs float64
	// Cold is the share of the transfers whose accounts are drawn evenly, and not by how busy they are. With any, each
	// account holds at least three bonds, and every bond has holders.
	Cold float64
	// BusyMembers makes a few members far busier than the rest, as real ones are: of 180, the busiest sends a seventh of
	// the rows. It is on for the four days. It is off for the other scenarios, so that their rows stay comparable with
	// earlier runs. See journal/full-size.md.
	BusyMembers bool

	// Hot is the share of the transfers that debit or credit one position.
	Hot float64
	// Chains is how many chains of rows begin each second, on top of Rate.
	Chains int
	// Relays, if not zero, has Stakes flattened until they need so many relays.
	Relays int

	// Scenario names one of Scenarios. The fields below adjust it.
	Scenario string
	// Share is the fraction of stake that is hit.
	Share float64
	// Victims is one of VictimOrders, and Means one of Outages.
	Victims, Means string
	// Starved is one of StarvedOrders.
	Starved string
	// FaultAt and FaultFor say when trouble starts and how long it lasts.
	FaultAt, FaultFor time.Duration
	// SecondOutage has other victims drop out of the night, just after the first have returned.
	SecondOutage bool
	// BurstRate is the number of transfers a second in the scenarios burst and overload, and in the peak day's peaks.
	BurstRate int
	// FixedPositions has every row move only what both its accounts held at the start, so that the ledger doesn't grow.
	// That tells a slowdown with time from one with size: a run's worst rate was 68%, 41% and 71% of its best without
	// it, and 67%, 40% and 73% with it. It is off by default, because a real ledger grows. Turn it on for such a
	// comparison. See journal/overload.md.
	FixedPositions bool
}

// DefaultRecipe returns a recipe that is complete except for its stake table.
func DefaultRecipe() Recipe {
	return Recipe{
		Seed: 1, Regions: 3, Members: 180, Accounts: 100_000, Bonds: 5_000, Rate: 3_000, Duration: 2 * time.Minute,
		Scenario: "healthy", Share: 0.3, Victims: "largest", Means: "kill", Starved: "largest",
		FaultAt: 20 * time.Second, FaultFor: 40 * time.Second, BurstRate: 10_000, WaitingRate: 10_000,
	}
}

// generator holds a workload while it is being made.
type generator struct {
	Recipe
	workload.Workload
	random *rand.Rand
	surges []surge
	crowds []crowd
}

// Generate makes the workload that the recipe describes.
func Generate(recipe Recipe) (*workload.Workload, error) {
	if err := recipe.check(); err != nil {
		return nil, err
	}
	g := generator{Recipe: recipe, random: rand.New(rand.NewPCG(recipe.Seed, 0))}
	if g.Relays > 0 {
		var err error
		if g.Recipe.Stakes, err = flatten(recipe.Stakes, g.Relays); err != nil {
			return nil, err
		}
	}
	g.placeValidators()
	chosen := slices.IndexFunc(Scenarios, func(scenario Scenario) bool { return scenario.Name == recipe.Scenario })
	if chosen < 0 {
		return nil, fmt.Errorf("scenario: there is none named %q", recipe.Scenario)
	}
	if err := Scenarios[chosen].schedule(&g); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", recipe.Scenario, err)
	}
	slices.SortStableFunc(g.Faults, func(a, b workload.Fault) int { return cmp.Compare(a.At, b.At) })
	if count := len(g.Faults); count > 0 && g.Faults[count-1].At > workload.MillisOf(g.Duration) {
		return nil, fmt.Errorf("duration: the scenario's last fault comes at %v", g.Faults[count-1].At.Duration())
	}
	// The market has its own stream of random numbers, so that all scenarios with one seed have the same traffic.
	market := openMarket(g.Recipe, rand.New(rand.NewPCG(recipe.Seed, 1)))
	times := market.arrivals(g.surges)
	g.Transfers = append(market.trade(times, g.surges), market.circles(times)...)
	g.Transfers = append(g.Transfers, market.night()...)
	g.Transfers = append(g.Transfers, market.chains()...)
	g.Holdings = market.holdings
	for _, crowd := range g.crowds {
		g.Transfers = append(g.Transfers, market.crowd(crowd)...)
	}
	slices.SortStableFunc(g.Transfers, func(a, b workload.Transfer) int { return cmp.Compare(a.At, b.At) })
	if g.Waiting > 0 {
		g.precede(market.waiting())
	}
	g.randomizeRefs()
	return &g.Workload, nil
}

// precede puts some rows first, and moves all the rest to a few seconds after them.
func (g *generator) precede(first []workload.Transfer) {
	delay := first[len(first)-1].At + 5_000
	postpone := func(times ...*workload.Millis) {
		for _, at := range times {
			if *at != 0 {
				*at += delay
			}
		}
	}
	for row := range g.Transfers {
		g.Transfers[row].At += delay
		postpone(&g.Transfers[row].Due, &g.Transfers[row].GiveUp)
	}
	for index := range g.Faults {
		g.Faults[index].At += delay
		postpone(&g.Faults[index].Until)
		if from := g.Faults[index].DiskFrom; from != nil {
			g.Faults[index].DiskFrom = new(*from + delay)
		}
	}
	g.Transfers = append(first, g.Transfers...)
}

func (r Recipe) check() error {
	switch {
	case len(r.Stakes) == 0:
		return errors.New("validators: there must be at least one")
	case r.Regions < 1:
		return errors.New("regions: there must be at least one")
	case r.Members < 1 || r.Bonds < 1 || r.Bonds > maxBonds:
		return fmt.Errorf("members, bonds: there must be at least one of each, and at most %d bonds", maxBonds)
	case r.Accounts < max(2, r.Members):
		return errors.New("accounts: there must be at least two, and one for each member")
	case r.Rate < 0 || r.BurstRate < 0 || r.Chains < 0 || r.Relays < 0:
		return errors.New("rate, chains, relays: must not be negative")
	case !(min(r.Lifecycle, r.Matched, r.RandomRefs, r.Cold, r.Hot) >= 0 && max(r.Lifecycle, r.Matched, r.RandomRefs, r.Cold, r.Hot) <= 1):
		return errors.New("lifecycle, matched, random-refs, cold, hot: must be from 0 to 1")
	case r.Dated < 0 || r.Repos < 0:
		return errors.New("dated and repos: must not be negative")
	case r.Waiting < 0 || r.Waiting > 0 && r.WaitingRate < 1:
		return errors.New("waiting: must not be negative, and needs a rate")
	case r.Duration < time.Second || r.FaultAt < 0 || r.FaultFor < 0:
		return errors.New("duration: must be at least a second, and no time may be negative")
	case r.SecondOutage && r.Scenario != "night" && r.Scenario != "repo-night":
		return errors.New("second-outage: is only for the scenarios night and repo-night")
	case !(r.Share > 0 && r.Share <= 1):
		return errors.New("share: must be above 0 and at most 1")
	case !slices.Contains(VictimOrders, r.Victims):
		return fmt.Errorf("victims: %q is not one of %v", r.Victims, VictimOrders)
	case !slices.Contains(StarvedOrders, r.Starved):
		return fmt.Errorf("starved: %q is not one of %v", r.Starved, StarvedOrders)
	case !slices.Contains(Outages, r.Means):
		return fmt.Errorf("means: %q is not one of %v", r.Means, Outages)
	}
	return nil
}

// placeValidators deals validators out, largest first, each to the region that
// is furthest behind its share. That mixes large and small in every region.
func (g *generator) placeValidators() {
	for _, stake := range g.Recipe.Stakes {
		g.Validators = append(g.Validators, workload.Validator{Stake: stake})
	}
	held := make([]uint64, g.Recipe.Regions)
	behind := func(region int) float64 {
		if region == 0 {
			return float64(held[0]) / g.Recipe.Share
		}
		return float64(held[region]) * float64(len(held)-1) / max(1-g.Recipe.Share, 1e-9)
	}
	limit := g.Units(g.Recipe.Share)
	for _, validator := range g.LargestFirst() {
		stake, best := g.Validators[validator].Stake, len(held)-1
		for region := range held {
			if behind(region) < behind(best) && (region > 0 || held[0]+stake <= limit) {
				best = region
			}
		}
		held[best] += stake
		g.Validators[validator].Region = regionName(best)
	}
}

func regionName(region int) string {
	if names := []string{"europe", "america", "asia"}; region < len(names) {
		return names[region]
	}
	return fmt.Sprintf("region%d", region)
}
