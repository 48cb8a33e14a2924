package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/console"
)

// showFinal tells the console of the block that has just become final, whose outcomes are still in memory.
func (n *node) showFinal(final chain.FinalBlock) {
	measures := console.Measures{StakePresent: n.status.get().Present}
	measures.LongestWait, measures.MeanWait = n.pool.Ages(final.Batches)
	if outcomes, err := n.replica.Outcomes(final.Height); err == nil {
		measures.Outcomes = outcomes.Len()
	}
	n.console.Finalized(final.Header, measures)
}

// consoleStatus is the validator's condition in the console's terms.
func (n *node) consoleStatus(ctx context.Context) (console.Status, error) {
	presence, err := n.presence(ctx)
	status := n.describe()
	return console.Status{
		Condition: conditions[status.Condition], Reason: status.Reason, Voting: status.Voting,
		Current:      status.Condition != api.CatchingUp && !status.Unsure,
		StakePresent: status.StakePresent, Presence: presence,
	}, err
}

// presence asks a relay's core for its roll call. A leaf has only certificates to go by.
func (n *node) presence(ctx context.Context) (presence console.Presence, err error) {
	if !n.network.IsRelay(n.self) {
		if proof := n.replica.Final().Finality; proof != nil {
			presence = console.Presence{Height: proof.Header().Height, Validators: slices.Clone(proof.Seal.Signers)}
			presence.Validators.AddAll(proof.Warrant.Signers)
		}
		return presence, nil
	}
	answer := make(chan consensus.Roll, 1)
	n.driver.post(func(core *consensus.Core, _ time.Time) consensus.Effects {
		answer <- core.Roll()
		return consensus.Effects{}
	})
	select {
	case roll := <-answer:
		return console.Presence{Height: roll.Height, Validators: roll.Present, RollCall: true}, nil
	case <-n.driver.stopped:
		return presence, errors.New("the validator has stopped")
	case <-ctx.Done():
		return presence, ctx.Err()
	}
}
