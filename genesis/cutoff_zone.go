package genesis

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// String returns the zone as a SetCutOffs carries it: its name and then its offsets, with a space between them.
func (z Zone) String() string {
	words := []string{z.Name}
	for _, offset := range z.Offsets {
		words = append(words, offset.String())
	}
	return strings.Join(words, " ")
}

// ParseZone reads what String has written.
func ParseZone(text string) (Zone, error) {
	words := strings.Split(text, " ")
	zone := Zone{Name: words[0]}
	for _, word := range words[1:] {
		zone.Offsets = append(zone.Offsets, Offset{})
		if err := zone.Offsets[len(zone.Offsets)-1].UnmarshalText([]byte(word)); err != nil {
			return Zone{}, err
		}
	}
	return zone, (&Settlement{Zone: zone}).validateHours()
}

// ChangeOfCutOffs returns what a SetCutOffs asks for. It fails if the instruction has a zone that is not valid, or in which a
// cut-off would ever fall outside its date. That can happen since the dates keep to the genesis file's zone.
func (c Calendar) ChangeOfCutOffs(in *instruction.Instruction) (change CutOffChange, err error) {
	change = CutOffChange{Date: in.Date, CutOffs: in.CutOffs}
	if in.CutOffZone == "" {
		return change, nil
	}
	if change.Zone, err = ParseZone(in.CutOffZone); err != nil {
		return change, err
	}
	if c.dayLength != realDay || c.start != 0 {
		return change, errors.New("a test network's days have no zone")
	}
	// The two zones' clocks keep their distance between their changes, so only the dates around those need a look.
	dates := []instruction.Date{in.Date}
	for _, zone := range []Zone{change.Zone, c.zone()} {
		for _, offset := range zone.Offsets {
			day := instruction.Date(offset.From / minutesPerDay)
			dates = append(dates, day-1, day, day+1, day+2)
		}
	}
	for _, date := range dates {
		for _, cutOff := range []TimeOfDay{in.CutOffs.DvP, in.CutOffs.FoP} {
			if at := change.Zone.toUTC(c.local(date, cutOff)); date >= in.Date && (at <= c.Start(date) || at >= c.Start(date+1)) {
				return change, fmt.Errorf("%v in %s on %v is not within the network's day of that date", cutOff, change.Zone.Name, date)
			}
		}
	}
	return change, nil
}

func (c Calendar) zone() Zone {
	if c.hours == nil {
		return Zone{}
	}
	return c.hours.Zone
}

// EndsBefore reports whether the day changes before a SetCutOffs without a zone of its own would have both cut-offs.
func (s *Settlement) EndsBefore(in *instruction.Instruction) bool {
	return in.CutOffZone == "" && s.DayChange != 0 && max(in.CutOffs.DvP, in.CutOffs.FoP) >= s.DayChange
}
