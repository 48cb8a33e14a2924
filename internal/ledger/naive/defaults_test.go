package naive_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
)

// A day of defaults is a contested one with locks, on which a supervisor freezes, closes out and moves accounts in the midst of backlogs.
// Its later calm blocks have every other kind, since the manual lets a revocation, a dismissal or a registration act at once.

func TestTheSameHoldsOnADayOfDefaults(t *testing.T) {
	var seen sync.Map
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	t.Run("day", func(t *testing.T) {
		for day := range *days {
			t.Run(fmt.Sprint(*firstDay+day), func(t *testing.T) {
				t.Parallel()
				d := newDayOfDefaults(*firstDay+day, validators)
				d.playAtEveryBudget(t, &seen)
				for kind := range d.answered {
					seen.Store("answered "+kind.String(), true)
				}
			})
		}
	})
	expected := []any{instruction.ClosedOut, instruction.AccountFrozen, instruction.BondFrozen, instruction.TakeOver, instruction.Unlock}
	for _, kind := range kindsButAmendments() {
		expected = append(expected, "answered "+kind.String())
	}
	for _, what := range expected {
		if _, found := seen.Load(what); !found && *days >= quickDays {
			t.Errorf("no day had %q", what)
		}
	}
}

func newDayOfDefaults(seed uint64, validators []genesis.Validator) *day {
	const supervisor = ledgertest.Supervisor
	d := drawDay(seed, validators, locking)
	d.file.Members = append(d.file.Members, genesis.Member{ID: supervisor, Name: "supervisor", Key: genesis.Key(ledgertest.Key(supervisor, 0))})
	d.file.Roles.Supervisors = []uint64{supervisor}
	for i := 0; i < len(d.blocks); i += 2 {
		d.next = d.blocks[i]
		drawn := d.next.Bodies
		if d.next.Bodies = nil; i == 0 {
			d.openSourcesAccounts()
			d.add(instruction.Instruction{Kind: instruction.Object, By: agent}) // It is too rare among the others.
		}
		for _, body := range drawn {
			if d.next.Bodies = append(d.next.Bodies, body); d.IntN(len(drawn)) == 0 {
				pick(d, d.addCloseOut, d.addCloseOut, d.addFreeze, d.addTakeOver, d.addTakeOver)()
			}
		}
		d.next.calm = d.next.calm || i >= len(d.blocks)/2 && seed%3 == 0
		d.blocks[i] = d.next
	}
	d.addAnything(func(height int) bool { return d.blocks[height].calm && height >= len(d.blocks)/2 })
	return d
}

func (d *day) supervise(in instruction.Instruction) {
	in.By = ledgertest.Supervisor
	d.add(in, 0, 3)
}

func (d *day) defaulter() uint64 { return pick[uint64](d, issuer, agent, agent, 77) }

func (d *day) addCloseOut() {
	member := d.defaulter()
	d.add(instruction.Instruction{Kind: instruction.Suspend, Subject: member}, 3)
	if d.supervise(instruction.Instruction{Kind: instruction.CloseOut, Subject: member}); d.IntN(2) == 0 {
		d.add(instruction.Instruction{Kind: instruction.Reinstate, Subject: member}, 3)
	}
}

func (d *day) addFreeze() {
	for range 3 {
		d.supervise(instruction.Instruction{Kind: pick(d, instruction.Freeze, instruction.Thaw, instruction.Thaw, instruction.Thaw), To: pick(d, d.accounts[:3]...)})
	}
	d.supervise(instruction.Instruction{Kind: pick(d, instruction.FreezeBond, instruction.ThawBond, instruction.ThawBond), Governance: instruction.Governance{Asset: ledgertest.Bonds[1]}})
}

func (d *day) addTakeOver() {
	in := d.trade()
	in.From, in.Schedule, in.ISIN = d.accounts[pick(d, issuer, agent)], instruction.Schedule{}, d.lastingBond()
	d.add(instruction.Instruction{Kind: instruction.Suspend, Subject: in.From.Member}, 3)
	d.supervise(instruction.Instruction{Kind: instruction.MoveAccounts, From: instruction.Account{Member: in.From.Member, ID: pick(d, "*", in.From.ID)}, Subject: 0})
	in = pick(d, free(in), payment(in))
	in.Kind, in.By, in.To = instruction.TakeOver, 0, d.accounts[0]
	d.add(in)
}
