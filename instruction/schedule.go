package instruction

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Schedule says when a trade is to settle, and what becomes of the trade if it can't. With the zero Schedule, the
// trade is tried once, immediately.
//
// An instruction with any other Schedule stays open until it has an ending. Its Expiry is then only the last time at
// which it may enter the ledger.
type Schedule struct {
	// Traded is the trade date, or zero for none. Both sides must give the same.
	Traded Date
	// Due is the time, in Unix milliseconds, before which the trade is not to settle. For a settlement date, take
	// genesis.Calendar.Start. Both sides must give the same.
	Due int64
	// GiveUp, if not zero, is the time at which the trade lapses, unless the calendar makes it lapse sooner.
	GiveUp int64

	// Wait, Hold and Partial are terms of a trade, and are off by default because each changes what its sender has
	// agreed to. With Wait and Partial a trade can settle that would be refused, by how many more we have not measured,
	// and with Hold it is matched before its sender is ready. Turn each on where the trade's terms ask for it. See
	// journal/lifecycle.md.

	// Wait has a trade that is short wait for what it lacks. Both sides must ask for that.
	Wait bool
	// Hold puts the trade on hold from the start, until its sender releases it.
	Hold bool
	// Partial lets the trade settle in parts while securities are lacking. Both sides must allow that.
	Partial  bool
	Priority Priority
	// Matching is only for one side of a trade: see Kind.OneSided.
	Matching Matching
	Links
	Repo Repo
	// NoClaims opts out of market claims. It counts only if both sides do.
	NoClaims bool
}

// Dated reports whether the schedule has a trade date or a time to settle.
func (s Schedule) Dated() bool { return s.Traded != 0 || s.Due != 0 }

// A Priority orders the trades that wait for one position. A trade has the higher of the priorities that its two sides
// gave.
type Priority uint8

// The priorities, lowest first.
const (
	Normal Priority = iota
	High
	Top
)

var priorityNames = []string{Normal: "normal", High: "high", Top: "top"}

func (p Priority) String() string {
	if p > Top {
		return fmt.Sprintf("priority %d", uint8(p))
	}
	return priorityNames[p]
}

// ParsePriority is the inverse of Priority.String.
func ParsePriority(name string) (Priority, error) {
	index := slices.Index(priorityNames, name)
	if index < 0 {
		return 0, invalid("priority", "%q is not normal, high or top", name)
	}
	return Priority(index), nil
}

// A Date counts days from 1 January 1970.
type Date int64

const (
	secondsPerDay = 24 * 60 * 60
	// MaxDate is the last day of the year 9999.
	MaxDate Date = 2_932_896
	// MaxTime is the last millisecond of MaxDate.
	MaxTime = int64(MaxDate+1)*secondsPerDay*1000 - 1
)

// ParseDate reads a date such as 2027-01-05.
func ParseDate(text string) (Date, error) {
	midnight, err := time.Parse(time.DateOnly, text)
	if err != nil || midnight.Unix() <= 0 {
		return 0, fmt.Errorf("%q is not a date after 1970, such as 2027-01-05", text)
	}
	return Date(midnight.Unix() / secondsPerDay), nil
}

func (d Date) String() string {
	return time.Unix(int64(d)*secondsPerDay, 0).UTC().Format(time.DateOnly)
}

// Weekday returns the date's day of the week.
func (d Date) Weekday() time.Weekday { return time.Weekday((d%7 + 7 + Date(time.Thursday)) % 7) }

// MarshalText implements encoding.TextMarshaler.
func (d Date) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Date) UnmarshalText(text []byte) (err error) {
	*d, err = ParseDate(string(text))
	return err
}

// scheduled is a bit of an instruction's first byte, which otherwise holds the kind. It is set if the terms end with a
// schedule. So an instruction without a schedule spends no byte on saying so.
const scheduled = 0x80

// The bits of a schedule's first byte. The priority takes the two between partialBit and matchingBit.
const (
	waitBit = 1 << iota
	holdBit
	partialBit
	priorityShift = iota
	matchingBit   = 1 << (priorityShift + 2)
	linksBit      = matchingBit << 1
	// moreBit says that a second byte of flags follows.
	moreBit = linksBit << 1
)

// The bits of a schedule's second byte.
const noClaimsBit, repoBit, colleagueBit = 1, 2, 4

func bitIf(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// Scheduled reports whether the instruction has a schedule.
func (in *Instruction) Scheduled() bool { return !in.Schedule.isZero() }

// isZero is several times as fast as ==, which makes a call for each group of fields.
func (s *Schedule) isZero() bool {
	m := &s.Matching
	return int64(s.Traded)|s.Due|s.GiveUp|s.Repo.Due|int64(s.Repo.Amount)|int64(s.Priority) == 0 && !s.Wait && !s.Hold && !s.Partial && !s.NoClaims && !s.ToColleague &&
		len(m.CommonRef)|len(m.FromClient)|len(m.ToClient)|len(s.With)|len(s.After) == 0
}

func (in *Instruction) kindByte() byte {
	return byte(in.Kind) | bitIf(in.Scheduled(), scheduled) | bitIf(len(in.OtherOperators) > 0 || in.SubjectName != "" || in.CutOffZone != "" || in.Lock != nil || in.Secret != nil, extended)
}

func (s *Schedule) append(b []byte) []byte {
	flags := bitIf(s.Wait, waitBit) | bitIf(s.Hold, holdBit) | bitIf(s.Partial, partialBit) | bitIf(s.Matching != Matching{}, matchingBit)
	more := bitIf(s.NoClaims, noClaimsBit) | bitIf(s.Repo != Repo{}, repoBit) | bitIf(s.ToColleague, colleagueBit)
	if b = append(b, flags|byte(s.Priority)<<priorityShift|bitIf(s.Links != Links{}, linksBit)|bitIf(more != 0, moreBit)); more != 0 {
		b = append(b, more)
	}
	b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.Traded)), uint64(s.Due)), uint64(s.GiveUp))
	if b = s.Links.append(s.Matching.append(b)); more&repoBit != 0 {
		b = wire.AppendUvarints(b, uint64(s.Repo.Due), s.Repo.Amount)
	}
	return b
}

// read takes a schedule that is zero.
func (s *Schedule) read(r *wire.Reader) {
	bits, more := r.Byte(), byte(0)
	if bits&moreBit != 0 {
		if more = r.Byte(); more == 0 || more&^(noClaimsBit|repoBit|bitIf(bits&linksBit != 0, colleagueBit)) != 0 {
			r.Fail("bad flags")
		}
	}
	s.readFlags(bits)
	s.Traded, s.Due, s.GiveUp = Date(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())
	if bits&matchingBit != 0 {
		s.Matching = readMatching(r)
	}
	if bits&linksBit != 0 {
		s.Links = readLinks(r)
		s.ToColleague = more&colleagueBit != 0
	}
	if s.NoClaims = more&noClaimsBit != 0; more&repoBit != 0 {
		if s.Repo = (Repo{int64(r.Uvarint()), r.Uvarint()}); s.Repo == (Repo{}) {
			r.Fail("an empty repo")
		}
	}
	if s.isZero() {
		r.Fail("an empty schedule")
	}
}

func (s *Schedule) readFlags(bits byte) {
	s.Wait, s.Hold, s.Partial, s.Priority = bits&waitBit != 0, bits&holdBit != 0, bits&partialBit != 0, Priority(bits%matchingBit>>priorityShift)
}

func (in *Instruction) validateSchedule() error {
	switch s := &in.Schedule; {
	case !in.Scheduled():
		return nil
	case !in.Kind.IsTrade() && !in.Kind.IsPayout() || in.Kind == Claim:
		return invalid("schedule", "has no place in a %v", in.Kind)
	case s.Traded < 0 || s.Traded > MaxDate:
		return invalid("trade_date", "must be between the years 1970 and 9999")
	case s.Due < 0 || s.Due > MaxTime:
		return invalid("due", "must be between the years 1970 and 9999")
	case s.GiveUp != 0 && (s.GiveUp < s.Due || s.GiveUp > MaxTime):
		return invalid("give_up", "must be between the time that it is due and the year 9999")
	case s.NoClaims && !in.Kind.OneSided() && in.Kind != DVP:
		return invalid("no_claims", "a %v raises no market claim", in.Kind)
	case s.Priority > Top:
		return invalid("priority", "must be normal, high or top")
	case s.Partial && (!s.Wait || in.Quantity == 0):
		return invalid("partial", "is only for securities, in a trade that may wait for the rest")
	}
	if err := in.Schedule.Matching.validate(in.Kind); err != nil {
		return err
	}
	if err := in.validateLinks(); err != nil {
		return err
	}
	return in.validateRepo()
}

// IsTrade reports whether the kind settles between two accounts. All but a Claim may have a schedule.
func (k Kind) IsTrade() bool {
	return k.HasFrom() && k.HasTo() && k != ShareCash && !k.IsWithdrawing() && k != TakeOver
}

// OtherSide returns the kind that this one is matched with, if it is one side of a trade.
func (k Kind) OtherSide() (_ Kind, oneSided bool) {
	// Only these have another side.
	//exhaustive:ignore
	switch k {
	case Deliver:
		return Receive, true
	case Receive:
		return Deliver, true
	case DeliverFree:
		return ReceiveFree, true
	case ReceiveFree:
		return DeliverFree, true
	}
	return 0, false
}

// OneSided reports whether the kind must be matched before it settles.
func (k Kind) OneSided() bool {
	_, oneSided := k.OtherSide()
	return oneSided
}

// Receives reports whether the kind is the receiver's side of a trade.
func (k Kind) Receives() bool { return k == Receive || k == ReceiveFree }

// TargetName returns the sender and the ref of the instruction that a Cancel, Hold or Release is about.
func (in *Instruction) TargetName() (sender uint64, ref string) {
	if in.TargetSender != nil {
		return *in.TargetSender, in.Target
	}
	return in.By, in.Target
}

// The flags that follow a target's ref.
const ofAnother, ofClosingLeg = 1, 2

func (in *Instruction) appendTarget(b []byte) []byte {
	b = wire.AppendBool(wire.AppendBytes(b, in.Target), in.TargetSender != nil)
	if in.ClosingLeg {
		b[len(b)-1] |= ofClosingLeg
	}
	if in.TargetSender != nil {
		b = binary.AppendUvarint(b, *in.TargetSender)
	}
	return b
}

func (in *Instruction) readTarget(r *wire.Reader) {
	in.Target = readText(r)
	flags := r.Byte()
	if in.ClosingLeg = flags&ofClosingLeg != 0; flags > ofAnother|ofClosingLeg || in.ClosingLeg && in.Kind != Cancel {
		r.Fail("unknown flags of a target")
	}
	if flags&ofAnother != 0 {
		in.TargetSender = new(r.Uvarint())
	}
}

func (in *Instruction) validateTarget() error {
	if in.TargetSender != nil && *in.TargetSender == in.By {
		return invalid("target_sender", "must be left out for one's own instruction")
	}
	return checkRef("target", in.Target)
}
