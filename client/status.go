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
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Status says how far the instruction that used some ref has come.
type Status struct {
	// Stage is final exactly if Receipt is an ending. If Receipt is a step, the stage is open, and credible nodes know
	// of no later step. A stage without a receipt is the word of credible nodes. The exception is pending, which
	// promises nothing, and so is taken on any one node's word.
	Stage   v1.Stage
	Height  uint64
	Receipt *receipt.Receipt
}

func (s Status) ended() bool { return s.Receipt != nil && s.Receipt.Outcome.Ended() }

// Status looks up one of the signer's refs. It asks every connected relay, since only those that were sent an
// instruction know that it is pending. If the relays may have forgotten the ref, or have pruned its receipt, it looks in
// the member's history. An unknown ref may be used at any moment: only Void rules that out. Any status but an ending is
// fresh, or it fails with ErrStale.
func (c *Client) Status(ctx context.Context, signer instruction.Signer, ref string) (Status, error) {
	return provenOrFresh(ctx, c, Status.ended, func(ctx context.Context) (Status, error) {
		status, err := c.poll(ctx, signer, ref, 0)
		if err == nil && status.Stage == v1.Stage_STAGE_UNKNOWN && instruction.IsClaimRef(ref) {
			return c.claimInHistory(ctx, signer, ref)
		}
		return status, err
	})
}

// ErrNoSuchClaim answers a question about a market claim that the key's feed doesn't have.
var ErrNoSuchClaim = errors.New("the member has had no such market claim")

// claimInHistory reads the feed, from its newest blocks back, until it finds a market claim. A claim uses no ref, so nodes
// find it by name only for its payer, and while it is open.
func (c *Client) claimInHistory(ctx context.Context, signer instruction.Signer, ref string) (found Status, err error) {
	head, err := c.recentHeight(ctx)
	for end, span := uint64(math.MaxUint64), uint64(256); err == nil && found.Receipt == nil; span *= 4 {
		if end == 0 {
			return Status{Stage: v1.Stage_STAGE_UNKNOWN}, ErrNoSuchClaim
		}
		start := head - min(head, span)
		err = c.Feed(ctx, signer, FeedRequest{From: receipt.Cursor{Height: start}, OfThisChain: true, AllowWithheld: true, AllowGivenUp: true}, func(page *receipt.FeedPage) error {
			for _, o := range page.Outcomes {
				if o.Receipt != nil && o.Instruction.Ref == ref {
					found = statusBy(o.Receipt)
				}
			}
			if found.ended() || page.Complete.Height >= end {
				return errEnough
			}
			return nil
		})
		if end = start; errors.Is(err, errEnough) {
			err = nil
		}
	}
	return found, err
}

// Await waits for the ending of one of the signer's refs. It accepts only a receipt, so one node's answer is enough.
func (c *Client) Await(ctx context.Context, signer instruction.Signer, ref string) (*receipt.Ending, error) {
	// The first round doesn't wait, since nodes would wait in vain for a ref that they have forgotten.
	for wait := time.Millisecond; ; wait = pollTime {
		if instruction.IsClaimRef(ref) {
			if status, err := c.Status(ctx, signer, ref); status.ended() || err == ErrNoSuchClaim {
				return status.Receipt.Ending(), err
			}
		}
		status, err := c.poll(AllowStale(ctx), signer, ref, wait)
		if status.ended() {
			return status.Receipt.Ending(), nil
		}
		if err = pause(ctx, err); err != nil {
			return nil, err
		}
	}
}

func (c *Client) poll(ctx context.Context, signer instruction.Signer, ref string, wait time.Duration) (Status, error) {
	ask := func(ctx context.Context, n *Connection) (nodeStatus, uint64, error) {
		said, err := n.lookUp(ctx, signer, ref, wait)
		if err == nil && said.Receipt != nil {
			said.Receipt, err = c.Reprove(ctx, signer, said.Receipt)
		}
		return said, said.asOf, err
	}
	return withFloor(c, func(floor uint64) (Status, error) {
		tally := newStatusTally(c, floor)
		tally.onlyEnding = wait > 0
		question := &canvass[nodeStatus]{timeout: queryTimeout, wait: wait, everyone: true, ask: notBelow(floor, ask), hear: tally.hear}
		if err := question.run(ctx, c); err != nil && !tally.excuses(err) {
			return Status{}, err
		}
		status, err := tally.result()
		if err == errAskHistory || status.ended() && status.Height <= c.refs.migratedAt {
			status, err = c.statusInHistory(ctx, signer, ref)
			if err = cmp.Or(err, tally.checkNotGivenUp(status)); err == nil && status.Receipt == nil && tally.isUnderWay() {
				status.Stage = v1.Stage_STAGE_PENDING
			}
		}
		return status, err
	})
}

// errAskHistory means that the nodes may have forgotten a ref, have pruned its receipt, or disagree. It is never given to the caller.
var errAskHistory = errors.New("only the history can say")

func (c *Client) statusInHistory(ctx context.Context, signer instruction.Signer, ref string) (Status, error) {
	use, err := c.LookUp(ctx, signer, ref)
	switch {
	case err != nil:
		return Status{}, err
	case use.Receipt == nil:
		return Status{Stage: v1.Stage_STAGE_UNKNOWN}, nil
	}
	return statusBy(use.Receipt), nil
}

func statusBy(r *receipt.Receipt) Status {
	if r.Outcome.Ended() {
		return Status{v1.Stage_STAGE_FINAL, r.Height, r}
	}
	return Status{v1.Stage_STAGE_OPEN, r.Height, r}
}

// A nodeStatus is the Status that one node gives. It can be final or open without a receipt, if the node says that it
// has pruned the receipt's block.
type nodeStatus struct {
	Status
	// forgotten is the height up to which the node may have forgotten a use of an unknown ref, or 0.
	forgotten uint64
	// leastChecked is what the ledger needs to take an unknown ref.
	leastChecked uint64
	asOf         uint64 // the final height at which it was true
}

// askForStatuses passes on what one node after another says of some refs, until hear has heard enough or all have had a
// moment to answer.
func (c *Client) askForStatuses(ctx context.Context, signer instruction.Signer, refs []string, hear func([]nodeStatus) (enough bool)) {
	var mutex sync.Mutex
	c.mutex.Lock()
	over, patience := false, max(listingPatience, c.replicationTime(time.Now()))
	c.mutex.Unlock()
	_, _ = firstAnswer(ctx, c, queryTimeout, func(ctx context.Context, n *Connection) (none struct{}, _ error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		said, err := n.statuses(ctx, signer, refs, 0)
		mutex.Lock()
		defer mutex.Unlock()
		if over = over || err == nil && hear(said); over {
			return none, nil
		}
		return none, errAskHistory
	})
	mutex.Lock()
	defer mutex.Unlock()
	over = true
}

func (n *Connection) lookUp(ctx context.Context, signer instruction.Signer, ref string, wait time.Duration) (nodeStatus, error) {
	said, err := n.statuses(ctx, signer, []string{ref}, wait)
	if err != nil {
		return nodeStatus{}, err
	}
	return said[0], nil
}

func (n *Connection) statuses(ctx context.Context, signer instruction.Signer, refs []string, wait time.Duration) ([]nodeStatus, error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return nil, err
	}
	response, err := n.bulk().GetStatus(ctx, &v1.GetStatusRequest{Refs: refs, WaitMs: uint32(wait.Milliseconds())})
	if err != nil {
		return nil, err
	}
	if len(response.Statuses) != len(refs) {
		return nil, fmt.Errorf("%w: %d statuses for %d refs", ErrForged, len(response.Statuses), len(refs))
	}
	said := make([]nodeStatus, len(refs))
	for i, status := range response.Statuses {
		if said[i], err = n.readStatus(ctx, status, signer.Member, refs[i], response.FinalHeight); err != nil {
			return nil, err
		}
	}
	return said, nil
}

// readStatus verifies any receipt in what a node has said of a member's ref, at a final height.
func (n *Connection) readStatus(ctx context.Context, status *v1.InstructionStatus, member uint64, ref string, asOf uint64) (nodeStatus, error) {
	said := nodeStatus{Status{Stage: status.Stage, Height: status.Height}, status.ForgottenHeight, status.LeastChecked, asOf}
	if proof := proofIn(status); len(proof) > 0 {
		r, err := n.receiptOfRef(ctx, proof, member, ref)
		if err != nil {
			return nodeStatus{}, err
		}
		said.Status = statusBy(r)
	} else if !slices.Contains(stagesOfRefs, status.Stage) {
		return nodeStatus{}, fmt.Errorf("%w: no ref is at %v", ErrForged, status.Stage)
	}
	if said.ended() {
		said.asOf = timeless
	}
	return said, nil
}

var stagesOfRefs = []v1.Stage{v1.Stage_STAGE_UNKNOWN, v1.Stage_STAGE_PENDING, v1.Stage_STAGE_ATTESTED, v1.Stage_STAGE_OPEN, v1.Stage_STAGE_FINAL}

func proofIn(status *v1.InstructionStatus) []byte {
	if len(status.Receipt) > 0 {
		return status.Receipt
	}
	return status.StepReceipt
}

// receiptOfRef verifies a receipt, and that it is of the instruction that used a ref.
func (n *Connection) receiptOfRef(ctx context.Context, proof []byte, sender uint64, ref string) (*receipt.Receipt, error) {
	r, err := proven(ctx, n, n.client.receipts.VerifyProvisionally, proof)
	if err == nil && !n.client.isOfRef(r, sender, ref) {
		return nil, fmt.Errorf("%w: the receipt is not of the instruction that used the ref", ErrForged)
	}
	return r, err
}

// isOfRef reports whether a receipt is of the instruction that used a member's ref.
func (c *Client) isOfRef(r *receipt.Receipt, member uint64, ref string) bool {
	return ref != "" && r.Instruction.RefOf(member) == ref && c.refs.usedRef(r)
}
