package overlay

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// maxGuests is how many leaves a relay serves that are not entitled to it. These places are for the rare leaf whose
// own relays are all down, since with just under a third of stake away a quorum may need that leaf too. Faulty leaves
// can take all the places. But against attackers the promise holds only while 70% of stake is honest and connected,
// and a quorum can then do without such a leaf.
const maxGuests = 4

// subscribers are the leaves that a relay serves.
type subscribers struct {
	// list is replaced, never modified, since envelopes share it.
	list []stake.Index
	set  stake.Set
	// guests are those that are not entitled to the relay.
	guests []stake.Index
	// shares has what each has asked for. While the relay is alert, all get everything: see downlinks.go.
	shares map[stake.Index]share
	alert  bool
}

// A share is what a leaf wants of an uplink.
type share uint8

const (
	shareAll share = iota
	shareLead
	shareRest
)

func (s *subscribers) whose(wanted share) []stake.Index {
	return slices.DeleteFunc(slices.Clone(s.list), func(leaf stake.Index) bool { return s.shares[leaf] != wanted })
}

// rests reports whether a leaf is neither shown blocks nor expected to vote here.
func (s *subscribers) rests(leaf stake.Index) bool { return !s.alert && s.shares[leaf] == shareRest }

func (s *subscribers) has(leaf stake.Index) bool { return s.set.Has(leaf) }

// add serves a leaf that isn't served yet, if it is entitled or there is room for a guest.
func (s *subscribers) add(leaf stake.Index, entitled bool) {
	if !entitled && len(s.guests) >= maxGuests {
		return
	}
	if !entitled {
		s.guests = append(s.guests, leaf)
	}
	s.set.Add(leaf)
	s.list = append(slices.Clip(s.list), leaf)
}

func (s *subscribers) remove(leaf stake.Index) {
	isLeaf := func(other stake.Index) bool { return other == leaf }
	s.list, s.guests = slices.DeleteFunc(slices.Clone(s.list), isLeaf), slices.DeleteFunc(s.guests, isLeaf)
	s.set = stake.SetOf(s.list...)
	delete(s.shares, leaf)
}
