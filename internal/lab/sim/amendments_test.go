package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// amendable returns a running world of ten validators, whose operators amend only what a test tells them to.
func amendable(t *testing.T, parameters genesis.Parameters) *world {
	t.Parallel()
	w := must.Get(Study{Stakes: []uint64{250, 150, 150, 150, 150, 50, 40, 40, 10, 10}, Parameters: parameters, Changes: true}.world(0))
	w.operators.anchor = w.machines[0]
	return w.warmUp()
}

// An upgrade waits for its builds. A relay signs twice in the name of the upgrade's joint electorate, which votes on
// nothing yet, and then signs twice in earnest. Whoever runs "tidewater convict" has the handovers, and no proposed change.
func TestADecoyDoesNotHideTheEvidenceThatConvicts(t *testing.T) {
	w := amendable(t, withRelays(4))
	w.operators.amend(w.operators.approve(&epoch.Upgrade{Version: chain.FirstVersion + 1, Parameters: withRelays(4)}))
	w.run(10 * time.Second)
	culprit := w.machines[4]
	w.judge.excuse(culprit.index)
	signTwice := func(electorate chain.Electorate, epochID chain.Hash) {
		for block := range byte(2) {
			statement := chain.Statement{Kind: chain.Ratify, Electorate: electorate, Height: w.judge.nextHeight(), Iteration: 7, Block: chain.Hash{block}}
			ballot := overlay.Ballot{Signer: culprit.index, Signature: culprit.keys[0].Signer.Sign(chain.VoteMessage(w.network.ID, epochID, statement))}
			payload := (&overlay.Votes{Statement: statement, Ballots: []overlay.Ballot{ballot}}).Append(nil)
			for _, relay := range w.machines[:4] {
				relay.process.post(false, func(now time.Time) { relay.process.engine.Receive(now, culprit.index, peer.Consensus, payload) })
			}
		}
		w.run(4 * time.Second)
	}
	signTwice(chain.Jointly(1), w.judge.ledger.Amendments.Next.ID)
	signTwice(chain.Alone(0), w.network.ID)
	signTwice(chain.Jointly(1), w.judge.ledger.Amendments.Next.ID)
	must.Succeed(t, w.failure)
	for _, relay := range w.machines[:4] {
		proofs := relay.process.engine.Evidence()
		if len(proofs) != 1 {
			t.Fatalf("%v has %d proofs", relay, len(proofs))
		}
		if _, err := proofs[0].Verify(w.founded.Fork().Current()); err != nil {
			t.Errorf("the evidence of %v can't be used: %v", relay, err)
		}
	}
}
