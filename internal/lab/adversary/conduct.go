package adversary

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// maxOverheard bounds the messages that a liar keeps for replaying.
const maxOverheard = 256

// A Conduct is a random mixture of misbehaviour, with no plan. The simulator's seeds draw conducts, to try what no
// strategy thought of.
type Conduct struct {
	// Censors proposes empty blocks, and Mute checks in and proposes nothing.
	Censors, Mute bool
	// KeepsSecrets attacks the seal with a secret block (see secret.go). Early shows that block early rather than
	// late.
	KeepsSecrets, Early bool
	// Equivocates keeps no signing rule: it proposes three blocks at once, votes
	// for everything that it hears of, and shows certificates to only a few.
	Equivocates bool
	// Forges spoils signatures, batches and history.
	Forges bool
	// Withholds is the chance that a message is withheld from a recipient, Lies that it is followed by a lie, and
	// Garbles that it is garbled.
	Withholds, Lies, Garbles float64
}

// DrawConduct returns a conduct at random.
func DrawConduct(random *rand.Rand) Conduct {
	chance := func(probability float64) bool { return random.Float64() < probability }
	return Conduct{
		Censors: chance(0.2), Mute: chance(0.1), KeepsSecrets: chance(0.15), Early: chance(0.5), Equivocates: chance(0.6), Forges: chance(0.1),
		Withholds: pick(random, 0, 0, 0.3, 0.9), Lies: pick(random, 0, 0.02, 0.2), Garbles: pick(random, 0, 0, 0.002, 0.1),
	}
}

// Install is the conduct's Tactic.
func (c Conduct) Install(a *Attack) {
	if c.Censors {
		ProposeEmpty(a)
	}
	switch {
	case c.Mute:
		ProposeNothing(a)
	case c.KeepsSecrets:
		a.keepSecrets(c.Early)
	case c.Equivocates:
		proposeRivals(a)
	}
	if c.Equivocates && !c.KeepsSecrets {
		voteForEverything(a)
	}
	if c.Forges {
		forgeSignatures(a)
		forgeHistory(a)
	}
	lie := a.liar()
	a.filters = append(a.filters, func(agent *Agent, _ stake.Index, sent packet) []byte {
		if sent.message != nil && a.chance(c.Lies) {
			agent.tellSome(lie(agent))
		}
		switch {
		case a.chance(c.Withholds):
			return nil
		case sent.message != nil && a.chance(c.Garbles):
			return a.garble(sent.payload)
		}
		return sent.payload
	})
}

// garble changes one bit of a message, if what results can be decoded.
func (c *Coalition) garble(payload []byte) []byte {
	if garbled := c.decode(peer.Consensus, c.alter(payload, 0)); garbled.message != nil {
		return garbled.payload
	}
	return payload
}

// proposeRivals follows each candidate with two others for the same iteration, fit or unfit.
func proposeRivals(a *Attack) {
	hoard, heard := a.hoard(), a.gatherRumours()
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		propose := func() {
			agent.played("proposed two blocks")
			agent.tellSome(agent.revise(candidate, func(block *chain.Block) { agent.spoil(block, hoard, heard) }))
		}
		propose()
		a.after(a.upTo(time.Second), propose)
		return candidate
	})
}

// spoil makes a block differ in one way.
func (a *Agent) spoil(block *chain.Block, hoard *hoard, heard *rumours) {
	relays := a.network().Relays()
	switch way := a.random.IntN(9); {
	case heard.ready != nil && a.chance(0.5):
		a.falsifyTransition(block, heard)
	case way == 0:
		block.Results.State[0]++
	case way == 1:
		block.Time += uint64(a.upTo(time.Hour).Milliseconds())
	case way == 2:
		block.Time -= uint64(a.upTo(10 * time.Second).Milliseconds())
	case way == 3 && !hoard.isEmpty(): // Everyone gets a batch with a wrong signature.
		block.Batches = append(slices.Clip(block.Batches), a.plant(relays, a.spoilSignature(hoard.oldest())))
	case way == 4 && !hoard.isEmpty(): // Only a few get a sound one.
		few := slices.DeleteFunc(slices.Clone(relays), func(stake.Index) bool { return a.chance(0.7) })
		block.Batches = append(slices.Clip(block.Batches), a.plant(few, hoard.oldest()))
	case way == 5:
		addMissingBatch(block)
	default:
		block.Time += 1 + a.random.Uint64N(20)
	}
}

// voteForEverything signs for every block that it hears of, and for false results. It shows certificates late, and to only some.
func voteForEverything(a *Attack) {
	voted := map[chain.Statement]bool{}
	voteFor := func(agent *Agent, about chain.Statement, kinds ...chain.Kind) {
		for _, kind := range kinds {
			if statement := about.As(kind); !voted[statement] {
				voted[statement] = true
				agent.tellSome(agent.vote(statement))
			}
		}
	}
	a.onPackets(func(agent *Agent, _ stake.Index, arrived packet) {
		switch about, found := blockIn(arrived.message); {
		case !found || carriesVotes(arrived.message):
		case about.Kind == chain.Propose:
			voteFor(agent, about, chain.Validate, chain.Check)
		case about.Kind != chain.Ready:
			voteFor(agent, about, chain.Ratify, chain.Attest, chain.Seal)
		}
	})
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if collected := a.collect(statement, ballots); collected != nil {
			a.after(a.upTo(2*time.Second), func() { agent.tellSome(collected) })
		}
	})
	// No validator can tell a closing block or an emergency block with wrong results from the right one.
	a.inspects = func(agent *Agent, block *chain.Block) {
		wrong := block.Outline()
		wrong.Results.State[0]++
		about := wrong.Statement(chain.Ratify)
		if block.Validation == nil || block.Validation.Kind == chain.Validate || voted[about] {
			return
		}
		if a.blocks[about.Block] = wrong; chain.IsClosing(block.Height) {
			voteFor(agent, about, chain.Execute, chain.Ratify)
			return
		}
		agent.tellSome(validated(wrong, block.Validation, a.addUp(about.As(chain.Check), nil)))
		voteFor(agent, about, chain.Check, chain.Ratify)
	}
}

// liar returns a function that makes up a message: false advice, a vote for no block, or a repeat of an old message.
// None of them shows that its sender is faulty.
func (a *Attack) liar() func(*Agent) overlay.Message {
	heard := a.gatherRumours()
	var overheard []overlay.Message
	// Up to honestThrough they may have voted before the attack began.
	voted, honestThrough := consistentVotes{}, uint64(0)
	a.onPackets(func(_ *Agent, _ stake.Index, arrived packet) {
		if arrived.message != nil {
			overheard = append(overheard[max(0, len(overheard)-maxOverheard):], arrived.message)
		}
	})
	return func(agent *Agent) overlay.Message {
		tip := cmp.Or(a.tip, new(chain.Certificate))
		if honestThrough == 0 && a.tip != nil {
			honestThrough = tip.Height + 2
		}
		height, iteration := tip.Height+a.random.Uint64N(3), pick(a.random, 0, 1, a.random.Uint32N(2*chain.WaveLength))
		switch way := a.random.IntN(6); {
		case heard.change != nil && a.chance(0.3):
			return a.lieAboutChange(heard.change, height)
		case way == 0:
			return roll(a.addUp(chain.RequestFor(tip.Electorate, height, a.network().EmergencyIteration(0)), nil))
		case way == 1:
			kind := pick(a.random, chain.Ratify, chain.Attest, chain.Seal)
			if madeUp := (chain.Statement{Kind: kind, Electorate: tip.Electorate, Height: height, Iteration: iteration}); height > honestThrough && voted.admit(agent.self, madeUp) {
				return agent.vote(madeUp)
			}
		case way == 2 && len(overheard) > 0:
			if message := pick(a.random, overheard...); voted.admitOwn(agent.self, message) {
				return message
			}
		}
		return a.falseHint(forest.Place{Height: height, Iteration: iteration}, a.random.Uint32N(tip.Electorate.Epoch()+2))
	}
}
