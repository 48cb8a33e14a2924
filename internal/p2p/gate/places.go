package gate

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
)

// AddressOf returns the address by which a caller is limited. A whole IPv6 /64 network counts as one address, since
// whoever has one IPv6 address usually has all 2^64 of them.
func AddressOf(socket net.Conn) netip.Prefix {
	remote, _ := netip.ParseAddrPort(socket.RemoteAddr().String()) // Callers with no address count as one.
	address := remote.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64))
	return prefix
}

// Places bound the callers that a node is waiting for, such as those that have yet to finish a handshake.
//
// A newcomer always gets a place. If none is free, the address that has the most loses its oldest. So silent callers
// lock nobody out, not even at their own address, and a flood from one address evicts only itself.
type Places struct {
	mutex sync.Mutex
	free  int
	// given counts the places that have ever been taken.
	given uint64
	// taken has each address's places, oldest first. No list is empty.
	taken map[netip.Prefix]*list.List
}

// A Place is one caller's.
type Place struct {
	places  *Places
	address netip.Prefix
	number  uint64
	evict   func() error
	// element is nil once the place is given up or lost.
	element *list.Element
}

// NewPlaces returns so many free places.
func NewPlaces(count int) *Places {
	return &Places{free: count, taken: map[netip.Prefix]*list.List{}}
}

// Take returns a place. If it is lost, evict is called, which must hang up on the caller, and neither wait nor use the
// places.
func (p *Places) Take(address netip.Prefix, evict func() error) *Place {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.free == 0 {
		loser := p.loser()
		p.remove(loser)
		_ = loser.evict() // It may have hung up already.
	}
	if p.taken[address] == nil {
		p.taken[address] = list.New()
	}
	p.free, p.given = p.free-1, p.given+1
	place := &Place{places: p, address: address, number: p.given, evict: evict}
	place.element = p.taken[address].PushBack(place)
	return place
}

// loser returns the oldest place of the addresses that have the most.
func (p *Places) loser() (loser *Place) {
	most := 0
	for _, own := range p.taken {
		if oldest := own.Front().Value.(*Place); own.Len() > most || own.Len() == most && oldest.number < loser.number {
			loser, most = oldest, own.Len()
		}
	}
	return loser
}

// Leave gives the place up, unless it is lost already.
func (place *Place) Leave() {
	place.places.mutex.Lock()
	defer place.places.mutex.Unlock()
	if place.element != nil {
		place.places.remove(place)
	}
}

func (p *Places) remove(place *Place) {
	own := p.taken[place.address]
	own.Remove(place.element)
	p.free, place.element = p.free+1, nil
	if own.Len() == 0 {
		delete(p.taken, place.address)
	}
}
