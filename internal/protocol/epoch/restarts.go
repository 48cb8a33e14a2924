package epoch

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A restart is the one handover that can take something back: blocks, and the handovers after the epoch that it replaces.
// So Extend never takes one. Whoever uses a history must first stop relying on it, or have its owner's consent, and then
// calls TakeRestart.

var (
	// ErrRestart means that a handover is a restart which is not known yet. It has not been checked: see FindRestart.
	ErrRestart = errors.New("it is a restart")
	// ErrGivenUp means that a handover is of a chain that was given up.
	ErrGivenUp = chain.ErrGivenUp
	// ErrSecondRestart means that a restart would undo one that is known. It is an ErrConflict.
	ErrSecondRestart = fmt.Errorf("%w: that table has been restarted, and there is no second restart of a table", ErrConflict)
	// ErrRetiredOperators means that a restart is sound, but that keys which have since been replaced could have made it.
	ErrRetiredOperators = errors.New("it gives up later handovers, and the operators whom those appoint have not signed it")
)

// Cuts implements chain.Directory.
func (h *History) Cuts() []chain.Cut {
	if cuts := h.cuts.Load(); cuts != nil {
		return *cuts
	}
	return nil
}

// Restarts returns the handovers that are restarts, oldest first.
func (h *History) Restarts() (restarts []*Handover) {
	for _, cut := range h.Cuts() {
		restarts = append(restarts, h.Handovers(cut.Epoch-1, 1)[0])
	}
	return restarts
}

// LastRestart returns the newest restart, or nil.
func (h *History) LastRestart() *Handover {
	if restarts := h.Restarts(); len(restarts) > 0 {
		return restarts[len(restarts)-1]
	}
	return nil
}

// RestartAfter returns the epoch that begins after a block, and the restart that makes it, if that block is its base.
func (h *History) RestartAfter(parent Hash) (*Epoch, *Restart) {
	for _, cut := range slices.Backward(h.Cuts()) {
		if cut.Base.Hash() == parent {
			next, _ := h.Epoch(cut.Epoch)
			return next, h.Handovers(cut.Epoch-1, 1)[0].Change.Restart
		}
	}
	return nil, nil
}

// PossibleLossAt returns the time of the last restart up to an epoch that rests on the operators alone, in Unix milliseconds, or 0.
// Such a one may undo receipts that nobody has shown, as when every disk is from a backup.
func (h *History) PossibleLossAt(number uint32) int64 {
	for _, handover := range slices.Backward(h.Restarts()) {
		if handover.Change.Number <= number && h.Trust(handover).OperatorsAlone {
			return int64(min(handover.Change.Restart.Time, math.MaxInt64/2))
		}
	}
	return 0
}

// Trust returns what a restart rests on. The history must know the epoch that it replaces.
func (h *History) Trust(restart *Handover) Trust {
	number, _ := h.numberOf(restart.Change.Base)
	from, _ := h.Epoch(number)
	return from.TrustIn(restart.Change.Restart)
}

// FindRestart returns the first restart in a list of handovers that is not known here, or nil. It checks that one, and the
// handovers before it, which may be rivals of those that are known. It leaves the history as it is.
//
// It returns the restart together with ErrRetiredOperators if that is all that is wrong with it.
func (h *History) FindRestart(list []*Handover) (*Handover, error) {
	restart, trial, err := h.tryRestart(list)
	if restart == nil || err != nil {
		return nil, err
	}
	latest := h.Latest()
	// If the restart carries the latest handover, its signers are that one's operators, or their proven successors.
	isCarried := slices.ContainsFunc(restart.Change.Restart.Dropped, func(each *Handover) bool { return each.Change.Hash() == latest.ID })
	if !trial.Knows(latest.ID) && !isCarried && !latest.isBackedBy(restart.Change) {
		return restart, fmt.Errorf("the restart to epoch %d: %w", restart.Change.Number, ErrRetiredOperators)
	}
	return restart, nil
}

// CheckSigners is BarredOperators.Check for the restart that FindRestart finds, if there is one.
func (h *History) CheckSigners(list []*Handover, barred BarredOperators) error {
	restart, trial, err := h.tryRestart(list)
	if restart == nil || err != nil {
		return err
	}
	number, _ := trial.numberOf(restart.Change.Base)
	from, _ := trial.Epoch(number)
	signers, _ := from.LastBefore(restart.Change.Restart) // The trial has done that.
	return barred.Check(signers, restart.Change)
}

// TakeRestart adds the restart that FindRestart finds, with the handovers before it, and drops the handovers that it gives up.
// It does so whichever operators have signed.
func (h *History) TakeRestart(list []*Handover) error {
	h.restarting.Lock()
	defer h.restarting.Unlock()
	restart, trial, err := h.tryRestart(list)
	if restart == nil || err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.entries, h.proposals = trial.entries, nil
	h.cuts.Store(trial.cuts.Load())
	return nil
}

// Take is Extend for a handover that may be a restart.
func (h *History) Take(handover *Handover) error {
	if handover.Change.Restart != nil {
		return h.TakeRestart([]*Handover{handover})
	}
	return h.Extend(handover)
}

// tryRestart returns the first unknown restart of a list, and a history that has it.
func (h *History) tryRestart(list []*Handover) (restart *Handover, trial *History, err error) {
	place := slices.IndexFunc(list, func(each *Handover) bool { return each.Change.Restart != nil && !h.Knows(each.Change.Hash()) })
	if place < 0 {
		return nil, nil, nil
	}
	restart, trial = list[place], h.Fork()
	for _, earlier := range list[:place] {
		if trial.Knows(earlier.Change.Hash()) {
			continue
		}
		if err = trial.goBackTo(earlier.Change.Base); err == nil {
			err = trial.Extend(earlier)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return restart, trial, trial.restart(restart, true)
}

// goBackTo drops the handovers after an epoch, unless there is a restart among them.
func (h *History) goBackTo(id Hash) error {
	number, known := h.numberOf(id)
	if !known {
		return ErrOtherBase
	}
	epoch, _ := h.Epoch(number)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if number < h.latest().Restarted {
		return ErrSecondRestart
	}
	place, _ := h.find(number)
	h.entries, h.proposals = slices.Clone(h.entries[:place+1]), nil
	h.entries[place].epoch = epoch
	return nil
}

// restart adds a restart. If it fails, it may have dropped handovers all the same.
func (h *History) restart(handover *Handover, verify bool) (err error) {
	change, scheme := handover.Change, chain.Scheme(nil)
	defer func() {
		if err != nil {
			err = fmt.Errorf("the restart to epoch %d: %w", change.Number, err)
		}
	}()
	if err := h.goBackTo(change.Base); err != nil {
		return err
	}
	from := h.Latest()
	if verify {
		if err := cmp.Or(from.VerifyApprovals(change), h.VerifyUnsigned(handover)); err != nil {
			return err
		}
		scheme = h.scheme
	}
	next, started, err := from.Restart(scheme, change)
	if err != nil {
		return err
	}
	if started != nil {
		h.add(from, entry{number: started.Number, id: started.ID, header: handover.Header, change: change.Restart.Started, epoch: started})
	}
	h.add(cmp.Or(started, from), entry{number: next.Number, id: next.ID, header: handover.Header, change: change, handover: handover, epoch: next})
	h.cuts.Store(new(append(slices.Clip(h.Cuts()), *change.Restart.cut(change.Number))))
	return nil
}

// VerifyUnsigned checks the base, the dropped handovers and the Halts of a restart of the latest epoch, which the operators may have yet to sign.
func (h *History) VerifyUnsigned(handover *Handover) error {
	restart, from := handover.Change.Restart, h.Latest()
	if !slices.Equal(handover.Append(nil), NewRestart(handover.Change.Number, from.ID, restart).Append(nil)) {
		return errors.New("its header or its seal is not that of its base")
	}
	// A handover's own block may be a block of transfers, which a restart drops if it has no child. Those before an earlier
	// restart can't be dropped, so they stay even if their blocks don't.
	for _, earlier := range h.Handovers(from.Restarted, math.MaxInt) {
		if earlier.Header.Height > restart.Base.Height+1 {
			return fmt.Errorf("%w: its base is below the handover to epoch %d", ErrOutOfOrder, earlier.Change.Number)
		}
	}
	// The ledger takes its rules and its operators from the new epoch. But it can't skip an upgrade's steps, or appoint a stranger.
	if atBase, known := h.Epoch(restart.Base.Next.Epoch()); known && atBase.Number < from.Restarted {
		mayBeStranger := func(id uint64) bool {
			return !slices.Contains(atBase.OperatorMembers(), id) && !slices.ContainsFunc(h.first.Genesis.Members, func(m genesis.Member) bool { return m.ID == id })
		}
		if atBase.Version != from.Version || slices.ContainsFunc(from.OperatorMembers(), mayBeStranger) {
			return fmt.Errorf("%w: its base is from before both an earlier restart and a new version, or a new operator that is no founding member: find a later ledger", ErrOutOfOrder)
		}
	}
	onward := h.Fork()
	for _, dropped := range restart.Dropped {
		if err := onward.Extend(dropped); err != nil {
			return err
		}
	}
	table, err := h.alone(from)
	if err != nil {
		return err
	}
	return restart.verifyHalts(from, table)
}
