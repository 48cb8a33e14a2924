package state

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// Like an added holiday, a change of the cut-offs counts for nothing until its date has begun.

// maxOffsets bounds those of all the changes' zones together, so that the calendar fits in one answer. A zone with summer
// time has 201.
const maxCutOffChanges, maxOffsets = 4096, 100_000

// SetCutOffs changes them from a later date on, in place of any other change for that date.
func (u *Update) SetCutOffs(in *instruction.Instruction) instruction.Outcome {
	change, err := u.Calendar.ChangeOfCutOffs(in)
	u.ownCutOffs()
	at, known := slices.BinarySearchFunc(u.CutOffs, change.Date, genesis.CutOffChange.Compare)
	offsets := u.offsets + len(change.Zone.Offsets)
	if known {
		offsets -= len(u.CutOffs[at].Zone.Offsets)
	}
	switch {
	case change.Date <= u.Calendar.DateAt(u.Time):
		return instruction.DayHasBegun
	case err != nil, u.Settlement.EndsBefore(in) && rule.CutOffsPrecedeTheDayChange.HoldsIn(u.Protocol):
		return instruction.NotPermitted
	case offsets > maxOffsets:
		return instruction.LimitReached
	case known:
		u.CutOffs[at] = change
	case len(u.CutOffs) >= maxCutOffChanges:
		return instruction.LimitReached
	default:
		u.CutOffs = slices.Insert(u.CutOffs, at, change)
	}
	u.offsets = offsets
	return instruction.Settled
}

func (u *Update) ownCutOffs() {
	if !u.ownsCutOffs {
		u.CutOffs, u.ownsCutOffs = slices.Clone(u.CutOffs), true
		for _, change := range u.CutOffs {
			u.offsets += len(change.Zone.Offsets)
		}
	}
}

// Hours returns the calendar with the cut-offs that are in force now. Don't keep it.
func (u *Update) Hours() *genesis.Calendar {
	if len(u.CutOffs) == 0 {
		return &u.Calendar
	}
	if u.hoursAt != u.Now || u.Now == 0 {
		u.hours, u.hoursAt = u.Calendar.WithCutOffs(u.CutOffs).AsOf(u.Now), u.Now
	}
	return &u.hours
}

// NextChangeOfHours returns the first time after another at which cut-offs come into force, or math.MaxInt64.
func (u *Update) NextChangeOfHours(after int64) int64 {
	if len(u.CutOffs) > 0 {
		if next, _ := slices.BinarySearchFunc(u.CutOffs, u.Calendar.DateAt(after)+1, genesis.CutOffChange.Compare); next < len(u.CutOffs) {
			return u.Calendar.Start(u.CutOffs[next].Date)
		}
	}
	return math.MaxInt64
}

// hasZone is set in a change's first time of day if a zone follows.
const hasZone = 1 << 16

func EncodeCutOffs(e codec.Encoder, changes []genesis.CutOffChange) {
	e.Number(len(changes))
	for _, change := range changes {
		isZoned := change.Zone.Name != ""
		if e.Numbers(uint64(change.Date), uint64(change.DvP)|hasZone*codec.PackFlags(isZoned), uint64(change.FoP)); isZoned {
			e.Sized([]byte(change.Zone.String()))
		}
	}
}

func DecodeCutOffs(d *codec.Decoder) (changes []genesis.CutOffChange) {
	for range d.Count(codec.Unlimited) {
		date, dvp, fop := d.Number(), d.Number(), d.Number()
		change := genesis.CutOffChange{Date: instruction.Date(date), CutOffs: instruction.CutOffs{DvP: instruction.TimeOfDay(dvp &^ hasZone), FoP: instruction.TimeOfDay(fop)}}
		if dvp&hasZone != 0 {
			var err error
			if change.Zone, err = genesis.ParseZone(string(d.Sized())); err != nil {
				d.Fail("the cut-offs' zone: %v", err)
			}
		}
		changes = append(changes, change)
	}
	return changes
}
