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
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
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
	// markOf is the ref of a gateway's release, whose mark this hold uses up.
	markOf string
}

// Name gives a line that needs a new ref one that has just been made up.
func (l *RenewalLine) Name(madeUp string) {
	if l.Ref = madeUp; l.markOf != "" {
		l.Ref = instruction.WithMarkOf(l.markOf, madeUp)
	}
}

// A Caution is advice on one instruction.
type Caution struct {
	Sender uint64 `json:"sender,string"`
	Ref    string `json:"ref"`
	Advice string `json:"advice"`
}

const (
	adviceSettled  = "had been stopped, and has settled on the kept chain, wholly or in part: see that you don't pay it twice"
	adviceMoved    = "had moved something before it was stopped: instruct anew whatever of that is lost"
	adviceMayMove  = "had moved something, and had a request to cancel whose end these records don't show: it may settle again, so instruct nothing in its place before it has ended"
	adviceHeld     = "was on hold, and the kept chain lacks it: send it again only with hold set to true"
	adviceAsked    = "had a request to cancel whose end these records don't show, and the kept chain lacks it: unless your books show that it settled, send it again only with hold set to true, and ask again"
	adviceNoRef    = "had been stopped, the kept chain lacks it, and you have no ref on it to void: don't sign it again, or stop it as soon as it is back"
	adviceVoidLast = "had been voided, and your own trade of that ref is open again: once that is cancelled, submit its VOID line again"
	adviceReleased = "had a release through the gateway, which would lift the later hold: once the trade is back, run this command again before you resend that message"
)

// WriteCSV writes a file for `tidewater submit`.
func (r *Renewal) WriteCSV(output io.Writer) error {
	rows := [][]string{{"ref", "kind", "target", "target_sender", "closing_leg", "quoted_refs"}}
	for _, line := range r.Lines {
		sender := ""
		if line.TargetSender != nil {
			sender = decimal(*line.TargetSender)
		}
		ref, target, isQuoted := line.Ref, line.Target, needsQuotes(line.Ref) || needsQuotes(line.Target)
		if isQuoted {
			ref, target = strconv.QuoteToASCII(ref), strconv.QuoteToASCII(target)
		}
		rows = append(rows, []string{ref, line.Kind, target, sender, strconv.FormatBool(line.ClosingLeg), strconv.FormatBool(isQuoted)})
	}
	return csv.NewWriter(output).WriteAll(rows)
}

// needsQuotes reports whether a ref might be read back as another, as one is that ends in a space.
func needsQuotes(ref string) bool { return ref != "" && csvfile.CheckStaysText(ref) != nil }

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
		isStandIn(c) || (c.Progress.Held|c.Progress.Cancelling)&sideOf(in, member) != 0
}

// isStandIn reports whether an outcome is of a Reserve that has voided its target, as a Void can't do to a ref that is used.
func isStandIn(c *receipt.Claim) bool {
	in := &c.Instruction
	return in.Kind == instruction.Reserve && in.Until == instruction.UntilStopsJoint && in.TargetSender == nil &&
		(c.Outcome == instruction.Settled || c.Outcome == instruction.NotPermitted)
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
	// terms is nil if the records have only requests about it. time and era are those of the last record.
	terms *instruction.Instruction
	time  uint64
	era   int
}

// A keptChain is what the member's history shows, since the chains parted, of the refs that its records name.
type keptChain struct {
	// last has a key for each such ref, and its last outcome or nil.
	last map[refName]*receipt.Claim
	// requests has the member's holds and releases that have acted on each.
	requests map[refName][]*receipt.Claim
	// restartedAt is the time of the last restart.
	restartedAt uint64
}

func (k *keptChain) add(o receipt.FeedOutcome, member uint64) {
	in := &o.Instruction
	claim := func() *receipt.Claim {
		return &receipt.Claim{Instruction: *in, Outcome: o.Outcome, Progress: o.Progress, Time: o.Time}
	}
	for _, name := range []refName{nameOf(in), {in.Sender(), Harmless(in.Ref)}, {member, in.RefOf(member)}} {
		if _, isWanted := k.last[name]; isWanted && o.Outcome != instruction.RefUsed {
			k.last[name] = claim()
		}
	}
	if (in.Kind == instruction.Hold || in.Kind == instruction.Release) && in.Sender() == member && o.Outcome == instruction.Settled {
		if _, isWanted := k.last[targetOf(in)]; isWanted {
			k.requests[targetOf(in)] = append(k.requests[targetOf(in)], claim())
		}
	}
}

// isSameRequest reports whether two refs name one hold or release. A gateway's has another ref each time, with the same mark.
func isSameRequest(a, b string) bool {
	return a == b || instruction.MarkIn(a) != "" && instruction.MarkIn(a) == instruction.MarkIn(b)
}

// hasReleased reports whether the member has lifted the hold since its records end. An earlier release that was sent again
// doesn't count.
func (k *keptChain) hasReleased(s *standing) bool {
	return slices.ContainsFunc(k.requests[s.name], func(c *receipt.Claim) bool {
		isRepeated := func(ref string) bool { return isSameRequest(ref, c.Instruction.Ref) }
		return c.Instruction.Kind == instruction.Release && c.Time > s.time && !slices.ContainsFunc(s.releases, isRepeated)
	})
}

func (k *keptChain) hasHad(target refName, request string) bool {
	return slices.ContainsFunc(k.requests[target], func(c *receipt.Claim) bool { return isSameRequest(request, c.Instruction.Ref) })
}

// A renewer works out a Renewal from a member's lost records.
type renewer struct {
	member uint64
	byName map[refName]*standing
	all    []*standing
	// voids are the refs whose voids went by stand-ins that may be lost.
	voids []string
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
	rows := map[refName][]*Loss{}
	for _, each := range records {
		if name := (refName{each.Sender, each.Ref}); each.claim == nil && !each.isKept {
			rows[name] = append(rows[name], each)
		}
	}
	records = slices.DeleteFunc(slices.Clone(records), func(l *Loss) bool {
		return l.claim == nil || !isOwn(&l.claim.Instruction, member) || l.claim.Outcome == instruction.RefUsed
	})
	slices.SortStableFunc(records, func(a, b *Loss) int {
		return cmp.Or(cmp.Compare(a.claim.Time, b.claim.Time), cmp.Compare(a.Height, b.Height), cmp.Compare(rank(a.claim), rank(b.claim)))
	})
	for _, each := range records {
		r.add(each)
	}
	for _, s := range r.all {
		s.addRows(rows[refName{s.name.sender, Harmless(s.name.ref)}])
	}
	return r
}

// addRows weighs an export's rows. A desk often has no receipt of a trade's end, and a trade that has settled is not stopped.
func (s *standing) addRows(rows []*Loss) {
	type place struct {
		era int
		position
	}
	sums := map[place]uint64{}
	for _, row := range rows {
		if row.era >= s.era {
			sums[place{row.era, row.position}] += row.units
		}
	}
	if s.terms != nil && s.terms.Lock != nil { // Its bonds move when they are locked, too.
		return
	}
	s.hasMoved = s.hasMoved || len(sums) > 0
	if s.terms == nil || s.terms.Kind == instruction.Sweep { // A sweep's amount is what stays, and it never ends by moving cash.
		return
	}
	asset, whole := s.terms.ISIN, s.terms.Quantity
	if whole == 0 {
		asset, whole = s.terms.Currency, s.terms.Amount
	}
	for at, sum := range sums {
		switch isRepo := s.terms.Schedule.Repo.Due != 0; {
		case at.asset != asset || sum < whole:
		case !isRepo || sum >= 2*whole:
			s.hasEnded, s.isHeld, s.isCancelling = false, false, false
		case !s.isClosing: // The request was about the opening leg.
			s.isCancelling = false
		}
	}
}

func (r *renewer) standingOf(name refName, by *Loss) *standing {
	s := r.byName[name]
	if s == nil {
		if s = (&standing{name: name}); name.sender == r.member {
			s.ownRef = name.ref
		}
		r.byName[name], r.all = s, append(r.all, s)
	}
	s.hasLostAnything, s.time, s.era = s.hasLostAnything || !by.isKept, by.claim.Time, by.era
	return s
}

func (r *renewer) add(record *Loss) {
	c := record.claim
	in, side := &c.Instruction, sideOf(&c.Instruction, r.member)
	if isStandIn(c) {
		if !record.isKept {
			r.voids = append(r.voids, in.Target)
		}
		return
	}
	s := r.standingOf(nameOf(in), record)
	s.terms = in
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
	switch target := r.standingOf(targetOf(in), record); {
	case c.Outcome.Refused():
		target.isCancelling = target.isCancelling && target.cancel != in.Ref
	case in.Kind == instruction.Hold:
		target.isHeld, target.hold = true, in.Ref
	case in.Kind == instruction.Release:
		target.isHeld = false
		if !slices.ContainsFunc(target.releases, func(ref string) bool { return isSameRequest(ref, in.Ref) }) {
			target.releases = append(target.releases, in.Ref)
		}
	case in.Kind == instruction.Cancel:
		target.isCancelling, target.cancel, target.isClosing = true, in.Ref, in.ClosingLeg
		target.hasEnded = target.hasEnded || c.Outcome == instruction.Settled
	}
}

// stopped returns the instructions that were stopped by something which may be lost.
func (r *renewer) stopped() []*standing {
	return slices.DeleteFunc(slices.Clone(r.all), func(s *standing) bool { return !s.hasLostAnything || !s.hasEnded && !s.isHeld && !s.isCancelling })
}

// renew compares with the kept chain.
func (r *renewer) renew(trades []client.OpenTrade, kept *keptChain) Renewal {
	renewal, open := Renewal{Lines: []RenewalLine{}, Cautions: []Caution{}}, map[refName]*client.OpenTrade{}
	for i := range trades {
		open[nameOf(&trades[i].Instruction)] = &trades[i]
	}
	isFree := func(ref string) bool { return ref != "" && kept.last[refName{r.member, ref}] == nil }
	voided := map[string]bool{}
	void := func(ref string) {
		if !voided[ref] {
			renewal.Lines, voided[ref] = append(renewal.Lines, RenewalLine{Kind: instruction.Void.String(), Ref: ref}), true
		}
	}
	for _, s := range r.stopped() {
		advise := func(advice string) {
			renewal.Cautions = append(renewal.Cautions, Caution{s.name.sender, s.name.ref, advice})
		}
		request := func(kind instruction.Kind, ref string, isClosing bool) {
			line := RenewalLine{Kind: kind.String(), Target: s.name.ref, ClosingLeg: isClosing}
			if isFree(ref) && !isMadeUp(ref) { // Its own file is then a repeat.
				line.Ref = ref
			} else if instruction.MarkIn(ref) != "" && !kept.hasHad(s.name, ref) {
				line.markOf = ref
			}
			if s.name.sender != r.member {
				line.TargetSender = &s.name.sender
			}
			renewal.Lines = append(renewal.Lines, line)
		}
		trade, last := open[s.name], kept.last[s.name]
		needsHold := (s.isHeld || s.hasEnded) && !kept.hasReleased(s) // A matched trade may settle until both sides have cancelled.
		switch {
		case trade != nil:
			side := sideOf(&trade.Instruction, r.member)
			if needsHold && trade.Progress.Held&side == 0 {
				request(instruction.Hold, s.hold, false)
			}
			if (s.isCancelling || s.hasEnded) && trade.Progress.Cancelling&side == 0 {
				request(instruction.Cancel, s.cancel, s.isClosing && trade.Progress.Closing)
			}
		case last != nil || s.ownRef != "" && !isFree(s.ownRef):
		case s.ownRef == "":
			if s.terms == nil || s.terms.Target == "" { // It is no request that was refused.
				advise(adviceNoRef)
			}
		case s.hasEnded:
			void(s.ownRef)
		case s.isCancelling: // The other side may never have agreed, and a void can't be taken back.
			advise(adviceAsked)
		default:
			advise(adviceHeld)
		}
		for _, ref := range s.releases { // If it were sent again, it would lift the later hold.
			switch {
			case !needsHold:
			case isFree(ref) && !isMadeUp(ref):
				void(ref)
			case instruction.MarkIn(ref) == "" || kept.hasHad(s.name, ref):
			case trade != nil:
				request(instruction.Hold, ref, false)
			case last == nil && !s.hasEnded:
				advise(adviceReleased)
			}
		}
		if last != nil && hasMovedMore(last, s.moved) {
			advise(adviceSettled)
		} else if s.hasMoved && s.hasEnded {
			advise(adviceMoved)
		} else if s.hasMoved && s.isCancelling {
			advise(adviceMayMove)
		}
	}
	for _, ref := range r.voids {
		name := refName{r.member, ref}
		if last := kept.last[name]; last == nil || last.Instruction.Kind != instruction.Void || last.Time < kept.restartedAt {
			void(ref)
		}
		if open[name] != nil {
			renewal.Cautions = append(renewal.Cautions, Caution{r.member, ref, adviceVoidLast})
		}
	}
	for i, line := range renewal.Lines {
		if line.Target != "" && voided[line.Ref] { // Only one of the two lines could use it.
			renewal.Lines[i].Ref = ""
		}
	}
	renewal.Cautions = slices.Compact(renewal.Cautions)
	return renewal
}

func hasMovedMore(c *receipt.Claim, than instruction.Movement) bool {
	return c.Outcome == instruction.Settled && c.Instruction.Kind != instruction.Void && c.Instruction.Target == "" ||
		c.Progress.Total.Quantity > than.Quantity || c.Progress.Total.Amount > than.Amount
}
