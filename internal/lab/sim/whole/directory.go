package whole

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// As in package peer, a process knows its peers only by what its own directory says: it dials
// their addresses, and takes whoever shows a key for the validator that it has that key for.

// Update implements engine.Transport.
func (p *process) Update(directory peer.Directory) {
	replaced := !directory.Key.Equal(p.directory.Key)
	p.directory = directory
	for index := range p.links {
		l := &p.links[index]
		if known, found := p.recognise(l.key); l.remote != nil && (replaced || !found || known != stake.Index(index)) {
			p.disconnect(l.remote)
		}
	}
}

func (p *process) disconnect(remote *process) {
	p.hangUp(remote)
	remote.hangUp(p)
}

func (p *process) recognise(key genesis.Key) (stake.Index, bool) {
	at := slices.IndexFunc(p.directory.Peers, func(listed peer.Peer) bool { return slices.Contains(listed.Keys, key) })
	return stake.Index(at), at >= 0
}

// locate returns the machine at the address that is to be tried next for a peer, or nil.
func (p *process) locate(to stake.Index) *machine {
	if int(to) >= len(p.directory.Peers) || len(p.directory.Peers[to].Addresses) == 0 {
		return nil
	}
	addresses := p.directory.Peers[to].Addresses
	return p.world.machineAt(addresses[p.links[to].failedDials%len(addresses)])
}

func (w *world) machineAt(address string) *machine {
	if at := slices.IndexFunc(w.machines, func(m *machine) bool { return slices.Contains(m.addresses, address) }); at >= 0 {
		return w.machines[at]
	}
	return nil
}

// connect makes a link, if each side takes the other for a validator and p finds the one that it wants.
func (p *process) connect(remote *process, wanted stake.Index) {
	theirs, knowsThem := p.recognise(publicOf(remote.directory.Key))
	ours, knowsUs := remote.recognise(publicOf(p.directory.Key))
	owner, replaced := p.directory.Former[publicOf(remote.directory.Key)]
	if (knowsThem && theirs == wanted || replaced && owner == wanted) && !knowsUs && p.accepts(remote, wanted) && p.world.reaches(remote.machine, p.machine) {
		remote.caller = p.addresses[0]
	}
	if !knowsThem || !knowsUs || theirs != wanted || !p.accepts(remote, theirs) || !remote.accepts(p, ours) {
		return
	}
	p.attach(remote, theirs, ours)
	remote.attach(p, ours, theirs)
	p.flush(theirs)
	remote.flush(ours)
}

// Caller implements engine.Transport.
func (p *process) Caller() string { return p.caller }

// Ask implements engine.Transport.
func (p *process) Ask(address string, key ed25519.PrivateKey, question []byte) {
	w, m := p.world, p.world.machineAt(address)
	if m == nil {
		return
	}
	p.after((handshakeTrips+2)*w.trip(p.machine, m), func() {
		remote := m.process
		if remote == nil || remote == p || remote.paused || !w.reaches(p.machine, m) || !w.reaches(m, p.machine) {
			return
		}
		_, current := remote.recognise(publicOf(key))
		if _, former := remote.directory.Former[publicOf(key)]; current || former {
			answer := remote.engine.Introduce(question)
			p.post(false, func(time.Time) { p.engine.Introduced(address, answer) })
		}
	})
}
