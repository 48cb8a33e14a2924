package adversary

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// Tactics against the way that votes and certificates travel.

// WithholdVotes has the attackers cast no vote, carry none and count none, so that every
// quorum needs nearly all honest stake. In all else their relays look healthy, and keep their leaves.
func WithholdVotes(a *Attack) { a.dropVotes(func(chain.Statement) bool { return true }) }

// dropVotes drops the attackers' outgoing votes for some statements, and the relays' votes that come in. A leaf's
// votes still reach the engine, which would otherwise stop serving that leaf.
func (a *Attack) dropVotes(about func(chain.Statement) bool) {
	drops := func(message overlay.Message) bool {
		statement, ballots := votesIn(message)
		return len(ballots) > 0 && about(statement)
	}
	a.mute("dropped votes", func(_ *Agent, _ stake.Index, message overlay.Message) bool { return drops(message) })
	a.listeners = append(a.listeners, func(_ *Agent, from stake.Index, arrived packet) bool {
		return !drops(arrived.message) || !a.network().IsRelay(from)
	})
}

// LieInRolls has collectors report a bare quorum as present, without the next height's proposers and collectors. This
// false roll is ready before any honest roll, which waits for late votes.
func LieInRolls(a *Attack) {
	a.mute("hid a roll", func(_ *Agent, _ stake.Index, message overlay.Message) bool { return rollIn(message) != nil })
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if !endsPair(statement) {
			return
		}
		slandered := a.slandered(statement.Height + 1)
		present := a.pool(statement, slices.DeleteFunc(slices.Clone(ballots), func(ballot overlay.Ballot) bool { return slandered.Has(ballot.Signer) }))
		if present == nil {
			return
		}
		for _, liar := range a.relays {
			if liar == agent || slices.Contains(collectorsOf(a.network(), statement), liar.self) {
				liar.played("called a false roll")
				liar.tellRelays(roll(present))
			}
		}
	})
}

// slandered returns as many of a height's proposers and collectors as a quorum can do without.
func (a *Attack) slandered(height uint64) (absent stake.Set) {
	table := a.network().Table
	left := table.Total() - stake.Quorum(table.Total())
	for _, holder := range Holders(a.network(), height, AllProposers, AllCollectors) {
		if !absent.Has(holder) && table.Of(holder) <= left {
			absent.Add(holder)
			left -= table.Of(holder)
		}
	}
	return absent
}

// endsPair reports whether a statement attests or seals a closing block, which is the last step that desks wait for.
func endsPair(statement chain.Statement) bool {
	return chain.IsClosing(statement.Height) && statement.Kind.Attests()
}

// checkInWrongly has a proposer taken for absent, until its candidate turns up after all.
func checkInWrongly(a *Attack) {
	a.filters = append(a.filters, func(_ *Agent, _ stake.Index, sent packet) []byte {
		if checkIn, is := sent.message.(*overlay.CheckIn); is {
			return (&overlay.CheckIn{Height: checkIn.Height - min(checkIn.Height, 2)}).Append(nil)
		}
		return sent.payload
	})
}

// LieInHints has one relay after another say something false, in every kind of message that isn't signed.
// It replays no votes of other relays, since it would be banned for those, and then none of its lies would be heard.
func LieInHints(a *Attack) {
	lie := a.liar()
	a.every(50*time.Millisecond, func() {
		if len(a.relays) == 0 {
			return
		}
		agent := pick(a.random, a.relays...)
		message := lie(agent)
		if _, ballots := votesIn(message); !slices.ContainsFunc(ballots, func(ballot overlay.Ballot) bool { return ballot.Signer != agent.self }) {
			agent.tellRelays(message)
		}
	})
}

// CollectSlowly applies where the attackers are all of a round's collectors. It hands out each certificate just
// before the relays would turn to the anchors. The relays may take the slow rounds for a slow network and stretch
// their timeout, which would let the attackers be slower still.
func CollectSlowly(a *Attack) { a.collectSlowly(func(chain.Statement) bool { return false }) }

// FavourFew is CollectSlowly, except that only a few relays are shown that a block of transfers is ratified. Those
// few hold just more stake than a quorum can spare. If they then stop sending their votes and tell no other relay,
// the anchors never get a quorum, and the other relays wait until they happen to hear of the certificate.
func FavourFew(a *Attack) {
	a.collectSlowly(func(statement chain.Statement) bool {
		return statement.Kind == chain.Ratify && !chain.IsClosing(statement.Height)
	})
}

func (a *Attack) collectSlowly(isForFew func(chain.Statement) bool) {
	// headStart lets the few stop before they would have turned to the anchors.
	const headStart = 50 * time.Millisecond
	dueAt := map[chain.Statement]time.Time{}
	a.onVotes(func(agent *Agent, from stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if !a.collects(statement) || statement.Iteration > 0 {
			return
		}
		if dueAt[statement].IsZero() && a.network().IsRelay(from) {
			dueAt[statement] = a.world.Now().Add(a.timeout()*2/3 - shortestTrip - longestTrip)
		}
		collected := a.collect(statement, ballots)
		if collected == nil {
			return
		}
		to, wait := a.network().Relays(), max(0, dueAt[statement].Sub(a.world.Now()))
		if isForFew(statement) {
			to, wait = a.favoured(statement.Height), max(0, wait-headStart)
		}
		agent.played("held a certificate back")
		a.after(wait, func() { a.publish(agent, collected, to...) })
	})
}

// favoured returns a few honest relays, none of them a collector, without whom there is no quorum.
func (a *Attack) favoured(height uint64) (few []stake.Index) {
	collectors := stake.SetOf(Holders(a.network(), height, AllCollectors, anchors)...)
	held, enough := uint64(0), a.spare()*3/2
	for _, relay := range a.honestRelays {
		if held <= enough && !collectors.Has(relay) {
			few, held = append(few, relay), held+a.network().Table.Of(relay)
		}
	}
	return few
}

// OutrunUplinks tries to capture leaves. While the attackers are all of a round's collectors they work faultlessly,
// except that they tell only leaves of the seal. The leaves' honest uplinks then deliver the seal late and are
// replaced, while the attackers stay. At other heights the attackers drop the votes of the leaves that they have won.
func OutrunUplinks(a *Attack) {
	a.dropVotes(func(statement chain.Statement) bool { return endsPair(statement) || !a.collects(statement) })
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if !endsPair(statement) || !a.collects(statement) {
			return
		}
		if seal := a.pool(statement, ballots); seal != nil {
			agent.played("told leaves first")
			a.tellLeaves(certified(seal))
		}
	})
}
