package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// maxPerIteration bounds what an equivocating proposer can make us keep. A
// block that gets ratified all the same is fetched by its hash.
const maxPerIteration = 2

// An offer is a block of the current height: a candidate, or one that is validated.
type offer struct {
	*chain.Block
	hash chain.Hash
	from stake.Index
	// whole is set unless only its outline is here.
	whole bool
	// arrivedAt is when the block was first seen here, so all that it names is older.
	arrivedAt time.Time

	// chosen is set once it has had its turn to be voted on, and asked once the ledger node has been told so.
	chosen, asked bool
	// votedAt is when this validator voted to validate it, or to ratify it.
	votedAt time.Time

	// These are a candidate's. It is fit or refused once that is known, and checked once Check has been signed.
	proposal              chain.Vote
	fit, refused, checked bool
}

func (o *offer) voted() bool { return !o.votedAt.IsZero() }

// offers are sorted by iteration.
type offers []*offer

func (o *offers) insert(added *offer) {
	place := len(*o)
	for place > 0 && (*o)[place-1].Iteration > added.Iteration {
		place--
	}
	*o = slices.Insert(*o, place, added)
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
