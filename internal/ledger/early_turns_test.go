package ledger

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// drawBlocksOfTransfers returns a small night behind which the clock stays, and then blocks of transfers that often need its proceeds.
// The night may also have repos, and payouts with their claims.
func drawBlocksOfTransfers(random *rand.Rand, hasPayouts bool) (blocks []string) {
	refs := 0
	pick := func(words ...string) string { return words[random.IntN(len(words))] }
	account := func() string { return pick("0", "1", "2", "77") }
	line := func(format string, args ...any) string {
		refs++
		return fmt.Sprintf("r%d %s\n", refs, fmt.Sprintf(format, args...))
	}
	trade := func(most int, schedule string) string {
		route, bonds, cash := account()+">"+account(), fmt.Sprint("bond=", 1+random.IntN(most)), fmt.Sprint("EUR=", 1+random.IntN(1000*most))
		switch random.IntN(5) {
		case 0:
			return line("DVP %s %s %s %s", route, bonds, cash, schedule)
		case 1:
			return line("PAY %s %s %s", route, cash, schedule)
		case 2:
			return line("DELIVER_FREE %s %s %s", route, bonds, schedule) + line("RECEIVE_FREE %s %s %s", route, bonds, schedule)
		}
		return line("FOP %s %s %s", route, bonds, schedule)
	}
	seller := account()
	night := "20x own# PAY 3>3 EUR=100_00 due=2s\n" + line("FOP 3>%s bond=100 due=2s", seller)
	needy := pick(line("FOP %s>%s bond=110", seller, account()), line("DELIVER %s>1 bond=110 EUR=5", seller)+line("RECEIVE %s>1 bond=110 EUR=5", seller))
	for range random.IntN(5) {
		night += trade(70, pick("due=2s", "due=2s", "due=2s", "due=2s wait", "due=2s partial", "due=3500ms", "due=4500ms give-up=5s", "due=7s"))
	}
	if hasPayouts {
		for range 1 + random.IntN(3) {
			route, at := account()+">"+account(), pick("2s", "2500ms", "3500ms", "4500ms")
			night += pick(
				line("DVP %s bond=%d EUR=%d repo=%s@%d", route, 1+random.IntN(100), 1+random.IntN(50_000), at, 1+random.IntN(100_000)),
				line("DVP %s bond=%d EUR=%d due=2s repo=5s@%d", route, 1+random.IntN(100), 1+random.IntN(50_000), 1+random.IntN(100_000)),
				line("COUPON 1> bond=1 EUR=%d record=MIDNIGHT due=%s", 1+random.IntN(400), pick("MIDNIGHT", "5s", "9s")),
				line("DVP %s bond=%d EUR=5 due=1500ms wait", route, 100+random.IntN(100)),
				line("REPAY 1> bond=1 EUR=%d subject=0 due=%s", 1+random.IntN(400), pick("4500ms", "5500ms")))
		}
		night += line("PAY 3>%s EUR=500_00 due=2s", seller)
		needy += line("PAY %s>%s EUR=%d", seller, account(), 90_000+random.IntN(60_000))
	}
	for blocks = []string{night, ""}; len(blocks) < 8; {
		block := ""
		if len(blocks) == 2 {
			block = needy
		}
		for range random.IntN(3) {
			switch target := fmt.Sprint("r", 1+random.IntN(refs)); random.IntN(16) {
			case 0:
				block += line("%s by=%s target=%s", pick("CANCEL", "HOLD", "RELEASE"), account(), target)
			case 1:
				block += line("%s by=0 subject=%s", pick("SUSPEND", "REINSTATE"), pick("2", "77"))
			case 2:
				block += line("OPEN >%s %s", account(), pick("", "unsolicited"))
			case 3:
				block += trade(60, pick("wait", "due=7s", "wait after="+target))
			default:
				block += trade(120, "")
			}
		}
		blocks = append(blocks, block)
	}
	return blocks
}

// addLaterDebts has positions owe more than they hold, some time after the backlog or within it. It also has the backlog end a trade
// that could have covered a transfer.
func addLaterDebts(random *rand.Rand, blocks []string) {
	account := func() string { return []string{"0", "1", "2", "77"}[random.IntN(4)] }
	for i := range 3 {
		blocks[0] += fmt.Sprintf("debt%d DVP %s>%s bond=%d EUR=%d due=%s\n", i, account(), account(), 1+random.IntN(300), 1+random.IntN(200_000), []string{"1h", "1h", "5s"}[random.IntN(3)])
	}
	buyer := account()
	blocks[0] += fmt.Sprintf("vain FOP %s>%s bond=%d due=2s\n40x more# PAY 3>3 EUR=1 due=2500ms give-up=2600ms\n", account(), buyer, 90+random.IntN(100))
	blocks[2] += fmt.Sprintf("hopeful DVP %s>%s bond=%d EUR=%d\n", buyer, account(), 90+random.IntN(100), 1+random.IntN(150_000))
}

// addRivals adds transfers that need each other's proceeds, or the same ones.
func addRivals(random *rand.Rand, blocks []string) {
	account := func() string { return []string{"0", "1", "2", "77"}[random.IntN(4)] }
	for i := range 8 {
		route, bonds := account()+">"+account(), 30+random.IntN(130)
		blocks[2+random.IntN(3)] += fmt.Sprintf([]string{"rival%d FOP %s bond=%d\n", "rival%d DVP %s bond=%d EUR=%[3]d00\n",
			"side%d RECEIVE_FREE %s bond=%d\nrival%[1]d DELIVER_FREE %s bond=%d\n"}[random.IntN(3)], i, route, bonds)
	}
}

// putOff makes the blocks' times so many seconds later, and has MIDNIGHT stand for the first day's end.
func putOff(blocks []string, seconds int) {
	times := regexp.MustCompile(`=[0-9]+m?s\b`)
	for i, block := range blocks {
		block = times.ReplaceAllStringFunc(block, func(at string) string { return "=" + sinceStart(parseTime(at[1:])+1000*int64(seconds)) })
		blocks[i] = strings.ReplaceAll(block, "MIDNIGHT", "10s")
	}
}

var (
	transferSeeds     = flag.Uint64("transfer-seeds", 900, "how many small nights to draw transfers for")
	firstTransferSeed = flag.Uint64("first-transfer-seed", 0, "the seed of the first")
)

func TestATransferThatGoesOnBeforeItsTurnChangesNoEnding(t *testing.T) {
	early := 0
	seeds := []uint64{2773} // That one has failed.
	for seed := range *transferSeeds {
		seeds = append(seeds, *firstTransferSeed+seed)
	}
	for _, seed := range seeds {
		random, hasPayouts := rand.New(rand.NewPCG(seed, 0)), seed%400 >= 200
		blocks, late := drawBlocksOfTransfers(random, hasPayouts), 0
		if seed >= 400 {
			addLaterDebts(random, blocks)
		}
		if seed >= 700 {
			addRivals(random, blocks)
		}
		if hasPayouts { // A day ends as the night falls due, or just after.
			late = 6 + int(seed%3)
			putOff(blocks, late)
		}
		play := func(budget int) map[string]string {
			s := newScript(t, budget)
			for i, block := range blocks {
				before := maps.Clone(s.play.fates)
				s.block(fmt.Sprint(i+1+late, "s"), block)
				for ref, fate := range s.play.fates {
					if before[ref] == "" && s.play.last.Clock == parseTime("2s") && i > 2 && strings.Contains(blocks[2], ref+" ") && strings.HasPrefix(fate, "settled") {
						early++
					}
				}
			}
			s.play.catchUp()
			return s.play.fates
		}
		idle := play(math.MaxInt)
		for _, budget := range []int{1, 8000, 100_000} {
			if got := play(budget); !maps.Equal(got, idle) {
				t.Fatalf("seed %d, at a budget of %d:\n%s\nends as\n%v\nand not\n%v", seed, budget, strings.Join(blocks, "--\n"), got, idle)
			}
		}
	}
	if early < 5 {
		t.Errorf("only %d transfers have gone on before their turns", early)
	}
}

func TestOneMembersWaitingTransfersKeepNoStrangersWaiting(t *testing.T) {
	s := newScript(t, 100_000)
	s.block("1s", "300x own# PAY 3>3 EUR=10_00 due=2s\nbrings FOP 1>0 bond=50 due=2s")
	s.block("2s", "")
	s.block("3s", "9000x crowd# PAY 3>3 EUR=1\nneeds FOP 0>77 bond=120")
	if s.block("4s", ""); s.play.fates["needs"] != "settled at 3s; " || s.play.fates["crowd#0"] != "" {
		t.Errorf("the stranger's transfer is %q, and the first of the others %q", s.play.fates["needs"], s.play.fates["crowd#0"])
	}
}

// The only due trade on their positions is "brings". Member 3's trades keep the clock behind, and touch nobody else.
func TestWaitingTransfersEndOnceNoDueTradeIsLeftOnTheirPositions(t *testing.T) {
	for _, name := range transfersThatStillWait(t, genesis.NewestVersion) {
		t.Errorf("%s: still waits for the clock", name)
	}
	if waiting := transfersThatStillWait(t, genesis.Version4); len(waiting) != 3 {
		t.Errorf("in protocol version 4, only %q wait", waiting)
	}
}

func transfersThatStillWait(t *testing.T, version genesis.Version) (names []string) {
	for _, c := range []struct{ name, transfers string }{
		{"rivals", "first FOP 0>77 bond=120\nsecond FOP 0>2 bond=120"},
		{"a chain", "first FOP 0>2 bond=120\nsecond FOP 2>77 bond=200"},
		{"matched", "side RECEIVE_FREE 0>2 bond=120\nfirst DELIVER_FREE 0>2 bond=120\nlater PAY 2>77 EUR=1 due=1h\nunrelated PAY 2>77 EUR=1 wait after=later"},
	} {
		s := newScriptIn(t, version, 100_000)
		s.play.Limits.SpareOpen = 0 // So a side takes its member's share, as after a large night of that member's.
		s.block("1s", "300x own# PAY 3>3 EUR=10_00 due=2s\nbrings FOP 1>0 bond=50 due=2s")
		s.play.apply(Block{Time: parseTime("2s")})
		s.block("3s", c.transfers)
		for range 3 {
			s.block("3s", "")
		}
		if fates := s.play.fates; !strings.HasPrefix(fates["brings"], "settled") || s.play.last.Clock != parseTime("2s") {
			t.Fatalf("%s: the trade is %q, and the clock at %d", c.name, fates["brings"], s.play.last.Clock)
		} else if !strings.HasPrefix(fates["first"], "settled") {
			names = append(names, c.name)
		}
	}
	return names
}
