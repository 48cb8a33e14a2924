package console

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

type fixture struct {
	*testing.T
	*Console
	current bool
	looks   int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, current: true}
	history, err := epoch.NewHistory(chaintest.New(t, []uint64{1, 2, 3}).Network.Genesis, chain.BLS())
	if err != nil {
		t.Fatal(err)
	}
	f.Console = New(Node{
		Network: history.First(), KeepsLedger: true, VersionOf: func(stake.Index) uint32 { return 7 },
		Block: func(height uint64) (chain.FinalBlock, bool) { return finalAt(height, 0), height <= 1000 },
		Status: func(context.Context) (Status, error) {
			f.looks++
			return Status{Current: f.current}, nil
		},
	})
	return f
}

func finalAt(height uint64, iteration uint32) chain.FinalBlock {
	block := &chain.Block{Header: chain.Header{Height: height, Iteration: iteration}}
	seal := &chain.Certificate{Statement: block.Statement(chain.Seal), Signers: stake.SetOf(1, 2)}
	return chain.FinalBlock{Block: block, Finality: &chain.Finality{Seal: seal}}
}

func (f *fixture) request(path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	f.Handler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func (f *fixture) read(path string, into any) {
	if err := json.Unmarshal(f.get(path), into); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) get(path string) []byte {
	response := f.request(path)
	if response.Code != http.StatusOK {
		f.Fatalf("%s: %d %s", path, response.Code, response.Body)
	}
	return response.Body.Bytes()
}

func (f *fixture) overview(query string) (view overview) {
	f.read("/overview.json"+query, &view)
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
	f.Finalized(finalAt(1, 2), Measures{})
	f.attest(1, 2)
	view := f.overview("")
	if len(view.Attested) != 1 || view.Attested[0].Height != 2 || len(view.Final) != 1 || !slices.Equal(view.Final[0].Replaced, []uint32{3}) {
		t.Fatalf("after: %+v", view)
	}
}

func TestHistoryIsBoundedAndResumable(t *testing.T) {
	f := newFixture(t)
	for height := range uint64(1000) {
		f.Finalized(finalAt(height+1, 0), Measures{})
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
	f.Finalized(finalAt(1, 0), Measures{})
	f.attest(2, 0)
	if view := f.overview(""); view.Final != nil || view.Attested != nil {
		t.Errorf("%+v", view)
	}
	if code := f.request("/block.json?height=1").Code; code != http.StatusServiceUnavailable {
		t.Errorf("a block's page: %d", code)
	}
}

func TestOnlyWatchersDisturbTheNodeAndManyNoMoreThanOne(t *testing.T) {
	f := newFixture(t)
	synctest.Test(t, func(*testing.T) {
		f.Finalized(finalAt(1, 0), Measures{})
		for want := range 3 {
			time.Sleep(statusLife)
			if f.looks != want {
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

func TestABlockIsFoundByHeightOrHashLongAfterItLeftThePage(t *testing.T) {
	f := newFixture(t)
	for height := range uint64(1000) {
		f.Finalized(finalAt(height+1, 0), Measures{})
	}
	hash := finalAt(3, 0).Hash().String()
	for _, query := range []string{"height=3", "hash=" + hash, "hash=" + strings.ToUpper(hash[:8])} {
		var page blockPage
		f.read("/block.json?"+query, &page)
		if seal := page.Certificates[0]; page.Height != 3 || *page.Proposer != f.node.Network.Proposer(3, 0) || seal.Held != 5 || seal.Total != 6 {
			t.Errorf("%s: %+v", query, page)
		}
	}
	for _, query := range []string{"", "height=0", "height=1001", "hash=" + hash[:7], "hash=" + hash[:8] + "zz"} {
		if code := f.request("/block.json?" + query).Code; code != http.StatusNotFound {
			t.Errorf("%q: %d", query, code)
		}
	}
}

func TestAValidatorsPageHasItsRollCalls(t *testing.T) {
	f := newFixture(t)
	for height, present := range []stake.Set{stake.SetOf(0, 1), stake.SetOf(0, 1), stake.SetOf(0), nil, nil} {
		f.Finalized(finalAt(uint64(height+1), 0), Measures{Present: present})
	}
	var page validatorPage
	f.read("/validator.json?index=1", &page)
	if calls := page.RollCalls; page.Version != 7 || len(calls) != 2 || !calls[0].Present || calls[1].Present {
		t.Errorf("%+v", page)
	}
	if code := f.request("/validator.json?index=3").Code; code != http.StatusNotFound {
		t.Errorf("a fourth validator of three: %d", code)
	}
}

func TestStakePresentGoesByTheTableThatThePageIsGiven(t *testing.T) {
	f := newFixture(t)
	present := stake.SetOf(1, 2)
	f.node.Status = func(context.Context) (Status, error) {
		return Status{Current: true, Presence: Presence{Validators: present}}, nil
	}
	f.Finalized(finalAt(1, 0), Measures{Present: present})
	if view := f.overview(""); view.StakePresent != 5 || view.Final[0].SharePresent != 5.0/6 {
		t.Errorf("it shows %+v", view)
	}
}
