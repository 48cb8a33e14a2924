package chaintest

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// SignRestart returns a restart of an epoch with these operators' signatures. The history is not told.
func (n *Network) SignRestart(from *epoch.Epoch, restart *epoch.Restart, operators ...instruction.Signer) *epoch.Handover {
	handover := epoch.NewRestart((n.History.Latest().Number/1000+1)*1000, from.ID, restart)
	for _, operator := range operators {
		must.Do(handover.Change.Approve(n.ID, operator.Member, operator.Secret))
	}
	return handover
}

// Restart restarts the latest epoch, with the same stakes, from the last of a run of blocks, which must be a closing block.
// It extends the history.
func (n *Network) Restart(kept []chain.Header, operators ...instruction.Signer) *epoch.Handover {
	restart := &epoch.Restart{Base: kept[len(kept)-1]}
	for _, header := range kept[:len(kept)-1] {
		restart.Kept = append(restart.Kept, header.Hash())
	}
	handover := n.SignRestart(n.History.Latest(), restart, operators...)
	must.Do(n.History.TakeRestart([]*epoch.Handover{handover}))
	return handover
}

// Halt adds up validators' votes for a Halt, with their keys of the latest epoch.
func (n *Network) Halt(halt epoch.Halt, signers ...stake.Index) epoch.Halts {
	var signatures []bls.Signature
	for _, signer := range signers {
		signatures = append(signatures, n.Keyring[n.History.Latest().Validators[signer].VoteKey].Sign(halt.Message(n.ID)))
	}
	sum, _ := n.Keys.Add(signatures)
	return epoch.Halts{Halt: halt, Signers: stake.SetOf(signers...), Sum: sum}
}
