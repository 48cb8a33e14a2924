package waits

import (
	"slices"
	"time"
)

// Interval (2 s) is the least time from one block of transfers to the next, LongestGap (2 s) the most, and Gap the present one.
func (t *Table) Interval() time.Duration   { return t.parameters.BlockInterval.Duration() }
func (t *Table) LongestGap() time.Duration { return max(t.Interval(), t.longestGap) }
func (t *Table) Gap() time.Duration        { return min(max(t.gap, t.Interval()), t.LongestGap()) }

// IsPaced reports whether the gap can vary.
func (t *Table) IsPaced() bool { return t.LongestGap() > t.Interval() }

// Timeout (600 ms) is how long a sequential iteration has to be validated, and a validated block to be ratified.
func (t *Table) Timeout() time.Duration { return t.timeout }

// SequentialIterations is how many iterations each have a Timeout to themselves, before the rest open together.
func (t *Table) SequentialIterations() uint32 { return t.parameters.SequentialIterations }

// Crowded is how long the machine's ledger nodes may need for a block because they are short of cores. They have a
// lower priority than validators, and much more to do. It is zero on a machine with room, one timeout at a slowdown of 8,
// and four from 14 on. A faulty proposer can waste it, so it has that bound.
func (t *Table) Crowded() time.Duration { return t.crowded }

// IsCrowded reports whether Crowded outlasts the usual timeout.
func (t *Table) IsCrowded() bool { return t.slowdownNow() > roomySlowdown+2 }

// Proposer is how long a relay waits to hear from a proposer, which takes
// fewer trips than validating its candidate.
func (t *Table) Proposer() time.Duration { return t.timeout / 2 }

// Ticket is how long after emergency mode opens the winner of a ticket proposes. rank runs from 0 for the lowest
// winning ticket to 1 for the highest. Spreading the winners out lets most of them see a lower candidate before their
// turn, but the whole spread adds to the longest wait.
func (t *Table) Ticket(rank float64) time.Duration {
	return time.Duration(rank * float64(t.timeout/2))
}

// LowestTicket is how long after emergency mode's first candidate a lower one may still be on its way: one trip and some slack.
func (t *Table) LowestTicket() time.Duration { return t.timeout / 6 }

// NearTicket (50 ms) is the most that is added to LowestTicket, for a candidate that came sooner than that after its turn.
func (t *Table) NearTicket() time.Duration { return t.timeout / 12 }

// Favourite is how long, from the opening of emergency mode, only the lowest candidate is backed. If it counted
// from that candidate's arrival, a faulty candidate that came just before an honest one would cost a whole timeout
// more. It is a third of a timeout longer than the candidate's proposer had to wait.
func (t *Table) Favourite(timeoutsBehind int) time.Duration {
	if timeoutsBehind == 0 {
		return 0
	}
	return time.Duration(timeoutsBehind)*t.timeout + t.timeout/3
}

// Canvass is how long a proposer needs to ask every relay what it lacks, and to fetch that: three round trips and some slack.
func (t *Table) Canvass() time.Duration { return t.timeout * 5 / 6 }

// Round (360 ms) is the longest that a round of votes takes with an honest collector.
func (t *Table) Round() time.Duration { return t.timeout * 3 / 5 }

// UsualRound is about what a round of votes has lately taken.
func (t *Table) UsualRound() time.Duration {
	rounds := t.rounds
	slices.Sort(rounds[:])
	return rounds[len(rounds)/2]
}

// Results (200 ms) is how long a relay holds a validated block back for its closing block, to ratify both with one vote.
func (t *Table) Results() time.Duration { return t.timeout / 3 }

// Seal is how long after a closing block's attestation its seal may still come. That is
// short, since the two are gathered together, and each Seal vote travels just ahead of its Attest.
func (t *Table) Seal() time.Duration { return t.timeout / 6 }

// SealRound is the least time from a closing block's ratification until its seal is given up: a Round,
// and Seal. An attacker can add its own votes to the first few, and so have the attestation
// long before the others make the seal. Validators would then request the emergency block for nothing, and the attacker
// could keep that certificate, and use it to replace an honest candidate.
func (t *Table) SealRound() time.Duration { return t.Round() + t.Seal() }

// Attestation is how long a closing block may go without an attestation before its seal is given up.
func (t *Table) Attestation() time.Duration { return t.Stall() }

// Slip bounds the gap between two blocks of transfers: the second is due at most the Gap plus Slip
// after the first. The slack lets a validator that runs early get back to the common timetable within a few heights.
func (t *Table) Slip() time.Duration { return t.timeout / 4 }

// Request is how long emergency mode runs before validators request the empty block. A slow network stretches the
// emergency wait and emergency blocks double it, so the product has a cap.
//
// One timeout is added, since a faulty ticket can keep the honest winners waiting that long. An attacker could
// otherwise have the empty block requested before any honest candidate was validated. On a crowded machine they may
// wait longer.
func (t *Table) Request() time.Duration {
	longest := max(t.parameters.EmergencyWait.Duration(), 2*t.parameters.MaxIterationTimeout.Duration())
	return max(t.timeout, t.crowded) + min(t.emergency<<t.doublings, longest)
}

// Checking (6.3 s) is added to Request on a relay whose ledger node is still at work on the candidates. It has an end, since
// that node may hang, or wait for batches that nobody will send.
func (t *Table) Checking() time.Duration { return 3 * t.Request() }

// ShortestRequest (2.1 s) is Request without any doubling.
func (t *Table) ShortestRequest() time.Duration { return t.timeout + t.emergency }

// LateResults (1.2 s) is the least time for which a relay signs no Check for an emergency block, once its ledger node has
// executed the tip late. That is enough for a ticket to be proposed and validated.
func (t *Table) LateResults() time.Duration { return 2 * t.timeout }

// Readmission is how long the chain must stand still before a validator that has just
// started falls back on its signing record. A moving chain makes a height in less.
func (t *Table) Readmission() time.Duration { return t.LongestGap() + t.timeout }

// Stragglers is how long after checking a change a relay refuses to start it without its stragglers. By default
// that is 26 s. A new relay may take 30 s to fetch the ledger, and the remaining 4 s fit within the 10 s that a desk
// may have to wait.
func (t *Table) Stragglers() time.Duration { return 13 * t.LongestGap() }

// StragglersToPropose is how long a proposer waits for stragglers. It is a little longer than Stragglers, to
// allow for relays that checked the change later than the proposer did.
func (t *Table) StragglersToPropose() time.Duration { return t.Stragglers() + t.LongestGap()/2 }

// Stall is how long a height takes when every one of its iterations fails.
func (t *Table) Stall() time.Duration {
	return time.Duration(t.parameters.SequentialIterations+2)*t.timeout + t.Request()
}
