package migration

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// continuation returns the genesis that continues a chain after a block, but for the hashes of its state and history.
func continuation(old *genesis.File, state *stored.State, last *chain.Header, origin uint64, options Options) *genesis.File {
	table := state.Table
	file := &genesis.File{
		Name: old.Name, BIC: old.BIC, Time: old.Time, Parameters: options.parameters(table.Parameters), Members: old.Members, Roles: old.Roles, Settlement: old.Settlement,
		Predecessor: &genesis.Predecessor{
			ChainID: old.ChainID(), Epoch: table.ID, Block: last.Hash(), Height: origin, Time: last.Time, RefsSince: options.RefsSince,
			Founders: uint32(len(old.Validators)), OperatorThreshold: table.Threshold,
		},
	}
	p := file.Predecessor
	for index, validator := range table.Validators {
		file.Validators = append(file.Validators, validator.Validator)
		if a := validator.Addresses; validator.Convicted || validator.Retired || a != (epoch.Addresses{}) {
			p.Seats = append(p.Seats, genesis.Seat{Validator: uint32(index), Convicted: validator.Convicted, Retired: validator.Retired, Peer: a.Peer, API: a.API, Region: a.Region, Ledger: a.Ledger})
		}
	}
	for _, operator := range table.Operators {
		p.Operators = append(p.Operators, genesis.MemberKey{Member: operator.Member, Key: operator.Key})
	}
	for _, member := range state.Members {
		for version, key := range member.Keys {
			if key.Height > 0 {
				p.Keys = append(p.Keys, genesis.MemberKey{Member: member.ID, Version: uint64(version), Key: genesis.Key(key.Key)})
			}
		}
	}
	p.Amendments = carryOver(state.Amendments(), epoch.First(file), options)
	return file
}

// originAfter returns the height of the closing block that goes with a block. If the old chain stopped between the two,
// that closing block was never final, and counts as having done nothing.
func originAfter(height uint64) uint64 { return height + height%2 }

// originBeyond returns a height to go on from that is above any which a node has reported, given the last event and how
// far one archive had got. Other nodes may have run a little longer. It rises in long strides, so that archives agree on it.
func originBeyond(lastEvent, reached uint64) uint64 {
	const stride, slack = 1024, 256
	return originAfter(lastEvent) + ((reached-lastEvent+slack)/stride+1)*stride
}

// loadRatio is about how many times as much an instruction that is signed alone counts for in format 2.
const loadRatio = 4

func (o Options) parameters(old genesis.Parameters) genesis.Parameters {
	old.Observers, old.MaxBlockBytes = o.Observers, min(loadRatio*old.MaxBlockBytes, genesis.MaxBlockBytesLimit)
	old.MaxBlockBatches = min(loadRatio*old.MaxBlockBatches, genesis.MaxBlockBatchesLimit) // Each relay now has two lanes of places.
	return old
}

// carryOver encodes the amendments that were waiting. It leaves out any that a later change has made impossible, as the
// old ledger did without an outcome.
func carryOver(waiting []format1.Amendment, first *epoch.Epoch, options Options) (encoded []genesis.Bytes) {
	draft := first.Draft(nil, 1)
	for _, old := range waiting {
		if upgrade, upgrades := old.Terms.(*epoch.Upgrade); upgrades {
			upgrade.Parameters = options.parameters(upgrade.Parameters)
		}
		amendment := &epoch.Amendment{Terms: old.Terms, Serial: old.Serial, Approvals: old.Approvals}
		if err := draft.Redo(amendment); err == nil || errors.Is(err, epoch.ErrFull) {
			encoded = append(encoded, amendment.Append(nil))
		}
	}
	return encoded
}
