// Package entitlement says which relays a leaf may take for uplinks.
//
// A relay checks its leaves' votes, sends them on, and tells them of every certificate. If a leaf could go to any
// relay, a faulty one would go to all, and the honest relays would send each of its votes to the collectors 200
// times in place of 4. So a leaf is entitled to only a few relays, 16 on average.
//
// Nobody else may know which, or an attacker could see to it that all of a large leaf's are faulty or down. So a leaf
// and a relay work it out from the secret that their two network keys share, by Diffie-Hellman. That needs no
// message and no proof, and a relay learns nothing of the leaf's other relays.
package entitlement

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Draw is a random number that two validators share, and that no other can work out.
type Draw uint64

// Draws works out one validator's draws, and remembers them, since each takes about 60 µs. The zero value is ready,
// and is safe for concurrent use.
type Draws struct {
	mutex sync.Mutex
	known map[[2]genesis.Key]Draw
}

// Between returns the draw of two network keys. It is the same whichever of the two is the secret one.
func (d *Draws) Between(own ed25519.PrivateKey, other genesis.Key) Draw {
	pair := [2]genesis.Key{genesis.Key(own[ed25519.SeedSize:]), other}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	draw, known := d.known[pair]
	if !known {
		if d.known == nil {
			d.known = map[[2]genesis.Key]Draw{}
		}
		draw = agree(own, other)
		d.known[pair] = draw
	}
	return draw
}

// agree works out the draw of two keys by Diffie-Hellman. A key of small order, which has the same secret with
// everyone, gets the highest draw, which entitles it to the fewest relays.
func agree(own ed25519.PrivateKey, other genesis.Key) Draw {
	public, _ := x25519.EdPublicKeyToX25519(other[:]) // What is not a point fails below.
	secret, err := x25519.X25519(x25519.EdPrivateKeyToX25519(voi.PrivateKey(own)), public)
	if err != nil {
		return ^Draw(0)
	}
	hash := sha256.Sum256(append([]byte("tidewater/uplink"), secret...))
	return Draw(binary.BigEndian.Uint64(hash[:]))
}

// Terms are the facts of a stake table that turn a draw into an entitlement.
type Terms struct {
	// Duties has each relay's duty, which is its weight in being drawn. Relays is the number of relays.
	Duties *stake.Table
	Relays int
	// Each is how many relays a leaf is entitled to, on average.
	Each int
}

// SpareUplinks is how many more uplinks than usual a leaf may take when it is stuck.
const SpareUplinks = 4

// TermsFor returns a leaf's terms. It gets twice as many relays as it ever has uplinks, since half of them may be faulty or down.
func TermsFor(network *chain.Network, leaf stake.Index) Terms {
	return Terms{Duties: network.Duties(), Relays: len(network.Relays()), Each: 2 * (network.UplinksOf(leaf) + SpareUplinks)}
}

// openFrom is the duty from which a relay is open to every leaf. A lesser one is open to a share of them in proportion to its duty.
func (t Terms) openFrom() uint64 {
	if t.Relays <= t.Each {
		return 0
	}
	return t.Duties.Total() / uint64(t.Each)
}

// Entitle reports whether a leaf is entitled to a relay. It asks for their draw only if that matters.
func (t Terms) Entitle(relay stake.Index, draw func() Draw) bool {
	duty := t.Duties.Of(relay)
	if duty >= t.openFrom() {
		return true
	}
	point, _ := bits.Mul64(uint64(draw()), t.openFrom())
	return point < duty
}

// Choose picks one of the relays that a leaf is entitled to, if there is any. Over all leaves, each relay is picked
// in proportion to its duty. A relay that is not open to all leaves is already open to a share of them in proportion
// to its duty, so all such relays get the same weight here.
func (t Terms) Choose(seed stake.Seed, relays []stake.Index, isEntitled func(relay stake.Index) bool) (chosen stake.Index, found bool) {
	if len(relays) > 0 && t.openFrom() == 0 {
		return t.Duties.Draw(seed, relays), true
	}
	const resolution = 1 << 10
	least := float64(t.openFrom())
	places, weights := make([]stake.Index, len(relays)), make([]uint64, len(relays))
	for place, relay := range relays {
		places[place], weights[place] = stake.Index(place), uint64(resolution*max(1, float64(t.Duties.Of(relay))/least))
	}
	table, err := stake.NewTable(weights)
	if err != nil {
		return 0, false // There are no relays.
	}
	order := table.Order(seed, places)
	if first := slices.IndexFunc(order, func(place stake.Index) bool { return isEntitled(relays[place]) }); first >= 0 {
		return relays[order[first]], true
	}
	return 0, false
}
