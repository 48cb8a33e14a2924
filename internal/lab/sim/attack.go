package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// maxOverheard bounds the messages that the coalition keeps for replaying.
const maxOverheard = 256

// conduct is how a faulty machine departs from the protocol. It runs a real core,
// to follow the chain, and tampers with what that sends. A twin needs none of this.
type conduct struct {
	// censors proposes empty blocks, and mute checks in and proposes nothing.
	censors, mute bool
	// blocksSeal is the attack of ambush.go, and early when it springs.
	blocksSeal, early bool
	// equivocates keeps no signing rule: it proposes two blocks at once, votes
	// for everything that it hears of, and shows certificates to only a few.
	equivocates bool
	// Each message has these chances of being withheld from a recipient, of being
	// followed by a lie, and of being garbled.
	withholds, lies, garbles float64
}

// coalition is what the faulty know: they share their keys and all that they hear.
type coalition struct {
	members stake.Set
	// ballots are those overheard for each statement, until they make a certificate.
	ballots   map[chain.Statement]map[stake.Index]bls.Signature
	certified map[chain.Statement]bool
	overheard []consensus.Message
	ambushes  []*ambush
}

func (w *world) corrupt(m *machine, conduct conduct) {
	if w.coalition == nil {
		w.coalition = &coalition{ballots: map[chain.Statement]map[stake.Index]bls.Signature{}, certified: map[chain.Statement]bool{}}
	}
	m.conduct = &conduct
	w.coalition.members.Add(m.index)
	w.judge.faulty.Add(m.index)
}

// overhear sees each message that a faulty process receives.
func (p *process) overhear(message consensus.Message) {
	c := p.world.coalition
	c.overheard = append(c.overheard[max(0, len(c.overheard)-maxOverheard):], message)
	switch {
	case p.conduct.blocksSeal:
		p.lieInWait(message)
	case p.conduct.equivocates:
		p.voteForEverything(message)
	}
}

func (p *process) voteForEverything(message consensus.Message) {
	w := p.world
	switch message := message.(type) {
	case *consensus.Candidate:
		p.voteFor(message.Block.Statement(chain.Validate))
	case *consensus.Warranted:
		for _, kind := range []chain.Kind{chain.Ratify, chain.Attest, chain.Seal} {
			p.voteFor(message.Block.Statement(kind))
		}
	case *consensus.Votes:
		if certificate := w.pool(message); certificate != nil {
			p.after(w.upTo(2*time.Second), func() { p.sendToSome(&consensus.Certified{Certificate: certificate}) })
		}
	}
}

func (p *process) voteFor(statement chain.Statement) {
	if !p.votedFor[statement] {
		p.votedFor[statement] = true
		ballot := consensus.Ballot{Signer: p.index, Signature: p.sign(statement)}
		p.sendToSome(&consensus.Votes{Statement: statement, Ballots: []consensus.Ballot{ballot}})
	}
}

func (p *process) sign(statement chain.Statement) bls.Signature {
	return p.signer.Sign(p.world.network.Message(statement))
}

func (p *process) sendToSome(message consensus.Message) {
	everyone := p.world.shuffled()
	p.send(consensus.Envelope{To: everyone[:1+p.world.random.IntN(len(everyone))], Message: message})
}

// pool adds votes to the coalition's, and returns a certificate as soon as they
// make a quorum with its own.
func (w *world) pool(votes *consensus.Votes) *chain.Certificate {
	c, statement := w.coalition, votes.Statement
	if c.certified[statement] || !w.network.Votable(statement) {
		return nil
	}
	if c.ballots[statement] == nil {
		c.ballots[statement] = map[stake.Index]bls.Signature{}
	}
	ballots, electorate := c.ballots[statement], w.network.Electorate(statement)
	for _, ballot := range votes.Ballots {
		if !c.members.Has(ballot.Signer) && electorate.Of(ballot.Signer) > 0 {
			ballots[ballot.Signer] = ballot.Signature
		}
	}
	signers := stake.SetOf(slices.Collect(maps.Keys(ballots))...)
	if signers.AddAll(c.members); !electorate.IsQuorum(signers) {
		return nil
	}
	signatures := slices.Collect(maps.Values(ballots))
	for member := range c.members.All() {
		signatures = append(signatures, w.machines[member].signer.Sign(w.network.Message(statement)))
	}
	sum, _ := w.network.Keys.Add(signatures)
	c.certified[statement] = true
	delete(c.ballots, statement)
	return &chain.Certificate{Statement: statement, Signers: signers, Sum: sum}
}

// misbehave sends what a faulty process's core asks for, or something else.
func (p *process) misbehave(envelope consensus.Envelope) {
	w, conduct := p.world, p.conduct
	candidate, _ := envelope.Message.(*consensus.Candidate)
	own := candidate != nil && w.network.Proposer(candidate.Block.Height, candidate.Block.Iteration) == p.index
	switch {
	case own && conduct.mute:
		return
	case own && conduct.blocksSeal:
		p.layAmbush(candidate)
		return
	case conduct.blocksSeal && !p.letsThrough(envelope.Message):
		return
	case own && conduct.equivocates:
		p.sendToSome(p.rival(candidate))
		p.after(w.upTo(time.Second), func() { p.sendToSome(p.rival(candidate)) })
	}
	if conduct.withholds > 0 {
		envelope.To = slices.DeleteFunc(slices.Clone(envelope.To), func(stake.Index) bool { return w.chance(conduct.withholds) })
	}
	if w.chance(conduct.garbles) {
		envelope.Message = w.garble(envelope.Message)
	}
	p.send(envelope)
	if w.chance(conduct.lies) {
		p.sendToSome(p.lie())
	}
}

// rival returns another candidate for the same iteration, fit or unfit.
func (p *process) rival(candidate *consensus.Candidate) *consensus.Candidate {
	w, block := p.world, *candidate.Block
	switch w.random.IntN(8) {
	case 0:
		block.Results.State[0]++
	case 1:
		block.Time += uint64(w.upTo(time.Hour).Milliseconds())
	case 2: // A batch with a wrong signature, for everyone.
		block.Batches = append(slices.Clip(block.Batches), w.plant(1))
	case 3: // One that only a few have.
		block.Batches = append(slices.Clip(block.Batches), w.plant(0.3))
	case 4: // One that nobody has.
		block.Batches = append(slices.Clip(block.Batches), chain.Hash{0xff})
	default:
		block.Time += 1 + w.random.Uint64N(20)
	}
	block.Contents = chain.ContentsHash(block.Batches)
	return &consensus.Candidate{Block: &block, Signature: p.sign(block.Statement(chain.Propose)), Parent: candidate.Parent}
}

// plant gives a batch of the coalition's to a share of the machines. One that
// everybody gets is invalid.
func (w *world) plant(share float64) chain.Hash {
	b := w.newBatch()
	b.planted, b.invalid = true, share == 1
	for _, m := range w.machines {
		if w.chance(share) {
			b.arrives(m, w.now)
		}
	}
	return b.digest()
}

// garble changes one byte of a message, if what results can be decoded.
func (w *world) garble(message consensus.Message) consensus.Message {
	encoded := message.Append(nil)
	encoded[w.random.IntN(len(encoded))] ^= 1 << w.random.IntN(8)
	if garbled, err := consensus.Decode(encoded); err == nil {
		return garbled
	}
	return message
}

// lie returns false advice, a vote for something made up, or an old message.
// None of them shows that its sender is faulty.
func (p *process) lie() consensus.Message {
	w := p.world
	height := p.core.Status().Ratified + w.random.Uint64N(3)
	iteration := w.random.Uint32N(2 * w.network.WaveLength())
	switch overheard := w.coalition.overheard; w.random.IntN(6) {
	case 0:
		return &consensus.Roll{Height: height, Present: w.choose(nil, w.network.Table.Total()/4*3)}
	case 1:
		return &consensus.Outlook{Height: height, Hopeful: iteration}
	case 2:
		return &consensus.CheckIn{Height: height, Iteration: w.random.Uint32N(2)}
	case 3:
		statement := chain.Statement{Kind: pick(w.random, chain.Ratify, chain.Attest, chain.Seal), Height: height, Iteration: iteration}
		return &consensus.Votes{Statement: statement, Ballots: []consensus.Ballot{{Signer: p.index, Signature: p.sign(statement)}}}
	case 4:
		if len(overheard) > 0 {
			return pick(w.random, overheard...)
		}
	}
	return &consensus.Position{Tip: consensus.Place{Height: height, Iteration: iteration}, Returning: w.chance(0.5), Reply: w.chance(0.5)}
}
