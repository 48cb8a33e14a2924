// Package statement draws up a member's statement of a period: its opening positions, its movements, its closing
// positions, what failed, and what was open at the close. All of that is worked out from two proven things, the member's
// books of some day and its feed, so a statement can be saved with its proof and checked offline.
package statement

import (
	"cmp"
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// An AccountStatement covers a period. Opening plus Movements is Closing.
type AccountStatement struct {
	Member uint64 `json:"member,string"`
	Period Period `json:"period"`
	// Provisional says that the period's end had yet to come, so a later statement of the same dates may have more.
	Provisional bool `json:"provisional"`
	// FromHeight and ToHeight are the period's first and last blocks. A period of dates starts just after the member's last
	// outcome before it, and ends with its last outcome.
	FromHeight uint64 `json:"from_height"`
	ToHeight   uint64 `json:"to_height"`

	Opening   []receipt.Position `json:"opening"`
	Movements []Movement         `json:"movements"`
	Closing   []receipt.Position `json:"closing"`
	// Supply is what the member, as an issuer or a cash agent, created or destroyed in other members' accounts.
	Supply []Movement `json:"supply"`
	// Failed are the instructions that ended in the period without settling in full.
	Failed []Unsettled `json:"failed"`
	// Waiting are the trades and payouts that were open at the period's close, which WaitingHeight repeats.
	Waiting       []Unsettled `json:"waiting"`
	WaitingHeight uint64      `json:"waiting_height"`
	// HasOldFaults says that an earlier program drew up a file, and got a row of Failed or Waiting wrong, or a closing leg's
	// sender, or left out a repayment's Supply. The rows are then the file's.
	HasOldFaults bool `json:"-"`
	// Epoch is that of the stake table which vouches for it.
	Epoch uint32 `json:"-"`

	proof proof
	// open has the instructions behind Waiting, in the same order, and describe makes the row of one.
	open     []openSince
	describe func(*openSince) Unsettled
	// isLean says that Waiting is left empty, and the proof incomplete.
	isLean bool
}

func (s *AccountStatement) unpackWaiting(yield func(Unsettled) bool) {
	for i := range s.open {
		if !yield(s.describe(&s.open[i])) {
			return
		}
	}
}

// PackedWaiting makes the rows that OnlyToPrint has left out of Waiting, one at a time.
func (s *AccountStatement) PackedWaiting(yield func(Unsettled) bool) {
	if s.isLean {
		s.unpackWaiting(yield)
	}
}

// ShowWaiting has each waiting row changed, now or as it is written.
func (s *AccountStatement) ShowWaiting(show func(*Unsettled)) {
	for i := range s.Waiting {
		show(&s.Waiting[i])
	}
	describe := s.describe
	s.describe = func(open *openSince) Unsettled {
		row := describe(open)
		show(&row)
		return row
	}
}

// A Period is the outcomes that lie within all of its bounds. A bound that is zero is no bound.
type Period struct {
	// An outcome counts as of a time from From up to, and not including, Until: see receipt.Receipt.AsOf. If the
	// settlement clock lags, a day's last outcomes come in later blocks, among the next day's.
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// FirstHeight and LastHeight bound its block, and are both included.
	FirstHeight uint64 `json:"first_height,omitzero"`
	LastHeight  uint64 `json:"last_height,omitzero"`
}

// check refuses a period that is never drawn. With dates and a first height, an outcome could be both before the period
// and after it, and would count towards the opening positions.
func (p Period) check() error {
	switch b := p.bounds(); {
	case b.until < b.from || b.last+1 < b.first:
		return errors.New("it ends before it starts")
	case p.FirstHeight != 0 && !(p.From.IsZero() && p.Until.IsZero()):
		return errors.New("it has both dates and a first height")
	case !p.From.Equal(p.From.Truncate(time.Millisecond)) || !p.Until.Equal(p.Until.Truncate(time.Millisecond)):
		return errors.New("its times are not whole milliseconds")
	}
	return nil
}

// isProvisional reports whether a period of dates is cut short at a height.
func (p Period) isProvisional() bool {
	b := p.bounds()
	return p.LastHeight != 0 && (b.from != 0 || b.until != unbounded)
}

// bounds are a Period as plain numbers.
type bounds struct{ from, until, first, last uint64 }

const unbounded = 1 << 63

func (p Period) bounds() bounds {
	b := bounds{milliseconds(p.From), unbounded, p.FirstHeight, cmp.Or(p.LastHeight, unbounded)}
	if !p.Until.IsZero() {
		b.until = milliseconds(p.Until)
	}
	return b
}

func milliseconds(moment time.Time) uint64 { return uint64(max(moment.UnixMilli(), 0)) }

func timeAt(milliseconds uint64) time.Time { return time.UnixMilli(int64(milliseconds)).UTC() }

func (b bounds) startAfter(height, time uint64) bool { return height < b.first || time < b.from }

func (b bounds) endBefore(height, time uint64) bool { return height > b.last || time >= b.until }
