package clocks

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Keeper tells a validator between which times the true time is, whatever its own clock shows.
//
// A validator refuses blocks by its own clock. So one with a wrong clock would stop every transfer as soon as an outage
// made the quorum need it. Nor may it just believe the others then: its clock may be the one that keeps a sale out of a
// day that has ended.
//
// But while there is a quorum without it, it can learn the time safely. The promises assume that honest clocks which
// are not slow hold a third of stake, and so do those which are not fast. So every quorum has one of each, and a
// quorum's word on the time is as good as those promises. A validator that has reason to doubt its clock sends out a
// nonce, and gets back a quorum's signature of that nonce and a time. From then on its monotonic clock gives it bounds
// on the true time, about 2.5 s apart, and it keeps its clock within them. A right clock is there already.
//
// A clock may also have been right to jump, as after a pause of its machine. It takes less to show that, since the promises
// never ask more of a validator than to go by its machine's clock. So a jump is followed once over a third of stake,
// whose own clocks haven't jumped, shows the new time. That works in an outage too.
//
// A quorum's word is wrong if too many clocks were slow, as when all machines were paused and only a few have been put
// right. Those few would then go on voting for a day that has ended, though enough clocks had since been put right to stop
// that. So a pollster *objects* if its machine's clock is later than the time that it goes by, or showed a later day than
// the tip's when that was ratified: it asks who else has such a clock. If over a third has, everyone forgets how late the
// quorum said it could be. That only brings a validator back to its own clock, so it takes no nonce. Likewise if too many clocks
// were fast: a pollster whose machine's clock is earlier polls for that time, and over a third undoes the askers' other bound.
//
// Validators answer polls by their clocks as they are, and never as corrected, so errors don't add up.

// maxError is how wrong a clock may be before it is worth a poll. No poll could prove much less.
const maxError = 2 * chain.PollSlack

// drift is the most that a monotonic clock is taken to gain or lose: one part in so many, or 9 s a day.
const drift = 10_000

// A Span is the times between which the true time is thought to be.
type Span struct{ Earliest, Latest time.Time }

// clamp returns the time in the span that is nearest to another.
func (s Span) clamp(at time.Time) time.Time {
	return timer.Later(s.Earliest, timer.Earlier(at, s.Latest))
}

func (s Span) isWide() bool { return s.Latest.Sub(s.Earliest) > maxError }

// endOfTime is later than any clock can show.
var endOfTime = time.Unix(1<<40, 0)

// A reading is both of a validator's clocks at one moment. kept is the validator's own, which leaves out a jump that is in
// doubt, and measures how much time passes. machine is the wall clock as it is. slewed is how far a time
// daemon has moved both, in all, by changing their pace.
type reading struct {
	kept, machine time.Time
	slewed        time.Duration
}

// span returns the two times in order. While they differ, either may be right.
func (r reading) span() Span {
	kept := r.kept.Round(0) // Its monotonic reading would hide the jump.
	return Span{timer.Earlier(kept, r.machine), timer.Later(kept, r.machine)}
}

// stepSince returns how far the machine's clock has been set, either way, since an earlier reading.
func (r reading) stepSince(earlier reading) time.Duration {
	return (r.machine.Sub(earlier.machine) - r.kept.Sub(earlier.kept)).Abs()
}

// A Keeper reads a validator's clocks, and holds what polls have proved of the time.
type Keeper struct {
	clock       *timer.Clock
	machineTime func() (time.Time, time.Duration)
	secret      stake.Seed

	// questions are the last two that were asked, since the answer to one may cross the next. The newest is last.
	questions []question
	// proven is where the true time was at the reading provenAt.
	proven   Span
	provenAt reading
	// borneOutAt is a reading whose jump a poll has shown to be right.
	borneOutAt reading
}

// NewKeeper returns a Keeper that knows only its own clocks. machineTime reads the machine's clock, whose jumps the
// other may leave out, and says how far it has been slewed. If it is nil, the two are the same.
func NewKeeper(clock *timer.Clock, machineTime func() (now time.Time, slewed time.Duration), secret stake.Seed) *Keeper {
	return &Keeper{clock: clock, machineTime: machineTime, secret: secret}
}

// A Tip is the best ratified block, with which a clock is compared.
type Tip struct {
	// Block is nil until it has arrived.
	*chain.Block
	// RatifiedAt is when it was first seen ratified.
	RatifiedAt time.Time
	Network    *chain.Network
}

func (t Tip) wasVotedOn() bool { return t.Block != nil && t.Height > t.Network.Origin.Height }

func (t Tip) date() time.Time { return time.UnixMilli(int64(t.Time)) }

type question struct {
	nonce chain.Nonce
	// height is that of the next block of transfers when it was asked.
	height   uint64
	at       reading
	answered bool
}

// bounds returns where the true time is proven to be at a reading.
//
// Nothing is known once the clock has been set. It may have been put right after a pause, which the monotonic clock
// doesn't count, or together with the clocks that were polled. A clock that is slewed right takes the monotonic clock
// with it, so that widens the bounds.
func (k *Keeper) bounds(now reading) Span {
	passed, step := now.kept.Sub(k.provenAt.kept), now.stepSince(k.provenAt)
	if k.provenAt.kept.IsZero() || step > chain.PollSlack {
		return Span{Latest: endOfTime}
	}
	margin := passed.Abs()/drift + step + (now.slewed - k.provenAt.slewed).Abs()
	return Span{k.proven.Earliest.Add(passed - margin), k.proven.Latest.Add(passed + margin)}
}

// own returns a reading without its old time, if the jump from that has been borne out. It measures no passing of time.
func (k *Keeper) own(now reading) reading {
	if !k.borneOutAt.kept.IsZero() && now.stepSince(k.borneOutAt) <= chain.PollSlack {
		now.kept = now.machine
	}
	return now
}

// corrects reports whether either time of a reading is proven wrong.
func (k *Keeper) corrects(now reading) bool {
	own, proven := k.own(now).span(), k.bounds(now)
	return own.Earliest.Before(proven.Earliest) || own.Latest.After(proven.Latest)
}

// Correction returns where a poll shows the true time to be, if it has corrected the clock or borne out its jump.
// Otherwise it returns the zero Span.
func (k *Keeper) Correction() (_ Span, corrected bool) {
	now := k.read()
	switch own := k.own(now).span(); {
	case k.corrects(now):
		return k.bounds(now), true
	case now.span().isWide() && !own.isWide():
		return own, false
	}
	return Span{}, false
}

// ask draws a nonce, unless one has been drawn for this height and the clock has not been set since. The clock goes
// into it, since a machine that is resumed from a snapshot has the same secret as its original.
func (k *Keeper) ask(now reading, height uint64) (nonce chain.Nonce, due bool) {
	var last question
	if len(k.questions) > 0 {
		last = k.questions[len(k.questions)-1]
	}
	if last.height == height && now.stepSince(last.at) <= chain.PollSlack {
		return nonce, false
	}
	digest := sha256.Sum256(slices.Concat([]byte("tidewater/question"), k.secret[:], binary.BigEndian.AppendUint64(last.nonce[:], uint64(now.machine.UnixNano()))))
	k.questions = append(k.questions[max(0, len(k.questions)-1):], question{nonce: chain.Nonce(digest[:]), height: height, at: now})
	return chain.Nonce(digest[:]), true
}

// spanOf returns where the true time was at a question, by clocks that were near a time between then and now.
func spanOf(polled time.Time, asked, now reading) Span {
	return Span{polled.Add(-chain.PollSlack - now.kept.Sub(asked.kept)), polled.Add(chain.PollSlack)}
}

// learn takes a quorum's word for where the true time was at a question.
//
// A faulty pollster can make the bounds wide by being slow, so the old ones are kept where they are narrower. But if
// the two contradict each other, some assumption has failed since the old ones were proved, and only the new count.
func (k *Keeper) learn(proven Span, asked reading) {
	old := k.bounds(asked)
	if both := (Span{timer.Later(old.Earliest, proven.Earliest), timer.Earlier(old.Latest, proven.Latest)}); !both.Earliest.After(both.Latest) {
		proven = both
	}
	k.proven, k.provenAt = proven, asked
}

func (k *Keeper) read() reading {
	if k.machineTime == nil {
		return reading{kept: k.clock.Now, machine: k.clock.Now.Round(0)}
	}
	machine, slewed := k.machineTime()
	return reading{k.clock.Now, machine.Round(0), slewed}
}

// Time returns the earliest and the latest that this validator takes the true time to be. They are the same, unless a
// jump of its clock is in doubt. A block is dated and paced by the earlier, and is backdated by the later.
func (k *Keeper) Time() Span {
	now := k.read()
	own, proven := k.own(now).span(), k.bounds(now)
	return Span{proven.clamp(own.Earliest), proven.clamp(own.Latest)}
}

// Kept returns the validator's own time, corrected likewise. It says which blocks are ahead.
func (k *Keeper) Kept() time.Time {
	now := k.read()
	return k.bounds(now).clamp(k.own(now).kept.Round(0))
}

// Ask returns a nonce for a poll, if the validator has reason to doubt its clock. It does so once for each height that
// it is given, and at once when the clock is set.
func (k *Keeper) Ask(tip Tip, height uint64) (nonce chain.Nonce, due bool) {
	now := k.read()
	if !k.doubts(now, tip) {
		return nonce, false
	}
	return k.ask(now, height)
}

// doubts reports whether the clock has jumped, needs correcting, or didn't fit the tip when that was ratified.
// The last is often a false alarm, since a block may just be old.
func (k *Keeper) doubts(now reading, tip Tip) bool {
	if k.own(now).span().isWide() || k.corrects(now) {
		return true
	}
	if !tip.wasVotedOn() {
		return false
	}
	age := now.machineAt(tip.RatifiedAt).Sub(tip.date())
	return age < -maxError || age > tip.Network.LongestGap()+maxError
}

// machineAt returns an earlier moment by the machine's clock as it is now.
func (r reading) machineAt(kept time.Time) time.Time { return r.machine.Add(-r.kept.Sub(kept)) }

// isBackdated reports whether a quorum has ratified a block of a day that had ended by the machine's clock.
// It is a false alarm after a stall over a day's end, until a block has a proposer again.
func (k *Keeper) isBackdated(now reading, tip Tip) bool {
	if !tip.wasVotedOn() || !k.doubts(now, tip) {
		return false
	}
	calendar := tip.Network.Genesis.Calendar()
	return calendar.DateAt(int64(tip.Time)) < calendar.DateAt(now.machineAt(tip.RatifiedAt).Add(-maxError).UnixMilli())
}

// PollTime returns the time for the poll with which this validator answers queries.
func (k *Keeper) PollTime() time.Time {
	machine, earliest := k.read().machine, k.Time().Earliest
	if machine.Sub(earliest).Abs() > maxError {
		return machine
	}
	return earliest
}

// Objects reports whether this validator has reason to object, in a poll for the same time.
func (k *Keeper) Objects(tip Tip) bool {
	now := k.read()
	if ahead := now.machine.Sub(k.Time().Earliest); ahead.Abs() > maxError {
		return ahead > 0
	}
	return k.isBackdated(now, tip)
}

// NeedsPoll reports whether a poll would correct a peer that takes the time to be in a span, or would test this validator's own correction.
// A message that is slow to arrive makes its sender's clock look slow, so for that the tip must agree.
func (k *Keeper) NeedsPoll(theirs Span, tip Tip) bool {
	own := k.Time()
	return k.read().machine.Sub(own.Earliest).Abs() > maxError || theirs.isWide() || theirs.Latest.Sub(own.Latest) > maxError ||
		tip.Block != nil && timer.Earlier(own.Earliest, tip.date()).Sub(theirs.Earliest) > maxError
}

// Agrees reports whether both of the validator's clocks are near a poll's. For an objection, the machine's must have reached it.
func (k *Keeper) Agrees(poll *chain.Poll) bool {
	r := k.read()
	own, polled := r.span(), time.UnixMilli(int64(poll.Time))
	if poll.Objects {
		return polled.Sub(r.machine) <= chain.PollSlack
	}
	return polled.Sub(own.Earliest) <= chain.PollSlack && own.Latest.Sub(polled) <= chain.PollSlack
}

// AddProof takes the result of a poll of an electorate, if that is an objection, or answers a question of this Keeper's.
func (k *Keeper) AddProof(network *chain.Network, proof *chain.TimeProof) (news bool, err error) {
	if proof.Poll.Objects {
		return k.addObjection(network, proof)
	}
	return k.addAnswer(network, proof)
}

// addObjection drops an upper bound that over a third of the machines' clocks have passed, and any answer that is still to come.
func (k *Keeper) addObjection(network *chain.Network, proof *chain.TimeProof) (news bool, err error) {
	if !k.isPassedBy(&proof.Poll, k.read()) {
		return false, nil
	}
	if err := proof.Verify(network); err != nil {
		return false, err
	}
	k.dropUpperBound()
	k.close(len(k.questions))
	return true, nil
}

func (k *Keeper) addAnswer(network *chain.Network, proof *chain.TimeProof) (news bool, err error) {
	place := slices.IndexFunc(k.questions, func(q question) bool { return !q.answered && slices.Contains(proof.Nonces, q.nonce) })
	if place < 0 {
		return false, nil
	}
	asked, now := k.questions[place].at, k.read()
	polled := spanOf(time.UnixMilli(int64(proof.Poll.Time)), asked, now)
	isLater, isEarlier := k.isPassedBy(&proof.Poll, now), k.bounds(now).Earliest.Sub(polled.Latest) > now.kept.Sub(asked.kept)
	bearsOut := k.own(asked).span().isWide() && polled.clamp(asked.machine).Equal(asked.machine)
	isQuorums := network.Table.IsQuorum(proof.Certificate.Signers)
	if !isLater && !isEarlier && !bearsOut && !isQuorums {
		return false, nil
	}
	if err := proof.Verify(network); err != nil {
		return false, err
	}
	if isLater {
		k.dropUpperBound()
	}
	if isEarlier {
		k.proven.Earliest = time.Time{}
	}
	if bearsOut {
		k.borneOutAt = asked
	}
	if isQuorums {
		k.learn(polled, asked)
	}
	k.close(place + 1)
	return true, nil
}

// isPassedBy reports whether the clocks of a poll's signers are beyond the upper bound.
func (k *Keeper) isPassedBy(poll *chain.Poll, now reading) bool {
	return time.UnixMilli(int64(poll.Time)).Sub(k.bounds(now).Latest) > chain.PollSlack
}

func (k *Keeper) dropUpperBound() { k.proven.Latest = endOfTime }

// close takes no more answers to so many of the oldest questions.
func (k *Keeper) close(count int) {
	for i := range count {
		k.questions[i].answered = true
	}
}
