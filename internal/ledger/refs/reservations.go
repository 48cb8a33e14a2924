package refs

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
)

// An instruction may take days to collect its signatures, and all of them cover its Checked. Meanwhile its ref's bar may
// rise. A reservation records the bar while the ref is known to be unused since then, and dies when the ref is used. So
// the old bar stays true for as long as the reservation lives.

const (
	// MaxReservations bounds the reservations that one member has made and that have yet to lapse.
	MaxReservations = 4096
	// LongestReservation is how long a reservation lasts at most.
	LongestReservation = 32 * 24 * time.Hour
)

// A reservation never changes. A dead one still counts against its reserver until it lapses, or the quota would show
// whether another member has used a ref.
type reservation struct {
	number           uint64
	reserver, sender uint64
	key              instruction.RefKey
	bar              uint64
	until            int64
}

type reservations struct {
	// made counts all that were ever made, and so numbers the next.
	made uint64
	// all is in order of lapsing. live is in order of key, and then of bar.
	all  btree.Tree[[2]uint64, *reservation]
	live btree.Tree[[4]uint64, *reservation]
}

func (r *reservation) inAll() [2]uint64 { return [2]uint64{uint64(r.until), r.number} }

func (r *reservation) inLive() [4]uint64 {
	return [4]uint64{binary.BigEndian.Uint64(r.key[:]), binary.BigEndian.Uint64(r.key[8:]), r.bar, r.number}
}

func (r *reservations) fork() reservations { return reservations{r.made, r.all.Fork(), r.live.Fork()} }

func (r *reservations) isLive(one *reservation) bool { return r.live.Get(one.inLive()) != nil }

// best returns the live reservation of a key that has the least bar, or nil.
func (r *reservations) best(key instruction.RefKey) *reservation {
	if first, found := r.live.Seek((&reservation{key: key}).inLive()); found && r.live.Get(first).key == key {
		return r.live.Get(first)
	}
	return nil
}

func (r *reservations) leastBar(key instruction.RefKey) uint64 {
	if best := r.best(key); best != nil {
		return best.bar
	}
	return math.MaxUint64
}

func (r *reservations) kill(key instruction.RefKey) (killed int) {
	for next := r.best(key); next != nil; next = r.best(key) {
		r.live.Remove(next.inLive())
		killed++
	}
	return killed
}

// Reserve keeps a ref's bar from rising until a time, in Unix milliseconds. open says that the ref is that of an open
// instruction. Reserve reports false, and does nothing, if the reserver has too many reservations.
func (m *Memory) Reserve(reserver uint64, target Name, until int64, open bool) bool {
	if m.find(reserver).reserving >= MaxReservations {
		return false
	}
	until = min(until, m.block.Time+LongestReservation.Milliseconds())
	m.addReservation(&reservation{m.reservations.made, reserver, target.Sender, target.Key, m.Bar(target), until}, !open && !m.Has(target))
	m.reservations.made++
	return true
}

func (m *Memory) addReservation(r *reservation, live bool) {
	m.reservations.all.Put(r.inAll(), r)
	m.own(r.reserver).reserving++
	if live {
		m.reservations.live.Put(r.inLive(), r)
		m.own(r.sender).reserved++
	}
}

func (m *Memory) lapseReservations() {
	for {
		_, r, found := m.reservations.all.First()
		if !found || r.until >= m.block.Time {
			return
		}
		m.reservations.all.Remove(r.inAll())
		m.own(r.reserver).reserving--
		if m.reservations.isLive(r) {
			m.reservations.live.Remove(r.inLive())
			m.own(r.sender).reserved--
		}
	}
}
