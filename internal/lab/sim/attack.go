package sim

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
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
	// adversary, if not nil, directs it.
	adversary *adversary
}

// coalition is what the faulty know: they share their keys and all that they hear.
type coalition struct {
	members   stake.Set
	pools     map[chain.Statement]*pool
	overheard []overlay.Message
	ambushes  []*ambush
}

func (w *world) corrupt(m *machine, conduct conduct) {
	if w.coalition == nil {
		w.coalition = &coalition{pools: map[chain.Statement]*pool{}}
	}
	m.conduct = &conduct
	w.coalition.members.Add(m.index)
	w.judge.faulty.Add(m.index)
}

// overhear sees each message that a faulty process receives, and returns what its core gets.
func (p *process) overhear(from stake.Index, message overlay.Message) overlay.Message {
	c := p.world.coalition
	c.overheard = append(c.overheard[max(0, len(c.overheard)-maxOverheard):], message)
	switch {
	case p.conduct.adversary.active():
		return p.conduct.adversary.hear(p, from, message)
	case p.conduct.blocksSeal:
		p.lieInWait(message)
	case p.conduct.equivocates:
		p.voteForEverything(message)
	}
	return message
}

func (p *process) voteForEverything(message overlay.Message) {
	w := p.world
	switch message := message.(type) {
	case *overlay.Candidate:
		p.voteFor(message.Block.Statement(chain.Validate))
	case *overlay.Validated:
		for _, kind := range []chain.Kind{chain.Ratify, chain.Attest, chain.Seal} {
			p.voteFor(message.Block.Statement(kind))
		}
		p.falsifyResults(message.Block)
	case *overlay.Votes:
		if certificate := w.pool(message); certificate != nil {
			p.after(w.upTo(2*time.Second), func() { p.sendToSome(&overlay.Certified{Certificate: certificate}) })
		}
	}
}

// falsifyResults offers a closing block or an emergency block with wrong results, which
// a leaf can't tell from the right ones, and signs for it.
func (p *process) falsifyResults(block *chain.Block) {
	wrong := *block
	if block.Validation == nil || block.Validation.Kind != chain.Request {
		wrong = chain.Block{Header: block.Closing(p.world.resultsOf(block.Hash()))}
	}
	if wrong.Results != p.world.resultsOf(wrong.Parent) {
		return
	}
	wrong.Results.State[0]++
	if wrong.Validation != nil {
		p.sendToSome(&overlay.Validated{Block: &wrong})
	} else if chain.IsClosing(wrong.Height) {
		p.voteFor(wrong.Statement(chain.Execute))
	}
	p.voteFor(wrong.Statement(chain.Ratify))
}

func (p *process) voteFor(statement chain.Statement) {
	if !p.votedFor[statement] {
		p.votedFor[statement] = true
		ballot := overlay.Ballot{Signer: p.index, Signature: p.sign(statement)}
		p.sendToSome(&overlay.Votes{Statement: statement, Ballots: []overlay.Ballot{ballot}})
	}
}

func (p *process) sign(statement chain.Statement) bls.Signature {
	return p.world.signAs(p.index, statement)
}

// signAs signs nonsense if the validator has no key in the statement's electorate.
func (w *world) signAs(validator stake.Index, statement chain.Statement) (signature bls.Signature) {
	if network, err := w.network.For(statement.Electorate); err == nil {
		if signer, has := network.Signer(validator, w.keys); has {
			return signer.Sign(network.Message(statement))
		}
	}
	return signature
}

func (p *process) sendToSome(message overlay.Message) {
	everyone := p.world.shuffled()
	p.send(overlay.Envelope{To: everyone[:1+p.world.random.IntN(len(everyone))], Message: message})
}

// A pool is the votes for one statement that the coalition has overheard, and its own stake.
type pool struct {
	signers    stake.Set
	signatures []bls.Signature
	weight     stake.Weight
	certified  bool
}

// pool adds votes to the coalition's, and returns a certificate as soon as they
// make a quorum with its own.
func (w *world) pool(votes *overlay.Votes) *chain.Certificate {
	c, statement := w.coalition, votes.Statement
	held := c.pools[statement]
	if held != nil && held.certified || !w.network.Votable(statement) {
		return nil
	}
	scale := w.network.Scale(statement)
	if held == nil {
		held = &pool{signers: slices.Clone(c.members), weight: stake.Weigh(scale, c.members)}
		c.pools[statement] = held
	}
	for _, ballot := range votes.Ballots {
		if !held.signers.Has(ballot.Signer) && scale.WeightOf(ballot.Signer) != (stake.Weight{}) {
			held.signers.Add(ballot.Signer)
			held.signatures, held.weight = append(held.signatures, ballot.Signature), held.weight.Plus(scale.WeightOf(ballot.Signer))
		}
	}
	if !held.weight.Reaches(w.network.Threshold(statement)) {
		return nil
	}
	for member := range c.members.All() {
		held.signatures = append(held.signatures, w.signAs(member, statement))
	}
	sum, _ := w.network.Keys.Add(held.signatures)
	held.signatures, held.certified = nil, true
	return &chain.Certificate{Statement: statement, Signers: held.signers, Sum: sum}
}

// misbehave sends what a faulty process's core asks for, or something else.
func (p *process) misbehave(envelope overlay.Envelope) {
	w, conduct := p.world, p.conduct
	candidate, _ := envelope.Message.(*overlay.Candidate)
	own := candidate != nil && w.network.ProposerOf(candidate.Block) == p.index
	switch {
	case own && conduct.mute, conduct.adversary.active() && !conduct.adversary.lets(p, envelope):
		return
	case own && conduct.blocksSeal && w.network.IsRelay(envelope.To[0]):
		p.layAmbush(candidate)
		return
	case conduct.blocksSeal && (own || !p.letsThrough(envelope.Message)):
		return
	case own && conduct.equivocates && w.network.IsRelay(envelope.To[0]):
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
func (p *process) rival(candidate *overlay.Candidate) *overlay.Candidate {
	w := p.world
	return p.revise(candidate, func(block *chain.Block) {
		if w.changing && w.chance(0.5) {
			p.falsifyTransition(block)
			return
		}
		switch w.random.IntN(8) {
		case 0:
			block.Results.State[0]++
		case 1:
			block.Time += uint64(w.upTo(time.Hour).Milliseconds())
		case 2: // A batch with a wrong signature, for everyone.
			block.Batches = append(slices.Clip(block.Batches), w.plant(1))
		case 3: // One that only a few have.
			block.Batches = append(slices.Clip(block.Batches), w.plant(0.3))
		case 4:
			addMissingBatch(block)
		default:
			block.Time += 1 + w.random.Uint64N(20)
		}
	})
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
func (w *world) garble(message overlay.Message) overlay.Message {
	encoded := message.Append(nil)
	encoded[w.random.IntN(len(encoded))] ^= 1 << w.random.IntN(8)
	if garbled, err := overlay.Decode(encoded); err == nil {
		return garbled
	}
	return message
}

// lie returns false advice, a vote for something made up, or an old message.
// None of them shows that its sender is faulty.
func (p *process) lie() overlay.Message {
	w := p.world
	height := p.router.Status().Ratified + w.random.Uint64N(3)
	iteration := pick(w.random, 0, 1, w.random.Uint32N(2*chain.WaveLength))
	electorate := p.router.Status().Electorate
	if w.changing && w.chance(0.3) {
		return p.lieAboutChange(height)
	}
	switch overheard := w.coalition.overheard; w.random.IntN(6) {
	case 0:
		statement := chain.RequestFor(electorate, height, w.network.EmergencyIteration(0))
		sum, _ := w.network.Keys.Add([]bls.Signature{p.sign(statement)})
		return &overlay.Roll{Votes: &chain.Certificate{Statement: statement, Signers: stake.SetOf(p.index), Sum: sum}}
	case 1:
		return &overlay.Nonces{Height: height, Digest: chain.Hash{byte(iteration)}}
	case 2:
		return &overlay.CheckIn{Height: height}
	case 3:
		statement := chain.Statement{Kind: pick(w.random, chain.Ratify, chain.Attest, chain.Seal), Electorate: electorate, Height: height, Iteration: iteration}
		return &overlay.Votes{Statement: statement, Ballots: []overlay.Ballot{{Signer: p.index, Signature: p.sign(statement)}}}
	case 4:
		if len(overheard) > 0 {
			return pick(w.random, overheard...)
		}
	}
	progress := consensus.Progress{Tip: consensus.Place{Height: height, Iteration: iteration}}
	return &overlay.Sync{Progress: progress, Returning: w.chance(0.5), Reply: w.chance(0.5), Nonce: chain.Nonce{byte(iteration)}}
}
