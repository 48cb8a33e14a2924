package observer_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/clocks/steadytest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// An archive is a feed that also lists headers, a hundred at a time, and handovers.
type archive struct {
	tidewaterv1connect.UnimplementedDeskServiceHandler
	feed
	headers   []chain.Header
	seal      *chain.Certificate
	handovers []*epoch.Handover
}

func (a archive) ListHandovers(_ context.Context, request *v1.ListHandoversRequest) (*v1.ListHandoversResponse, error) {
	page := new(v1.ListHandoversResponse)
	for _, handover := range a.handovers {
		if handover.Change.Number > request.AfterEpoch {
			page.Handovers = append(page.Handovers, &v1.Handover{Proof: handover.Append(nil)})
		}
	}
	return page, nil
}

func (a archive) ListBlocks(_ context.Context, request *v1.ListBlocksRequest) (*v1.ListBlocksResponse, error) {
	page := new(v1.ListBlocksResponse)
	for _, header := range a.headers[request.FromHeight-1:][:min(request.Limit, 100)] {
		proof := chain.Finality{Headers: []chain.Header{header, header}, Validation: a.seal, Seal: a.seal}
		page.Blocks = append(page.Blocks, &v1.ProvenBlock{Finality: proof.Append(nil)})
	}
	return page, nil
}

// archiveOf continues a chain for some pages, up to a handover that gives so many validators the keys of a name.
func (w *world) archiveOf(messages []*v1.FollowResponse, name string, replaced stake.Index) archive {
	a := archive{feed: sending(messages...)}
	for i, message := range messages {
		proof := chain.ReadFinalBlock(wire.NewReader(message.Block)).Finality
		a.headers, a.seal = append(a.headers[:i], proof.Headers...), proof.Seal
	}
	next := func(electorate chain.Electorate) chain.Header {
		header := w.Header(electorate, uint64(len(a.headers))+1)
		header.Parent = a.headers[len(a.headers)-1].Hash()
		return header
	}
	for len(a.headers) < 600 {
		a.headers = append(a.headers, next(chain.Alone(0)))
	}
	var rotations []*epoch.Amendment
	for validator := range replaced {
		rotations = append(rotations, w.Rotate(validator, fmt.Sprint(name, validator)))
	}
	change := w.Propose(rotations...)
	header := next(chain.Jointly(change.Number))
	a.handovers = []*epoch.Handover{{Change: change, Header: header, Seal: w.Certify(header.Statement(chain.Seal))}}
	return a
}

// afterForger makes an archive send no block until a forger has been asked for its own.
func afterForger(honest, forger *archive) {
	var asked atomic.Bool
	genuine, forged := honest.feed, forger.feed
	forger.feed = func() []*v1.FollowResponse { asked.Store(true); return forged() }
	honest.feed = func() []*v1.FollowResponse { return map[bool][]*v1.FollowResponse{true: genuine()}[asked.Load()] }
}

func (w *world) expectChain(o *running, genuine []*v1.FollowResponse) {
	w.t.Helper()
	if status := w.await(o, hasEnded); hasHalted(status) {
		w.t.Fatalf("retired keys have halted it: %s", status.Reason())
	}
	w.expectBlocks(o, genuine)
}

// expectChainOrFork is for a forgery by keys that mostly are still in use. That is a true fork, which must halt an
// observer that comes to hold both seals. Whether it does so before it has ended depends on its streams.
func (w *world) expectChainOrFork(o *running, genuine []*v1.FollowResponse) {
	w.t.Helper()
	if status := w.await(o, hasEnded); hasHalted(status) {
		if status.Fork == nil || status.Fork.Verify(w.History.First()) != nil {
			w.t.Fatalf("it has halted without the proof of a fork: %s", status.Reason())
		}
		genuine = genuine[:max(o.Replica().Final().Height, falseHeight)]
	}
	w.expectBlocks(o, genuine)
}

func (w *world) expectBlocks(o *running, genuine []*v1.FollowResponse) {
	w.t.Helper()
	for i, message := range genuine {
		if !bytes.Equal(must.Get(o.Replica().Block(uint64(i+1))).Append(nil), message.Block) {
			w.t.Errorf("it has a forged block or proof at height %d", i+1)
		}
	}
}

func (w *world) expectRivals(o *running) {
	w.t.Helper()
	status := w.await(o, hasEnded)
	o.stop()
	saved := must.Get(w.files.List("data/" + roster.HandoverDirectory))
	if !strings.Contains(status.Reason(), "rival handovers") || o.shown.Load() > 0 || len(saved) > 0 {
		w.t.Errorf("it has shown height %d, and saved the handovers %v: %s", o.shown.Load(), saved, status.Reason())
	}
}

var atAnotherTime = forgery{at: falseHeight, block: func(block *chain.Block) { block.Time++ }}

// The forged chain is sound in all but being the true one. It reaches the observer first, from one relay of four.
func TestRetiredKeysCannotLeadAnObserverOffTheChain(t *testing.T) {
	for name, c := range map[string]struct {
		forgery
		replaced                        stake.Index
		knowsHandover, listsTrueHeaders bool
	}{
		"it has the handover":               {atAnotherTime, 4, true, false},
		"the forger hides the handover":     {atAnotherTime, 4, false, false},
		"the forger lists the true headers": {atAnotherTime, 4, true, true},
		"the forged seal is credible":       {atAnotherTime, 1, false, true},
		"only the results are forged":       {forgery{at: falseHeight, block: func(block *chain.Block) { block.Results.State[0]++ }}, 4, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			genuine := w.makeChain(forgery{})
			forger, honest := w.archiveOf(w.makeChain(c.forgery), "unused-", 1), w.archiveOf(genuine, "successor-", c.replaced)
			afterForger(&honest, &forger)
			if forger.handovers = nil; c.listsTrueHeaders {
				forger.headers = honest.headers
			}
			if c.knowsHandover {
				must.Do(w.History.Extend(honest.handovers[0]))
				for number := range w.NetworkKeys {
					_, w.NetworkKeys[number] = w.Secrets(fmt.Sprint("successor-", number))
				}
			}
			if o := w.start(forger, honest, honest, honest); c.replaced == 1 {
				w.expectChainOrFork(o, genuine)
			} else {
				w.expectChain(o, genuine)
			}
		})
	}
}

// A restarting relay fails the first calls for its handovers.
type restarting struct {
	archive
	calls *atomic.Int64
}

func (r restarting) ListHandovers(ctx context.Context, request *v1.ListHandoversRequest) (*v1.ListHandoversResponse, error) {
	if r.calls.Add(1) <= 2 {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	return r.archive.ListHandovers(ctx, request)
}

func TestASurveyAsksAgainARelayWhoseCallHasFailed(t *testing.T) {
	w := newWorld(t, 2)
	genuine := w.makeChain(forgery{})
	forger, honest := w.archiveOf(w.makeChain(atAnotherTime), "unused-", 1), w.archiveOf(genuine, "successor-", 2)
	afterForger(&honest, &forger)
	forger.handovers = nil
	w.expectChain(w.start(forger, restarting{honest, new(atomic.Int64)}), genuine)
}

// With no handover to fetch, only the survey makes that call.
func TestAnObserverTakesNoBlockWhileItsSurveyHasOnlyFailed(t *testing.T) {
	w := newWorld(t, 2)
	genuine := w.makeChain(forgery{})
	relay := restarting{archive{feed: sending(genuine...)}, new(atomic.Int64)}
	if w.expectChain(w.start(relay), genuine); relay.calls.Load() <= 2 {
		t.Errorf("it has taken the chain after %d calls, which all failed", relay.calls.Load())
	}
}

// The table retires while the observer's machine is paused, just after a survey.
func TestAnObserverThatHasBeenAwaySurveysTheRelaysAgain(t *testing.T) {
	testkit.Slow(t)
	w, paused := newWorld(t, 2), new(atomic.Int64)
	w.clock = func() time.Time { return steadytest.Shift(time.Now(), time.Duration(paused.Load())) }
	genuine := w.makeChain(forgery{})
	forger, honest := w.archiveOf(w.makeChain(atAnotherTime), "unused-", 1), w.archiveOf(genuine, "successor-", 2)
	afterForger(&honest, &forger)
	forger.handovers = nil
	before, resumed := archive{feed: sending(genuine[:2]...)}, func() bool { return paused.Load() > 0 }
	o := w.start(changing{before, forger, resumed}, changing{before, honest, resumed})
	w.await(o, func(status ledgernode.Status) bool { return status.Final.Height == 2 })
	paused.Store(int64(time.Hour))
	w.expectChain(o, genuine)
}

// A changing relay is one archive until something has happened, and then another.
type changing struct {
	archive
	later       archive
	hasHappened func() bool
}

func (c changing) now() archive {
	return map[bool]archive{false: c.archive, true: c.later}[c.hasHappened()]
}

func (c changing) Follow(ctx context.Context, request *v1.FollowRequest, stream *connect.ServerStream[v1.FollowResponse]) error {
	return c.now().Follow(ctx, request, stream)
}

func (c changing) ListHandovers(ctx context.Context, request *v1.ListHandoversRequest) (*v1.ListHandoversResponse, error) {
	return c.now().ListHandovers(ctx, request)
}

func (c changing) ListBlocks(ctx context.Context, request *v1.ListBlocksRequest) (*v1.ListBlocksResponse, error) {
	return c.now().ListBlocks(ctx, request)
}

// By either handover, the keys that sealed the other have retired. Relays that show new keys are asked for their
// handovers before any block comes.
func TestAnObserverThatIsShownTwoSuccessionsOfTablesBelievesNeither(t *testing.T) {
	for _, keys := range []string{"old", "new"} {
		t.Run(keys, func(t *testing.T) {
			w := newWorld(t, 2)
			forger, honest := w.archiveOf(w.makeChain(atAnotherTime), "usurper-", 2), w.archiveOf(w.makeChain(forgery{}), "successor-", 2)
			if keys == "new" {
				_, w.NetworkKeys[0] = w.Secrets("usurper-0")
				_, w.NetworkKeys[1] = w.Secrets("successor-1")
			}
			w.expectRivals(w.start(forger, honest))
		})
	}
}

// Each handover leaves most keys as they were. But later ones, which the observer has not seen, may have retired them.
func TestRivalHandoversAreNamedThoughTheyMakeAProofOfAFork(t *testing.T) {
	w := newWorld(t, 2)
	o := w.start(w.archiveOf(w.makeChain(atAnotherTime), "usurper-", 1), w.archiveOf(w.makeChain(forgery{}), "successor-", 1))
	if w.expectRivals(o); o.Status().Fork == nil {
		t.Error("it has no proof to pass on")
	}
}

// The forger has the keys of two tables. It shows the true change between them, in a block of its own that is higher than
// the true chain's next handover, so that this seems to be out of order.
func TestAHandoverAtAForgedHeightHidesNoLaterOneFromAnObserver(t *testing.T) {
	w := newWorld(t, 2)
	first, forger := w.History.Fork(), w.archiveOf(w.makeChain(atAnotherTime), "successor-", 2)
	genuine := w.Handover(forger.handovers[0].Change, 100)
	must.Do(w.History.Extend(genuine))
	later := w.Change(200, w.Rotate(0, "third-0"), w.Rotate(1, "third-1"))
	// The first handover that it lists is the forged one too, as if it had answered second.
	honest := archive{feed: sending(), handovers: []*epoch.Handover{forger.handovers[0], later}}
	w.History = first
	w.expectRivals(w.start(forger, honest))
}

func TestARivalHandoverThatLacksAQuorumHaltsNoObserver(t *testing.T) {
	w := newWorld(t, 2)
	genuine := w.makeChain(forgery{})
	liar, honest := w.archiveOf(genuine, "usurper-", 2), w.archiveOf(genuine, "successor-", 2)
	liar.handovers[0].Seal.Sum = honest.handovers[0].Seal.Sum
	w.expectChain(w.start(liar, honest), genuine)
}
