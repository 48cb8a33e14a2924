package consensus

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// The attacker d and the leaves c, e and f are one unit of stake short of a quorum,
// so a single vote from relay a or b would ratify the wrong block.
func TestWrongResultsAreNotRatifiedWhileEveryLeafLags(t *testing.T) {
	for name, falsify := range map[string]func(*chain.Results){
		"outcomes": func(results *chain.Results) { results.Outcomes[0]++ },
		"state":    func(results *chain.Results) { results.State[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, func(file *genesis.File) {
				file.Parameters.MinimumRelays = 3
				for i, held := range []uint64{167, 167, 111, 333, 111, 111} {
					file.Validators[i].Stake = held
				}
			})
			c.mustPlay("start", "await all attested 4.* within=20s")
			c.busy, c.faulty = c.group("all"), stake.SetOf(relayD)
			c.mustPlay("nobody executes the parent", "await all attested 5.*\nstop d")

			wrong := c.pushWrongBlock(relayD, falsify)
			ratifies := "signs " + statementName(wrong.Statement(chain.Ratify))
			c.mustPlay("relays lag too", "run 500ms\nrefute abcef "+ratifies)

			c.resumeAllBut(c.group("cef"))
			c.mustPlay("only leaves lag", "transfer\nrun 5s\nrefute cef signs ratify 6.*\nrefute cef final 5.*")
			c.resumeAllBut(nil)
			c.mustPlay("nobody lags", "await cef settles the transfer\nrefute abcef "+ratifies)
			for _, final := range c.final[1:] {
				if final.Results != resultsOf(final.Parent) {
					t.Errorf("height %d is final with wrong results", final.Height)
				}
			}
		})
	}
}

// No validator votes on a stale ledger, so a quorum that needs slow leaves goes at their pace.
func TestLaggingLeavesPaceTheChainABlockAtATime(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.mustPlay("start", "await all attested 4.* within=20s\nstop d")
	c.busy = c.group("ef")
	c.mustPlay("leaves lag", "run 40s\nrefute ef catches up")

	leaves, relay := c.validators[leafE:], c.validators[relayA].core
	stuck := relay.Status().Ratified
	if ahead := stuck - leaves[0].core.Status().Final; ahead > 2 {
		t.Fatalf("the chain is %d heights ahead of the leaves", ahead)
	}
	c.busy = nil
	for _, leaf := range leaves {
		leaf.execute(leaf.core.forest.branch[:1])
	}
	c.busy = c.group("ef")
	c.mustPlay("they execute one block", "run 20s\nrefute ef catches up")
	if made := relay.Status().Ratified - stuck; made != 1 {
		t.Errorf("that made %d more heights", made)
	}
}

// pushWrongBlock shows everyone a child of the tip with false results and the warrant
// of a committee that is wholly corrupt, and then every vote that the attacker can give it.
func (c *cluster) pushWrongBlock(attacker stake.Index, falsify func(*chain.Results)) *chain.Block {
	parent := c.validators[relayA].core.forest.tipBlock()
	results := resultsOf(parent.Hash())
	falsify(&results)
	block := c.Child(parent, results)
	block.Warrant = c.Certify(c.WarrantFor(&block.Header))
	messages := []Message{&Warranted{block}}
	for _, kind := range []chain.Kind{chain.Ratify, chain.Attest, chain.Seal} {
		vote := c.Vote(block.Statement(kind), attacker)
		messages = append(messages, &Votes{vote.Statement, []Ballot{{attacker, vote.Signature}}})
	}
	for _, message := range messages {
		for _, v := range c.validators {
			c.post(packet{from: attacker, to: v.self, message: message})
		}
	}
	return block
}

// resumeAllBut has every running validator that isn't busy execute its branch.
func (c *cluster) resumeAllBut(busy stake.Set) {
	c.busy = busy
	for _, v := range c.validators {
		if v.core != nil {
			v.execute(v.core.forest.branch)
		}
	}
}
