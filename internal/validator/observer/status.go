package observer

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// An observer can't tell an old disk from a current one, and a relay may be behind or may lie. So
// it answers in two steps, as a validator does. It is level once a relay has nothing newer, and then
// takes submissions and gives receipts, which can't be stale. It is sure once it has also checked a
// block that is dated after its start, and only then says anything else about the ledger.

// maxQuoteLength bounds how much of a relay's own words gets into the status.
const maxQuoteLength = 300

type state struct {
	mutex sync.Mutex
	// movedAt is when the newest block was applied.
	startedAt, movedAt time.Time
	level, sure        bool
	// target and present are the word of the relay that spoke last, if heard is set.
	heard           bool
	target, present uint64
	// trouble is why the last stream failed. One that was merely late doesn't replace a better reason.
	trouble string
	// rumour is set while trouble is a relay's word that it has raised its alarm, which nothing but a new block replaces.
	rumour bool
	gap    store.Gap
	alarm  string
}

// noteWord takes what a relay says of itself. Its word alone never makes the observer stop answering.
func (o *Observer) noteWord(message *v1.FollowResponse, final chain.FinalBlock) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.heard, o.target = true, message.FinalHeight
	o.present = min(message.StakePresent, o.config.History.Current().Table.Total())
	// A stalled chain brings no block to be level with.
	o.level = o.level || len(message.Block) == 0 && message.FinalHeight == final.Height
}

// noteBlock takes a block that has been applied, and reports whether the observer is level.
func (o *Observer) noteBlock(block *wholeBlock) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	dated, wasLevel := time.UnixMilli(int64(block.Time)), o.level
	o.movedAt, o.trouble, o.rumour = time.Now(), "", false
	// Blocks become final in pairs.
	if newest := block.relayHeight <= block.Height+2; newest {
		o.level = true
	} else if time.Since(dated) > staleAge {
		o.level = false
	}
	o.sure = o.sure || o.level && dated.After(o.startedAt.Add(o.parameters().ClockTolerance.Duration()))
	if o.level && !wasLevel {
		o.config.Log.Info("caught up", "height", block.Height)
	}
	return o.level
}

func (o *Observer) noteTrouble(source *relay, why error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.rumour || errors.Is(why, errRotation) || o.trouble != "" && errors.Is(why, errLate) {
		return
	}
	o.trouble = fmt.Sprintf("; relay %d: %.*s", source.number, maxQuoteLength, why)
	o.rumour = connect.CodeOf(why) == connect.CodeDataLoss
}

// Alarm says why the observer has halted, or is empty.
func (o *Observer) Alarm() string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.alarm
}

// Status is the observer's account of itself and the network.
func (o *Observer) Status() api.Status {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	final := o.replica.Final()
	status := api.Status{Condition: api.Healthy, StakePresent: o.present, Unsure: !o.sure, Final: final, CatchUp: api.Progress{Height: final.Height, Target: o.target}}
	status.Versions, status.Electorate = o.versions, o.config.History.Current()
	switch interval := o.parameters().BlockInterval.Duration(); {
	case o.alarm != "":
		status.Condition, status.Halted, status.Unsure = api.Stalled, true, true
		status.Reason = "ALARM: this observer has halted, because the chain and its own ledger disagree: " + o.alarm
	case !o.heard:
		status.Condition, status.Reason = api.CatchingUp, "no relay has answered yet"+o.trouble
	case !o.level:
		status.Condition, status.Reason = api.CatchingUp, fmt.Sprintf("checking the chain: at height %d of %d%s", final.Height, o.target, o.trouble)
	case time.Since(o.movedAt) > 2*interval+stallMargin:
		status.Condition, status.Reason = api.Stalled, fmt.Sprintf("no relay has sent block %d: the chain has stalled, or this observer is cut off%s", final.Height+1, o.trouble)
	case o.gap != store.Gap{}:
		status.Condition, status.Reason = api.Repairing, fmt.Sprintf("blocks %d to %d of the archive are damaged or missing, and it is asking relays for them", o.gap.First, o.gap.Last)
	case o.parameters().SequentialIterations <= final.Iteration:
		status.Condition, status.Reason = api.Emergency, fmt.Sprintf("the first iterations of height %d failed", final.Height)
	}
	return status
}
