package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A notice is news for a session: a final block, or else that the submission with a number is replicated, or must be sent again.
// The last notice says that the caller has closed its sending half, and is owed nothing more.
type notice struct {
	outcomes   *replica.Outcomes
	matches    []match
	submission uint64
	askAgain   bool
	last       bool
	// do, if not nil, sends whatever else is to be sent.
	do func() error
}

// isBare reports whether the notice makes one small message, at once.
func (n notice) isBare() bool { return n.do == nil && !n.last && len(n.matches) == 0 }

// A session is one Settle stream. Its handler reads and acknowledges submissions;
// a second goroutine sends the notices.
type session struct {
	ctx context.Context
	end context.CancelCauseFunc
	// wake tells the sender that there are notices. It must not block.
	wake func()
	// halfClosed says that the caller has no more to send. The waiting list's mutex guards it.
	halfClosed bool

	mutex   sync.Mutex
	notices []notice
	// unsentBlocks counts the notices of blocks that have yet to be sent, including those that the writer has taken
	// from notices.
	unsentBlocks atomic.Int32
	// reads counts the requests for tails that have yet to be answered.
	reads atomic.Int32

	// sharesProofs says that the caller has asked for shared proofs.
	sharesProofs atomic.Bool

	// sending has room for one, and is full while a response is being sent.
	sending  chan struct{}
	transmit func(*v1.SettleResponse) error
	// moreFollows is that of its call, if it has one.
	moreFollows *atomic.Bool
}

// Settle implements the schema.
func (s *Server) Settle(ctx context.Context, stream *connect.BidiStream[v1.SettleRequest, v1.SettleResponse]) error {
	if err := cmp.Or(s.checkRestart(ctx), s.checkSettling()); err != nil {
		return err
	}
	woken := make(chan struct{}, 1)
	wake := func() {
		select {
		case woken <- struct{}{}:
		default:
		}
	}
	desk := s.join(ctx, wake, func(response *v1.SettleResponse) error { return holdAndSend(ctx, stream.Send, response) })
	defer s.waiting.leave(desk)
	desk.moreFollows = &callOf(ctx).moreFollows

	var writer sync.WaitGroup
	writer.Go(func() {
		desk.end(desk.write(s.backend.Ledger.Final(), woken))
		callOf(ctx).SetReadDeadline(time.Now()) // This makes the reader's Receive return.
	})
	if err := s.read(desk, stream); errors.Is(err, io.EOF) {
		s.waiting.halfClose(desk)
	} else {
		desk.end(err)
	}
	writer.Wait()
	desk.takeNotices() // The session's watches outlive it and point to it, so it must keep no block in memory.
	if err := context.Cause(desk.ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (s *Server) join(ctx context.Context, wake func(), transmit func(*v1.SettleResponse) error) *session {
	desk := &session{wake: wake, sending: make(chan struct{}, 1), transmit: transmit, moreFollows: new(atomic.Bool)}
	desk.ctx, desk.end = context.WithCancelCause(ctx)
	s.waiting.join(desk)
	return desk
}

func (s *Server) read(desk *session, stream *connect.BidiStream[v1.SettleRequest, v1.SettleResponse]) error {
	call, account := callOf(desk.ctx), &connectionOf(desk.ctx).account
	pulse := &pulse{session: desk, isPatient: call.isPatient}
	defer pulse.stop()
	call.begun = pulse.start
	for desk.ctx.Err() == nil {
		pulse.stop()
		call.held.release()
		account.await(overdraft, desk.ctx.Done()) // net/http may have read 20,000 requests already.
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		call.endRequest()
		account.charge(messagePrice)
		if err := s.checkSettling(); err != nil {
			return err
		}
		if err := s.answer(desk, request, func(bytes int) error { return hold(desk.ctx, bytes) }); err != nil {
			return err
		}
	}
	return nil
}

// answer acknowledges a request, after taking in whatever it submits. hold claims the memory for that.
func (s *Server) answer(desk *session, request *v1.SettleRequest, hold func(bytes int) error) error {
	if request.SharedProofs {
		desk.sharesProofs.Store(true)
	}
	if read := request.Tail; read != nil {
		if len(read.Token) > maxTokenBytes || desk.reads.Add(1) > maxReads {
			return invalid("tail", "the token is too long, or over %d reads are under way", maxReads)
		}
		desk.notify(notice{do: func() error { defer desk.reads.Add(-1); return s.sendTail(desk, read) }})
	}
	acknowledgement := &v1.Acknowledgement{Submission: request.Submission}
	current := s.checkCurrent() == nil
	if current {
		acknowledgement.FinalHeight = s.backend.Ledger.Final().Height
	}
	if len(request.Instructions) > 0 {
		if request.SentAtMs <= 0 && !s.takesUndated() {
			return errUndatedMessage
		}
		sent := &submission{sentAt: access.Moment(max(request.SentAtMs, 0)), session: desk, number: request.Submission, unwanted: request.Unwanted, stepsAfter: request.StepsAfterHeight, tailsAfter: request.TailsAfterHeight}
		if err := sent.read(request.Instructions, hold); err != nil {
			return err
		}
		if err := s.receive(sent, acknowledgement, current); err != nil {
			return err
		}
	}
	if request.Room != nil {
		acknowledgement.Full = acknowledgement.Retry != nil || !s.hasRoom(desk.ctx, request.Room)
	}
	if acknowledgement.Full && acknowledgement.Retry == nil {
		acknowledgement.Ration = s.ration(desk.ctx, request.Room.Member, nil)
	}
	if acknowledgement.Full || acknowledgement.Retry != nil {
		wait := uint32(s.appointments.book(connectionOf(desk.ctx).party(), s.backend.Now()).Milliseconds())
		if acknowledgement.AskAfterMs = wait; acknowledgement.Retry != nil {
			acknowledgement.Retry.AfterMs = max(acknowledgement.Retry.AfterMs, wait)
		}
	}
	acknowledgement.ClockMs = int64(s.present())
	return desk.send(&v1.SettleResponse{Event: &v1.SettleResponse_Acknowledgement{Acknowledgement: acknowledgement}})
}

// receive takes a submission in, sends the receipts of any retries in it, and
// fills in its acknowledgement. Unless the node is current, it turns nothing away.
func (s *Server) receive(sent *submission, acknowledgement *v1.Acknowledgement, current bool) error {
	desk, catchingUp := sent.session, s.checkServing()
	if err := s.admit(desk.ctx, sent); err != nil {
		acknowledgement.Retry = retryLater(err.Error(), overloadPause)
		acknowledgement.Ration = s.rationOn(desk.ctx, sent)
		return nil
	}
	if catchingUp != nil && sent.hasRejections() {
		return catchingUp
	}
	acknowledgement.Rejections, acknowledgement.FirstUses, acknowledgement.AskAgain = map[uint32]*v1.FieldError{}, map[uint32][]byte{}, sent.unwatched
	firstUse := s.firstUses(desk.ctx, sent)
	for i, verdict := range sent.verdicts {
		switch index := uint32(i); {
		case verdict.Rejection == nil:
		case !current || verdict.Rejection == errHeldBack: // A block that this node lacks may hold the signer's key, and the outcome.
			acknowledgement.AskAgain = append(acknowledgement.AskAgain, index)
		default:
			acknowledgement.Rejections[index] = rejection(verdict.Rejection)
			if first := firstUse(i); first != nil {
				acknowledgement.FirstUses[index] = first
			}
		}
	}
	for outcomes, retries := range s.recall(sent) {
		if outcomes == nil {
			for _, retry := range retries {
				notePruned(acknowledgement, retry.index, sent.verdicts[retry.index].Place)
			}
		} else if err := desk.sendReceipts(outcomes, retries, false); err != nil {
			return err
		}
	}
	return nil
}

// notePruned answers a retry whose newest receipt can't be read. If it is open, the session follows it all the same.
func notePruned(acknowledgement *v1.Acknowledgement, index uint32, place replica.Place) {
	if place.Open {
		acknowledgement.Open = append(acknowledgement.Open, index)
	} else {
		acknowledgement.Rejections[index] = rejection(ledger.ErrUsed)
	}
}

// notify queues news for the session. It never blocks: a desk that falls too far behind loses its session.
func (d *session) notify(news notice) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.notices) >= maxNotices || news.outcomes != nil && d.unsentBlocks.Add(1) > maxUnsentBlocks {
		d.end(overloaded("the caller is not reading"))
	}
	if d.ctx.Err() != nil {
		return
	}
	d.notices = append(d.notices, news)
	d.wake()
}

func (d *session) takeNotices() (notices []notice) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	notices, d.notices = d.notices, nil
	return notices
}

func (d *session) write(newest chain.FinalBlock, woken <-chan struct{}) error {
	err := d.greet(newest)
	for err == nil {
		select {
		case <-woken:
			err = d.sendNotices()
		case <-d.ctx.Done():
			return nil
		}
	}
	return err
}

// greet sends the newest final block, by which a desk can tell at once whether this node keeps up with the others.
func (d *session) greet(newest chain.FinalBlock) error {
	if newest.Finality == nil {
		return nil
	}
	return d.sendFinal(&v1.FinalReceipts{Finality: newest.Finality.Append(nil), Complete: true})
}

func (d *session) sendNotices() (err error) {
	notices := d.takeNotices()
	for i := 0; i < len(notices) && err == nil; i++ {
		// Blocks become final two at a time, and most of what it costs to say so is the packet.
		d.moreFollows.Store(i+1 < len(notices) && notices[i+1].isBare() && notices[i].isBare())
		err = cmp.Or(d.ctx.Err(), d.sendNotice(notices[i]))
		notices[i] = notice{} // so that its block can be freed
	}
	return err
}

func (d *session) sendNotice(news notice) error {
	if news.last {
		return io.EOF
	}
	if news.do != nil {
		return news.do()
	}
	if news.askAgain {
		return d.send(&v1.SettleResponse{Event: &v1.SettleResponse_AskAgain{AskAgain: news.submission}})
	}
	if news.outcomes == nil {
		return d.send(&v1.SettleResponse{Event: &v1.SettleResponse_Replicated{Replicated: news.submission}})
	}
	defer d.unsentBlocks.Add(-1)
	return d.sendReceipts(&news.outcomes.Excerpt, news.matches, true)
}

func (d *session) sendReceipts(outcomes *replica.Excerpt, matches []match, complete bool) error {
	for message, isLast := range receiptMessages(outcomes, matches, d.sharesProofs.Load()) {
		message.Complete = complete && isLast
		if err := d.sendFinal(message); err != nil {
			return err
		}
	}
	return nil
}

func (d *session) sendFinal(final *v1.FinalReceipts) error {
	return d.send(&v1.SettleResponse{Event: &v1.SettleResponse_Final{Final: final}})
}

func (d *session) send(response *v1.SettleResponse) error {
	d.sending <- struct{}{}
	defer func() { <-d.sending }()
	return d.transmit(response)
}
