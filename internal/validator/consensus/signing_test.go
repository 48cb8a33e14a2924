package consensus

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func statement(kind chain.Kind, height uint64, iteration uint32, block byte) chain.Statement {
	return chain.Statement{Kind: kind, Height: height, Iteration: iteration, Block: chain.Hash{block}}
}

func ratifyOn(parentIteration uint32) chain.Statement {
	return chain.Statement{Kind: chain.Ratify, Height: 6, ParentIteration: parentIteration}
}

func TestTheSigningRulesHoldInEitherOrderAndAtTheTipsOwnHeight(t *testing.T) {
	for name, c := range map[string]struct {
		a, b      chain.Statement
		permitted bool
	}{
		"the same vote again":           {statement(chain.Ratify, 5, 1, 1), statement(chain.Ratify, 5, 1, 1), true},
		"two candidates":                {statement(chain.Propose, 5, 1, 1), statement(chain.Propose, 5, 1, 2), false},
		"two blocks of an iteration":    {statement(chain.Ratify, 5, 1, 1), statement(chain.Ratify, 5, 1, 2), false},
		"blocks of two iterations":      {statement(chain.Ratify, 5, 1, 1), statement(chain.Ratify, 5, 2, 2), true},
		"a seal and a lower iteration":  {statement(chain.Seal, 5, 1, 1), statement(chain.Ratify, 5, 0, 2), false},
		"a seal and a higher iteration": {statement(chain.Seal, 5, 1, 1), statement(chain.Ratify, 5, 2, 2), true},
		"a child of a higher iteration": {statement(chain.Attest, 5, 1, 1), ratifyOn(2), false},
		"a child of a lower iteration":  {statement(chain.Attest, 5, 1, 1), ratifyOn(0), true},
		"two checks of an iteration":    {statement(chain.Check, 5, 1, 1), statement(chain.Check, 5, 1, 2), true},
	} {
		for _, pair := range [][2]chain.Statement{{c.a, c.b}, {c.b, c.a}} {
			rules := signingRules{breach: chain.Breach}
			rules.commit(pair[0], nil)
			rules.forgetBelow(5)
			if rules.permits(pair[1]) != c.permitted {
				t.Errorf("%s: after %v, it is wrong about %v", name, pair[0], pair[1])
			}
		}
	}
}

func TestAVoteIsSavedOnceAndAfterItsTip(t *testing.T) {
	rules, tip := signingRules{breach: chain.Breach}, &chain.Certificate{Statement: statement(chain.Ratify, 4, 0, 1)}
	seal, ratify := tip.As(chain.Seal), statement(chain.Ratify, 5, 0, 2)
	if records := rules.commit(seal, tip); len(records) != 2 || records[0].Tip != tip || *records[1].Signed != seal {
		t.Errorf("the first vote on a tip saves %+v", records)
	}
	if records := rules.commit(ratify, tip); len(records) != 1 || *records[0].Signed != ratify {
		t.Errorf("the second saves %+v", records)
	}
	for _, kind := range []chain.Kind{chain.Ratify, chain.Validate, chain.Check, chain.Execute, chain.Request, chain.Ready} {
		if records := rules.commit(ratify.As(kind), tip); len(records) > 0 {
			t.Errorf("%v waits for the disk", kind)
		}
	}
	if rules.forgetBelow(5); len(rules.signed) != 1 {
		t.Errorf("it still remembers %v", rules.signed)
	}
}

func TestASignerNeedsItsAdmissionAndTheRulesAndStopsForAFork(t *testing.T) {
	s := newTestCore(t, aRelay).signer
	s.admission.from = 5
	for _, step := range []struct {
		statement chain.Statement
		fork      *chain.Fork
		want      bool
	}{
		{statement(chain.Ratify, 4, 0, 1), nil, false},
		{statement(chain.Ratify, 5, 0, 1), nil, true},
		{statement(chain.Ratify, 5, 0, 2), nil, false},
		{statement(chain.Ratify, 5, 1, 2), new(chain.Fork), false},
	} {
		if s.finality.fork = step.fork; s.vote(step.statement) != step.want {
			t.Errorf("it signs %v: %t", step.statement, !step.want)
		}
	}
	if len(s.out.Votes) != 1 || len(s.out.Save) != 1 {
		t.Errorf("it sends %v, and saves %v", s.out.Votes, s.out.Save)
	}
}
