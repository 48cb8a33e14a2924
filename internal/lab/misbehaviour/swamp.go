package misbehaviour

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// Swampers withhold their votes, so that a quorum can spare very little honest stake. Then
// they all send the same few relays the dearest forgery that they can. That earns a ban, but
// only from those relays, and a moment later they turn to the next few.

// swampTurn is how long they stay with their victims. They go by the clock, and so agree without talking.
const swampTurn = 2 * time.Second

func (a *attacker) watchHeight(from stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	a.gather(from, channel, payload)
	return a.dropIncomingVotes(from, channel, payload)
}

// dropTrueVotes lets out only the forged ones, which name no block.
func (a *attacker) dropTrueVotes(to stake.Index, channel peer.Channel, payload []byte) []byte {
	if votes, is := consensusMessage(channel, payload).(*overlay.Votes); is && votes.Statement.Kind == chain.Execute && votes.Statement.Block == (chain.Hash{}) {
		return payload
	}
	return a.dropOutgoingVotes(to, channel, payload)
}

func (a *attacker) swamp(ctx context.Context) {
	for {
		turn := time.Now().Truncate(swampTurn).Add(swampTurn)
		select {
		case <-time.After(time.Until(turn)):
		case <-ctx.Done():
			return
		}
		if last := a.lastCertificate.Load(); last != nil && a.is(workload.Swamp) {
			groups := a.victimGroups()
			a.tell(a.dearestForgery(last), groups[turn.UnixNano()/int64(swampTurn)%int64(len(groups))]...)
			a.count("swamped")
		}
	}
}

// victimGroups divides the honest relays so that each group but the last holds more than a quorum can spare.
func (a *attacker) victimGroups() (groups [][]stake.Index) {
	table, accomplices := a.network.Table, a.accomplices()
	honest, groups := table.Total()-table.Sum(stake.SetOf(accomplices...)), [][]stake.Index{nil}
	for _, relay := range table.Largest()[:len(a.network.Relays())] {
		if slices.Contains(accomplices, relay) {
			continue
		}
		if group := groups[len(groups)-1]; honest-table.Sum(stake.SetOf(group...)) < stake.Quorum(table.Total()) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], relay)
	}
	return groups
}

// dearestForgery has a relay claim that every leaf vouches for a block that doesn't exist. That takes
// only a third of stake, so the victim adds the votes up and looks for the liars. A leaf may send no
// votes but its own, so it sends a certificate.
func (a *attacker) dearestForgery(last *chain.Certificate) overlay.Message {
	madeUp, everyone := chain.Statement{Kind: chain.Execute, Height: (last.Height + 2) &^ 1}, a.network.Table.Largest()
	signature := a.signer.Sign(a.network.Message(madeUp))
	if !a.network.IsRelay(a.self) {
		sum, _ := a.network.Keys.Add([]bls.Signature{signature})
		return &overlay.Certified{Certificate: &chain.Certificate{Statement: madeUp, Signers: stake.SetOf(everyone...), Sum: sum}}
	}
	votes := &overlay.Votes{Statement: madeUp}
	for _, signer := range append(everyone[len(a.network.Relays()):], a.self) {
		votes.Ballots = append(votes.Ballots, overlay.Ballot{Signer: signer, Signature: signature})
	}
	return votes
}
