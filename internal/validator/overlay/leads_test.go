package overlay

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// withSmallLeaves returns a cluster just after height 8, whose leaves have every relay for an uplink. Without the
// votes of d, a quorum needs a leaf.
func withSmallLeaves(t *testing.T, adjustments ...func(*genesis.File)) *cluster {
	c := newCluster(t, append(adjustments, func(file *genesis.File) {
		file.Parameters.Uplinks = 4
		for index, held := range []uint64{21, 21, 21, 29, 4, 4} {
			file.Validators[index].Stake = held
		}
	})...)
	c.upgraded = c.group("all") // They can follow any version.
	c.mustPlay("begin", "await abcd attested 8.* within=20s\nrun 600ms")
	return c
}

func (c *cluster) activeUplinks(leaf stake.Index) []stake.Index {
	uplinks := c.validators[leaf].router.uplinks
	return slices.DeleteFunc(slices.Clone(uplinks.List()), uplinks.Rests)
}

func TestALeafWithALeadHasOneMessageEachWayAndOneCheckForEachVote(t *testing.T) {
	c := withSmallLeaves(t)
	leaf, checks := c.validators[leafE].router, 0
	leaf.network().Keys = countingKeys{leaf.network().Keys, &checks}
	var messages []string
	c.onPost = func(p packet) {
		if p.from == leafE || p.to == leafE {
			messages = append(messages, fmt.Sprintf("%T", p.message)[len("*overlay."):])
		}
	}
	c.mustPlay("a pair", "await abcd attested 10.0\nrun 600ms\nexpect e final 7.0\nexpect e signs seal 10.0\nrefute e signs seal 9.0")
	slices.Sort(messages)
	if want := []string{"Candidate", "Certified", "Combined", "Combined", "Votes", "Votes", "Votes", "Votes"}; !slices.Equal(messages, want) || checks != 4 {
		t.Errorf("it had the messages %v, and %d checks", messages, checks)
	}
}

func TestLeavesHaveNoLeadBeforeVersion4(t *testing.T) {
	c := withSmallLeaves(t, func(file *genesis.File) { file.Version = genesis.Version3 })
	c.onPost = func(p packet) {
		if tag := p.message.Append(nil)[0]; tag == choiceTag || tag == combinedTag {
			t.Errorf("%s sent a %T, for which an older build would ban it", nameOf(p.from), p.message)
		}
	}
	c.mustPlay("five pairs", "await all final 17.0 within=15s")
}

// cutLeads parts both leaves from their leads, without a word, and leaves the other relays short of a quorum.
func (c *cluster) cutLeads(script string) {
	for _, leaf := range []stake.Index{leafE, leafF} {
		c.mustPlay("cut", fmt.Sprintf(script, nameOf(c.activeUplinks(leaf)[0]), nameOf(leaf)))
	}
	c.mustPlay("d votes no more", "drop ratify from=d\ndrop seal from=d\ndrop attest from=d\ndrop ratify to=d from=abc\ndrop seal to=d from=abc")
}

func TestALeadThatFallsSilentCostsOneSlowRound(t *testing.T) {
	c := withSmallLeaves(t)
	before := c.activeUplinks(leafE)
	c.cutLeads("drop from=%[1]s to=%[2]s\ndrop from=%[2]s to=%[1]s")
	c.mustPlay("the first pair", "await abc signs ratify 9.*\nawait abc final 9.* within=400ms\nrun 600ms")
	if after := c.activeUplinks(leafE); len(after) != 1 || after[0] == before[0] {
		t.Errorf("it used %v, and uses %v", before, after)
	}
}

func TestLeadsThatDropVotesCostOneSlowRoundInEachPair(t *testing.T) {
	c := withSmallLeaves(t)
	for height := 9; height < 15; height += 2 {
		c.mustPlay("anew", "heal")
		c.cutLeads("drop from=%[2]s to=%[1]s")
		c.mustPlay("a pair", fmt.Sprintf("await abc signs ratify %[1]d.*\nawait abc final %[1]d.* within=600ms\nrun 600ms", height))
	}
}

func TestALeafThatItsLeadStarvesTakesAnother(t *testing.T) {
	c := withSmallLeaves(t)
	lead := c.activeUplinks(leafE)[0]
	c.mustPlay("starved", fmt.Sprintf("drop from=%s to=e\nawait abcd signs ratify 9.0\nawait e final 9.0 within=1300ms", nameOf(lead)))
	c.mustPlay("the next pair", "await abcd signs ratify 11.0\nawait e signs seal 12.0 within=200ms")
}

func TestALeafTurnsAtOnceFromALeadWhoseLinkBreaks(t *testing.T) {
	c := withSmallLeaves(t)
	leaf, lead := c.validators[leafE], c.activeUplinks(leafE)[0]
	c.mustPlay("in mid-pair", fmt.Sprintf("drop from=%s to=e\nhold seal 10.0\nawait abcd signs seal 10.0", nameOf(lead)))
	leaf.carryOut(leaf.router.Disconnected(c.now, lead))
	c.mustPlay("then", "await e signs seal 10.0 within=25ms")
}

func TestAFalseHalfOfACombinedMessageEarnsABan(t *testing.T) {
	for _, isBlockFalse := range []bool{false, true} {
		c := withSmallLeaves(t)
		c.faulty.Add(relayD)
		c.mustPlay("e is told nothing", "drop to=e\nawait a signs ratify 9.0")
		block, seal := *c.blockNamed("9.0").Outline(), c.Certify(c.blockNamed("8.0").Statement(chain.Seal))
		if c.validate(&block); isBlockFalse {
			block.Check.Sum = seal.Sum
		} else {
			seal.Sum = block.Check.Sum
		}
		leaf := c.validators[leafE]
		leaf.carryOut(leaf.router.Receive(c.now, relayD, &Combined{Certificate: seal, Block: &block}))
		c.mustPlay("then", "expect e bans d\nrefute e final 7.0\nrefute e signs ratify 9.0")
	}
}

func TestACommitteeThatLacksItsLeavesValidatesInTimeAndWakesNobody(t *testing.T) {
	c := withSmallLeaves(t)
	before := c.activeUplinks(leafE)
	for _, leaf := range []stake.Index{leafE, leafF} {
		c.mustPlay("cut", fmt.Sprintf("drop propose from=%s to=%s", nameOf(c.activeUplinks(leaf)[0]), nameOf(leaf)))
	}
	c.onPost = func(p packet) {
		if _, wakes := p.message.(*Recall); wakes {
			t.Errorf("%s has woken %s", nameOf(p.from), nameOf(p.to))
		}
	}
	c.mustPlay("without d's seats", "drop validate from=d\ndrop validate to=d\nawait abc signs validate 9.0\nrun 150ms\nrefute abc signs ratify 9.0\nawait abc signs ratify 9.0 within=150ms\nawait ef signs ratify 9.0 within=50ms")
	if after := c.activeUplinks(leafE); slices.Equal(after, before) {
		t.Errorf("e still uses %v, which showed it no candidate", after)
	}
}

func TestQuickBlocksBringNoMoreSealsToALeafNorRollsToARelay(t *testing.T) {
	c := withSmallLeaves(t, func(file *genesis.File) { file.Parameters.BlockInterval = 500 })
	c.mustPlay("leads are chosen", "run 2s")
	heights := map[string]map[uint64]bool{"seals": {}, "rolls": {}}
	c.onPost = func(p packet) {
		if certificate := CertificateIn(p.message); certificate != nil && certificate.Kind == chain.Seal && p.to == leafE {
			heights["seals"][certificate.Height] = true
		} else if roll, is := p.message.(*Roll); is {
			heights["rolls"][roll.Votes.Height] = true
		}
	}
	before := c.activeUplinks(leafE)
	c.mustPlay("twelve blocks", "run 6s")
	leaf, relay := c.validators[leafE].router, c.validators[relayA].router
	for what, seen := range heights {
		if len(seen) < 3 || len(seen) > 4 {
			t.Errorf("there were %s of %d heights", what, len(seen))
		}
	}
	if behind := relay.Status().Final - leaf.Status().Final; behind > 8 || !slices.Equal(c.activeUplinks(leafE), before) {
		t.Errorf("it is %d heights behind, and has gone from %v to %v", behind, before, c.activeUplinks(leafE))
	}
	c.mustPlay("a relay goes", "stop c\nrun 1200ms")
	if present, _ := relay.Presence(); present.Has(relayC) {
		t.Error("the roll still has it")
	}
}

func TestAnUplinkThatRestsRemindsALeafWhoseDiskWasRolledBack(t *testing.T) {
	c := withSmallLeaves(t)
	lead := nameOf(c.activeUplinks(leafE)[0])
	c.mustPlay("an old copy", "run 2s\nback-up e\nrun 10s\nstop e\nroll-back e\nstop "+lead)
	reminded := false
	c.onPost = func(p packet) {
		reminder, is := p.message.(*Reminder)
		reminded = reminded || is && reminder.Vote.Height > 12
	}
	if c.mustPlay("without its lead", "start e\nrun 100ms"); !reminded {
		t.Error("no uplink has shown it a vote that its record lacks")
	}
}

func TestALeafLearnsOfASealWithinSecondsHoweverLongTheInterval(t *testing.T) {
	c := newCluster(t, func(file *genesis.File) { file.Parameters.BlockInterval, file.Validators[leafE].Stake = 10_000, 1 })
	c.mustPlay("a pair", "await a final 7.* within=60s\nrefute e final 7.*\nawait e final 7.* within=3100ms")
}
