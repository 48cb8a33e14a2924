package settlement

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// These are BenchmarkWorstBlock's attacks on a cycle's run.

// catchUp plays on until the clock is done.
func (a *attacker) catchUp() {
	for isBehind := true; isBehind; isBehind = a.Membership().Clock().Behind {
		for _, leaf := range a.pair() {
			if leaf.Outcome == instruction.Settled {
				a.settled++
			}
		}
		a.mostLag = max(a.mostLag, a.Membership().Clock().Lag)
	}
}

// closeRings fills the spare room with circles of some size that can't be cut, since each trade needs the bonds of the one before.
func (a *attacker) closeRings(size int) {
	size = min(size, a.Limits.SpareOpen/a.members)
	a.enter(a.fromAll(func() (opens []instruction.Instruction) {
		for id := range size {
			opens = append(opens, instruction.Instruction{Kind: instruction.Open, Ref: fmt.Sprint("open", id), To: accountOf(a.member, hostileAccounts+id)})
		}
		return opens
	}))
	a.fillSpareRoom(func(i int) instruction.Instruction {
		in := a.trade(instruction.FOP, instruction.Schedule{Due: midnight})
		in.From, in.To, in.Quantity = accountOf(a.member, hostileAccounts+i%size), accountOf(a.member, hostileAccounts+(i+1)%size), uint64(1+i/size)
		return in
	})
	a.catchUp()
}

// mixGridlock fills it with a gridlock of all priorities, in which a third allow parts and a third are in groups.
func (a *attacker) mixGridlock() {
	a.fillSpareRoom(func(i int) instruction.Instruction {
		in, from := a.trade(instruction.DVP, instruction.Schedule{Due: midnight, Wait: true, Priority: instruction.Priority(a.IntN(3))}), a.IntN(200)
		in.From, in.To, in.Quantity, in.Currency, in.Amount = accountOf(a.member, 3+from), accountOf(a.member, 3+(from+1+a.IntN(199))%200), 1+a.Uint64N(300), "USD", 1+a.Uint64N(3000)
		if in.Schedule.Partial = i/8%3 == 0; i/8%3 == 1 && i%8 > 0 {
			in.Schedule.With = hostileRef(a.drawn - 1)
		}
		return in
	})
	a.catchUp()
}

// hideSeniors fills it with top trades that never get their cash. In each block a circle then passes them their bonds.
func (a *attacker) hideSeniors() {
	a.fillSpareRoom(func(int) instruction.Instruction {
		in := a.trade(instruction.DVP, instruction.Schedule{Due: midnight, Wait: true, Priority: instruction.Top})
		in.From, in.Quantity, in.Currency, in.Amount = accountOf(a.member, 0), 1, "USD", 1<<40
		return in
	})
	a.catchUp()
	for range 10 {
		a.pair(a.fromAll(func() []instruction.Instruction {
			there, back := a.trade(instruction.FOP, instruction.Schedule{Due: a.now + 2*interval}), a.trade(instruction.FOP, instruction.Schedule{Due: a.now + 2*interval})
			there.From, there.To, back.From, back.To = accountOf(a.member, 0), accountOf(a.member, 1), accountOf(a.member, 1), accountOf(a.member, 0)
			return []instruction.Instruction{there, back}
		})...)
	}
	a.catchUp()
}
