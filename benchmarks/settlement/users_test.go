package settlement

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

// BenchmarkUsers is BenchmarkTransfers by turns with members' own keys, and with users that have limits.
func BenchmarkUsers(b *testing.B) {
	traders := ledgertest.NewMarket(1_000_000)
	m, users := marketOf(traders), map[uint64]uint64{}
	rights := &instruction.Rights{Name: "desk", Role: instruction.Instructor}
	for _, asset := range []string{"EUR", "GBP", "USD", instruction.OtherBonds} {
		rights.Limits = append(rights.Limits, instruction.Limit{Asset: asset, Each: instruction.MaxQuantity, Daily: instruction.MaxQuantity})
	}
	for member := range uint64(ledgertest.MarketMembers) {
		key := ledgertest.Key(member, 1)
		m.pair(instruction.Instruction{Kind: instruction.AddUser, Ref: "user", By: member, Key: key, Rights: rights})
		users[member] = key.UserNumber()
	}
	for turn := range 6 {
		m.keys = []map[uint64]uint64{nil, users}[turn%2]
		b.Run([]string{"own-keys", "users"}[turn%2], func(b *testing.B) {
			for b.Loop() {
				m.playTransfers(b, traders, plain)
			}
		})
	}
}
