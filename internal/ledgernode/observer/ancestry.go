package observer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// An old block's seal may be by keys that have since been replaced, which an attacker may have gathered. So a block of a
// retired table counts only if it is an ancestor of the latest handover's block, which the present table has sealed. The
// observer first follows the parents' hashes down from there. That takes nobody's word, so one archive is enough.

// pageHeights is how many headers are fetched at once.
const pageHeights = 256

var errUnvouched = errors.New("it has not sent the headers that vouch for an old block")

// ancestors are the latest handover's header and some of its ancestors', highest first. On the way down only one of each
// page is kept, since the chain may be years long, and so each page is fetched again on the way up.
type ancestors []chain.Header

// checkAncestry checks that a new block is of the true chain, and so is every later header in its proof, since desks are
// told of those too. If the relay is slow, it gives up, and the next relay goes on from there.
func (o *Observer) checkAncestry(ctx context.Context, source *relay, block *wholeBlock) error {
	proof := block.Finality
	if !o.history.First().HasRetired(proof.Seal.Electorate) {
		return nil
	}
	o.applying.Lock()
	defer o.applying.Unlock()
	if block.Height <= o.replica.Final().Height {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ancestryTime)
	defer cancel()
	o.ancestors.span(block.Height, o.latestHandover().Headers[0])
	// The proof of a block that a restart has kept may run on into blocks that it gave up.
	kept := slices.DeleteFunc(slices.Clone(proof.Headers), func(h chain.Header) bool { return !o.history.First().Keeps(&h) })
	last := kept[len(kept)-1]
	switch genuine, err := o.ancestors.at(ctx, source.api, last.Height); {
	case err != nil:
		return fmt.Errorf("%w: %w", errUnvouched, err)
	case genuine != last:
		return errForged
	}
	return nil
}

// explainAncestry says why a relay's block has failed checkAncestry. The relay need not be lying: it may be on another chain.
// The two may have parted only above that block, so the relay's block at the height of the handover is compared too.
func (o *Observer) explainAncestry(ctx context.Context, source *relay, block *wholeBlock, refusal error) error {
	if errors.Is(refusal, context.DeadlineExceeded) { // It is only slow, or the way down is long.
		return refusal
	}
	asking, cancel := context.WithTimeout(ctx, ancestryTime)
	defer cancel()
	others := []chain.Lineage{block.Lineage()}
	_ = listProofs(asking, source.api, o.latestHandover().Seal.Height, 1, func(proof *chain.Finality) { // Its chain may be shorter.
		others = append(others, chain.Lineage{Seal: proof.Seal, Headers: proof.Headers})
	})
	if err := o.findFork(ctx, source.api, others...); err != nil {
		return err // heedFork surveys the relays before it believes a fork.
	}
	return refusal
}

// span forgets the headers below a height, and makes sure that a handover's is the highest.
func (a *ancestors) span(from uint64, handover chain.Header) {
	*a = (*a)[:a.below(from)]
	if len(*a) == 0 || (*a)[0] != handover {
		*a = slices.Insert(*a, 0, handover)
	}
}

// below returns the place of the first header that is below a height.
func (a ancestors) below(height uint64) int {
	return sort.Search(len(a), func(i int) bool { return a[i].Height < height })
}

// at returns the header of a height, and fetches what that takes from an address.
func (a *ancestors) at(ctx context.Context, address string, height uint64) (chain.Header, error) {
	for place := a.below(height); place > 0; place = a.below(height) {
		child := (*a)[place-1]
		if child.Height == height {
			return child, nil
		}
		page, err := fetchAncestors(ctx, address, child, min(child.Height-height, pageHeights))
		if err != nil {
			return chain.Header{}, err
		}
		if child.Height-height > pageHeights {
			page = page[pageHeights-1:]
		}
		*a = slices.Insert(*a, place, page...)
	}
	return chain.Header{}, errForged // No retired table has sealed anything above the latest handover.
}

// fetchAncestors returns so many of a header's nearest ancestors, highest first.
func fetchAncestors(ctx context.Context, address string, child chain.Header, count uint64) (page ancestors, err error) {
	if err := listProofs(ctx, address, child.Height-count, count, func(proof *chain.Finality) { page = append(page, *proof.Header()) }); err != nil {
		return nil, err
	}
	slices.Reverse(page)
	for _, header := range page {
		if header.Hash() != child.Parent {
			return nil, errForged
		}
		child = header
	}
	return page, nil
}

// listProofs passes take the proofs that an address lists for so many blocks from a height on. They are not verified.
func listProofs(ctx context.Context, address string, from, count uint64, take func(*chain.Finality)) error {
	desk := newDesk(address, maxMessageBytes)
	for had := uint64(0); had < count; {
		listed, err := desk.ListBlocks(ctx, &v1.ListBlocksRequest{FromHeight: from + had, Limit: uint32(count - had)})
		if err != nil {
			return err
		}
		if len(listed.Blocks) == 0 || uint64(len(listed.Blocks)) > count-had {
			return errors.New("it has not listed the blocks that were asked for")
		}
		for _, block := range listed.Blocks {
			r := wire.NewReader(block.GetFinality())
			proof := chain.ReadFinality(r)
			if r.Finish() != nil {
				return errLie
			}
			take(proof)
			had++
		}
	}
	return nil
}
