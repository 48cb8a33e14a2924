package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// In these tests, member 0 has a trade with priority that is never covered, and member 3 has a backlog of over ten cycles.
// Each of the helpers for those enters what it needs ahead of time, and returns what is to enter just before the due time.
type preparation func(d *depository, due int64) []instruction.Instruction

var partsAccount = instruction.Account{Member: 3, ID: "parts"}

func backlogOfDueTrades(_ *depository, due int64) []instruction.Instruction {
	return ownPayments(3, 800, instruction.Schedule{Due: due})
}

func backlogOfRetries(d *depository, _ int64) []instruction.Instruction {
	d.block(slices.Insert(ownPayments(3, 200, waits), 0, payment("all", 3, 2, 1000_00, instruction.Schedule{}))...)
	return []instruction.Instruction{payment("cash", 2, 3, 1, instruction.Schedule{})}
}

// hopelessWithSources is a payment whose sources are hopeless too, and no part of the backlog.
func hopelessWithSources(sources int) preparation {
	return func(d *depository, due int64) []instruction.Instruction {
		var stuck []instruction.Instruction
		for i := range sources {
			stuck = append(stuck, payment(fmt.Sprint("stuck ", i), 77, 0, 99_999_00, waits))
		}
		d.block(stuck...)
		return []instruction.Instruction{payment("hopeless", 0, 2, 5000_00, instruction.Schedule{Due: due, Priority: instruction.High})}
	}
}

// hopelessWithBait is a purchase of 160 bonds. Its seller has 100, and a delivery in parts behind the retries brings only 50 more.
func hopelessWithBait(d *depository, due int64) []instruction.Instruction {
	bait, bonds := sale(instruction.FOP, "bait", 3, 2, 100, 0, instruction.Schedule{Wait: true, Partial: true}), gift("bonds", 3, 3, 50)
	bait.From, bonds.To = partsAccount, partsAccount
	d.block(bait)
	return []instruction.Instruction{bonds, sale(instruction.DVP, "hopeless", 2, 0, 160, 1000_00, instruction.Schedule{Due: due, Priority: instruction.High})}
}

// lesserTrades are between members that have 1,000 each. With no backlog, the last of each kind settles.
var lesserTrades = map[string]func(due int64) []instruction.Instruction{
	"paid onward": func(due int64) []instruction.Instruction {
		return []instruction.Instruction{payment("funded", 0, 1, 100_00, instruction.Schedule{Due: due}),
			payment("onward", 1, 2, 1100_00, instruction.Schedule{Due: due + 4000, Priority: instruction.High})}
	},
	"covered in time": func(due int64) []instruction.Instruction {
		return []instruction.Instruction{payment("cover", 1, 0, 200_00, instruction.Schedule{Due: due + 2000}),
			payment("waiting", 0, 2, 1100_00, instruction.Schedule{Wait: true, GiveUp: due + 6000})}
	},
	"netted pair": func(due int64) []instruction.Instruction {
		once := instruction.Schedule{Due: due, GiveUp: due + 6000}
		return []instruction.Instruction{payment("there", 0, 1, 1100_00, once), payment("back", 1, 0, 1100_00, once)}
	},
}

func expectToSettle(t *testing.T, kind string, preparations ...preparation) {
	d := foundDepository(t, nil, []Account{{partsAccount, true}}, func(*genesis.File) {})
	due := d.now + int64(len(preparations)+2)*1000
	var entering []instruction.Instruction
	for _, prepare := range preparations {
		entering = append(entering, prepare(d, due)...)
	}
	entering = append(entering, lesserTrades[kind](due)...)
	d.Limits.Work = 8
	d.block(entering...)
	if got, last := d.idle(40), entering[len(entering)-1].Ref; !hasLeaf(got, last+" settled") {
		t.Errorf("%s: %q", kind, slices.DeleteFunc(got, func(leaf string) bool { return !hasLeaf([]string{leaf}, last) }))
	}
}

func TestAHopelessTradeCostsNoLesserOneItsOutcomeIfNoBacklogCouldCoverIt(t *testing.T) {
	for kind := range lesserTrades {
		expectToSettle(t, kind, hopelessWithBait)
		expectToSettle(t, kind, hopelessWithSources(mostLooks+1))
		expectToSettle(t, kind, hopelessWithSources(100), backlogOfRetries)
		expectToSettle(t, kind, hopelessWithSources(100), backlogOfDueTrades)
	}
}

func TestRetriesCostNoTradeItsOutcomeBehindOneWithTooManySourcesToSearch(t *testing.T) {
	for kind := range lesserTrades {
		expectToSettle(t, kind, hopelessWithSources(mostLooks+1), backlogOfRetries)
	}
}

func TestDueTradesCostNoOnwardPaymentItsOutcomeBehindOneWithTooManySourcesToSearch(t *testing.T) {
	expectToSettle(t, "paid onward", hopelessWithSources(mostLooks+1), backlogOfDueTrades)
}

func TestDueTradesLetNoTradeLapseBehindOneWithTooManySourcesToSearch(t *testing.T) {
	for kind, ending := range map[string]string{"covered in time": "waiting lapsed", "netted pair": "back lapsed"} {
		t.Run(kind, func(t *testing.T) {
			if !openbug.Fails(t, 233, ending) {
				expectToSettle(t, kind, hopelessWithSources(mostLooks+1), backlogOfDueTrades)
			}
		})
	}
}

func TestRetriesCostNoTradeItsOutcomeBehindOneThatWaitsForThemInVain(t *testing.T) {
	for kind, ending := range map[string]string{"paid onward": "onward short of cash", "covered in time": "waiting lapsed", "netted pair": "back lapsed"} {
		t.Run(kind, func(t *testing.T) {
			if !openbug.Fails(t, 233, ending) {
				expectToSettle(t, kind, hopelessWithBait, backlogOfRetries)
			}
		})
	}
}
