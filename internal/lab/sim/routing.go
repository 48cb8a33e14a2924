package sim

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// Tactics against the way that votes and certificates travel.

// What the adversary allows for a message to arrive.
const shortestTrip, longestTrip = 40 * time.Millisecond, 90 * time.Millisecond

// withholdVotes has the adversary cast no vote, carry none and count none, so that every
// quorum needs nearly all honest stake. In all else its relays look healthy, and keep their leaves.
func withholdVotes(a *adversary) { a.dropVotes(func(chain.Statement) bool { return true }) }

func (a *adversary) dropVotes(about func(chain.Statement) bool) {
	a.ignores = append(a.ignores, about)
	a.mutes = append(a.mutes, func(message overlay.Message) bool {
		votes, is := message.(*overlay.Votes)
		return is && about(votes.Statement)
	})
}

func (a *adversary) collects(height uint64) bool {
	return a.coalition.members.HasAll(stake.SetOf(a.firstCollectors(height)...))
}

// lieInRolls has its collectors report a bare quorum, without the next height's proposers and collectors.
func lieInRolls(a *adversary) {
	a.onVotes(func(_ *process, _ stake.Index, votes *overlay.Votes) {
		height := votes.Statement.Height
		if !chain.IsClosing(height) || !votes.Statement.Kind.Attests() {
			return
		}
		slandered := stake.SetOf(a.holders([]role{allProposers, allCollectors}, height+1)...)
		others := slices.DeleteFunc(slices.Clone(votes.Ballots), func(ballot overlay.Ballot) bool { return slandered.Has(ballot.Signer) })
		roll := a.pool(&overlay.Votes{Statement: votes.Statement, Ballots: others})
		for _, collector := range a.firstCollectors(height) {
			if m := a.machines[collector]; roll != nil && !m.honest() {
				m.process.tellRelays(&overlay.Roll{Votes: roll})
			}
		}
	})
}

// lieInHints has one relay after another say something false, in every kind of message that isn't signed.
func lieInHints(a *adversary) {
	a.every(50*time.Millisecond, func() {
		if len(a.relays) > 0 {
			liar := pick(a.random, a.relays...)
			liar.tellRelays(liar.lie())
		}
	})
}

// collectSlowly applies where the adversary is all of a height's collectors. It hands out each
// certificate just before the relays would turn to the fallback collectors. They take the slow
// rounds for a slow network and stretch their timeout, which lets it be slower still.
func collectSlowly(a *adversary) {
	dueAt := map[chain.Statement]time.Duration{}
	a.onVotes(func(p *process, from stake.Index, votes *overlay.Votes) {
		statement := votes.Statement
		if !a.collects(statement.Height) {
			return
		}
		if dueAt[statement] == 0 && a.network.IsRelay(from) {
			dueAt[statement] = a.now + a.parameters.IterationTimeout.Duration()*2/3 - shortestTrip - longestTrip
		}
		if certificate := a.pool(votes); certificate != nil {
			p.after(dueAt[statement]-a.now, func() { p.tellRelays(&overlay.Certified{Certificate: certificate}) })
		}
	})
}

// outrunUplinks works faultlessly while the adversary is all of a height's collectors, except
// that only leaves are told of the seal. Their honest uplinks deliver it late, and are replaced,
// while its own stay. At other heights it drops the votes of the leaves that it has won.
func outrunUplinks(a *adversary) {
	isLast := func(statement chain.Statement) bool {
		return chain.IsClosing(statement.Height) && statement.Kind.Attests()
	}
	a.dropVotes(func(statement chain.Statement) bool { return isLast(statement) || !a.collects(statement.Height) })
	a.onVotes(func(_ *process, _ stake.Index, votes *overlay.Votes) {
		if !isLast(votes.Statement) || !a.collects(votes.Statement.Height) {
			return
		}
		if seal := a.pool(votes); seal != nil {
			a.tellLeaves(&overlay.Certified{Certificate: seal})
		}
	})
}
