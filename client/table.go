package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var errOutdated = errors.New("it is no longer a relay with that key and address")

// A table is an epoch as the client uses it: who is a relay, with what stake, and where.
type table struct {
	*epoch.Epoch
	network *chain.Network
	// since is the height of the handover that brought this table in.
	since uint64
	// namesakes are the validators that their name doesn't single out. None of them counts as a desk's own: see names.
	namesakes stake.Set
}

func latestTable(verifier *receipt.Verifier) table {
	history := verifier.History()
	t := table{Epoch: history.Latest()}
	// This can't fail: the same network was made when the handover was checked.
	t.network, _ = history.Network(chain.Alone(t.Number))
	if t.Number > 0 {
		t.since = history.Handovers(t.Number-1, 1)[0].Header.Height
	}
	known, shared := t.names()
	for index, validator := range t.Validators {
		if shared[validator.Name] || known[validator.Name] != stake.Index(index) {
			t.namesakes.Add(stake.Index(index))
		}
	}
	return t
}

// disowns reports whether a block is signed by an earlier table, for a height after that had retired. The verifier
// refuses such a block, unless it passed it just before it learned of the handover.
func (t table) disowns(block *receipt.Block) bool {
	return block.Electorate.Epoch() < t.Number && block.Height > t.since
}

// rank makes the line of candidates, in an order drawn by stake. The line has the relays that have an address, and any
// listed nodes whose names aren't in the table. Faults are bounded in stake, not in the number of nodes, so drawing by
// stake keeps most of the pool sound.
func (t table) rank(options *Options, random *rand.Rand) (candidates []*candidate) {
	named := map[string]bool{}
	known, shared := t.names()
	for place, node := range options.Nodes {
		validator, found := known[node.Name]
		if !found || node.Name == "" {
			candidates = append(candidates, &candidate{Node: node, otherAddresses: node.standbys(), listed: node, place: place, weight: 1, isBatcher: true})
			continue
		}
		named[node.Name], node.Own = true, node.Own && !shared[node.Name]
		if t.network.IsRelay(validator) {
			candidates = append(candidates, t.relay(validator, node))
		}
	}
	for _, relay := range t.network.Relays() {
		row := &t.Validators[relay]
		if _, usable := t.published(relay); usable && len(named) > 0 && !options.OnlyNodes && (!named[row.Name] || known[row.Name] != relay) {
			candidates = append(candidates, t.relay(relay, Node{Address: row.Addresses.API, Name: row.Name}))
		}
	}
	for _, next := range candidates {
		next.lot = random.Uint32()
		next.drawTurn(random, 0)
	}
	t.lineUp(candidates)
	return candidates
}

// lineUp sorts a line by turns, but puts the first few relays that are no batchers at its head. Everyone knows the batchers,
// and on a flat table they hold under 30% of stake, so all of them may be faulty. The others get at least half as many places
// as their stake would earn them, up to a quarter of the pool.
func (t table) lineUp(line []*candidate) {
	slices.SortStableFunc(line, byTurn)
	others := slices.DeleteFunc(slices.Clone(line), func(n *candidate) bool { return n.isBatcher })
	share := 0.0
	for _, other := range others {
		share += other.weight / float64(t.network.Duties().Total())
	}
	for _, other := range others[:min(len(others), int(share*poolSize/2), poolSize/4)] {
		other.turn = min(other.turn, line[0].turn)
	}
	slices.SortStableFunc(line, byTurn)
}

// names returns the validator that each name stands for: the first that has it and has stake, or else the first that has
// it. A validator that has lost its keys is retired and added again, most likely under the same name. While several with
// stake share a name it can't tell which is a desk's own: the older may have been stolen, and the newer be a stranger.
func (t table) names() (known map[string]stake.Index, shared map[string]bool) {
	known, shared = map[string]stake.Index{}, map[string]bool{}
	for index, validator := range t.Validators {
		switch earlier, found := known[validator.Name]; {
		case !found, validator.Stake > 0 && t.Validators[earlier].Stake == 0:
			known[validator.Name] = stake.Index(index)
		case validator.Stake > 0:
			shared[validator.Name] = true
		}
	}
	return known, shared
}

// relay returns the candidate for a relay. The relay is dialled first at its address on the chain, which is likely to
// be newer than the address in the options. That listed address is kept to fall back on, since it may be the only way
// through a desk's firewall.
func (t table) relay(validator stake.Index, listed Node) *candidate {
	relay := &candidate{Node: listed, otherAddresses: listed.standbys(), listed: listed, weight: float64(t.network.Duties().Of(validator)), isBatcher: t.network.IsBatcher(validator)}
	if batchers := len(t.network.Batchers()); relay.isBatcher && batchers < len(t.network.Relays()) {
		// Batchers are a draw by stake themselves. This gives them most of the pool, in the same proportions.
		relay.weight += 2 * max(relay.weight, float64(t.network.Duties().Total())/float64(batchers))
	}
	if address, usable := t.published(validator); usable && address != listed.Address {
		relay.Address, relay.published, relay.otherAddresses = address, address, append(relay.otherAddresses, listed.Address)
	}
	return relay
}

func (n Node) standbys() []string {
	if n.Standby == "" {
		return nil
	}
	return []string{n.Standby}
}

func (t table) published(validator stake.Index) (address string, usable bool) {
	address = t.Validators[validator].Addresses.API
	return address, CheckValidatorAddress(address) == nil
}

// CheckValidatorAddress returns an error unless a validator's API can be at an address. The chain takes any text for
// one, so check what a validator has published before you put it in Options.
func CheckValidatorAddress(address string) error {
	_, observer, err := parseAddress(address)
	if observer != nil {
		return fmt.Errorf("node: %q is the address of an observer", address)
	}
	return err
}

func checkNodes(nodes []Node) error {
	if len(nodes) == 0 {
		return errors.New("nodes: give at least one")
	}
	for _, node := range nodes {
		_, observer, err := parseAddress(node.Address)
		if err == nil && node.Standby != "" {
			err = CheckValidatorAddress(node.Standby)
		}
		if err != nil {
			return err
		}
		if node.Own && node.Name == "" && observer == nil {
			return fmt.Errorf("node: %s can't count as your own without its name or its key, since any validator could answer there", node.Address)
		}
	}
	return nil
}

func (t table) allLeaves() error {
	return fmt.Errorf("nodes: all are leaves in epoch %d; only relays serve desks, such as %s", t.Number, t.Validators[t.network.Table.Eligible()[0]].Name)
}

// followTable brings the pool into line with the latest handover. The client keeps what it knows of each relay whose
// key and address are unchanged. A link to any other node is marked as outdated: see retireLinks.
func (c *Client) followTable(now time.Time) {
	if c.receipts.Epoch() == c.table.Number {
		return
	}
	c.table = latestTable(c.receipts)
	c.cadence.interval = c.table.network.Parameters.BlockInterval.Duration()
	if c.finalEpoch < c.table.Number && c.final > c.table.since {
		c.final, c.newest = c.table.since, nil // Only a retired table has signed the block that we believed, so it may be forged.
		c.leapedTo = min(c.leapedTo, c.final)
	}
	if c.shownEpoch < c.table.Number {
		c.shown = min(c.shown, c.table.since)
	}
	c.disownTails(now)
	kept := slices.Clone(c.candidates)
	for _, l := range c.links {
		if l.connection.isLeaf() || l.connection.hasOldKey() {
			kept = slices.DeleteFunc(kept, func(n *candidate) bool { return n == l.node })
		}
	}
	c.candidates = c.table.rank(&c.options, c.random())
	for i, fresh := range c.candidates {
		if at := slices.IndexFunc(kept, fresh.isSameNode); at >= 0 {
			kept[at].isBatcher = fresh.isBatcher
			c.candidates[i], kept = kept[at].reweigh(fresh.weight), slices.Delete(kept, at, at+1)
		}
	}
	c.table.lineUp(c.candidates)
	for _, l := range c.links {
		if !slices.Contains(c.candidates, l.node) && l.outdatedAt.IsZero() {
			l.outdatedAt = now
		}
	}
}

func (n *candidate) isSameNode(other *candidate) bool {
	return n.listed == other.listed && n.published == other.published
}

// reweigh moves a node's turn as if it had been drawn with the new weight. If the node was once found to be a leaf,
// reweigh lifts its ban, since the new table may have made it a relay.
func (n *candidate) reweigh(weight float64) *candidate {
	n.turn, n.weight = n.turn*n.weight/weight, weight
	if n.wasLeaf {
		n.wasLeaf, n.failing, n.redialAt = false, false, time.Time{}
	}
	return n
}

// retireLinks drops outdated links once enough others work. They serve until then, since a
// change may replace every relay's key at once, and no instruction should wait for new connections.
func (c *Client) retireLinks(now time.Time) {
	fresh := 0
	for _, l := range c.links {
		if l.working && l.outdatedAt.IsZero() {
			fresh++
		}
	}
	enough := 2*fresh > min(len(c.candidates), poolSize)
	for _, l := range slices.Clone(c.links) {
		if !l.outdatedAt.IsZero() && (enough || now.Sub(l.outdatedAt) > answerTimeout) {
			c.drop(l, errOutdated, now)
		}
	}
}

func count[T any](all []T, counts func(T) bool) (total int) {
	for _, one := range all {
		if counts(one) {
			total++
		}
	}
	return total
}
