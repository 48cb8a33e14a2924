package state

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/invariant"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
)

// Instructions don't wait for the settlement clock. While it is behind, what they do is noted on its agenda, and it
// comes to each of those events in the order of the chain.

type EventKind uint8

const (
	// BlockBegins comes before a block's instructions, and tick or ClosingTick after them. The value is the block's time.
	// A trade that has settled ahead of the clock is behind a BlockBegins of its own, with its due time.
	BlockBegins EventKind = iota
	Tick
	ClosingTick
	// Changed says that an instruction has changed a figure, the subject, by the value.
	Changed
	// TradeDeferred and PayoutDeferred say that an instruction has left its first try to the clock. The value is the
	// block's time.
	TradeDeferred
	PayoutDeferred
	// TradeFrozen says that a trade has entered while its bond was being repaid. The value is the block's time.
	TradeFrozen
	// TimeReached has a block's time, for a RefFailed that follows it. That says that an instruction has ended without
	// settling as a trade, and has the two halves of its ref's key.
	TimeReached
	RefFailed
	// Upgraded follows the instructions of the block that ends protocol version 2.
	Upgraded
	eventKinds
)

type Event struct {
	Kind    EventKind
	Subject uint64
	Value   int64
}

// FailureOf returns a RefFailed.
func FailureOf(key instruction.RefKey) Event {
	return Event{RefFailed, binary.BigEndian.Uint64(key[:]), int64(binary.BigEndian.Uint64(key[8:]))}
}

// Ref is the reverse of FailureOf.
func (e Event) Ref() instruction.RefKey {
	return instruction.RefKey(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, e.Subject), uint64(e.Value)))
}

// An agenda is the events that the clock has yet to reach. The agendas of successive blocks share an array, in which a
// block only ever writes beyond its parent's events.
type agenda struct {
	Events []Event
	// reached counts the events that have left the agenda since the ledger was opened or restored.
	reached int
	// Pace and Yielding are the clock's, for as long as it is behind.
	Pace     Pace
	Yielding Yielding
}

// A Figure names a number that instructions change and the clock reads: a position, or one of those below.
type Figure uint64

const (
	// unsolicitedFigure is 1 if an account takes unsolicited bonds, AccountsFigure counts a member's accounts, and
	// assetsFigure the assets. A position's figure leaves these bits free.
	unsolicitedFigure Figure = (iota + 1) << 60
	AccountsFigure
	assetsFigure
	// cashFigure is an account's CashAccount.
	cashFigure
	// OwedFigure is what the open trades would take from a position.
	OwedFigure
	// suspendedFigure is 1 if a member is suspended.
	suspendedFigure
	// ShareFigure and BorrowedFigure count a member's open instructions in its share and in spare room, SpareFigure all the
	// trades there, and UnagreedFigure those of a pair of members that only one has signed for.
	ShareFigure
	BorrowedFigure
	SpareFigure
	UnagreedFigure
	// decimalsFigure is a bond's face decimals.
	decimalsFigure
	// frozenAccountFigure and frozenBondFigure are 1 during a freeze, and closeOutFigure counts a member's close-outs.
	frozenAccountFigure
	frozenBondFigure
	closeOutFigure
)

func (at Place) Figure() Figure {
	return Figure(Party{at.Member, at.Account}.Word()<<AssetBits | uint64(at.Asset))
}

// Place is the reverse of Place.Figure.
func (f Figure) Place() Place {
	owner := PartyOf(uint64(f) >> AssetBits)
	return Place{Member: owner.Member, Position: Position{owner.Account, uint32(f & UnknownAsset)}}
}

// A lead is how far instructions have taken one figure ahead of the clock.
type lead struct {
	// net is the sum of their changes, in two's complement. For what is owed, one word would not hold it.
	net Supply
	// unspent is what is left of their credits, if each debit spends the latest credits before it. The position without
	// that much is the least that it holds at any point from the clock's time to the present. So the clock may take
	// that, without using what came later or leaving a later instruction overdrawn. Only a position has credits, and it
	// bounds their sum.
	unspent uint64
	// latest is the number of the last event whose credit may have something left. Events count from 1.
	latest int
}

// A credit is what is left of one event's change, and the number of the credit to the same figure before it.
type credit struct {
	left     uint64
	previous int
}

// leads sums up an agenda by figure. It follows from the agenda alone, so it is made afresh when a block is undone.
type leads struct {
	byFigure hashtable.Map[lead]
	// mayLead has a bit for the hash of each figure there, and for some that have left. The clock asks about four positions
	// of each trade, nearly always in vain, and this is small enough to stay in the cache.
	mayLead *[1 << leadBits / 64]uint64
	// credits has an entry for each event of the agenda, and reached is as in the agenda.
	credits []credit
	reached int
}

const leadBits = 20

func (l *leads) bitOf(f Figure) (word *uint64, bit uint64) {
	hash := hashtable.Scramble(uint64(f)) >> (64 - leadBits)
	return &l.mayLead[hash/64], 1 << (hash % 64)
}

func leadsOf(a agenda) leads {
	l := leads{reached: a.reached}
	for _, e := range a.Events {
		l.push(e)
	}
	return l
}

func (l *leads) push(e Event) {
	l.credits = append(doubled(l.credits), credit{})
	if e.Kind != Changed {
		return
	}
	ahead := l.byFigure.Get(e.Subject)
	if ahead.net = ahead.net.ChangedBy(e.Value); e.IsCredit() {
		l.credits[len(l.credits)-1] = credit{uint64(e.Value), ahead.latest}
		ahead.unspent, ahead.latest = ahead.unspent+uint64(e.Value), l.reached+len(l.credits)
	} else {
		l.spend(&ahead, uint64(-e.Value))
	}
	l.store(Figure(e.Subject), ahead)
}

func (l *leads) spend(ahead *lead, debit uint64) {
	for debit > 0 && ahead.unspent > 0 {
		latest := &l.credits[ahead.latest-l.reached-1]
		spent := min(debit, latest.left)
		debit, ahead.unspent, latest.left = debit-spent, ahead.unspent-spent, latest.left-spent
		if latest.left == 0 {
			ahead.latest = latest.previous
		}
	}
}

func (l *leads) pop(e Event) {
	if e.Kind == Changed {
		ahead := l.byFigure.Get(e.Subject)
		ahead.net, ahead.unspent = ahead.net.ChangedBy(-e.Value), ahead.unspent-l.credits[0].left
		l.store(Figure(e.Subject), ahead)
	}
	if l.credits, l.reached = l.credits[1:], l.reached+1; len(l.credits) == 0 {
		if invariant.Enabled {
			invariant.Check(l.byFigure.Len() == 0, "%d figures are ahead of a clock with no agenda", l.byFigure.Len())
		}
		*l = leads{reached: l.reached}
	}
}

func (l *leads) store(f Figure, ahead lead) {
	if ahead.net == (Supply{}) && ahead.unspent == 0 {
		l.byFigure.Set(uint64(f), lead{})
		return
	}
	if l.mayLead == nil {
		l.mayLead = new([1 << leadBits / 64]uint64)
	}
	word, bit := l.bitOf(f)
	*word |= bit
	l.byFigure.Set(uint64(f), ahead)
}

// Note puts an event on the agenda.
func (u *Update) Note(e Event) {
	u.Agenda.Events = append(doubled(u.Agenda.Events), e)
	u.leads.push(e)
}

// Retract takes the last event off the agenda. The block must have noted it, and it must be no change.
func (u *Update) Retract() (last Event) {
	kept := len(u.Agenda.Events) - 1
	last, u.Agenda.Events, u.leads.credits = u.Agenda.Events[kept], u.Agenda.Events[:kept], u.leads.credits[:kept]
	return last
}

// PassEvent takes the first event off the agenda.
func (u *Update) PassEvent() {
	u.leads.pop(u.Agenda.Events[0])
	if u.Agenda.Events, u.Agenda.reached = u.Agenda.Events[1:], u.Agenda.reached+1; len(u.Agenda.Events) == 0 {
		u.Agenda.Events = nil
	}
}

// noteChange puts a change on the agenda if an instruction has made it ahead of the clock, and reports whether it did.
func (u *Update) noteChange(f Figure, by int64) bool {
	if u.Overtaking && by != 0 {
		u.Note(Event{Changed, uint64(f), by})
	}
	return u.Overtaking
}

// leadOf returns how far a figure is ahead of whoever asks. Nothing is ahead of an instruction.
func (u *Update) leadOf(f Figure) lead {
	if !u.OnClock || u.leads.byFigure.Len() == 0 {
		return lead{}
	}
	if word, bit := u.leads.bitOf(f); *word&bit == 0 {
		return lead{}
	}
	return u.leads.byFigure.Get(uint64(f))
}

// ReachLead asks for the memory that a change to a position takes while the clock is behind.
func (u *Update) ReachLead(key PositionKey) {
	u.leads.byFigure.Prefetch(uint64(u.PlaceOf(key).Figure()))
}

// Usable returns how much of what a position holds may be taken now.
func (u *Update) Usable(at Place, held uint64) uint64 { return held - u.leadOf(at.Figure()).unspent }

// AsOfNow returns a figure as it was at the time of whoever asks, given its present value.
func (u *Update) AsOfNow(f Figure, present int) int { return present - int(u.leadOf(f).net.Low) }

// OwedAsOfNow is AsOfNow for what a position owes.
func (u *Update) OwedAsOfNow(at Place, present Supply) Supply {
	return present.Following(u.leadOf(OwedFigure|at.Figure()).net, Supply{})
}

func EncodeAgenda(e codec.Encoder, a agenda) {
	e.Numbers(a.Yielding.number()<<paceBits | a.Pace.number())
	e.Number(len(a.Events))
	for _, event := range a.Events {
		e.Numbers(uint64(event.Kind), event.Subject, uint64(event.Value))
	}
}

func DecodeAgenda(d *codec.Decoder, at *Version) (a agenda) {
	both := d.Number()
	pace, isPace := paceOf(both % (1 << paceBits))
	yielding, isYielding := yieldingOf(both >> paceBits)
	if a.Pace, a.Yielding = pace, yielding; !isPace || !isYielding {
		d.Fail("bad pace")
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		kind := d.Number()
		e := Event{EventKind(kind), d.Number(), int64(d.Number())}
		if kind >= uint64(eventKinds) || e.IsCredit() && int(e.Subject&UnknownAsset) >= len(at.Assets.Codes) {
			d.Fail("bad event on the agenda")
		}
		a.Events = append(a.Events, e)
	}
	return a
}

// IsCredit reports whether the event has raised a position.
func (e Event) IsCredit() bool {
	return e.Kind == Changed && e.Value > 0 && Figure(e.Subject) < unsolicitedFigure
}

// Place returns the position that a credit has raised.
func (e Event) Place() Place { return Figure(e.Subject).Place() }
