// Package adversary has every way in which we make validators lie, for both the simulator and the bench.
// Only tidelab includes it.
//
// A lying validator runs the ordinary engine, and so always follows the chain. An Agent with its key stands
// between that engine and its peers (agent.go). It drops, alters and adds messages, answers falsely about
// blocks' contents (host.go), and is bound by no signing rule. It never looks inside the engine, so a change to
// consensus reaches this package only through the messages, which messages.go builds and takes apart.
//
// An Attack (attack.go) is some agents and their Tactics. The tactics are in:
//
//	routing, shadow           dropping, delaying and steering votes and certificates
//	proposals, batches        what to do with a turn to propose
//	availability, tallies     blocks whose contents few have; the bound and the budget for votes
//	starvation                slow fetches, and transfers that no block owes a place
//	requests                  ending a wave that has not failed
//	secret, rivals            two blocks at one height, within the signing rules
//	equivocate, ambush        two blocks at one height, against them
//	exhaustion, flood, lies   keeping honest relays busy, and wrong signatures
//	forge                     false blocks, for more than a third of stake
//	usurp                     changes of the table
//	conduct                   a random mixture, for the simulator's seeds
//
// In the simulator one Coalition holds all the attackers, so what one hears all know at once. On the bench each
// process has a coalition of one (package live), which knows its accomplices only by what they send.
package adversary

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// keptHeights is how far below its tip a coalition remembers votes and blocks.
const keptHeights = 32

// A World is where a coalition acts.
type World interface {
	Now() time.Time
	// After calls do later, and never from within a call of the coalition's.
	After(wait time.Duration, do func())
	// Network returns the latest table that is known.
	Network() *chain.Network
}

// A Coalition is what attackers know together, and the keys that they share. It is safe for concurrent use:
// its lock is held from each exported method and timer down, so that no tactic has to think of it.
type Coalition struct {
	mutex  sync.Mutex
	world  World
	random *rand.Rand
	// keyholders has one agent for each validator that has attacked.
	keyholders []*Agent

	// tip is the highest certificate of a ratified block that the coalition has heard of, or nil.
	tip *chain.Certificate
	// blocks has every block, candidate and header that it has heard of or made up.
	blocks map[chain.Hash]*chain.Block
	pools  map[chain.Statement]*pool
	// uplinkOf has, for each leaf that uses any of the coalition's relays, the last of those relays that the leaf
	// spoke to.
	uplinkOf map[stake.Index]*Agent
	secrets  []*secret
	// lastDecoded spares decoding a broadcast again for each recipient.
	lastDecoded packet
}

// NewCoalition returns a coalition whose choices depend only on the seed and on what it hears.
func NewCoalition(world World, seed uint64) *Coalition {
	return &Coalition{
		world: world, random: rand.New(rand.NewPCG(seed, 3)),
		blocks: map[chain.Hash]*chain.Block{}, pools: map[chain.Statement]*pool{}, uplinkOf: map[stake.Index]*Agent{},
	}
}

func (c *Coalition) network() *chain.Network { return c.world.Network() }

func (c *Coalition) timeout() time.Duration {
	return c.network().Parameters.IterationTimeout.Duration()
}

// learn takes what any tactic may need from a message that has arrived.
func (c *Coalition) learn(agent *Agent, from stake.Index, message overlay.Message) {
	if message != nil && c.network().IsRelay(agent.self) && !c.network().IsRelay(from) {
		c.uplinkOf[from] = agent
	}
	c.learnBlock(message)
	certificate := overlay.CertificateIn(message)
	if certificate == nil || !certificate.Kind.ShowsRatified() || c.tip != nil && certificate.Height <= c.tip.Height {
		return
	}
	if c.network().VerifyCertificate(certificate) != nil {
		return // An accomplice has forged it.
	}
	c.tip = certificate
	maps.DeleteFunc(c.blocks, func(_ chain.Hash, block *chain.Block) bool { return block.Height+keptHeights < c.tip.Height })
	maps.DeleteFunc(c.pools, func(about chain.Statement, _ *pool) bool { return about.Height+keptHeights < c.tip.Height })
}

// learnBlock keeps the block that a message carries, if it is new.
func (c *Coalition) learnBlock(message overlay.Message) {
	if block := carriedBy(message); block != nil && c.blocks[block.Hash()] == nil {
		c.blocks[block.Hash()] = block
	}
}

// A pool is the votes for one statement that the coalition has overheard. Its signers and weight include the
// coalition's own.
type pool struct {
	signers     stake.Set
	signatures  []bls.Signature
	weight      stake.Weight
	certificate *chain.Certificate
}

// pool adds overheard votes to a statement's pool. It returns a certificate once, as soon as they make a quorum with
// the coalition's own votes, and otherwise nil.
func (c *Coalition) pool(statement chain.Statement, ballots []overlay.Ballot) *chain.Certificate {
	network, held := c.network(), c.pools[statement]
	if held != nil && held.certificate != nil || !network.Votable(statement) {
		return nil
	}
	scale := network.Scale(statement)
	if held == nil {
		held = &pool{signers: c.ownSigners(statement)}
		held.weight, c.pools[statement] = stake.Weigh(scale, held.signers), held
	}
	for _, ballot := range ballots {
		if weight := scale.WeightOf(ballot.Signer); !held.signers.Has(ballot.Signer) && weight != (stake.Weight{}) {
			held.signers.Add(ballot.Signer)
			held.signatures, held.weight = append(held.signatures, ballot.Signature), held.weight.Plus(weight)
		}
	}
	if !held.weight.Reaches(network.Threshold(statement)) {
		return nil
	}
	held.certificate = c.addUp(statement, held.signatures)
	held.certificate.Signers, held.signatures = held.signers, nil
	return held.certificate
}

// collect pools votes, and returns what a collector would send out once they complete something: a
// certificate, or a block that now has all that it needs to be ratified. Otherwise it returns nil.
func (c *Coalition) collect(statement chain.Statement, ballots []overlay.Ballot) overlay.Message {
	certificate, block := c.pool(statement, ballots), c.blocks[statement.Block]
	switch {
	case certificate == nil:
		return nil
	case statement.Kind != chain.Validate && !statement.Kind.NeedsLedger():
		return certified(certificate)
	case block == nil:
		return nil
	case statement.Kind == chain.Execute:
		return validated(block, certificate, nil)
	}
	validation, check := c.certificateOf(c.network().ValidationFor(&block.Header)), c.certificateOf(statement.As(chain.Check))
	if validation == nil || check == nil {
		return nil
	}
	return validated(block, validation, check)
}

// certificateOf returns nil unless the votes that were pooled and the coalition's own are enough.
func (c *Coalition) certificateOf(statement chain.Statement) *chain.Certificate {
	if c.pool(statement, nil); c.pools[statement] == nil {
		return nil
	}
	return c.pools[statement].certificate
}

// ownSigners returns the keyholders whose votes for a statement weigh anything.
func (c *Coalition) ownSigners(statement chain.Statement) (signers stake.Set) {
	scale := c.network().Scale(statement)
	for _, agent := range c.keyholders {
		if scale.WeightOf(agent.self) != (stake.Weight{}) {
			signers.Add(agent.self)
		}
	}
	return signers
}

// addUp signs a statement with all the coalition's keys, and adds those signatures to others. The certificate lists
// only the coalition's signers, so the caller must add any others.
func (c *Coalition) addUp(statement chain.Statement, others []bls.Signature) *chain.Certificate {
	signers := c.ownSigners(statement)
	for _, agent := range c.keyholders {
		if signers.Has(agent.self) {
			others = append(others, agent.sign(statement))
		}
	}
	sum, _ := c.network().Keys.Add(others)
	return &chain.Certificate{Statement: statement, Signers: signers, Sum: sum}
}

func (c *Coalition) chance(probability float64) bool {
	return probability > 0 && c.random.Float64() < probability
}

// upTo draws a length of time that is at most the limit.
func (c *Coalition) upTo(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

func pick[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }
