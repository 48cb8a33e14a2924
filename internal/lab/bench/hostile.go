package bench

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

const (
	// hostileStreams is how many streams each hostile observer opens. It is one more than a member may have, so one is
	// always being refused.
	hostileStreams = 5
	// hostilePause stands for the round trip of a refusal, which on one machine would take no time.
	hostilePause = 10 * time.Millisecond
)

// playHostileObservers has members with good permits fetch the whole chain from one relay over and over, as fast as it
// lets them. One stream of each member stops reading, and so ties up the relay's buffers.
func (d *desk) playHostileObservers(ctx context.Context) {
	members := d.everyMember
	members = members[:min(len(members), d.HostileObservers)]
	victim, began := d.chain.Table.Largest()[0], time.Now()
	var streams sync.WaitGroup
	var taken atomic.Int64
	for _, member := range members {
		key := config.ObserverKey{Network: config.NewSeed()}
		permit := access.NewPermit(d.chain.ID, d.signers[member], key.Public(), time.Now().Add(validity))
		request := &v1.FollowRequest{Credential: permit.Credential(key.Network.Ed25519(), victim), WithOutcomes: true}
		for number := range hostileStreams {
			transport := &http.Transport{TLSClientConfig: access.KeyTLS(func(genesis.Key) error { return nil }), ForceAttemptHTTP2: true}
			feed := tidewaterv1connect.NewFeedServiceClient(&http.Client{Transport: transport}, d.network.Addresses[victim].API, connect.WithAcceptCompression("gzip", nil, nil))
			streams.Go(func() {
				for sleep(ctx, hostilePause) == nil {
					taken.Add(gorge(ctx, feed, request, number == 0))
				}
			})
		}
	}
	streams.Wait()
	if len(members) > 0 {
		d.display.say("hostile observers took %.1f MiB/s from validator %d", float64(taken.Load())/(1<<20)/time.Since(began).Seconds(), victim)
	}
}

// gorge reads one stream up to the end of the chain, and returns how many bytes it read. If stalls is set, it reads one
// message and then nothing for 15 s.
func gorge(ctx context.Context, feed tidewaterv1connect.FeedServiceClient, request *v1.FollowRequest, stalls bool) (bytes int64) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	stream, err := feed.Follow(ctx, request)
	if err != nil {
		return 0
	}
	defer stream.Close()
	for blocks := uint64(0); stream.Receive(); {
		message := stream.Msg()
		bytes += int64(proto.Size(message))
		if len(message.Block) > 0 {
			blocks++
		}
		if stalls {
			sleep(ctx, 15*time.Second)
		}
		if stalls || blocks >= message.FinalHeight {
			break
		}
	}
	hangUp() // or Close would read on
	return bytes
}
