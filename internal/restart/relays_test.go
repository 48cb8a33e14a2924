package restart

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// checkStaysUndone restarts from a backup in which an amendment waits. That was made, and later undone.
func checkStaysUndone(t *testing.T, isBehindOperators bool, first, undoing epoch.Terms) {
	w := world{chaintest.New(t, []uint64{10, 10, 10, 10}, ledgertest.Found, func(file *genesis.File) { file.ApprovedRelays = threeRelays })}
	survey, base := w.survey(w.grow(nil, 10, 0), 100), w.History.Latest()
	order := func(terms epoch.Terms) *epoch.Amendment {
		return w.Approve(terms, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))
	}
	var before []*epoch.Amendment
	if isBehindOperators {
		before = append(before, order(&epoch.SetOperators{Operators: base.Operators[:2], Threshold: 2}))
	}
	waiting := order(first)
	later := []*epoch.Handover{w.Change(20, append(before, waiting)...), w.Change(30, order(undoing))}
	for i, each := range survey.sources {
		each.Handovers, each.Halt, each.Nonce = later, nil, chain.Nonce{byte(1 + i)}
	}
	handovers, _, err := survey.Draft(Options{DeclareLoss: true})
	must.Succeed(t, err)
	next, _, err := base.Restart(nil, handovers[len(handovers)-1].Change)
	must.Succeed(t, err)
	saved := wire.NewReader(next.Append(nil))
	next = epoch.Read(saved)
	must.Succeed(t, saved.Finish())
	draft := next.Draft(chain.BLS(), next.Number+1)
	for _, list := range before {
		must.Succeed(t, draft.Redo(list))
	}
	if draft.Redo(waiting) == nil {
		t.Error("what was undone is made again")
	}
	must.Succeed(t, draft.Redo(order(first)))
}

var threeRelays = []stake.Index{0, 1, 2}

func checkRelayStaysDropped(t *testing.T, isBehindOperators bool) {
	checkStaysUndone(t, isBehindOperators, &epoch.SetRelays{Approved: []stake.Index{0, 1, 2, 3}}, &epoch.SetRelays{Approved: threeRelays})
}

// Bug 1595.
func TestARestartDoesNotApproveADroppedRelayAgain(t *testing.T) { checkRelayStaysDropped(t, false) }

func TestARestartDoesNotApproveADroppedRelayAgainBehindAListOfOperators(t *testing.T) {
	checkRelayStaysDropped(t, true)
}

func TestARestartSetsNoStakeAgainOverALaterOne(t *testing.T) {
	stakeOf := func(amount uint64) epoch.Terms {
		return &epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 3, Amount: amount}}}
	}
	for _, isBehindOperators := range []bool{false, true} {
		checkStaysUndone(t, isBehindOperators, stakeOf(0), stakeOf(10))
		checkStaysUndone(t, isBehindOperators, stakeOf(9), stakeOf(10))
	}
}

// checkOwnStakesStand restarts with validator 4 at some stake, from a backup in which an amendment waits to give it another.
func checkOwnStakesStand(t *testing.T, options Options, waits, want uint64) {
	w := world{chaintest.New(t, []uint64{20, 20, 20, 10, 10}, ledgertest.Found, func(file *genesis.File) { file.ApprovedRelays = threeRelays })}
	survey, base := w.survey(w.grow(nil, 10, 0), 100), w.History.Latest()
	waiting := w.Approve(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 4, Amount: waits}}}, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))
	later := []*epoch.Handover{w.Change(20, waiting)}
	if options.DeclareLoss = true; !options.RetireAbsent {
		options.Stakes = map[string]uint64{base.Validators[4].Name: want}
	}
	for i, each := range survey.sources {
		each.Handovers, each.Halt, each.Nonce = later, nil, chain.Nonce{byte(1 + i)}
	}
	handovers, _, err := survey.Draft(options)
	must.Succeed(t, err)
	next, _, err := base.Restart(nil, handovers[len(handovers)-1].Change)
	must.Succeed(t, err)
	if got := next.Validators[4].Stake; got != want {
		t.Errorf("%+v leaves a stake of %d", options, got)
	} else if next.Draft(chain.BLS(), next.Number+1).Redo(waiting) == nil {
		t.Errorf("%+v is undone by a waiting stake of %d", options, waits)
	}
}

func TestARestartsOwnStakesStandAgainstAnyThatWereSetSinceItsBase(t *testing.T) {
	for _, waits := range []uint64{0, 9, 11} {
		checkOwnStakesStand(t, Options{RetireAbsent: true}, waits, 0)
		for _, want := range []uint64{0, 8, 10} {
			checkOwnStakesStand(t, Options{}, waits, want)
		}
	}
}

// Bug 1830. A validator whose keys were stolen has been retired, and added again under its name.
func TestAStakeByNameGoesToNoNamesake(t *testing.T) {
	w := world{chaintest.New(t, []uint64{20, 20, 20, 10, 10}, ledgertest.Found)}
	table := *w.History.Latest()
	table.Validators = slices.Clone(table.Validators)
	table.Validators[4].Identity = table.Validators[3].Identity
	table.Validators[3].Stake = 0
	set := func(name string) ([]epoch.Stake, error) {
		change := epoch.NewRestart(1000, table.ID, &epoch.Restart{Base: w.Header(chain.Alone(0), 10)}).Change
		err := NewSurvey(w.History.Fork()).setStakes(change, &table, Options{Stakes: map[string]uint64{name: 15}})
		return change.Restart.Stakes, err
	}
	if stakes, err := set(table.Validators[4].Name); err == nil {
		t.Errorf("a name of two validators sets %v", stakes)
	}
	if stakes := must.Get(set("4")); !slices.Equal(stakes, []epoch.Stake{{Validator: 4, Amount: 15}}) {
		t.Errorf("its number sets %v", stakes)
	}
}
