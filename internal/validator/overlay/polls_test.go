package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/clocks"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// pollsAnswered counts the Timely votes that a validator has signed.
func (v *validator) pollsAnswered() (count int) {
	for _, statement := range v.signed {
		if statement.Kind == chain.Timely {
			count++
		}
	}
	return count
}

// setClock makes the machine's clock jump, which the driver soon notices.
func (v *validator) setClock(jump time.Duration) {
	v.jump = jump
	v.carryOut(v.router.Tick(v.kept()))
}

// The relays alone are no quorum without b, so its poll needs the leaves' votes too.
func TestAClockThatJumpsJustBeforeItIsNeededStopsNoTransfer(t *testing.T) {
	for _, wrong := range []stake.Index{relayB, leafF} {
		for _, jump := range []time.Duration{48 * time.Hour, 15 * time.Second} {
			t.Run(fmt.Sprint(nameOf(wrong), " by ", jump), func(t *testing.T) {
				t.Parallel()
				c := newClusterWithDays(t, 20*time.Second)
				c.mustPlay("jump", "await all attested 4.*")
				c.validators[wrong].setClock(jump)
				c.mustPlay("jump", map[stake.Index]string{relayB: "run 1s", leafF: "run 2s"}[wrong]+"\nstop ae")
				c.transferIntoTheSecondDay()
			})
		}
	}
}

// expectBackdating stalls the chain, has a forge a block of the first day, and checks whether b votes for it.
func (c *cluster) expectBackdating(verdict string) {
	c.Helper()
	c.mustPlay("backdate", "await all attested 10.*\ndrop propose\ndrop request\nforge block 11.0 on 10.0 from=a\nrun 100ms\n"+verdict+" b signs ratify 11.0")
}

// A poll shows that the clock of b is wrong. Then its machine may be paused for a day, which its monotonic clock doesn't
// count. All that b sees of that is its clock being set right.
func TestAPollSaysNothingOfHowLateItIsOnceTheClockHasBeenSet(t *testing.T) {
	for then, verdict := range map[time.Duration]string{48 * time.Hour: "expect", 48*time.Hour + 5*time.Second: "refute", 72 * time.Hour: "refute", 24 * time.Hour: "refute"} {
		c := newCluster(t)
		c.validators[relayB].jump = 48 * time.Hour
		c.mustPlay("poll", "await all attested 4.*\nhold timely")
		c.validators[relayB].jump = then
		c.expectBackdating(verdict)
	}
}

// The clock of b starts wrong, and a poll corrects it. A time daemon then slews it right, which moves the monotonic clock
// as much. So it is never seen to be set.
func TestAClockThatIsSlewedRightAfterAPollIsTakenForRight(t *testing.T) {
	for _, wrongBy := range []time.Duration{time.Minute, -time.Minute} {
		c := newCluster(t)
		b := c.validators[relayB]
		b.jump, b.lost = wrongBy, -wrongBy
		c.mustPlay("poll", "stop b\nstart b\nawait all attested 8.*")
		if !b.router.Status().Corrected {
			t.Fatal("no poll has corrected it")
		}
		b.jump, b.lost, b.slewed = 0, 0, -wrongBy
		b.router.Tick(b.kept())
		if taken := b.router.core.Clocks().Time(); !taken.Earliest.Equal(c.now) || !taken.Latest.Equal(c.now) {
			t.Errorf("it was wrong by %v, and is taken to be wrong by %v", wrongBy, c.now.Sub(taken.Latest))
		}
	}
}

// All clocks start an hour fast, and a faulty pollster has each validator's question answered. If they went on by those
// answers, they would poll for a time that no clock shows, and so never learn better.
func TestTheChainsTimeWaitsForFastClocksThatAreSetRightAfterAPoll(t *testing.T) {
	c := newCluster(t)
	for _, v := range c.validators {
		v.jump, v.lost = time.Hour, -time.Hour
	}
	c.mustPlay("fast", "stop abcdef\nstart abcdef\nawait all attested 8.*")
	for _, v := range c.validators {
		v.jump += 3 * time.Second // Any reason to ask will do.
		proof := v.proofOf(c.now.Add(time.Hour))
		v.jump -= 3 * time.Second
		v.router.core.Clocks().AddProof(v.router.network(), proof)
		v.setClock(0)
	}
	reached := c.now.Sub(c.start) + time.Hour
	c.mustPlay("right", "run 20s\ntransfer")
	if dated := c.dateOfTransfer(10 * time.Second); dated > reached {
		t.Errorf("the time has run on from %v to %v", reached, dated)
	}
}

// A machine that is resumed from a snapshot has the secret from which its original drew nonces.
func TestAPollThatAnsweredAMachinesOriginalProvesNothingToItsCopy(t *testing.T) {
	original, resumed := newCluster(t), newCluster(t)
	for c, jump := range map[*cluster]time.Duration{original: time.Minute, resumed: 48 * time.Hour} {
		c.mustPlay("start", "await all attested 2.*")
		c.validators[relayB].jump = jump
	}
	core := resumed.validators[relayB].router.core
	core.Clocks().Ask(core.DatedTip(), core.Attempt().Height|1)
	if news, _ := core.Clocks().AddProof(core.Network(), original.validators[relayB].proofOf(original.now)); news {
		t.Errorf("it takes the time to be %v", core.Clocks().Time().Latest)
	}
}

// putRightInTurn plays machines that were all paused over the day's end. The clocks of b and e, with 30% of stake, are put
// right first, and the others outvote them in a poll. Once a third clock is right too, over a third of stake is. Then
// comes the story, and a transfer, which the slow clocks would date on the day that has ended.
func putRightInTurn(t *testing.T, third stake.Index, story string) {
	c := newClusterWithDays(t, time.Minute)
	c.mustPlay("pause", "await all attested 4.*")
	c.validators[relayB].setClock(time.Minute)
	c.validators[leafE].setClock(time.Minute)
	c.mustPlay("pause", "run 5s")
	c.validators[third].setClock(time.Minute)
	c.mustPlay("pause", story+"\ntransfer\nrun 10s")
	if slices.ContainsFunc(c.final, func(b chain.FinalBlock) bool { return slices.Contains(b.Batches, c.transfer) }) {
		t.Errorf("sent after the day's end, and dated %v", c.dateOfTransfer(0))
	}
}

func TestRightClocksThatAPollOutvotedCountAgainOnceTheyHoldAThird(t *testing.T) {
	putRightInTurn(t, relayA, "run 3s")
}

func TestARelayThatAPollOutvotedCountsAgainThoughNoOtherRelayIsRight(t *testing.T) {
	testkit.Slow(t)
	putRightInTurn(t, leafF, "run 6s")
}

// The clocks of 70% start an hour fast, and outvote those of b and e in a poll. Once one more is put right, over a third of
// stake has right clocks, and must date and judge blocks by them. If that is a leaf's, only b can poll for the right time.
func TestRightClocksThatFastOnesOutvotedCountAgainOnceTheyHoldAThird(t *testing.T) {
	for _, third := range []stake.Index{relayA, leafF} {
		t.Run(nameOf(third), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			for _, fast := range []stake.Index{relayA, relayC, relayD, leafF} {
				c.validators[fast].jump, c.validators[fast].lost = time.Hour, -time.Hour
			}
			c.mustPlay("fast", "stop acdf\nstart acdf\nrun 20s")
			if !c.validators[relayB].router.Status().Corrected {
				t.Fatal("no poll has outvoted it")
			}
			c.validators[third].jump, c.validators[third].lost = 0, 0
			c.mustPlay("right", fmt.Sprintf("stop %s\nstart %[1]s\nrun 10s", nameOf(third)))
			for _, right := range []stake.Index{relayB, leafE} {
				if fast := c.validators[right].router.core.Clocks().Time().Latest.Sub(c.now); fast != 0 {
					t.Errorf("the time of %s is still %v fast", nameOf(right), fast)
				}
			}
		})
	}
}

// All machines were paused over the day's end. The leaves' clocks are put right first, and are outvoted. Then a is restarted
// with a right clock, so it has no jump to doubt, and with the leaves holds 40% of stake.
func TestLeavesThatAPollOutvotedCountAgainThoughNoRelayWasOutvoted(t *testing.T) {
	c := newClusterWithDays(t, time.Minute)
	c.mustPlay("pause", "await all attested 4.*")
	c.validators[leafE].setClock(time.Minute)
	c.validators[leafF].setClock(time.Minute)
	c.mustPlay("pause", "run 5s\nstop a")
	if !c.validators[leafE].router.Status().Corrected || !c.validators[leafF].router.Status().Corrected {
		t.Fatal("the leaves have not been outvoted")
	}
	c.validators[relayA].jump, c.validators[relayA].lost = time.Minute, -time.Minute
	c.mustPlay("right", "start a\nrun 10s\ntransfer\nrun 10s")
	if slices.ContainsFunc(c.final, func(b chain.FinalBlock) bool { return slices.Contains(b.Batches, c.transfer) }) {
		t.Errorf("sent after the day's end, and dated %v", c.dateOfTransfer(0))
	}
}

// Liars kept what clocks signed that were fast at the time.
func TestAnOldObjectionUndoesNoCorrection(t *testing.T) {
	c := newCluster(t)
	b := c.validators[relayB]
	b.jump = 48 * time.Hour
	c.mustPlay("poll", "await all attested 10.* within=20s")
	for _, height := range []uint64{3, 11} {
		poll := chain.Poll{Height: height, Time: uint64(c.now.Add(b.jump).UnixMilli()), Nonces: chain.NoncesHash(nil), Objects: true}
		b.router.Receive(b.kept(), relayA, &TimeProof{&chain.TimeProof{Poll: poll, Certificate: c.Certify(poll.Statement())}})
		if stands := b.router.Status().Corrected; stands != (height == 3) {
			t.Errorf("after an objection of height %d, the correction stands: %t", height, stands)
		}
	}
}

// A clock has been corrected from two days fast. Then some say that their clocks have reached a time.
func TestAnObjectionUndoesACorrectionOnlyIfAThirdOfStakeContradictsIt(t *testing.T) {
	for name, test := range map[string]struct {
		ahead, latest time.Duration
		signers       []stake.Index
	}{
		"40%":           {48 * time.Hour, 48 * time.Hour, []stake.Index{relayA, relayB}},
		"30%":           {48 * time.Hour, 0, []stake.Index{relayB, leafE}},
		"all, far back": {-time.Hour, 0, nil},
		"all, far on":   {72 * time.Hour, 48 * time.Hour, nil},
	} {
		c := newCluster(t)
		b := c.validators[relayB]
		b.jump = 48 * time.Hour
		c.mustPlay("poll", "await all attested 4.*")
		b.jump += 2 * time.Second // So that it asks again.
		proof := b.proofOf(c.now.Add(test.ahead))
		b.jump -= 2 * time.Second
		proof.Poll.Objects = true
		proof.Certificate = c.Certify(proof.Poll.Statement(), test.signers...)
		b.router.core.Clocks().AddProof(b.router.network(), proof)
		taken := b.router.core.Clocks().Time()
		if !taken.Earliest.Equal(c.now) || (taken.Latest.Sub(c.now)-test.latest).Abs() > 2*time.Second {
			t.Errorf("with %s, it takes the time to be %v to %v later", name, taken.Earliest.Sub(c.now), taken.Latest.Sub(c.now))
		}
	}
}

// The clock of b starts slow, and a poll corrects it. Then liars and a few fast clocks say that it is later still.
func TestAnObjectionSetsNoClockBack(t *testing.T) {
	c := newCluster(t)
	b := c.validators[relayB]
	b.jump, b.lost = -time.Minute, time.Minute
	c.mustPlay("poll", "stop b\nstart b\nawait all attested 8.*")
	b.jump += 2 * time.Second // So that it asks again.
	proof := b.proofOf(c.now.Add(5 * time.Second))
	b.jump -= 2 * time.Second
	proof.Poll.Objects = true
	proof.Certificate = c.Certify(proof.Poll.Statement(), relayA, relayC)
	if news, err := b.router.core.Clocks().AddProof(b.router.network(), proof); !news {
		t.Fatalf("the objection was not heard: %v", err)
	}
	if slow := c.now.Sub(b.router.core.Clocks().Time().Earliest); slow > 2*time.Second {
		t.Errorf("its time is %v slow", slow)
	}
}

// The clock of b starts an hour slow, and a poll corrects it. Then some sign for a time that is at most the true one.
func TestASlowClockStaysCorrectedUnlessAThirdOfStakeShowsAnEarlierTime(t *testing.T) {
	for name, test := range map[string]struct {
		behind, slow  time.Duration
		objects, late bool
		signers       []stake.Index
	}{
		"40%":                     {behind: time.Hour, slow: time.Hour, signers: []stake.Index{relayA, relayB}},
		"30%":                     {behind: time.Hour, signers: []stake.Index{relayB, leafE}},
		"an objection":            {behind: time.Hour, objects: true},
		"a true answer held back": {late: true, signers: []stake.Index{relayA, relayC}},
	} {
		c := newCluster(t)
		b := c.validators[relayB]
		b.jump, b.lost = -time.Hour, time.Hour
		c.mustPlay("poll", "stop b\nstart b\nawait all attested 8.*\nstop acdef")
		b.jump += 2 * time.Second // So that it asks again.
		proof := b.proofOf(c.now.Add(-test.behind))
		b.jump -= 2 * time.Second
		proof.Poll.Objects = test.objects
		proof.Certificate = c.Certify(proof.Poll.Statement(), test.signers...)
		if test.late {
			c.mustPlay("late", "run 10s")
			b.carryOut(b.router.Tick(b.kept())) // A message brings the time with it. Without that, its two clocks would seem to have parted.
		}
		b.router.core.Clocks().AddProof(b.router.network(), proof)
		if slow := c.now.Sub(b.router.core.Clocks().Time().Earliest); (slow - test.slow).Abs() > 3*time.Second {
			t.Errorf("with %s, its time is %v slow", name, slow)
		}
	}
}

func TestAPollFromBeforeAJumpProvesNothing(t *testing.T) {
	c := newCluster(t)
	c.validators[relayB].jump = 48 * time.Hour
	var old *TimeProof
	c.runUntil(c.now.Add(10*time.Second), func() bool {
		for _, p := range c.inFlight {
			old, _ = p.message.(*TimeProof)
			if old != nil {
				return true
			}
		}
		return false
	})
	c.mustPlay("replay", "drop timely")
	c.validators[relayB].jump = 72 * time.Hour
	c.mustPlay("replay", "await all attested 8.*")
	c.post(packet{from: relayA, to: relayB, message: old})
	c.expectBackdating("refute")
}

// The clocks of 40% have been put right after a pause, and each of them could also sign by its old time.
func TestAThirdOfStakeWhoseClocksShowALaterDayIsNotOutvoted(t *testing.T) {
	c := newCluster(t)
	c.validators[relayB].jump, c.validators[relayC].jump = 48*time.Hour, 48*time.Hour
	c.mustPlay("poll", "run 10s")
	if late := c.validators[relayB].router.core.Clocks().Time().Latest.Sub(c.now); late != 48*time.Hour || c.validators[relayA].pollsAnswered() == 0 {
		t.Errorf("after %d polls, it takes the time to be at most %v later", c.validators[relayA].pollsAnswered(), late)
	}
}

func TestAJumpIsFollowedIfAThirdOfStakeShowsTheNewTime(t *testing.T) {
	for name, test := range map[string]struct {
		signers  []stake.Index
		followed bool
	}{"40%": {[]stake.Index{relayA, relayC}, true}, "30%": {[]stake.Index{relayA, leafE}, false}} {
		c := newCluster(t)
		c.mustPlay("start", "await all attested 2.*")
		b := c.validators[relayB]
		b.jump = time.Minute
		b.router.core.Clocks().AddProof(b.router.network(), b.proofOf(c.now.Add(time.Minute), test.signers...))
		if followed := b.router.core.Clocks().Time().Earliest.After(c.now); followed != test.followed {
			t.Errorf("with %s, followed: %t", name, followed)
		}
		if b.jump = time.Hour; b.router.core.Clocks().Time().Earliest.After(c.now) {
			t.Errorf("with %s, it follows the next jump too", name)
		}
	}
}

// Clocks that have all jumped together sign it.
func TestAnObjectionDoesNotBearOutAJump(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("start", "await all attested 2.*")
	b := c.validators[relayB]
	b.jump = 48 * time.Hour
	proof := b.proofOf(c.now.Add(b.jump))
	proof.Poll.Objects = true
	proof.Certificate = c.Certify(proof.Poll.Statement())
	if b.router.core.Clocks().AddProof(b.router.network(), proof); b.router.core.Clocks().Time().Earliest.After(c.now) {
		t.Error("it follows the jump")
	}
}

// With 30% away, the machine of b is paused over a day's end, and then has its clock put right.
func TestANeededClockThatIsPutRightAfterAPauseStopsNoTransfer(t *testing.T) {
	c := newClusterWithDays(t, time.Minute)
	c.mustPlay("pause", "await all attested 4.*\nstop ae\nrun 5s")
	b := c.validators[relayB]
	paused := b.router
	c.mustPlay("pause", "stop b\nrun 1m")
	b.router, b.lost = paused, time.Minute
	c.mustPlay("pause", "transfer")
	if dated := c.dateOfTransfer(10 * time.Second); dated < time.Minute {
		t.Errorf("sent after the day's end, and dated %v", dated)
	}
}

// proofOf has the validator ask for a poll, and returns one that the signers, or else all, have voted for.
func (v *validator) proofOf(polled time.Time, signers ...stake.Index) *chain.TimeProof {
	nonce, _ := v.router.core.Clocks().Ask(v.router.core.DatedTip(), v.router.core.Attempt().Height|1)
	proof := &chain.TimeProof{Nonces: []chain.Nonce{nonce}}
	proof.Poll = chain.Poll{Height: 3, Time: uint64(polled.UnixMilli()), Nonces: chain.NoncesHash(proof.Nonces)}
	proof.Certificate = v.Certify(proof.Poll.Statement(), signers...)
	return proof
}

func TestAFalseProofOfTheTimeIsRefused(t *testing.T) {
	for name, falsify := range map[string]func(c *cluster, proof *chain.TimeProof){
		"short of a quorum": func(c *cluster, p *chain.TimeProof) {
			p.Certificate = c.Certify(p.Poll.Statement(), relayA, relayC, relayD)
		},
		"of another time": func(_ *cluster, p *chain.TimeProof) { p.Poll.Time-- },
		"of an objection": func(c *cluster, p *chain.TimeProof) {
			objection := p.Poll
			objection.Objects = true
			p.Certificate = c.Certify(objection.Statement())
		},
		"of other nonces": func(_ *cluster, p *chain.TimeProof) { p.Nonces = append(p.Nonces, chain.Nonce{}) },
	} {
		c := newCluster(t)
		c.mustPlay("start", "await all attested 2.*")
		b := c.validators[relayB]
		b.jump = 48 * time.Hour
		proof := b.proofOf(c.now)
		sound := *proof
		falsify(c, proof)
		if news, _ := b.router.core.Clocks().AddProof(b.router.network(), proof); news {
			t.Errorf("it takes one that is %s", name)
		}
		if news, err := b.router.core.Clocks().AddProof(b.router.network(), &sound); !news {
			t.Errorf("it refuses a true one: %v", err)
		}
	}
}

func TestRightClocksTakeNoPollsThoughBlocksAreOld(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("stall", "await all attested 4.*\nstop cd\nrun 30s\nstart cd\nrun 10s\ndelay 3s\nrun 1m")
	if answered := c.validators[relayA].pollsAnswered(); answered > 0 {
		t.Errorf("%d polls", answered)
	}
}

// For 10 s, f keeps saying that its clock is wrong, and d keeps polling in everyone's name.
func TestFalseQueriesAndPollsCostFewVotes(t *testing.T) {
	a := newAttacker(t, 5)
	uplinks := a.validators[leafE].router.uplinks.List()
	for n := range 500 {
		tomorrow := a.now.Add(24 * time.Hour)
		for _, relay := range []stake.Index{relayA, relayB, relayC} {
			a.strike(leafF, relay, (&TimeQuery{chain.Nonce{byte(n)}, clocks.Span{Earliest: tomorrow, Latest: tomorrow}}).Append(nil))
		}
		poll := &Poll{chain.Poll{Pollster: a.signer(), Height: a.height(), Time: uint64(a.now.UnixMilli()), Nonces: chain.Hash{byte(n)}}}
		a.strike(relayD, relayA, poll.Append(nil))
		a.strike(uplinks[0], leafE, poll.Append(nil))
		a.mustPlay("flood", "run 20ms")
	}
	const polls = 3 * (5 + 2) // Five blocks of transfers, and one before and after.
	if relay, leaf := a.validators[relayA].pollsAnswered(), a.validators[leafE].pollsAnswered(); relay == 0 || relay > polls || leaf > polls*len(uplinks) {
		t.Errorf("a relay has answered %d polls, and a leaf %d", relay, leaf)
	}
	a.mustPlay("flood", "transfer")
	a.dateOfTransfer(5 * time.Second)
}

// A ledger node keeps to the old time after a jump, as its validator did until the poll.
func TestAJumpThatAPollBearsOutIsPassedOnAsACorrection(t *testing.T) {
	c := newClusterWithDays(t, time.Minute)
	c.mustPlay("pause", "await all attested 4.*\nstop ae\nrun 5s")
	b := c.validators[relayB]
	if correction := b.router.Status().Correction; !correction.Latest.IsZero() {
		t.Errorf("a right clock is corrected to %v", correction)
	}
	paused := b.router
	c.mustPlay("pause", "stop b\nrun 1m")
	b.router, b.lost = paused, time.Minute
	c.mustPlay("pause", "transfer\nrun 10s")
	if status := b.router.Status(); status.Corrected || status.Correction != b.router.core.Clocks().Time() {
		t.Errorf("it goes by %v, and passes on %v", b.router.core.Clocks().Time(), status.Correction)
	}
}

// The site is down over a day's end. Some machines were paused, and have their clocks put right. The others boot, and
// object to the tip, which is of the day before. The quorum needs the paused ones, so their jump must be borne out too.
func TestPollstersThatObjectStillBearOutAJump(t *testing.T) {
	for name, test := range map[string]struct {
		paused []stake.Index
		booted string
	}{
		"40% paused":          {[]stake.Index{relayB, leafE, leafF}, "acd"},
		"one paused, 30% off": {[]stake.Index{relayB}, "cdf"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClusterWithDays(t, time.Minute)
			c.mustPlay("down", "await all attested 4.*")
			routers := map[stake.Index]*Router{}
			for _, paused := range test.paused {
				routers[paused] = c.validators[paused].router
			}
			c.mustPlay("down", "stop abcdef\nrun 1m")
			for paused, router := range routers {
				c.validators[paused].router, c.validators[paused].lost = router, time.Minute
			}
			c.mustPlay("up", "start "+test.booted+"\ntransfer")
			if dated := c.dateOfTransfer(10 * time.Second); dated < time.Minute {
				t.Errorf("sent after the day's end, and dated %v", dated)
			}
		})
	}
}
