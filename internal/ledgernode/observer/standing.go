package observer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// An observer can't tell an old disk from a current one, and a relay may be behind or may lie. So it begins to answer
// in two steps, as a relay does.
//
// First, it is caught up once a relay has nothing newer. It then takes submissions and gives receipts, which are true
// however old its ledger is. But it might have been restored from last week's backup, and that relay might be replaying
// last week's chain. So the second step comes only once it has a final block that holds a nonce which it drew at
// this start, and gave to its relays. Only then does it say anything else about the ledger, such as a position. A
// block's date would not do, since the observer's clock may be slow.

// maxQuoteLength bounds how much of a relay's own words gets into the status.
const maxQuoteLength = 300

type state struct {
	mutex sync.Mutex
	// proven is the newest block that the ledger node has been given, and movedAt is when that block arrived.
	proven   chain.FinalBlock
	movedAt  time.Time
	caughtUp bool
	// freshAt is the height of a block that holds the nonce, or 0 if there is none yet.
	nonce   chain.Nonce
	freshAt uint64
	// target is the final height, and present the stake that is present, according to the relay that spoke last. heardAt
	// is when that was, and is zero until any relay has spoken.
	heardAt         time.Time
	target, present uint64
	// trouble is why the last stream failed. A stream that was merely late doesn't replace a better reason.
	trouble string
	// alarmReported is set while trouble is a relay's word that it has raised its alarm. Only a new block replaces that.
	alarmReported bool
}

// noteRelayStatus takes what a relay says of its own height, and of the stake that is present. The observer
// says nothing about the present until it has that height. A relay that can't make its word good is soon replaced: see stream.
func (o *Observer) noteRelayStatus(message *v1.FollowResponse, final chain.FinalBlock) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.heardAt, o.target = time.Now(), message.FinalHeight
	o.present = min(message.StakePresent, o.history.Current().Table.Total())
	// In a stall no block comes, so it is enough that the relay has the same height.
	o.caughtUp = o.caughtUp || len(message.Block) == 0 && message.FinalHeight == final.Height
}

// noteBlock takes the block that the ledger node is given next, and reports whether the observer is caught up.
func (o *Observer) noteBlock(block *wholeBlock) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now, dated, wasCaughtUp := o.clock(), time.UnixMilli(int64(block.Time)), o.caughtUp
	o.proven, o.movedAt, o.trouble, o.alarmReported = block.FinalBlock, time.Now(), "", false
	// Blocks become final two at a time, a block of transfers and its closing block. So a relay that is up to two
	// heights ahead has nothing much newer.
	if newest := block.relayHeight <= block.Height+2; newest {
		o.caughtUp = true
	} else if now.Sub(dated) > staleAge {
		o.caughtUp = false
	}
	if o.freshAt == 0 && block.HoldsAlone(o.nonce) {
		o.freshAt = block.Height
	}
	if o.caughtUp && !wasCaughtUp {
		o.log.Info("caught up", "height", block.Height)
	}
	return o.caughtUp
}

// waitingNonce returns the nonce until a block has held it, and then nil.
func (o *Observer) waitingNonce() []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.freshAt > 0 {
		return nil
	}
	return o.nonce[:]
}

func (o *Observer) noteTrouble(source *relay, why error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.alarmReported || errors.Is(why, errRotation) || o.trouble != "" && errors.Is(why, errLate) {
		return
	}
	o.trouble = fmt.Sprintf("; relay %d: %.*s", source.number, maxQuoteLength, why)
	o.alarmReported = connect.CodeOf(why) == connect.CodeDataLoss
}

// keepTelling calls tell now and then, so that the ledger node hears of what changes without a block, such as a stall.
func (o *Observer) keepTelling(ctx context.Context) {
	for pause(ctx, tellInterval) {
		o.config.OnLoop(o.tell)
	}
}

// tell gives the ledger node the notices that a validator would: the table, its standing, and who
// votes. It runs on the ledger node's loop.
func (o *Observer) tell(now time.Time) {
	if o.node.Status().Roster.Latest != o.history.Latest() {
		o.node.Notify(now, o.table())
	}
	o.mutex.Lock()
	standing, rollCall := o.standing(), signersOf(o.proven)
	o.mutex.Unlock()
	o.node.Notify(now, standing, rollCall)
}

// table returns the notice that says who this node is. It needs no handovers, since the ledger node shares the observer's history.
func (o *Observer) table() link.Table {
	return link.Table{Self: access.ObserverNumber(genesis.Key(o.config.Key[ed25519.SeedSize:])), Key: o.config.Key}
}

// signersOf makes a roll call of those who signed a final block's proof, which is all that an observer sees of who votes.
func signersOf(final chain.FinalBlock) (rollCall link.RollCall) {
	if final.Finality != nil {
		rollCall = link.RollCall{Height: final.Height, Present: slices.Clone(final.Finality.Seal.Signers)}
		rollCall.Present.AddAll(final.Finality.Validation.Signers)
	}
	return rollCall
}

func (o *Observer) standing() link.Standing {
	final, parameters := o.proven, o.parameters()
	s := link.Standing{Condition: condition.CatchingUp, Final: max(final.Height, o.target), NonceAt: o.freshAt, Electorate: o.history.Current().Electorate, Present: o.present}
	stallTime := 2*o.longestGap() + stallMargin
	switch stalled := time.Since(o.movedAt) > stallTime; {
	// The chain may be going on without us, and may have suspended a member or replaced a key.
	case stalled && o.relays.refusePermit():
		s.Reason = fmt.Sprintf("relays refuse this observer's permit, so its ledger stays at height %d, and it answers no desk%s", final.Height, o.trouble)
	case o.heardAt.IsZero():
		s.Reason = "no relay has answered yet" + o.trouble
	case !o.caughtUp:
		s.Reason = fmt.Sprintf("checking the chain: at height %d of %d%s", final.Height, o.target, o.trouble)
	case stalled:
		s.Condition, s.Reason = condition.Stalled, fmt.Sprintf("no relay has sent block %d: the chain has stalled, or this observer is cut off%s", final.Height+1, o.trouble)
	case parameters.SequentialIterations <= final.Iteration:
		s.Condition, s.Reason = condition.Emergency, fmt.Sprintf("the first iterations of height %d failed", final.Height)
	default:
		s.Condition = condition.Healthy
	}
	s.Connected = s.Condition != condition.CatchingUp
	return s
}
