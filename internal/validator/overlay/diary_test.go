package overlay

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// A diary is what validators have done, in the words that stories use.
type diary struct {
	entries  []*entry
	printed  int // entries before this one are closed
	transfer chain.Hash
}

// An entry gathers all who did one thing, from when the first did.
type entry struct {
	at   time.Duration
	fact string
	who  stake.Set
}

func (c *cluster) note(who stake.Index, fact string) {
	for _, entry := range c.entries[c.printed:] {
		if entry.fact == fact {
			entry.who.Add(who)
			return
		}
	}
	c.entries = append(c.entries, &entry{c.now.Sub(c.start), fact, stake.SetOf(who)})
}

// who returns everyone of whom a fact that starts with these words was ever noted.
func (d *diary) who(words []string) (who stake.Set) {
	for _, entry := range d.entries {
		if startsWith(entry.fact, words) {
			who.AddAll(entry.who)
		}
	}
	return who
}

// transcript returns the new entries, without the hidden kinds.
func (d *diary) transcript(hidden [][]string) string {
	var text strings.Builder
	for _, entry := range d.entries[d.printed:] {
		if !slices.ContainsFunc(hidden, func(words []string) bool { return startsWith(entry.fact, words) }) {
			fmt.Fprintf(&text, "%5.1fs  %-6s  %s\n", entry.at.Seconds(), namesOf(entry.who), entry.fact)
		}
	}
	d.printed = len(d.entries)
	return text.String()
}

func (v *validator) report(effects Effects) {
	for _, attested := range effects.Attested {
		v.note(v.self, "attested "+blockName(attested.Statement(chain.Attest)))
	}
	for _, final := range effects.Final {
		v.note(v.self, "final "+blockName(final.Statement(chain.Seal)))
		if block := v.blocks[blockName(final.Statement(chain.Seal))]; block != nil && slices.Contains(block.Batches, v.transfer) {
			v.note(v.self, "settles the transfer in "+blockName(final.Statement(chain.Seal)))
		}
	}
	for _, record := range effects.Save {
		if handover := record.Handover; handover != nil {
			v.note(v.self, fmt.Sprint("proves epoch ", handover.Change.Number, " at ", handover.Header.Height))
		}
	}
	for _, evidence := range effects.Evidence {
		rule, err := evidence.Verify(v.Network.Network)
		if err != nil {
			v.Fatalf("%s reported bad evidence: %v", nameOf(v.self), err)
		}
		v.note(v.self, fmt.Sprintf("proves that %s broke %s", nameOf(evidence.First.Signer), rule))
	}
	for _, offence := range effects.Offences {
		if !v.faulty.Has(offence.Peer) {
			v.Fatalf("%s banned honest %s for %s", nameOf(v.self), nameOf(offence.Peer), offence.Reason)
		}
		v.note(v.self, fmt.Sprintf("bans %s for %s", nameOf(offence.Peer), offence.Reason))
	}
	v.reportStatus(v.router.Status())
}

var standings = map[consensus.Standing]string{consensus.Voting: "may vote", consensus.SittingOut: "sits out", consensus.WithoutRecord: "lacks a record"}

func (v *validator) reportStatus(status Status) {
	if status.NonceAt != v.status.NonceAt {
		v.note(v.self, fmt.Sprint("sees its nonce at ", status.NonceAt))
	}
	if status.Emergency && !v.status.Emergency {
		v.note(v.self, fmt.Sprint("emergency at ", status.Ratified+1))
	}
	if status.Stalled && !v.status.Stalled {
		v.note(v.self, fmt.Sprint("stalled at ", status.Ratified+1))
	}
	if ready := status.Readiness; ready.Stake > 0 && !slices.Equal(ready.Signers, v.status.Readiness.Signers) {
		v.note(v.self, fmt.Sprintf("sees %s ready with %d of %d", namesOf(ready.Signers), ready.Stake, ready.Total))
	}
	if status.Electorate != v.status.Electorate && status.Electorate.IsJoint() {
		v.note(v.self, fmt.Sprint("joint with epoch ", status.Electorate.Epoch(), " from ", status.Ratified+1))
	} else if status.Electorate != v.status.Electorate {
		v.note(v.self, fmt.Sprint("in epoch ", status.Electorate.Epoch(), " from ", status.Ratified+1))
	}
	if status.Standing != v.status.Standing {
		v.note(v.self, standings[status.Standing])
	}
	v.status = status
}

// startsWith matches whole words. A word like "2.*" stands for any iteration.
func startsWith(text string, words []string) bool {
	fields := strings.Fields(text)
	return len(fields) >= len(words) && slices.EqualFunc(fields[:len(words)], words, func(field, word string) bool {
		prefix, wild := strings.CutSuffix(word, "*")
		return field == word || wild && strings.HasPrefix(field, prefix)
	})
}

func nameOf(validator stake.Index) string { return string(rune('a' + validator)) }

func namesOf(validators stake.Set) (names string) {
	for validator := range validators.All() {
		names += nameOf(validator)
	}
	return names
}

// blockName is "height.iteration", and names the parent unless that is of iteration 0, or the block closes it.
func blockName(s chain.Statement) string {
	if s.ParentIteration == 0 || chain.IsClosing(s.Height) {
		return fmt.Sprintf("%d.%d", s.Height, s.Iteration)
	}
	return fmt.Sprintf("%d.%d on %d.%d", s.Height, s.Iteration, s.Height-1, s.ParentIteration)
}

func statementName(s chain.Statement) string { return fmt.Sprint(s.Kind, " ", blockName(s)) }
