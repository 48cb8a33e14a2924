package bulk

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestLinesInOrderWaitForOneThatAwaitsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waiting, settled := &receipt.Receipt{Outcome: instruction.AwaitingTurn}, &receipt.Receipt{Outcome: instruction.Settled}
		turn, lines := time.Now().Add(time.Minute), []Line{{signers: signers}, {signers: signers}}
		status := func(context.Context, instruction.Signer, string) (client.Status, error) {
			if time.Now().Before(turn) {
				return client.Status{Receipt: waiting}, nil
			}
			return client.Status{Receipt: settled}, nil
		}
		options := Options{InOrder: true, Patience: 40 * time.Second}
		if options.mustStopAt(lines, options.pastTurn(t.Context(), status, lines, Answer{Receipt: waiting})) == nil {
			t.Error("the next line may overtake one that still awaits its turn")
		}
		if answer := options.pastTurn(t.Context(), status, lines, Answer{Receipt: waiting}); answer.Receipt != settled || options.mustStopAt(lines, answer) != nil {
			t.Errorf("after its turn the line is %v", answer.Receipt.Outcome)
		}
	})
}
