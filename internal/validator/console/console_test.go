package console

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
)

type fixture struct {
	*testing.T
	*Console
	current bool
	looks   int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, current: true}
	f.Console = New(Node{Network: chaintest.New(t, []uint64{1, 2, 3}).Network, Status: func(context.Context) (Status, error) {
		f.looks++
		return Status{Current: f.current}, nil
	}})
	return f
}

func (f *fixture) get(path string) []byte {
	response := httptest.NewRecorder()
	f.Handler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	if response.Code != http.StatusOK {
		f.Fatalf("%s: %d %s", path, response.Code, response.Body)
	}
	return response.Body.Bytes()
}

func (f *fixture) overview(query string) (view overview) {
	if err := json.Unmarshal(f.get("/overview.json"+query), &view); err != nil {
		f.Fatal(err)
	}
	return view
}

func (f *fixture) attest(height uint64, iteration uint32) {
	f.Attested((&chain.Header{Height: height, Iteration: iteration}).Statement(chain.Attest))
}

func TestABlockIsAttestedOrFinalAndAReplacementShows(t *testing.T) {
	f := newFixture(t)
	f.attest(1, 3)
	f.attest(1, 2)
	f.attest(2, 0)
	f.attest(2, 0)
	if view := f.overview(""); len(view.Attested) != 3 || len(view.Final) != 0 {
		t.Fatalf("before any is final: %+v", view)
	}
	f.Finalized(chain.Header{Height: 1, Iteration: 2}, Measures{})
	f.attest(1, 2)
	view := f.overview("")
	if len(view.Attested) != 1 || view.Attested[0].Height != 2 || len(view.Final) != 1 || !slices.Equal(view.Final[0].Replaced, []uint32{3}) {
		t.Fatalf("after: %+v", view)
	}
}

func TestHistoryIsBoundedAndResumable(t *testing.T) {
	f := newFixture(t)
	for height := range uint64(1000) {
		f.Finalized(chain.Header{Height: height + 1}, Measures{})
		f.attest(2000+height, 0)
	}
	if view := f.overview(""); len(view.Final) != maxFinal || len(view.Attested) != maxAttested {
		t.Errorf("%d final and %d attested", len(view.Final), len(view.Attested))
	}
	if final := f.overview("?after=998").Final; len(final) != 2 || final[0].Height != 999 {
		t.Errorf("after 998: %+v", final)
	}
}

func TestANodeThatMayBeBehindShowsNoBlock(t *testing.T) {
	f := newFixture(t)
	f.current = false
	f.Finalized(chain.Header{Height: 1}, Measures{})
	f.attest(2, 0)
	if view := f.overview(""); view.Final != nil || view.Attested != nil {
		t.Errorf("%+v", view)
	}
}

func TestOnlyWatchersDisturbTheNodeAndManyNoMoreThanOne(t *testing.T) {
	f := newFixture(t)
	synctest.Test(t, func(*testing.T) {
		f.Finalized(chain.Header{Height: 1}, Measures{})
		for want := range 3 {
			if time.Sleep(statusLife); f.looks != want {
				t.Errorf("%d looks, want %d", f.looks, want)
			}
			for range 100 {
				f.overview("")
			}
		}
	})
}

func TestThePageAndItsGenesisAreServed(t *testing.T) {
	f := newFixture(t)
	f.get("/")
	f.get("/verifier.js")
	if file, err := genesis.Parse(f.get("/genesis.json")); err != nil || file.ChainID() != f.node.Network.ID {
		t.Errorf("another genesis: %v", err)
	}
}

func BenchmarkUnwatchedBlock(b *testing.B) {
	var h history
	for header := (chain.Header{}); b.Loop(); header.Height++ {
		h.Attested(chain.Statement{Height: header.Height + 1})
		h.Finalized(header, Measures{})
	}
}
