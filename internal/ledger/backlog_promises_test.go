package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

// A busyDay is random trades among members 0, 1 and 3, which fall due within three cycles or wait already. Those members also have
// backlogs in accounts of their own. Members 2 and 77 are strangers, who trade only with each other.
type busyDay struct {
	*rand.Rand
	due                        int64
	holdings                   map[Holding]int64
	trades, backlog, strangers []instruction.Instruction
}

// busyWork lets a cycle take 24 due trades, and busyBlocks is twice the cycles that the largest day then needs.
const busyWork, busyBlocks = 4, 24

// drawBusyDay funds every trade's net change if the day is to be solvent, and otherwise leaves trades to compete.
func drawBusyDay(t *testing.T, seed uint64, solvent bool) *busyDay {
	day := &busyDay{Rand: rand.New(rand.NewPCG(seed, 0)), due: newDepository(t).now + 4000, holdings: map[Holding]int64{}}
	for i := range 3 + day.IntN(10) {
		day.trades = append(day.trades, day.draw(fmt.Sprint("trade ", i), []uint64{0, 1, 3}, solvent))
	}
	for i := range 3 {
		day.strangers = append(day.strangers, day.draw(fmt.Sprint("stranger ", i), []uint64{2, 77}, false))
	}
	for _, member := range []uint64{0, 1, 3} {
		schedule := instruction.Schedule{Due: day.due, Priority: instruction.Priority(day.IntN(3))}
		for i := range day.IntN(3) * 30 {
			day.backlog = append(day.backlog, payment(fmt.Sprint("backlog ", member, i), member, member, 1, schedule))
		}
	}
	for i := range day.IntN(2) * 40 {
		day.backlog = append(day.backlog, payment(fmt.Sprint("stuck ", i), 3, 0, 9999_00, waits))
	}
	return day
}

func (day *busyDay) draw(ref string, members []uint64, solvent bool) instruction.Instruction {
	schedule := instruction.Schedule{Due: day.due + 1000*max(day.Int64N(6)-3, 0), Wait: day.IntN(2) == 0, Priority: instruction.Priority(max(day.IntN(4)-1, 0))}
	if schedule.Wait && day.IntN(2) == 0 {
		schedule.Due = 0
	}
	quantity, amount := 1+day.Uint64N(4), 1+day.Uint64N(4)
	in := []instruction.Instruction{payment(ref, 0, 0, amount, schedule), sale(instruction.DVP, ref, 0, 0, quantity, amount, schedule),
		sale(instruction.FOP, ref, 0, 0, quantity, 0, schedule)}[day.IntN(3)]
	from := day.IntN(len(members))
	to := (from + 1 + day.IntN(len(members)-1)) % len(members)
	in.From, in.To = instruction.Account{Member: members[from], ID: "busy"}, instruction.Account{Member: members[to], ID: "busy"}
	held := day.Int64N(5)
	for debited, quantity := range debitsOf(in) {
		credited := Holding{Account: in.To, Asset: debited.Asset}
		if debited.Account == in.To {
			credited.Account = in.From
		}
		if solvent {
			day.holdings[debited] += quantity
			day.holdings[credited] -= quantity
		} else {
			day.holdings[debited] = held
		}
	}
	return in
}

// debitsOf returns what a trade takes from each position, which it names by a Holding without a quantity.
func debitsOf(in instruction.Instruction) map[Holding]int64 {
	debits, payer := map[Holding]int64{}, in.From
	if in.Quantity > 0 {
		debits[Holding{Account: in.From, Asset: bond}], payer = int64(in.Quantity), in.To
	}
	if in.Amount > 0 {
		debits[Holding{Account: payer, Asset: "EUR"}] = int64(in.Amount)
	}
	return debits
}

// play returns each trade's last outcome, and the block that had it.
func (day *busyDay) play(t *testing.T, work int) (outcomes map[string]string, blocks map[string]int) {
	var holdings []Holding
	var accounts []Account
	for holding, quantity := range day.holdings {
		if holding.Quantity = uint64(quantity); quantity > 0 {
			holdings = append(holdings, holding)
		}
	}
	for _, member := range []uint64{0, 1, 2, 3, 77} {
		accounts = append(accounts, Account{instruction.Account{Member: member, ID: "busy"}, true})
	}
	d := foundDepository(t, holdings, accounts, func(*genesis.File) {})
	outcomes, blocks = map[string]string{}, map[string]int{}
	for block, entering := 0, slices.Concat(day.backlog, day.trades, day.strangers); block < 3+busyBlocks; block, entering = block+1, nil {
		if block == 3 {
			d.Limits.Work = work
		}
		for _, leaf := range d.block(entering...) {
			words := strings.Fields(leaf)
			if words[0] == "backlog" {
				words = words[1:]
			}
			ref := words[0] + " " + words[1]
			outcomes[ref], blocks[ref] = strings.Join(words[2:], " "), block
		}
	}
	return outcomes, blocks
}

func (day *busyDay) describe(got, want map[string]string) (text string) {
	for _, in := range slices.Concat(day.trades, day.strangers) {
		text += fmt.Sprintf("\n%s: %v from %d to %d, %d for %d, %v, due %d, waits %t: %s, and with no backlog %s", in.Ref, in.Kind, in.From.Member,
			in.To.Member, in.Quantity, in.Amount, in.Schedule.Priority, in.Schedule.Due%10_000, in.Schedule.Wait, got[in.Ref], want[in.Ref])
	}
	return fmt.Sprint(text, "\n", day.holdings)
}

// An upset is a trade that settles only with no backlog, and one that debits the same position and settles only with one.
type upset struct{ loser, winner instruction.Instruction }

func upsetsAmong(trades []instruction.Instruction, got, want map[string]string) (upsets []upset) {
	for _, loser := range trades {
		for _, winner := range trades {
			lost, won := isSettled(want[loser.Ref]) && !isSettled(got[loser.Ref]), isSettled(got[winner.Ref]) && !isSettled(want[winner.Ref])
			for position := range debitsOf(loser) {
				if lost && won && debitsOf(winner)[position] > 0 {
					upsets = append(upsets, upset{loser, winner})
				}
			}
		}
	}
	return upsets
}

// isFair reports whether nothing promises the loser its place. Much else can follow from such an upset.
func (u upset) isFair() bool { return u.winner.Schedule.Priority >= u.loser.Schedule.Priority }

func isSettled(outcome string) bool { return strings.HasPrefix(outcome, "settled") }

// broken returns the promises that a day breaks, if it is played with small limits and compared with the same day under
// the standard ones.
func (day *busyDay) broken(t *testing.T) (promises []string, story string) {
	want, wantBlocks := day.play(t, standardLimits.Work)
	got, gotBlocks := day.play(t, busyWork)
	fails := func(outcomes map[string]string) bool {
		return slices.ContainsFunc(day.trades, func(in instruction.Instruction) bool { return !isSettled(outcomes[in.Ref]) })
	}
	if upsets := upsetsAmong(day.trades, got, want); len(upsets) > 0 && !slices.ContainsFunc(upsets, upset.isFair) &&
		!slices.ContainsFunc(day.trades, func(in instruction.Instruction) bool {
			return isSettled(got[in.Ref]) && !isSettled(want[in.Ref]) && upset{upsets[0].loser, in}.isFair()
		}) {
		promises = append(promises, "a lesser trade took what was for "+upsets[0].loser.Ref)
	}
	if !fails(want) && fails(got) {
		promises = append(promises, "a trade failed only for the backlog")
	}
	for ref, outcome := range got {
		if outcome == "awaiting date" {
			promises = append(promises, "never tried: "+ref)
		}
	}
	for _, in := range day.strangers {
		late := got[in.Ref] != want[in.Ref] || gotBlocks[in.Ref] > wantBlocks[in.Ref]
		if late && (isSettled(want[in.Ref]) || !in.Schedule.Wait && !isSettled(got[in.Ref])) && !slices.ContainsFunc(upsetsAmong(day.strangers, got, want), upset.isFair) {
			promises = append(promises, "delayed: "+in.Ref)
		}
	}
	return promises, day.describe(got, want)
}

// About one seed in 2,000 breaks a promise in appearance only. For example, a normal trade may get ahead of another normal
// one, which would have paid the trade with priority.
func TestABacklogCostsNoTradeItsOutcomeAndDelaysNoStranger(t *testing.T) {
	for seed := range uint64(300) {
		if promises, story := drawBusyDay(t, seed, seed%2 == 0).broken(t); len(promises) > 0 {
			t.Errorf("seed %d: %q%s", seed, promises, story)
		}
	}
}

// drawGridlock returns many trades among a few positions, most of which those can't cover.
func drawGridlock(random *rand.Rand, due int64) (trades []instruction.Instruction) {
	for i := range 20 + random.IntN(200) {
		schedule := instruction.Schedule{Due: due + 1000*random.Int64N(3), Wait: random.IntN(2) == 0, Priority: instruction.Priority(random.IntN(3))}
		if schedule.Wait && random.IntN(3) == 0 {
			schedule.Due = 0
		}
		ref, from, to := fmt.Sprint(i), ledgertest.Members[random.IntN(ledgertest.Founders)], ledgertest.Members[random.IntN(ledgertest.Founders)]
		quantity, amount := 1+random.Uint64N(200), 1+random.Uint64N(2000_00)
		in := []instruction.Instruction{payment(ref, from, to, amount, schedule), sale(instruction.DVP, ref, from, to, quantity, amount, schedule),
			sale(instruction.FOP, ref, from, to, quantity, 0, schedule)}[random.IntN(3)]
		in.Schedule.Partial = schedule.Wait && in.Quantity > 0 && random.IntN(2) == 0
		trades = append(trades, in)
	}
	return trades
}

func TestPostponedTradesDoNotWaitForEachOtherForLong(t *testing.T) {
	// Among the first 1,500 seeds, these once kept trades waiting until the last limit.
	for _, seed := range []uint64{253, 255, 342, 524, 609, 801, 907, 1142} {
		d, random := newDepository(t), rand.New(rand.NewPCG(seed, 9))
		d.Limits.Work = 1 + random.IntN(4)
		trades := drawGridlock(random, d.now+2000)
		d.block(trades...)
		d.idle(5)
		for blocks := 0; d.queues.postponed+d.tip().register.credited.size > 0 || d.tip().register.hasDueBacklog(); blocks++ {
			if d.block(); blocks > mostPostponements/4 {
				t.Fatalf("seed %d: %d trades are still postponed", seed, d.queues.postponed)
			}
		}
	}
}
