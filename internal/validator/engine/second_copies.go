package engine

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// longestCopy (0.25 to 0.5 s) is for how many reviews a verdict waits for the standby's.
const longestCopy = 2

// secondCopies holds back the active ledger node's word that a candidate is fit, until the standby has the batches on its disk too.
// It is for a relay that has the stake to vouch alone. If its active machine were lost just then, nobody would have a block that is ratified.
type secondCopies struct {
	// copied are the last candidates that the standby has judged.
	copied []chain.Hash
	held   []heldVerdict
	due    []link.Report
}

type heldVerdict struct {
	link.Verdict
	reviews int
}

// holdBack takes the active one's verdict, and reports whether that must wait.
func (c *secondCopies) holdBack(verdict link.Verdict) bool {
	if !verdict.Fit || slices.Contains(c.copied, verdict.Candidate) {
		return false
	}
	c.held = append(c.held, heldVerdict{Verdict: verdict})
	return true
}

// note takes the standby's verdict.
func (c *secondCopies) note(verdict link.Verdict) {
	c.copied = append(c.copied[max(0, len(c.copied)+1-keptWork):], verdict.Candidate)
	c.end(func(held heldVerdict) bool { return held.Candidate == verdict.Candidate })
}

func (c *secondCopies) review() {
	for i := range c.held {
		c.held[i].reviews++
	}
	c.end(func(held heldVerdict) bool { return held.reviews >= longestCopy })
}

func (c *secondCopies) end(isDue func(heldVerdict) bool) {
	for _, held := range c.held {
		if isDue(held) {
			c.due = append(c.due, held.Verdict)
		}
	}
	c.held = slices.DeleteFunc(c.held, isDue)
}

// release returns the verdicts that have waited enough.
func (c *secondCopies) release() (due []link.Report) {
	due, c.due = c.due, nil
	return due
}
