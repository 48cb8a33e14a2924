package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// An input is a run's copy of its units, and of their positions as of the clock's time. Transfers go on while it is made, but
// only those that leave enough for all due trades. So it is the same at any budget, and its set can be booked.
type input struct {
	// Its names are the numbers of the units' trades, or of their groups' first. grouped has those of each group's trades.
	netting.Problem
	grouped btree.Tree[[1]uint64, []uint64]
	// hasLeaders says that some unit is followed, and gathered has the slices that are held back until the decision is complete.
	hasLeaders bool
	gathered   [][]netting.Booking

	// The rest is needed only while units may be added. next is where it goes on in the roster.
	next precedence
	// figures has those of the positions. started has the empty ones that the units credit, and starting counts those by
	// member: any of them may come to count towards its quota.
	figures, started figureList
	starting         []int
}

// keptFigure marks the figure of a position that stands for what must stay in another.
const keptFigure = 1 << 63

func (in input) fork() input {
	in.grouped, in.starting = in.grouped.Fork(), slices.Clone(in.starting)
	return in
}

// newInput has room for so many units.
func newInput(units int) input {
	return input{Problem: netting.Problem{Units: make([]netting.Unit, 0, units), Names: make([]uint64, 0, units), Positions: make([]netting.Position, 0, 2*units)},
		figures: newFigureList(2 * units), started: newFigureList(units)}
}

// seal forgets how to add units, unless followers may come.
func (in *input) seal() {
	if !in.hasLeaders {
		*in = input{Problem: in.Problem, grouped: in.grouped}
	}
}

func (in *input) add(unit netting.Unit, number uint64) {
	in.Units, in.Names, in.hasLeaders = append(in.Units, unit), append(in.Names, number), in.hasLeaders || unit.IsFollowed
}

// equals reports whether package netting would find no difference between two inputs.
func (in *input) equals(other *input) bool {
	return in.Thorough == other.Thorough && in.Slice == other.Slice &&
		slices.Equal(in.Positions, other.Positions) && slices.Equal(in.Names, other.Names) && slices.EqualFunc(in.Decided, other.Decided, slices.Equal) && slices.EqualFunc(in.Units, other.Units, func(a, b netting.Unit) bool {
		return a.Trade == b.Trade && a.Rank == b.Rank && a.Member == b.Member && a.IsFollowed == b.IsFollowed && slices.Equal(a.Group, b.Group) && slices.Equal(a.After, b.After) &&
			(a.Parts == b.Parts || a.Parts != nil && b.Parts != nil && *a.Parts == *b.Parts)
	})
}

// copyNext copies the roster's next few units, and reports false if there are none.
func (x *Run) copyNext(n *nettingRun) bool {
	in, count := &n.input, 0
	if in.next == (precedence{}) {
		*in = newInput(n.roster.units.Len())
	}
	var units [listedAtOnce]precedence
	for unit := range n.roster.units.From(in.next) {
		units[count], x.wanted = unit, append(x.wanted, unit.number())
		if in.next, count = unit.successor(), count+1; count == listedAtOnce {
			break
		}
	}
	x.Charge(count * state.CopyWork)
	left := units[:count]
	for _, t := range x.warmed(new(x.unpacked()), x.resolveTrade, x.reachTrade, x.reachFigures) {
		for left[0].number() != t.number { // That one has ended.
			left = left[1:]
		}
		rank := uint32(left[0].class())
		if left = left[1:]; !t.hasLinks() {
			x.copyTrade(n, x.reprice(t), rank)
		} else if group, isReady := x.readyGroupOf(t); isReady && len(group) <= instruction.MaxGroup {
			x.Charge((len(group) - 1) * state.CopyWork)
			x.copyGroup(n, group, rank, nil)
		}
	}
	return count > 0
}

// reachFigures asks where the input has a trade's positions.
func (x *Run) reachFigures(t *trade) {
	in := &x.register.run.input
	for leg := range t.moving {
		to := uint64(x.PlaceOf(leg.to).Figure())
		in.figures.indexes.Prefetch(uint64(x.PlaceOf(leg.from).Figure()))
		in.figures.indexes.Prefetch(to)
		in.started.indexes.Prefetch(to)
	}
}

func (x *Run) copyTrade(n *nettingRun, t *trade, rank uint32) {
	isReady := t.lacking != 0 && t.wakes == 0 && t.deferredTo == 0 && x.isLive(t) && (t.step != instruction.AwaitingDate || x.isReady(t))
	if !isReady {
		return
	}
	if met, isAdmitted := x.enterRun(n, []*trade{t}, true); !isAdmitted {
		x.noteLeftOut(t, met)
		return
	}
	x.addTrade(n, t, netting.Unit{Rank: rank, Member: t.lacks().Member, IsFollowed: t.followed && x.isFollowed(t)})
}

// addTrade completes the unit of a trade that is in no group, and adds it.
func (x *Run) addTrade(n *nettingRun, t *trade, unit netting.Unit) {
	in, legs := &n.input, t.legs()
	unit.Trade = netting.Trade{Securities: x.copyOwnLeg(n, legs[0]), Cash: x.copyOwnLeg(n, legs[1])}
	if lot := t.extra().lot; t.partial && legs[0].quantity > 0 {
		unit.Parts = &netting.Parts{Least: int64(t.leastPart()), Minimum: int64(lot.Minimum), Multiple: int64(lot.Multiple), Done: netting.Size{Securities: int64(t.total.Quantity)}}
		if unit.Cash.Quantity > 0 {
			unit.Parts.Done.Cash = int64(t.total.Amount)
		}
	}
	in.add(unit, t.number)
}

// copyGroup adds the unit of a trade with links, and reports false if it is left out.
func (x *Run) copyGroup(n *nettingRun, group []*trade, rank uint32, leaders []uint64) bool {
	if _, isAdmitted := x.enterRun(n, group, leaders == nil); !isAdmitted {
		return false
	}
	in, first, numbers := &n.input, group[0], make([]uint64, 0, len(group))
	unit := netting.Unit{Rank: rank, Member: first.sides[0].Sender, After: leaders, IsFollowed: x.isFollowed(group...)}
	if !first.isGrouped() {
		x.addTrade(n, first, unit)
		return true
	}
	copyLeg := x.copyLeg
	if rule.LinksCoverInnerLegs.HoldsIn(x.Protocol) {
		copyLeg = x.copyOwnLeg
	}
	for _, t := range group {
		legs := t.legs()
		unit.Group, numbers = append(unit.Group, netting.Trade{Securities: copyLeg(n, legs[0]), Cash: copyLeg(n, legs[1])}), append(numbers, t.number)
	}
	in.grouped.Put([1]uint64{first.number}, numbers)
	in.add(unit, first.number)
	return true
}

// enterRun reports whether nothing but a shortage could keep a unit from settling, and otherwise any obstacle that it has met. It
// assumes that every unit which may settle will, so the quotas hold whichever of them do.
func (x *Run) enterRun(n *nettingRun, unit []*trade, maySettle bool) (met obstruction, isAdmitted bool) {
	for _, t := range unit {
		if n.isStruckOut(t.members[0]) || n.isStruckOut(t.members[1]) {
			return 0, false
		}
		for leg := range t.moving {
			if !x.Exists(x.Assets.Index(leg.to.Asset)) {
				return 0, false
			}
		}
		if bar := x.barOn(t); bar != 0 {
			return bar, false
		}
	}
	started := make([]state.Place, 0, 2*instruction.MaxGroup)
	for _, t := range unit {
		unsolicited := t.isUnagreed() && state.IsGift(t.kind)
		for leg := range t.moving {
			to := x.PlaceOf(leg.to)
			held := x.Read(&to)
			// Only from rule.ReceiversFreezeComesLast on does a gift to a frozen account get this far.
			if unsolicited && (x.AdmitUnsolicited(to, held, leg.to.Asset == t.bond) == instruction.NotAccepted || x.FreezeOn(0, to.Party()) != state.Unrefused) {
				return 0, false
			}
			if held > 0 || leg.from == leg.to {
				continue
			}
			if _, isStarted := n.input.started.find(to.Figure()); !isStarted && !slices.Contains(started, to) {
				started = append(started, to)
			}
			if growth := n.input.growthOf(to.Member, started); !x.HasRoom(to.Member, growth) || unsolicited && !x.HasRoomForUnsolicited(to.Member, growth) {
				return t.quotasOf(func(member uint32) bool { return member == to.Member }), false
			}
		}
	}
	for _, at := range started {
		if maySettle {
			n.input.start(at.Figure())
		}
	}
	return 0, true
}

func (in *input) start(f state.Figure) {
	member := int(f.Place().Member)
	in.started.add(f)
	in.starting = append(in.starting, make([]int, max(member+1-len(in.starting), 0))...)
	in.starting[member]++
}

// growthOf returns how many positions a member may gain by the units so far, and by one that starts some more.
func (in *input) growthOf(member uint32, more []state.Place) (growth int) {
	if int(member) < len(in.starting) {
		growth = in.starting[member]
	}
	for _, at := range more {
		if at.Member == member {
			growth++
		}
	}
	return growth
}

// copyOwnLeg is copyLeg with the rule for a leg within one position. Such a leg moves nothing, but the position must hold its
// quantity: before the run, or else after it.
func (x *Run) copyOwnLeg(n *nettingRun, leg movement) netting.Leg {
	if leg.from != leg.to || leg.quantity == 0 {
		return x.copyLeg(n, leg)
	}
	at := x.PlaceOf(leg.from)
	if position := x.positionAt(n, at); uint64(position.Held) >= leg.quantity {
		return netting.Leg{}
	}
	from := x.indexOf(n, at)
	kept, isNew := n.input.figures.add(keptFigure | at.Figure())
	if isNew {
		n.input.Positions = append(withRoom(n.input.Positions), netting.Position{Most: state.MaxPosition, Asset: at.Asset})
	}
	return netting.Leg{From: from, To: int32(kept), Quantity: int64(leg.quantity)}
}

func (x *Run) copyLeg(n *nettingRun, leg movement) netting.Leg {
	if leg.quantity == 0 {
		return netting.Leg{}
	}
	return netting.Leg{From: x.indexOf(n, x.PlaceOf(leg.from)), To: x.indexOf(n, x.PlaceOf(leg.to)), Quantity: int64(leg.quantity)}
}

// indexOf returns where the input has a position, which it copies at first.
func (x *Run) indexOf(n *nettingRun, at state.Place) int32 {
	index, isNew := n.input.figures.add(at.Figure())
	if isNew {
		n.input.Positions = append(withRoom(n.input.Positions), x.positionAt(n, at))
	}
	return int32(index)
}

// positionAt returns a position as of the clock's time. After a discarded run, instructions may have taken more than was spare.
func (x *Run) positionAt(n *nettingRun, at state.Place) netting.Position {
	held := x.Read(&at)
	if n.isRepeated {
		usable := x.Usable(at, held)
		return netting.Position{Held: int64(usable), Most: int64(state.MaxPosition - (held - usable)), Asset: at.Asset}
	}
	return netting.Position{Held: int64(x.AsOfNow(at.Figure(), int(held))), Most: state.MaxPosition, Asset: at.Asset}
}

// slicesOf returns slices by the numbers of their trades.
func (x *Run) slicesOf(in *input, plan ...[]netting.Booking) (all [][]decided) {
	for _, bookings := range plan {
		x.Charge(len(bookings) * state.NettingWork)
		slice := make([]decided, 0, len(bookings))
		for _, b := range bookings {
			switch unit, number := &in.Units[b.Unit], in.Names[b.Unit]; {
			case unit.Group != nil:
				for _, number := range in.grouped.Get([1]uint64{number}) {
					slice = append(slice, decided{number: number})
				}
			case b.Size.Securities < unit.Securities.Quantity:
				slice = append(slice, decided{number, uint64(b.Size.Securities)})
			default:
				slice = append(slice, decided{number: number})
			}
		}
		if len(slice) > 0 {
			all = append(all, slice)
		}
	}
	return all
}

func (in *input) worstDecidedRank() (worst uint64) {
	for _, bookings := range in.Decided {
		for _, b := range bookings {
			worst = max(worst, uint64(in.Units[b.Unit].Rank))
		}
	}
	return worst
}
