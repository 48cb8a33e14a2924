package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// gatherUntilTold keeps the client from ending its gathering by the clock, and returns what ends it.
func (c *Client) gatherUntilTold(at platform) func() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	g := &gathering{platform: at}
	c.gatherings[at] = g
	return func() { c.depart(g) }
}

func TestWhatIsGatheredIsSignedOnceAndEachGetsItsOwnAnswer(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		c, ctx, seller := warmClient(t, chain, nodesOf(chain)), testContext(t), ledgertest.Signer(1, 0)
		send, answers := c.gatherUntilTold(platform{sender: 1}), make(chan error, 8)
		for i := range cap(answers) {
			in := chain.Transfer(fmt.Sprint("T-", i), 1)
			if in.Signatures = nil; i == 0 {
				in.Kind, in.Currency, in.Amount = instruction.DVP, "USD", 1 // Its buyer never signs.
			}
			must.Succeed(t, c.Submit(ctx, in, func(r *receipt.Ending, err error) {
				if _, turnedAway := errors.AsType[*RejectedError](err); turnedAway != (i == 0) || i > 0 && (err != nil || r.Outcome != instruction.Settled) {
					answers <- fmt.Errorf("%s: got %+v, %v", in.Ref, r, err)
				} else {
					answers <- nil
				}
			}, SignWith(seller)))
		}
		send()
		chain.Run(testInterval)
		for range cap(answers) {
			must.Succeed(t, <-answers)
		}
		first, last := must.Get(c.Authorisation(ctx, seller, 1, "T-1")), must.Get(c.Authorisation(ctx, ledgertest.Signer(2, 0), 1, "T-7"))
		if a, b := first.Signed.Signatures[0], last.Signed.Signatures[0]; a.Bytes != b.Bytes || a.Path == b.Path {
			t.Errorf("they were not signed together: %+v and %+v", a, b)
		}
	})
}

func TestClosingAnswersWhatIsStillBeingGathered(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain)})
		send := c.gatherUntilTold(platform{sender: 1})
		var answers []error
		must.Succeed(t, c.Submit(t.Context(), chain.Transfer("T", 1), func(_ *receipt.Ending, err error) { answers = append(answers, err) }, SignWith(ledgertest.Signer(1, 0))))
		c.Close()
		send()
		if len(answers) != 1 || answers[0] != ErrClosed || c.slotsTaken() > 0 {
			t.Errorf("got %v, with %d outstanding", answers, c.slotsTaken())
		}
	})
}

func TestAGatheringGrowsBehindItsOwnBacklogUntilACallerGivesUp(t *testing.T) {
	const never = time.Hour
	for name, test := range map[string]struct {
		heldUp                           uint64
		heldFor, givenUpAt, endsAt, want time.Duration
	}{
		"no backlog":          {1, 0, never, never, 40 * time.Millisecond},
		"a short one":         {1, time.Second, never, never, time.Second},
		"a long one":          {1, time.Minute, never, never, time.Minute},
		"the caller gives up": {1, time.Minute, 3 * time.Second, never, 2 * contextCheck},
		"the backlog ends":    {1, math.MaxInt64, never, time.Second, time.Second},
		"another member's":    {2, time.Minute, never, never, 40 * time.Millisecond},
	} {
		c, began := offlineClient(), time.UnixMilli(1_800_000_000_000)
		now, next := began, func() {}
		c.ctx, c.simulation = t.Context(), &Simulation{
			Now:   func() time.Time { return now },
			After: func(wait time.Duration, do func()) { next = func() { now = now.Add(wait); do() } },
		}
		c.network = c.table.network
		c.senders.count(1, quietLimit)
		ctx, giveUp := context.WithCancel(t.Context())
		must.Succeed(t, c.Submit(ctx, &instruction.Instruction{Kind: instruction.Void, By: 1, Ref: "r"}, func(*receipt.Ending, error) {}, SignWith(payer)))
		for ; len(c.gatherings) > 0; next() {
			if c.heldUp[test.heldUp] = test.heldFor; now.Sub(began) >= test.givenUpAt {
				giveUp()
			}
			if now.Sub(began) >= test.endsAt {
				clear(c.heldUp)
			}
		}
		if giveUp(); now.Sub(began) < test.want || now.Sub(began) > test.want+2*reviewInterval {
			t.Errorf("%s: it gathered for %v, want %v", name, now.Sub(began), test.want)
		}
	}
}

func TestASenderIsHeldUpOnlyByAnEnvelopeWithoutRoomOrOneThatSlowBlocksKeepWaiting(t *testing.T) {
	for name, test := range map[string]struct {
		envelope     submission
		age, decided time.Duration
		want         time.Duration
	}{
		"no room":                {submission{foundNoRoom: true}, 0, decisionTime, math.MaxInt64},
		"room at last":           {submission{foundNoRoom: true, isReplicated: true}, 0, decisionTime, 0},
		"old, in slow blocks":    {submission{}, 8 * time.Second, 3 * time.Second, longestGap},
		"old, in quick blocks":   {submission{}, time.Minute, decisionTime, 0},
		"young, in slow blocks":  {submission{}, 6 * time.Second, 5 * time.Second, 0},
		"disputed, in slow ones": {submission{disputed: 1}, time.Minute, 5 * time.Second, 0},
	} {
		c, now, s := offlineClient(), time.Now(), test.envelope
		s.outstanding, s.submittedAt = 1, now.Add(-test.age).UnixMilli()
		c.queue, c.cadence.blocks, c.cadence.learnedAt, c.cadence.madeAt = []*submission{&s}, 2, now, now.Add(-test.decided)
		if c.findHeldUp(now); c.heldUp[s.sender] != test.want {
			t.Errorf("%s: it is held up for %v", name, c.heldUp[s.sender])
		}
	}
}

// A jammedKey is in an HSM that is out of reach.
type jammedKey struct{ crypto.Signer }

func (jammedKey) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, io.ErrClosedPipe
}

func TestAFaultyInstructionSpoilsNoOtherOfItsEnvelope(t *testing.T) {
	t.Parallel()
	wrong, unknown, jammed := ledgertest.Signer(3, 0), ledgertest.Signer(3, 1), ledgertest.Signer(3, 0)
	wrong.Secret, jammed.Secret = unknown.Secret, jammedKey{jammed.Secret}
	for name, test := range map[string]struct {
		buyer  instruction.Signer
		wanted func(error) bool
	}{
		"a wrong key":           {wrong, func(err error) bool { return errors.As(err, new(*RejectedError)) }},
		"an unknown key":        {unknown, func(err error) bool { return isUndecidedFor(err, instruction.UnknownKey) }},
		"a key that can't sign": {jammed, func(err error) bool { return errors.Is(err, instruction.ErrCannotSign) }},
	} {
		t.Run(name, bubble.Test(func(t *testing.T) {
			chain := startChain(t, 2)
			c, answers := warmClient(t, chain, nodesOf(chain)), [3]chan error{}
			send := c.gatherUntilTold(platform{sender: 1})
			for i := range answers {
				in, signers := chain.Transfer(i, 1), []instruction.Signer{payer}
				if answers[i] = make(chan error, 1); i == 1 {
					in.Kind, in.To.Member, in.Currency, in.Amount, signers = instruction.DVP, 3, "USD", 1, append(signers, test.buyer)
				}
				must.Succeed(t, c.Submit(testContext(t), in, func(_ *receipt.Ending, err error) { answers[i] <- err }, SignWith(signers...)))
			}
			send()
			chain.Run(testInterval)
			if first, faulty, last := <-answers[0], <-answers[1], <-answers[2]; first != nil || !test.wanted(faulty) || last != nil {
				t.Errorf("got %v, %v and %v", first, faulty, last)
			}
		}))
	}
}

func TestTermsCountAsTheyWereAtTheCall(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 3)
		c, signed := warmClient(t, chain, nodesOf(chain)), make(chan bool, 1)
		chain.Run(testInterval)
		in := &instruction.Instruction{Kind: instruction.Modify, Ref: "M", By: 1, Target: "T", Change: instruction.Change{Partial: new(false)}}
		must.Succeed(t, c.Submit(testContext(t), in, func(r *receipt.Ending, err error) { signed <- err != nil || *r.Instruction.Change.Partial }, SignWith(payer)))
		if *in.Change.Partial = true; <-signed {
			t.Error("a later change was signed")
		}
	})
}

func TestSmallEnvelopesWithoutRoomAreGatheredAgainOnceAndInOrder(t *testing.T) {
	c, now := offlineClient(), time.UnixMilli(1_800_000_000_000)
	c.ctx, c.simulation = t.Context(), &Simulation{Now: func() time.Time { return now }, After: func(time.Duration, func()) {}}
	c.links, c.backlogged = nil, true
	submit := func(ref string) {
		now = now.Add(time.Millisecond)
		must.Succeed(t, c.Submit(t.Context(), &instruction.Instruction{Kind: instruction.Void, By: 1, Ref: ref}, nil, SignWith(payer)))
	}
	departAll := func() {
		for _, g := range c.gatherings {
			c.depart(g)
		}
	}
	for _, ref := range []string{"a", "b", "c"} {
		submit(ref)
		departAll()
	}
	submit("d")
	c.reviewSubmissions(now)
	clear(c.heldUp)
	departAll()
	c.reviewSubmissions(now)
	c.reviewSubmissions(now)
	var envelopes []string
	for _, s := range c.queue {
		envelopes = append(envelopes, "")
		for _, it := range s.items {
			envelopes[len(envelopes)-1] += it.instruction().Ref
		}
	}
	if fmt.Sprint(envelopes) != "[a bcd]" {
		t.Errorf("the envelopes are %v", envelopes)
	}
}

// What was signed alone, or given a relay before the backlog began, may never fill an envelope.
func TestASmallGatheringLeavesOnceALaterOneOfItsSenderHas(t *testing.T) {
	for name, options := range map[string][]SubmitOption{"routed": {SignWith(payer), Via(1)}, "signed alone": {SignAlone(payer)}} {
		c, now := offlineClient(), time.UnixMilli(1_800_000_000_000)
		var timers []func()
		c.ctx, c.simulation = t.Context(), &Simulation{Now: func() time.Time { return now }, After: func(_ time.Duration, do func()) { timers = append(timers, do) }}
		c.network = c.table.network
		submit := func(ref string, options ...SubmitOption) {
			must.Succeed(t, c.Submit(t.Context(), &instruction.Instruction{Kind: instruction.Void, By: 1, Ref: ref}, func(*receipt.Ending, error) {}, options...))
		}
		tick := func() {
			due := timers
			now, timers = now.Add(reviewInterval), nil
			for _, do := range due {
				do()
			}
		}
		submit("first", options...)
		c.heldUp = map[uint64]time.Duration{1: time.Hour}
		if tick(); len(c.gatherings) != 1 {
			t.Fatalf("%s: it has not waited behind the backlog", name)
		}
		for i := range maxSubmissionItems {
			submit(fmt.Sprint("r", i), SignWith(payer))
		}
		if tick(); len(c.gatherings) > 0 {
			t.Errorf("%s: it still waits, though %d later ones have left", name, maxSubmissionItems)
		}
	}
}

// A client kept rows for 4 s at a time while votes were slow, and they missed blocks that had room for them (bug 1786).
func TestRowsAreKeptOnlyBrieflyWhileBlocksAreFarApartAndRelaysHaveRoom(t *testing.T) {
	const gap = 6 * time.Second
	for name, test := range map[string]struct {
		age         time.Duration
		isCongested bool
		want        time.Duration
	}{
		"behind an old envelope":   {8 * time.Second, false, slowGathering},
		"for the last call":        {0, false, slowGathering},
		"behind one, without room": {8 * time.Second, true, longestGap},
	} {
		c, start := offlineClient(), time.UnixMilli(1_800_000_000_000)
		for pair := range time.Duration(3) {
			made := start.Add((pair - 3) * gap)
			c.advance(&receipt.Block{Height: uint64(1 + 2*pair), Time: uint64(made.UnixMilli())}, made.Add(gap))
		}
		if test.isCongested {
			c.patience.congestedAt = start
		}
		c.senders.count(0, 1)
		c.links[0].noteDelay(500*time.Millisecond, start)
		c.queue = []*submission{{outstanding: 1, submittedAt: start.Add(-test.age).UnixMilli()}}
		c.findHeldUp(start)
		var longest time.Duration
		for phase := time.Duration(0); phase < longestGap; phase += reviewInterval {
			g := &gathering{beganAt: start.Add(phase)}
			kept := time.Duration(0)
			for kept < c.heldUp[0] || c.waitsForLastCall(g, g.beganAt.Add(kept)) {
				kept += reviewInterval
			}
			longest = max(longest, kept)
		}
		if longest != test.want {
			t.Errorf("%s: rows are kept for up to %v, want %v", name, longest, test.want)
		}
	}
}
