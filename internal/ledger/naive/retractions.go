package naive

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

type retraction struct {
	by   keyName
	ref  string
	upTo int64
}

func (n *Ledger) retractionsOf(member uint64) []retraction {
	return slices.DeleteFunc(slices.Clone(n.refs.retractions), func(one retraction) bool { return one.by.member != member })
}

func (n *Ledger) retractCosignatures(in instruction.Instruction, now int64) instruction.Outcome {
	upTo := now + int64(n.Amendments.Epoch.Parameters.ClockTolerance)
	for _, earlier := range n.retractionsOf(in.By) {
		upTo = max(upTo, earlier.upTo)
	}
	n.refs.retractions = append(slices.Clip(n.refs.retractions), retraction{signersOf(in)[0], in.Target, upTo})
	return instruction.Settled
}

func (n *Ledger) isRetracted(in instruction.Instruction, s instruction.Signature) bool {
	all := n.retractionsOf(s.Member)
	for i, one := range all {
		in.Signatures = []instruction.Signature{{Member: one.by.member, KeyVersion: one.by.version}}
		if s.SignedAt <= one.upTo && (one.ref == in.Ref && n.allHaveAccounts(in) && len(all)-i <= 4097 || len(all)-i > 4096 && s.SignedAt > 1) {
			return s.Member != in.Sender()
		}
	}
	return false
}

func (n *Ledger) lacksConsent(in instruction.Instruction) bool {
	rest := in
	rest.Signatures = slices.DeleteFunc(slices.Clone(in.Signatures), func(s instruction.Signature) bool { return n.isRetracted(in, s) })
	return len(rest.Signatures) < len(in.Signatures) && !(in.Kind.ByOperators() && n.authorised(rest))
}
