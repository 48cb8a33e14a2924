package ledger

import (
	"cmp"
	"slices"
)

// All pages of a member's open trades are as of one block, and a far desk may take minutes to read a million. So the
// ledger keeps that block's registry for as long as the desk goes on reading. An old registry shares all that has not
// changed since, and needs none of the blocks in between.

const (
	// longListings is how many of a member's listings may outlast listingLife at once.
	longListings = 4
	// longestListing is for how many seconds one may.
	longestListing = 2048
)

// listedRegistries has the registries that listings may come back for.
type listedRegistries struct {
	byMember map[uint64][]listedRegistry // oldest first
}

type listedRegistry struct {
	*registry
	// readAt is the final block at which a page was last read.
	readAt instant
}

func (l *listedRegistries) search(member, height uint64) (int, bool) {
	return slices.BinarySearchFunc(l.byMember[member], height, func(kept listedRegistry, height uint64) int { return cmp.Compare(kept.Height, height) })
}

// find returns the registry after the block of a height, or nil if it is not kept for the member.
func (l *listedRegistries) find(member, height uint64) *registry {
	if at, found := l.search(member, height); found {
		return l.byMember[member][at].registry
	}
	return nil
}

// keep notes that a member has read a page, and has more to read.
func (l *listedRegistries) keep(read *registry, member uint64, final instant) {
	if l.byMember == nil {
		l.byMember = map[uint64][]listedRegistry{}
	}
	if at, found := l.search(member, read.Height); found {
		l.byMember[member][at].readAt = final
	} else {
		l.byMember[member] = slices.Insert(l.byMember[member], at, listedRegistry{read, final})
	}
}

// expire drops what has not been read for listingLife seconds. Of too many long listings it keeps the oldest, so that
// some always finish.
func (l *listedRegistries) expire(final instant) {
	for member, all := range l.byMember {
		long := 0
		l.byMember[member] = slices.DeleteFunc(all, func(kept listedRegistry) bool {
			if isOlderThan(listingLife, kept.readAt, final) || isOlderThan(longestListing, kept.instant(), final) {
				return true
			}
			long++
			return isOlderThan(listingLife, kept.instant(), final) && long > longListings
		})
		if len(l.byMember[member]) == 0 {
			delete(l.byMember, member)
		}
	}
}
