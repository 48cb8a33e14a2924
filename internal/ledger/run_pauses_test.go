package ledger

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

// circles are too large to settle one by one, and don't wait. They fill five slices of 8.
const circles = "20x there# PAY 0>1 EUR=5000_00 due=2s top\n20x back# PAY 1>0 EUR=5000_00 due=2s top\n"

// pauseAfter has trades fall due, and lets the clock take so many steps, one in each block. It reports false if that was all.
func (s *script) pauseAfter(steps int) bool {
	s.play.Limits.Budget, s.play.Limits.Window = 1, 8
	for range steps + 1 {
		if s.play.apply(Block{Time: parseTime("2s")}); !s.play.last.Behind {
			return false
		}
	}
	return true
}

// finish goes on from a checkpoint.
func (s *script) finish() {
	s.play.upset(true)
	s.play.Limits.Budget = 20_000
	s.play.catchUp()
}

func (s *script) countSettled(prefixes ...string) (count int) {
	for name, fate := range s.play.fates {
		for _, prefix := range prefixes {
			if strings.HasPrefix(name, prefix) && strings.HasPrefix(fate, "settled at 2s") {
				count++
			}
		}
	}
	return count
}

// The stolen key's payment is in the last slice, with one that needs it. Only a new run can give its cover to the other circle.
func TestATradeThatIsStoppedInTheMidstOfARunCostsNoOtherItsEnding(t *testing.T) {
	for name, stop := range map[string]string{"revocation": "stop REVOKE_USER by=3 user=thief", "hold without room": "stop HOLD by=3 target=stolen"} {
		t.Run(name, func(t *testing.T) {
			wasInBooking := false
			for steps := 0; ; steps++ {
				s := newScript(t, math.MaxInt)
				s.block("1s", "add ADD_USER by=3 user=thief role=instruct unlimited\n100x idle# FOP 3>77 bond=1 due=1h\n"+circles+
					"stolen PAY 3>77 EUR=1000_00 due=2s high as=thief\nonward PAY 77>2 EUR=2000_00 due=2s high wait\n"+
					"out FOP 2>3 bond=500 due=2s\nhome DVP 3>2 bond=500 EUR=1 due=2s\ndear DVP 2>3 bond=600 EUR=1000_00 due=2s\nreturn FOP 3>2 bond=600 due=2s")
				if !s.pauseAfter(steps) {
					break
				}
				s.play.Limits.Work = 1 // So the revocation has yet to reach the trade, when its slice comes.
				s.play.Limits.Aside, s.play.Limits.Open, s.play.Limits.SpareOpen = 0, 0, 0
				booked, wasStolen := s.countSettled("there", "back"), s.countSettled("stolen") == 1
				s.play.apply(Block{Time: parseTime("3s"), Bodies: [][]byte{s.parseInstruction(strings.Fields(stop), parseTime("3s"))}})
				s.finish()
				switch fates := s.play.fates; {
				case s.countSettled("there", "back", "out", "home") != 42:
					t.Fatalf("after %d steps, circles have not settled: %v", steps, fates)
				case wasStolen:
				case s.countSettled("stolen") != 0 || fates["onward"] != "":
					t.Fatalf("after %d steps, the stopped trade has had %q, and the one that needs it %q", steps, fates["stolen"], fates["onward"])
				case s.countSettled("dear", "return") != 2:
					t.Fatalf("after %d steps, the circle that lacked its cover has had %q", steps, fates["dear"])
				}
				wasInBooking = wasInBooking || booked > 0 && !wasStolen
			}
			if !wasInBooking {
				t.Fatal("the trade was never stopped between two slices")
			}
		})
	}
}

func TestAMemberThatRevokesAKeyInEveryBlockCannotKeepARunFromEnding(t *testing.T) {
	const users = 150
	s := newScript(t, math.MaxInt)
	lines := circles
	for i := range users {
		lines += fmt.Sprintf("add%d ADD_USER by=3 user=u%[1]d role=instruct unlimited\nbait%[1]d PAY 3>3 EUR=1 due=2s top as=u%[1]d\n", i)
	}
	s.play.Limits.Owed = 0
	s.block("1s", lines)
	s.pauseAfter(0)
	s.play.Limits.Window = 1 << 15
	for i := 0; s.countSettled("there", "back") < 40; i++ {
		if i == users {
			t.Fatal("the others' circles still wait")
		}
		s.block("3s", fmt.Sprintf("stop%d REVOKE_USER by=3 user=u%[1]d", i))
		s.play.upset(i%2 == 0)
	}
}

// Member 2 has no room to wait, and each of its releases would take a bond that the run has decided to deliver (bug 1448).
func TestReleasesWithoutRoomCannotKeepARunFromEnding(t *testing.T) {
	const releases = 150
	for version, mayEnd := range map[genesis.Version]bool{genesis.Version4: false, genesis.NewestVersion: true} {
		s := newScriptIn(t, version, math.MaxInt)
		s.block("1s", fmt.Sprintf("%smore ISSUE by=1 >3 bond=900\nall FOP 3>77 bond=5000 due=2s partial top\n"+
			"%dx give# DELIVER_FREE 3>2 bond=1 wait\n%[2]dx take# RECEIVE_FREE 3>2 bond=1 wait hold", circles, releases))
		s.pauseAfter(0)
		s.play.Limits.Window, s.play.Limits.Aside, s.play.Limits.Open, s.play.Limits.SpareOpen = 1<<15, 0, 0, 0
		for i := 0; i < releases && s.countSettled("there", "back") < 40; i++ {
			s.block("3s", fmt.Sprintf("go%d RELEASE by=2 target=take#%[1]d", i))
		}
		if hasEnded := s.countSettled("there", "back") == 40; hasEnded != mayEnd {
			t.Errorf("in protocol version %d, the others' circles have settled: %v", version, hasEnded)
		}
	}
}

// The moment in hand ends by its old rules, and the next has a run. Only that gives the group all its cover (bug 717).
func TestAnUpgradeAtAnyPointOfABacklogSettlesItsCircles(t *testing.T) {
	for steps := 0; ; steps++ {
		s := &script{T: t, play: newPlay(foundDepository(t, nil, nil, func(file *genesis.File) { file.Version = genesis.Version3 })), sent: map[string]sent{}}
		s.block("1s", circles+"bonds FOP 2>3 bond=150 wait top with=cash\ncash PAY 2>3 EUR=80 wait top with=bonds\n"+
			"rival PAY 2>77 EUR=1000_00 wait due=5s\ncover FOP 1>2 bond=100 due=5s\nlater FOP 1>3 bond=1 due=1h")
		if !s.pauseAfter(steps) {
			return
		}
		now := s.play.now
		for _, block := range []Block{{Time: now, Bodies: [][]byte{ledgertest.Upgrade(s.play.file, now)}}, {Time: now, Starts: 1}, {Time: now, Retires: true}} {
			s.play.apply(block)
		}
		s.finish()
		s.block("5s", "")
		if s.play.catchUp(); s.countSettled("there", "back") != 40 || s.play.fates["cash"] == "" || s.play.fates["rival"] != "" {
			t.Fatalf("after %d steps: %v", steps, s.play.fates)
		}
	}
}

// The stranger's circle is booked while the gridlock is still being decided, whatever becomes of the ledger between the blocks.
func TestARunBooksItsSmallKnotsFirst(t *testing.T) {
	d, pay := crowd(t, 50, 500)
	s, due := &script{T: t, play: newPlay(d), sent: map[string]sent{}}, instruction.Schedule{Due: parseTime("1h"), Wait: true}
	d.Limits.Open, d.Limits.Budget = 1<<14, math.MaxInt
	var gridlock []instruction.Instruction
	for i := range 9000 {
		gridlock = append(gridlock, pay(fmt.Sprint("grid", i), i%50, (i+1+i/50%49)%50, uint64(1+i*i%997), due))
	}
	d.block(gridlock...)
	s.block("59m", "there PAY 2>3 EUR=5000_00 due=1h\nback PAY 3>2 EUR=5000_00 due=1h")
	s.play.Limits.Budget = 2_000_000
	for i := 0; s.play.fates["there"] == ""; i++ {
		s.play.upset(i%2 == 0)
		s.play.apply(Block{Time: parseTime("1h")})
	}
	for i := range 3 {
		s.play.upset(i%2 == 0)
		s.play.apply(Block{Time: parseTime("1h")})
	}
	if len(s.play.fates) != 2 {
		t.Fatalf("%d trades have ended by then", len(s.play.fates))
	}
	if s.play.catchUp(); len(s.play.fates) < 4500 {
		t.Errorf("only %d trades end", len(s.play.fates))
	}
}

// The memory that a block allocates stands for its work, since the decision builds its tables afresh.
func TestTheFirstBlockAfterACheckpointDoesOnlyItsOwnShareOfADecision(t *testing.T) {
	s := newScript(t, math.MaxInt)
	s.block("1s", "1000x there# PAY 0>1 EUR=5000_00 due=2s top\n999x back# PAY 1>0 EUR=5001_00 due=2s")
	s.play.Limits.Budget = 1
	allocated := func() uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.play.apply(Block{Time: parseTime("2s")})
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	for range 60 {
		if allocated(); len(s.play.last.Leaves) > 0 {
			t.Fatal("the decision has ended too soon")
		}
	}
	usual := allocated()
	for s.play.upset(true); !s.play.Resume(); {
	}
	if bytes := allocated(); bytes > usual+512<<10 {
		t.Fatalf("a block allocates %d bytes after a checkpoint, and the one before it %d", bytes, usual)
	}
}

// A call that did it all would be the long job that looks like a hang.
func TestALongDecisionIsResumedInSeveralCalls(t *testing.T) {
	d, pay := crowd(t, 200, 500)
	s, r := &script{T: t, play: newPlay(d), sent: map[string]sent{}}, rand.New(rand.NewPCG(1, 1))
	d.Limits.Open, d.Limits.Budget = 1<<16, math.MaxInt
	var gridlock []instruction.Instruction
	for i := range 60_000 {
		from := r.IntN(200)
		gridlock = append(gridlock, pay(fmt.Sprint("grid", i), from, (from+1+r.IntN(199))%200, 1+r.Uint64N(3000),
			instruction.Schedule{Due: parseTime("1h"), Wait: true, Priority: instruction.Priority(r.IntN(3))}))
	}
	d.block(gridlock...)
	s.play.Limits.Budget = 100_000_000
	most := 0
	for len(s.play.fates) == 0 && most < 2 {
		s.play.apply(Block{Time: parseTime("1h")})
		s.play.upset(true)
		for most = 1; !s.play.Resume(); most++ {
		}
	}
	if most < 2 {
		t.Error("one call has always been enough")
	}
}

// Each five accounts are a knot, and 20,000 trades fill three batches.
func TestARunOfManyBatchesEndsTheSameAtAnyBudget(t *testing.T) {
	const accounts, trades = 2500, 20_000
	fatesAt := func(budget int) map[string]string {
		d, pay := crowd(t, accounts, 500)
		p, r := newPlay(d), rand.New(rand.NewPCG(1, 2))
		d.Limits.Open, d.Limits.Budget = 1<<16, math.MaxInt
		var night []instruction.Instruction
		for i := range trades {
			from := r.IntN(accounts)
			night = append(night, pay(fmt.Sprint("night", i), from, from/5*5+(from+1+r.IntN(4))%5, 1+r.Uint64N(1000),
				instruction.Schedule{Due: parseTime("1h"), Priority: instruction.Priority(r.IntN(3))}))
		}
		d.block(night...)
		p.Limits.Budget = budget
		for i := 0; len(p.fates) < trades; i++ {
			p.upset(i%2 == 0)
			p.apply(Block{Time: parseTime("1h")})
		}
		return p.fates
	}
	if !maps.Equal(fatesAt(math.MaxInt), fatesAt(80_000_000)) {
		t.Error("the endings differ")
	}
}
