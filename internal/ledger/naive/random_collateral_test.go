package naive_test

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// ownTrade returns a trade of any kind that a member sends, in either direction.
func (d *day) ownTrade(own instruction.Account) instruction.Instruction {
	in := d.trade()
	in.From, in.Schedule.Partial, in.Quantity = own, false, 10+10*d.Uint64N(3)
	switch d.IntN(6) {
	case 0:
		return pick(d, free(in), payment(in))
	case 1:
		in.Kind, in.From, in.To = instruction.Receive, in.To, in.From
	case 2:
		in.Kind = instruction.Deliver
	case 3:
		return d.asRepo(in)
	}
	return in
}

// addLinked adds some trades of one member's that name each other, in any order, and now and then a ref that never comes.
// Some come in later blocks.
func (d *day) addLinked() {
	own, count, first, due := pick(d, d.accounts...), pick(d, 2, 2, 2, 3, 4, 10), d.refs+1, d.schedule().Due
	link := func(from int) string {
		if other := d.IntN(count); d.IntN(20) == 0 {
			return pick(d, "never", fmt.Sprint("L", first, "-", from+1))
		} else if other != from {
			return fmt.Sprint("L", first, "-", other)
		}
		return ""
	}
	for i := range count {
		in := d.ownTrade(own)
		if s := &in.Schedule; due != 0 && s.Due != 0 && s.Repo.Due == 0 && d.IntN(4) > 0 {
			s.Due, s.GiveUp = due, pick(d, 0, 0, due+d.Int64N(20_000))
		}
		in.Ref, in.Schedule.With = fmt.Sprint("L", first, "-", i), pick(d, link(i), link(i), "")
		if after := link(i); after != in.Schedule.With && d.IntN(count) == 0 {
			in.Schedule.After = after
		}
		if len(d.entered) > 0 && d.IntN(4) == 0 {
			*pick(d, &in.Schedule.With, &in.Schedule.After) = d.recentRefOf(in.Sender())
		}
		if count == 10 && i > 0 {
			in.Schedule.Links = instruction.Links{With: fmt.Sprint("L", first, "-", i-1)}
		}
		if in.Schedule.With == in.Schedule.After {
			in.Schedule.After = ""
		}
		if d.grouped[in.Ref], d.grouped[in.Ref+"-other"] = in.Schedule.With != "", in.Schedule.With != ""; in.Schedule.With != "" && d.IntN(3) == 0 {
			in.Schedule.Due = 0
		}
		switch {
		case own.Member == treasury.Member && in.Schedule.Links == instruction.Links{} && d.IntN(2) == 0:
			d.add(payment(instruction.Instruction{Ref: in.Ref, From: treasury, To: in.To, Currency: currency, Amount: 1 + d.Uint64N(50)}))
		case !in.Kind.OneSided() && d.IntN(5) == 0:
			d.unsent = append(d.unsent, in)
		default:
			d.addWithOtherSide(in)
		}
	}
}

func (d *day) recentRefOf(member uint64) (ref string) {
	if d.IntN(2) == 0 {
		return fmt.Sprint(d.refs - d.IntN(min(d.refs+1, 40))) // It may be a plain transfer's, or another member's.
	}
	for _, in := range d.entered[max(len(d.entered)-30, 0):] {
		if in.Sender() == member && (ref == "" || d.IntN(3) == 0) {
			ref = in.Ref
		}
	}
	return ref
}

func (d *day) addWithOtherSide(in instruction.Instruction) {
	d.add(in)
	if other, oneSided := in.Kind.OtherSide(); oneSided {
		if in.Ref != "" {
			in.Ref += "-other"
		}
		in.Kind, in.Schedule.Links, in.Schedule.Hold = other, instruction.Links{}, false
		if d.IntN(4) > 0 {
			d.add(in)
		} else {
			d.unsent = append(d.unsent, in)
		}
	}
}

func (d *day) asRepo(in instruction.Instruction) instruction.Instruction {
	opening := max(in.Schedule.Due, d.next.Time)
	closing := pick(d, opening+1+d.Int64N(6000), opening-opening%dayLength+dayLength, opening+3*dayLength)
	in.Schedule.Partial, in.Schedule.Repo = false, instruction.Repo{Due: closing, Amount: in.Amount + d.Uint64N(5)}
	return in
}

func (d *day) addRepo() {
	in := d.asRepo(d.trade())
	in.Kind = pick(d, instruction.DVP, instruction.Deliver, instruction.Receive)
	d.addWithOtherSide(in)
}

// addPledge pledges some bonds, or has the taker of an earlier pledge release or take some.
func (d *day) addPledge() {
	in := free(d.trade())
	if len(d.pledges) == 0 || d.IntN(2) == 0 {
		in.Kind, in.Subject, in.To = instruction.Pledge, in.To.Member, in.From.PledgedTo(in.To.Member)
		if in.Subject != in.From.Member {
			d.pledges = append(d.pledges, in)
			d.add(in)
		}
		return
	}
	pledge := pick(d, d.pledges...)
	in.Kind, in.By, in.From, in.Quantity = instruction.EndPledge, pledge.Subject, pledge.To, 1+d.Uint64N(pledge.Quantity)
	if in.To.Member != in.By {
		in.To = pledge.From
	}
	if d.mayName(pledge.ISIN) {
		in.ISIN = pledge.ISIN
	}
	if d.IntN(5) == 0 {
		in.ISIN, in.Quantity, in.Currency, in.Amount, in.Schedule.Partial = "", 0, currency, 1, false
	}
	d.add(in)
}

func (d *day) change() (c instruction.Change) {
	if d.IntN(2) == 0 {
		c.Priority = new(d.schedule().Priority)
	}
	if c.Priority == nil || d.IntN(2) == 0 {
		c.Partial = new(d.IntN(3) > 0)
	}
	return c
}
