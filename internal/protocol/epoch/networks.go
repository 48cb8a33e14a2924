package epoch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Network implements chain.Directory.
func (h *History) Network(electorate chain.Electorate) (*chain.Network, error) {
	if electorate == chain.Alone(0) {
		return h.first, nil
	}
	id, base, err := h.identify(electorate)
	if err != nil {
		return nil, err
	}
	return h.networks.get(electorate, id, func() (*chain.Network, error) {
		network, err := h.build(electorate, id, base)
		if err != nil {
			return nil, err
		}
		return network.Within(h), nil
	})
}

// identify returns the ID of an electorate's newer epoch, and the number of the epoch before that.
func (h *History) identify(electorate chain.Electorate) (id Hash, base uint32, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if proposed := h.proposal(electorate.Epoch()); proposed != nil {
		return proposed.epoch.ID, h.latest().Number, nil
	}
	if place, found := h.find(electorate.Epoch()); found && !h.isNeverJoint(electorate, place) {
		return h.entries[place].id, h.entries[place-1].number, nil
	}
	return id, 0, h.missing(electorate)
}

func (h *History) build(electorate chain.Electorate, id Hash, base uint32) (*chain.Network, error) {
	next, found := h.Epoch(electorate.Epoch())
	if !found || next.ID != id { // The epoch was only proposed, and another proposal has just replaced it.
		return nil, fmt.Errorf("%v: %w", electorate, chain.ErrUnknownElectorate)
	}
	if !electorate.IsJoint() {
		return h.alone(next)
	}
	old, _ := h.Epoch(base)
	return h.jointly(old, next)
}

func (h *History) alone(epoch *Epoch) (*chain.Network, error) {
	if epoch.Number == 0 {
		return h.first, nil
	}
	return h.built.get(chain.Alone(epoch.Number), epoch.ID, func() (*chain.Network, error) {
		return h.first.Alone(epoch.membership(h.scheme))
	})
}

// NewRelays returns the relays of an epoch that are none in the one before. The history need not have the later one.
func (h *History) NewRelays(old, next *Epoch) ([]stake.Index, error) {
	before, err := h.alone(old)
	if err != nil {
		return nil, err
	}
	after, err := h.alone(next)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Sorted(slices.Values(after.Relays())), func(relay stake.Index) bool {
		return int(relay) < len(old.Validators) && before.IsRelay(relay)
	}), nil
}

func (h *History) jointly(old, next *Epoch) (*chain.Network, error) {
	return h.built.get(chain.Jointly(next.Number), next.ID, func() (*chain.Network, error) {
		before, err := h.alone(old)
		if err != nil {
			return nil, err
		}
		after, err := h.alone(next)
		if err != nil {
			return nil, err
		}
		return before.Jointly(after)
	})
}

// networks is a cache of the Networks that were asked for most lately.
type networks struct {
	mutex sync.Mutex
	clock uint64
	kept  map[networkName]*keptNetwork
}

type networkName struct {
	electorate chain.Electorate
	epoch      Hash
}

type keptNetwork struct {
	used uint64
	get  func() (*chain.Network, error)
}

func (n *networks) get(electorate chain.Electorate, epoch Hash, build func() (*chain.Network, error)) (*chain.Network, error) {
	name := networkName{electorate, epoch}
	n.mutex.Lock()
	if n.kept[name] == nil {
		n.makeRoom()
		n.kept[name] = &keptNetwork{get: sync.OnceValues(build)}
	}
	kept := n.kept[name]
	n.clock++
	kept.used = n.clock
	n.mutex.Unlock()
	network, err := kept.get()
	if err != nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.kept, name)
	}
	return network, err
}

func (n *networks) makeRoom() {
	if n.kept == nil {
		n.kept = map[networkName]*keptNetwork{}
	}
	if len(n.kept) == keptNetworks {
		delete(n.kept, slices.MinFunc(slices.Collect(maps.Keys(n.kept)), func(a, b networkName) int {
			return cmp.Compare(n.kept[a].used, n.kept[b].used)
		}))
	}
}
