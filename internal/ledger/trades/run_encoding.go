package trades

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A checkpoint has all of a run, but of its decision only the steps that have been paid for.

func (n *nettingRun) encode(e codec.Encoder) {
	e.Numbers(uint64(n.stage), uint64(n.plans), uint64(n.paid), codec.PackFlags(n.isRepeated), uint64(n.suspects.Len()))
	for member, s := range n.suspects.All() {
		e.Numbers(member[0], uint64(s.strikes), codec.PackFlags(s.isActive))
	}
	n.roster.encode(e)
	n.input.encode(e)
	n.following.encode(e)
	e.Number(len(n.slices))
	for _, slice := range n.slices {
		encodeSlice(e, slice)
	}
}

func encodeSlice(e codec.Encoder, slice []decided) {
	e.Number(len(slice))
	for _, s := range slice {
		e.Numbers(s.number, s.part)
	}
}

func (d *registerDecoder) slice() (slice []decided) {
	for range d.sizedList(func(count int) { slice = slices.Grow(slice, count) }) {
		slice = append(slice, decided{d.Number(), d.Number()})
	}
	return slice
}

func (f *following) encode(e codec.Encoder) {
	e.Numbers(uint64(f.known), uint64(f.guessed), uint64(f.guesses), uint64(len(f.leaders)))
	e.Numbers(f.leaders...)
	e.Number(f.links.Len())
	for key := range f.links.All() {
		e.Numbers(key[:]...)
	}
	encodeSlice(e, f.drained)
}

func (d *registerDecoder) following(f *following, in *input) {
	units := uint64(len(in.Units)) + 1
	f.known, f.guessed, f.guesses = int(d.below(units)), int(d.below(units)), int(d.below(math.MaxInt))
	for range d.list {
		f.leaders = append(f.leaders, d.Number())
	}
	for range d.list {
		f.links.Add(linkKey{d.Number(), d.Number(), d.Number()})
	}
	f.drained = d.slice()
	for i := range in.Units {
		if in.Units[i].After != nil {
			f.listed.Add([1]uint64{in.Names[i]})
		}
	}
}

func (d *registerDecoder) run() *nettingRun {
	n := &nettingRun{stage: stage(d.below(uint64(stages))), plans: int(d.below(math.MaxInt32)), paid: int(d.below(math.MaxInt / 2))}
	d.Flags(&n.isRepeated)
	for range d.list {
		member, s := d.Number(), suspicion{strikes: int(d.Number())}
		d.Flags(&s.isActive)
		n.suspects.Put([1]uint64{member}, s)
	}
	d.roster(&n.roster)
	d.input(&n.input)
	d.following(&n.following, &n.input)
	for range d.list {
		n.slices = append(n.slices, d.slice())
	}
	if figures := len(n.input.figures.figures); (n.stage == copying || figures > 0) && figures != len(n.input.Positions) {
		d.Fail("bad netting run")
	}
	return n
}

// list reads a list's length, and yields once for each of its elements.
func (d *registerDecoder) list(yield func() bool) {
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil && yield(); count-- {
	}
}

// sizedList is list for a long one, and first has room made for it. By itself it would leave four times its size in garbage.
func (d *registerDecoder) sizedList(makeRoom func(count int)) func(yield func() bool) {
	count := d.Count(codec.Unlimited)
	makeRoom(count)
	return func(yield func() bool) {
		for ; count > 0 && d.Err == nil && yield(); count-- {
		}
	}
}

func (d *registerDecoder) below(limit uint64) uint64 {
	number := d.Number()
	if number >= limit {
		d.Fail("bad netting run")
		return 0
	}
	return number
}

func (d *registerDecoder) quantity() int64 { return int64(d.below(state.MaxPosition + 1)) }

func (r *roster) encode(e codec.Encoder) {
	e.Numbers(r.nextQueued[:]...)
	e.Numbers(r.nextDue[:]...)
	e.Numbers(uint64(r.seekings), codec.PackFlags(r.isPartial, r.hasGrown), uint64(r.units.Len()))
	for unit := range r.units.All() {
		e.Numbers(unit[0], ^unit[1], ^unit[2], unit[3])
	}
	e.Number(r.sought.Len())
	for key, cover := range r.sought.All() {
		e.Numbers(key[0], key[1], key[2], key[3], cover.quantity, cover.junior)
	}
}

func (d *registerDecoder) roster(r *roster) {
	d.Words(r.nextQueued[:])
	d.Words(r.nextDue[:])
	r.seekings = int(d.below(mostSeekings + 1))
	d.Flags(&r.isPartial, &r.hasGrown)
	for range d.list {
		r.units.Add(precedence{d.Number(), ^d.Number(), ^d.Number(), d.Number()})
	}
	for range d.list {
		r.sought.Put(shortKey{d.Number(), d.Number(), d.Number(), d.Number()}, cover{d.Number(), d.Number()})
	}
}

func (in *input) encode(e codec.Encoder) {
	e.Number(len(in.Positions))
	for _, p := range in.Positions {
		e.Numbers(uint64(p.Held), uint64(state.MaxPosition-p.Most), uint64(p.Asset))
	}
	e.Number(len(in.Units))
	for i := range in.Units {
		encodeUnit(e, &in.Units[i], in.Names[i])
		if in.Units[i].Group != nil {
			e.Numbers(in.grouped.Get([1]uint64{in.Names[i]})...)
		}
	}
	e.Numbers(uint64(in.Slice), codec.PackFlags(in.Thorough))
	for _, plan := range [...][][]netting.Booking{in.Decided, in.gathered} {
		e.Number(len(plan))
		for _, slice := range plan {
			e.Number(len(slice))
			for _, b := range slice {
				e.Numbers(uint64(b.Unit), uint64(b.Size.Securities), uint64(b.Size.Cash))
			}
		}
	}
	e.Numbers(in.next[:]...)
	for _, figures := range [...][]state.Figure{in.figures.figures, in.started.figures} {
		e.Number(len(figures))
		for _, f := range figures {
			e.Numbers(uint64(f))
		}
	}
}

func (d *registerDecoder) input(in *input) {
	*in = newInput(0)
	for range d.sizedList(func(count int) { in.Positions = slices.Grow(in.Positions, count) }) {
		in.Positions = append(in.Positions, netting.Position{Held: d.quantity(), Most: state.MaxPosition - d.quantity(), Asset: uint32(d.Number())})
	}
	for range d.sizedList(func(count int) { in.Units, in.Names = slices.Grow(in.Units, count), slices.Grow(in.Names, count) }) {
		unit, number := d.unit(len(in.Positions))
		if in.add(unit, number); unit.Group != nil {
			numbers := make([]uint64, len(unit.Group))
			d.Words(numbers)
			in.grouped.Put([1]uint64{number}, numbers)
		}
	}
	in.Slice = int(d.below(usualSlice + 1))
	d.Flags(&in.Thorough)
	for _, plan := range [...]*[][]netting.Booking{&in.Decided, &in.gathered} {
		for range d.list {
			var slice []netting.Booking
			for range d.list {
				slice = append(slice, netting.Booking{Unit: int32(d.below(uint64(len(in.Units)))), Size: netting.Size{Securities: d.quantity(), Cash: d.quantity()}})
			}
			*plan = append(*plan, slice)
		}
	}
	d.Words(in.next[:])
	for range d.sizedList(func(count int) { in.figures = newFigureList(count) }) {
		in.figures.add(state.Figure(d.Number()))
	}
	for range d.sizedList(func(count int) { in.started = newFigureList(count) }) {
		in.start(state.Figure(d.below(uint64(len(d.books)) << (state.AccountBits + state.AssetBits))))
	}
}

func encodeUnit(e codec.Encoder, u *netting.Unit, number uint64) {
	e.Numbers(number, uint64(u.Rank), uint64(u.Member), uint64(len(u.Group)), codec.PackFlags(u.Parts != nil, u.IsFollowed), uint64(len(u.After)))
	e.Numbers(u.After...)
	encodeLegs(e, u.Trade)
	for _, t := range u.Group {
		encodeLegs(e, t)
	}
	if p := u.Parts; p != nil {
		e.Numbers(uint64(p.Least), uint64(p.Minimum), uint64(p.Multiple), uint64(p.Done.Securities), uint64(p.Done.Cash))
	}
}

func (d *registerDecoder) unit(positions int) (u netting.Unit, number uint64) {
	var hasParts bool
	number, u.Rank, u.Member = d.Number(), uint32(d.Number()), uint32(d.Number())
	size := d.Count(instruction.MaxGroup)
	d.Flags(&hasParts, &u.IsFollowed)
	for range d.list {
		u.After = append(u.After, d.Number())
	}
	u.Trade = d.legs(positions)
	for range size {
		u.Group = append(u.Group, d.legs(positions))
	}
	if hasParts {
		u.Parts = &netting.Parts{Least: d.quantity(), Minimum: d.quantity(), Multiple: d.quantity(), Done: netting.Size{Securities: d.quantity(), Cash: d.quantity()}}
	}
	return u, number
}

func encodeLegs(e codec.Encoder, t netting.Trade) {
	for _, leg := range [...]netting.Leg{t.Securities, t.Cash} {
		if e.Numbers(uint64(leg.Quantity)); leg.Quantity > 0 {
			e.Numbers(uint64(leg.From), uint64(leg.To))
		}
	}
}

func (d *registerDecoder) legs(positions int) (t netting.Trade) {
	for _, leg := range [...]*netting.Leg{&t.Securities, &t.Cash} {
		if leg.Quantity = d.quantity(); leg.Quantity > 0 {
			leg.From, leg.To = int32(d.below(uint64(positions))), int32(d.below(uint64(positions)))
		}
	}
	return t
}
