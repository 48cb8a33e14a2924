package overlay

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/nonces"
)

// A poll of the clocks tells a validator with a wrong clock the time: see package clocks.
//
//	TimeQuery   whoever doubts its clock -> the pollsters that it is connected to
//	Poll        a pollster that disagrees with it -> every relay -> its leaves
//	Votes       as in any round, with the pollster as the only collector
//	TimeProof   the pollster -> all who asked, or if it objects, every relay -> its leaves
//
// Three relays may poll for each block of transfers: once to answer queries, and once to object. That bounds what false
// queries and faulty pollsters cost, and a healthy network takes no polls at all. A relay has its answer within a second.
// A leaf must wait until one of its uplinks is a pollster. An objection waits for nobody to ask.
//
// Neither kind may use up the other's turn. After a stall over a day's end every pollster objects until there is a new
// block, which may need the votes of those who are waiting for an answer. And liars can always keep a query waiting.

// A pollster is a relay's part in taking polls.
type pollster struct {
	// queries has the nonces for its next answer.
	queries           map[stake.Index]chain.Nonce
	answer, objection ownPoll
}

// An ownPoll is a pollster's last poll of one kind.
type ownPoll struct {
	// taken has the last sum of votes that has been sent to the recipients.
	taken      chain.TimeProof
	recipients []stake.Index
	// nextAt is when to take the next, or zero.
	nextAt time.Time
}

// A shownPoll is one that a peer has shown this validator, or that it has taken itself.
type shownPoll struct {
	from      stake.Index
	statement chain.Statement
	objects   bool
	// upheld is set once the proof of an objection has been passed on.
	upheld bool
}

// askTime sends the core's question, if it has one.
func (r *Router) askTime() {
	if !r.core.Connected() {
		return
	}
	nonce, due := r.core.Clocks().Ask(r.core.DatedTip(), r.core.Attempt().Height|1)
	if !due {
		return
	}
	pollsters := r.core.Latest().Pollsters(r.core.Attempt().Height | 1)
	if r.leaf != nil {
		pollsters = slices.DeleteFunc(slices.Clone(pollsters), func(relay stake.Index) bool { return !r.leaf.uplinks.Has(relay) })
	}
	query := &TimeQuery{nonce, r.core.Clocks().Time()}
	r.send(query, pollsters...)
	if r.relay != nil && slices.Contains(pollsters, r.self) { // It may be the only relay whose machine's clock is right.
		r.receiveTimeQuery(r.self, query)
	}
}

func (r *Router) receiveTimeQuery(from stake.Index, query *TimeQuery) {
	if r.core.Clocks().NeedsPoll(query.Span, r.core.DatedTip()) {
		r.relay.queries[from] = query.Nonce
		r.takePolls()
	}
}

// takePolls answers the queries that are waiting, and objects if there is reason to.
func (r *Router) takePolls() {
	s := r.relay
	if r.isPollDue(&s.answer, len(s.queries) > 0) {
		askers := slices.SortedFunc(maps.Keys(s.queries), r.largestFirst)[:min(len(s.queries), nonces.MaxListed)]
		s.answer = ownPoll{recipients: askers}
		for _, asker := range askers {
			s.answer.taken.Nonces = append(s.answer.taken.Nonces, s.queries[asker])
		}
		clear(s.queries)
		r.startPoll(&s.answer.taken, false)
	}
	if r.isPollDue(&s.objection, r.core.Clocks().Objects(r.core.DatedTip())) {
		s.objection = ownPoll{recipients: r.core.Relays()}
		r.startPoll(&s.objection.taken, true)
	}
}

// isPollDue reports whether a poll has been wanted for waits.Poll in a turn of this relay's that has had none of its kind.
func (r *Router) isPollDue(last *ownPoll, wanted bool) bool {
	height := r.core.Attempt().Height | 1
	if !wanted || last.taken.Poll.Height == height || !slices.Contains(r.core.Latest().Pollsters(height), r.self) {
		last.nextAt = time.Time{}
		return false
	}
	if last.nextAt.IsZero() {
		last.nextAt = r.clock.Now.Add(r.waits.Poll())
	}
	return r.clock.Due(last.nextAt)
}

// startPoll fills in the poll for a proof's nonces, and sends it out.
func (r *Router) startPoll(proof *chain.TimeProof, objects bool) {
	proof.Poll = chain.Poll{
		Pollster: r.self, Electorate: r.core.Latest().Electorate, Height: r.core.Attempt().Height | 1,
		Time: uint64(r.core.Clocks().PollTime().UnixMilli()), Objects: objects, Nonces: chain.NoncesHash(proof.Nonces),
	}
	poll := &Poll{proof.Poll}
	r.broadcast(poll)
	r.receivePoll(r.self, poll)
}

// receivePoll answers a poll, and passes it on to this relay's leaves.
//
// A leaf can't tell whether an uplink has made a poll up. So it answers each uplink by itself, and a faulty one can use
// up nothing that the leaf needs with the others.
func (r *Router) receivePoll(from stake.Index, poll *Poll) {
	statement, network := poll.Statement(), r.core.Latest()
	r.polls = slices.DeleteFunc(r.polls, func(shown shownPoll) bool { return !r.isTimely(shown.statement) })
	isRepeat := slices.ContainsFunc(r.polls, func(shown shownPoll) bool {
		return shown.from == from && shown.objects == poll.Objects &&
			shown.statement.Height == statement.Height && shown.statement.Iteration == statement.Iteration
	})
	isRouted := r.relay != nil && from == poll.Pollster || r.leaf != nil && r.leaf.uplinks.Has(from)
	if isRepeat || !isRouted || poll.Electorate != network.Electorate || !r.isTimely(statement) || !network.Votable(statement) ||
		!slices.Contains(network.Pollsters(poll.Height), poll.Pollster) {
		return
	}
	r.polls = append(r.polls, shownPoll{from: from, statement: statement, objects: poll.Objects})
	vote, signed := r.core.AnswerPoll(&poll.Poll)
	if r.relay != nil {
		r.send(poll, r.relay.subscribers.list...)
	}
	if signed && r.relay != nil {
		r.sendOwnVote(vote)
	} else if signed {
		r.send(votesOf(vote), from)
	}
}

// isPolled reports whether a statement is that of a poll which this relay has passed on.
func (r *Router) isPolled(statement chain.Statement) bool {
	return slices.ContainsFunc(r.polls, func(shown shownPoll) bool { return shown.statement == statement })
}

// reportPoll sends the sum of the votes in a poll of this relay's to its recipients. It does so when they pass a third of
// stake, and again when they are a quorum.
func (r *Router) reportPoll(own *ownPoll) {
	if len(own.recipients) == 0 {
		return
	}
	t := r.relay.tallies.byStatement[own.taken.Poll.Statement()]
	if t == nil || !t.HasQuorum() && (own.taken.Certificate != nil || !t.Weight().Reaches(t.network.OverAThird(t.statement))) {
		return
	}
	sum, _ := r.addUp(t)
	if sum == nil {
		return
	}
	own.taken.Certificate = sum
	proof := &TimeProof{new(own.taken)}
	r.send(proof, own.recipients...)
	_, _ = r.receiveTimeProof(r.self, proof) // Its votes have been checked.
	if t.HasQuorum() {
		own.recipients = nil
	}
}

// receiveTimeProof takes the result of a poll. A relay passes an objection on to its leaves, once. An old one doesn't count,
// or liars could keep using what fast clocks signed before they were put right.
func (r *Router) receiveTimeProof(from stake.Index, message *TimeProof) (news bool, err error) {
	proof, statement := message.Proof, message.Proof.Poll.Statement()
	if proof.Poll.Objects && (len(proof.Nonces) > 0 || !r.isTimely(statement)) {
		return false, nil
	}
	if place := slices.Index(r.polls, shownPoll{from: from, statement: statement, objects: true}); r.relay != nil && place >= 0 {
		if err := proof.Verify(r.core.Latest()); err != nil {
			return false, err
		}
		r.polls[place].upheld = true
		r.send(message, r.relay.subscribers.list...)
	}
	network, active := r.core.Active(proof.Poll.Electorate)
	if !active {
		return false, nil
	}
	return r.core.Clocks().AddProof(network, proof)
}
