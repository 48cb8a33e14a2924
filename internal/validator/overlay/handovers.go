package overlay

import (
	"slices"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// maxHandovers bounds the handovers in one message. Together they also fit in epoch.MaxHandoverSize.
const maxHandovers = 64

// handovers is how a validator that has slept through changes of the table catches up with them.
//
// Anyone may send the validator a handover, and a false one can take a second to refute. So it checks one peer's
// message at a time, off the thread that votes. Of the messages that come meanwhile, it keeps the one whose sender
// has most stake. A peer that has sent a false handover gets no second try. So each liar can delay the validator only
// once, and only if it has more stake than the honest senders.
type handovers struct {
	*station
	allowances *allowances

	history    *epoch.History
	background func(work func())
	// checking is the offer that is being checked in the background, and waiting is the next. Either may be nil.
	checking, waiting *offer
	liars             stake.Set
}

// An offer is the handovers of one message.
type offer struct {
	from stake.Index
	list []*epoch.Handover
	// err may be read once checked is set.
	err     error
	checked atomic.Bool
}

// sendHandovers answers a peer that knows only an earlier table. A leaf does so too,
// since it may have been a relay when that peer last looked.
func (h *handovers) sendHandovers(to stake.Index, after uint32) {
	message, size := new(Handovers), 0
	for _, handover := range h.history.Handovers(after, maxHandovers) {
		size += len(handover.Append(nil))
		if size > epoch.MaxHandoverSize {
			break
		}
		message.List = append(message.List, handover)
	}
	h.allowances.sendBulk(message, to)
}

// receiveHandovers queues a peer's handovers for checking. It takes anyone's while this validator may be behind: it
// has just started, or its height is overdue. A validator that keeps up makes its own handovers, from the joint seal. It
// still takes a relay's, which may be of a fork's other chain: without them it could check none of that chain's seals.
func (h *handovers) receiveHandovers(from stake.Index, list []*epoch.Handover) (news bool) {
	_, returning := h.core.Admission().Nonce()
	mayBeNews := returning || h.resends.count > 0 || h.core.IsRelay(from)
	if !mayBeNews || h.liars.Has(from) || h.checking != nil && h.checking.from == from {
		return false
	}
	latest := h.history.Latest().ID
	next := slices.IndexFunc(list, func(handover *epoch.Handover) bool { return handover.Change.Base == latest })
	if next < 0 || h.waiting != nil && h.largestFirst(h.waiting.from, from) < 0 {
		return false
	}
	h.waiting = &offer{from: from, list: list[next:]}
	return true
}

// checkHandovers takes the verdict on one offer, and starts on the next.
func (h *handovers) checkHandovers() {
	for h.checking == nil && h.waiting != nil || h.checking != nil && h.checking.checked.Load() {
		if done := h.checking; done != nil && done.err != nil {
			h.liars.Add(done.from)
			h.ban(done.from, "a false handover")
		}
		next, history := h.waiting, h.history
		h.checking, h.waiting = next, nil
		if next != nil {
			h.background(func() { next.check(history) })
		}
	}
}

func (o *offer) check(history *epoch.History) {
	for _, handover := range o.list {
		if handover.Change.Restart != nil { // The chain has stalled here, so the validator is asking for introductions.
			break
		}
		o.err = history.Extend(handover)
		if o.err != nil {
			break
		}
	}
	o.checked.Store(true)
}
