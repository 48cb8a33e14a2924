package settlement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

// BenchmarkWorstBlock times the dearest work that one member's instructions can cause, and ten members', within default quotas.
func BenchmarkWorstBlock(b *testing.B) {
	for _, test := range []struct {
		name   string
		attack func(*attacker)
	}{
		{"link-searches", (*attacker).searchLinks}, {"overdue-sides", (*attacker).passOverdueSides}, {"cancelled-links", (*attacker).cancelLinks},
		{"contests", (*attacker).contest}, {"last-calls-in-a-stall", (*attacker).callInAStall}, {"coupons", (*attacker).payCoupons},
		{"claims", (*attacker).raiseClaims}, {"largest-slices", func(a *attacker) { a.closeRings(1 << 17) }},
		{"larger-circles", func(a *attacker) { a.closeRings(1 << 18) }}, {"mixed-gridlock", (*attacker).mixGridlock}, {"seniors-outside", (*attacker).hideSeniors},
	} {
		for _, members := range []int{1, 10} {
			b.Run(fmt.Sprint(test.name, "/", members), func(b *testing.B) {
				for b.Loop() {
					a := &attacker{hostile: &hostile{Rand: rand.New(rand.NewPCG(3, 3)), members: members}}
					a.market = a.openMarket()
					test.attack(a)
					a.reportLongest(b)
					b.ReportMetric(float64(a.settled), "settled")
					b.ReportMetric(float64(a.mostLag)/1000, "s-behind")
				}
			})
		}
	}
}

type attacker struct {
	*market
	*hostile
	// member is the one that is sending.
	member int
	// settled and mostLag are what catchUp has seen.
	settled int
	mostLag uint64
}

// fromAll returns what each member sends.
func (a *attacker) fromAll(send func() []instruction.Instruction) (all []instruction.Instruction) {
	for a.member = range a.members {
		all = append(all, send()...)
	}
	return all
}

// fill returns a full block, in which the members take turns.
func (a *attacker) fill(send func() []instruction.Instruction) (block []instruction.Instruction) {
	for load := 0; load < int(a.file.Parameters.MaxBlockBytes); {
		for _, in := range a.fromAll(send) {
			body := ledgertest.Body(in, nil)
			block, load = append(block, in), load+len(body)+instruction.ExecutionCost(body)
		}
	}
	return block
}

func (a *attacker) trade(kind instruction.Kind, s instruction.Schedule) instruction.Instruction {
	a.drawn++
	return instruction.Instruction{Kind: kind, Ref: hostileRef(a.drawn), From: accountOf(a.member, 3), To: accountOf(a.member, 4), ISIN: isin(0), Quantity: 1000, Schedule: s}
}

// searchLinks fills a block with trades that each search a chain of groups for a circle, and find no room.
func (a *attacker) searchLinks() {
	a.enter(a.fromAll(func() (chain []instruction.Instruction) {
		for i := range 64 {
			s := instruction.Schedule{Hold: true}
			if s.With = hostileRef(1 + a.drawn - i%8 + (i+1)%8); i >= 8 {
				s.After = hostileRef(a.drawn - 7)
			}
			chain = append(chain, a.trade(instruction.FOP, s))
		}
		return chain
	}))
	a.pair(a.fill(func() []instruction.Instruction {
		return []instruction.Instruction{a.trade(instruction.FOP, instruction.Schedule{Links: instruction.Links{After: hostileRef(64 * (a.member + 1))}})}
	})...)
}

// fillSpareRoom enters as many trades for midnight as it takes, and goes on to that time.
func (a *attacker) fillSpareRoom(trade func(i int) instruction.Instruction) {
	a.enter(a.fromAll(func() (night []instruction.Instruction) {
		for i := range min(a.Limits.Borrowed, a.Limits.SpareOpen/a.members) {
			night = append(night, trade(i))
		}
		return night
	}))
	a.awaitMidnight()
	a.now = midnight
}

// passOverdueSides fills the spare room with sides that give up together, and then looks for a match under each of their keys.
func (a *attacker) passOverdueSides() {
	a.fillSpareRoom(func(i int) instruction.Instruction {
		s := instruction.Schedule{Due: midnight, GiveUp: midnight + 1}
		if i < 1<<16 { // These keep the clock behind.
			return a.trade(instruction.FOP, s)
		}
		s.Matching = instruction.Matching{CommonRef: "1", FromClient: "1", ToClient: "1"}
		return a.trade(instruction.DeliverFree, s)
	})
	a.pair(a.fromAll(func() (block []instruction.Instruction) {
		for given := range 8 {
			term := func(bit int) string { return "1"[:given>>bit&1] }
			block = append(block, a.trade(instruction.ReceiveFree, instruction.Schedule{Due: midnight, Matching: instruction.Matching{CommonRef: term(0), FromClient: term(1), ToClient: term(2)}}))
		}
		return block
	})...)
	for range 10 {
		a.pair()
	}
}

// cancelLinks fills a block with links to one trade, and their cancellations.
func (a *attacker) cancelLinks() {
	a.enter(a.fromAll(func() []instruction.Instruction {
		return []instruction.Instruction{a.trade(instruction.FOP, instruction.Schedule{Hold: true})}
	}))
	a.pair(a.fill(func() []instruction.Instruction {
		linked := a.trade(instruction.FOP, instruction.Schedule{Links: instruction.Links{With: hostileRef(1 + a.member)}})
		return []instruction.Instruction{linked, {Kind: instruction.Cancel, Ref: linked.Ref + "X", By: linked.Sender(), Target: linked.Ref}}
	})...)
}

// contest begins a full night with a block of transfers, each of which must look at the trades that its position can't cover.
func (a *attacker) contest() {
	a.enter(a.fromAll(func() (hopeless []instruction.Instruction) {
		for range 32 {
			hopeless = append(hopeless, a.trade(instruction.FOP, instruction.Schedule{Wait: true}))
		}
		return hopeless
	}))
	a.fillSpareRoom(func(int) instruction.Instruction {
		return a.trade(instruction.FOP, instruction.Schedule{Due: midnight})
	})
	a.pair(a.fill(func() []instruction.Instruction {
		transfer := a.trade(instruction.FOP, instruction.Schedule{})
		transfer.Quantity = 1
		return []instruction.Instruction{transfer}
	})...)
}

// callInAStall has a gridlock give up trade by trade, during a stall of a minute.
func (a *attacker) callInAStall() {
	a.load = gridlock
	trades := a.draw(a.members*a.Limits.Open, 0)
	for i := range trades {
		trades[i].Schedule.GiveUp = midnight - a.Int64N(60_000)
	}
	a.enter(trades)
	a.now = midnight
	for range 10 {
		a.pair()
	}
}

// raiseClaims fills the spare room with repos in one bond, whose issuer then pays a coupon without a record date.
func (a *attacker) raiseClaims() {
	a.enter(a.fromAll(func() (all []instruction.Instruction) {
		all = append(all, instruction.Instruction{Kind: instruction.Issue, Ref: fmt.Sprint("bonds", a.member), To: accountOf(a.member, 3), ISIN: isin(0), Quantity: 1 << 40},
			instruction.Instruction{Kind: instruction.Fund, Ref: fmt.Sprint("cash", a.member), To: accountOf(a.member, 4), Currency: "USD", Amount: 1 << 50})
		for range min(a.Limits.Borrowed, a.Limits.SpareOpen/a.members) {
			repo := a.trade(instruction.DVP, instruction.Schedule{Repo: instruction.Repo{Due: midnight, Amount: 1}})
			repo.Currency, repo.Amount = "USD", 1
			all = append(all, repo)
		}
		return all
	}))
	leaves := len(a.pair(instruction.Instruction{Kind: instruction.Coupon, Ref: "coupon", From: accountOf(0, 4), ISIN: isin(0), Quantity: 1000, Currency: "USD", Amount: 1}))
	for range 5 {
		leaves += len(a.pair())
	}
	if leaves < 1<<17 {
		panic(leaves)
	}
}

// payCoupons has the members keep nearly all their payouts unpaid, and fill a block with more, which they cancel.
func (a *attacker) payCoupons() {
	bonds := a.Limits.Payouts / 4
	coupon := func(bond int) instruction.Instruction {
		in := a.trade(instruction.Coupon, instruction.Schedule{Wait: true})
		in.To, in.ISIN, in.Currency, in.Amount = instruction.Account{}, isin(1+a.member*bonds+bond), "USD", 1<<20
		return in
	}
	a.enter(a.fromAll(func() (all []instruction.Instruction) {
		for bond := range bonds {
			issue := a.trade(instruction.Issue, instruction.Schedule{})
			issue.By, issue.From, issue.ISIN = uint64(a.member), instruction.Account{}, coupon(bond).ISIN
			if all = append(all, issue); bond > 0 {
				all = append(all, coupon(bond), coupon(bond), coupon(bond), coupon(bond))
			}
		}
		return all
	}))
	leaves := a.pair(a.fill(func() []instruction.Instruction {
		in := coupon(0)
		return []instruction.Instruction{in, {Kind: instruction.Cancel, Ref: in.Ref + "X", By: in.Sender(), Target: in.Ref}}
	})...)
	if leaves[0].Outcome != instruction.AwaitingCash {
		panic(leaves[0].Outcome)
	}
}
