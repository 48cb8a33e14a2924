package genesis

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestBusinessDaysAreAddedAsIfCountedOneByOne(t *testing.T) {
	for _, closed := range []bool{false, true} {
		calendar := (&File{Settlement: Settlement{ClosedAtWeekends: closed, Holidays: []instruction.Date{3, 7, 8, 9, 10, 14, 14, 21, 50, 77}}}).Calendar()
		for first := range instruction.Date(30) {
			for date, count := first+1, 0; count < 70; date++ {
				if !calendar.IsBusinessDay(date) {
					continue
				}
				if count++; calendar.AddBusinessDays(first, count) != date {
					t.Fatalf("%d business days after %v is %v, not %v", count, first, calendar.AddBusinessDays(first, count), date)
				}
			}
		}
	}
}
