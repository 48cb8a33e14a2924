package epoch_test

import (
	"encoding/hex"
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const oldBuild, newBuild = "0.3.0+aaaaaaa", "0.3.1+bbbbbbb"

func (w world) enact(terms epoch.Terms) *epoch.Epoch {
	w.Change(uint64(2*w.History.Latest().Number+2), w.ordered(terms))
	return w.History.Latest()
}

func TestWhichBuildsMayVouch(t *testing.T) {
	w := newWorld(t)
	first, later := epoch.Build{Name: oldBuild, IsFirst: true}, epoch.Build{Name: newBuild}
	expect := func(when string, in *epoch.Epoch, validator stake.Index, build epoch.Build, want epoch.Clearance) {
		t.Helper()
		if got := in.Clears(validator, build); got != want {
			t.Errorf("%s, validator %d has the clearance %d for %+v, and not %d", when, validator, got, build, want)
		}
	}
	version3 := newWorld(t, func(file *genesis.File) { file.Version = genesis.Version3 }).History.Latest()
	expect("in version 3", version3, 0, later, epoch.Unlisted)
	expect("at the founding", w.History.Latest(), 0, first, epoch.Unlisted)
	expect("at the founding", w.History.Latest(), 0, later, epoch.Barred)

	listed := w.enact(&epoch.SetBuilds{Approve: []string{oldBuild}, Canaries: []stake.Index{2, 1}, TrialSeconds: 60})
	if !reflect.DeepEqual(listed, epoch.Read(wire.NewReader(listed.Append(nil)))) {
		t.Error("the builds don't survive encoding")
	}
	expect("once listed", listed, 0, first, epoch.Approved)
	expect("once listed", listed, 0, epoch.Build{Name: newBuild, IsFirst: true}, epoch.Barred)
	expect("as a canary", listed, 2, later, epoch.OnTrial)
	expect("as a canary that doesn't fit", listed, 1, later, epoch.Barred)

	byHand := w.ordered(&epoch.SetBuilds{Approve: []string{newBuild}})
	handed := epoch.Build{Name: newBuild, Approval: must.Get(listed.ApprovalOf(newBuild, byHand))}
	expect("with an approval at hand", listed, 0, handed, epoch.Approved)
	if _, err := listed.ApprovalOf(oldBuild, byHand); err == nil {
		t.Error("an approval counts for another build")
	}
	if _, err := listed.ApprovalOf(newBuild, w.Approve(byHand.Terms, member(0, 0))); !errors.Is(err, epoch.ErrTooFewSignatures) {
		t.Errorf("an approval by one operator gets %v", err)
	}

	grown := w.enact(stakes(10, 10, 13))
	expect("when a canary has grown", grown, 2, later, epoch.Barred)
	expect("when a canary has grown", grown, 1, later, epoch.OnTrial)
	expect("once approved", w.enact(&epoch.SetBuilds{Approve: []string{newBuild}}), 0, later, epoch.Approved)
	withdrawn := w.enact(&epoch.SetBuilds{Withdraw: []string{newBuild}})
	expect("once withdrawn", withdrawn, 0, handed, epoch.Barred)
	expect("once withdrawn", withdrawn, 1, later, epoch.OnTrial)
}

func TestBadListsOfBuildsAreRefused(t *testing.T) {
	w, one := newWorld(t), []string{oldBuild}
	for name, terms := range map[string]*epoch.SetBuilds{
		"no build":              {Canaries: []stake.Index{1}, TrialSeconds: 1},
		"the last withdrawn":    {Approve: one, Withdraw: one},
		"unknown withdrawn":     {Approve: one, Withdraw: []string{newBuild}},
		"only a release":        {Approve: []string{"0.3.0"}},
		"a name that rings":     {Approve: []string{oldBuild + "\a"}},
		"a stranger":            {Approve: one, Canaries: []stake.Index{4}, TrialSeconds: 1},
		"a canary twice":        {Approve: one, Canaries: []stake.Index{1, 1}, TrialSeconds: 1},
		"canaries with no time": {Approve: one, Canaries: []stake.Index{1}},
	} {
		if err := w.History.Latest().Draft(w.History.Scheme(), 1).Add(w.ordered(terms)); !errors.Is(err, epoch.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestCanariesHoldUnder30PercentOfAnyTable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table epoch.Epoch
		var total, held uint64
		for index, amount := range rapid.SliceOfN(rapid.Uint64Range(0, 12), 1, 12).Draw(t, "stakes") {
			table.Validators, total = append(table.Validators, epoch.Validator{Stake: amount}), total+amount
			table.Builds.Canaries = append(table.Builds.Canaries, stake.Index(index))
		}
		fitting := table.Canaries()
		for _, canary := range fitting {
			held += table.Validators[canary].Stake
		}
		for index, left := range table.Validators {
			if total > 0 && (10*held >= 3*total || !slices.Contains(fitting, stake.Index(index)) && 10*(held+left.Stake) < 3*total) {
				t.Fatalf("%v hold %d of %d", fitting, held, total)
			}
		}
	})
}

// sdk/typescript reads the same file.
func TestTheBytesOfAnAmendmentOfBuilds(t *testing.T) {
	terms := &epoch.SetBuilds{Approve: []string{newBuild}, Withdraw: []string{oldBuild}, Canaries: []stake.Index{3, 300}, TrialSeconds: 60, IsUrgent: true}
	shared := strings.TrimSpace(string(must.Get(os.ReadFile("../../../receipt/testdata/cases/builds.hex"))))
	if got := hex.EncodeToString((&epoch.Amendment{Terms: terms, Serial: 2, After: 1}).Append(nil)); got != shared {
		t.Errorf("they are %s", got)
	}
}
