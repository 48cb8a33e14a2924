package adversary

import (
	"bytes"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// A Validator is all that an agent needs of the validator whose messages it intercepts.
type Validator interface {
	// Send sends a message without passing it through the agent. It must not block, nor call the coalition.
	Send(channel peer.Channel, payload []byte, to ...stake.Index)
	// Sign uses the validator's key in an electorate. If it has no key there, it may return anything.
	Sign(electorate *chain.Network, message []byte) bls.Signature
	// Played is told of each trick, so that a test can show that the attack took place.
	Played(trick string)
}

// An Agent stands between one validator's engine and its peers. It lets everything through until it is in an attack.
type Agent struct {
	*Coalition
	self      stake.Index
	validator Validator
	attack    *Attack
	// slotsUsed counts the batches that it has made up.
	slotsUsed int
}

// NewAgent returns an agent for a validator.
func (c *Coalition) NewAgent(self stake.Index, validator Validator) *Agent {
	return &Agent{Coalition: c, self: self, validator: validator}
}

// during calls do under the coalition's lock, if the agent is in an attack.
func (a *Agent) during(do func(*Attack)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.attack != nil {
		do(a.attack)
	}
}

// Outgoing returns what is to go out in place of a message of the engine's, or nil. It implements peer.Tap.
func (a *Agent) Outgoing(to stake.Index, channel peer.Channel, payload []byte) []byte {
	a.during(func(attack *Attack) {
		a.learnBlock(a.decode(channel, payload).message)
		for _, filter := range attack.filters {
			if payload != nil {
				payload = filter(a, to, a.decode(channel, payload))
			}
		}
	})
	return payload
}

// Incoming reports whether a message that has arrived is to reach the engine. It implements peer.Tap.
func (a *Agent) Incoming(from stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	keep = true
	a.during(func(attack *Attack) {
		arrived := a.decode(channel, bytes.Clone(payload)) // The engine will own the original.
		a.learn(a, from, arrived.message)
		for _, listener := range attack.listeners {
			keep = listener(a, from, arrived) && keep
		}
	})
	return keep
}

// DropsSubmissions reports whether a desk's instructions are to go no further.
func (a *Agent) DropsSubmissions() (drops bool) {
	a.during(func(attack *Attack) {
		if drops = attack.dropsSubmissions; drops {
			a.played("dropped a submission")
		}
	})
	return drops
}

// Receipt returns what a desk is to get in place of a receipt or a proof.
func (a *Agent) Receipt(proof []byte) []byte {
	a.during(func(attack *Attack) {
		if attack.forgesReceipts && len(proof) > 0 {
			a.played("forged a receipt")
			proof = a.alter(proof, 0)
		}
	})
	return proof
}

func (a *Agent) played(trick string) { a.validator.Played(trick) }

func (a *Agent) isRelay() bool { return a.network().IsRelay(a.self) }

// sign signs a statement with the validator's key. It returns nonsense if the coalition doesn't know the statement's
// electorate.
func (a *Agent) sign(statement chain.Statement) bls.Signature {
	electorate, err := a.network().For(statement.Electorate)
	if err != nil {
		return bls.Signature{}
	}
	return a.validator.Sign(electorate, electorate.Message(statement))
}

// wrongSignature returns a signature of the wrong message. It is a real point of the curve, so a victim needs a
// pairing to find that it is wrong.
func (a *Agent) wrongSignature() bls.Signature {
	return a.validator.Sign(a.network(), []byte("nothing"))
}

// tell sends a message of the agent's own, which no filter sees.
func (a *Agent) tell(message overlay.Message, to ...stake.Index) {
	a.validator.Send(peer.Consensus, message.Append(nil), to...)
}

func (a *Agent) tellRelays(message overlay.Message) { a.tell(message, a.network().Relays()...) }

// tellSome sends a message to validators picked at random: at least one, and perhaps all.
func (a *Agent) tellSome(message overlay.Message) {
	everyone := a.network().Table.Largest()
	a.random.Shuffle(len(everyone), func(i, j int) { everyone[i], everyone[j] = everyone[j], everyone[i] })
	a.tell(message, everyone[:1+a.random.IntN(len(everyone))]...)
}

// proposed reports whether a block is the agent's own.
func (a *Agent) proposed(block *chain.Block) bool {
	proposer, known := a.proposerOf(block)
	return known && proposer == a.self
}

func (c *Coalition) proposerOf(block *chain.Block) (proposer stake.Index, known bool) {
	electorate, err := c.network().For(block.Electorate)
	if err != nil || chain.IsClosing(block.Height) || electorate.IsEmergency(block.Iteration) {
		return 0, false
	}
	return electorate.ProposerOf(block), true
}
