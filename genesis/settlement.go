package genesis

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Settlement is a network's rules for trades that have dates, or wait. With the
// zero value every day is a business day, and amounts must match exactly.
type Settlement struct {
	// DayLength, if not zero, gives a test network short days. The first day starts with the chain, and has that
	// moment's date. Otherwise days run from midnight UTC, unless Zone or DayChange is set.
	DayLength Milliseconds `json:"day_ms,omitempty"`
	// Zone is that of the times of day below. Without one they are in UTC.
	Zone Zone `json:"zone,omitzero"`
	// DayChange is when a date ends and the next begins, if that is before midnight.
	DayChange TimeOfDay `json:"day_change,omitempty"`
	// DvPCutOff is when trades with cash stop settling for the day, and FoPCutOff when free deliveries do. Trades that
	// have a cut-off settle only on business days. Those that have none settle at any time.
	DvPCutOff TimeOfDay `json:"dvp_cutoff,omitempty"`
	FoPCutOff TimeOfDay `json:"fop_cutoff,omitempty"`
	// ClosedAtWeekends and Holidays, which must be in order, say which days are not business days.
	// ClosedAtWeekends keeps a market's calendar, which is no gain to measure. `tidewater genesis` turns it on. It is
	// off for a devnet or a bench, whose dated trades would otherwise wait over a weekend: turn it on there to test a
	// calendar. See journal/lifecycle.md.
	ClosedAtWeekends bool               `json:"closed_at_weekends,omitempty"`
	Holidays         []instruction.Date `json:"holidays,omitempty"`
	Tolerances       []Tolerance        `json:"tolerances,omitempty"`
	// MaxOpen is how many open instructions one member may have; 0 means a share of what all may have, and up to
	// DefaultMaxOpen while there is room to spare.
	MaxOpen uint32 `json:"max_open,omitempty"`
	// MaxAccounts and MaxPositions are each member's quotas; 0 means a share of what all may have.
	MaxAccounts  uint32 `json:"max_accounts,omitempty"`
	MaxPositions uint32 `json:"max_positions,omitempty"`
}

// DefaultMaxOpen is the most that a member may have open by default. It lets eight have a million instructions open between them.
const DefaultMaxOpen = 1 << 17

// MostAccounts and MostPositions bound a member's quotas.
const MostAccounts, MostPositions = 1 << 22, 1 << 24

const (
	realDay     = 24 * 60 * 60 * 1000
	shortestDay = 100
	maxHolidays = 4096
)

// A Tolerance is how far the two sides' amounts of a dated trade may differ, in minor units: by Small if the seller's
// amount is at most Threshold, and by Large if it is above.
type Tolerance struct {
	Currency  string `json:"currency"`
	Threshold uint64 `json:"threshold,string,omitempty"`
	Small     uint64 `json:"small,string,omitempty"`
	Large     uint64 `json:"large,string,omitempty"`
}

// EuroTolerance is that of Europe's depositories: EUR 2 up to EUR 100,000, and EUR 25 above.
var EuroTolerance = Tolerance{Currency: "EUR", Threshold: 100_000_00, Small: 2_00, Large: 25_00}

// Allows reports whether two amounts are near enough.
func (t Tolerance) Allows(sellers, buyers uint64) bool {
	difference := max(sellers, buyers) - min(sellers, buyers)
	return difference <= t.Small || sellers > t.Threshold && difference <= t.Large
}

// Tolerance returns a currency's tolerance. For a currency that is not listed it returns the zero Tolerance, which
// allows no difference.
func (s *Settlement) Tolerance(currency string) Tolerance {
	for _, tolerance := range s.Tolerances {
		if tolerance.Currency == currency {
			return tolerance
		}
	}
	return Tolerance{}
}

func (s *Settlement) validate() error {
	if s.DayLength != 0 && (s.DayLength < shortestDay || s.DayLength > realDay) {
		return fmt.Errorf("settlement.day_ms: %d is not between %d and %d", s.DayLength, shortestDay, realDay)
	}
	if len(s.Holidays) > maxHolidays || !slices.IsSorted(s.Holidays) {
		return fmt.Errorf("settlement.holidays: must be at most %d dates, in order", maxHolidays)
	}
	if s.MaxAccounts > MostAccounts || s.MaxPositions > MostPositions {
		return fmt.Errorf("settlement: max_accounts must be at most %d, and max_positions %d", MostAccounts, MostPositions)
	}
	for i, tolerance := range s.Tolerances {
		if instruction.CheckCurrency(tolerance.Currency) != nil || s.Tolerance(tolerance.Currency) != tolerance {
			return fmt.Errorf("settlement.tolerances[%d].currency: is not a currency, or is named twice", i)
		}
		if tolerance.Small > tolerance.Large || tolerance.Large > instruction.MaxQuantity {
			return errors.New("settlement.tolerances: large must be at least small, and of at most 18 digits")
		}
	}
	return s.validateHours()
}

// append appends the rules in the form that the chain id covers. It appends nothing for the zero value.
func (s *Settlement) append(out []byte) []byte { return s.appendHours(s.appendRules(out)) }

func (s *Settlement) appendRules(out []byte) []byte {
	if s.DayLength == 0 && !s.ClosedAtWeekends && len(s.Holidays) == 0 && len(s.Tolerances) == 0 && s.MaxOpen|s.MaxAccounts|s.MaxPositions == 0 {
		return out
	}
	out = binary.BigEndian.AppendUint32(append(out, "tidewater/settlement"...), uint32(s.DayLength))
	out = binary.AppendUvarint(wire.AppendBool(out, s.ClosedAtWeekends), uint64(len(s.Holidays)))
	for _, holiday := range s.Holidays {
		out = wire.AppendBytes(out, holiday.String())
	}
	out = binary.AppendUvarint(out, uint64(len(s.Tolerances)))
	for _, t := range s.Tolerances {
		out, _ = binary.Append(wire.AppendBytes(out, t.Currency), binary.BigEndian, []uint64{t.Threshold, t.Small, t.Large}) // Can't fail.
	}
	out, _ = binary.Append(out, binary.BigEndian, []uint32{s.MaxOpen, s.MaxAccounts, s.MaxPositions})
	return out
}
