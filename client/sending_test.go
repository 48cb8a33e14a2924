package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The times of a model's network.
const (
	modelInterval    = 2 * time.Second
	modelReplication = 200 * time.Millisecond
	modelDecision    = 500 * time.Millisecond
	healthyWait      = modelReplication + modelInterval + modelDecision
	never            = time.Hour
)

// A conduct is how long a relay takes to say that something new to it is replicated, and to get it to
// the proposer. Every relay hears all the others, and says at once that what they have replicated is so.
type conduct struct{ says, does time.Duration }

var (
	sound    = conduct{modelReplication, modelReplication}
	failings = map[string]conduct{
		"mute with its witnesses": {600 * time.Millisecond, never},
		"mute alone":              {never, never},
		"lying":                   {0, never},
		"slow":                    {modelReplication, 3 * time.Second},
	}
)

// A model runs a client's failover against made-up relays and blocks, in a synctest bubble.
type model struct {
	*Client
	t     *testing.T
	start time.Time
	// The first faulty relays, which are the ones that the client favours, have the failing from failsAt.
	faulty  int
	failing conduct
	failsAt time.Duration
	// capacity is how many submissions a block holds, and skew how far ahead the chain's clock is.
	capacity int
	skew     time.Duration
	// decision is how long a block takes from its opening to its receipts. It is under modelInterval.
	decision time.Duration

	submitted, proposable map[*submission]time.Time
	block                 []*submission
	worst                 time.Duration
	copies                int
	// batched counts the copies that reached a relay before any batch with them had.
	batched int
	// lastMistake is when a faulty relay last got a first copy.
	lastMistake time.Duration
}

func newModel(t *testing.T, relays int) *model {
	m := &model{
		Client: offlineClient(), t: t, start: time.Now(), capacity: 1 << 30, decision: modelDecision,
		submitted: map[*submission]time.Time{}, proposable: map[*submission]time.Time{},
	}
	m.simulation = &Simulation{Now: time.Now, Random: rand.New(rand.NewPCG(1, 0))}
	m.crowdOfLinks(relays)
	return m
}

// run submits so many at each review for a while, and goes on until all are answered.
func (m *model) run(each int, duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end) || len(m.submissions) > 0; m.step() {
		for i := 0; i < each && time.Now().Before(end); i++ {
			s := m.enqueue(m.t)
			m.submitted[s], s.express = time.Now(), len(m.queue) < m.capacity/2
		}
		if time.Since(end) > time.Minute {
			m.t.Fatal("some submissions are never answered")
		}
	}
}

func (m *model) step() {
	now := time.Now()
	switch time.Since(m.start) % modelInterval {
	case 0:
		m.block = slices.DeleteFunc(slices.Clone(m.queue), func(s *submission) bool { return !m.isReplicated(s) })
		m.block = m.block[:min(len(m.block), m.capacity)]
	case m.decision:
		m.finalize(now)
	}
	m.countCopies()
	for _, l := range m.links {
		m.judge(l, now)
	}
	m.reviewSubmissions(now)
	for index, l := range m.links {
		m.serve(index, l)
	}
	time.Sleep(reviewInterval)
}

func (m *model) isReplicated(s *submission) bool {
	at, known := m.proposable[s]
	return known && !at.After(time.Now())
}

func (m *model) finalize(now time.Time) {
	block := &receipt.Block{Height: m.final + 1, Time: uint64(now.Add(m.skew - m.decision).UnixMilli())}
	for _, s := range m.block {
		m.answeredAt = now
		m.accept(nil, claim{submission: s, item: s.items[0], receipt: &receipt.Receipt{Outcome: instruction.Settled, Block: block}}, now)
		m.worst = max(m.worst, now.Sub(m.submitted[s]))
	}
	m.advance(block, now)
	for _, l := range m.links {
		l.height = block.Height
	}
}

func (m *model) serve(index int, l *link) {
	now, behaviour := time.Now(), sound
	if index < m.faulty && now.Sub(m.start) >= m.failsAt {
		behaviour = m.failing
	}
	for _, sent := range l.unacknowledged {
		<-l.outgoing
		s := sent.submission
		if m.copies++; !m.isReplicated(s) {
			m.batched++
		}
		if behaviour != sound && s.tried.Len() == 1 {
			m.lastMistake = now.Sub(m.start)
		}
		if at, known := m.proposable[s]; !known || at.After(now.Add(behaviour.does)) {
			m.proposable[s] = now.Add(behaviour.does)
		}
	}
	l.unacknowledged, l.heardAt = nil, now.Add(time.Millisecond)
	for _, s := range m.queue {
		if held := s.copyAt(l); held != nil && !held.replicated && (m.isReplicated(s) || now.Sub(held.sent) >= behaviour.says) {
			m.onReplicated(l, s.number)
		}
	}
}

func (m *model) copiesEach() float64 { return float64(m.copies) / float64(len(m.submitted)) }

// A submission that is sent too late for one block to judge its relay misses that and the next. The limit
// is not derived from the client's timers, since raising one would then loosen it.
const oneBlockLost = 550*time.Millisecond + 2*modelInterval + modelDecision

// With some of these seeds every sound relay gets a spare just before a block, which must not pass for a backlog.
func TestARelayThatGetsNothingIntoBlocksCostsOneBlock(t *testing.T) {
	for name, failing := range failings {
		for _, seed := range []uint64{1, 4009, 4021, 4092} {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				var worst, mistaken time.Duration
				for phase := time.Duration(0); phase < modelInterval; phase += modelInterval / 5 {
					synctest.Test(t, func(t *testing.T) {
						m := newModel(t, 13)
						m.simulation.Random = rand.New(rand.NewPCG(seed, 0))
						m.faulty, m.failing, m.failsAt = 4, failing, 2*modelInterval+phase
						m.run(2, 10*modelInterval)
						worst, mistaken = max(worst, m.worst), max(mistaken, m.lastMistake-m.failsAt)
					})
				}
				t.Logf("the worst wait was %v, and faulty relays got first copies for %v", worst, mistaken)
				if worst > oneBlockLost || mistaken > 4*modelInterval+modelDecision {
					t.Fail()
				}
			})
		}
	}
}

func TestALoneSubmissionGetsPastThreeLiarsInOneBlock(t *testing.T) {
	for phase := time.Duration(0); phase < modelInterval; phase += 4 * reviewInterval {
		for skew, limit := range map[time.Duration]time.Duration{0: oneBlockLost, time.Hour: oneBlockLost, -time.Hour: oneBlockLost + modelInterval} {
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, 4)
				m.faulty, m.failing, m.skew = 3, failings["lying"], skew
				for time.Since(m.start) < modelInterval+phase {
					m.step()
				}
				m.run(1, reviewInterval)
				if m.worst > limit {
					t.Errorf("sent %v after a block, with the chain's clock %v ahead, it waited %v", phase, skew, m.worst)
				}
			})
		}
	}
}

// With real relays this would depend on the machine, since a sound one that is starved is rightly passed over too.
// A relay is found out only when a block leaves out what it holds, so each of the three gets a block to do that.
func TestFirstCopiesEndUpAtTheOnlyRelayThatIsHeard(t *testing.T) {
	for _, failing := range []string{"lying", "mute with its witnesses", "mute alone"} {
		for phase := time.Duration(0); phase < modelInterval; phase += modelInterval / 5 {
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, 4)
				m.faulty, m.failing = 3, failings[failing]
				for time.Since(m.start) < phase {
					m.step()
				}
				m.run(1, 30*reviewInterval)
				if m.choose(new(submission), time.Now()) == m.links[0] {
					t.Errorf("%s, %v after a block: first copies still go to the relay that failed them", failing, phase)
				}
				m.run(1, 3*modelInterval)
				if m.choose(new(submission), time.Now()) != m.links[3] {
					t.Errorf("%s, %v after a block: first copies don't go to it", failing, phase)
				}
			})
		}
	}
}

func TestSoundRelaysGetOneCopyWhateverTheClocksSay(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, poolSize)
			m.skew = skew
			m.run(2, 10*modelInterval)
			if m.worst > healthyWait || m.copiesEach() > 1 || m.links[0].node.faults.value > 0 {
				t.Errorf("with the chain's clock %v ahead: %.2f copies each, and a wait of %v", skew, m.copiesEach(), m.worst)
			}
		})
	}
}

func TestFullBlocksCostFewCopies(t *testing.T) {
	for _, load := range []struct {
		each     int
		duration time.Duration
	}{{2000, reviewInterval}, {8, 5 * modelInterval}, {6, 10 * modelInterval}, {16, 3 * modelInterval}} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, poolSize)
				m.capacity = 400
				m.run(load.each, load.duration)
				t.Logf("%.2f copies each, and a wait of %v", m.copiesEach(), m.worst)
				if m.copiesEach() > 2.7 {
					t.Fail()
				}
			})
		})
	}
}

// showBlock has every relay show the client the next block, which was made at that time.
func (c *Client) showBlock(made, now time.Time) {
	c.advance(&receipt.Block{Height: c.final + 1, Time: uint64(made.UnixMilli())}, now)
	for _, l := range c.links {
		l.height = c.final
	}
	c.findMissed(now)
}

// A stall may end with a closing block, or with a block of transfers that was made before it.
func TestAStallPassesNoRelayOver(t *testing.T) {
	for _, sinceLast := range []time.Duration{0, modelInterval} {
		c, start := offlineClient(), time.Now()
		c.showBlock(start, start.Add(modelDecision))
		s, end := c.enqueue(t), start.Add(time.Hour)
		c.sendCopy(s, start.Add(modelInterval))
		holder := s.copies[0].link
		c.onReplicated(holder, s.number)
		if c.findMissed(end); s.isOverdue() {
			t.Error("the relay is blamed during the stall")
		}
		c.showBlock(start.Add(sinceLast), end)
		if len(s.copies) != 1 || s.isOverdue() || holder.node.faults.value > 0 {
			t.Errorf("the relay is blamed by a block made %v after the last", sinceLast)
		}
	}
}

// No relay is left to try, so only the count of blocks is left.
func TestASubmissionThatEveryRelayHasLostIsSentAfresh(t *testing.T) {
	c, now := offlineClient(), time.Now()
	s := c.enqueue(t)
	for _, l := range c.links {
		c.sendTo(l, s, false, now)
	}
	for blocks := range maxBlocks + 1 {
		if len(s.copies) != len(c.links) {
			t.Fatalf("it has %d copies after %d blocks of transfers", len(s.copies), blocks)
		}
		now = now.Add(modelInterval)
		c.showBlock(now, now.Add(modelDecision))
		c.showBlock(now, now.Add(modelInterval)) // its closing block
	}
	if len(s.copies) != 0 || !c.sendCopy(s, now) {
		t.Errorf("it did not start afresh: %+v", s)
	}
}

// Its word about a spare costs a relay nothing, since the others have that already.
func TestARelayThatReplicatesOnlySparesBecomesALastResort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := offlineClient()
		mute, shared := c.links[0], c.enqueue(t)
		c.sendTo(mute, c.enqueue(t), false, time.Now())
		c.sendTo(c.links[1], shared, false, time.Now())
		c.onReplicated(c.links[1], shared.number)
		c.sendTo(mute, shared, false, time.Now())
		time.Sleep(time.Until(mute.spreadBy) + reviewInterval)
		c.onReplicated(mute, shared.number)
		c.countCopies()
		if c.judge(mute, time.Now()); mute.working || mute.burden(time.Now()) < majorBurden {
			t.Error("it would get more first copies")
		}
	})
}

// A node may answer a retry with a block of any age.
func TestAnOldBlockChangesNoJudgement(t *testing.T) {
	c, now := offlineClient(), time.Now()
	c.advance(&receipt.Block{Height: 5, Time: uint64(now.UnixMilli())}, now)
	before := c.cadence
	c.advance(&receipt.Block{Height: 3, Time: 1}, now.Add(time.Second))
	if c.final != 5 || c.cadence != before {
		t.Errorf("the client is at height %d, with %+v", c.final, c.cadence)
	}
}

func TestARelayIsJudgedOnlyOnceItHasSentItsReceipts(t *testing.T) {
	c, now := offlineClient(), time.Now()
	s := c.enqueue(t)
	c.sendTo(c.links[0], s, false, now.Add(-time.Second))
	c.onReplicated(c.links[0], s.number)
	c.advance(&receipt.Block{Height: 1, Time: uint64(now.UnixMilli())}, now.Add(modelDecision))
	for height, want := range []bool{false, true} {
		c.links[0].height = uint64(height)
		if c.findMissed(now); s.isOverdue() != want {
			t.Errorf("at height %d it is passed over: %t", height, !want)
		}
	}
}

// Under stress sound relays are passed over too, and the one that isn't may be mute and merely idle.
func TestASubmissionThatIsPassedOverReachesRelaysThatAreToo(t *testing.T) {
	c, now := offlineClient(), time.Now()
	c.crowdOfLinks(8)
	other, s := c.enqueue(t), c.enqueue(t)
	for _, l := range c.links[1:] {
		other.copies = append(other.copies, relayCopy{link: l, sent: now, replicated: true})
	}
	s.copies = []relayCopy{{link: c.links[1], sent: now, replicated: true}}
	s.isReplicated, other.isReplicated, s.sentAt, other.sentAt = true, true, now, now
	now = now.Add(modelInterval)
	c.showBlock(now.Add(-decisionTime), now)
	for range poolSize {
		c.reviewAndReplicate(s, now.Add(lagMargin))
	}
	if len(s.copies) < 1+copiesPerMiss {
		t.Errorf("it has %d copies", len(s.copies))
	}
}

func TestOnANetworkThatIsSlowEverywhereLittleIsBatchedTwice(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 1800 * time.Millisecond, 3 * time.Second, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const envelopes = 100
			m := newModel(t, poolSize)
			m.faulty, m.failing = poolSize, conduct{delay, delay}
			for step := range 16 * envelopes {
				if step%16 == 0 {
					m.enqueue(t)
				}
				m.step()
			}
			m.run(0, 0)
			if m.batched > 2*envelopes {
				t.Errorf("if batches take %v to spread, %d envelopes are batched %d times", delay, envelopes, m.batched)
			}
		})
	}
}

// Each copy is new, so no block misses it, and the relay that is judged best would get them all.
func TestARelayThatKeepsAskingForASubmissionAgainDoesNotKeepIt(t *testing.T) {
	c, now := offlineClient(), time.Now()
	c.links[1].node.faults = fading{1000, now}
	s := c.enqueue(t)
	c.reviewSubmissions(now)
	s.askAgain(c.links[0], now)
	if c.reviewSubmissions(now.Add(askAgainTime)); s.copyAt(c.links[1]) == nil {
		t.Errorf("its copies are %+v", s.copies)
	}
}

// A quiet member's receipts don't show that blocks are full, since its instructions go ahead of any backlog.
func TestAFileThatTwoLiarsHaveHadGoesOnThoughOtherMembersAreAnswered(t *testing.T) {
	c, now := offlineClient(), time.Now()
	c.crowdOfLinks(poolSize)
	file := c.enqueue(t)
	file.express = false
	c.reviewAndReplicate(file, now)
	for _, want := range []int{2, 2 + copiesPerMiss} {
		now = now.Add(modelInterval)
		quiet, block := c.enqueue(t), &receipt.Block{Height: c.final + 1}
		c.noteAnswers(c.links[0], c.accept(nil, claim{submission: quiet, item: quiet.items[0], receipt: &receipt.Receipt{Outcome: instruction.Settled, Block: block}}, now), now)
		c.showBlock(now.Add(-decisionTime), now)
		if c.reviewAndReplicate(file, now); len(file.copies) != want {
			t.Fatalf("it has %d copies, want %d", len(file.copies), want)
		}
	}
}

// At full size most envelopes were replicated in 0.2 s, and one in ten had just missed a cut. Those relays were called stuck.
func TestARelayHasUntilAfterItsNextCutHoweverQuickOthersHaveBeen(t *testing.T) {
	for before, want := range map[time.Duration]time.Duration{1400: 700, 1200: 950, 50: 1100} {
		c, made := offlineClient(), time.UnixMilli(1_800_000_000_000)
		c.advance(&receipt.Block{Height: 1, Time: uint64(made.UnixMilli())}, made)
		sent := made.Add(modelInterval - before*time.Millisecond)
		for range 1000 {
			c.patience.note(200*time.Millisecond, sent)
		}
		c.sendTo(c.links[0], c.enqueue(t), false, sent)
		isStuck := func(after time.Duration) bool {
			return c.links[0].stuck(c.replicationTime(sent), sent.Add(after*time.Millisecond))
		}
		if isStuck(want) || !isStuck(want+1) {
			t.Errorf("sent %d ms before a block, it has until %v, not %d ms", before, c.links[0].spreadBy.Sub(sent), want)
		}
	}
}

// On a grey day at full size, blocks took 10 s, and clients had each row batched again every 5 s.
func TestWhileBlocksAreFarTooSlowARelayHasAsLongToReplicate(t *testing.T) {
	c, now := offlineClient(), time.Now()
	for _, step := range []struct{ decision, least, most time.Duration }{{1, 0, 2}, {1, 0, 2}, {3, 1, 3}, {10, 15, 20}, {1, 0, 2}} {
		now = now.Add(modelInterval + step.decision*time.Second)
		c.showBlock(now.Add(-step.decision*time.Second), now)
		if got := c.replicationTime(now); got < step.least*time.Second || got > step.most*time.Second {
			t.Errorf("after a block that took %d s it has %v", step.decision, got)
		}
	}
}

func TestWhatARelayHasReplicatedGoesElsewhereOnceItIsUnawareOfAFinalBlock(t *testing.T) {
	for name, test := range map[string]struct {
		saidHeight uint64
		askedAfter time.Duration
		wantCopies int
	}{
		"it is cut off":           {10, 2 * lagMargin, 2},
		"its ledger is only slow": {0, 2 * lagMargin, 1},
		"it is just about to say": {12, 2 * lagMargin, 1},
		"it was asked too soon":   {10, lagMargin / 2, 1},
	} {
		c, began := offlineClient(), time.Now()
		s := c.enqueue(t)
		c.reviewAndReplicate(s, began)
		holder, asked := s.copies[0].link, began.Add(test.askedAfter)
		c.final, holder.height, holder.behindSince, holder.unacknowledged = 12, 10, began, nil
		holder.ping(asked)
		must.Get(c.acknowledge(holder, &v1.Acknowledgement{FinalHeight: test.saidHeight}, asked.Add(time.Millisecond)))
		if c.reviewSubmissions(asked.Add(reviewInterval)); len(s.copies) != test.wantCopies {
			t.Errorf("%s: it has %d copies", name, len(s.copies))
		}
	}
}
