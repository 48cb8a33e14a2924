package node_test

import (
	"os"
	"os/exec"
	"testing"
)

// The choice is made by the environment, which parallel tests share, so this
// test runs itself in another process.
func TestTransfersSettleWhenProposersSendShreds(t *testing.T) {
	if os.Getenv("TIDEWATER_SPREADING") != "rotor" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "TIDEWATER_SPREADING=rotor")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	n := startNetwork(t, 4)
	n.transfer("with everyone")
	n.validators[0].stop()
	missed := n.transfer("without one")
	n.validators[0].start()
	n.validators[0].awaitVoting(missed.Height)
	n.validators[1].stop()
	n.transfer("needs its vote")
}
