package statement

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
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
	err := e.Run(p.t.Context(), p.client, p.signer(1), eachMovement(func(m *Movement) { got = append(got, *m) }))
	return got, err
}

func TestAnExportDoesNotGoOnFromAMovementOfAnotherFork(t *testing.T) {
	var export Export
	for _, ref := range []string{"given-up", "kept"} {
		got, err := forkWith(t, ref).export(export)
		if errors.Is(err, errFork) && export.After != nil {
			return
		} else if len(got) == 0 {
			t.Fatalf("it omits the movement %q: %v", ref, err)
		}
		export.After = &got[0].ID
	}
	t.Error("it goes on from a movement that was given up")
}

func TestAPlainIDOfAnotherForkIsRefusedWithoutABookmark(t *testing.T) {
	if openbug.Fails(t, 442, "it omits the movement") {
		return
	}
	stale := must.Get(forkWith(t, "given-up").export(Export{}))[0].ID.String()
	if got, err := forkWith(t, "kept").export(Export{After: parsed(t, stale)}); err == nil && len(got) == 0 {
		t.Error("it omits the movement of the chain that was kept")
	}
}

func parsed(t *testing.T, text string) *ID {
	id, isCursor := ParseCursor(text)
	if !isCursor {
		t.Fatalf("%q is refused", text)
	}
	return &id
}

func TestEachWayOfNoticingAForkIsEnough(t *testing.T) {
	givenUp := forkWith(t, "first", "given-up", "same")
	for name, refs := range map[string][]string{
		"as many": {"first", "kept", "same"}, "more": {"first", "kept", "same", "later"}, "fewer": {"first", "kept"},
	} {
		for _, way := range []string{"cursor", "bookmark", "node's word"} {
			t.Run(name+" by "+way, func(t *testing.T) {
				t.Parallel()
				kept, text, desk := forkWith(t, refs...), ID.String, Bookmarks{}
				switch way {
				case "cursor":
					text = ID.Cursor
				case "bookmark":
					desk.Directory = t.TempDir()
				default:
					kept.History.ResolveForks(14)
				}
				stale := must.Get(givenUp.export(Export{Bookmarks: desk}))
				again := must.Get(kept.export(Export{Bookmarks: desk})) // Another database on that machine has reconciled.
				for _, m := range stale[1:] {
					got, err := kept.export(Export{After: parsed(t, text(m.ID)), Bookmarks: desk})
					if err == nil || !strings.Contains(err.Error(), "after a fork") || len(got) > 0 {
						t.Errorf("after %s it omits the movement \"kept\", and gives %v, %v", m.Ref, got, err)
					}
				}
				for i, m := range again {
					if rest := must.Get(kept.export(Export{After: parsed(t, m.ID.Cursor()), Bookmarks: desk})); !slices.Equal(rest, again[i+1:]) {
						t.Errorf("once it has reconciled, it gets %v after %s", rest, m.Ref)
					}
				}
			})
		}
	}
}

func TestABookmarkBeforeAnotherMachinesIDCountsToo(t *testing.T) {
	givenUp, desk := forkWith(t, "given-up"), Bookmarks{Directory: t.TempDir()}
	must.Get(givenUp.export(Export{Bookmarks: desk}))
	givenUp.Offer(givenUp.Transfer("more", 7).Encode())
	givenUp.stepAt(time.Hour, 4)
	next := Export{After: parsed(t, must.Get(givenUp.export(Export{}))[1].ID.String()), Bookmarks: desk}
	if got, err := forkWith(t, "kept", "later", "last").export(next); !errors.Is(err, errFork) {
		t.Errorf("it omits two movements, and gives %v, %v", got, err)
	}
	must.Get(givenUp.export(next))
	if left := desk.open(givenUp.client.ChainID(), 1).earlier; len(left) != 1 {
		t.Errorf("on its own chain it leaves the bookmarks %v", left)
	}
}

func TestExportsOfOneChainLeaveOneBookmark(t *testing.T) {
	p, desk := forkWith(t), Bookmarks{Directory: t.TempDir()}
	for count, ref := range []string{"a", "b", "c"} {
		p.Offer(p.Transfer(ref, 7).Encode())
		p.stepAt(time.Hour, 4)
		all := must.Get(p.export(Export{}))
		for i, m := range all {
			if rest := must.Get(p.export(Export{After: parsed(t, m.ID.String()), Bookmarks: desk})); !slices.Equal(rest, all[i+1:]) {
				t.Errorf("after %s it gives %v", m.Ref, rest)
			}
		}
		if left := desk.open(p.client.ChainID(), 1).earlier; len(left) != 1 || left[0].Outcome != all[count].ID.Outcome {
			t.Errorf("the bookmarks are %v", left)
		}
	}
}

func TestAnExportThatCanLeaveNoBookmarkWarnsAndGoesOn(t *testing.T) {
	var warnings []error
	desk := Bookmarks{Directory: os.DevNull, Warn: func(err error) { warnings = append(warnings, err) }}
	if got, err := forkWith(t, "a").export(Export{Bookmarks: desk}); err != nil || len(got) != 1 || len(warnings) != 1 {
		t.Errorf("it gives %v, %v, and warns of %v", got, err, warnings)
	}
}

func TestADamagedCursorIsNotTakenForAnID(t *testing.T) {
	for _, hash := range []string{"", "ab", strings.Repeat("0", 32), strings.Repeat("x", 32), strings.Repeat("a", 34)} {
		if id, isCursor := ParseCursor("2-1507-1_" + hash); isCursor {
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
	if !errors.Is(err, errFork) {
		t.Errorf("it omits the movement \"kept\": %v", err)
	}
}

func TestAnEarlierBookmarkThatNoNodeAnswersForInTimeIsKeptAndStopsNothing(t *testing.T) {
	p := forkWith(t, "a", "b")
	all := must.Get(p.export(Export{}))
	var warning error
	desk := &trail{Bookmarks: Bookmarks{Warn: func(err error) { warning = err }}}
	p.Nodes[0].Fail(apitest.Paused)
	if err := desk.checkEarlier(t.Context(), p.client, p.signer(1), all[0].ID); err != nil || warning == nil || len(desk.own) > 0 {
		t.Errorf("it gives %v, warns of %v, and would remove %v", err, warning, desk.own)
	}
}

func TestOneNodeThatKnowsOfAForkStopsAPlainID(t *testing.T) {
	p := &past{t: t, began: time.Now(), Chain: apitest.Start(t, 2)}
	p.Offer(p.Transfer("kept", 7).Encode())
	p.stepAt(0, 4)
	var nodes []client.Node
	for number, node := range p.Nodes {
		nodes = append(nodes, client.Node{Address: node.Address, Name: p.Genesis.Validators[number].Name, Own: true})
	}
	p.client = must.Get(client.New(client.Options{Genesis: p.Genesis, Nodes: nodes}))
	defer p.client.Close()
	id := parsed(t, must.Get(p.export(Export{}))[0].ID.String())
	for number, knowing := range p.Nodes {
		knowing.ResolvedTo.Store(14)
		if _, err := p.export(Export{After: id}); !errors.Is(err, errFork) {
			t.Errorf("it passes over node %d: %v", number, err)
		}
		knowing.ResolvedTo.Store(0)
	}
}

func TestAnExportSaysSoUnlessItKnowsTheChainOfItsStart(t *testing.T) {
	p := forkWith(t, "a")
	id := must.Get(p.export(Export{}))[0].ID
	for start, want := range map[string]error{id.String(): errPlainID, id.Cursor(): nil} {
		var warning error
		must.Get(p.export(Export{After: parsed(t, start), Bookmarks: Bookmarks{Warn: func(err error) { warning = err }}}))
		if warning != want {
			t.Errorf("after %s it warns of %v", start, warning)
		}
	}
}
