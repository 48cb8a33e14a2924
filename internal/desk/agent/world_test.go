package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const agentMember, sellerMember, buyerMember = 3, 1, 2

// modelDate is the networks' business date, and not the date of any clock.
const modelDate = instruction.Date(22222)

// A modelChain is a network whose whole state is its list of outcomes, so that a restart is a cut in that list. It follows
// docs/specification/locks.md. Its methods without a context need the world's mutex.
type modelChain struct {
	*sync.Mutex
	random   *rand.Rand
	id       genesis.Hash
	height   uint64
	outcomes []*receipt.Receipt
	cuts     []receipt.Restart
	// underWay counts the instructions that have been sent and not executed. They outlive their sender.
	underWay              int
	isSuspended, isSilent bool
	// pruned is the first height that can be read.
	pruned uint64
	// stall is how long each instruction waits. The day after modelDate begins at midnight, unless that is zero.
	stall    time.Duration
	midnight time.Time
	// isCovered decides a PAY, and judge sees each lock that a request ends.
	isCovered func(*instruction.Instruction) bool
	judge     func(side *instruction.Instruction, ending instruction.Outcome)
}

func (c *modelChain) add(in instruction.Instruction, outcome instruction.Outcome) *receipt.Receipt {
	c.height++
	c.outcomes = append(c.outcomes, &receipt.Receipt{Block: c.block(), Instruction: in, Outcome: outcome})
	return c.outcomes[len(c.outcomes)-1]
}

func (c *modelChain) DateAt(at uint64) instruction.Date {
	if !c.midnight.IsZero() && int64(at) >= c.midnight.UnixMilli() {
		return modelDate + 1
	}
	return modelDate
}

func (c *modelChain) newestHeight() uint64 {
	c.Lock()
	defer c.Unlock()
	return c.height
}

func (c *modelChain) block() *receipt.Block {
	return &receipt.Block{Height: c.height, Time: uint64(time.Now().UnixMilli())}
}

// last returns the newest outcome of a member's ref, or nil.
func (c *modelChain) last(sender uint64, ref string) *receipt.Receipt {
	for _, r := range slices.Backward(c.outcomes) {
		if r.Instruction.Ref == ref && r.Instruction.Sender() == sender {
			return r
		}
	}
	return nil
}

// restart gives up what happened from a height on. It is sure only of a little less.
func (c *modelChain) restart(from uint64) {
	for _, r := range c.outcomes {
		if r.Height == from && r.Instruction.Kind != instruction.DeliverFree && r.Instruction.Kind != instruction.Pay {
			from++ // A request goes with the step before it.
		}
	}
	c.outcomes = slices.DeleteFunc(c.outcomes, func(r *receipt.Receipt) bool { return r.Height >= from })
	c.height = from + 1
	c.cuts = append(c.cuts, receipt.Restart{Common: from - min(from, 1+c.random.Uint64N(3)), Base: from})
}

func (c *modelChain) execute(in instruction.Instruction) (*receipt.Receipt, error) {
	if first := c.last(in.Sender(), in.Ref); first != nil && string(first.Instruction.AppendBody(nil)) != string(in.AppendBody(nil)) {
		return nil, &client.RefUsedError{First: first}
	} else if first != nil && first.Height < c.pruned {
		return nil, client.ErrPruned
	} else if first != nil {
		return first, nil
	} else if in.Kind != instruction.Pay {
		return c.add(in, c.request(&in)), nil
	} else if !c.isCovered(&in) {
		return c.add(in, instruction.ShortOfCash), nil
	}
	return c.add(in, instruction.Settled), nil
}

func (c *modelChain) request(in *instruction.Instruction) instruction.Outcome {
	trade, next := c.last(sellerMember, in.Target), instruction.Returned
	switch {
	case trade == nil || trade.Outcome.Ended():
		return instruction.NotOpen
	case in.Kind != instruction.Unlock && trade.Outcome == instruction.BeingPaid:
		return instruction.IsLocked
	case in.Kind == instruction.StartPayment && c.isSuspended:
		return instruction.MemberSuspended
	case in.Kind == instruction.StartPayment:
		next = instruction.BeingPaid
	case in.Kind == instruction.Cancel || in.Secret.Hash() == trade.Instruction.Lock.Returns:
	case in.Secret.Hash() != trade.Instruction.Lock.Delivers:
		return instruction.WrongSecret
	case trade.Outcome != instruction.BeingPaid:
		return instruction.NotPermitted
	default:
		next = instruction.Settled
	}
	if next.Ended() {
		c.judge(&trade.Instruction, next)
	}
	c.add(trade.Instruction, next)
	return instruction.Settled
}

func (c *modelChain) Settle(ctx context.Context, in *instruction.Instruction, _ instruction.Signer) (ending *receipt.Receipt, _ error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	c.Lock()
	defer c.Unlock()
	sent, done, answering := *in, make(chan error, 1), time.Duration(c.random.IntN(400))*time.Millisecond
	var executed *receipt.Receipt
	c.underWay++
	time.AfterFunc(c.stall+time.Duration(c.random.IntN(600))*time.Millisecond, func() {
		c.Lock()
		defer c.Unlock()
		var err error
		executed, err = c.execute(sent)
		c.underWay--
		done <- err
	})
	c.Unlock()
	defer c.Lock()
	select {
	case err := <-done:
		if pause(ctx, answering) {
			return executed, err
		}
	case <-ctx.Done():
	}
	return nil, ctx.Err()
}

func (c *modelChain) Feed(ctx context.Context, _ instruction.Signer, request client.FeedRequest, each func(*receipt.FeedPage) error) error {
	if request.From.Restarts != len(c.Restarts()) && request.From != (receipt.Cursor{}) {
		return receipt.ErrGivenUp
	}
	for from := request.From; pause(ctx, 300*time.Millisecond); {
		c.Lock()
		if c.isSilent || from.Number == 0 && from.Height < c.pruned {
			c.Unlock()
			continue
		}
		c.height++
		page := &receipt.FeedPage{Head: c.block(), Next: receipt.Cursor{Number: uint64(len(c.outcomes)), Height: from.Height, Restarts: len(c.cuts)},
			Complete: receipt.Completeness{Height: c.height}}
		for _, r := range c.outcomes[from.Number:] {
			if r.Height >= from.Height {
				page.Outcomes = append(page.Outcomes, receipt.FeedOutcome{Receipt: r})
			}
		}
		c.Unlock()
		if err := each(page); err != nil || !request.Follow {
			return err
		}
		from = page.Next
	}
	return ctx.Err()
}

func (c *modelChain) Status(_ context.Context, signer instruction.Signer, ref string) (client.Status, error) {
	c.Lock()
	defer c.Unlock()
	return client.Status{Receipt: c.last(signer.Member, ref)}, nil
}

func (c *modelChain) NewRef(context.Context) (string, error) {
	c.Lock()
	defer c.Unlock()
	return fmt.Sprint("~", c.random.Uint64()), nil
}

func (c *modelChain) ChainID() genesis.Hash                          { return c.id }
func (c *modelChain) Restarts() []receipt.Restart                    { return c.cuts } // They change only while the agent is stopped.
func (c *modelChain) Newest(context.Context) (*receipt.Block, error) { return nil, nil }
func (c *modelChain) CashAccount(_ context.Context, _ instruction.Signer, account string) (string, error) {
	return account, nil
}
