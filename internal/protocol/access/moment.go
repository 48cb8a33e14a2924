package access

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A node that is paused or cut off can't tell that from a stall, so it can't know that its newest block is the newest.
// The block's certified time can show it: no block opens before an interval after its parent's time. So whoever asks a
// question or sends an instruction notes the time, and clients and nodes alike compare the chain's time with that, here.

// A Moment is when a caller asked or sent something, in Unix milliseconds by its own clock.
type Moment int64

// Whenever is the Moment of a caller for which any block will do.
const Whenever Moment = 0

// Patience is how long to wait for a fresh block. Unless the chain has stalled, a block that is due is final within it.
const Patience = 10 * time.Second

// MomentOf returns a clock's reading as a Moment.
func MomentOf(now time.Time) Moment { return Moment(now.UnixMilli()) }

// IsCoveredBy reports whether a final block is fresh for this moment: its successor was not yet due, so it has every
// outcome that anyone held a receipt of, within the clocks' error. The network is that of any epoch of its chain.
func (m Moment) IsCoveredBy(height, dated uint64, electorate chain.Electorate, network *chain.Network) bool {
	if height == 0 { // The genesis may have any date.
		dated = 0
	}
	// A joint block's successor goes by new parameters, which may have a shorter interval.
	if voters, err := network.For(electorate); err == nil && !electorate.IsJoint() {
		dated += uint64(voters.Parameters.BlockInterval)
	}
	return m == Whenever || int64(dated) > int64(m)
}

// freshSignature is how long before its sending an instruction may have been signed, and still count as signed as it is sent.
const freshSignature = 500 * time.Millisecond

// HoldUntil returns the time that a final block must be dated after, before an instruction that was sent at this moment
// is shown to any proposer. No later block can be dated earlier, so the instruction can't count as of a time over the
// tolerance before its sending, nor settle if it had expired by then. It returns 0 if the signature does that by itself.
func (m Moment) HoldUntil(signedAt, deadline int64, tolerance time.Duration) (until int64) {
	sentAt := int64(m)
	if deadline < sentAt {
		until = deadline
	}
	if signedAt < sentAt-freshSignature.Milliseconds() {
		until = max(until, sentAt-tolerance.Milliseconds()-1)
	}
	return until
}

// SentAtHeader is an HTTP header with a call's Moment, in Unix seconds. It may have a fraction.
const SentAtHeader = "Tidewater-Sent-At"

var unixSeconds = regexp.MustCompile(`^([0-9]{1,12})(\.[0-9]{1,9})?$`)

// ParseMoment reads a SentAtHeader. A whole number names a second, and the Moment is the nearest in that to the reader's clock.
func ParseMoment(header string, now time.Time) (Moment, error) {
	parts := unixSeconds.FindStringSubmatch(header)
	seconds, _ := strconv.ParseFloat(header, 64)
	switch first := Moment(seconds*1000 + 0.5); {
	case parts == nil || first > Moment(instruction.MaxTime):
		return 0, fmt.Errorf("%s: must be a time in Unix seconds", SentAtHeader)
	case parts[2] != "" || first == Whenever:
		return first, nil
	default:
		return min(max(MomentOf(now), first), first+999), nil
	}
}

// String returns the Moment as a SentAtHeader.
func (m Moment) String() string { return fmt.Sprintf("%d.%03d", m/1000, m%1000) }
