package restart

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// holdings are what the survivors can execute a chain from.
type holdings struct {
	// ledgers has the sources whose ledgers end with a block.
	ledgers map[chain.Hash][]*source
	// blocks has those that some relay can show whole, with certificates, and whose batches are all on some relay's disk.
	blocks map[chain.Hash]bool
}

func (s *Survey) holdings(network *chain.Network) holdings {
	held, batches := holdings{map[chain.Hash][]*source{}, map[chain.Hash]bool{}}, map[chain.Hash]bool{}
	relays := slices.DeleteFunc(slices.Clone(s.sources), func(each *source) bool { return len(each.Ledger) == 0 })
	for _, relay := range relays {
		held.ledgers[relay.ledgerHash()] = append(held.ledgers[relay.ledgerHash()], relay)
		for _, batch := range relay.Batches {
			batches[batch] = true
		}
	}
	for _, relay := range relays {
		for _, block := range relay.Blocks {
			hash := block.Hash()
			held.blocks[hash] = held.blocks[hash] || block.HasItsContents() &&
				!slices.ContainsFunc(block.Batches, func(batch chain.Hash) bool { return !batches[batch] }) &&
				network.VerifyValidation(&block.Header, block.Validation) == nil && network.VerifyCheck(block) == nil
		}
	}
	return held
}

// ledgersBelow returns the sources with a ledger from which a closing block can be reached.
func (s *Survey) ledgersBelow(base *chain.Header, held holdings) []*source {
	for hash := base.Hash(); ; hash = s.headers[hash].Parent {
		if ledgers := held.ledgers[hash]; ledgers != nil || hash != base.Hash() && !held.blocks[hash] {
			return ledgers
		}
	}
}

// chooseBase returns the highest closing block that the survivors can reach on the way to a ratified block, and the sources
// whose ledgers lead to it. Among rivals it takes the way to the best. If keep is not nil, the base must be of that source's chain.
func (s *Survey) chooseBase(network *chain.Network, keep *source) (base *chain.Header, ledgers []*source, _ error) {
	held, seen, claims := s.holdings(network), map[chain.Hash]bool{}, s.claims(network)
	for _, claimed := range claims {
		for hash := s.highestKnown(claimed.claim, claims); !seen[hash]; {
			header, known := s.headers[hash]
			if seen[hash], hash = true, header.Parent; !known || base != nil && header.Height <= base.Height {
				break
			}
			if !chain.IsClosing(header.Height) || header.Height == network.Origin.Height || !network.Keeps(&header) {
				continue
			}
			if found := s.ledgersBelow(&header, held); found != nil && (keep == nil || s.descends(header.Hash(), keep.ledgerHash())) {
				base, ledgers = &header, found
			}
		}
	}
	// A chain that has no closing block has no receipts either.
	if origin := network.Origin.Header; base == nil && keep == nil && !slices.ContainsFunc(claims, func(c sourcedClaim) bool { return c.Height > origin.Height+1 }) {
		base, ledgers = &origin, held.ledgers[origin.Hash()]
	}
	if ledgers == nil {
		return nil, nil, errors.New("no report has a ledger to go on from: put one back on a relay, from a backup or a bucket, and halt that relay again")
	}
	return base, ledgers, nil
}

// highestKnown returns a claim's block. If nobody has that one's header, it returns its parent, where that has a claim too.
func (s *Survey) highestKnown(claimed claim, claims []sourcedClaim) chain.Hash {
	parent := slices.IndexFunc(claims, func(other sourcedClaim) bool {
		return other.Height+1 == claimed.Height && other.Iteration == claimed.ParentIteration
	})
	if _, known := s.headers[claimed.Block]; known || parent < 0 {
		return claimed.Block
	}
	return claims[parent].Block
}

func (c claim) isCoveredBy(base *chain.Header) bool {
	return epoch.Halt{Height: c.Height, Iteration: c.Iteration, ParentIteration: c.ParentIteration}.IsCoveredBy(base)
}

func (s *Survey) descends(block, ancestor chain.Hash) bool {
	return slices.ContainsFunc(s.ancestry(block), func(header chain.Header) bool { return header.Hash() == ancestor })
}

// A sourcedClaim is a claim, and the first source that makes it.
type sourcedClaim struct {
	claim
	source string
}

// claims returns all that no earlier restart has given up, once each, and the best first.
func (s *Survey) claims(network *chain.Network) (all []sourcedClaim) {
	seen := map[claim]bool{}
	for _, each := range s.sources {
		for _, claimed := range each.claims {
			if !seen[claimed] && !network.GivesUp(claimed.Statement) {
				seen[claimed], all = true, append(all, sourcedClaim{claimed, each.name})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b sourcedClaim) int {
		return cmp.Or(cmp.Compare(b.Height, a.Height), cmp.Compare(a.Iteration, b.Iteration))
	})
	return all
}

// A Loss is a block that may have receipts, or whose parent may, and that the base doesn't keep.
type Loss struct {
	epoch.LostBlock
	// Source is the first report or receipt that shows it.
	Source string
	// IsRival is set if the block is irrevocable, and yet the base's chain has another at that height, or below it.
	IsRival bool
	// isTraced is set if it is known where its ancestors join the base's.
	isTraced bool
}

func (l Loss) String() string {
	return fmt.Sprintf("block %v of height %d, which %s shows", l.Block, l.Height, l.Source)
}

// A line is the base and its ancestors, highest first, as far as they are known.
type line []chain.Header

func (l line) at(height uint64) (hash chain.Hash, known bool) {
	switch depth := l[0].Height - height; {
	case height > l[0].Height || depth > uint64(len(l)):
		return hash, false
	case depth == 0:
		return l[0].Hash(), true
	default:
		return l[depth-1].Parent, true
	}
}

// meets returns the height at which a block's ancestors join the line, if that is known, and whether they differ from it anywhere.
func (s *Survey) meets(kept line, height uint64, block chain.Hash) (_ uint64, isKnown, differs bool) {
	for ; height+uint64(len(kept)) >= kept[0].Height; height-- {
		own, isOnLine := kept.at(height)
		if isOnLine && own == block {
			return height, true, differs
		}
		header, known := s.headers[block]
		if differs, block = differs || isOnLine, header.Parent; !known || height == 0 {
			break
		}
	}
	return 0, false, differs
}

// losses returns what going on from a base would lose, and the height up to which that shares the base's chain. If that
// can't be told, it is the lowest height that is known.
func (s *Survey) losses(network *chain.Network, kept line) (losses []Loss, common uint64) {
	base, named := &kept[0], map[chain.Hash]bool{}
	common = max(base.Height, 1) - 1
	lose := func(block epoch.LostBlock, source string, isRival bool) {
		meeting, isKnown, _ := s.meets(kept, block.Height, block.Block)
		if !isKnown {
			meeting = max(kept[min(len(kept)-1, epoch.MaxKept)].Height, 1) - 1
		}
		named[block.Block], common = true, min(common, meeting)
		losses = append(losses, Loss{block, source, isRival, isKnown})
	}
	var isOutdone bool // by a ratified child of the base, or by the base itself
	for _, claimed := range s.claims(network) {
		_, _, differs := s.meets(kept, claimed.Height, claimed.Block)
		isRival := claimed.isIrrevocable && differs
		isOutdone = isOutdone || claimed.isCoveredBy(base)
		if !isRival && isOutdone && (claimed.Height <= base.Height || !s.isFinal(claimed.Block)) || named[claimed.Block] {
			continue
		}
		lose(epoch.LostBlock{Height: claimed.Height, Block: claimed.Block}, claimed.source, isRival)
	}
	for _, each := range s.sources { // Nothing shows that these have no receipts.
		for _, block := range each.unchecked {
			if own, _ := kept.at(block.Height); own != block.Block && !named[block.Block] && block.Block != (chain.Hash{}) {
				lose(block, each.name, false)
			}
		}
	}
	return losses, common
}

// isFinal reports whether a source has a proof of finality of a block.
func (s *Survey) isFinal(block chain.Hash) bool {
	return slices.ContainsFunc(s.sources, func(each *source) bool {
		return slices.ContainsFunc(each.Proofs, func(proof *chain.Finality) bool { return proof.Header().Hash() == block })
	})
}

// Unjudged names the receipts that are older than any block which the reports list of a base's chain, and returns that block's
// height. A draft takes them to be kept, though they may be of a chain that parted earlier.
func (s *Survey) Unjudged(base *chain.Header) (names []string, lowest uint64) {
	kept := s.ancestry(base.Hash())
	lowest = kept[len(kept)-1].Height
	for _, each := range s.sources {
		if each.isReceipt && each.Proofs[0].Header().Height+1 < lowest {
			names = append(names, each.name)
		}
	}
	return names, lowest
}
