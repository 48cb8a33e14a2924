package overlay

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A poll of the clocks tells a validator with a wrong clock the time: see consensus/timekeeper.go.
//
//	TimeQuery   whoever doubts its clock -> the pollsters that it is connected to
//	Poll        a pollster that disagrees with it -> every relay -> its leaves
//	Votes       as in any round, with the pollster as the only collector
//	TimeProof   the pollster -> all who asked, or if it objects, every relay -> its leaves
//
// Three relays may poll for each block of transfers, once each. That bounds what false queries and faulty pollsters
// cost, and a healthy network takes no polls at all. A relay has its answer within a second. A leaf must wait until one
// of its uplinks is a pollster. An objection waits for nobody to ask.

// A pollster is a relay's part in taking polls.
type pollster struct {
	// queries has the nonces for its next poll, and pollAt is when to take that, or zero.
	queries map[stake.Index]chain.Nonce
	pollAt  time.Time
	// taken is its last poll, with the last sum of votes that it has sent out. askedBy are the owners of its nonces,
	// or all relays if it objects.
	taken   chain.TimeProof
	askedBy []stake.Index
}

// A shownPoll is one that a peer has shown this validator, or that it has taken itself.
type shownPoll struct {
	from      stake.Index
	statement chain.Statement
	// upheld is set once the proof of an objection has been passed on.
	upheld bool
}

// askTime sends the core's question, if it has one.
func (r *Router) askTime() {
	nonce, due := r.core.AskTime()
	if !due {
		return
	}
	pollsters := r.core.Latest().Pollsters(r.core.Attempt().Height | 1)
	if r.leaf != nil {
		pollsters = slices.DeleteFunc(slices.Clone(pollsters), func(relay stake.Index) bool { return !slices.Contains(r.leaf.uplinks, relay) })
	}
	query := &TimeQuery{nonce, r.core.Time()}
	r.send(query, pollsters...)
	if r.relay != nil && slices.Contains(pollsters, r.self) { // It may be the only relay whose machine's clock is right.
		r.receiveTimeQuery(r.self, query)
	}
}

func (r *Router) receiveTimeQuery(from stake.Index, query *TimeQuery) {
	if r.core.NeedsPoll(query.Span) {
		r.relay.queries[from] = query.Nonce
		r.takePoll()
	}
}

// takePoll starts a poll in this relay's turn, if it objects or any query is waiting, once other queries have had time to come.
func (r *Router) takePoll() {
	s, network, height := r.relay, r.core.Latest(), r.core.Attempt().Height|1
	if s.taken.Poll.Height == height || !slices.Contains(network.Pollsters(height), r.self) || len(s.queries) == 0 && !r.objects() {
		s.pollAt = time.Time{}
		return
	}
	if s.pollAt.IsZero() {
		s.pollAt = r.clock.Now.Add(r.pollWait())
	}
	if !r.clock.Due(s.pollAt) {
		return
	}
	polled, objects := r.core.PollTime()
	s.askedBy, s.taken = r.core.Relays(), chain.TimeProof{}
	if !objects {
		s.askedBy = slices.SortedFunc(maps.Keys(s.queries), r.largestFirst)[:min(len(s.queries), maxBundled)]
		for _, asker := range s.askedBy {
			s.taken.Nonces = append(s.taken.Nonces, s.queries[asker])
		}
	}
	clear(s.queries)
	s.taken.Poll = chain.Poll{
		Pollster: r.self, Electorate: network.Electorate, Height: height,
		Time: uint64(polled.UnixMilli()), Objects: objects, Nonces: chain.NoncesHash(s.taken.Nonces),
	}
	poll := &Poll{s.taken.Poll}
	r.broadcast(poll)
	r.receivePoll(r.self, poll)
}

func (r *Router) objects() bool {
	_, objects := r.core.PollTime()
	return objects
}

// receivePoll answers a poll, and passes it on to this relay's leaves.
//
// A leaf can't tell whether an uplink has made a poll up. So it answers each uplink by itself, and a faulty one can use
// up nothing that the leaf needs with the others.
func (r *Router) receivePoll(from stake.Index, poll *Poll) {
	statement, network := poll.Statement(), r.core.Latest()
	r.polls = slices.DeleteFunc(r.polls, func(shown shownPoll) bool { return !r.isTimely(shown.statement) })
	isRepeat := slices.ContainsFunc(r.polls, func(shown shownPoll) bool {
		return shown.from == from && shown.statement.Height == statement.Height && shown.statement.Iteration == statement.Iteration
	})
	isRouted := r.relay != nil && from == poll.Pollster || r.leaf != nil && slices.Contains(r.leaf.uplinks, from)
	if isRepeat || !isRouted || poll.Electorate != network.Electorate || !r.isTimely(statement) || !network.Votable(statement) ||
		!slices.Contains(network.Pollsters(poll.Height), poll.Pollster) {
		return
	}
	r.polls = append(r.polls, shownPoll{from: from, statement: statement})
	vote, signed := r.core.AnswerPoll(&poll.Poll)
	if r.relay != nil {
		r.send(poll, r.relay.subscribers...)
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

// reportPoll sends the sum of the votes in this relay's poll to those who asked. It does so when they pass a third of
// stake, and again when they are a quorum.
func (r *Router) reportPoll() {
	s := r.relay
	if len(s.askedBy) == 0 {
		return
	}
	t := s.byStatement[s.taken.Poll.Statement()]
	if t == nil || !t.HasQuorum() && (s.taken.Certificate != nil || !t.Weight().Reaches(t.network.OverAThird(t.statement))) {
		return
	}
	sum, _ := r.addUp(t)
	if sum == nil {
		return
	}
	s.taken.Certificate = sum
	proof := &TimeProof{new(s.taken)}
	r.send(proof, s.askedBy...)
	_, _ = r.receiveTimeProof(r.self, proof) // Its votes have been checked.
	if t.HasQuorum() {
		s.askedBy = nil
	}
}

// receiveTimeProof takes the result of a poll. A relay passes an objection on to its leaves, once. An old one doesn't count,
// or liars could keep using what fast clocks signed before they were put right.
func (r *Router) receiveTimeProof(from stake.Index, message *TimeProof) (news bool, err error) {
	proof, statement := message.Proof, message.Proof.Poll.Statement()
	if proof.Poll.Objects && (len(proof.Nonces) > 0 || !r.isTimely(statement)) {
		return false, nil
	}
	if place := slices.Index(r.polls, shownPoll{from: from, statement: statement}); proof.Poll.Objects && r.relay != nil && place >= 0 {
		if err := proof.Verify(r.core.Latest()); err != nil {
			return false, err
		}
		r.polls[place].upheld = true
		r.send(message, r.relay.subscribers...)
	}
	return r.core.AddTimeProof(proof)
}
