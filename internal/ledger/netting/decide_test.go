package netting

import (
	"flag"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

var problems = flag.Uint64("problems", 3000, "how many random problems each property is tested on")

// holding returns positions in which member m has bonds at 2m, and cash at 2m+1.
func holding(balances ...int64) (positions []Position) {
	for at, held := range balances {
		positions = append(positions, Position{Held: held, Most: math.MaxInt64, Asset: uint32(at % 2)})
	}
	return positions
}

func payment(from, to int32, amount int64, rank uint32) Unit {
	return Unit{Trade: Trade{Cash: Leg{2*from + 1, 2*to + 1, amount}}, Rank: rank, Member: uint32(from)}
}

// drawProblem has sales, payments, free deliveries, parts and groups. In one problem of eight they are vast.
func drawProblem(r *rand.Rand) Problem {
	members, scale, balances := 2+r.Int32N(6), [8]int64{1, 1, 1, 1, 1, 1, 1, math.MaxInt64 / 150}[r.IntN(8)], []int64{}
	for range 2 * members {
		balances = append(balances, r.Int64N(120)*r.Int64N(2)*scale)
	}
	p := Problem{Positions: holding(balances...), Thorough: false, Slice: 1 + r.IntN(8)}
	sale := func() Trade {
		seller := r.Int32N(members)
		return trade(seller, (seller+1+r.Int32N(members-1))%members, (1+r.Int64N(150))*scale, (1+r.Int64N(150))*scale)
	}
	for range 2 + r.IntN(40) {
		u := Unit{Trade: sale(), Rank: r.Uint32N(4), Member: r.Uint32N(3)}
		switch r.IntN(6) {
		case 0:
			u.Securities = Leg{}
		case 1:
			u.Cash = Leg{}
		case 2:
			u.Trade, u.Group = Trade{}, []Trade{sale(), sale(), sale()}[r.IntN(2):]
		case 3:
			u.Parts = &Parts{Least: 1 + r.Int64N(20), Minimum: r.Int64N(2), Multiple: r.Int64N(3)}
		}
		p.Units = append(p.Units, u)
	}
	slices.SortStableFunc(p.Units, func(a, b Unit) int { return int(a.Rank) - int(b.Rank) })
	return p
}

// changes are by position. The judges below use nothing of the code that they judge but partFor.
type changes map[int32]*big.Int

func (c changes) at(at int32) *big.Int {
	if c[at] == nil {
		c[at] = new(big.Int)
	}
	return c[at]
}

func (c changes) add(u *Unit, size Size, sign int64) changes {
	trades := u.Group
	if trades == nil {
		trades = []Trade{{Leg{u.Securities.From, u.Securities.To, size.Securities}, Leg{u.Cash.From, u.Cash.To, size.Cash}}}
	}
	for _, t := range trades {
		for _, leg := range t.legs() {
			if size != (Size{}) {
				c.at(leg.From).Sub(c.at(leg.From), big.NewInt(sign*leg.Quantity))
				c.at(leg.To).Add(c.at(leg.To), big.NewInt(sign*leg.Quantity))
			}
		}
	}
	return c
}

func (c changes) overdraws() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c)), func(held *big.Int) bool { return held.Sign() < 0 })
}

func (c changes) overflows() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c)), func(held *big.Int) bool { return !held.IsInt64() })
}

// A pass is what was settled before it and after it.
type pass struct {
	*Problem
	before, after []Size
	// isSlack, unless it is nil, says which positions hold all that could be taken from them. No junior there matters.
	isSlack func(at int32) bool
}

func (p pass) closing() changes {
	c := changes{}
	for at, position := range p.Positions {
		c.at(int32(at)).SetInt64(position.Held)
	}
	for i, size := range p.after {
		c.add(&p.Units[i], size, 1)
	}
	return c
}

func (p pass) changesOf(i int) changes {
	return changes{}.add(&p.Units[i], p.after[i], 1).add(&p.Units[i], p.before[i], -1)
}

// isPassedOver reports whether more of a unit would be covered without what its juniors have taken in the pass, and they have taken any.
func (p pass) isPassedOver(i int) bool {
	u, closing, juniors := &p.Units[i], p.closing(), changes{}
	for j := range p.Units {
		for at, by := range p.changesOf(j) {
			if p.Units[j].Rank > u.Rank && by.Sign() < 0 && (p.isSlack == nil || !p.isSlack(at)) {
				juniors.at(at).Sub(juniors.at(at), by)
			}
		}
	}
	wants := []Size{u.whole()}
	if seller := u.Securities.From; u.Parts != nil {
		held := new(big.Int).Add(closing.at(seller), big.NewInt(p.after[i].Securities))
		for _, held := range []*big.Int{held, new(big.Int).Add(held, juniors.at(seller))} {
			if held.IsInt64() {
				wants = append(wants, u.partFor(held.Int64()))
			}
		}
	}
	return slices.ContainsFunc(wants, func(want Size) (hasRival bool) {
		for at, more := range (changes{}).add(u, want, 1).add(u, p.after[i], -1) {
			if more.Sign() < 0 {
				if hasRival = hasRival || juniors.at(at).Sign() > 0; more.Add(more, closing.at(at)).Add(more, juniors.at(at)).Sign() < 0 {
					return false
				}
			}
		}
		return hasRival && want.Securities >= p.after[i].Securities
	})
}

// comesBack reports whether something that a unit's junior rivals deliver leads, through the pass's set, to a position that it debits.
func (p pass) comesBack(i int) bool {
	own, reached := changes{}.add(&p.Units[i], p.Units[i].whole(), 1), map[int32]bool{}
	for before := -1; before < len(reached); {
		before = len(reached)
		for j := range p.Units {
			moves, isReached := p.changesOf(j), false
			for at, by := range moves {
				isReached = isReached || by.Sign() < 0 && (reached[at] || own.at(at).Sign() < 0 && p.Units[j].Rank > p.Units[i].Rank)
			}
			for at, by := range moves {
				if isReached && by.Sign() > 0 {
					reached[at] = true
				}
			}
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(reached)), func(at int32) bool { return own.at(at).Sign() < 0 })
}

func hasVastLeg(u Unit) bool {
	return slices.ContainsFunc(slices.Concat(u.Group, []Trade{u.Trade}), func(t Trade) bool { return max(t.Securities.Quantity, t.Cash.Quantity) > ordinaryLeg })
}

func proposing(r *rand.Rand, inTwo int) proposer {
	return func(s *set, _ bool) {
		s.start(slices.DeleteFunc(slices.Clone(s.open), func(int32) bool { return r.IntN(2) >= inTwo }))
	}
}

func newTestSet(p *Problem) *set {
	s := &set{table: newTable(p, &meter{weight: 1, limit: math.MaxInt})}
	s.leaveOutHopeless()
	s.leaveOutOverflows()
	s.index(s.open)
	return s
}

func (s *set) sizes() (settled []Size) {
	for _, e := range s.entries {
		settled = append(settled, e.settled)
	}
	return settled
}

func TestThePassesKeepTheirRulesWhateverIsProposed(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	checkPasses(t, false)
}

func TestThePassesKeepTheirRulesWithOnlyTheTightPositions(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	checkPasses(t, true)
}

// slackIn judges by the units that may settle.
func slackIn(p *Problem, open []int32) func(at int32) bool {
	left := pass{Problem: p}.closing()
	for _, number := range open {
		for at, by := range (changes{}).add(&p.Units[number], p.Units[number].whole(), 1) {
			if by.Sign() < 0 {
				left.at(at).Add(left.at(at), by)
			}
		}
	}
	return func(at int32) bool { return left.at(at).Sign() >= 0 }
}

func checkPasses(t *testing.T, forgetsSlack bool) {
	withCause := 0
	for seed := range *problems {
		r := rand.New(rand.NewPCG(seed, 0))
		problem := drawProblem(r)
		isVast := slices.ContainsFunc(problem.Positions, func(at Position) bool { return at.Held > ordinaryLeg }) || slices.ContainsFunc(problem.Units, hasVastLeg)
		bounds := patience{looks: [...]uint8{1, 10, 128}[seed%3], spareSteps: [...]int{0, 200, 1 << 22}[seed/3%3]}
		s, propose := newTestSet(&problem), [...]proposer{search{bounds, EffortFor(0, true)}.propose, proposing(r, 0), proposing(r, 1), proposing(r, 2)}[seed/9%4]
		all, isSlack := s.open, (func(int32) bool)(nil)
		if forgetsSlack {
			isSlack = slackIn(&problem, all)
			s.forgetSlack()
			s.index(all)
		}
		for _, isRanked := range []bool{true, false, true} {
			p := pass{Problem: &problem, before: s.sizes(), isSlack: isSlack}
			if isRanked {
				s.rankedPass(propose, bounds)
			} else {
				s.circlePass(propose)
			}
			p.after = s.sizes()
			if closing := p.closing(); closing.overdraws() || closing.overflows() {
				t.Fatalf("seed %d leaves %v", seed, closing)
			}
			for i := range p.Units {
				switch {
				case isVast && !slices.Contains(all, int32(i)): // It might have overflowed a position.
				case !isRanked && p.after[i] != p.before[i] && !p.closing().add(&p.Units[i], p.after[i], -1).add(&p.Units[i], p.before[i], 1).overdraws():
					t.Fatalf("seed %d: the circle pass could do without unit %d", seed, i)
				case !isRanked || !p.isPassedOver(i):
				case bounds.spareSteps == 0 || !p.comesBack(i):
					t.Fatalf("seed %d passes over unit %d", seed, i)
				default:
					withCause++
				}
			}
		}
		before := s.sizes()
		if s.lastCheck(all, bounds); (pass{Problem: &problem, before: before, after: s.sizes()}).closing().overdraws() {
			t.Fatalf("seed %d: the last check overdraws", seed)
		}
		for i, size := range s.sizes() {
			if size.Securities < before[i].Securities && problem.Units[i].Rank == problem.Units[0].Rank {
				t.Fatalf("seed %d: the last check drops unit %d, which is nobody's junior", seed, i)
			}
		}
	}
	if withCause == 0 {
		t.Error("no senior's cover has depended on its juniors")
	}
}

// book returns what a plan settles, and fails unless each slice can be booked in its turn.
func book(t *testing.T, p *Problem, plan *Plan) []Size {
	settled, held := make([]Size, len(p.Units)), pass{Problem: p}.closing()
	for _, slice := range plan.Slices {
		for _, b := range slice {
			if settled[b.Unit] != (Size{}) {
				t.Fatalf("unit %d is booked twice", b.Unit)
			}
			settled[b.Unit] = p.Units[b.Unit].sizeOf(b)
			held.add(&p.Units[b.Unit], settled[b.Unit], 1)
		}
		if len(slice) == 0 || held.overdraws() || held.overflows() {
			t.Fatalf("a slice of %d leaves %v", len(slice), held)
		}
	}
	return settled
}

func TestNeitherSlicesNorPausesChangeWhatSettles(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range *problems / 3 {
		r := rand.New(rand.NewPCG(seed, 1))
		p := drawProblem(r)
		plan, paused := DecideAll(p), Decide(p, 0)
		for steps := 0; steps < plan.Steps; steps += 1 + r.IntN(plan.Steps/10+1) {
			if paused.Within(0, steps) != nil {
				t.Fatalf("seed %d has a plan within %d steps, and takes %d", seed, steps, plan.Steps)
			}
		}
		if !reflect.DeepEqual(paused.Within(0, plan.Steps), plan) || paused.Within(0, plan.Steps-1) != nil {
			t.Fatalf("seed %d: pausing has changed the plan, or its steps", seed)
		}
		whole := p
		whole.Slice = largestCircle
		if inOne := DecideAll(whole); len(inOne.Slices) > 1 || !slices.Equal(book(t, &whole, inOne), book(t, &p, plan)) {
			t.Fatalf("seed %d: slices of %d change what settles", seed, p.Slice)
		}
	}
}

func settledOf(t *testing.T, p Problem) (settled []bool) {
	for _, size := range book(t, &p, DecideAll(p)) {
		settled = append(settled, size != Size{})
	}
	return settled
}

func TestWhatARunSettles(t *testing.T) {
	const vast = math.MaxInt64
	for name, c := range map[string]struct {
		units    []Unit
		balances []int64
		want     []bool
	}{
		"a senior, though its junior is worth more": {
			[]Unit{payment(0, 1, 10, 0), payment(0, 2, 100, 1)}, []int64{0, 100, 0, 0, 0, 0}, []bool{true, false}},
		"a junior, if its senior is hopeless": {
			[]Unit{payment(0, 1, 101, 0), payment(0, 2, 100, 1)}, []int64{0, 100, 0, 0, 0, 0}, []bool{false, true}},
		"a circle of juniors, which is their senior's only cover": {
			[]Unit{payment(0, 1, 100, 0), payment(0, 2, 100, 1), payment(2, 0, 100, 1)}, make([]int64, 6), []bool{false, true, true}},
		"a vast senior": {
			[]Unit{payment(0, 1, vast, 0), payment(0, 2, 1, 1)}, []int64{0, vast, 0, 0, 0, 0}, []bool{true, false}},
		"a circle that vast strangers credit": {
			[]Unit{payment(2, 0, vast, 0), payment(2, 0, vast-5, 0), payment(2, 1, vast/2, 0), payment(0, 1, 9, 1), payment(1, 0, 9, 1)}, make([]int64, 6),
			[]bool{false, false, false, true, true}},
		"a vast circle": {
			[]Unit{payment(0, 1, 1<<60, 0), payment(1, 0, 1<<60, 0)}, make([]int64, 4), []bool{true, true}},
		"not what would overflow": {
			[]Unit{payment(0, 1, 5, 0), payment(0, 1, 5, 0)}, []int64{0, 10, 0, vast - 9}, []bool{true, false}},
		"nothing, if the ranks are out of order": {
			[]Unit{payment(0, 1, 5, 1), payment(0, 1, 5, 0)}, []int64{0, 10, 0, 0}, []bool{false, false}},
	} {
		if got := settledOf(t, Problem{Positions: holding(c.balances...), Units: c.units, Slice: 1}); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// ring returns payments round some members that hold nothing, in an order in which each is paid by the next.
func ring(first, members int32) (units []Unit) {
	for i := range members {
		units = append(units, payment(first+(i+1)%members, first+i, 1, 0))
	}
	return units
}

func TestACircleTooLargeToBookLeavesTheRestAlone(t *testing.T) {
	const most = 20
	for size, want := range map[int32]int{most - 1: most + 3, most + 5: 4} {
		p := Problem{Positions: holding(make([]int64, 2*(size+4))...), Units: slices.Concat(ring(0, 2), ring(2, size), ring(size+2, 2)), Slice: 2}
		s := newTestSet(&p)
		s.takeAll(s.open)
		plan := &Plan{Slices: s.slice(s.open, most)}
		if book(t, &p, plan); len(slices.Concat(plan.Slices...)) != want {
			t.Errorf("beside a circle of %d, %d settle", size, len(slices.Concat(plan.Slices...)))
		}
	}
}

// Each of these would take steps by the square of its size, if the check went in rounds, or woke every sleeper without end.
func TestTheStepsStayInProportionToTheUnits(t *testing.T) {
	testkit.Slow(t)
	for name, draw := range map[string]func(i, count int32) []Unit{
		"a chain in reverse, which keeps stirring a long queue": func(i, count int32) []Unit {
			return []Unit{{Group: []Trade{trade(count-i, count-i+1, 0, 0), {Cash: Leg{2*(count-i) + 1, 2*(count-i+1) + 1, int64(count + i)}}, {Cash: Leg{2*(count-i) + 1, 1, 1}}}},
				payment(0, 1, math.MaxInt32, 1)}
		},
		"seniors whose cover is a ring of juniors": func(i, count int32) []Unit {
			return []Unit{payment(i+2, 0, 1, 0), payment(i+2, (i+1)%count+2, 1, 1)}
		},
	} {
		var perUnit []int
		for _, count := range []int32{2000, 8000} {
			p := Problem{Positions: holding(make([]int64, 2*count+6)...), Slice: 100}
			p.Positions[3].Held = math.MaxInt32 / 2
			for i := range count {
				p.Units = append(p.Units, draw(i, count)...)
			}
			slices.SortStableFunc(p.Units, func(a, b Unit) int { return int(a.Rank) - int(b.Rank) })
			s := newTestSet(&p)
			onlyJuniors := func(s *set, _ bool) {
				s.start(slices.DeleteFunc(slices.Clone(s.open), func(number int32) bool { return number < count }))
			}
			s.passes(onlyJuniors, patience{looks: 128, stepsPerUnit: 300})
			if perUnit = append(perUnit, s.total/len(p.Units)); !slices.ContainsFunc(s.sizes(), func(size Size) bool { return size != Size{} }) {
				t.Errorf("%s: nothing settles", name)
			}
		}
		if perUnit[1] > 2*perUnit[0] {
			t.Errorf("%s: four times the units take %d steps each, against %d", name, perUnit[1], perUnit[0])
		}
	}
}

func TestADecisionThatIsGivenUpEnds(t *testing.T) {
	d := Decide(Problem{Positions: holding(make([]int64, 200)...), Units: ring(0, 100)}, 0)
	d.Within(0, 10)
	limits := d.limits
	for d = nil; ; runtime.GC() {
		select {
		case _, isOpen := <-limits:
			if !isOpen {
				return
			}
		default:
		}
	}
}
