package replica

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/must"
)

// takeLeg advances by the next leg that a leader offers.
func (v *validator) takeLeg(leader *validator) {
	leg := must.Get(v.CheckLeg(v.Origin(), must.Get(leader.OfferLeg(v.Final().Height+1))))
	var differences [][]byte
	for height := leg.First(); height <= leg.Last.Height; height++ {
		differences = append(differences, must.Get(leader.DifferencePiece(height, 0)))
	}
	must.Do(v.Advance(leg, differences))
}

// The random blocks have every kind of instruction. Executing on afterwards, through
// a checkpoint's root, shows that the whole state is the same, byte for byte.
func TestDifferencesLeadWhereExecutionDoes(t *testing.T) {
	w := newWorld(t)
	leader, follower, second := w.validator(), w.validator(), w.validator()
	var links []link
	for round := range 24 {
		links = append(links, leader.lead(1+round*5%19)...)
		follower.grow(follower.tip(), follower.randomInstructions(follower.tip())) // a fork that loses
		for follower.Final().Height < leader.Final().Height {
			if follower.takeLeg(leader); round%3 == 0 {
				height := follower.Final().Height
				if follower.losePower(); follower.Final().Height != height {
					t.Fatalf("height %d after losing power at %d", follower.Final().Height, height)
				}
			}
		}
		follower.agreeWith(leader, links[len(links)-1:])
		links = append(links, leader.lead(round%(testInterval+3))...)
		follower.follow(links)
	}
	for second.Final().Height < follower.Final().Height {
		second.takeLeg(follower)
	}
	links = append(links, leader.lead(2*testInterval)...)
	for _, v := range []*validator{follower, second} {
		v.follow(links)
		v.agreeWith(leader, links)
	}
}

func TestALegCanNotBeForged(t *testing.T) {
	w := newWorld(t)
	leader, follower := w.validator(), w.validator()
	leader.lead(testInterval + 3)
	follower.takeLeg(leader)
	offered := must.Get(leader.OfferLeg(testInterval + 1))
	must.Get(follower.CheckLeg(follower.Origin(), offered))
	for at := range offered {
		altered := slices.Clone(offered)
		altered[at] ^= 1
		if _, err := follower.CheckLeg(follower.Origin(), altered); err == nil {
			t.Fatalf("a leg passes with byte %d changed", at)
		}
	}
	for _, first := range []uint64{1, testInterval + 2} {
		if _, err := follower.CheckLeg(follower.Origin(), must.Get(leader.OfferLeg(first))); err == nil {
			t.Errorf("the leg from height %d follows height %d", first, testInterval)
		}
	}
}
