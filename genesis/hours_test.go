package genesis

import (
	"encoding/json"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestDaysAndCutOffsFollowTheZoneForAHundredYears(t *testing.T) {
	for _, name := range []string{"Europe/Brussels", "America/New_York", "Australia/Lord_Howe", "Asia/Kathmandu", "Pacific/Kiritimati", "Africa/Casablanca"} {
		var file File
		written := Settlement{Zone: must.Get(LoadZone(name)), DayChange: 18*60 + 45, DvPCutOff: 16 * 60}
		must.Do(json.Unmarshal(must.Get(json.Marshal(written)), &file.Settlement))
		must.Do(file.Settlement.validate())
		calendar, location := file.Calendar(), must.Get(time.LoadLocation(name))
		for date := must.Get(instruction.ParseDate("2027-01-02")); date < 57_000; date++ {
			end, cutOff := time.Date(1970, 1, 1+int(date), 18, 45, 0, 0, location).UnixMilli(), time.Date(1970, 1, 1+int(date), 16, 0, 0, 0, location).UnixMilli()
			if calendar.Start(date+1) != end || calendar.DateAt(end-1) != date || calendar.DateAt(end) != date+1 || calendar.NextCutOff(calendar.Start(date)) != cutOff ||
				file.Settlement.Zone.Local(cutOff).Hour() != 16 {
				t.Fatalf("in %s, %v ends at %d and not %d, or closes at %d and not %d", name, date, calendar.Start(date+1), end, calendar.CutOff(date, true), cutOff)
			}
		}
	}
}

func TestHoursThatContradictEachOtherAreRefused(t *testing.T) {
	for _, text := range []string{
		`{"dvp_cutoff": "24:00"}`, `{"dvp_cutoff": "00:00"}`, `{"fop_cutoff": "6:00"}`, `{"day_change": "16:00", "fop_cutoff": "16:00"}`, `{"day_ms": 1000, "day_change": "16:00"}`,
		`{"zone": {"name": "None"}}`, `{"zone": {"name": "Far", "offsets": ["2027-01-01T00:00+15:00"]}}`,
		`{"zone": {"name": "Backwards", "offsets": ["2027-03-28T03:00+02:00", "2027-01-01T00:00+01:00"]}}`,
	} {
		var s Settlement
		if json.Unmarshal([]byte(text), &s) == nil && s.validate() == nil {
			t.Errorf("%s passed", text)
		}
	}
}
