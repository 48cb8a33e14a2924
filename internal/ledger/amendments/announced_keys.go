package amendments

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// An operator that has lost its key needs two things: a restoration, and a list of operators with the new key. A list that
// has started can't be taken back, and the operator may object until it is restored. So from version 4 the list is accepted
// first, but no change takes it until the restoration has settled. An objection in between retracts it.

// HoldsBackLists reports whether that rule is in force.
func (a *Pending) HoldsBackLists() bool { return a.Epoch.Version >= genesis.Version4 }

// LastList returns the operators and their threshold as they will be once all that waits has started.
func (a *Pending) LastList() *epoch.Epoch {
	return a.Base().JudgeOf(&epoch.Amendment{Terms: new(epoch.SetOperators)}, a.waiting)
}

// awaitsRestoration returns a test for a list that would bring in a key which has only been announced.
func (a *Pending) awaitsRestoration(members Members, now int64) func(*epoch.Amendment) bool {
	return listsAny(func(named epoch.Operator) bool { return a.isAnnounced(named, members, now) })
}

func (a *Pending) isAnnounced(named epoch.Operator, members Members, now int64) bool {
	key, isDue := members.DueKey(named.Member, now)
	sitting, _ := a.Base().Operator(named.Member)
	return isDue && key == named.Key && key != sitting.Key && !members.IsPresentKey(named.Member, key) && a.HoldsBackLists()
}

// proposable returns the amendments of a track that a change may take.
func (b *Block) proposable(of track) []*epoch.Amendment {
	waiting := b.Pending.inTrack(of)
	if first := slices.IndexFunc(waiting, b.Pending.awaitsRestoration(b.Members, b.Time)); first >= 0 {
		return waiting[:first]
	}
	return waiting
}
