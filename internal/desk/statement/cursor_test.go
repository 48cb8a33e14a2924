package statement

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// eachMovement is a Sink that calls itself.
type eachMovement func(*Movement)

func (each eachMovement) AddMovement(_ string, m *Movement) { each(m) }
func (eachMovement) Flush() error                           { return nil }

// forkWith returns one of the chains that can follow a genesis.
func forkWith(t *testing.T, refs ...string) *past {
	p := newPast(t)
	for _, ref := range refs {
		p.Offer(p.Transfer(ref, 7).Encode())
		p.stepAt(time.Hour, 4)
	}
	p.connect()
	return p
}

func (p *past) export(e Export) (got []Movement, _ error) {
	ctx, cancel := context.WithTimeout(p.past(), time.Minute) // That only turns a hang into a failure.
	defer cancel()
	err := e.Run(ctx, p.client, p.signer(1), eachMovement(func(m *Movement) { got = append(got, *m) }))
	return got, err
}

func TestAnExportDoesNotGoOnFromAMovementThatWasGivenUp(t *testing.T) {
	stale := must.Get(forkWith(t, "given-up", "same").export(Export{}))
	for name, refs := range map[string][]string{"as many": {"kept", "same"}, "more": {"kept", "same", "later"}, "fewer": {"kept"}, "none": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			kept := forkWith(t, refs...)
			kept.stepAt(time.Since(kept.began)+time.Hour, 4)
			for _, m := range stale {
				for _, follow := range []bool{false, true} {
					if got, err := kept.export(Export{After: new(must.Get(ParseCursor(m.ID.Cursor()))), Follow: follow}); !errors.Is(err, ErrGivenUp) || len(got) > 0 {
						t.Errorf("after %s it omits the movement \"kept\", and gives %v, %v", m.Ref, got, err)
					}
				}
			}
		})
	}
}

func TestNoProgressIsReportedFromACursorThatWasGivenUp(t *testing.T) {
	stale, kept := must.Get(forkWith(t, "both", "given-up").export(Export{})), forkWith(t, "both")
	err := Export{After: &stale[len(stale)-1].ID}.Events(kept.past(), kept.client, kept.signer(1), func(Event) {}, func(page *receipt.FeedPage) error {
		t.Errorf("the caller hears that it has all up to height %d", page.Complete.Height)
		return nil
	})
	if err == nil {
		t.Error("it goes on from that cursor")
	}
}

func TestOnlyAWholeCursorIsRead(t *testing.T) {
	for _, hash := range []string{"", "_", "_ab", "_" + strings.Repeat("x", 32), "_" + strings.Repeat("a", 34)} {
		if id, err := ParseCursor("2-1507-1" + hash); err == nil {
			t.Errorf("with %q it is read as %s", hash, id.Cursor())
		}
	}
}

func TestAnExportThatFollowsStopsIfItsNodeComesBackOnAnotherFork(t *testing.T) {
	givenUp, kept := forkWith(t, "given-up"), forkWith(t, "kept", "later")
	var serving atomic.Pointer[past]
	serving.Store(givenUp)
	front := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer front.Close()
	go func() {
		for near, err := front.Accept(); err == nil; near, err = front.Accept() {
			if far, err := net.Dial("tcp", serving.Load().Nodes[0].Address); err == nil {
				go func() { io.Copy(near, far); near.Close() }()
				go func() { io.Copy(far, near); far.Close() }()
			}
		}
	}()
	desk := must.Get(client.New(client.Options{Genesis: kept.Genesis, Nodes: []client.Node{{Address: front.Addr().String()}}, OnlyNodes: true}))
	defer desk.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	err := Export{Follow: true}.Run(ctx, desk, kept.signer(1), eachMovement(func(m *Movement) {
		if m.Ref != "given-up" {
			stop()
			return
		}
		serving.Store(kept)
		givenUp.Nodes[0].Fail(apitest.Killed)
	}))
	if !errors.Is(err, ErrGivenUp) {
		t.Errorf("it omits the movement \"kept\": %v", err)
	}
}

// Bug 1492.
func TestAStaleExportDoesNotCallACursorGivenUpThatItsNodeHasYetToReach(t *testing.T) {
	exported := must.Get(forkWith(t, "first", "second").export(Export{}))
	_, err := forkWith(t, "first").export(Export{After: &exported[len(exported)-1].ID})
	if !errors.Is(err, client.ErrStale) || errors.Is(err, ErrGivenUp) {
		t.Error(err)
	}
}
