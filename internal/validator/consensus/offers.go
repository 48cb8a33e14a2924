package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// maxPerIteration bounds the blocks that are kept for one iteration, since a faulty proposer can sign any number. If
// a block that was not kept gets ratified, it is fetched by its hash.
const maxPerIteration = 2

// An offer is a block of the current height: a candidate, or one that is validated.
type offer struct {
	*chain.Block
	hash chain.Hash
	from stake.Index
	// whole is set unless only its outline is here.
	whole bool
	// arrivedAt is when it came. sentBy is the latest that the true time may have been when the block was
	// first seen here. Every instruction in the block was sent before then.
	arrivedAt, sentBy time.Time

	// chosen is set once it is the block's turn to be voted on: see turns.go. asked is set once the ledger node has
	// been told so.
	chosen, asked bool
	// backedAt is when a candidate was chosen. votedAt is when this validator voted to validate it, or to ratify it.
	backedAt, votedAt time.Time

	// These fields are only for a candidate. proposal is its proposer's signature. fit is set once the ledger node
	// has accepted it, refused once this validator or its ledger node has rejected it, and checked once Check has
	// been signed.
	proposal              chain.Vote
	fit, refused, checked bool
}

func (o *offer) voted() bool { return !o.votedAt.IsZero() }

// offers are sorted by iteration.
type offers []*offer

func (o *offers) insert(added *offer) {
	place := len(*o)
	for place > 0 && added.precedes((*o)[place-1]) {
		place--
	}
	*o = slices.Insert(*o, place, added)
}

// precedes breaks a tie between two tickets, so that all relays back the same one.
func (o *offer) precedes(other *offer) bool {
	if o.Iteration == other.Iteration && o.Ticket != nil && other.Ticket != nil {
		return o.Ticket.Proposer < other.Ticket.Proposer
	}
	return o.Iteration < other.Iteration
}

func (o offers) find(hash chain.Hash) *offer {
	for _, offer := range o {
		if offer.hash == hash {
			return offer
		}
	}
	return nil
}

func (o offers) hasChosen(hash chain.Hash) bool {
	found := o.find(hash)
	return found != nil && found.chosen
}

func (o offers) at(iteration uint32) offers {
	first := 0
	for first < len(o) && o[first].Iteration < iteration {
		first++
	}
	last := first
	for last < len(o) && o[last].Iteration == iteration {
		last++
	}
	return o[first:last]
}

func (o offers) hasRoomFor(iteration uint32, hash chain.Hash) bool {
	return o.find(hash) == nil && len(o.at(iteration)) < maxPerIteration
}
