package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

func shortBlocks(file *genesis.File) {
	file.Parameters.BlockInterval, file.Parameters.SequentialIterations = 500, 1
}

func TestALeafChecksABlockAndItsClosingBlockTogetherAndSignsOnce(t *testing.T) {
	c := withSmallLeaves(t, shortBlocks)
	c.mustPlay("begin", "await abcd attested 14.0\nrun 100ms")
	leaf, checks := c.validators[leafE].router, 0
	leaf.network().Keys = countingKeys{leaf.network().Keys, &checks}
	c.mustPlay("a pair", "await abcd attested 16.0\nrun 100ms\nexpect e signs ratify 16.0\nexpect e signs seal 16.0\nrefute e signs ratify 15.0")
	if checks != 3 { // The candidate, the two blocks, and their certificate.
		t.Errorf("it made %d checks", checks)
	}
	c.mustPlay("it is sent seals", "await e final 15.0 within=2s")
}

func TestAFalseClosingBlockInACombinedMessageEarnsABan(t *testing.T) {
	c := withSmallLeaves(t, shortBlocks)
	c.faulty.Add(relayD)
	c.mustPlay("e is told nothing", "await abcd attested 14.0\nrun 100ms\ndrop to=e\nawait abcd attested 16.0")
	block, closing := *c.blockNamed("15.0").Outline(), *c.blockNamed("16.0").Outline()
	c.validate(&block)
	closing.Validation = &chain.Certificate{Statement: closing.Validation.Statement, Signers: closing.Validation.Signers, Sum: block.Check.Sum}
	leaf := c.validators[leafE]
	leaf.carryOut(leaf.router.Receive(c.now, relayD, &Combined{Block: &block, Closing: &closing}))
	c.mustPlay("then", "expect e bans d\nrefute e signs ratify 16.0")
}

// Two blocks of iteration 0 are validated, and a closes the loser early. The winner's closing block then needs its vote.
func TestAnEarlyVoteBindsItsSignerAndASplitEndsInARetry(t *testing.T) {
	c := newCluster(t, shortBlocks)
	c.mustPlay("begin", "await all attested 8.0\ndrop propose\ndrop from=a\ndrop execute to=bcdef\ndrop ratify 9.0 to=a")
	c.faulty.Add(relayD)
	loser := c.forgeBlock([]string{"9.0", "on", "8.0"})
	closing := c.forgeBlock([]string{"10.0", "on", "9.0"})
	winner := *loser
	winner.Time++
	c.validate(&winner)
	c.post(packet{from: relayD, to: relayA, message: &Validated{closing}})
	c.post(packet{from: relayD, to: relayA, message: &Validated{loser}})
	c.mustPlay("a votes", "await a signs ratify 10.0")
	a := c.validators[relayA]
	if !slices.ContainsFunc(a.disk.records, func(r consensus.Record) bool { return r.Signed != nil && *r.Signed == loser.Statement(chain.Ratify) }) {
		t.Error("the record doesn't bind it to the parent")
	}
	for to := range c.group("all").All() {
		c.post(packet{from: relayD, to: to, message: &Validated{&winner}})
	}
	c.mustPlay("the others", "await bcdef signs ratify 9.0\nrun 1s\nstop d")
	if slices.Contains(a.signed, winner.Statement(chain.Ratify)) {
		t.Error("it ratified the rival too")
	}
	c.mustPlay("then", "heal\nawait abcef final 9.0 within=20s\nexpect abcef signs ratify 10.1048576")
}

// heightWithDeputy returns a coming height whose first proposer has another relay for its first deputy.
func (c *cluster) heightWithDeputy() (height uint64, proposer, deputy stake.Index) {
	for height = 11; ; height += 2 {
		if first := c.FirstProposers(height); first[0] != first[1] {
			return height, first[0], first[1]
		}
	}
}

func TestADeputyProposesInIterationZeroForAnAbsentProposer(t *testing.T) {
	for _, since := range []uint64{3, 7} { // Before and after the roll call has shown it.
		c := newCluster(t, shortBlocks)
		height, proposer, deputy := c.heightWithDeputy()
		c.mustPlay("begin", fmt.Sprintf("await all attested %d.* within=30s\nstop %s", height-since, nameOf(proposer)))
		c.mustPlay("then", fmt.Sprintf("await %s signs propose %[2]d.0\nawait %[1]s final %[2]d.0 within=400ms\nrefute all emergency at %[2]d", nameOf(deputy), height))
		if named := c.ProposerOf(c.validators[deputy].router.core.Block(c.blockNamed(fmt.Sprint(height, ".0")).Hash())); named != deputy {
			t.Errorf("its block names %d", named)
		}
	}
}

// Once the last closing block is certified, every deputy checks in at once, and their check-ins cross.
func TestADeputyWaitsForAnyCheckInThatHasCrossedItsOwn(t *testing.T) {
	c := newCluster(t, shortBlocks, func(file *genesis.File) { file.Parameters.BlockInterval = 100 })
	height, proposer, deputy := c.heightWithDeputy()
	c.mustPlay("begin", fmt.Sprintf("await all attested %d.* within=30s\nstop %s", height-3, nameOf(proposer)))
	var claimedAt time.Time
	c.onPost = func(p packet) {
		if checkIn, is := p.message.(*CheckIn); is && p.from == deputy && checkIn.Height == height-1 {
			claimedAt = c.now
		}
	}
	c.mustPlay("then", fmt.Sprintf("await %s signs propose %d.0", nameOf(deputy), height))
	if waited := c.now.Sub(claimedAt); waited != 240*time.Millisecond {
		t.Errorf("it proposed %v after checking in", waited)
	}
}

func TestADeputyCannotTakeTheTurnOfAProposerThatIsReady(t *testing.T) {
	c := newCluster(t, shortBlocks)
	height, proposer, deputy := c.heightWithDeputy()
	c.faulty.Add(deputy)
	c.mustPlay("begin", fmt.Sprintf("await all attested %d.0 within=30s", height-1))
	block := c.forgeBlock([]string{fmt.Sprint(height, ".0"), "on", fmt.Sprint(height-1, ".0")})
	block.Validation, block.Check, block.Deputy = nil, nil, 1
	candidate := consensus.Candidate{Block: block, Signature: c.Vote(block.Statement(chain.Propose), deputy).Signature}
	for to := range c.group("abcd").All() {
		c.post(packet{from: deputy, to: to, message: &Candidate{Candidate: candidate}})
	}
	c.mustPlay("then", fmt.Sprintf("await %s signs propose %[2]d.0\nawait %[1]s final %[2]d.0", nameOf(proposer), height))
	if c.finalHeaders[height] == block.Header {
		t.Error("the deputy's block won")
	}
}

func TestNoBlockNamesADeputyUnlessBlocksAreShort(t *testing.T) {
	c := newCluster(t, func(file *genesis.File) { file.Parameters.SequentialIterations = 1 })
	if c.VerifyTicket(&chain.Block{Header: chain.Header{Height: 1}, Deputy: 1}) {
		t.Error("it passes")
	}
}
