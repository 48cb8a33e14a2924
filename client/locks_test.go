package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
)

// Bug 1424.
func TestAnUnlockWithoutASecretIsSentOnlyIfThatIsMeant(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		chain.Run(testInterval / 2)
		c := warmClient(t, chain, nodesOf(chain))
		for _, isMeant := range []bool{false, true} {
			in := instruction.Instruction{Kind: instruction.Unlock, Ref: "U", By: 1, Target: "S", Unpaid: isMeant}
			if _, err := c.Transfer(testContext(t), &in, ledgertest.Signer(1, 0)); (err == nil) != isMeant || errors.As(err, new(*RejectedError)) == isMeant {
				t.Errorf("with Unpaid %v it gives %v", isMeant, err)
			}
		}
	})
}

// Bug 1435.
func TestAnAgentsRedirectionIsNotFollowed(t *testing.T) {
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if http.Redirect(w, r, "/inside", http.StatusTemporaryRedirect); r.URL.Path == "/inside" {
			t.Error("it has been followed")
		}
	}))
	defer agent.Close()
	if AskAgent(t.Context(), agent.URL, &instruction.Instruction{Lock: new(instruction.Lock)}) == nil {
		t.Error("a redirection has given hashes")
	}
}
