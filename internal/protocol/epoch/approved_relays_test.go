package epoch_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func approving(validators ...stake.Index) func(*genesis.File) {
	return func(file *genesis.File) { file.ApprovedRelays = validators }
}

func TestATableWhoseApprovedRelaysHoldTooLittleIsRefusedWithTheFigures(t *testing.T) {
	w := newWorld(t, approving(0, 1, 2))
	w.enact(stakes(10, 10, 10, 12))
	stricter := w.Genesis.Parameters
	stricter.CheckStakePercent = 41
	for complaint, terms := range map[string]epoch.Terms{
		"hold 30 of 45, which is 66.67% of stake, and they need 31": stakes(10, 10, 10, 15),
		"hold 22 of 42":  &epoch.SetRelays{Approved: []stake.Index{2, 3}},
		"hold 30 of 49":  &epoch.SetStakes{Newcomers: []epoch.Newcomer{w.Newcomer("newcomer", 7)}},
		"they need 31":   &epoch.Upgrade{Version: genesis.NewestVersion, Parameters: stricter},
		"no validator 4": &epoch.SetRelays{Approved: []stake.Index{0, 1, 2, 4}},
		"named twice":    &epoch.SetRelays{Approved: []stake.Index{0, 1, 1, 2}},
	} {
		if err := w.History.Latest().Draft(chain.BLS(), 2).Add(w.ordered(terms)); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
	file := *w.Genesis
	if file.ApprovedRelays = []stake.Index{0, 1, 3}; file.ChainID() == w.Genesis.ChainID() {
		t.Error("the chain's id doesn't cover who is approved")
	}
	if file.ApprovedRelays = []stake.Index{0, 1}; file.Validate() == nil {
		t.Error("a network is founded with half of stake approved")
	}
	if file.ApprovedRelays, file.Version = []stake.Index{0, 1, 2}, genesis.Version3; file.Validate() == nil {
		t.Error("a network of version 3 has approved relays")
	}
}

func TestAConvictionMayLeaveTheApprovedRelaysShortButNeverUnableToCheck(t *testing.T) {
	w := newWorld(t, approving(0, 1, 2))
	w.enact(stakes(30, 30, 11, 29))
	w.Change(8, w.convict(0, chain.Alone(1), chain.Alone(1)))
	short := w.History.Latest()
	if relays := must.Get(w.History.Network(chain.Alone(short.Number))).Relays(); len(relays) != 2 || slices.Contains(relays, 3) {
		t.Errorf("the relays are %v", relays)
	}
	if err := short.Draft(chain.BLS(), 9).Add(w.convict(1, chain.Alone(short.Number), chain.Alone(short.Number))); err == nil || !strings.Contains(err.Error(), "11 of 40") {
		t.Errorf("a conviction that leaves nobody to check gets %v", err)
	}
}

func TestWhileTwoTablesVoteOnlyThoseAreRelaysThatOneOfThemApproves(t *testing.T) {
	w := newWorld(t, approving(0, 1, 2))
	w.enact(stakes(10, 10, 10, 11))
	if joint := must.Get(w.History.Network(chain.Jointly(1))); joint.IsRelay(3) || len(joint.Relays()) != 3 {
		t.Errorf("the relays are %v", joint.Relays())
	}
}

func TestNoAmendmentsMakeARelayOrAnArchiveOfAValidatorThatIsNotApproved(t *testing.T) {
	w := newWorld(t, approving(0, 1, 2))
	rapid.Check(t, func(t *rapid.T) {
		draft := w.History.Latest().Draft(nil, 1)
		for serial := range uint64(12) {
			var terms epoch.Terms = stakes(rapid.SliceOfN(rapid.Uint64Range(0, 40), 4, 4).Draw(t, "stakes")...)
			if serial%3 == 2 {
				terms = &epoch.SetRelays{Approved: slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.Map(rapid.Uint32Range(0, 3),
					func(i uint32) stake.Index { return stake.Index(i) }), 1, 4, rapid.ID).Draw(t, "approved")))}
			}
			_ = draft.Redo(&epoch.Amendment{Terms: terms, Serial: serial + 1})
			_, next := draft.Finish()
			table := next.Table()
			relays := stake.SetOf(chain.RelaysOf(table, next.Parameters, next.Version)...)
			if !stake.SetOf(next.ApprovedRelays...).HasAll(relays) || !relays.HasAll(stake.SetOf(table.LargestHolding(table.Total()/3+1, 1)...)) ||
				table.Sum(relays) < min(table.Total(), next.Parameters.RelayStake(table.Total(), next.Version)) {
				t.Fatalf("with %v approved, the relays are %v", next.ApprovedRelays, slices.Collect(relays.All()))
			}
			if read := epoch.Read(wire.NewReader(next.Append(nil))); !reflect.DeepEqual(read.ApprovedRelays, next.ApprovedRelays) {
				t.Fatalf("%v is read back as %v", next.ApprovedRelays, read.ApprovedRelays)
			}
		}
	})
}
