package genesis

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A relay reads every instruction, so the founders and then the operators may name who can be one. No other validator is
// then a relay, whatever its stake or the parameters. The relays must still be able to check a block in any outage that leaves
// a quorum, so a table in which the approved hold too little is refused.

// RelayStake returns the least stake that relays must hold: what checks a block, and all that a quorum can do without.
func (p Parameters) RelayStake(total uint64, version uint32) uint64 {
	return stake.Percent(total, p.CheckPercent(version)) + total - stake.Quorum(total)
}

// CheckApprovedStake fails unless the validators that may be relays hold the stake that is needed.
func CheckApprovedStake(table *stake.Table, needed uint64) error {
	held := table.Sum(stake.SetOf(table.Eligible()...))
	if held >= min(needed, table.Total()) {
		return nil
	}
	percent := func(amount uint64) float64 { return 100 * float64(amount) / float64(table.Total()) }
	return fmt.Errorf("the approved relays would hold %d of %d, which is %.2f%% of stake, and they need %d, or %.2f%%: approve more validators, or move stake to these",
		held, table.Total(), percent(held), needed, percent(needed))
}

// CheckApprovedRelays fails unless a list has only validators of a table, in rising order.
func CheckApprovedRelays(approved []stake.Index, validators int) error {
	for i, validator := range approved {
		if int64(validator) >= int64(validators) {
			return fmt.Errorf("there is no validator %d", validator)
		} else if i > 0 && validator <= approved[i-1] {
			return fmt.Errorf("validator %d is named twice, or out of order", validator)
		}
	}
	return nil
}

func (f *File) validateApprovedRelays(table *stake.Table) error {
	if len(f.ApprovedRelays) == 0 {
		return nil
	} else if f.Version.Number() < Version4 {
		return errors.New("approved_relays: needs protocol version 4")
	}
	return CheckApprovedStake(table, f.Parameters.RelayStake(table.Total(), f.Version.Number()))
}

func (f *File) appendApprovedRelays(out []byte) []byte {
	if len(f.ApprovedRelays) > 0 {
		out = binary.AppendUvarint(append(out, "tidewater/relays"...), uint64(len(f.ApprovedRelays)))
	}
	for _, validator := range f.ApprovedRelays {
		out = binary.BigEndian.AppendUint32(out, uint32(validator))
	}
	return out
}
