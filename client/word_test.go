package client

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Among hundreds of relays a block takes nearly its interval. So the next has opened before the client has seen through the lie.
func TestALiarCostsOneBlockThoughBlocksTakeNearlyTheirInterval(t *testing.T) {
	waitBehind := func(liars int) (wait time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, 4)
			m.faulty, m.failing, m.decision = liars, failings["lying"], modelInterval-100*time.Millisecond
			for time.Since(m.start) < 3*modelInterval {
				m.step()
			}
			m.run(1, reviewInterval)
			wait = m.worst
		})
		return wait
	}
	if cost := waitBehind(1) - waitBehind(0); cost > modelInterval {
		t.Errorf("one liar costs it %v", cost)
	}
}

func TestALiarCostsOneBlockThoughRelaysAreSlowToAnswer(t *testing.T) {
	waitBehind := func(liars int) (wait time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, 4)
			m.faulty, m.failing, m.decision = liars, failings["lying"], modelInterval-100*time.Millisecond
			for time.Since(m.start) < 3*modelInterval {
				m.step()
			}
			for _, l := range m.links {
				l.noteDelay(2*delayStep, time.Now())
			}
			m.run(1, reviewInterval)
			wait = m.worst
		})
		return wait
	}
	if cost := waitBehind(1) - waitBehind(0); cost > modelInterval {
		t.Errorf("one liar costs it %v", cost)
	}
}

// censoredModel has a full pool, of which the five that the client favours lie from the third block on.
func censoredModel(t *testing.T, seed uint64, decision time.Duration, lie conduct) *model {
	m := newModel(t, poolSize)
	m.simulation.Random, m.candidates = rand.New(rand.NewPCG(seed, 0)), make([]*candidate, 440)
	m.faulty, m.failing, m.failsAt, m.decision = 5, lie, 3*modelInterval, decision
	return m
}

func TestNoRowIsLateBehindLiarsHoweverBusyItsMember(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			lie := []conduct{{0, never}, {modelReplication, never}, {600 * time.Millisecond, never}}[seed%3]
			m := censoredModel(t, seed, []time.Duration{modelDecision, modelInterval - 100*time.Millisecond}[seed%2], lie)
			for step := 0; time.Since(m.start) < time.Minute || len(m.submissions) > 0; step++ {
				if step%20 == 0 && time.Since(m.start) < time.Minute {
					s := m.enqueue(t)
					m.submitted[s], s.express = time.Now(), seed < 6
				}
				m.step()
			}
			t.Logf("seed %d: a wait of %v, %.2f copies each, liars got first copies until %v", seed, m.worst, m.copiesEach(), m.lastMistake)
			if m.worst > 10*time.Second {
				t.Fail()
			}
		})
	}
}

func TestSecondersOfATrueWordMakeNoBatchAndCatchNobody(t *testing.T) {
	for _, slow := range []time.Duration{modelReplication, 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			m := censoredModel(t, 1, modelInterval-100*time.Millisecond, conduct{slow, slow})
			m.faulty, m.failsAt = poolSize, 0
			m.run(1, 10*modelInterval)
			if m.isWary(time.Now()) || m.batched > len(m.submitted)*11/10 || m.copiesEach() < 2 {
				t.Errorf("%d submissions had %.2f copies each, and were batched %d times", len(m.submitted), m.copiesEach(), m.batched)
			}
		})
	}
}

func TestARelayThatWasCaughtIsLeftAloneForMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := censoredModel(t, 1, modelDecision, failings["lying"])
		m.faulty = 1
		m.run(1, 5*modelInterval)
		for time.Since(m.start) < 5*time.Minute {
			m.step()
		}
		m.worst, m.copies = 0, 0
		if m.run(1, reviewInterval); m.worst > healthyWait || m.copies != 1 {
			t.Errorf("it waited %v, and had %d copies", m.worst, m.copies)
		}
	})
}

func TestABusyMembersBacklogIsNotSeconded(t *testing.T) {
	c, now := offlineClient(), time.Now()
	c.crowdOfLinks(poolSize)
	c.links[poolSize-1].node.record.caughtAt, c.patience.congestedAt = now, now
	file, single := c.enqueue(t), c.enqueue(t)
	file.express, single.express = false, true
	for range poolSize {
		c.reviewSubmissions(time.Now().Add(time.Second))
		for _, l := range c.links {
			c.onReplicated(l, file.number)
			c.onReplicated(l, single.number)
		}
	}
	if len(file.copies) != 1 || len(single.copies) != 1+seconders {
		t.Errorf("the file has %d copies, and a quiet member's transfer %d", len(file.copies), len(single.copies))
	}
}

func TestHalfOfThePoolIsNeverCaught(t *testing.T) {
	c, now := offlineClient(), time.Now()
	c.crowdOfLinks(poolSize)
	for i, l := range c.links {
		c.catchIfFalse(relayCopy{link: l, wasLacked: true, wasMissed: true}, now.Add(time.Duration(i)))
	}
	if caught := count(c.links, func(l *link) bool { return l.node.record.isCaught(now) }); caught != poolSize/2 || c.links[0].node.record.isCaught(now) {
		t.Errorf("%d are caught", caught)
	}
}

func TestAnObserversWordIsNotSeconded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := censoredModel(t, 1, modelInterval-100*time.Millisecond, sound)
		for _, l := range m.links {
			l.validator += stake.MaxValidators
		}
		if m.run(1, 5*modelInterval); m.copiesEach() > 1 {
			t.Errorf("%.2f copies each", m.copiesEach())
		}
	})
}

func TestAWordIsSecondedOnceBlocksTurnSlowOrALiarIsCaught(t *testing.T) {
	for name, turn := range map[string]func(*Client, *submission, time.Time){
		"a slow block": func(c *Client, _ *submission, _ time.Time) { c.cadence.decisions[0] = time.Hour },
		"a catch":      func(c *Client, _ *submission, now time.Time) { c.links[poolSize-1].node.record.caughtAt = now },
		"a catch while an older block is read": func(c *Client, s *submission, now time.Time) {
			c.links[poolSize-1].node.record.caughtAt, c.cadence.madeAt, c.final = now, now.Add(-time.Second), 2
			s.tail = &tail{works: true, behindSince: now}
		},
	} {
		c, now := offlineClient(), time.Now()
		c.crowdOfLinks(poolSize)
		s := c.enqueue(t)
		c.reviewSubmissions(now)
		c.onReplicated(s.copies[0].link, s.number)
		if c.haveSeconded(now.Add(time.Second)); len(s.copies) != 1 {
			t.Errorf("on a calm day it has %d copies", len(s.copies))
		}
		turn(c, s, now)
		for range poolSize {
			c.haveSeconded(time.Now().Add(time.Second))
			c.onReplicated(s.copies[len(s.copies)-1].link, s.number)
		}
		if len(s.copies) != 1+seconders {
			t.Errorf("after %s it has %d copies", name, len(s.copies))
		}
	}
}
