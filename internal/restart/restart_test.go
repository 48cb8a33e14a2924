package restart

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

type world struct{ *chaintest.Network }

func newWorld(t *testing.T) world { return world{chaintest.New(t, []uint64{1, 1, 1, 1})} }

// grow returns a chain up to a height. Chains with different marks are rivals.
func (w world) grow(blocks []*chain.Block, height int, mark byte) []*chain.Block {
	if blocks = slices.Clone(blocks); blocks == nil {
		blocks = append(blocks, w.Origin.Block)
	}
	for len(blocks) <= height {
		blocks = append(blocks, w.Child(blocks[len(blocks)-1], chain.Results{State: chain.Hash{mark}}))
	}
	return blocks
}

func (w world) lastFinal(blocks []*chain.Block) chain.FinalBlock {
	return w.Finalize(blocks[len(blocks)-2], blocks[len(blocks)-1])
}

// report is that of a sound validator whose tip is a chain's last block, with so many of its ledger's headers.
func (w world) report(validator int, blocks []*chain.Block, heights int) *Report {
	final, key := w.lastFinal(blocks), w.VoteKeys[validator]
	halt := &epoch.Halt{Height: final.Height + 1}
	report := &Report{Key: key.Public(), Halt: halt, Signature: key.Sign(halt.Message(w.ID)), Tip: final.Seal(), Proofs: []*chain.Finality{final.Finality}}
	for _, block := range blocks[max(1, len(blocks)-1-heights) : len(blocks)-1] {
		report.Ledger = append(report.Ledger, block.Header)
	}
	report.MayHaveOlder = len(report.Ledger) == heights
	return must.Get(ParseReport(report.Marshal(w.ID), w.ID))
}

func (w world) survey(blocks []*chain.Block, heights int) *Survey {
	survey := NewSurvey(w.History.Fork())
	for validator, name := range []string{"a", "b", "c"} {
		survey.AddReport(name, w.report(validator, blocks, heights))
	}
	return survey
}

// Bug 925.
func TestSignersNeedNotTrustWhoeverDrafts(t *testing.T) {
	w := newWorld(t)
	blocks := w.grow(nil, 10, 0)
	for name, falsify := range map[string]func(*epoch.Restart, *Ancestry){
		"":              func(*epoch.Restart, *Ancestry) {},
		"other results": func(terms *epoch.Restart, _ *Ancestry) { terms.Base.Results.State[0]++ },
		"other results in the proof too": func(terms *epoch.Restart, proof *Ancestry) {
			terms.Base.Results.State[0]++
			proof.Headers[0] = terms.Base
		},
		"a certificate that no quorum has signed": func(terms *epoch.Restart, proof *Ancestry) {
			terms.Base.Results.State[0]++
			proof.Headers[0], proof.Certificate = terms.Base, w.Certify(terms.Base.Statement(chain.Ratify), 0, 1)
		},
		"a block that is only validated": func(_ *epoch.Restart, proof *Ancestry) { proof.Certificate = blocks[10].Validation },
		"a false ancestor":               func(terms *epoch.Restart, _ *Ancestry) { terms.Kept = []chain.Hash{{1}} },
		"an ancestor without proof":      func(terms *epoch.Restart, _ *Ancestry) { terms.Kept = []chain.Hash{{1}, blocks[9].Hash()} },
	} {
		survey := w.survey(blocks, 100)
		handovers, _, err := survey.Draft(Options{})
		must.Succeed(t, err)
		proof, change := must.Get(survey.Prove(handovers)), handovers[0].Change
		falsify(change.Restart, proof)
		file := File{Handovers: []*epoch.Handover{epoch.NewRestart(change.Number, change.Base, change.Restart)}, Ancestry: proof}
		_, _, err = must.Get(ParseFile(file.Marshal(w.ID), w.ID)).Check(w.History)
		if name == "" && err != nil || name != "" && (err == nil || !strings.Contains(err.Error(), "not proven")) {
			t.Errorf("with %q: %v", name, err)
		}
	}
}

// Bug 926.
func TestAForkFromBeforeTheReportsBeginIsNotTakenAsCommon(t *testing.T) {
	w := newWorld(t)
	common := w.grow(nil, 4, 0)
	kept, rival := w.grow(common, 40, 1), w.grow(common, 40, 2)
	for name, showRival := range map[string]func(*Survey, int){
		"a desk's last receipt": func(s *Survey, _ int) { s.AddReceipt("receipt", w.lastFinal(rival).Finality, nil) },
		"a short chain's relay": func(s *Survey, heights int) {
			report := w.report(3, rival[:9], heights)
			report.Fork = chain.FindFork(w.lastFinal(rival[:9]).Lineage(), w.lastFinal(kept[:9]).Lineage())
			s.AddReport("d", report)
		},
	} {
		draft := func(heights int) ([]*epoch.Handover, error) {
			survey := w.survey(kept, heights)
			showRival(survey, heights)
			handovers, _, err := survey.Draft(Options{Keep: "a", DeclareLoss: true})
			if err == nil {
				_, err = survey.Prove(handovers)
			}
			return handovers, err
		}
		if _, err := draft(10); !errors.Is(err, ErrTooShort) {
			t.Errorf("with %s and short reports: %v", name, err)
		}
		if terms := must.Get(draft(100))[0].Change.Restart; terms.Keeps(5, rival[5].Hash()) || len(terms.Lost) == 0 {
			t.Errorf("with %s, the other chain's first block is kept, or no loss is declared", name)
		}
	}
}

// Bug 1217.
func TestARestartNamesTheCanariesThatItOusts(t *testing.T) {
	from := &epoch.Epoch{Validators: []epoch.Validator{{Stake: 1}, {Stake: 1}, {Stake: 1}, {Stake: 1}}, Builds: epoch.Builds{Canaries: []stake.Index{3}}}
	next := &epoch.Epoch{Validators: []epoch.Validator{{}, {}, {Stake: 1}, {Stake: 1}}, Builds: from.Builds}
	if text := strings.Join(Describe(epoch.NewRestart(1000, from.ID, new(epoch.Restart)), from, next), "\n"); !strings.Contains(text, "[3] stop being canaries") {
		t.Errorf("it says:\n%s", text)
	}
}

// Bug 1491. A desk's receipt is above the base, and the headers between the two may be known or not.
func TestADraftSaysWhetherItHasTracedTheLostChain(t *testing.T) {
	w := newWorld(t)
	kept := w.grow(nil, 20, 0)
	for name, c := range map[string]struct {
		lost     []*chain.Block
		heights  int
		isTraced bool
	}{
		"the receipt follows the base":         {w.grow(kept, 22, 0), 4, true},
		"the chains parted below the list":     {w.grow(kept[:5], 30, 1), 4, false},
		"the list reaches back to the genesis": {w.grow(kept[:5], 30, 1), 100, true},
	} {
		survey := w.survey(kept, c.heights)
		survey.AddReceipt("desk", w.lastFinal(c.lost).Finality, nil)
		if handovers, _, err := survey.Draft(Options{DeclareLoss: true}); err != nil || handovers[0].Change.Restart.IsTraced() != c.isTraced {
			t.Errorf("%s: it says otherwise (%v)", name, err)
		}
	}
}

// Bug 1553.
func TestARestartFromABackupKeepsTheBuildsThatWereLastApproved(t *testing.T) {
	w := world{chaintest.New(t, []uint64{1, 1, 1, 1}, ledgertest.Found)}
	origin, blocks, approved := w.History.Fork(), w.grow(nil, 10, 0), []string{"0.9.0+new"}
	survey := w.survey(blocks, 100)
	later := w.Change(20, w.Approve(&epoch.SetBuilds{Approve: approved}, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0)))
	survey.sources[0].Handovers = []*epoch.Handover{later}
	handovers, _, err := survey.Draft(Options{DeclareLoss: true})
	must.Succeed(t, err)
	if next, _, err := origin.Latest().Restart(nil, handovers[0].Change); err != nil || !slices.Equal(next.Builds.Approved, approved) {
		t.Errorf("it does not approve the build that all run (%v)", err)
	}
}

// Bug 1554.
func TestAFileOfAnEarlierRestartShowsNoSurvivor(t *testing.T) {
	w := world{chaintest.New(t, []uint64{1, 1, 1, 1}, ledgertest.Found)}
	origin, blocks := w.History.Fork(), w.grow(nil, 10, 0)
	halted, withoutRecord := w.report(2, blocks, 100), &Report{Key: w.VoteKeys[3].Public(), Nonce: chain.Nonce{1}}
	first := w.SignRestart(origin.Latest(), &epoch.Restart{Base: blocks[10].Header, Nonces: []chain.Nonce{{1}}}, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))
	present := w.report(0, blocks, 100)
	present.Handovers, present.Halt, present.Nonce = []*epoch.Handover{first}, nil, chain.Nonce{2}
	for _, old := range []*Report{halted, withoutRecord} {
		survey := NewSurvey(origin)
		survey.AddReport("present", present)
		survey.AddReport("old", old)
		handovers, _, err := survey.Draft(Options{RetireAbsent: true})
		must.Succeed(t, err)
		if retired := handovers[1].Change.Restart.Stakes; len(retired) != 3 || len(survey.Doubts()) != 1 {
			t.Errorf("it retires %v, and doubts %q", retired, survey.Doubts())
		}
	}
}

// Bug 1832.
func TestKeepMustNameARelayThatIsOnOnlyOneChain(t *testing.T) {
	w := newWorld(t)
	common := w.grow(nil, 8, 0)
	survey := NewSurvey(w.History.Fork())
	for i, blocks := range [][]*chain.Block{common[:7], w.grow(common, 20, 1), w.grow(common, 30, 2), w.grow(common, 30, 2)} {
		survey.AddReport(string(rune('a'+i)), w.report(i, blocks, 100))
	}
	if handovers, _, err := survey.Draft(Options{Keep: "a", DeclareLoss: true}); !errors.Is(err, ErrForked) {
		t.Errorf("it drafts %d handovers: %v", len(handovers), err)
	}
	if handovers, _, err := survey.Draft(Options{Keep: "b", DeclareLoss: true}); err != nil || handovers[0].Header.Height > 20 {
		t.Errorf("it doesn't keep the shorter chain: %v", err)
	}
}

// draftFromBefore drafts from a backup that is older than a handover and a restart.
func draftFromBefore(t *testing.T, change func(*epoch.Epoch) epoch.Terms) error {
	w := world{chaintest.New(t, []uint64{1, 1, 1, 1}, ledgertest.Found)}
	survey := w.survey(w.grow(nil, 10, 0), 100)
	first, second := ledgertest.Signer(0, 0), ledgertest.Signer(1, 0)
	handover := w.Change(20, w.Approve(change(w.History.Latest()), first, second))
	earlier := w.Restart([]chain.Header{w.Header(chain.Alone(1), 24)}, first, second)
	for i, each := range survey.sources {
		each.Handovers, each.Halt, each.Nonce = []*epoch.Handover{handover, earlier}, nil, chain.Nonce{byte(1 + i)}
	}
	_, _, err := survey.Draft(Options{DeclareLoss: true})
	return err
}

// Bug 1555.
func TestABackupFromBeforeAHandoverAndARestartCanBeGoneOnFrom(t *testing.T) {
	must.Succeed(t, draftFromBefore(t, func(*epoch.Epoch) epoch.Terms {
		return &epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 2}}}
	}))
}

// Bug 1555.
func TestABackupFromBeforeNewOperatorsAndARestartCanBeGoneOnFrom(t *testing.T) {
	must.Succeed(t, draftFromBefore(t, func(base *epoch.Epoch) epoch.Terms {
		return &epoch.SetOperators{Operators: base.Operators[:2], Threshold: 2}
	}))
}

// Bug 1557.
func TestAChainThatStallsBeforeItsFirstBlockCanBeRestarted(t *testing.T) {
	w := newWorld(t)
	survey := NewSurvey(w.History.Fork())
	for i, name := range []string{"a", "b", "c", "d"} {
		survey.AddReport(name, &Report{Key: w.VoteKeys[i].Public(), Nonce: chain.Nonce{byte(1 + i)}, Ledger: []chain.Header{w.Origin.Header}})
	}
	_, _, err := survey.Draft(Options{})
	must.Succeed(t, err)
}

// Bug 1835. The validators have voted jointly with a table that only the lost ledgers had.
func TestATipOfAChangeThatNoLedgerHasIsALoss(t *testing.T) {
	w := newWorld(t)
	survey := w.survey(w.grow(nil, 10, 0), 100)
	for _, each := range survey.sources {
		each.Tip = &chain.Certificate{Statement: new(w.Header(chain.Jointly(1), 21)).Statement(chain.Ratify)}
	}
	if _, _, err := survey.Draft(Options{}); !errors.Is(err, ErrLoss) {
		t.Errorf("without the declaration: %v", err)
	}
	if handovers, losses, err := survey.Draft(Options{DeclareLoss: true}); err != nil || len(losses) != 1 || handovers[0].Header.Height != 10 {
		t.Errorf("it loses %v: %v", losses, err)
	}
}

// Bug 1836.
func TestTheSignersAreToldOfAnUpgradeThatIsUndone(t *testing.T) {
	w := world{chaintest.New(t, []uint64{1, 1, 1, 1}, ledgertest.Found)}
	survey, origin, parameters := w.survey(w.grow(nil, 10, 0), 100), w.History.Fork(), w.History.Latest().Parameters
	parameters.RefsKept /= 2
	upgrade := w.Change(20, w.Approve(&epoch.Upgrade{Version: w.History.Latest().Version, Parameters: parameters}, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0)))
	for i, each := range survey.sources {
		each.Handovers, each.Halt, each.Nonce = []*epoch.Handover{upgrade}, nil, chain.Nonce{byte(1 + i)}
	}
	handovers, _, err := survey.Draft(Options{DeclareLoss: true})
	must.Succeed(t, err)
	file := File{Handovers: handovers, Ancestry: must.Get(survey.Prove(handovers))}
	from, next, err := file.Check(origin)
	must.Succeed(t, err)
	if said := strings.Join(Describe(file.Restart(), from, next), "\n"); !strings.Contains(said, "undoes an upgrade") {
		t.Errorf("they are told:\n%s", said)
	}
}
