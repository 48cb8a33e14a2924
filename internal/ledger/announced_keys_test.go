package ledger

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

func TestAnOperatorThatObjectsLateKeepsItsSeat(t *testing.T) {
	s := newSeries(t, 0)
	s.putInTable(3, genesis.Key(s.announce(3, ledgertest.Key(99, 0)).Key))
	s.expect(instruction.Settled, instruction.Instruction{Kind: instruction.Object, By: 3})
	back := &epoch.Amendment{Terms: &epoch.ReplaceOperatorKey{Member: 3, Key: s.keyOf(3)}, Serial: uint64(s.now)}
	back.Approve(s.Membership().Succession().Epoch.Chain, 3, ledgertest.Signer(3, 0).Secret)
	s.settles(s.carry(back, 3))
	if s.finish(); !slices.Contains(s.amenders(s.Membership().Succession().Epoch), 3) {
		t.Error("the operator has objected, and has lost its seat")
	}
}

func (s *series) listedKey(member uint64) genesis.Key {
	s.finish()
	listed, _ := s.Membership().Succession().Epoch.Operator(member)
	return listed.Key
}

func TestAnAnnouncedKeyGetsItsSeatOnlyOnceItIsRestored(t *testing.T) {
	s := newSeries(t, 0)
	restoration := s.announce(3, ledgertest.Key(3, 1))
	if s.putInTable(3, genesis.Key(restoration.Key)); s.listedKey(3) != s.keyOf(3) {
		t.Fatal("it has the seat while its member may still object")
	}
	s.expect(instruction.TooManyChanges, s.approved(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 11}}}, 0, 1))
	if !s.settles(restoration) || s.listedKey(3) != genesis.Key(restoration.Key) {
		t.Error("it is not restored, or has no seat")
	}
}

func TestANewNoticeRetractsTheListWithTheLastOnesKey(t *testing.T) {
	s := newSeries(t, 0)
	s.putInTable(3, genesis.Key(s.announce(3, ledgertest.Key(99, 0)).Key))
	if s.announce(3, ledgertest.Key(98, 0)); s.listedKey(3) != s.keyOf(3) || len(s.Membership().Governance().Waiting) > 0 {
		t.Error("the list with a key that can't be restored has stayed")
	}
}

func TestOneListSeatsTwoAnnouncedKeysOnceBothAreRestored(t *testing.T) {
	s := newSeries(t, 0)
	s.expect(instruction.Settled, s.approved(s.operators(2, 0, 1, 2, 3), 0, 1))
	s.finish()
	list := s.operators(2, 0, 1, 2, 3)
	var restorations []instruction.Instruction
	for _, member := range []uint64{2, 3} {
		restorations = append(restorations, s.announce(member, ledgertest.Key(member, 1)))
		list.Operators[member].Key = genesis.Key(ledgertest.Key(member, 1))
	}
	s.expect(instruction.Settled, s.approved(list, 0, 1))
	for _, in := range restorations {
		if s.listedKey(in.Subject) == genesis.Key(in.Key) || !s.settles(in) {
			t.Fatalf("member %d has the seat too soon, or is not restored", in.Subject)
		}
		s.versions[in.Subject]++
	}
	if s.listedKey(2) != s.keyOf(2) || s.listedKey(3) != s.keyOf(3) {
		t.Error("the list has not come into force")
	}
}
