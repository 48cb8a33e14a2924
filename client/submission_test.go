package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// offlineClient has two working links that lead nowhere, and no goroutines.
func offlineClient() *Client {
	c := &Client{
		refs: new(refChecker), slots: semaphore.NewWeighted(maxOutstanding),
		receipts:          must.Get(receipt.LoadVerifier("../receipt/testdata/genesis.json")),
		submissionTracker: submissionTracker{gatherings: gatherings{}, senders: senders{}, heldUp: map[uint64]time.Duration{}, submissions: map[uint64]*submission{}, tails: tails{byKey: map[keyName]*tail{}}},
	}
	c.table, c.cadence.interval = latestTable(c.receipts), modelInterval
	c.network = c.table.network
	for validator := range stake.Index(2) {
		c.links = append(c.links, &link{
			node: &candidate{linked: true, isBatcher: true}, validator: validator, serving: true, responding: true, working: true, outgoing: make(chan outgoing, maxUnacknowledged),
		})
		c.candidates = append(c.candidates, c.links[validator].node)
	}
	return c
}

// itemsOf returns the items of an envelope that has no bytes.
func itemsOf(ctx context.Context, sender uint64, count int) (items []*item) {
	for e := (&envelope{count: count}); len(items) < count; {
		items = append(items, &item{caller: caller{ctx: ctx}, order: order{sender: sender}, envelope: e})
	}
	return items
}

func (c *Client) slotsTaken() (taken int64) {
	for !c.slots.TryAcquire(maxOutstanding - taken) {
		taken++
	}
	c.slots.Release(maxOutstanding - taken)
	return taken
}

func (c *Client) enqueue(t *testing.T) *submission {
	c.lastNumber++
	s := &submission{number: c.lastNumber, items: itemsOf(t.Context(), 0, 1), outstanding: 1, express: true, enteredAt: time.Now(), judgedAt: c.cadence.blocks}
	c.submissions[s.number], c.queue = s, append(c.queue, s)
	return s
}

func TestWhenRoomIsShortTheOldestGoFirstAndGoOnce(t *testing.T) {
	c, now := offlineClient(), time.Now()
	review := func(room int, after time.Duration, want ...int) {
		t.Helper()
		for _, l := range c.links {
			l.unreplicated = window - room
		}
		c.reviewSubmissions(now.Add(after))
		var got []int
		for _, s := range c.queue {
			got = append(got, len(s.copies))
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the submissions have %v copies, want %v", got, want)
		}
	}
	for range 4 {
		c.enqueue(t)
	}
	review(0, 0, 0, 0, 0, 0)
	review(1, 0, 1, 1, 0, 0)
	c.queue[0].extraCopies = 1
	review(1, time.Second, 1, 1, 1, 1)
	review(window, time.Second, 2, 1, 1, 1)
}

func TestNewSubmissionsDoNotJumpTheQueue(t *testing.T) {
	c := offlineClient()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.links[0].unreplicated, c.links[1].unreplicated = window, window
	c.enqueue(t)
	c.reviewSubmissions(time.Now())
	c.links[0].unreplicated = 0
	c.add(itemsOf(t.Context(), 0, 1), route{})
	if len(c.queue[1].copies) > 0 {
		t.Error("the newer submission took the room")
	}
}

func TestABusyRelayWorksAndAnIdleDebtorDoesNot(t *testing.T) {
	now := time.Now()
	long := now.Add(-time.Second)
	for name, test := range map[string]struct {
		link
		works bool
	}{
		"owing nothing":                  {link{height: 5, replicatedAt: long, behindSince: long}, true},
		"replicating a backlog":          {link{height: 5, owedSince: long, replicatedAt: now}, true},
		"replicating nothing":            {link{height: 5, owedSince: long, replicatedAt: long}, false},
		"sending an old block's answers": {link{height: 2, behindSince: now}, true},
		"behind":                         {link{height: 4, behindSince: long}, false},
	} {
		test.serving = true
		if test.judge(5, 3, minReplicationTime, now); test.working != test.works {
			t.Errorf("a relay that is %s works: %t", name, !test.works)
		}
	}
}

func TestOnlyARelayThatHasBeenSlowMayBeSilentForLonger(t *testing.T) {
	now := time.Now()
	ago := func(milliseconds time.Duration) time.Time { return now.Add(-milliseconds * time.Millisecond) }
	for name, test := range map[string]struct {
		sent, heardAt time.Time
		delay         time.Duration
		responds      bool
	}{
		"has died":                 {ago(300), ago(400), 0, false},
		"spaces its beats":         {ago(1590), ago(790), 0, true},
		"has missed a spaced beat": {ago(1800), ago(1000), 0, false},
		"was slow a moment ago":    {ago(500), ago(600), time.Second, true},
		"was slow, and has died":   {ago(9000), ago(1200), time.Second, false},
	} {
		l := link{serving: true, unacknowledged: []request{{sent: test.sent}}, heardAt: test.heardAt}
		l.noteDelay(test.delay, ago(600))
		if l.judge(0, 0, minReplicationTime, now); l.responding != test.responds {
			t.Errorf("a relay that %s responds: %t", name, l.responding)
		}
	}
}

func TestAConnectionThatOnlyBringsNewsIsGivenUpIfNoRelayHeedsTheClient(t *testing.T) {
	now := time.Now()
	l := link{serving: true, heardAt: now, unacknowledged: []request{{sent: now.Add(-answerTimeout - 1)}}}
	for _, anyHeeds := range []bool{false, true} {
		if l.isLost(now, anyHeeds) == anyHeeds {
			t.Errorf("it is lost: %t", anyHeeds)
		}
	}
}

// crowdOfLinks gives an offline client that many working links.
func (c *Client) crowdOfLinks(count int) {
	for validator := len(c.links); validator < count; validator++ {
		l := *c.links[0]
		l.node, l.validator, l.outgoing = &candidate{linked: true, isBatcher: true, lot: uint32(validator)}, stake.Index(validator), make(chan outgoing, maxUnacknowledged)
		c.links, c.candidates = append(c.links, &l), append(c.candidates, l.node)
	}
}

// reviewAndReplicate has every relay say at once that it has replicated what it is sent.
func (c *Client) reviewAndReplicate(s *submission, now time.Time) {
	c.reviewSubmissions(now)
	for i := range s.copies {
		s.copies[i].replicated, s.isReplicated = true, true
	}
}

func TestCopiesAreBoundedHoweverLongAnAnswerTakes(t *testing.T) {
	for passedOver, want := range map[int]int{0: 1, 1: 5, 2: 9, 5: poolSize} {
		c, now := offlineClient(), time.Now()
		c.crowdOfLinks(poolSize)
		s := c.enqueue(t)
		c.reviewAndReplicate(s, now)
		for range passedOver {
			now = now.Add(modelInterval)
			c.showBlock(now.Add(-decisionTime), now)
			c.reviewAndReplicate(s, now.Add(lagMargin))
		}
		for minute := range time.Duration(30) {
			c.cadence.blocks, s.judgedAt = max(c.cadence.blocks, 2), max(c.cadence.blocks, 2) // It has stalled.
			c.reviewAndReplicate(s, now.Add((minute+1)*time.Minute))
		}
		if len(s.copies) != want {
			t.Errorf("passed over %d times, it has %d copies, want %d", passedOver, len(s.copies), want)
		}
	}
}

// It doesn't wait for a block to pass this one over too.
func TestACopyAtARelayThatBlocksPassOverDoesNotCount(t *testing.T) {
	for passedOver, want := range map[bool]int{false: 1, true: 2} {
		c, now := offlineClient(), time.Now()
		c.crowdOfLinks(poolSize)
		s := c.enqueue(t)
		if c.reviewAndReplicate(s, now); passedOver {
			s.copies[0].link.missedAt = now.Add(1)
		}
		c.reviewSubmissions(now)
		if len(s.copies) != want {
			t.Errorf("passed over: %t; it has %d copies, want %d", passedOver, len(s.copies), want)
		}
	}
}

// reviewAt is one review of an offline client whose relays all answer at once, but for those that are gone.
func (c *Client) reviewAt(now time.Time, gone func(*link) bool) {
	c.reviewLinks(now)
	c.reviewSubmissions(now)
	for _, l := range c.links {
		for !gone(l) && len(l.unacknowledged) > 0 {
			<-l.outgoing
			must.Get(c.acknowledge(l, new(v1.Acknowledgement), now))
		}
	}
}

// The silence of the first relay has the others tested, so the submission doesn't wait at a second that is gone.
func TestASubmissionGetsPastRelaysThatVanishTogetherInOneShortWait(t *testing.T) {
	c, start := offlineClient(), time.Now()
	c.crowdOfLinks(poolSize)
	for _, l := range c.links {
		l.lastSent = start.Add(-250 * time.Millisecond)
	}
	gone := func(l *link) bool { return l != c.links[poolSize-1] }
	s := c.enqueue(t)
	for waited := time.Duration(0); waited <= 400*time.Millisecond; waited += reviewInterval {
		c.reviewAt(start.Add(waited), gone)
	}
	if len(s.copies) != 2 || gone(s.copies[1].link) {
		t.Errorf("its copies are %+v", s.copies)
	}
}

func TestARelayWhoseLedgerLagsLosesItsCopiesAndGetsNoNewOnes(t *testing.T) {
	c, now := offlineClient(), time.Now()
	c.crowdOfLinks(4)
	s, none := c.enqueue(t), func(*link) bool { return false }
	c.reviewAndReplicate(s, now)
	laggard, caughtUp := s.copies[0].link, c.links[3]
	c.advance(&receipt.Block{Height: 1, Time: uint64(now.UnixMilli())}, now)
	caughtUp.height = 1
	now = now.Add(lagMargin + reviewInterval)
	c.reviewAt(now, none)
	if s.copyAt(caughtUp) == nil {
		t.Fatal("the relay that has the block was not asked for the receipt")
	}
	c.onReplicated(caughtUp, s.number)
	for _, l := range c.links {
		l.height = 1
	}
	c.reviewAt(now.Add(time.Second), none)
	if !laggard.working || c.choose(new(submission), now.Add(time.Second)) != caughtUp {
		t.Error("once it has caught up, it is at once preferred again")
	}
}

func TestARelayThatRefusesNewSubmissionsStillGetsCopiesOfReplicatedOnes(t *testing.T) {
	c, now := offlineClient(), time.Now()
	old, full := c.enqueue(t), c.links[1]
	c.sendCopy(old, now)
	c.onReplicated(c.links[0], old.number)
	c.links[0].working = false
	refused := c.enqueue(t)
	c.sendCopy(refused, now)
	must.Get(c.acknowledge(full, &v1.Acknowledgement{Retry: &v1.RetryLater{AfterMs: 500}}, now))
	c.reviewSubmissions(now)
	if old.copyAt(full) == nil || len(refused.copies) > 0 || !c.backlogged {
		t.Errorf("the old one has the copies %+v, and the refused one %+v", old.copies, refused.copies)
	}
}

func TestFirstCopiesGoToAsFewRelaysAsTheRateNeeds(t *testing.T) {
	for rate, want := range map[int]int{entryRate / 2: 1, entryRate * 5 / 2: 3} {
		c, now := offlineClient(), time.Now()
		c.crowdOfLinks(poolSize)
		var used stake.Set
		for range 100 {
			s := &submission{items: slices.Repeat([]*item{new(item)}, rate/10)}
			c.sendCopy(s, now)
			used.Add(s.copies[0].link.validator)
			s.copies[0].link.unreplicated, s.copies[0].link.unacknowledged = 0, nil
			now = now.Add(time.Second / 10)
		}
		if used.Len() != want {
			t.Errorf("%d a second went to %d relays", rate, used.Len())
		}
	}
}

// addFor adds so many transfers of one member's, and has a review find no room for them. It returns the submission that has
// the last.
func (c *Client) addFor(t *testing.T, member uint64, count int) *submission {
	for _, l := range c.links {
		l.unreplicated = window
	}
	for ; count > 0; count -= maxSubmissionItems {
		c.add(itemsOf(t.Context(), member, min(count, maxSubmissionItems)), route{})
	}
	c.reviewSubmissions(c.now())
	return c.queue[len(c.queue)-1]
}

func TestAQuietMemberDoesNotWaitBehindOthersFiles(t *testing.T) {
	c := offlineClient()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for member := range uint64(3) {
		c.addFor(t, 10+member, 20_000)
	}
	quiet := c.addFor(t, 2, 1)
	for turn, l := range c.links {
		l.unreplicated = window - 1
		if c.reviewSubmissions(time.Now()); len(quiet.items) != 1 || quiet.copyAt(l) == nil {
			t.Fatalf("its submission has %d instructions, and lost the room at relay %d", len(quiet.items), turn)
		}
		l.working = false
	}
}
