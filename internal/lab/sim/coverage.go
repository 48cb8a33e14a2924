package sim

import (
	"fmt"
	"strings"
	"sync/atomic"
)

// Coverage counts what happened to changes of the table in some runs. It shows that they
// tested what they were meant to. It is safe for concurrent use.
type Coverage struct{ counts [occasions]atomic.Int64 }

type occasion int

const (
	handovers occasion = iota
	withdrawals
	rivalTransitions
	powerCuts
	partedTables
	sleepers
	promotions
	demotions
	twinsInChanges
	occasions
)

var occasionNames = [occasions]string{
	handovers:        "handovers",
	withdrawals:      "changes withdrawn",
	rivalTransitions: "heights with ratified rivals that name different electorates",
	powerCuts:        "power cuts during a change",
	partedTables:     "partitions between the two tables",
	sleepers:         "starts two or more handovers behind",
	promotions:       "leaves that became relays",
	demotions:        "relays that became leaves",
	twinsInChanges:   "handovers with twins among the voters",
}

func (c *Coverage) add(what occasion) {
	if c != nil {
		c.counts[what].Add(1)
	}
}

func (c *Coverage) String() string {
	var text strings.Builder
	for what, name := range occasionNames {
		fmt.Fprintf(&text, "%9d %s\n", c.counts[what].Load(), name)
	}
	return text.String()
}
