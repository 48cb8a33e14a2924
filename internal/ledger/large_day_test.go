package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

var (
	dayWork   = flag.Int("day-work", 100, "Limits.Work for the random large days; the standard is 4096")
	dayTrades = flag.Int("day-trades", 700, "trades in a random large day")
	daySeeds  = flag.Uint64("day-seeds", 3, "how many random large days to play")
)

// A largeDay is random trades among 16 accounts, which all fall due at once. A third have each priority, and two in five don't wait.
type largeDay struct {
	*depository
	// undecided has the trades that have had no try.
	undecided map[string]bool
	settled   int
}

func enterLargeDay(t *testing.T, seed uint64, trades int) *largeDay {
	random, members := rand.New(rand.NewPCG(seed, 1)), ledgertest.Members[:ledgertest.Founders]
	var holdings []Holding
	var accounts []Account
	for i := range 16 {
		// Among few trades, large holdings would leave none short.
		account, most := instruction.Account{Member: members[i%len(members)], ID: fmt.Sprint("day", i)}, min(uint64(trades), 3000)
		accounts = append(accounts, Account{account, true})
		holdings = append(holdings, Holding{account, ledgertest.Bonds[0], 1 + random.Uint64N(most)}, Holding{account, ledgertest.Bonds[1], 1 + random.Uint64N(most)},
			Holding{account, "EUR", 1 + random.Uint64N(10*most)})
	}
	day := &largeDay{depository: foundDepository(t, holdings, accounts, func(*genesis.File) {}), undecided: map[string]bool{}}
	var entering []instruction.Instruction
	for i := range trades {
		schedule := instruction.Schedule{Due: day.now + 2000, Wait: random.IntN(5) < 3, Priority: instruction.Priority(random.IntN(3))}
		ref, quantity, amount := fmt.Sprint(i), 1+random.Uint64N(300), 1+random.Uint64N(3000)
		in := []instruction.Instruction{payment(ref, 0, 0, amount, schedule), sale(instruction.FOP, ref, 0, 0, quantity, 0, schedule),
			sale(instruction.DVP, ref, 0, 0, quantity, amount, schedule)}[min(random.IntN(4), 2)]
		from := random.IntN(len(accounts))
		in.From, in.To = accounts[from].Account, accounts[(from+1+random.IntN(len(accounts)-1))%len(accounts)].Account
		if in.Quantity > 0 {
			in.ISIN, in.Schedule.Partial = ledgertest.Bonds[random.IntN(2)], schedule.Wait && random.IntN(10) < 3
		}
		entering, day.undecided[ref] = append(entering, in), true
	}
	for _, leaf := range day.block(entering...) {
		if !strings.HasSuffix(leaf, "awaiting date") {
			t.Fatal(leaf)
		}
	}
	return day
}

// play returns how many blocks it takes until every trade has had a try and no retry is left, up to some limit.
func (day *largeDay) play(limit int) (blocks int) {
	for ; blocks < limit && len(day.undecided)+day.tip().register.credited.size > 0; blocks++ {
		for _, leaf := range day.block() {
			ref, outcome, _ := strings.Cut(leaf, " ")
			delete(day.undecided, ref)
			if strings.HasPrefix(outcome, "settled") {
				day.settled++
			}
		}
	}
	return blocks
}

func TestALargeDayWithManyPrioritiesClearsSoonAfterItsBacklog(t *testing.T) {
	for seed := range *daySeeds {
		day := enterLargeDay(t, seed, *dayTrades)
		day.Limits.Work = *dayWork
		limit := 24 + 4**dayTrades/(timetableWork**dayWork)
		blocks := day.play(limit)
		t.Logf("seed %d: %d of %d settled in %d blocks", seed, day.settled, *dayTrades, blocks)
		if blocks == limit {
			t.Errorf("seed %d: after %d blocks, %d trades have had no try, and %d positions await retries", seed, blocks, len(day.undecided), day.tip().register.credited.size)
		}
	}
}

// A cycle that has no room for a position's short trades marks the position as credited, however often it has been looked at.
func TestRetriesThatFindNothingToTryKeepNoBacklogGoing(t *testing.T) {
	for _, seed := range []uint64{138, 145, 229} {
		day := enterLargeDay(t, seed, 100)
		day.Limits.Work = 2
		if day.play(57); len(day.undecided) > 0 {
			t.Errorf("seed %d: %d trades have had no try", seed, len(day.undecided))
		}
	}
}
