package console

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The node has just started, and has seen only block 1000 become final.
func TestAnOlderBlockIsFoundByItsHashOrTheNodeSaysThatItCannotTell(t *testing.T) {
	for _, c := range []struct {
		keptFrom, sought uint64
		want             string
	}{{1, 3, `"height":3,`}, {1, 2000, "no such final block, up to height 1000"}, {400, 3, "can't tell: no block from height 400 on"}} {
		f := newFixture(t)
		f.node.Block = func(height uint64) (chain.FinalBlock, bool) {
			return finalAt(height, 0), c.keptFrom <= height && height <= 1000
		}
		f.Finalized(finalAt(1000, 0), Measures{})
		response := f.request("/block.json?hash=" + finalAt(c.sought, 0).Hash().String())
		for response.Code == http.StatusServiceUnavailable {
			response = f.request("/block.json?hash=" + finalAt(c.sought, 0).Hash().String())
		}
		if !strings.Contains(response.Body.String(), c.want) {
			t.Errorf("%+v: got %s", c, response.Body)
		}
		if said := f.request("/block.json?height=3").Body.String(); strings.Contains(said, "no such") {
			t.Errorf("%+v: by its height it gives %s", c, said)
		}
	}
}
