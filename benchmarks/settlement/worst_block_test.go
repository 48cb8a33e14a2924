package settlement

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// BenchmarkWorstBlock times the dearest work that one member's instructions can cause outside the clock's budget.
func BenchmarkWorstBlock(b *testing.B) {
	for name, attack := range map[string]func(*attacker){"link-searches": (*attacker).searchLinks, "overdue-sides": (*attacker).passOverdueSides} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				a := &attacker{market: (&hostile{Rand: rand.New(rand.NewPCG(3, 3)), members: 1}).openMarket()}
				attack(a)
				a.reportLongest(b)
			}
		})
	}
}

type attacker struct {
	*market
	sent int
}

func (a *attacker) trade(kind instruction.Kind, s instruction.Schedule) instruction.Instruction {
	a.sent++
	return instruction.Instruction{Kind: kind, Ref: hostileRef(a.sent), From: accountOf(0, 3), To: accountOf(0, 4), ISIN: isin(0), Quantity: 1000, Schedule: s}
}

// searchLinks fills a block with trades that each search a chain of groups for a circle, and find no room.
func (a *attacker) searchLinks() {
	var chain, block []instruction.Instruction
	for i := range 64 {
		s := instruction.Schedule{Hold: true}
		if s.With = hostileRef(1 + i - i%8 + (i+1)%8); i >= 8 {
			s.After = hostileRef(i - 7)
		}
		chain = append(chain, a.trade(instruction.FOP, s))
	}
	a.enter(chain)
	for range fullBlock {
		block = append(block, a.trade(instruction.FOP, instruction.Schedule{Links: instruction.Links{After: hostileRef(64)}}))
	}
	a.pair(block...)
}

// passOverdueSides fills the spare room with sides that give up together, and then looks for a match under each of their keys.
func (a *attacker) passOverdueSides() {
	var sides []instruction.Instruction
	for i := range a.Limits.Borrowed {
		s := instruction.Schedule{Due: midnight, GiveUp: midnight + 1}
		if i < 1<<16 { // These keep the clock behind.
			sides = append(sides, a.trade(instruction.FOP, s))
		} else {
			s.Matching = instruction.Matching{CommonRef: "1", FromClient: "1", ToClient: "1"}
			sides = append(sides, a.trade(instruction.DeliverFree, s))
		}
	}
	a.enter(sides)
	a.now = midnight
	var block []instruction.Instruction
	for given := range 8 {
		term := func(bit int) string { return "1"[:given>>bit&1] }
		block = append(block, a.trade(instruction.ReceiveFree, instruction.Schedule{Due: midnight, Matching: instruction.Matching{CommonRef: term(0), FromClient: term(1), ToClient: term(2)}}))
	}
	a.pair(block...)
	for range 10 {
		a.pair()
	}
}
