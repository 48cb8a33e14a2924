package main

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestALockedTradeIsListedAsWaitingForItsAgent(t *testing.T) {
	for _, step := range []instruction.Outcome{instruction.Locked, instruction.BeingPaid} {
		var row strings.Builder
		writeTrade(&row, genesis.Calendar{}, 2, client.OpenTrade{Instruction: *lockedSide(1, 2, 4, 10, 150), Step: step, Lapse: instruction.MaxTime})
		if !strings.HasPrefix(row.String(), "member 3, its agent ("+step.String()+")\t") || !strings.Contains(row.String(), "\tUSD\t1.50 outside\t") {
			t.Error(row.String())
		}
	}
}
