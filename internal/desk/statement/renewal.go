package statement

import (
	"cmp"
	"encoding/csv"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A restart also undoes what had stopped an instruction: a refusal, a void, a cancellation or a hold. The desk may since have
// instructed the same payment under a new ref, so to send its files again would pay both. It first sends a renewal, which stops
// again all that had been stopped.

// A Renewal is what a desk must do before it sends anything else.
type Renewal struct {
	Lines []RenewalLine `json:"lines"`
	// Cautions are what no line can put right.
	Cautions []Caution `json:"cautions"`
}

// A RenewalLine is a Void, a Hold or a Cancel.
type RenewalLine struct {
	Kind string `json:"kind"`
	// Ref is empty if the line needs a new one.
	Ref          string  `json:"ref"`
	Target       string  `json:"target,omitempty"`
	TargetSender *uint64 `json:"target_sender,string,omitempty"`
	ClosingLeg   bool    `json:"closing_leg,omitempty"`
}

// A Caution is advice on one instruction.
type Caution struct {
	Sender uint64 `json:"sender,string"`
	Ref    string `json:"ref"`
	Advice string `json:"advice"`
}

const (
	adviceSettled = "had been stopped, and has settled on the kept chain, wholly or in part: see that you don't pay it twice"
	adviceMoved   = "had moved something before it was stopped: instruct anew whatever of that is lost"
	adviceHeld    = "was on hold, and the kept chain lacks it: send it again only with hold set to true"
)

// WriteCSV writes a file for `tidewater submit`.
func (r *Renewal) WriteCSV(output io.Writer) error {
	rows := [][]string{{"ref", "kind", "target", "target_sender", "closing_leg"}}
	for _, line := range r.Lines {
		sender := ""
		if line.TargetSender != nil {
			sender = decimal(*line.TargetSender)
		}
		rows = append(rows, []string{line.Ref, line.Kind, line.Target, sender, strconv.FormatBool(line.ClosingLeg)})
	}
	return csv.NewWriter(output).WriteAll(rows)
}

// A refName is a member's ref.
type refName struct {
	sender uint64
	ref    string
}

func nameOf(in *instruction.Instruction) refName { return refName{in.Sender(), in.Ref} }

func targetOf(in *instruction.Instruction) refName {
	sender, ref := in.TargetName()
	return refName{sender, ref}
}

func isMadeUp(ref string) bool { return strings.HasPrefix(ref, "~") }

// isStop reports whether an outcome stops an instruction of the member's.
func isStop(c *receipt.Claim, member uint64) bool {
	in := &c.Instruction
	if !isOwn(in, member) || c.Outcome == instruction.RefUsed {
		return false
	}
	return c.Outcome.Refused() || slices.Contains([]instruction.Kind{instruction.Void, instruction.Hold, instruction.Cancel}, in.Kind) ||
		(c.Progress.Held|c.Progress.Cancelling)&sideOf(in, member) != 0
}

// isOwn reports whether the member has signed an instruction, or can hold it.
func isOwn(in *instruction.Instruction, member uint64) bool {
	return in.Sender() == member || slices.Contains(in.Cosigners(), member) || in.Kind == instruction.Claim
}

// A standing is how an instruction last stood on the lost chain.
type standing struct {
	name refName
	// ownRef is what the member would void, or empty.
	ownRef                               string
	hasEnded, isHeld, isCancelling       bool
	moved                                instruction.Movement
	hasMoved, isClosing, hasLostAnything bool
	// hold and cancel are the refs of the last such requests.
	hold, cancel string
	releases     []string
}

// A renewer works out a Renewal from a member's lost receipts.
type renewer struct {
	member uint64
	byName map[refName]*standing
	all    []*standing
}

func newRenewer(member uint64, records []*Loss) *renewer {
	r := &renewer{member: member, byName: map[refName]*standing{}}
	rank := func(c *receipt.Claim) int { // The order within a block is not known, so whatever stops counts last.
		switch in := &c.Instruction; {
		case c.Outcome.Ended() && in.Target == "":
			return 2
		case isStop(c, member):
			return 1
		}
		return 0
	}
	records = slices.DeleteFunc(slices.Clone(records), func(l *Loss) bool {
		return l.claim == nil || !isOwn(&l.claim.Instruction, member) || l.claim.Outcome == instruction.RefUsed
	})
	slices.SortStableFunc(records, func(a, b *Loss) int {
		return cmp.Or(cmp.Compare(a.claim.Time, b.claim.Time), cmp.Compare(a.Height, b.Height), cmp.Compare(rank(a.claim), rank(b.claim)))
	})
	for _, each := range records {
		r.add(each.claim, !each.isKept)
	}
	return r
}

func (r *renewer) standingOf(name refName, isLost bool) *standing {
	s := r.byName[name]
	if s == nil {
		if s = (&standing{name: name}); name.sender == r.member {
			s.ownRef = name.ref
		}
		r.byName[name], r.all = s, append(r.all, s)
	}
	s.hasLostAnything = s.hasLostAnything || isLost
	return s
}

func (r *renewer) add(c *receipt.Claim, isLost bool) {
	in, side := &c.Instruction, sideOf(&c.Instruction, r.member)
	s := r.standingOf(nameOf(in), isLost)
	if s.ownRef = in.RefOf(r.member); in.Kind.IsUnsigned() || in.Target != "" && isMadeUp(in.Ref) { // Nobody sends those again.
		s.ownRef = ""
	}
	s.hasEnded, s.isHeld = c.Outcome.Refused() || in.Kind == instruction.Void, !c.Outcome.Ended() && c.Progress.Held&side != 0
	s.isCancelling = !c.Outcome.Ended() && (c.Progress.Cancelling&side != 0 || s.isCancelling && s.isClosing == c.Progress.Closing)
	s.moved, s.isClosing = c.Progress.Total, c.Progress.Closing
	s.hasMoved = s.moved != instruction.Movement{} || s.isClosing || in.MayHaveSwept(c.Outcome)
	if in.Target == "" {
		return
	}
	s.isHeld, s.isCancelling = false, false
	switch target := r.standingOf(targetOf(in), isLost); {
	case c.Outcome.Refused():
		target.isCancelling = target.isCancelling && target.cancel != in.Ref
	case in.Kind == instruction.Hold:
		target.isHeld, target.hold = true, in.Ref
	case in.Kind == instruction.Release:
		target.isHeld, target.releases = false, append(target.releases, in.Ref)
	case in.Kind == instruction.Cancel:
		target.isCancelling, target.cancel, target.isClosing = true, in.Ref, in.ClosingLeg
		target.hasEnded = target.hasEnded || c.Outcome == instruction.Settled
	}
}

// stopped returns the instructions that were stopped by something which may be lost.
func (r *renewer) stopped() []*standing {
	return slices.DeleteFunc(slices.Clone(r.all), func(s *standing) bool { return !s.hasLostAnything || !s.hasEnded && !s.isHeld && !s.isCancelling })
}

// renew compares with the kept chain. now has its last outcome under each ref, since the chains parted.
func (r *renewer) renew(trades []client.OpenTrade, now map[refName]*receipt.Claim) Renewal {
	renewal, open := Renewal{Lines: []RenewalLine{}, Cautions: []Caution{}}, map[refName]*client.OpenTrade{}
	for i := range trades {
		open[nameOf(&trades[i].Instruction)] = &trades[i]
	}
	isFree := func(ref string) bool { return ref != "" && now[refName{r.member, ref}] == nil }
	void := func(ref string) {
		renewal.Lines = append(renewal.Lines, RenewalLine{Kind: instruction.Void.String(), Ref: ref})
	}
	for _, s := range r.stopped() {
		advise := func(advice string) {
			renewal.Cautions = append(renewal.Cautions, Caution{s.name.sender, s.name.ref, advice})
		}
		request := func(kind instruction.Kind, ref string, isClosing bool) {
			line := RenewalLine{Kind: kind.String(), Target: s.name.ref, ClosingLeg: isClosing}
			if isFree(ref) && !isMadeUp(ref) { // Its own file is then a repeat.
				line.Ref = ref
			}
			if s.name.sender != r.member {
				line.TargetSender = &s.name.sender
			}
			renewal.Lines = append(renewal.Lines, line)
		}
		trade, last := open[s.name], now[s.name]
		switch {
		case trade != nil:
			side := sideOf(&trade.Instruction, r.member)
			if (s.isHeld || s.hasEnded) && trade.Progress.Held&side == 0 { // A matched trade may settle until both sides have cancelled.
				request(instruction.Hold, s.hold, false)
			}
			if (s.isCancelling || s.hasEnded) && trade.Progress.Cancelling&side == 0 {
				request(instruction.Cancel, s.cancel, s.isClosing && trade.Progress.Closing)
			}
		case last != nil || !isFree(s.ownRef):
		case s.hasEnded || s.isCancelling:
			void(s.ownRef)
		default:
			advise(adviceHeld)
		}
		for _, ref := range s.releases { // If it were sent again, it would lift the later hold.
			if isFree(ref) && !isMadeUp(ref) {
				void(ref)
			}
		}
		if last != nil && hasMovedMore(last, s.moved) {
			advise(adviceSettled)
		} else if s.hasMoved && (s.hasEnded || s.isCancelling) {
			advise(adviceMoved)
		}
	}
	return renewal
}

func hasMovedMore(c *receipt.Claim, than instruction.Movement) bool {
	return c.Outcome == instruction.Settled && c.Instruction.Kind != instruction.Void && c.Instruction.Target == "" ||
		c.Progress.Total.Quantity > than.Quantity || c.Progress.Total.Amount > than.Amount
}
