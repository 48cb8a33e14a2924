package restart

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// The relay names a batch that nobody can have, since its hash is made up.
func TestADraftDoesNotRestOnABatchThatARelayOnlyClaims(t *testing.T) {
	if openbug.Fails(t, 1498, "it goes on from height 12") {
		return
	}
	w := newWorld(t)
	blocks, withheld := w.grow(nil, 10, 0), chain.Hash{7}
	later := w.grow(append(blocks, w.Child(blocks[10], chain.Results{}, withheld)), 12, 0)
	later[11].Check = w.Certify(later[11].Statement(chain.Check))
	survey, liar := w.survey(blocks, 100), w.report(3, blocks, 100)
	liar.Tip, liar.Blocks, liar.Batches = w.lastFinal(later).Seal(), later[10:], []chain.Hash{withheld}
	survey.AddReport("liar", liar)
	if handovers, _, err := survey.Draft(Options{}); err == nil && handovers[0].Header.Height > 10 {
		t.Errorf("it goes on from height %d", handovers[0].Header.Height)
	}
}

func TestSignersNeedNotTrustTheDrafterForWhereTheChainsParted(t *testing.T) {
	if openbug.Fails(t, 1498, "the signers' check passes") {
		return
	}
	w := newWorld(t)
	common := w.grow(nil, 4, 0)
	kept, rival := w.grow(common, 40, 1), w.grow(common, 40, 2)
	survey := w.survey(kept, 100)
	survey.AddReport("d", w.report(3, rival, 100))
	handovers, _, err := survey.Draft(Options{Keep: "a", DeclareLoss: true})
	must.Succeed(t, err)
	proof, change := must.Get(survey.Prove(handovers)), handovers[0].Change
	change.Restart.Kept = change.Restart.Kept[10:]
	change.Restart.Lost[0] = change.Restart.TracedMark()
	file := File{Handovers: []*epoch.Handover{epoch.NewRestart(change.Number, change.Base, change.Restart)}, Ancestry: proof}
	if _, _, err := file.Check(w.History); err == nil && change.Restart.IsTraced() && change.Restart.Keeps(5, rival[5].Hash()) {
		t.Error("the signers' check passes a restart that keeps a block of the other chain")
	}
}

func TestABackupFromBeforeAnOperatorsAdmissionAndARestartCanBeGoneOnFrom(t *testing.T) {
	if openbug.Fails(t, 1555, "find a later ledger") {
		return
	}
	must.Succeed(t, draftFromBefore(t, func(base *epoch.Epoch) epoch.Terms {
		newcomer := epoch.Operator{Member: 4242, Key: genesis.Key(ledgertest.Key(4242, 0))}
		return &epoch.SetOperators{Operators: append(base.Operators[:2:2], newcomer), Threshold: 2}
	}))
}
