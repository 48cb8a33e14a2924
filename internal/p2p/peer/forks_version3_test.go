package peer_test

import (
	"sync/atomic"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer/peertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// news has all that a node hears of its peers.
type news chan string

func (news) Introduce([]byte) []byte     { return []byte("handovers") }
func (n news) Introduced(string, []byte) { n <- "an introduction" }

func TestANodeShunsThoseThatMayBeOnAGivenUpChainUntilItIsPastItsEnd(t *testing.T) {
	heard := make(news, 100)
	network := peertest.Start(t, 2, func(self stake.Index, transport *peer.Transport) {
		transport.HandleIntroductions(heard)
		transport.OnLink(func(_ stake.Index, up bool) {
			if self == 0 && up {
				heard <- "a link"
			}
		})
	})
	var final atomic.Uint64
	config := &network.Configs[0]
	config.ForksResolvedTo, config.Final = 50, final.Load
	network.Restart(0)
	network.Transports[0].Ask(config.Peers[1].Addresses[0], config.Key, nil)
	network.Transports[0].Keep([]stake.Index{1})
	network.Transports[1].Keep([]stake.Index{0})
	nothing(t, heard)

	final.Store(51)
	next(t, heard)
}
