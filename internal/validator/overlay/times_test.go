package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func newClusterWithDays(t *testing.T, day time.Duration) *cluster {
	return newCluster(t, func(file *genesis.File) { file.Settlement.DayLength = genesis.Milliseconds(day.Milliseconds()) })
}

// dateOfTransfer runs until the last transfer is final, and returns its block's time since the start.
func (c *cluster) dateOfTransfer(within time.Duration) time.Duration {
	c.Helper()
	holds := func(block chain.FinalBlock) bool { return slices.Contains(block.Batches, c.transfer) }
	if !c.runUntil(c.now.Add(within), func() bool { return slices.ContainsFunc(c.final, holds) }) {
		c.Fatalf("the transfer is not final after %v\n%s", within, c.transcript(nil))
	}
	return time.UnixMilli(int64(c.final[slices.IndexFunc(c.final, holds)].Time)).Sub(c.start)
}

// The stall begins at each of several heights, and ends in two ways, so that different kinds of iteration come first after it.
func TestAStallDoesNotBackdateWhatIsSentDuringIt(t *testing.T) {
	for _, stall := range [][2]string{{"stop cd", "start cd"}, {"stop abcdef", "start abcdef"}, {"drop from=cd", "heal"}} {
		for begins := 3 * time.Second; begins < 12*time.Second; begins += 2 * time.Second {
			t.Run(fmt.Sprint(stall[0], " at ", begins), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t)
				c.mustPlay("stall", fmt.Sprintf("run %v\n%s\nrun 30s\ntransfer\n%s", begins, stall[0], stall[1]))
				sent := c.now.Sub(c.start)
				if dated := c.dateOfTransfer(10 * time.Second); dated < sent-c.Parameters.BlockInterval.Duration() {
					t.Errorf("sent at %v, and dated %v", sent, dated)
				}
			})
		}
	}
}

// The forged block has its parent's time, and the certificate of a committee that is wholly corrupt.
func TestNoValidatorRatifiesANewBlockOfADayThatHasEnded(t *testing.T) {
	for stall, verdict := range map[string]string{"15s": "expect", "19s": "refute"} {
		t.Run(stall, func(t *testing.T) {
			t.Parallel()
			c := newClusterWithDays(t, 20*time.Second)
			c.mustPlay("backdate", fmt.Sprintf(`await all attested 4.*
				drop propose
				drop request
				run %s
				forge block 5.0 on 4.0 from=a
				run 100ms
				%s bcdef signs ratify 5.0`, stall, verdict))
		})
	}
}

// The machines were paused over the day's end, and their clocks have been set right. The two that are still slow go on
// proposing blocks of the day that has ended, and have 40% of stake to vote for them.
func TestNoBlockIsDatedOnADayThatHasEndedByAClockThatIsInDoubt(t *testing.T) {
	c := newClusterWithDays(t, time.Minute)
	c.mustPlay("pause", "await all attested 4.*")
	for _, v := range c.validators[2:] {
		v.jump = time.Minute
	}
	c.mustPlay("pause", "transfer")
	if dated := c.dateOfTransfer(2 * time.Minute); dated < time.Minute {
		t.Errorf("sent after the day's end, and dated %v", dated)
	}
}

func TestTheChainsTimeWaitsAtOnceForClocksThatAreSetBack(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("back", "await all attested 4.*")
	reached := c.now.Sub(c.start)
	for _, v := range c.validators {
		v.jump = -time.Minute
	}
	c.mustPlay("back", "run 6s\ntransfer")
	if dated := c.dateOfTransfer(10 * time.Second); dated > reached {
		t.Errorf("the time has run on from %v to %v", reached, dated)
	}
}

// A height opens an interval after its parent's time, and that time stands still.
func TestClocksThatAreSetBackDoNotHurryTheChain(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("back", "await all attested 4.*")
	before := len(c.final)
	for _, v := range c.validators {
		v.jump = -time.Minute
	}
	c.mustPlay("back", "run 6s")
	if made := len(c.final) - before; made > 8 {
		t.Errorf("%d heights in three intervals", made)
	}
}

// transferAfterJumps has 30% of stake vanish, so that a quorum needs b, c, d and f. The clocks of some then jump, and
// transfers must be on time until after the first day, of 20 s, has ended.
func transferAfterJumps(t *testing.T, names string, jump time.Duration) {
	c := newClusterWithDays(t, 20*time.Second)
	c.mustPlay("jump", "await all attested 4.*\nstop ae")
	for _, name := range names {
		c.validators[name-'a'].jump = jump
	}
	c.transferIntoTheSecondDay()
}

func (c *cluster) transferIntoTheSecondDay() {
	c.Helper()
	for c.now.Sub(c.start) < 26*time.Second {
		c.mustPlay("jump", "transfer")
		c.dateOfTransfer(10 * time.Second)
	}
}

func TestNeededClocksThatJumpBackStopNoTransferAtADaysEnd(t *testing.T) {
	transferAfterJumps(t, "bf", -48*time.Hour)
}

func TestANeededClockThatJumpsToALaterDayStopsNoTransfer(t *testing.T) {
	if openbug.Fails(t, 73, "the transfer is not final after 10s") {
		return
	}
	transferAfterJumps(t, "f", 48*time.Hour)
}

func TestAllClocksThatJumpToALaterDayStopNoTransfer(t *testing.T) {
	if openbug.Fails(t, 9, "the transfer is not final after 10s") {
		return
	}
	transferAfterJumps(t, "bcdf", 48*time.Hour)
}

// Every candidate of the height has been refused by then, and its empty block is slow to come.
func TestBlocksThatAJumpMadeLookBackdatedAreTakenOnceItIsUndone(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("jump", "await all attested 4.*\ntransfer")
	setAll := func(jump time.Duration) {
		for _, v := range c.validators {
			v.setClock(jump)
		}
	}
	setAll(48 * time.Hour)
	c.mustPlay("jump", "hold request\nawait abcd signs request 5.1023\nrun 1s")
	setAll(0)
	c.mustPlay("jump", "await all settles the transfer within=1s")
}

func TestAllClocksThatJumpBackStopNoTransferAtADaysEnd(t *testing.T) {
	if openbug.Fails(t, 9, "the transfer is not final after 10s") {
		return
	}
	transferAfterJumps(t, "bcdf", -48*time.Hour)
}

func TestABlockThatWasSeenBeforeTheDayEndedIsRatifiedAfterIt(t *testing.T) {
	c := newClusterWithDays(t, 20*time.Second)
	c.mustPlay("stall", "await all attested 4.*\ntransfer\nhold validate\nhold request\nrun 30s\nheal validate")
	if dated := c.dateOfTransfer(time.Second); dated >= 20*time.Second {
		t.Errorf("the block that was ready gave way to one of %v", dated)
	}
}

// Every block is older than the clock tolerance when it arrives. Only the last of a day is lost for that.
func TestASlowNetworkCarriesTransfersIntoTheNextDay(t *testing.T) {
	testkit.Slow(t)
	c := newClusterWithDays(t, 5*time.Minute)
	c.mustPlay("slow", "await all attested 4.*\ndelay 3s")
	for c.now.Sub(c.start) < 7*time.Minute {
		c.mustPlay("slow", "transfer")
		c.dateOfTransfer(3 * time.Minute)
	}
}

// Every validator is told over and over that some clock refuses the jump, and none does.
func TestAFalseRefusalDoesNotBackdateWhatIsSentDuringAStall(t *testing.T) {
	for _, stall := range [][2]string{{"stop cd", "start cd"}, {"stop abcdef", "start abcdef"}, {"drop from=cd", "heal"}} {
		t.Run(stall[0], func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			c.mustPlay("stall", fmt.Sprintf("run 5s\n%s\nrun 30s\ntransfer\n%s", stall[0], stall[1]))
			sent := c.now.Sub(c.start)
			for range 100 {
				for _, v := range c.validators[1:] {
					v.carryOut(v.router.Receive(c.now, 0, &Refusal{v.router.core.Attempt().Height}))
				}
				c.mustPlay("lie", "run 50ms")
			}
			if dated := c.dateOfTransfer(time.Second); dated < sent-c.Parameters.BlockInterval.Duration() {
				t.Errorf("sent at %v, and dated %v", sent, dated)
			}
		})
	}
}
