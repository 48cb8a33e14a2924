package epoch

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const (
	// A table of 2,000 validators takes 64 KB beside its identities, and a year may have thousands of epochs. So a
	// history keeps only the last keptEpochs epochs, and one in every epochsPerLandmark before those. It rebuilds any
	// other epoch when asked, by redoing the changes since the nearest kept epoch.
	keptEpochs        = 3
	epochsPerLandmark = 256
	// keptNetworks is how many electorates' Networks are cached: enough for two changes, and a few that old receipts
	// need.
	keptNetworks = 8
	// keptProposals is how many proposed changes are remembered. More than one is needed while forks have yet to agree
	// on whether a change was withdrawn.
	keptProposals = 3
)

// ErrConflict means that a handover replaces a table which a known handover has already replaced in another way. Either
// the handover is false, or a quorum of that table has signed both. Only the handover that was seen first is believed.
var ErrConflict = errors.New("it contradicts a handover that is already known")

// A History is the epochs of a chain, as far as handovers prove them, and the changes that have been proposed to the
// last epoch. It only grows, until a restart. It is safe for concurrent use, and checks signatures without its lock.
type History struct {
	scheme chain.Scheme
	first  *chain.Network
	// built caches the Networks that have been made. checked is the epoch that the last fully checked change makes.
	// Both are shared with the history's forks, so that a simulator's validators don't each repeat the work.
	built      *networks
	checked    *atomic.Pointer[Epoch]
	resolvedTo atomic.Uint64
	kept       atomic.Pointer[chain.Header]
	// cuts are those of the restarts among the entries. restarting is held while one is added.
	cuts       atomic.Pointer[[]chain.Cut]
	restarting sync.Mutex

	mutex sync.Mutex
	// entries begin with the genesis. Their numbers rise.
	entries   []entry
	proposals []proposal
	networks  networks
}

type entry struct {
	number   uint32
	id       Hash
	header   chain.Header // the handover's header, or for epoch 0 that of height 0
	change   *Change
	handover *Handover // nil for a change that a restart has completed
	epoch    *Epoch    // nil if it is not kept
	// mostBlockBytes is the highest MaxBlockBytes of this epoch and those between it and the genesis.
	mostBlockBytes uint32
}

// isRestart reports whether the entry is a restart, or the change that one has completed.
func (e *entry) isRestart() bool {
	return e.change != nil && (e.handover == nil || e.change.Restart != nil)
}

type proposal struct {
	change *Change
	epoch  *Epoch
}

// NewHistory starts from a genesis file, whose proofs of possession it trusts.
func NewHistory(file *genesis.File, scheme chain.Scheme) (*History, error) {
	if err := file.Validate(); err != nil {
		return nil, err
	}
	epoch := First(file)
	keys, err := epoch.membership(scheme).Keys(nil)
	if err != nil {
		return nil, fmt.Errorf("validators: %w", err)
	}
	first, err := chain.NewNetwork(file, keys)
	if err != nil {
		return nil, err
	}
	h := &History{scheme: scheme, built: new(networks), checked: new(atomic.Pointer[Epoch]), entries: []entry{{id: epoch.ID, header: first.Origin.Header, epoch: epoch}}}
	h.first = first.Within(h)
	return h, nil
}

// HistoryOf returns the history that a network came from, or nil if it knows only its genesis.
func HistoryOf(network *chain.Network) *History {
	history, _ := network.Directory.(*History)
	return history
}

// Fork returns a history that knows what this one knows now, and then goes its own way.
// They share their tables and draws, so a simulator can give one to each validator.
func (h *History) Fork() *History {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	fork := &History{scheme: h.scheme, built: h.built, checked: h.checked, entries: slices.Clone(h.entries), proposals: slices.Clone(h.proposals)}
	fork.first = h.first.Within(fork)
	fork.ResolveForks(h.ResolvedTo())
	fork.cuts.Store(h.cuts.Load())
	return fork
}

// Scheme returns the signature scheme that the history was given.
func (h *History) Scheme() chain.Scheme { return h.scheme }

// First returns the network of the genesis. Like any of the history's networks, it can check a proof from any known
// epoch.
func (h *History) First() *chain.Network { return h.first }

// Latest returns the last epoch that a handover proves. The table of the epoch before still votes too, usually for one
// or two more blocks of transfers after the handover's block.
func (h *History) Latest() *Epoch {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.latest()
}

func (h *History) latest() *Epoch { return h.entries[len(h.entries)-1].epoch }

// MostBlockBytes returns how large a block of any proven epoch can be.
func (h *History) MostBlockBytes() uint32 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(h.entries[len(h.entries)-1].mostBlockBytes, h.entries[0].epoch.Parameters.MaxBlockBytes)
}

// Current returns the network of the latest epoch.
func (h *History) Current() *chain.Network {
	// This can't fail: the same network was made when the handover was checked.
	network, _ := h.Network(chain.Alone(h.Latest().Number))
	return network
}

// Epoch returns an epoch that a handover proves, or that a proposed change would make.
func (h *History) Epoch(number uint32) (*Epoch, bool) {
	h.mutex.Lock()
	if proposed := h.proposal(number); proposed != nil {
		h.mutex.Unlock()
		return proposed.epoch, true
	}
	place, found := h.find(number)
	if !found {
		h.mutex.Unlock()
		return nil, false
	}
	kept := place
	for h.entries[kept].epoch == nil {
		kept--
	}
	steps := slices.Clone(h.entries[kept : place+1])
	h.mutex.Unlock()
	epoch := steps[0].epoch
	for _, step := range steps[1:] {
		epoch, _ = epoch.Redo(step.change) // Can't fail: it has been done before.
	}
	return epoch, true
}

func (h *History) find(number uint32) (int, bool) {
	return slices.BinarySearchFunc(h.entries, number, func(e entry, number uint32) int { return cmp.Compare(e.number, number) })
}

func (h *History) proposal(number uint32) *proposal {
	for _, proposed := range h.proposals {
		if proposed.change.Number == number {
			return &proposed
		}
	}
	return nil
}

// Change finds a change that is proposed or done, by its hash.
func (h *History) Change(hash Hash) (*Change, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, proposed := range h.proposals {
		if proposed.epoch.ID == hash {
			return proposed.change, true
		}
	}
	for _, done := range slices.Backward(h.entries[1:]) {
		if done.id == hash {
			return done.change, true
		}
	}
	return nil, false
}

// HasHadOperator reports whether a member is an operator in any epoch.
func (h *History) HasHadOperator(member uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, entry := range h.entries {
		if _, is := entry.epoch.Operator(member); is {
			return true
		}
	}
	return false
}

// InForceAt returns the last epoch whose handover is of a block below a height.
func (h *History) InForceAt(height uint64) *Epoch {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	place := len(h.entries) - 1
	for place > 0 && h.entries[place].header.Height >= height {
		place--
	}
	return h.entries[place].epoch
}

// Handovers returns at most limit of the handovers to epochs after the given one, oldest first.
func (h *History) Handovers(after uint32, limit int) (handovers []*Handover) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	place, found := h.find(after)
	if found {
		place++
	}
	for ; place < len(h.entries) && len(handovers) < limit; place++ {
		if done := h.entries[place].handover; done != nil {
			handovers = append(handovers, done)
		}
	}
	return handovers
}

// Propose makes every check of a change to the latest epoch. From then on, Ready votes for the change, and votes of its
// joint electorate, can be checked. The change takes the place of any other proposed change with the same number, so
// the caller must have found the change's hash in a ratified header.
func (h *History) Propose(change *Change) error {
	if _, known := h.Change(change.Hash()); known {
		return nil
	}
	base := h.Latest()
	next, err := h.apply(base, change)
	if err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.latest() != base {
		return nil // A handover came meanwhile, so the change is done or dead.
	}
	h.proposals = slices.DeleteFunc(h.proposals, func(p proposal) bool { return p.change.Number == change.Number })
	h.proposals = append(h.proposals[max(0, len(h.proposals)+1-keptProposals):], proposal{change, next})
	return nil
}

func (h *History) apply(base *Epoch, change *Change) (*Epoch, error) {
	if next := h.checked.Load(); next != nil && change.Base == base.ID && next.ID == change.Hash() {
		return next, nil
	}
	next, err := base.Apply(h.scheme, change)
	if err == nil {
		h.checked.Store(next)
	}
	return next, err
}

// Complete makes a handover from a proposed change and a seal by its joint electorate, and adds the handover to the
// history. If the change has a handover already, it returns that handover.
func (h *History) Complete(header chain.Header, seal *chain.Certificate) (*Handover, error) {
	number := header.Electorate.Epoch()
	h.mutex.Lock()
	proposed := h.proposal(number)
	h.mutex.Unlock()
	if proposed != nil {
		if err := h.Extend(&Handover{proposed.change, header, seal}); err != nil {
			return nil, err
		}
	}
	if done := h.Handovers(number-1, 1); len(done) == 1 && done[0].Change.Number == number {
		return done[0], nil
	}
	return nil, fmt.Errorf("%v: %w", header.Electorate, chain.ErrUnknownElectorate)
}

// Extend checks a handover and adds it. It ignores the handover of a change that is done already. If an earlier
// handover is needed first, it fails with ErrOtherBase. It takes no restart: see ErrRestart.
func (h *History) Extend(handover *Handover) error {
	if change := handover.Change; change.Restart != nil && !h.Knows(change.Hash()) {
		return fmt.Errorf("the handover to epoch %d: %w", change.Number, ErrRestart)
	}
	if kept := h.kept.Load(); kept != nil && handover.IsGivenUp(kept, h.ResolvedTo()) {
		return ErrGivenUp
	}
	return h.extend(handover, h.verify)
}

// Recall is like Extend, but skips the signatures. It is for a handover that has passed Extend before, and has been
// kept safe since. It takes a restart too.
func (h *History) Recall(handover *Handover) error {
	if change := handover.Change; change.Restart != nil && !h.Knows(change.Hash()) {
		return h.restart(handover, false)
	}
	return h.extend(handover, func(handover *Handover, last *entry, _ *proposal) (*Epoch, error) {
		return last.epoch.Redo(handover.Change)
	})
}

func (h *History) extend(handover *Handover, check func(*Handover, *entry, *proposal) (*Epoch, error)) error {
	change, id := handover.Change, handover.Change.Hash()
	h.mutex.Lock()
	last, proposed := h.entries[len(h.entries)-1], h.proposal(change.Number)
	done, conflict := h.compare(change, id)
	h.mutex.Unlock()
	if done {
		return nil
	}
	next, err := check(handover, &last, proposed)
	if base, known := h.numberOf(change.Base); known && base < last.epoch.Restarted || !known && change.Number < last.epoch.Restarted {
		err = ErrGivenUp
	} else if conflict {
		err = ErrConflict
	}
	if err != nil {
		return fmt.Errorf("the handover to epoch %d: %w", change.Number, err)
	}
	if !h.add(last.epoch, entry{number: next.Number, id: id, header: handover.Header, change: change, handover: handover, epoch: next}) {
		return h.extend(handover, check) // Another handover came meanwhile, most likely of the same change.
	}
	return nil
}

// compare says whether a change is done already, or conflicts with a change that is done by amending the same epoch.
func (h *History) compare(change *Change, id Hash) (done, conflict bool) {
	if place, found := h.find(change.Number); found && h.entries[place].id == id {
		return true, false
	}
	retired := h.entries[:len(h.entries)-1]
	return false, change.Base != h.latest().ID && slices.ContainsFunc(retired, func(e entry) bool { return e.id == change.Base })
}

func (h *History) verify(handover *Handover, last *entry, proposed *proposal) (next *Epoch, err error) {
	if proposed != nil && proposed.epoch.ID == handover.Change.Hash() {
		next = proposed.epoch
	} else {
		next, err = last.epoch.prove(h.scheme, handover.Change)
	}
	if err != nil {
		return nil, err
	}
	joint, err := h.jointly(last.epoch, next)
	if err != nil {
		return nil, err
	}
	return next, cmp.Or(handover.verify(joint), handover.follows(&last.header))
}

// add appends an epoch, unless base is no longer the latest epoch, and reports whether it did.
func (h *History) add(base *Epoch, next entry) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.latest() != base {
		return false
	}
	next.mostBlockBytes = max(next.epoch.Parameters.MaxBlockBytes, h.entries[len(h.entries)-1].mostBlockBytes)
	h.entries, h.proposals = append(h.entries, next), nil
	if old := len(h.entries) - 1 - keptEpochs; old > 0 && old%epochsPerLandmark != 0 && !h.entries[old].isRestart() {
		h.entries[old].epoch = nil
	}
	return true
}

// Term implements chain.Directory. A joint electorate includes the table before it, so it may vote as
// soon as its change is proposed. The new table alone has no say until its handover is known.
func (h *History) Term(electorate chain.Electorate) (term chain.Term, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	place, found := h.find(electorate.Epoch())
	if !found && (!electorate.IsJoint() || h.proposal(electorate.Epoch()) == nil) || found && h.isNeverJoint(electorate, place) {
		return term, h.missing(electorate)
	}
	if electorate.IsJoint() {
		term.After = h.entries[place-1].header.Height
	} else {
		term.After = h.entries[place].header.Height
	}
	switch {
	case place+1 >= len(h.entries):
	case h.entries[place+1].isRestart(): // Its cut says which blocks count.
		term.Before, term.Until = math.MaxUint64, h.entries[place+1].header.Time
	default:
		term.Before, term.Until = h.entries[place+1].header.Height, h.entries[place+1].header.Time
	}
	return term, nil
}

// isNeverJoint reports whether an electorate names the epoch of a restart, at a place among the entries, jointly with another.
func (h *History) isNeverJoint(electorate chain.Electorate, place int) bool {
	return electorate.IsJoint() && h.entries[place].change.Restart != nil
}

func (h *History) missing(electorate chain.Electorate) error {
	if latest := h.latest().Number; electorate.Epoch() < latest {
		return fmt.Errorf("%v: %w at any time, since its change was withdrawn", electorate, chain.ErrOutOfTerm)
	}
	return fmt.Errorf("%v: %w", electorate, chain.ErrUnknownElectorate)
}

// StartOf returns the time in Unix milliseconds at which the network reached a protocol version, or 0 if it was founded
// in that or a later one.
func (h *History) StartOf(version uint32) (time int64, hasBegun bool) {
	if first, _ := h.Epoch(0); first.Version >= version {
		return 0, true
	}
	for _, handover := range h.Handovers(0, math.MaxInt) {
		if next, _ := h.Epoch(handover.Change.Number); next.Version >= version {
			return int64(handover.Header.Time), true
		}
	}
	return 0, false
}
