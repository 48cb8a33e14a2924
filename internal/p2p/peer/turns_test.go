package peer

import (
	"context"
	"crypto/ed25519"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func TestPeersThatAChangeAddsAreDialledBitByBitUnlessAMessageWaits(t *testing.T) {
	const old, all = 400, 5000 // So many that the spread outlasts any starving of this test.
	transport := New(Config{Directory: Directory{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Peers: make([]Peer, all)}})
	transport.lifetime, transport.stop = context.WithCancel(t.Context())
	transport.stop()
	var peers []stake.Index
	for index := range stake.Index(all - 1) {
		peers = append(peers, index+1)
	}
	dialling := func(some []stake.Index) (count int) {
		for _, index := range some {
			l := transport.link(index)
			if l.mutex.Lock(); l.dialling {
				count++
			}
			l.mutex.Unlock()
		}
		return count
	}
	if transport.Keep(peers[:old]); dialling(peers[:old]) != old {
		t.Errorf("at a start it dials %d of %d", dialling(peers[:old]), old)
	}
	if transport.Keep(peers); dialling(peers[old:]) > all/2 {
		t.Errorf("at a change it dials %d at once", dialling(peers[old:]))
	}
	last := peers[len(peers)-1:]
	if transport.Send(last[0], CatchUp, []byte{}); dialling(last) != 1 {
		t.Error("a message waits for the spread")
	}
}
