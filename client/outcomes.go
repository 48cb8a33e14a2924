package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Cursor is a place in a member's outcomes. The zero Cursor is the block after
// the newest that the client has seen final.
type Cursor struct {
	Height uint64
	// Order is the least receipt.Receipt.Order still to come in that block. A count
	// would not do: a node could repeat a true receipt, and be counted twice.
	Order uint32
}

// before reports whether a receipt is still to come.
func (c Cursor) before(r *receipt.Receipt) bool {
	return r.Height > c.Height || r.Height == c.Height && r.Order >= c.Order
}

func after(r *receipt.Receipt) Cursor { return Cursor{r.Height, r.Order + 1} }

// Outcomes calls the function each with every verified receipt that the signer is a party to, in the ledger's order,
// and with the cursor from which to resume after that receipt. It goes on until ctx ends or each returns an error.
//
// A node can't invent or repeat an outcome, but nothing proves that it left none out. So a block's outcomes are passed
// on only once credible nodes have listed them, and every outcome that any of those nodes listed is passed on.
func (c *Client) Outcomes(ctx context.Context, signer instruction.Signer, from Cursor, each func(*receipt.Receipt, Cursor) error) error {
	return c.History(ctx, signer, from, math.MaxUint64, each)
}

// History reads several blocks at a time. It starts with firstBlocksAtOnce, and then asks for as many blocks as should
// hold receiptsAtOnce receipts, judging by the last read, up to maxBlocksAtOnce.
const firstBlocksAtOnce, maxBlocksAtOnce, receiptsAtOnce = 4, 128, 4096

// History is like Outcomes, but stops after the block at height last.
func (c *Client) History(ctx context.Context, signer instruction.Signer, from Cursor, last uint64, each func(*receipt.Receipt, Cursor) error) error {
	return c.readHistory(ctx, subject{signer: signer}, from, last, each)
}

// SentHistory is like History, but has only the endings of the instructions that the signer has sent. So no other member
// can make it slow, as a counterparty could with the steps of a trade that it holds and releases.
func (c *Client) SentHistory(ctx context.Context, signer instruction.Signer, from Cursor, last uint64, each func(*receipt.Receipt, Cursor) error) error {
	return c.readHistory(ctx, subject{signer, true}, from, last, each)
}

// A subject says whose outcomes a history has, and which.
type subject struct {
	signer   instruction.Signer
	onlySent bool
}

func (s subject) covers(r *receipt.Receipt) bool {
	in := &r.Instruction
	return in.Concerns(s.signer.Member) && (!s.onlySent || in.Sender() == s.signer.Member && r.Outcome.Ended())
}

func (c *Client) readHistory(ctx context.Context, of subject, from Cursor, last uint64, each func(*receipt.Receipt, Cursor) error) error {
	if from.Height == 0 {
		known, err := untilAnswered(ctx, func() (uint64, error) { return c.knownFinal(ctx) })
		if err != nil {
			return err
		}
		from = Cursor{Height: known + 1}
	}
	for blocks := uint64(firstBlocksAtOnce); from.Height <= last; {
		final, err := c.awaitFinal(ctx, from.Height)
		if err != nil {
			return err
		}
		read := &stretch{client: c, subject: of, from: from, last: min(last, final, from.Height+blocks-1)}
		receipts, err := untilAnswered(ctx, func() ([]*receipt.Receipt, error) { return read.try(ctx) })
		if err != nil {
			return err
		}
		for _, r := range receipts {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := each(r, after(r)); err != nil {
				return err
			}
		}
		blocks = read.last - from.Height + 1
		blocks = max(min(blocks*receiptsAtOnce/uint64(len(receipts)+1), 4*blocks, maxBlocksAtOnce), 1)
		from = Cursor{Height: read.last + 1}
	}
	return nil
}

// awaitFinal returns the newest height that the client has seen final, once that is at least the given one.
func (c *Client) awaitFinal(ctx context.Context, height uint64) (uint64, error) {
	for {
		if err := c.Ready(ctx); err != nil {
			return 0, err
		}
		c.mutex.Lock()
		final := c.final
		c.mutex.Unlock()
		if final >= height {
			return final, nil
		}
		select {
		case <-time.After(reviewInterval):
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-c.ctx.Done():
			return 0, ErrClosed
		}
	}
}

// A stretch is a query for a member's outcomes in a range of blocks. The blocks are known to be final, so a node that
// doesn't list them soon is at fault. If they were not, a silent node might just have nothing to say yet.
type stretch struct {
	subject
	client *Client
	from   Cursor
	last   uint64
	// doublings is how often the time allowed has been doubled.
	doublings int
	// verified has blocks by height, so that each is verified once and not for every node.
	verified sync.Map
}

// try reads the stretch once. If that fails, the next try is of the first block alone, and if it ran out of time, the
// next gets twice as long. Another member can fill blocks with our receipts, and however slow the line is, some try must
// get past them.
func (s *stretch) try(ctx context.Context) ([]*receipt.Receipt, error) {
	began := time.Now()
	receipts, err := s.fromCredibleNodes(ctx, s.last)
	if err != nil {
		s.last = s.from.Height
	}
	if err != nil && time.Since(began) >= listingTimeout<<s.doublings {
		s.doublings = min(s.doublings+1, maxDoublings)
	}
	return receipts, err
}

// maxDoublings allows half an hour for one block.
const maxDoublings = 6

func (s *stretch) fromCredibleNodes(ctx context.Context, last uint64) (all []*receipt.Receipt, _ error) {
	var listed stake.Set
	var pruned pruning
	hear := func(from stake.Index, said orPruned[[]*receipt.Receipt]) need {
		if said.pruned != nil {
			pruned.add(from, said.pruned)
		} else {
			listed.Add(from)
			all = append(all, said.answer...)
		}
		if s.client.believes(listed) {
			return needNothing
		}
		return pruned.need(s.client)
	}
	ask := func(ctx context.Context, n *Connection) ([]*receipt.Receipt, error) { return s.fromNode(ctx, n, last) }
	question := &canvass[orPruned[[]*receipt.Receipt]]{timeout: listingTimeout << s.doublings, patience: listingPatience << s.doublings, ask: unlessPruned(ask), hear: hear}
	if err := question.run(ctx, s.client); err != nil {
		return nil, err
	}
	if !s.client.believes(listed) {
		return nil, pruned.failure()
	}
	inOrder := func(a, b *receipt.Receipt) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Order, b.Order))
	}
	slices.SortFunc(all, inOrder)
	return slices.CompactFunc(all, func(a, b *receipt.Receipt) bool { return inOrder(a, b) == 0 }), nil
}

func (s *stretch) fromNode(ctx context.Context, n *Connection, last uint64) (receipts []*receipt.Receipt, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := n.as(ctx, s.signer)
	if err != nil {
		return nil, err
	}
	stream, err := n.service.WatchOutcomes(call, &v1.WatchOutcomesRequest{FromHeight: s.from.Height, OnlySent: s.onlySent})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for cursor := s.from; cursor.Height <= last; {
		if !stream.Receive() {
			return nil, ended(stream.Err())
		}
		page := stream.Msg()
		block, err := s.block(ctx, n, cursor.Height, page.Finality)
		if err != nil {
			return nil, err
		}
		for _, inclusion := range page.Inclusions {
			r, err := block.Open(inclusion)
			if err != nil || !s.covers(r) {
				return nil, errors.Join(ErrForged, err)
			}
			if cursor.before(r) {
				receipts, cursor = append(receipts, r), after(r)
			}
		}
		if page.NextHeight > block.Height {
			cursor = Cursor{Height: block.Height + 1}
		}
	}
	return receipts, nil
}

func (s *stretch) block(ctx context.Context, n *Connection, height uint64, finality []byte) (*receipt.Block, error) {
	if block, known := s.verified.Load(height); known {
		return block.(*receipt.Block), nil
	}
	block, err := proven(ctx, n, s.client.receipts.VerifyBlock, finality)
	if err != nil {
		return nil, err
	}
	if block.Height != height {
		return nil, fmt.Errorf("%w: the block is of another height", ErrForged)
	}
	s.verified.Store(height, block)
	return block, nil
}
