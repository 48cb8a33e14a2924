package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A feed only reads the replica, so an observer never touches the loop that carries votes. It can
// still use up processor time, disk and bandwidth, which all grow with the bytes that are sent. So
// each message is charged to two budgets: its member's, and that of all observers together.

// feeds are the streams to all observers.
type feeds struct {
	// reading lets only one feed at a time use the disk.
	reading   *semaphore.Weighted
	admitting *limiter
	sent      atomic.Uint64

	mutex sync.Mutex
	all   *feedShare
	// byMember has each member's budget. It outlives the member's streams, or opening a new stream would clear a debt.
	byMember map[uint64]*feedShare
}

type feedShare struct {
	streams int
	bytes   *rate.Limiter
	// forks limits how often the proof of a fork is checked.
	forks *rate.Limiter
}

func newFeedShare(bytesPerSecond rate.Limit) *feedShare {
	return &feedShare{bytes: rate.NewLimiter(bytesPerSecond, int(float64(bytesPerSecond)*feedBurst.Seconds())), forks: rate.NewLimiter(rate.Every(forkPause), 1)}
}

// pay waits until the budget can afford some bytes. A stream waits out each charge before it makes the next, so busy
// streams take turns.
func (s *feedShare) pay(bytes int) {
	for ; bytes > 0; bytes -= s.bytes.Burst() {
		time.Sleep(s.bytes.ReserveN(time.Now(), min(bytes, s.bytes.Burst())).Delay())
	}
}

// A feed is one observer's stream.
type feed struct {
	*Server
	ctx     context.Context
	stream  *connect.ServerStream[v1.FollowResponse]
	request *v1.FollowRequest
	permit  access.Permit
	share   *feedShare
	// previewed lists the batches that were sent before their block was final. previewedAt is that block's height.
	previewed   map[chain.Hash]bool
	previewedAt uint64
	// nonce is the observer's, until a block that holds it has been sent. It may be nil.
	nonce *chain.Nonce
}

// Follow implements the schema.
func (s *Server) Follow(ctx context.Context, request *v1.FollowRequest, stream *connect.ServerStream[v1.FollowResponse]) (err error) {
	if status := s.backend.Status(); status.Fork != nil { // The proof is no secret, so it takes no permit.
		return cmp.Or(stream.Send(&v1.FollowResponse{Fork: status.Fork.Append(nil)}), error(connect.NewError(connect.CodeDataLoss, errors.New(status.Reason))))
	}
	if err := s.checkObserversAllowed(); err != nil {
		return err
	}
	ctx, stop := context.WithTimeout(ctx, feedLife)
	defer stop()
	f := &feed{Server: s, ctx: ctx, stream: stream, request: request}
	if err := f.admitInTurn(); err != nil {
		return err
	}
	defer s.feeds.leave(f.share)
	if len(request.Fork) > 0 {
		return f.takeFork()
	} else if request.FilePiece != nil {
		return f.sendFilePiece(request.FilePiece)
	}
	if len(request.Nonce) == len(chain.Nonce{}) && s.backend.OfferNonce != nil {
		f.nonce = new(chain.Nonce(request.Nonce))
	}
	err = cmp.Or(f.pay(openingCost), f.send(new(v1.FollowResponse)))
	for height := max(request.FromHeight, 1); err == nil; height++ {
		f.offerNonce(height)
		err = f.await(height)
		if err == nil {
			err = f.sendBlock(height)
		}
	}
	return err
}

// checkObserversAllowed fails unless both the network's operators and this relay's have agreed to observers.
func (s *Server) checkObserversAllowed() error {
	switch {
	case !epoch.HistoryOf(s.backend.Network).Latest().Parameters.Observers:
		return connect.NewError(connect.CodeFailedPrecondition, errors.New("the network's operators allow no observers: its parameter `observers` is false"))
	case !s.backend.ServesObservers:
		return connect.NewError(connect.CodeFailedPrecondition, errors.New("this node serves no observers"))
	}
	return nil
}

// admitInTurn checks an observer's credential, in one of maxAdmitting slots. No member's budget pays for a call that is
// refused, so the slots are what bounds the work on refused calls.
func (f *feed) admitInTurn() error {
	if status := f.backend.Status(); status.Halted {
		return connect.NewError(connect.CodeDataLoss, errors.New(status.Reason))
	}
	if err := f.checkServing(); err != nil {
		return err
	}
	turn := f.feeds.admitting.claim(connectionOf(f.ctx))
	if !turn.grow(1) {
		return overloaded("too many observers are asking")
	}
	err := f.admit()
	if err == nil {
		turn.release()
	} else {
		time.AfterFunc(refusalTime, turn.release)
	}
	return err
}

// admit checks the observer's credential and permit. If it returns nil, the feed has joined its member's share, and
// must leave it later.
func (f *feed) admit() (err error) {
	if f.permit, err = access.OpenCredential(f.request.Credential, f.backend.Network.ID, f.backend.Self); err != nil {
		return unauthenticated(err)
	}
	key, known := f.backend.Ledger.Key(f.permit.Member, f.permit.KeyVersion)
	if !known {
		return unauthenticated(fmt.Errorf("member %d has no key of version %d", f.permit.Member, f.permit.KeyVersion))
	}
	if err := f.permit.Check(key, f.backend.Now()); err != nil {
		return unauthenticated(err)
	}
	if err := f.checkStanding(); err != nil && !f.resumesBeforeItsEnd() {
		return err
	}
	connectionOf(f.ctx).prove(f.permit.Member)
	f.share = f.feeds.join(f.permit.Member)
	if f.share == nil {
		return overloaded("it has no place for another observer, or another of this member's")
	}
	return nil
}

// resumesBeforeItsEnd reports whether the observer had nearly all blocks, and lacks the one that ended its permit. Its
// stream may have broken just then, and its desk waits for that block's receipts.
func (f *feed) resumesBeforeItsEnd() bool {
	ledger, from := f.backend.Ledger, f.request.FromHeight
	last, _ := ledger.StandingEnded(f.permit.Member, f.permit.KeyVersion)
	return max(from, 1) <= last && ledger.Final().Height < from+resumableHeights
}

func (f *feed) checkStanding() error {
	view, err := f.viewOf(access.Token{Member: f.permit.Member, KeyVersion: f.permit.KeyVersion})
	switch member, _ := f.backend.Ledger.Member(f.permit.Member); {
	case err != nil:
		return unauthenticated(fmt.Errorf("member %d has replaced the key that signed the permit, or has revoked it or let it expire", f.permit.Member))
	case !view.ShowsAll():
		return unauthenticated(errors.New("the key that signed the permit may read only some accounts, and an observer sees them all"))
	case member.Suspended:
		return unauthenticated(fmt.Errorf("member %d is suspended", f.permit.Member))
	}
	return nil
}

// takeFork halts the relay if the observer's proof is true.
func (f *feed) takeFork() error {
	if !f.share.forks.Allow() {
		return overloaded("this member's observers have just had a proof checked")
	}
	fork, err := chain.DecodeFork(f.request.Fork)
	if err == nil {
		err = fork.Verify(f.backend.Network)
	}
	if err != nil {
		return invalid("fork", "%v", err)
	}
	f.backend.FoundFork(fork)
	return nil
}

func (f *feed) sendFilePiece(asked *v1.FilePiece) error {
	if err := cmp.Or(f.checkStanding(), f.pay(openingCost)); err != nil {
		return err
	}
	file := replica.File{Kind: replica.FileKind(min(asked.Kind, uint32(replica.FileKinds))), Height: asked.Height}
	piece, err := f.backend.Ledger.FilePiece(file, asked.Index)
	if err != nil {
		return connect.NewError(connect.CodeNotFound, fmt.Errorf("this relay lacks that piece of %v; an archive has it", file))
	}
	return f.send(&v1.FollowResponse{FilePiece: piece})
}

// offerNonce offers the observer's nonce whenever the feed has to wait for a block, since a proposer may have left it out.
func (f *feed) offerNonce(next uint64) {
	if f.nonce != nil && next > f.backend.Ledger.Final().Height {
		f.backend.OfferNonce(f.permit.Member, *f.nonce)
	}
}

// await returns once a height is final. Meanwhile it sends the contents that are likely
// to become final next, so that the observer has checked their signatures by then.
func (f *feed) await(height uint64) error {
	ledger := f.backend.Ledger
	for {
		advanced, preview := ledger.Advanced(), ledger.Preview()
		if err := f.checkObserversAllowed(); err != nil {
			return err
		}
		if err := f.permit.CheckExpiry(f.backend.Now()); err != nil {
			return unauthenticated(err)
		}
		// The observer still gets the block that ended its permit, and none after it, however slowly it reads. If that
		// block replaced a key, the observer learns so, and stops accepting the old key too.
		if last, ended := ledger.StandingEnded(f.permit.Member, f.permit.KeyVersion); ended && height > last {
			if err := f.checkStanding(); err != nil {
				return err
			}
		}
		if ledger.Final().Height >= height {
			return nil
		}
		// A preview of the next height counts too. If we are waiting for a closing block, that becomes final only after
		// the next block of transfers has been executed.
		if f.previewedAt < height && (preview.Height == height || preview.Height == height+1) {
			if err := f.sendPreview(preview); err != nil {
				return err
			}
		}
		select {
		case <-advanced:
		case <-preview.Replaced:
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
	}
}

func (f *feed) sendPreview(preview *replica.Preview) error {
	f.previewed, f.previewedAt = map[chain.Hash]bool{}, preview.Height
	message, size := new(v1.FollowResponse), 0
	for index, batch := range preview.Batches {
		if signed := batch.Signed(); signed != nil {
			f.previewed[batch.Digest] = true
			message.Batches, size = append(message.Batches, signed), size+len(signed)
		}
		if size >= feedMessageBytes || index == len(preview.Batches)-1 {
			if err := f.send(message); err != nil {
				return err
			}
			message, size = new(v1.FollowResponse), 0
		}
	}
	return nil
}

// sendBlock sends a final block, after those of its batches that were not previewed.
func (f *feed) sendBlock(height uint64) error {
	ledger, last := f.backend.Ledger, new(v1.FollowResponse)
	var block chain.FinalBlock
	err := f.read(height, func() (err error) {
		block, err = ledger.Block(height)
		if err == nil && f.request.WithOutcomes {
			last.Outcomes, err = ledger.StoredOutcomes(height)
		}
		return err
	})
	for next := 0; err == nil && next < len(block.Batches); {
		if f.previewed[block.Batches[next]] {
			next++
			continue
		}
		some := new(v1.FollowResponse)
		err = f.read(height, func() (err error) {
			some.Batches, err = ledger.SomeSignedBatches(height, next, feedMessageBytes)
			return err
		})
		next += len(some.Batches)
		if err == nil {
			err = f.send(some)
		}
	}
	if err != nil {
		return err
	}
	if f.previewedAt <= height {
		f.previewed = nil
	}
	if f.nonce != nil && block.HoldsAlone(*f.nonce) {
		f.nonce = nil
	}
	last.Block = block.Append(nil)
	return f.send(last)
}

// read runs a function that reads the disk, and charges the feed for the time that it took, since a little data can be
// slow to find.
func (f *feed) read(height uint64, read func() error) error {
	var err error
	var began time.Time
	if f.backend.Ledger.IsInBucket(height) { // A wait for the bucket holds up no other feed, and costs them nothing.
		err, began = read(), time.Now()
	} else if err = f.feeds.reading.Acquire(f.ctx, 1); err != nil {
		return err
	} else {
		began = time.Now()
		err = read()
		f.feeds.reading.Release(1)
	}
	if err != nil {
		err = connect.NewError(connect.CodeNotFound, fmt.Errorf("this relay lacks block %d or its signatures; an archive has them", height))
	}
	return cmp.Or(f.pay(int(min(time.Since(began), maxReadCharge).Seconds()*readingCost)), err)
}

func (f *feed) send(message *v1.FollowResponse) error {
	if err := cmp.Or(f.pay(messageCost+proto.Size(message)), f.checkServing()); err != nil {
		return err
	}
	message.FinalHeight, message.StakePresent = f.backend.Ledger.Final().Height, f.backend.Status().StakePresent
	f.feeds.sent.Add(uint64(proto.Size(message)))
	return holdAndSend(f.ctx, f.stream.Send, message)
}

// pay charges some bytes to the member's budget and to that of all observers, and waits until both can afford them. The
// member's budget comes first, so that a member that is over its own budget doesn't use up the common budget while it
// waits.
func (f *feed) pay(bytes int) error {
	f.share.pay(bytes)
	f.feeds.all.pay(bytes)
	return f.ctx.Err()
}

// join counts one more stream for a member, and returns the member's share. It returns nil if the member, or all
// observers together, have as many streams as they may.
func (f *feeds) join(member uint64) *feedShare {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	share := cmp.Or(f.byMember[member], newFeedShare(feedRateOfOne))
	if f.all.streams == maxFeeds || share.streams == maxFeedsOfOne {
		return nil
	}
	f.byMember[member] = share
	f.all.streams++
	share.streams++
	return share
}

func (f *feeds) leave(share *feedShare) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.all.streams--
	share.streams--
}

// FeedStats say what a relay does for observers.
type FeedStats struct {
	Streams   int
	SentBytes uint64
}

// FeedStats returns the figures as of now.
func (s *Server) FeedStats() FeedStats {
	s.feeds.mutex.Lock()
	defer s.feeds.mutex.Unlock()
	return FeedStats{s.feeds.all.streams, s.feeds.sent.Load()}
}
