package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// maxOpening bounds the nodes at which a feed is being opened at once, since each may read its disk for it.
const maxOpening = 8

// An opening is a feed at one node.
type opening struct {
	link *link
	// stream sends the request if that has yet to be done, and returns once the node has begun to answer.
	stream func() (*connect.ServerStreamForClient[v1.FeedResponse], error)
	close  context.CancelFunc
	// wasBehind says that the node had yet to show the client's newest block when it was asked, so its refusal may be stale.
	wasBehind bool
}

func (o *opening) receive() (*v1.FeedResponse, error) {
	stream, err := o.stream()
	if err != nil {
		return nil, err
	} else if !stream.Receive() {
		return nil, ended(stream.Err())
	}
	return stream.Msg(), nil
}

// openFirst opens the feed at a node, and at one more after each queryStagger, until one begins to answer. The others are
// closed before their pages come, so a narrow line carries only one. It returns nil if all have been silent.
func (f *feedReader) openFirst(ctx context.Context, l *link) *opening {
	var asked stake.Set
	var all []*opening
	begun := make(chan *opening, maxOpening)
	for l != nil {
		o := f.prepare(ctx, l)
		all = append(all, o)
		asked.Add(l.validator)
		go func() { _, _ = o.stream(); begun <- o }()
		wait := queryStagger
		if l = f.spare(asked); l == nil || len(all) == maxOpening {
			l, wait = nil, f.allowed()
		}
		select {
		case first := <-begun:
			place := slices.Index(all, first)
			for _, earlier := range all[:place] {
				f.overtaken.Add(earlier.link.validator)
			}
			for _, other := range slices.Delete(all, place, place+1) {
				other.close()
			}
			return first
		case <-time.After(wait):
		}
	}
	for _, silent := range all {
		silent.close()
		f.note(silent.link.validator, errSourceSilent)
	}
	return nil
}

func (f *feedReader) prepare(ctx context.Context, l *link) *opening {
	c, signer, o := f.client, f.signer, &opening{link: l}
	ctx, o.close = context.WithCancel(ctx)
	c.mutex.Lock()
	o.wasBehind = l.height < c.floor()
	c.mutex.Unlock()
	request := &v1.FeedRequest{FromNumber: f.From.Number, FromHeight: f.From.Height, FromTimeMs: f.From.Time, Restarts: uint32(c.countRestarts()),
		Detail: v1.Detail(f.Detail), Follow: f.Follow, LastHeight: f.lastHeight}
	o.stream = sync.OnceValues(func() (*connect.ServerStreamForClient[v1.FeedResponse], error) {
		call, err := l.connection.as(ctx, signer)
		if err != nil {
			return nil, err
		}
		stream, err := l.connection.service().Feed(call, request)
		if err == nil {
			stream.ResponseHeader()
			context.AfterFunc(ctx, func() { _ = stream.Close() }) // Only this gives the connection back the room of unread pages.
		}
		return stream, err
	})
	return o
}
