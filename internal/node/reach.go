package node

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// testReach keeps finding out whether a ledger node that stands by would be cut off if it took over: see engine.Twins.
func (l *ledgerNode) testReach(ctx context.Context) error {
	var passedAt time.Time
	for pause := time.Duration(0); sleep(ctx, pause) && l.standsBy(); pause = probeGap {
		status := l.node.Status()
		if status.Validator.Condition == condition.Healthy && time.Since(passedAt) < probeLife {
			continue
		}
		var peers []peer.Peer
		if !l.loop.inTurn(func(time.Time) { peers = l.node.PeersIfActive() }) {
			break
		}
		reached := l.probe(ctx, status, peers)
		if passedAt = (time.Time{}); status.CanVouch(reached) {
			passedAt = time.Now()
		}
		l.loop.inTurn(func(time.Time) { l.node.Probed(reached) })
	}
	return nil
}

// probe returns this relay and those that answer. It stops once they are enough.
func (l *ledgerNode) probe(ctx context.Context, status ledgernode.Status, peers []peer.Peer) (reached stake.Set) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mutex sync.Mutex
	count := func(relay stake.Index) {
		mutex.Lock()
		defer mutex.Unlock()
		if reached.Add(relay); status.CanVouch(reached) {
			stop()
		}
	}
	count(l.table.Self)
	var calls sync.WaitGroup
	for _, relay := range status.Roster.Relays {
		if relay == l.table.Self || !sleep(ctx, probeStagger) {
			continue
		}
		for _, address := range peers[relay].Addresses {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, probePatience)
				defer cancel()
				if l.transport.Probe(ctx, address, peers[relay].Keys) {
					count(relay)
				}
			})
		}
	}
	calls.Wait()
	return reached
}
