package adversary

import (
	"bytes"
	"crypto/sha256"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/catchup"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// This file builds and takes apart what goes over the wire.

// A packet is a payload on a channel. On the consensus channel, message is its decoded form, or nil if an accomplice
// has garbled it.
type packet struct {
	channel peer.Channel
	payload []byte
	message overlay.Message
}

func (c *Coalition) decode(channel peer.Channel, payload []byte) packet {
	if channel != peer.Consensus {
		return packet{channel: channel, payload: payload}
	}
	if !bytes.Equal(payload, c.lastDecoded.payload) {
		message, _ := overlay.Decode(payload)
		c.lastDecoded = packet{channel, payload, message}
	}
	return c.lastDecoded
}

// Subject returns a statement about the block or the step that a consensus message concerns, if there is one.
func Subject(message overlay.Message) (about chain.Statement, found bool) {
	switch message := message.(type) {
	case *overlay.Candidate:
		return message.Block.Statement(chain.Propose), true
	case *overlay.Validated:
		return message.Block.Statement(chain.Validate), true
	}
	if certificate := overlay.CertificateIn(message); certificate != nil {
		return certificate.Statement, true
	}
	about, ballots := votesIn(message)
	return about, len(ballots) > 0
}

// votesIn returns no ballots unless the message carries single votes.
func votesIn(message overlay.Message) (chain.Statement, []overlay.Ballot) {
	if votes, is := message.(*overlay.Votes); is {
		return votes.Statement, votes.Ballots
	}
	return chain.Statement{}, nil
}

func carriesVotes(message overlay.Message) bool {
	_, ballots := votesIn(message)
	return len(ballots) > 0
}

// votes returns a message of votes. It has their block's header wherever an honest message would, since a relay would
// otherwise ban the sender.
func (c *Coalition) votes(statement chain.Statement, ballots ...overlay.Ballot) overlay.Message {
	votes := &overlay.Votes{Statement: statement, Ballots: ballots}
	hasNoProposer := chain.IsClosing(statement.Height) || c.network().IsEmergency(statement.Iteration)
	if block := c.blocks[statement.Block]; block != nil && statement.Kind.NeedsLedger() && hasNoProposer {
		votes.Header = &block.Header
	}
	return votes
}

// carriedBy returns the block whose header is in a message, or nil.
func carriedBy(message overlay.Message) *chain.Block {
	switch message := message.(type) {
	case *overlay.Candidate:
		return message.Block
	case *overlay.Votes:
		if message.Header != nil {
			return &chain.Block{Header: *message.Header}
		}
	}
	return validatedIn(message)
}

func (a *Agent) ballot(statement chain.Statement) overlay.Ballot {
	return overlay.Ballot{Signer: a.self, Signature: a.sign(statement)}
}

func (a *Agent) vote(statement chain.Statement) overlay.Message {
	return a.votes(statement, a.ballot(statement))
}

func certified(certificate *chain.Certificate) overlay.Message {
	return &overlay.Certified{Certificate: certificate}
}

// validatedIn returns nil unless the message is a validated block.
func validatedIn(message overlay.Message) *chain.Block {
	switch message := message.(type) {
	case *overlay.Validated:
		return message.Block
	case *overlay.Combined:
		return message.Block
	}
	return nil
}

// validated returns a block's outline with its certificates. A closing block has no check.
func validated(block *chain.Block, validation, check *chain.Certificate) overlay.Message {
	outline := block.Outline()
	outline.Validation, outline.Check = validation, check
	return &overlay.Validated{Block: outline}
}

func asksForBlock(message overlay.Message) bool {
	_, is := message.(*overlay.BlockRequest)
	return is
}

// rollIn returns nil unless the message is a collector's sum of those who are present, or ready.
func rollIn(message overlay.Message) *chain.Certificate {
	if roll, is := message.(*overlay.Roll); is {
		return roll.Votes
	}
	return nil
}

func roll(votes *chain.Certificate) overlay.Message { return &overlay.Roll{Votes: votes} }

func unsignedCandidate(block *chain.Block) *overlay.Candidate {
	return &overlay.Candidate{Candidate: consensus.Candidate{Block: block}}
}

// revise returns the agent's candidate with a change, signed again.
func (a *Agent) revise(candidate *overlay.Candidate, change func(*chain.Block)) *overlay.Candidate {
	block, revised := *candidate.Block, *candidate
	change(&block)
	block.Contents = chain.ContentsHash(block.Batches, block.Nonces...)
	revised.Block, revised.Signature = &block, a.sign(block.Statement(chain.Propose))
	a.learnBlock(&revised)
	return &revised
}

func outlineOf(candidate *overlay.Candidate) *overlay.Candidate {
	outline := *candidate
	outline.Block = candidate.Block.Outline()
	return &outline
}

// greeting asks for all that has happened, as a validator does that has just started. The nonce may be zero.
func greeting(nonce chain.Nonce) overlay.Message { return &overlay.Sync{Returning: true, Nonce: nonce} }

// standingQuestion asks a relay for all that has happened, and for all that it learns next.
func standingQuestion() overlay.Message { return &overlay.Sync{Standing: true} }

// bareNonce asks for nothing but to have a nonce put in a block.
func bareNonce(nonce chain.Nonce) overlay.Message {
	return &overlay.Sync{Progress: consensus.Progress{Tip: forest.Place{Height: math.MaxUint32}}, Nonce: nonce, Reply: true}
}

// falseHint returns a message of a kind that nobody signs, with nonsense in it.
func (c *Coalition) falseHint(place forest.Place, epoch uint32) overlay.Message {
	switch c.random.IntN(3) {
	case 0:
		return &overlay.Nonces{Height: place.Height, Digest: chain.Hash{byte(place.Iteration)}}
	case 1:
		return &overlay.CheckIn{Height: place.Height}
	}
	return &overlay.Sync{
		Progress:  consensus.Progress{Tip: place, Epoch: epoch},
		Returning: c.chance(0.5), Reply: c.chance(0.5), Standing: c.chance(0.5), Leaf: c.chance(0.2), Nonce: chain.Nonce{byte(place.Iteration)},
	}
}

// peek reads a message of the mempool's. For any other it gives the zero value.
func (p packet) peek() mempool.Peek {
	if p.channel != peer.Batch {
		return mempool.Peek{}
	}
	return mempool.PeekAt(p.payload)
}

// batches returns those that the packet carries.
func (p packet) batches() [][]byte { return p.peek().Batches }

func (p packet) isBatch() bool { return len(p.batches()) > 0 }

func (p packet) asksForBatches() bool { return p.peek().IsRequest }

func (p packet) isHistory() bool { return p.channel == peer.CatchUp && catchup.IsAnswer(p.payload) }

// envelopes returns those of the first batch, with their signatures if it has them.
func (p packet) envelopes() (encoded [][]byte) {
	batch, err := mempool.DecodeHinted(p.batches()[0])
	if err != nil {
		return nil
	}
	for _, e := range batch.Envelopes {
		encoded = append(encoded, e.Encode())
	}
	return encoded
}

// batcher returns who made the first batch, or no validator's index if that is garbled.
func (p packet) batcher() stake.Index {
	batch, err := mempool.DecodeHinted(p.batches()[0])
	if err != nil {
		return stake.MaxValidators
	}
	return batch.Batcher
}

func digestOfFirst(p packet) chain.Hash { return sha256.Sum256(mempool.Unsigned(p.batches()[0])) }

func digestOf(push []byte) chain.Hash {
	return digestOfFirst(packet{channel: peer.Batch, payload: push})
}
