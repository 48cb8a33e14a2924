package state

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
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

// An agenda is the events that the clock has yet to reach.
type agenda struct {
	events tape
	// changes counts the events that have changed a figure, by its kind. Most kinds have none, and need no look at the leads.
	changes [1 << (64 - kindShift)]int
	// Pace and Yielding are the clock's, for as long as it is behind.
	Pace     Pace
	Yielding Yielding
}

// A Figure names a number that instructions change and the clock reads: a position, or one of those below.
type Figure uint64

const (
	// unsolicitedFigure is 1 if an account takes unsolicited bonds, AccountsFigure counts a member's accounts, and
	// assetsFigure the assets. A position's figure leaves these bits free.
	unsolicitedFigure Figure = (iota + 1) << kindShift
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

// kindShift is where those are in a figure.
const kindShift = 60

func (at Place) Figure() Figure {
	return Figure(Party{at.Member, at.Account}.Word()<<AssetBits | uint64(at.Asset))
}

// Place is the reverse of Place.Figure.
func (f Figure) Place() Place {
	owner := PartyOf(uint64(f) >> AssetBits)
	return Place{Member: owner.Member, Position: Position{owner.Account, uint32(f & UnknownAsset)}}
}

// Len counts the events.
func (a *agenda) Len() int { return a.events.end - a.events.first }

// Next returns the first event, which there must be.
func (a *agenda) Next() Event { return a.events.at(a.events.first).event() }

func (a *agenda) add(e Event) {
	a.events.add(e)
	a.count(e, 1)
}

func (a *agenda) count(e Event, change int) {
	if e.Kind == Changed {
		a.changes[e.Subject>>kindShift] += change
	}
}

// mayChange reports whether any event has changed a figure of the same kind as this one.
func (a *agenda) mayChange(f Figure) bool { return a.changes[f>>kindShift] > 0 }

// Note puts an event on the agenda.
func (u *Update) Note(e Event) { u.Agenda.add(e) }

// Retract takes the last event off the agenda. The block must have noted it, and it must be no change.
func (u *Update) Retract() (last Event) {
	events := &u.Agenda.events
	events.end--
	u.leads.summed = min(u.leads.summed, events.end)
	return events.at(events.end).event()
}

// PassEvent takes the first event off the agenda.
func (u *Update) PassEvent() {
	u.Agenda.count(u.Agenda.Next(), -1)
	u.summedLeads().pass()
	u.Agenda.events.pass()
}

// summedLeads is the way to the leads for whoever reads them.
func (u *Update) summedLeads() summedLeads {
	if u.leads.summed < u.Agenda.events.end {
		u.leads.catchUp(&u.Agenda.events)
	}
	return summedLeads{&u.leads, &u.Agenda.events}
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
	if !u.OnClock {
		return lead{}
	}
	return u.lead(f)
}

func (u *Update) lead(f Figure) lead {
	if !u.Agenda.mayChange(f) {
		return lead{}
	}
	return u.summedLeads().of(f)
}

// reachLead asks for the memory that leadOf will take.
func (u *Update) reachLead(p Party, asset uint32, kind Figure) {
	if u.OnClock && u.Agenda.mayChange(kind) {
		u.leads.byFigure.aim(kind | Place{p.Member, Position{p.Account, asset}}.Figure())
	}
}

// Usable returns how much of what a position holds may be taken now.
func (u *Update) Usable(at Place, held uint64) uint64 { return held - u.leadOf(at.Figure()).unspent }

// AsOfNow returns a figure as it was at the time of whoever asks, given its present value.
func (u *Update) AsOfNow(f Figure, present int) int { return present - int(u.leadOf(f).net) }

// OwedAsOfNow is AsOfNow for what a position owes.
func (u *Update) OwedAsOfNow(at Place, present Supply) Supply {
	if !u.OnClock || !u.Agenda.mayChange(OwedFigure) {
		return present
	}
	return present.Following(u.summedLeads().wideNet(OwedFigure|at.Figure()), Supply{})
}

// EncodeAgenda writes all but the events, which must follow it: see AppendEvents.
func EncodeAgenda(e codec.Encoder, a agenda) {
	e.Numbers(a.Yielding.number()<<paceBits|a.Pace.number(), uint64(a.Len()))
}

// AppendEvents appends the encoding of the events between two indexes.
func (a *agenda) AppendEvents(out []byte, first, end int) []byte {
	const usualSize = 16
	out = slices.Grow(out, usualSize*(end-first))
	for number := a.events.first + first; number < a.events.first+end; number++ {
		e := a.events.at(number)
		out = binary.AppendUvarint(binary.AppendUvarint(append(out, byte(e.kind)), e.subject), uint64(e.value))
	}
	return out
}

// SaveEvents makes pieces of them. It takes the agenda of the previous checkpoint, and pieces that end with that one's.
func (a *agenda) SaveEvents(previous *agenda, earlier []rowlog.Piece, keep rowlog.Keep) []rowlog.Piece {
	const eventsOfPiece = 1 << 15 // An event takes at most 21 bytes.
	encode := func(first, end int) []byte { return a.AppendEvents(nil, first, end) }
	return rowlog.NextQueue(earlier, a.events.first-previous.events.first, a.Len(), eventsOfPiece, encode, keep)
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
		a.add(e)
	}
	return a
}

// IsCredit reports whether the event has raised a position.
func (e Event) IsCredit() bool {
	return e.Kind == Changed && e.Value > 0 && Figure(e.Subject) < unsolicitedFigure
}

// Place returns the position that a credit has raised.
func (e Event) Place() Place { return Figure(e.Subject).Place() }
