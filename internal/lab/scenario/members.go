package scenario

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// This file makes members differ: in how busy they are, and in their refs.

// drawAccount returns the rank of an account, the busier the likelier.
func (m *market) drawAccount() int {
	if m.BusyMembers {
		return m.drawAccountOf(int(m.busyMember.Uint64()))
	}
	return int(m.busyAccount.Uint64())
}

// drawAccountOf is drawAccount among one member's accounts.
func (m *market) drawAccountOf(member int) int {
	return int(m.busyOwnAccount.Uint64())*m.Members + member
}

// randomizeRefs gives the RandomRefs share of the members random UUIDs in place of their refs. Those members are
// spread evenly from the busiest to the quietest. Rows that shared a ref still do.
func (g *generator) randomizeRefs() {
	for row := range g.Transfers {
		transfer := &g.Transfers[row]
		place := float64(transfer.From.Member + g.Seed%uint64(g.Recipe.Members))
		if int((place+1)*g.Recipe.RandomRefs) > int(place*g.Recipe.RandomRefs) {
			uuid := sha256.Sum256(fmt.Append(nil, g.Seed, transfer.Ref))
			uuid[6], uuid[8] = uuid[6]&0x0f|0x40, uuid[8]&0x3f|0x80 // version 4
			transfer.Ref = hex.EncodeToString(uuid[:16])
		}
	}
}
