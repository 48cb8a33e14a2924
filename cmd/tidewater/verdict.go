package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Most commands have worked exactly if their own receipt says "settled". A void's never does, and nor does that of a
// request whose work an earlier run has done under another made-up ref. A judge decides those cases, for commands and
// for files alike. It goes by the receipt of what was to be stopped or released.
type judge struct {
	client *client.Client
	signer instruction.Signer
	// cosigned returns the open trades that the member has cosigned, and that have one of the judged refs as their sender's.
	cosigned func() (map[string]client.OpenTrade, error)
	// ended is FindCosigned for the judged refs.
	ended func() (map[string][]*receipt.Receipt, error)
	// olderCosignatures is checkNoOlderCosignatures.
	olderCosignatures func() error
	// meansOwnRefs says that the user, or the ledger, vouches that it has signed no other member's trade of these refs. The history is then not searched.
	meansOwnRefs bool
}

const ownRefsUsage = "you vouch that your firm has signed no other member's trade with a ref that you void, so your history is not searched"

// newJudge returns a judge of some refs. It asks about them all at once, and gives each question so much time.
func newJudge(ctx context.Context, patience time.Duration, c *client.Client, signer instruction.Signer, refs ...string) judge {
	cosigned := sync.OnceValues(func() (map[string]client.OpenTrade, error) {
		return findCosigned(ctx, patience, c.FindOpenTrades, signer, refs)
	})
	ended := sync.OnceValues(func() (map[string][]*receipt.Receipt, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return c.FindCosigned(ctx, signer, refs...)
	})
	olderCosignatures := sync.OnceValue(func() error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return checkNoOlderCosignatures(ctx, c)
	})
	return judge{client: c, signer: signer, cosigned: cosigned, ended: ended, olderCosignatures: olderCosignatures}
}

type tradeFinder func(context.Context, instruction.Signer, client.TradeFilter) (client.OpenTrades, error)

func findCosigned(ctx context.Context, patience time.Duration, find tradeFinder, signer instruction.Signer, refs []string) (map[string]client.OpenTrade, error) {
	found := map[string]client.OpenTrade{}
	for some := range slices.Chunk(refs, client.MaxFilterRefs) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		open, err := find(ctx, signer, client.TradeFilter{Refs: some})
		if cancel(); err != nil {
			return nil, err
		}
		for _, t := range open.Trades {
			if in := &t.Instruction; in.IsKnownByAnothersRef(signer.Member) {
				found[in.Ref] = t
			}
		}
	}
	return found, nil
}

var errNotVoided = errors.New("not voided")

// void takes the receipt of whatever has used a ref, and fails unless nothing has moved under it, and nothing will. A judge reads
// the history only once, so StopJoint must have answered for all its refs.
func (j judge) void(ctx context.Context, r *receipt.Receipt, joint client.JointAnswer) error {
	in := &r.Instruction
	switch serial, isDraft := epoch.SerialOfDraft(in.Ref); {
	case isDraft && in.Sender() == j.signer.Member:
		return j.withdrawal(ctx, serial, r)
	case r.Progress.Closing:
		return fmt.Errorf("%w: a repo has opened under the ref, and its closing leg is %q", errNotVoided, r.Outcome.String())
	case in.Sender() != j.signer.Member && !r.Outcome.Ended():
		return fmt.Errorf("%w: the %v that you cosigned under the ref is %q. To cancel or hold it, give --target %s --target-sender %d",
			errNotVoided, in.Kind, r.Outcome.String(), printable(in.Ref), in.Sender())
	case in.Kind != instruction.Void && (r.Outcome != instruction.Cancelled && r.Outcome != instruction.Returned || r.MayHaveMoved()):
		return fmt.Errorf("%w: a %v has used the ref, and is %q%s", errNotVoided, in.Kind, r.Outcome.String(), settledPart(r))
	case joint.Err != nil:
		return fmt.Errorf("your own ref is void, but what you may have signed together with another sender of it is not: %w", joint.Err)
	}
	ref := in.RefOf(j.signer.Member)
	j.meansOwnRefs = j.meansOwnRefs || joint.IsRuledOut
	err := j.checkNotCosigned(ref, instruction.Cancel)
	if err == nil && joint.MayHaveEntered && !j.meansOwnRefs {
		found, _ := j.ended() // That has succeeded.
		err = j.client.CheckNoOperation(j.signer.Member, found[ref])
	}
	if err == nil || errors.Is(err, client.ErrSomeAccounts) && in.Kind != instruction.Void && !joint.MayHaveEntered {
		err = j.olderCosignatures()
	}
	if err != nil {
		return fmt.Errorf("your own ref is void, but %w", err)
	}
	return nil
}

// checkNotCosigned fails if the member may mean another's trade by a ref, unless that has ended as a Cancel or a Release
// wants it to. Each member has its own refs.
func (j judge) checkNotCosigned(ref string, request instruction.Kind) error {
	all, err := j.cosigned()
	if err != nil {
		return fmt.Errorf("it is not known whether you have cosigned another member's open trade of that ref. To find out takes a key that is in force, and credible nodes: %w", err)
	}
	if t, found := all[ref]; found {
		return fmt.Errorf("member %d's %v of that ref, which you have cosigned, is still %q. To cancel, hold or release it, give --target-sender %[1]d",
			t.Instruction.Sender(), t.Instruction.Kind, t.Step.String())
	}
	if j.meansOwnRefs {
		return nil
	}
	endings, err := j.ended() // This comes second, so that it has a trade that ends meanwhile.
	for _, r := range endings[ref] {
		if r.Instruction.RefOf(j.signer.Member) != "" { // The member has its own ref for this one.
			continue
		}
		if request == instruction.Cancel && (r.MayHaveMoved() || !r.Outcome.Ended()) || request == instruction.Release && r.Outcome != instruction.Settled {
			return fmt.Errorf("member %d's %v of that ref, which you have cosigned, is %q%s", r.Instruction.Sender(), r.Instruction.Kind, r.Outcome.String(), settledPart(r))
		}
	}
	if err != nil {
		return fmt.Errorf("it is not known whether you have signed another member's trade of that ref together with its sender. That takes your whole history: "+
			"give an archive, a longer --timeout, or a key for all accounts. If you have signed none, give void or submit --own-refs, or a request --target-sender %d (%w)", j.signer.Member, err)
	}
	return nil
}

// mayBeRepeat reports whether a request was refused as it would be if an earlier one had done its work.
func mayBeRepeat(r *receipt.Receipt) bool {
	return r.Outcome == instruction.NothingToCancel || r.Outcome == instruction.AlreadyRequested ||
		r.Outcome == instruction.NotOpen && r.Instruction.Kind == instruction.Release
}

// repeat takes such a refusal. It returns the target's receipt if that shows what was asked for, and otherwise nil.
func (j judge) repeat(ctx context.Context, refusal *receipt.Receipt) (*receipt.Receipt, error) {
	request := &refusal.Instruction
	sender, ref := request.TargetName()
	if request.TargetSender == nil {
		if !j.meansOwnRefs {
			j.meansOwnRefs, _ = j.client.RuleOutJoint(ctx, j.signer, ref) // If that fails, the history is searched.
		}
		if err := j.checkNotCosigned(ref, request.Kind); err != nil && !errors.Is(err, client.ErrSomeAccounts) {
			return nil, fmt.Errorf("%w. If you mean your own, status shows what became of that", err)
		}
	}
	target, err := newestReceipt(ctx, j.client, j.signer, sender, ref)
	if err != nil {
		return nil, err
	}
	if in := &target.Instruction; in.Sender() != sender && !instruction.IsClaimRef(ref) && !target.Outcome.Ended() {
		return nil, fmt.Errorf("you have cosigned member %d's %v under that ref. To cancel it, give --target %s --target-sender %[1]d", in.Sender(), in.Kind, printable(in.Ref))
	}
	done, err := fulfilment(request, target)
	if awaitsOtherSide(target) && refusal.Outcome != instruction.AlreadyRequested { // Only that says which side has asked.
		return nil, err
	}
	return done, err
}

func fulfilment(request *instruction.Instruction, target *receipt.Receipt) (*receipt.Receipt, error) {
	switch kind := target.Instruction.Kind; {
	case request.Kind == instruction.Release:
		if target.Outcome == instruction.Settled && (kind.IsTrade() || kind.IsPayout() || kind == instruction.AskWithdrawal) {
			return target, nil
		}
	case kind == instruction.Void || kind == instruction.Cancel: // That these are "cancelled" has stopped no trade.
	case target.Outcome == instruction.Cancelled && target.Progress.Closing != request.ClosingLeg:
		return nil, errors.New("it is the repo's other leg that was cancelled")
	case !target.Outcome.Ended() && !request.ClosingLeg && (target.Progress.Closing || target.Outcome == instruction.RepoOpened):
		return nil, errors.New("the repo has opened. Only --closing-leg cancels its closing leg, which makes the loan a sale")
	case target.Outcome == instruction.Cancelled || target.Outcome == instruction.Returned || awaitsOtherSide(target):
		return target, nil
	}
	return nil, nil
}

// awaitsOtherSide reports whether a trade is open, and one side has asked to cancel it.
func awaitsOtherSide(target *receipt.Receipt) bool {
	return !target.Outcome.Ended() && target.Progress.Cancelling != 0
}

// awaitOtherSide returns the receipt with which a trade has stopped waiting for that, and fails unless it is cancelled.
func (j judge) awaitOtherSide(ctx context.Context, cancel *instruction.Instruction, target *receipt.Receipt) (*receipt.Receipt, error) {
	sender, ref := cancel.TargetName()
	for awaitsOtherSide(target) {
		select {
		case <-ctx.Done():
			return target, fmt.Errorf("no ending yet, and it may still settle: run the same command again to find out (%w)", ctx.Err())
		case <-time.After(time.Second):
		}
		if newest, err := newestReceipt(ctx, j.client, j.signer, sender, ref); err == nil && newest.Height >= target.Height {
			target = newest
		}
	}
	if done, _ := fulfilment(cancel, target); done == nil {
		return target, fmt.Errorf("not cancelled: it is %q%s", target.Outcome.String(), settledPart(target))
	}
	return target, nil
}

// withdrawal fails unless a Void's receipt means that the signer's approval of an amendment can no longer take effect.
// Each cosigner sends the amendment under a ref of its own, so it may have been accepted though this ref was unused.
func (j judge) withdrawal(ctx context.Context, serial uint64, r *receipt.Receipt) error {
	now, err := governance.ReadPresent(ctx, j.client)
	if err != nil {
		return fmt.Errorf("the amendment may have been accepted, so run the same command again: %w", err)
	}
	switch {
	case now.HasAccepted(serial):
		return fmt.Errorf("not voided: the amendment has been accepted. Until it starts, the operators can use retract --serial %d", serial)
	case j.signer.KeyVersion >= instruction.FirstUser || !r.Instruction.IsSignedWith(j.signer.Member, j.signer.KeyVersion):
		return errors.New("not voided: only the operator's own key withdraws its approval. With that key, void the same ref with another last digit")
	case !j.client.Verifier().History().InForceAt(r.Height).GuardsAmendments():
		return errors.New("not voided: a void from before protocol version 3 withdraws no approval. Have another amendment overtake the draft")
	case r.Outcome != instruction.Cancelled:
		return fmt.Errorf("not voided: a %v has used the ref, and is %q. Void the same ref with another last digit", r.Instruction.Kind, r.Outcome.String())
	}
	return nil
}
