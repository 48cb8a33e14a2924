package state

// SpareRoomWork is added in protocol versions 2 and 3 for a dated trade in spare room, as it is admitted, and twice for each outcome.
const SpareRoomWork = 9000

// AfterInVersion3 is After for protocol versions 2 and 3, in which a backlog begins with a whole budget. A slow pair cuts
// that to what would have made it just tolerable, but at most by half. A punctual one gives some back.
func (p Pace) AfterInVersion3(took, interval int64) Pace {
	const toleratedDelay, recovery = 1000, 2
	switch tolerated, left := interval+toleratedDelay, wholePace-p.cut; {
	case took > tolerated:
		left = max(int(int64(left)*tolerated/took), left/2)
		return Pace{cut: min(wholePace-left, mostCut)}
	case took <= interval:
		return Pace{cut: max(p.cut-recovery, 0)}
	}
	return p
}
