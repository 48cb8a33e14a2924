package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Ticket gives a relay the right to propose in an iteration of emergency mode.
//
// With a public schedule, an attacker could cut off each height's few proposers in turn, or a few members of each
// committee, and no block of transfers would ever be made. So emergency mode is a secret lottery. A ticket is the
// relay's signature of the height and the wave. Nobody else can foresee it, and the relay can't choose it, since a key
// has only one BLS signature for a message.
type Ticket struct {
	Proposer  stake.Index
	Signature bls.Signature
}

// TicketMessage returns the bytes that a ticket signs.
func (n *Network) TicketMessage(height uint64, wave uint32) []byte {
	out := append([]byte("tidewater/ticket"), n.ID[:]...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(out, height), wave)
}

// TicketIteration returns the iteration that a ticket wins, without checking its signature.
//
// The signature's hash picks a point below the relays' total stake. The ticket wins if that point is below
// the mean number of winners times its holder's stake, and the nearer the point is to zero, the lower the ticket's iteration.
// So every unit of stake has the same chance of being first.
func (n *Network) TicketIteration(ticket *Ticket, wave uint32) (iteration uint32, won bool) {
	if !n.proposerSet.Has(ticket.Proposer) {
		return 0, false
	}
	first := n.Parameters.SequentialIterations
	places := uint64(WaveLength - 1 - first)
	digest := sha256.Sum256(ticket.Signature[:])
	place := product(binary.BigEndian.Uint64(digest[:]), n.relayStake, places)
	place.Div(place.Rsh(place, 64), product(n.winners(), n.Table.Of(ticket.Proposer)))
	if !place.IsUint64() || place.Uint64() >= places {
		return 0, false
	}
	return wave*WaveLength + first + uint32(place.Uint64()), true
}

// leastWinners leaves one wave in 270 with no proposer while 30% of stake is away. With one winner that is every other wave.
const leastWinners = 8

// winners is how many relays win a ticket in a wave, on average.
func (n *Network) winners() uint64 {
	if rule.EveryWaveHasTickets.HoldsIn(n.Version) {
		return max(uint64(n.Parameters.ParallelIterations), leastWinners)
	}
	return uint64(n.Parameters.ParallelIterations)
}

// TicketRank returns how late an iteration is among those of its wave that tickets can win: 0 for the first, and nearly
// 1 for the last.
func (n *Network) TicketRank(iteration uint32) float64 {
	first := n.Parameters.SequentialIterations
	return float64(iteration%WaveLength-first) / float64(WaveLength-1-first)
}

func product(factors ...uint64) *big.Int {
	result := big.NewInt(1)
	for _, factor := range factors {
		result.Mul(result, new(big.Int).SetUint64(factor))
	}
	return result
}

// ProposerOf returns the proposer of a block that has one: the holder of its ticket, or else the relay that is drawn
// for its iteration, or that one's deputy. It doesn't check the ticket: VerifyTicket does. If the block has no ticket and its electorate is
// unknown, the answer is an index that no validator has.
func (n *Network) ProposerOf(block *Block) stake.Index {
	if block.Ticket != nil {
		return block.Ticket.Proposer
	}
	n, err := n.For(block.Electorate)
	if err != nil {
		return stake.MaxValidators
	}
	return n.Proposer(block.Height, block.Iteration+uint32(block.Deputy))
}

// With 30% of stake away, a first proposer and its deputies are all among it at one height in 400.
const deputies = 4

// FirstProposers returns the relays that may propose a height's iteration 0: its proposer, and then that one's deputies.
//
// While 30% of stake is away, three heights in ten would otherwise go to the tickets, which takes a fifth of a second more.
// That is worth saving only if blocks are short. Deputies share one iteration, so at most one of their blocks is ratified,
// and all of them together can do no more harm than a first proposer that equivocates.
func (n *Network) FirstProposers(height uint64) []stake.Index {
	proposers := []stake.Index{n.Proposer(height, 0)}
	if n.hasDeputies() {
		for deputy := range uint32(deputies) {
			proposers = append(proposers, n.Proposer(height, 1+deputy))
		}
	}
	return proposers
}

func (n *Network) hasDeputies() bool {
	return n.IsPaced() && n.Parameters.SequentialIterations == 1 && n.Parameters.RollCall
}

// VerifyTicket reports whether a proposed block has the ticket that its iteration needs.
func (n *Network) VerifyTicket(block *Block) bool {
	own, err := n.For(block.Electorate)
	if err != nil {
		return false
	}
	ticket, wave := block.Ticket, own.Wave(block.Iteration)
	if ticket == nil {
		return own.IsSequential(block.Iteration) && (block.Deputy == 0 || own.hasDeputies())
	}
	iteration, won := own.TicketIteration(ticket, wave)
	return won && iteration == block.Iteration && n.verifySignature(own, ticket.Proposer, own.TicketMessage(block.Height, wave), ticket.Signature)
}

// appendTurn appends the proposer's right to propose: 0 for none, 1 and a ticket, or one more than a deputy's number.
func (b *Block) appendTurn(out []byte) []byte {
	switch {
	case b.Ticket != nil:
		return append(binary.BigEndian.AppendUint32(append(out, 1), uint32(b.Ticket.Proposer)), b.Ticket.Signature[:]...)
	case b.Deputy > 0:
		return append(out, 1+b.Deputy)
	}
	return append(out, 0)
}

func (b *Block) readTurn(r *wire.Reader) {
	switch kind := r.Byte(); {
	case kind == 1:
		b.Ticket = &Ticket{Proposer: stake.Index(r.Uint32())}
		r.Fill(b.Ticket.Signature[:])
	case kind > 1+deputies:
		r.Fail("no such deputy")
	case kind > 1:
		b.Deputy = kind - 1
	}
}
