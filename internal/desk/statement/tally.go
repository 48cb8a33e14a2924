package statement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A tally works a statement out from books and the pages of the feed. Drawing a statement and verifying one share it.
//
// The books may be from before the period or from within it. Positions go from there to the period's start, forwards or
// backwards. Open instructions can only go forwards, to its close. So if the books are from after the period, the feed is
// read from its very start, when nothing was open.
type tally struct {
	statement *AccountStatement
	calendar  genesis.Calendar
	bounds
	books    *receipt.Books
	vouching vouching

	// next is where the next page must start, and complete how far the last one went.
	next     receipt.Cursor
	complete receipt.Completeness
	opening  positions
	open     map[instructionName]openSince
	// openInBooks is how many of those the books had.
	openInBooks uint64
	scratch     []byte
	// isLean says that no proof is kept.
	isLean, hasPages bool
	// heightBefore is that of the last outcome that came before any of the period's.
	heightBefore uint64
	hasStarted   bool
	// previous is the last outcome, which may be the seller's side of the next.
	previous receipt.OpenInstruction
	describe func(open receipt.OpenInstruction, member uint64, _ genesis.Calendar) Unsettled
}

type instructionName struct {
	sender uint64
	ref    string
}

// An openSince is an open instruction, kept as bytes because those take a sixth of the memory.
type openSince struct {
	// packed is the instruction's body, and then its progress.
	packed        []byte
	step          instruction.Outcome
	bodySize      uint32
	sellersAmount uint64
	// order sorts the oldest first.
	order uint64
}

func (t *tally) keepOpen(open *receipt.OpenInstruction, order uint64) {
	t.scratch = open.Instruction.AppendBody(t.scratch[:0])
	body := len(t.scratch)
	t.scratch = open.Progress.Append(t.scratch)
	t.open[instructionName{open.Instruction.Sender(), strings.Clone(open.Instruction.Ref)}] = openSince{slices.Clone(t.scratch), open.Step, uint32(body), open.SellersAmount, order}
}

func (o *openSince) unpack() receipt.OpenInstruction {
	open := receipt.OpenInstruction{Step: o.step, SellersAmount: o.sellersAmount, Progress: instruction.ReadProgress(wire.NewReader(o.packed[o.bodySize:]))}
	_ = open.Instruction.ParseValidBody(o.packed[:o.bodySize]) // keepOpen has encoded it.
	return open
}

func newTally(calendar genesis.Calendar, period Period, books *receipt.Books) *tally {
	t := &tally{calendar: calendar, bounds: period.bounds(), books: books, opening: positions{books.Positions, map[receipt.Position]int64{}}, open: map[instructionName]openSince{}, describe: unsettled}
	t.statement = &AccountStatement{Member: books.Member, Period: period, Movements: []Movement{}, Supply: []Movement{}, Failed: []Unsettled{}, Waiting: []Unsettled{}}
	t.statement.proof.setBooks(books)
	if t.areBooksLater() {
		return t
	}
	if t.next.Height, t.next.Time = t.first, t.from; books.Height == 0 || t.startAfter(books.Height, books.Time) {
		t.next = receipt.Cursor{Number: books.Outcomes}
	}
	for open := range books.OpenInstructions() {
		t.keepOpen(&open, t.openInBooks)
		t.openInBooks++
	}
	return t
}

func (t *tally) areBooksLater() bool {
	return t.books.Height > 0 && t.endBefore(t.books.Height, t.books.Time)
}

// add takes the page that starts at next.
func (t *tally) add(page *receipt.FeedPage) {
	if !t.hasPages {
		t.heightBefore, t.statement.ToHeight = page.PreviousHeight, page.PreviousHeight
	}
	if t.hasPages = true; !t.isLean {
		t.statement.proof.addPage(page)
	}
	t.vouching.add(page)
	t.next, t.complete = page.Next, page.Complete
	for _, outcome := range page.Outcomes {
		t.note(outcome)
	}
}

func (t *tally) note(o receipt.FeedOutcome) {
	s := t.statement
	inBooks, early, late := o.Number < t.books.Outcomes, t.startAfter(o.Height, o.AsOf()), t.endBefore(o.Height, o.AsOf())
	moved, supplied := Describe(o, s.Member, t.calendar)
	present := receipt.OpenInstruction{Instruction: o.Instruction, Step: o.Outcome, Progress: o.Progress}
	present.TakeSellersAmount(&t.previous)
	t.previous = present
	if inBooks && !early {
		t.opening.move(moved, -1)
	} else if !inBooks && early {
		t.opening.move(moved, +1)
	}
	if late {
		return
	}
	if s.ToHeight = o.Height; !inBooks || t.areBooksLater() {
		t.follow(o, present.SellersAmount)
	}
	if t.hasStarted = t.hasStarted || !early; !t.hasStarted {
		t.heightBefore = o.Height
	}
	if early {
		return
	}
	if len(s.Movements)+len(moved) > cap(s.Movements) { // append would add only a quarter, and so copy a busy day five times.
		s.Movements = slices.Grow(s.Movements, len(s.Movements))
	}
	s.Movements, s.Supply, t.heightBefore = append(s.Movements, moved...), append(s.Supply, supplied...), min(t.heightBefore, o.Height-1)
	if in := &o.Instruction; o.Outcome.Refused() && !isOthersSide(in, s.Member) && in.Kind != instruction.Void {
		failed := t.describe(present, s.Member, t.calendar)
		failed.Height, failed.Time = o.Height, timeAt(o.AsOf())
		s.Failed = append(s.Failed, failed)
	}
}

// isOthersSide reports whether an instruction is another member's side of a trade. Once that is matched, the member's own
// side stands for the trade.
func isOthersSide(in *instruction.Instruction, member uint64) bool {
	return in.Kind.OneSided() && in.Sender() != member
}

// follow keeps the open instructions as the ledger would list them.
func (t *tally) follow(o receipt.FeedOutcome, sellersAmount uint64) {
	in := &o.Instruction
	if in.Kind.IsProceeds() { // Proceeds have the name of their payout.
		return
	}
	name := instructionName{in.Sender(), in.Ref}
	before, wasOpen := t.open[name]
	if !wasOpen {
		before.order = t.openInBooks + o.Number
	}
	open := receipt.OpenInstruction{Step: before.step, SellersAmount: cmp.Or(sellersAmount, before.sellersAmount)}
	// Any other step replaces the one before.
	//exhaustive:ignore
	switch open.Instruction, open.Progress = *in, o.Progress; o.Outcome {
	case instruction.CancellationRequested: // It waits for the same reason as before.
	case instruction.RepoOpened:
		open.Step, open.Progress = instruction.AwaitingDate, instruction.Progress{Closing: true}
	case instruction.Swept:
		open.Step, open.Progress = instruction.Standing, instruction.Progress{}
	case instruction.PartlySettled:
		open.Step = instruction.AwaitingSecurities
	default:
		open.Step = o.Outcome
	}
	if open.Step.IsFailing() && open.Progress.Held != 0 {
		open.Step = instruction.OnHold
	}
	member := t.statement.Member
	awaitsOthers := open.Step == instruction.AwaitingApproval && (!in.IsSignedBy(member) || in.Kind.IsPayout() && in.Sender() != member)
	isUnlisted := in.Kind == instruction.Cancel && o.Outcome != instruction.AwaitingApproval || in.Lock != nil && in.Lock.Agent == member
	if o.Outcome.Ended() || isUnlisted || awaitsOthers || isOthersSide(in, member) && open.Step != instruction.Unmatched {
		delete(t.open, name)
	} else {
		t.keepOpen(&open, before.order)
	}
}

// isDone reports whether the pages so far hold all of the period, and reach the books.
func (t *tally) isDone() bool {
	return (t.complete.Height >= t.last || t.complete.Clock >= t.until) && t.next.Number >= t.books.Outcomes
}

// endHere ends the period with the pages so far.
func (t *tally) endHere() {
	t.last, t.statement.Period.LastHeight = t.complete.Height, t.complete.Height
}

func (t *tally) finish() (_ *AccountStatement, err error) {
	if err := t.vouching.check(t.books); err != nil {
		return nil, err
	}
	s := t.statement
	s.Epoch = t.vouching.epoch()
	s.FromHeight, s.ToHeight = cmp.Or(s.Period.FirstHeight, t.heightBefore+1), cmp.Or(s.Period.LastHeight, s.ToHeight)
	s.WaitingHeight, s.Provisional = s.ToHeight, s.Period.isProvisional()
	s.open = slices.AppendSeq(make([]openSince, 0, len(t.open)), maps.Values(t.open))
	slices.SortFunc(s.open, func(a, b openSince) int { return cmp.Compare(a.order, b.order) })
	t.open, s.describe = nil, func(open *openSince) Unsettled {
		waiting := t.describe(open.unpack(), s.Member, t.calendar)
		waiting.Height = s.ToHeight
		return waiting
	}
	if s.isLean = t.isLean; !s.isLean {
		s.Waiting = slices.AppendSeq(slices.Grow(s.Waiting, len(s.open)), s.unpackWaiting)
	}
	if s.Opening, err = t.opening.list(); err != nil {
		return nil, err
	}
	if s.Closing = s.Opening; len(s.Movements) == 0 {
		return s, nil
	}
	t.opening.move(s.Movements, +1)
	s.Closing, err = t.opening.list()
	return s, err
}

// positions are those of the books, and the changes to them by account and asset.
type positions struct {
	books   []receipt.Position
	changes map[receipt.Position]int64
}

func (all positions) move(moved []Movement, sign int64) {
	for i := range moved {
		all.changes[receipt.Position{Account: moved[i].Account, Asset: moved[i].Asset}] += sign * moved[i].Quantity
	}
}

func (all positions) list() ([]receipt.Position, error) {
	list, changed := make([]receipt.Position, 0, len(all.books)+len(all.changes)), maps.Clone(all.changes)
	for _, p := range all.books {
		key := receipt.Position{Account: p.Account, Asset: p.Asset}
		if _, isChanged := changed[key]; isChanged {
			changed[key] += int64(p.Quantity)
		} else {
			list = append(list, p)
		}
	}
	for p, quantity := range changed {
		if quantity < 0 {
			return nil, fmt.Errorf("the proven books and movements of %s in account %s don't add up: this program may be too old for the chain", p.Asset, p.Account)
		} else if p.Quantity = uint64(quantity); quantity > 0 {
			list = append(list, p)
		}
	}
	slices.SortFunc(list, func(a, b receipt.Position) int {
		return cmp.Or(instruction.CompareAccountIDs(a.Account, b.Account), cmp.Compare(a.Asset, b.Asset))
	})
	return list, nil
}
