package epoch

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Describe says all that an amendment would do to an epoch, a line for each thing. It is what operators read before they sign.
func (a *Amendment) Describe(base *Epoch) (lines []string) {
	say := func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }
	switch terms := a.Terms.(type) {
	case *SetStakes:
		for _, n := range terms.Newcomers {
			say("add %q with a stake of %d%s, and the public key %x%x%x", n.Name, n.Stake, located(n.Addresses), n.VoteKey[:], n.Proof[:], n.NetworkKey[:])
		}
		for _, set := range terms.Stakes {
			say("set the stake of %s to %d", named(base, int(set.Validator)), set.Amount)
		}
	case *SetOperators:
		say("replace the operators with these, of whom %d must sign", terms.Threshold)
		for _, operator := range terms.Operators {
			say("make member %d an operator, with the key %x", operator.Member, operator.Key[:])
		}
	case *SetBuilds:
		terms.describe(base, say)
	case *SetRelays:
		terms.describe(base, say)
	case *Upgrade:
		say("run protocol version %d, from height %d or once enough stake is ready, whichever is later", terms.Version, terms.Height)
		lines = append(lines, describeParameters(base, terms.Parameters)...)
	case *RotateKeys:
		say("give %s the network key %x%s, and the vote key %x…", named(base, int(terms.Validator)), terms.NetworkKey[:], located(terms.Addresses), terms.VoteKey[:8])
	case *ReplaceOperatorKey:
		say("give operator %d the key %x", terms.Member, terms.Key[:])
	case *Convict:
		rule, _ := chain.Breach(terms.Evidence.First.Statement, terms.Evidence.Second.Statement)
		say("take the stake of %s, which broke the rule %q at height %d", named(base, int(terms.Evidence.First.Signer)), rule, terms.Evidence.First.Height)
	}
	return lines
}

func named(table *Epoch, validator int) string {
	if validator >= len(table.Validators) {
		return fmt.Sprint("validator ", validator)
	}
	return fmt.Sprintf("validator %d (%s)", validator, table.Validators[validator].Name)
}

func located(at Addresses) (text string) {
	for _, part := range [][2]string{{"peers at", at.Peer}, {"ledger nodes at", at.Ledger}, {"desks at", at.API}, {"region", at.Region}} {
		if part[1] != "" {
			text += fmt.Sprintf(", %s %s", part[0], part[1])
		}
	}
	return text
}

// describeParameters gives every parameter, and first those that differ from the base's. An upgrade sets them all, and
// the reader's base may be out of date: what looks unchanged to an offline machine may undo a later upgrade.
func describeParameters(base *Epoch, parameters genesis.Parameters) []string {
	var changed, others []string
	was, is := byName(base.Parameters), byName(parameters)
	for _, name := range slices.Sorted(maps.Keys(is)) {
		if string(was[name]) != string(is[name]) {
			changed = append(changed, fmt.Sprintf("change %s from %s to %s", name, was[name], is[name]))
		} else {
			others = append(others, fmt.Sprintf("set %s to %s, as it was in epoch %d", name, is[name], base.Number))
		}
	}
	return append(changed, others...)
}

func byName(parameters genesis.Parameters) (values map[string]json.RawMessage) {
	text, _ := json.Marshal(parameters) // Can't fail: they are numbers and flags.
	_ = json.Unmarshal(text, &values)
	return values
}
