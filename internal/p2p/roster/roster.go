// Package roster says which validators a node talks to, and with which keys, while the stake table changes. It also
// keeps the proofs and the addresses from which all that is worked out.
//
//	roster        which validators a node talks to, with which keys, and which of them keep a ledger
//	handovers     the proofs of all past changes, on disk
//	introduction  how a node that nobody will talk to yet learns who the validators are
//	founders      the addresses that the genesis lacks
//
// Nothing here decides a vote. A roster that is out of date costs time and no more.
package roster

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Nobody is the index of a newcomer that no change has named yet.
const Nobody = stake.Index(stake.MaxValidators)

// A Key is one of a validator's secrets.
type Key struct {
	Vote    bls.PublicKey
	Signer  chain.Signer
	Network ed25519.PrivateKey
	Purpose epoch.Purpose
}

// Epochs are the epochs, up to three, whose validators a node talks to at one moment.
//
// Validators don't all hear of a change at once. So whoever is to join is let in as soon as the change is proposed, and
// whoever is to leave is kept until the new table has made a block final by itself. Any two validators that are within
// a few heights of each other then agree that they should talk.
type Epochs struct {
	// Latest is the newest epoch that has a handover. Outgoing is the epoch before it, until Latest's table has made a
	// block final by itself, unless Latest is a restart's. Proposed is the epoch that a proposed change would start. Outgoing and Proposed may be
	// nil.
	Outgoing, Latest, Proposed *epoch.Epoch
}

// all returns the epochs that are not nil, the most authoritative first.
func (e Epochs) all() []*epoch.Epoch {
	return slices.DeleteFunc([]*epoch.Epoch{e.Latest, e.Proposed, e.Outgoing}, func(each *epoch.Epoch) bool { return each == nil })
}

// Identify finds the validator that the keys belong to, going by the newest that any row owns. A network key doesn't show
// that: once a leaked one has been replaced, its thief can put it in a row of its own.
func (e Epochs) Identify(keys []Key) (stake.Index, bool) {
	for _, key := range slices.Backward(keys) {
		for _, each := range e.all() {
			for index := range stake.Index(len(each.Validators)) {
				if each.Owns(index, key.Vote, key.Purpose) {
					return index, true
				}
			}
		}
	}
	return Nobody, false
}

// find returns the secret, among keys, of the network key in a validator's entry in a table, or nil.
func find(keys []Key, entry *epoch.Validator) ed25519.PrivateKey {
	for _, key := range keys {
		if genesis.Key(key.Network[ed25519.SeedSize:]) == entry.NetworkKey {
			return key.Network
		}
	}
	return nil
}

// Shown returns the secret network key with which this validator should identify itself. If it is replacing its keys,
// that is the old key until the handover, and the new key from then on.
func (e Epochs) Shown(self stake.Index, keys []Key) ed25519.PrivateKey {
	for _, entry := range e.entries(self) {
		if key := find(keys, entry); key != nil {
			return key
		}
	}
	return keys[len(keys)-1].Network
}

// Key returns the public key that a validator should show, or zeros if there is no such validator.
func (e Epochs) Key(validator stake.Index) genesis.Key {
	if entries := e.entries(validator); len(entries) > 0 {
		return entries[0].NetworkKey
	}
	return genesis.Key{}
}

// Lacks reports whether the latest or the proposed table names a key for this validator whose secret is not among keys.
func (e Epochs) Lacks(self stake.Index, keys []Key) bool {
	e.Outgoing = nil
	return slices.ContainsFunc(e.entries(self), func(entry *epoch.Validator) bool {
		return find(keys, entry) == nil || !slices.ContainsFunc(keys, func(key Key) bool { return key.Vote == entry.VoteKey })
	})
}

// entries is small enough to be inlined, so that its result needs no garbage: a directory asks for every validator's.
func (e Epochs) entries(validator stake.Index) []*epoch.Validator {
	return e.appendEntries(make([]*epoch.Validator, 0, 3), validator)
}

func (e Epochs) appendEntries(entries []*epoch.Validator, validator stake.Index) []*epoch.Validator {
	for _, each := range [...]*epoch.Epoch{e.Latest, e.Proposed, e.Outgoing} {
		if each != nil && int(validator) < len(each.Validators) {
			entries = append(entries, &each.Validators[validator])
		}
	}
	return entries
}

// SoleKey returns a validator's network key, if it has one, and the same in all the epochs.
func (e Epochs) SoleKey(validator stake.Index) (_ genesis.Key, isSole bool) {
	entries := e.entries(validator)
	if len(entries) == 0 || slices.ContainsFunc(entries, func(entry *epoch.Validator) bool { return entry.NetworkKey != entries[0].NetworkKey }) {
		return genesis.Key{}, false
	}
	return entries[0].NetworkKey, true
}

// HasKey reports whether a network key is a validator's in any of the epochs.
func (e Epochs) HasKey(validator stake.Index, key genesis.Key) bool {
	return slices.ContainsFunc(e.entries(validator), func(entry *epoch.Validator) bool { return entry.NetworkKey == key })
}

// Verify reports whether a message is signed with a network key that is a validator's in any of the epochs.
func (e Epochs) Verify(validator stake.Index, message, signature []byte) bool {
	return slices.ContainsFunc(e.entries(validator), func(entry *epoch.Validator) bool {
		return voi.VerifyWithOptions(entry.NetworkKey[:], message, signature, &voi.Options{Verify: voi.VerifyOptionsZIP_215}) // as in package equation
	})
}

// HasStake reports whether a validator has stake in any of the epochs.
func (e Epochs) HasStake(validator stake.Index) bool {
	return slices.ContainsFunc(e.entries(validator), func(entry *epoch.Validator) bool { return entry.Stake > 0 })
}

// A Roster is the relays, keys and addresses that follow from some Epochs. It never changes: Next returns a new one.
type Roster struct {
	Epochs
	// Relays are the validators that are relays in any of the roster's epochs. Each has a ledger node, and those ledger
	// nodes send each other their batches.
	Relays []stake.Index

	history         *epoch.History
	relays, retired stake.Set
	founders        []epoch.Addresses
	past
}

// past is what the handovers say, up to the latest epoch.
type past struct {
	// before is the number of the epoch before the latest.
	before uint32
	// veterans are the validators that have had stake in any epoch so far.
	veterans stake.Set
	// named are all the network keys that any table has ever had. length is the number of validators in the latest
	// table.
	named  []namedKey
	length stake.Index
}

type namedKey struct {
	key       genesis.Key
	validator stake.Index
}

// New returns the roster of a node that knows of no final block. The genesis has no addresses, so the founders'
// addresses are given separately. They may be nil.
func New(history *epoch.History, founders []epoch.Addresses) *Roster {
	r := &Roster{history: history, founders: founders}
	for _, validator := range history.First().Genesis.Validators {
		r.add(validator.NetworkKey, validator.Stake)
	}
	if old := history.First().Genesis.Predecessor; old != nil {
		for _, seat := range old.Seats {
			if seat.Retired {
				r.veterans.Add(stake.Index(seat.Validator))
			}
		}
	}
	return r.Next(0, 0)
}

// Next returns the roster that follows from the history as it is now. final is the electorate of the node's newest
// final block. proposed is the number of the epoch that a proposed change would start, and is ignored unless it is
// above the latest epoch's. If nothing has changed, Next returns this very roster.
func (r *Roster) Next(final chain.Electorate, proposed uint32) *Roster {
	epochs, passed := Epochs{Latest: r.history.Latest()}, r.past
	if epochs.Latest != r.Latest {
		passed = r.follow(epochs.Latest.Number)
	}
	if final < chain.Alone(epochs.Latest.Number) && epochs.Latest.Restarted != epochs.Latest.Number {
		epochs.Outgoing, _ = r.history.Epoch(passed.before)
	}
	if proposed > epochs.Latest.Number {
		epochs.Proposed, _ = r.history.Epoch(proposed)
	}
	if epochs == r.Epochs {
		return r
	}
	next := &Roster{Epochs: epochs, history: r.history, founders: r.founders, past: passed}
	for veteran := range passed.veterans.All() {
		if !epochs.HasStake(veteran) {
			next.retired.Add(veteran)
		}
	}
	next.addRelays(chain.Alone(epochs.Latest.Number))
	if epochs.Outgoing != nil {
		next.addRelays(chain.Jointly(epochs.Latest.Number))
	}
	if epochs.Proposed != nil {
		next.addRelays(chain.Jointly(proposed))
	}
	return next
}

// follow reads the handovers that the history has gained, up to an epoch. It stops at that epoch, since another
// goroutine may be adding more meanwhile.
func (r *Roster) follow(latest uint32) past {
	p, last := r.past, uint32(0)
	p.veterans, p.named = slices.Clone(p.veterans), slices.Clip(p.named)
	if r.Latest != nil {
		last = r.Latest.Number
	}
	for _, handover := range r.history.Handovers(last, math.MaxInt) {
		if last == latest {
			break
		}
		p.before, last = last, handover.Change.Number
		steps := handover.Change.StepsWithCarried()
		if handover.Change.Restart != nil { // The roster may have followed the changes that it carries, or those that it gives up.
			if restarted, isKnown := r.history.Epoch(last); isKnown {
				p.length = stake.Index(len(restarted.Validators) - countNewcomers(steps))
			}
		}
		for _, amendment := range steps {
			p.amend(amendment.Terms)
		}
	}
	return p
}

func countNewcomers(steps []*epoch.Amendment) (count int) {
	for _, amendment := range steps {
		if terms, setsStakes := amendment.Terms.(*epoch.SetStakes); setsStakes {
			count += len(terms.Newcomers)
		}
	}
	return count
}

func (p *past) amend(terms epoch.Terms) {
	switch terms := terms.(type) {
	case *epoch.RotateKeys:
		p.named = append(p.named, namedKey{terms.NetworkKey, terms.Validator})
	case *epoch.SetStakes:
		for _, newcomer := range terms.Newcomers {
			p.add(newcomer.NetworkKey, newcomer.Stake)
		}
		for _, set := range terms.Stakes {
			if set.Amount > 0 {
				p.veterans.Add(set.Validator)
			}
		}
	case *epoch.Convict, *epoch.ReplaceOperatorKey, *epoch.SetBuilds, *epoch.SetOperators, *epoch.SetRelays, *epoch.Upgrade:
	}
}

func (p *past) add(key genesis.Key, amount uint64) {
	if amount > 0 {
		p.veterans.Add(p.length)
	}
	p.named, p.length = append(p.named, namedKey{key, p.length}), p.length+1
}

func (r *Roster) addRelays(electorate chain.Electorate) {
	network, err := r.history.Network(electorate)
	if err != nil {
		return // A handover has just ended the proposal, so there will be another roster at once.
	}
	for _, relay := range network.Relays() {
		if !r.relays.Has(relay) {
			r.relays.Add(relay)
			r.Relays = append(r.Relays, relay)
		}
	}
}

// IsRelay reports whether a validator is among Relays.
func (r *Roster) IsRelay(validator stake.Index) bool { return r.relays.Has(validator) }

// Admits reports whether a validator may connect. A validator that has yet to be given stake may, so that it can be
// running by the time that it gets some. A validator that has lost its stake may not, since taking its stake is how
// operators shut a validator out.
func (r *Roster) Admits(validator stake.Index) bool {
	return len(r.entries(validator)) > 0 && !r.HasRetired(validator)
}

// HasRetired reports whether a validator has had stake, and has none now.
func (r *Roster) HasRetired(validator stake.Index) bool {
	return r.retired.Has(validator)
}

// Retired lists the validators that have had stake, and have none now.
func (r *Roster) Retired() []stake.Index { return slices.Collect(r.retired.All()) }

// Addresses returns where a validator may be found, the likeliest first. What the chain says overrides the founders'
// list. As in that list, the API's address is a URL.
func (r *Roster) Addresses(validator stake.Index) []epoch.Addresses {
	return r.appendAddresses(nil, validator)
}

func (r *Roster) appendAddresses(all []epoch.Addresses, validator stake.Index) []epoch.Addresses {
	founded, entries := r.founded(validator), r.entries(validator)
	for i, entry := range entries {
		if i > 0 && entry.Identity == entries[0].Identity {
			continue
		}
		given := entry.Addresses
		if given.API != "" {
			given.API = "https://" + strings.TrimPrefix(given.API, "https://")
		}
		given = epoch.Addresses{
			Peer: cmp.Or(given.Peer, founded.Peer), API: cmp.Or(given.API, founded.API), Region: cmp.Or(given.Region, founded.Region),
			Ledger: cmp.Or(ledgerAddress(given), ledgerAddress(founded)),
		}
		if !slices.Contains(all, given) {
			all = append(all, given)
		}
	}
	return all
}

// LedgerPortOffset puts a ledger node's usual port after the validator's three: for peers, desks and administration.
const LedgerPortOffset = 3

// PortsAbove returns the address that is so many ports above another, on the same host.
func PortsAbove(address string, ports int) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return address // It is malformed, and whoever uses it reports that.
	}
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+ports))
}

// ledgerAddress returns the address of a validator's ledger node: the one given, or else LedgerPortOffset ports above
// its peer address. So a leaf that grows into a relay need not publish a new address.
func ledgerAddress(given epoch.Addresses) string {
	if given.Ledger != "" || given.Peer == "" {
		return given.Ledger
	}
	return PortsAbove(given.Peer, LedgerPortOffset)
}

// Len returns the number of validators in the roster's longest table.
func (r *Roster) Len() int { return len(cmp.Or(r.Proposed, r.Latest).Validators) }

// Region returns a validator's region, which is empty if nobody has said.
func (r *Roster) Region(validator stake.Index) string {
	if entries := r.entries(validator); len(entries) > 0 {
		return cmp.Or(entries[0].Addresses.Region, r.founded(validator).Region)
	}
	return ""
}

// founded returns a validator's addresses in the founders' list, if it is there.
func (r *Roster) founded(validator stake.Index) (founded epoch.Addresses) {
	if int(validator) < len(r.founders) {
		return r.founders[validator]
	}
	return founded
}

// Near returns the validators of one's own region.
func (r *Roster) Near(self stake.Index) (near stake.Set) {
	own := r.Region(self)
	for other := range stake.Index(r.Len()) {
		if own != "" && r.Region(other) == own {
			near.Add(other)
		}
	}
	return near
}

// Electorate returns the network of the electorate that votes now. named is the electorate that consensus last named.
// If that is unknown, or older than the latest handover, the history's current electorate is used instead.
func (r *Roster) Electorate(named chain.Electorate) *chain.Network {
	if network, err := r.history.First().For(named); err == nil && named >= chain.Jointly(max(r.Latest.Number, 1)) {
		return network
	}
	return r.history.Current()
}

// Directory returns the roster as a validator's transport needs it.
func (r *Roster) Directory(self stake.Index, keys []Key) peer.Directory {
	return r.directory(self, r.Shown(self, keys), false, func(at epoch.Addresses) string { return at.Peer })
}

// LedgerDirectory is the same for a ledger node. It allows links to retired validators only if withRetired is set.
func (r *Roster) LedgerDirectory(self stake.Index, key ed25519.PrivateKey, withRetired bool) peer.Directory {
	return r.directory(self, key, withRetired, func(at epoch.Addresses) string { return at.Ledger })
}

func (r *Roster) directory(self stake.Index, key ed25519.PrivateKey, withRetired bool, choose func(epoch.Addresses) string) peer.Directory {
	d := peer.Directory{Self: self, Key: key, Peers: make([]peer.Peer, r.Len()), Former: map[genesis.Key]stake.Index{}}
	// Nearly every validator has one key and one address, so those are cut from two lists.
	firstKeys, firstAddresses, known := make([]genesis.Key, r.Len()), make([]string, r.Len()), make([]epoch.Addresses, 0, 3)
	for index := range d.Peers {
		validator, listed := stake.Index(index), &d.Peers[index]
		listed.Keys, listed.Addresses = firstKeys[index:index:index+1], firstAddresses[index:index:index+1]
		for _, entry := range r.entries(validator) {
			if (withRetired || !r.HasRetired(validator)) && !slices.Contains(listed.Keys, entry.NetworkKey) {
				listed.Keys = append(listed.Keys, entry.NetworkKey)
			}
		}
		for _, addresses := range r.appendAddresses(known, validator) {
			if address := choose(addresses); address != "" {
				listed.Addresses = append(listed.Addresses, address)
			}
		}
		listed.Relay = r.IsRelay(validator)
	}
	for _, named := range r.named {
		if !slices.Contains(d.Peers[named.validator].Keys, named.key) {
			d.Former[named.key] = named.validator
		}
	}
	return d
}
