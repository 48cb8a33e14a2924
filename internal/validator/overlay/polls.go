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

// polls is a validator's part in polls of the clocks.
type polls struct {
	*station
	shown *shownPolls

	pollster // zero on a leaf
}

// A pollster is a relay's part in taking polls.
type pollster struct {
	tallies *tallies
	counter *counter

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

// shownPolls are those of the last few heights. A relay carries votes only for these.
type shownPolls struct{ list []shownPoll }

func (s *shownPolls) has(statement chain.Statement) bool {
	return slices.ContainsFunc(s.list, func(shown shownPoll) bool { return shown.statement == statement })
}

// askTime sends the core's question, if it has one.
func (p *polls) askTime() {
	if !p.core.Admission().Connected() {
		return
	}
	nonce, due := p.core.Clocks().Ask(p.core.DatedTip(), p.core.Attempt().Height|1)
	if !due {
		return
	}
	pollsters := p.core.Latest().Pollsters(p.core.Attempt().Height | 1)
	if !p.isRelay() {
		pollsters = slices.DeleteFunc(slices.Clone(pollsters), func(relay stake.Index) bool { return !p.uplinks.Has(relay) })
	}
	query := &TimeQuery{nonce, p.core.Clocks().Time()}
	p.send(query, pollsters...)
	if p.isRelay() && slices.Contains(pollsters, p.self) { // It may be the only relay whose machine's clock is right.
		p.receiveTimeQuery(p.self, query)
	}
}

func (p *polls) receiveTimeQuery(from stake.Index, query *TimeQuery) {
	if p.core.Clocks().NeedsPoll(query.Span, p.core.DatedTip()) {
		p.queries[from] = query.Nonce
		p.takePolls()
	}
}

// takePolls answers the queries that are waiting, and objects if there is reason to.
func (p *polls) takePolls() {
	if p.isPollDue(&p.answer, len(p.queries) > 0) {
		askers := slices.SortedFunc(maps.Keys(p.queries), p.largestFirst)[:min(len(p.queries), nonces.MaxListed)]
		p.answer = ownPoll{recipients: askers}
		for _, asker := range askers {
			p.answer.taken.Nonces = append(p.answer.taken.Nonces, p.queries[asker])
		}
		clear(p.queries)
		p.startPoll(&p.answer.taken, false)
	}
	if p.isPollDue(&p.objection, p.core.Clocks().Objects(p.core.DatedTip())) {
		p.objection = ownPoll{recipients: p.core.Relays()}
		p.startPoll(&p.objection.taken, true)
	}
}

// isPollDue reports whether a poll has been wanted for waits.Poll in a turn of this relay's that has had none of its kind.
func (p *polls) isPollDue(last *ownPoll, wanted bool) bool {
	height := p.core.Attempt().Height | 1
	if !wanted || last.taken.Poll.Height == height || !slices.Contains(p.core.Latest().Pollsters(height), p.self) {
		last.nextAt = time.Time{}
		return false
	}
	if last.nextAt.IsZero() {
		last.nextAt = p.clock.Now.Add(p.waits.Poll())
	}
	return p.clock.Due(last.nextAt)
}

// startPoll fills in the poll for a proof's nonces, and sends it out.
func (p *polls) startPoll(proof *chain.TimeProof, objects bool) {
	proof.Poll = chain.Poll{
		Pollster: p.self, Electorate: p.core.Latest().Electorate, Height: p.core.Attempt().Height | 1,
		Time: uint64(p.core.Clocks().PollTime().UnixMilli()), Objects: objects, Nonces: chain.NoncesHash(proof.Nonces),
	}
	poll := &Poll{proof.Poll}
	p.broadcast(poll)
	p.receivePoll(p.self, poll)
}

// receivePoll answers a poll, and passes it on to this relay's leaves.
//
// A leaf can't tell whether an uplink has made a poll up. So it answers each uplink by itself, and a faulty one can use
// up nothing that the leaf needs with the others.
func (p *polls) receivePoll(from stake.Index, poll *Poll) {
	statement, network := poll.Statement(), p.core.Latest()
	p.shown.list = slices.DeleteFunc(p.shown.list, func(shown shownPoll) bool { return !p.isTimely(shown.statement) })
	isRepeat := slices.ContainsFunc(p.shown.list, func(shown shownPoll) bool {
		return shown.from == from && shown.objects == poll.Objects &&
			shown.statement.Height == statement.Height && shown.statement.Iteration == statement.Iteration
	})
	isRouted := p.isRelay() && from == poll.Pollster || !p.isRelay() && p.uplinks.Has(from)
	if isRepeat || !isRouted || poll.Electorate != network.Electorate || !p.isTimely(statement) || !network.Votable(statement) ||
		!slices.Contains(network.Pollsters(poll.Height), poll.Pollster) {
		return
	}
	p.shown.list = append(p.shown.list, shownPoll{from: from, statement: statement, objects: poll.Objects})
	vote, signed := p.core.AnswerPoll(&poll.Poll)
	if p.isRelay() {
		p.send(poll, p.subscribers.list...)
	}
	if signed && p.isRelay() {
		p.counter.count(p.self, votesOf(vote))
	} else if signed {
		p.send(votesOf(vote), from)
	}
}

// reportPoll sends the sum of the votes in a poll of this relay's to its recipients. It does so when they pass a third of
// stake, and again when they are a quorum.
func (p *polls) reportPoll(own *ownPoll) {
	if len(own.recipients) == 0 {
		return
	}
	t := p.tallies.byStatement[own.taken.Poll.Statement()]
	if t == nil || !t.HasQuorum() && (own.taken.Certificate != nil || !t.Weight().Reaches(t.network.OverAThird(t.statement))) {
		return
	}
	sum, _ := p.tallies.addUp(t)
	if sum == nil {
		return
	}
	own.taken.Certificate = sum
	proof := &TimeProof{new(own.taken)}
	p.send(proof, own.recipients...)
	_, _ = p.receiveTimeProof(p.self, proof) // Its votes have been checked.
	if t.HasQuorum() {
		own.recipients = nil
	}
}

// receiveTimeProof takes the result of a poll. A relay passes an objection on to its leaves, once. An old one doesn't count,
// or liars could keep using what fast clocks signed before they were put right.
func (p *polls) receiveTimeProof(from stake.Index, message *TimeProof) (news bool, err error) {
	proof, statement := message.Proof, message.Proof.Poll.Statement()
	if proof.Poll.Objects && (len(proof.Nonces) > 0 || !p.isTimely(statement)) {
		return false, nil
	}
	if place := slices.Index(p.shown.list, shownPoll{from: from, statement: statement, objects: true}); p.isRelay() && place >= 0 {
		if err := proof.Verify(p.core.Latest()); err != nil {
			return false, err
		}
		p.shown.list[place].upheld = true
		p.send(message, p.subscribers.list...)
	}
	network, active := p.core.Active(proof.Poll.Electorate)
	if !active {
		return false, nil
	}
	return p.core.Clocks().AddProof(network, proof)
}
