package state

// An Obstacle is a kind of thing that can keep a covered trade from settling. Its subject is a member's index, or for a
// Freeze a bond's code.
type Obstacle uint8

const (
	Suspension Obstacle = iota + 1
	Freeze
	FullQuota
	FullPosition
)

// VastPosition is less than any position holds that a trade, or a group of them, could overflow.
const VastPosition = MaxPosition / 8

// liftLimits follows a change to one of a member's positions. One that has started takes no more room when it is credited.
func (u *Update) liftLimits(member uint32, before, after uint64) {
	if (before == 0) != (after == 0) {
		u.CreditWatcher.Lift(FullQuota, uint64(member))
	}
	if before > VastPosition && after < before {
		u.CreditWatcher.Lift(FullPosition, uint64(member))
	}
}

// Reinstated returns the index of the member whose suspension the event has ended, if it has.
func (e Event) Reinstated() (member uint64, has bool) {
	member = e.Subject ^ uint64(suspendedFigure)
	return member, e.Kind == Changed && e.Value < 0 && Figure(member) < unsolicitedFigure
}
