package state

import (
	"encoding/binary"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Mandate lets a successor take over a suspended member's accounts. Of those that fit an account, the latest counts.
type Mandate struct {
	// Accounts has a pattern for its identifier, as a user's rights do.
	Accounts  instruction.Account
	Successor uint64
}

// mandates finds those that fit an account by looking up each pattern that could.
type mandates struct {
	roll[[3]uint64, Mandate]
	// stems has a bit for the length of what comes before the star, in each pattern that there has been.
	stems uint64
}

// keyOfName is the key of a text in a tree that goes by member first.
func keyOfName(member uint64, name string) [3]uint64 {
	hash := instruction.KeyOfRef(member, name)
	return [3]uint64{member, binary.BigEndian.Uint64(hash[:]), binary.BigEndian.Uint64(hash[8:])}
}

func stemBit(length int) uint64 { return 1 << (length % 64) }

// AddMandate takes the place of any for the same pattern.
func (o *Oversight) AddMandate(next Mandate) {
	if stem, isOpen := strings.CutSuffix(next.Accounts.ID, "*"); isOpen {
		o.mandates.stems |= stemBit(len(stem))
	}
	o.mandates.put(keyOfName(next.Accounts.Member, next.Accounts.ID), next)
}

// EndMandates ends all for a member's accounts.
func (o *Oversight) EndMandates(member uint64) {
	for {
		key, found := o.mandates.entries.Seek([3]uint64{member})
		if !found || key[0] != member {
			return
		}
		o.mandates.remove(key)
	}
}

func (o *Oversight) succeeds(successor uint64, account instruction.Account, version uint32) bool {
	latest := o.mandates.entries.Get(keyOfName(account.Member, account.ID))
	for length := range len(account.ID) + 1 {
		if o.mandates.stems&stemBit(length) == 0 {
			continue
		}
		pattern := account.ID[:length] + "*"
		if other := o.mandates.entries.Get(keyOfName(account.Member, pattern)); other.number > latest.number && instruction.AccountFitsIn(version, pattern, account.ID) {
			latest = other
		}
	}
	return latest.number != 0 && latest.value.Successor == successor && !o.IsNamedSupervisor(successor)
}
