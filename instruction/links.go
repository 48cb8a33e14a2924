package instruction

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Modify changes the priority of By's side of the open trade Target, or whether that side allows parts.
const Modify Kind = 21

// The outcomes of links and repos. docs/specification/collateral.md has the rules.
const (
	// LinkNotOpen refuses a link to a ref that is not an open trade's, and can't become one.
	LinkNotOpen Outcome = iota + 45
	// LinkFailed ends a trade whose linked instruction has ended without settling.
	LinkFailed
	// LinksContradict refuses a trade that would make a group too large, or have one wait for itself.
	LinksContradict

	// AwaitingLink means that the trade waits for an instruction that it is linked to.
	AwaitingLink Outcome = stepBit + 11
	// RepoOpened means that a repo's opening leg has settled, which is what this outcome has moved. The same instruction
	// now stands for the closing leg.
	RepoOpened Outcome = stepBit + 12
	// AwaitingTurn means that the settlement clock is behind, and will carry the instruction out when it reaches its block.
	AwaitingTurn Outcome = stepBit + 15
)

// IsPreliminary reports whether a step comes before its instruction is carried out. Until then it has matched nothing,
// and may be refused for any reason.
func (o Outcome) IsPreliminary() bool { return o == AwaitingApproval || o == AwaitingTurn }

// MaxGroup is how many trades can settle together by their links.
const MaxGroup = 8

// Links name other trades of the same sender, by their refs. Either may be empty.
//
// A ref that has been used stands for its terms for ever, but an unused one is a blank that anybody could fill with a
// payment of one cent. So a link binds only to a trade that the same key sends. Whoever else relies on it, as an approver
// or by ToColleague, must have been able to read that trade: its ref must have been used by then.
type Links struct {
	// With settles together with this trade, or neither does.
	With string
	// After must settle first. If it ends in another way, so does this trade.
	After string
	// ToColleague lets both name trades that the member's other keys have sent already.
	ToColleague bool
}

// Named yields the refs of the links that are given.
func (l Links) Named(yield func(string) bool) {
	_ = (l.With == "" || yield(l.With)) && (l.After == "" || yield(l.After))
}

// SendingUser returns the number of the user that has signed for the sender, or 0 for any version of the member's own key.
func (in *Instruction) SendingUser() uint64 {
	if len(in.Signatures) == 0 || in.Signatures[0].KeyVersion < FirstUser {
		return 0
	}
	return in.Signatures[0].KeyVersion
}

// A Repo has a trade come back: at the time Due, the buyer returns the securities for Amount. The zero value is none.
type Repo struct {
	Due    int64
	Amount uint64
}

func (l Links) append(b []byte) []byte {
	if l == (Links{}) {
		return b
	}
	return wire.AppendBytes(wire.AppendBytes(b, l.With), l.After)
}

func readLinks(r *wire.Reader) Links {
	l := Links{With: readText(r), After: readText(r)}
	if l == (Links{}) {
		r.Fail("empty links")
	}
	return l
}

func (in *Instruction) validateLinks() error {
	switch s := &in.Schedule; {
	case s.Links == Links{}:
		return nil
	case !in.Kind.IsTrade():
		return invalid("schedule", "a %v has no links", in.Kind)
	case s.Links == Links{ToColleague: true}:
		return invalid("link_colleague", "needs with or after")
	case s.With == in.Ref || s.After == in.Ref || s.With == s.After:
		return invalid("schedule", "its own ref, with and after must all differ")
	case IsClaimRef(s.With) || IsClaimRef(s.After):
		return invalid("schedule", "nothing can be linked to a market claim")
	case s.With != "" && s.Partial:
		return invalid("partial", "a trade that settles with another can't settle in parts")
	default:
		return cmp.Or(checkRef("with", cmp.Or(s.With, in.Ref)), checkRef("after", cmp.Or(s.After, in.Ref)))
	}
}

func (in *Instruction) validateRepo() error {
	switch s := &in.Schedule; {
	case s.Repo == Repo{}:
		return nil
	case in.Kind != DVP && in.Kind != Deliver && in.Kind != Receive:
		return invalid("schedule", "a %v can't be a repo", in.Kind)
	case s.Repo.Due <= s.Due || s.Repo.Due > MaxTime:
		return invalid("closing_due", "must be after the opening, and before the year 10000")
	case s.Partial:
		return invalid("partial", "a repo can't settle in parts")
	default:
		return checkQuantity("closing_amount", s.Repo.Amount)
	}
}

// A Change is what a Modify asks for. What is nil stays as it is.
type Change struct {
	Priority *Priority
	Partial  *bool
}

// append writes each as 0 for nil, or as its value plus one.
func (c Change) append(b []byte) []byte {
	var priority, partial byte
	if c.Priority != nil {
		priority = 1 + byte(*c.Priority)
	}
	if c.Partial != nil {
		partial = 1 + bitIf(*c.Partial, 1)
	}
	return append(b, priority, partial)
}

func readChange(r *wire.Reader) (c Change) {
	if priority := r.Byte(); priority != 0 {
		c.Priority = new(Priority(priority - 1))
	}
	if partial := r.Byte(); partial > 2 {
		r.Fail("bad partial")
	} else if partial != 0 {
		c.Partial = new(partial == 2)
	}
	return c
}

func (c Change) validate() error {
	switch {
	case c == Change{}:
		return invalid("priority", "it or partial must be given")
	case c.Priority != nil && *c.Priority > Top:
		return invalid("priority", "must be normal, high or top")
	}
	return nil
}
