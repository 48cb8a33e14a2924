package format1

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// keptNetworks is how many electorates' keys are kept ready.
const keptNetworks = 8

// Tables are those of one chain, as far as handovers prove them. They are safe for concurrent use.
type Tables struct {
	scheme chain.Scheme
	first  *chain.Network

	mutex     sync.Mutex
	tables    []*Table
	handovers [][]byte
	networks  map[chain.Electorate]*chain.Network
}

// NewTables starts from the history that has just a genesis file of format 1.
func NewTables(history *epoch.History) *Tables {
	t := &Tables{scheme: history.Scheme(), tables: []*Table{firstTable(history.First().Genesis)}, networks: map[chain.Electorate]*chain.Network{}}
	t.first = history.First().Within(t)
	return t
}

// First returns the network of the genesis, which can check a proof by any of the tables.
func (t *Tables) First() *chain.Network { return t.first }

// Latest returns the last table.
func (t *Tables) Latest() *Table {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.tables[len(t.tables)-1]
}

// Table returns the table of an epoch, or nil.
func (t *Tables) Table(number uint32) *Table {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if place, err := t.find(chain.Alone(number)); err == nil {
		return t.tables[place]
	}
	return nil
}

// Handovers returns what Extend has accepted, oldest first.
func (t *Tables) Handovers() [][]byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.handovers)
}

// Extend checks the handover that follows the last, and adds it. It ignores one that is known already.
func (t *Tables) Extend(encoded []byte) error {
	r := wire.NewReader(encoded)
	change := ReadChange(r)
	id := chain.Hash(sha256.Sum256(slices.Concat([]byte("tidewater/change"), encoded[:len(encoded)-r.Remaining()])))
	header, seal := chain.ReadHeader(r), chain.ReadCertificate(r)
	if err := r.Finish(); err != nil {
		return fmt.Errorf("not a handover: %w", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(t.tables, func(known *Table) bool { return known.ID == id }) {
		return nil
	}
	next, err := t.verify(change, id, header, seal)
	if err != nil {
		return fmt.Errorf("the handover to epoch %d: %w", change.Number, err)
	}
	t.tables, t.handovers = append(t.tables, next), append(t.handovers, bytes.Clone(encoded))
	return nil
}

func (t *Tables) verify(change Change, id chain.Hash, header chain.Header, seal *chain.Certificate) (*Table, error) {
	last := t.tables[len(t.tables)-1]
	if change.Base != last.ID || change.Number <= last.Number || change.Number > chain.MaxEpoch || header.Height <= last.sealed.Height {
		return nil, fmt.Errorf("%w than %d", epoch.ErrOtherBase, last.Number)
	}
	if header.Electorate != chain.Jointly(change.Number) || seal.Statement != header.Statement(chain.Seal) {
		return nil, errors.New("its certificate is not both tables' seal of its header")
	}
	next, err := last.after(change, id, t.scheme)
	if err != nil {
		return nil, err
	}
	next.sealed = header
	joint, err := t.jointly(last, next)
	if err != nil {
		return nil, err
	}
	return next, joint.Within(nil).VerifyCertificate(seal)
}

func (t *Tables) alone(table *Table) (*chain.Network, error) {
	membership, err := table.membership(t.scheme)
	if err != nil {
		return nil, err
	}
	return t.first.Alone(membership)
}

func (t *Tables) jointly(old, next *Table) (*chain.Network, error) {
	before, beforeErr := t.alone(old)
	after, afterErr := t.alone(next)
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return nil, err
	}
	return before.Jointly(after)
}

func (t *Tables) find(electorate chain.Electorate) (int, error) {
	place, found := slices.BinarySearchFunc(t.tables, electorate.Epoch(), func(table *Table, number uint32) int { return cmp.Compare(table.Number, number) })
	switch {
	case found:
		return place, nil
	case place < len(t.tables):
		return 0, fmt.Errorf("%v: %w", electorate, chain.ErrOutOfTerm)
	}
	return 0, fmt.Errorf("%v: %w", electorate, chain.ErrUnknownElectorate)
}

// Network implements chain.Directory.
func (t *Tables) Network(electorate chain.Electorate) (*chain.Network, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	place, err := t.find(electorate)
	if known := t.networks[electorate]; known != nil || err != nil {
		return known, err
	}
	if len(t.networks) == keptNetworks {
		clear(t.networks)
	}
	if electorate.IsJoint() {
		t.networks[electorate], err = t.jointly(t.tables[place-1], t.tables[place])
	} else {
		t.networks[electorate], err = t.alone(t.tables[place])
	}
	return t.networks[electorate], err
}

// Term implements chain.Directory.
func (t *Tables) Term(electorate chain.Electorate) (term chain.Term, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	place, err := t.find(electorate)
	if err != nil {
		return term, err
	}
	if term.After = t.tables[place].sealed.Height; electorate.IsJoint() {
		term.After = t.tables[place-1].sealed.Height
	}
	if place+1 < len(t.tables) {
		term.Before, term.Until = t.tables[place+1].sealed.Height, t.tables[place+1].sealed.Time
	}
	return term, nil
}

// Joint implements chain.Directory. Only a running node, which looks for forks, needs it.
func (*Tables) Joint([]byte) (*chain.Network, error) { return nil, chain.ErrUnknownElectorate }

// Cuts implements chain.Directory.
func (*Tables) Cuts() []chain.Cut { return nil }

// ResolvedTo implements chain.Directory.
func (*Tables) ResolvedTo() uint64 { return 0 }

// Current implements chain.Directory.
func (t *Tables) Current() *chain.Network {
	network, _ := t.Network(chain.Alone(t.Latest().Number)) // Can't fail: it was made when its handover was checked.
	return network
}
