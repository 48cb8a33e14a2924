package migration

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// importLedger hands format 1's state after a block to today's ledger.
func (s standIns) importLedger(file *genesis.File, state *stored.State, at *chain.Header, origin uint64, used *refs.Memory, repaid map[string]bool) *ledger.Snapshot {
	importer := ledger.NewImporter(file, origin, int64(at.Time), state.Roles, used)
	positions := make([][]ledger.ImportedPosition, len(state.Members))
	for index, asset := range state.Assets {
		if importer.AddAsset(asset.Name, asset.Owner); repaid[asset.Name] {
			importer.CloseBond()
		}
		for holder, quantity := range asset.Positions {
			positions[holder.Member] = append(positions[holder.Member], ledger.ImportedPosition{Account: holder.Account, Asset: uint32(index), Quantity: quantity})
		}
	}
	for index, member := range state.Members {
		importer.AddMember(s.importedMember(member, positions[index]))
	}
	for _, trade := range state.Trades() {
		importer.AddTrade(s.importedTrade(trade))
	}
	for _, payout := range state.Payouts {
		importer.AddPayout(s.importedPayout(payout, state.Asset(payout.ISIN).Positions))
	}
	return importer.Snapshot()
}

func (s standIns) importedMember(old *stored.Member, positions []ledger.ImportedPosition) ledger.ImportedMember {
	slices.SortFunc(positions, func(a, b ledger.ImportedPosition) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Asset, b.Asset))
	})
	m := ledger.ImportedMember{
		ID: old.ID, BIC: old.BIC, Suspended: old.Suspended, SuspendedAt: old.SuspendedAt, AssetsMade: old.AssetsMade, ExtraRoom: old.ExtraRoom, Positions: positions,
	}
	for _, key := range old.Keys {
		m.Keys, m.KeyHeights = append(m.Keys, key.Key), append(m.KeyHeights, key.Height)
	}
	if old.Notice != (instruction.Key{}) {
		m.Notice = &ledger.Notice{Member: old.ID, Key: old.Notice, Version: uint64(len(old.Keys)), Until: old.NoticeUntil}
	}
	for _, account := range old.Accounts {
		m.Accounts = append(m.Accounts, ledger.Account{Account: s.account(old.ID, account.ID), Unsolicited: account.Unsolicited})
	}
	return m
}

func (s standIns) importedTrade(old stored.Trade) ledger.ImportedTrade {
	t := ledger.ImportedTrade{Step: old.Step, Day: old.Day, Total: old.Total, Held: old.Held, Cancelling: old.Cancelling, Revoked: old.Revoked}
	for _, side := range old.Sides {
		t.Sides = append(t.Sides, new(s.instruction(side)))
	}
	if old.Request != nil {
		t.Request = new(s.instruction(old.Request))
	}
	return t
}

func (s standIns) importedPayout(old *stored.Payout, held map[stored.Holder]uint64) ledger.ImportedPayout {
	p := ledger.ImportedPayout{Terms: new(s.instruction(old.Instruction)), Step: old.Step, Due: old.Due, Lapse: old.Lapse, Reserved: old.Reserved, Paid: old.Paid}
	unpaid, holders := old.Unpaid, maps.Clone(held)
	if unpaid == nil {
		unpaid = held
	}
	maps.Copy(holders, unpaid)
	for h := range holders {
		p.Holders = append(p.Holders, ledger.ImportedHolder{Member: h.Member, Account: h.Account, Holds: held[h], Unpaid: unpaid[h]})
	}
	return p
}
