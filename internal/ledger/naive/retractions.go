package naive

import (
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A retraction that is forgotten has no ref, and counts for all.
type retraction struct {
	name
	upTo int64
}

func (n *Ledger) retractCosignatures(in instruction.Instruction, now int64) instruction.Outcome {
	made, prefix := retraction{name{in.By, in.Target}, now + int64(n.Amendments.Epoch.Parameters.ClockTolerance)}, n.users[signersOf(in)[0]].Prefix
	if !strings.HasPrefix(in.Target, prefix) {
		return instruction.NotPermitted
	}
	var all []retraction
	var kept []int
	for _, one := range n.refs.retractions {
		if one.member == in.By {
			made.upTo = max(made.upTo, one.upTo)
		}
		if one.name == made.name {
			continue
		}
		if all = append(all, one); one.member == in.By && one.ref != "" {
			kept = append(kept, len(all)-1)
		}
	}
	if len(kept) == 4096 {
		if prefix != "" && all[kept[0]].upTo > now-32*24*60*60*1000 {
			return instruction.LimitReached
		}
		all[kept[0]].ref = ""
	}
	n.refs.retractions = append(all, made)
	return instruction.Settled
}

func (n *Ledger) isRetracted(in instruction.Instruction, s instruction.Signature) bool {
	return s.Member != in.Sender() && slices.ContainsFunc(n.refs.retractions, func(one retraction) bool {
		return one.member == s.Member && s.SignedAt <= one.upTo && (one.ref == "" || one.ref == in.Ref)
	})
}

func (n *Ledger) lacksConsent(in instruction.Instruction) bool {
	rest := in
	rest.Signatures = slices.DeleteFunc(slices.Clone(in.Signatures), func(s instruction.Signature) bool { return n.isRetracted(in, s) })
	return len(rest.Signatures) < len(in.Signatures) && !(in.Kind.ByOperators() && n.authorised(rest))
}
