package observer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/frugal"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

const (
	// maxMessageBytes bounds a relay's message. It has room for the longest proof of finality, and the outcomes of the
	// worst block: one in which every instruction also causes a step of a matched trade.
	maxMessageBytes = 64 << 20
	// maxHandoversBytes bounds a page of handovers, which anybody may send. maxMessageFields bounds the fields of either:
	// a message has at most one block's batches.
	maxHandoversBytes, maxMessageFields = 4 << 20, 2 * genesis.MaxBlockBatchesLimit
	// maxHeldBlocks bounds the batches that a relay has sent and that no final block has named yet, in full blocks'
	// worth of bytes. An honest relay sends the next block's batches, and at worst also those of a rival block that
	// lost. A stream may be of any epoch's blocks, so it goes by the largest that any has allowed.
	maxHeldBlocks = 3
)

var (
	errLie      = errors.New("it sent what no honest relay would")
	errForged   = fmt.Errorf("%w: a block that is not of the chain which the present table has sealed", errLie)
	errLate     = errors.New("it has not sent the next block in time")
	errOtherKey = errors.New("a key that is not its own answers at its address")
	errRotation = errors.New("it is another relay's turn")
)

// A wholeBlock is a proven block, with the batches that it names. Nothing in the batches has been checked.
type wholeBlock struct {
	chain.FinalBlock
	batches  []*mempool.Batch
	outcomes []byte
	// arrivedAt is when the first of its batches came.
	arrivedAt time.Time
	// relayHeight is the newest final height, according to the relay that sent the block.
	relayHeight uint64
}

// A stream is one relay's feed.
//
// A faulty relay could keep a stream busy with anything, so only proven blocks count as a sign of life. The stream
// starts with some patience, usually a block interval plus 2 s, which runs down while the observer waits. Each block
// restores as much patience as its time is later than the previous block's. So a relay that sends 2 s blocks every 2 s
// keeps its stream, and one that is silent, or sends them every 3 s, is soon replaced. While a relay says that it has
// newer blocks, half of that patience is held back. So one that only pretends to be ahead is replaced too.
type stream struct {
	*Observer
	relay *relay
	next  uint64
	// repairs is set for a stream of old blocks, which come with their outcomes.
	repairs       bool
	firstPatience time.Duration
	// fork is the proof that the stream is opened to show, if any.
	fork []byte
	// filePiece is what it is opened to fetch in place of blocks, if anything.
	filePiece *v1.FilePiece

	held      map[chain.Hash]heldBatch
	heldBytes uint64
}

type heldBatch struct {
	*mempool.Batch
	arrivedAt time.Time
}

// run passes each block to take, and returns why the stream ended.
func (s *stream) run(observing context.Context, take func(*wholeBlock) error) error {
	ctx, end := context.WithCancelCause(observing)
	defer end(nil)
	defer time.AfterFunc(streamLife+rand.N(streamLife), func() { end(errRotation) }).Stop()
	overdue := time.AfterFunc(greetingTime, func() { end(errLate) })
	defer overdue.Stop()
	messages, err := s.open(ctx)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer messages.Close()
	s.held = map[chain.Hash]heldBatch{}
	patience, heldBack, chainTime := s.firstPatience, time.Duration(0), s.replica.Final().Time
	for waitingSince := time.Now(); messages.Receive(); waitingSince = time.Now() {
		overdue.Stop()
		patience -= time.Since(waitingSince)
		block, err := s.receive(observing, messages.Msg()) // A survey may outlast the stream.
		if block != nil {
			err = take(block)
			moved := time.Duration(max(block.Time, chainTime)-chainTime) * time.Millisecond
			earned := min(moved, s.patience()) / 2
			if heldBack += earned; block.relayHeight <= block.Height {
				earned, heldBack = earned+heldBack, 0
			}
			patience, chainTime = min(patience+earned, s.patience()), block.Time
		}
		if err != nil {
			return err
		}
		overdue.Reset(patience)
	}
	return cmp.Or(context.Cause(ctx), messages.Err(), errors.New("it ended the stream"))
}

// open starts the feed, over a new connection that ends with ctx.
func (s *stream) open(ctx context.Context) (*connect.ServerStreamForClient[v1.FollowResponse], error) {
	permit, err := s.config.Permit()
	if err != nil {
		return nil, err
	}
	s.dispatchers.Store(&[]instruction.Signer{permit.Dispatcher(s.config.Key)})
	caller := newCaller(func(key genesis.Key) error {
		if !s.relays.roster().HasKey(s.relay.number, key) {
			return errOtherKey
		}
		return nil
	})
	feed := tidewaterv1connect.NewFeedServiceClient(caller, s.relay.api, frugal.Options(maxMessageBytes, maxMessageFields))
	return feed.Follow(ctx, &v1.FollowRequest{
		Credential: permit.Credential(s.config.Key, s.relay.number), FromHeight: s.next, WithOutcomes: s.repairs, Nonce: s.waitingNonce(), Fork: s.fork, FilePiece: s.filePiece,
	})
}

// receive returns the block that a message completes, if any.
func (s *stream) receive(ctx context.Context, message *v1.FollowResponse) (block *wholeBlock, err error) {
	if len(message.Fork) > 0 {
		fork, err := chain.DecodeFork(message.Fork)
		return nil, cmp.Or(err, error(fork)) // It has yet to be verified: see heedFork.
	}
	if err := s.hold(message.Batches); err != nil {
		return nil, err
	}
	if len(message.Block) > 0 {
		if err := s.surveyIfBehind(ctx); err != nil {
			return nil, err
		}
		block, err = s.assemble(message)
		if errors.Is(err, chain.ErrUnknownElectorate) && s.fetchHandovers(ctx, s.relay.api) == nil {
			block, err = s.assemble(message)
		}
		if err != nil {
			return nil, s.explain(ctx, message.Block, err)
		}
		s.next++
	}
	s.relays.noteVerdict(s.relay, accepted)
	s.noteRelayStatus(message, s.replica.Final())
	return block, nil
}

// explain says why a relay has sent a block that is refused. It need not be lying: it may be on another chain, whose
// tables or terms are not the observer's.
func (s *stream) explain(ctx context.Context, encoded []byte, refusal error) error {
	r := wire.NewReader(encoded)
	if block := chain.ReadFinalBlock(r); r.Finish() == nil {
		if err := s.findFork(ctx, s.relay.api, block.Lineage()); err != nil {
			return err // heedFork surveys the relays before it believes a fork.
		}
	}
	if errors.Is(refusal, chain.ErrUnknownElectorate) {
		return refusal
	}
	return fmt.Errorf("%w: %w", errLie, refusal)
}

func (s *stream) hold(encoded [][]byte) error {
	for _, data := range encoded {
		batch, err := mempool.Decode(data)
		if err != nil || batch.Signed() == nil {
			return fmt.Errorf("%w: a batch is malformed, or has no signatures", errLie)
		}
		if s.held[batch.Digest].Batch != nil {
			continue
		}
		s.held[batch.Digest], s.heldBytes = heldBatch{batch, time.Now()}, s.heldBytes+uint64(batch.Size)
		if s.heldBytes > maxHeldBlocks*uint64(max(s.parameters().MaxBlockBytes, s.history.MostBlockBytes())) {
			return errors.New("it has sent too many batches that are in no final block")
		}
		if s.next > s.replica.Final().Height {
			s.checks.startEarly(batch, s.next)
		}
	}
	return nil
}

func (s *stream) assemble(message *v1.FollowResponse) (*wholeBlock, error) {
	r := wire.NewReader(message.Block)
	block := &wholeBlock{FinalBlock: chain.ReadFinalBlock(r), outcomes: message.Outcomes, arrivedAt: time.Now(), relayHeight: message.FinalHeight}
	if r.Finish() != nil || block.Height != s.next {
		return nil, fmt.Errorf("this is not block %d", s.next)
	}
	if err := block.Verify(s.history.First()); err != nil {
		return nil, err
	}
	for _, digest := range block.Batches {
		batch := s.held[digest]
		if batch.Batch == nil {
			return nil, fmt.Errorf("block %d came without its batches", s.next)
		}
		block.batches = append(block.batches, batch.Batch)
		if batch.arrivedAt.Before(block.arrivedAt) {
			block.arrivedAt = batch.arrivedAt
		}
	}
	for _, batch := range block.batches {
		if s.held[batch.Digest].Batch != nil {
			delete(s.held, batch.Digest)
			s.heldBytes -= uint64(batch.Size)
		}
	}
	return block, nil
}
