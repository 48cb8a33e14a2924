package sim

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// As in package peer, a process knows its peers only from its own directory. It dials the addresses that are listed
// there, and tells who a peer is by looking up the key that the peer shows.

// Update implements engine.Transport.
func (p *process) Update(directory peer.Directory) {
	replaced := !directory.Key.Equal(p.directory.Key)
	earlier := p.directory
	p.directory = directory
	for _, l := range p.used {
		if directory.HasNewKey(l.peer, earlier) {
			p.relent(l, (*peer.Ban).Shorten)
		}
		if l.remote == nil {
			continue
		}
		if known, found := p.recognise(l.key, l.peer); replaced || !found || known != l.peer {
			p.disconnect(l)
		}
	}
}

// recognise returns the validator that the directory lists with a key. It tries the likely validator first, which
// spares it a search of thousands.
func (p *process) recognise(key genesis.Key, likely stake.Index) (stake.Index, bool) {
	hasKey := func(listed peer.Peer) bool { return slices.Contains(listed.Keys, key) }
	if int(likely) < len(p.directory.Peers) && hasKey(p.directory.Peers[likely]) {
		return likely, true
	}
	at := slices.IndexFunc(p.directory.Peers, hasKey)
	return stake.Index(at), at >= 0
}

// locate returns the machine at the address that is to be tried next for a peer, or nil.
func (p *process) locate(l *link) *machine {
	if int(l.peer) >= len(p.directory.Peers) || len(p.directory.Peers[l.peer].Addresses) == 0 {
		return nil
	}
	addresses := p.directory.Peers[l.peer].Addresses
	return p.world.machineAt(addresses[l.failedDials%len(addresses)], l.peer)
}

// machineAt returns the machine that listens at an address, or nil. It goes by the host alone, since a machine's two
// processes have different ports.
func (w *world) machineAt(address string, likely stake.Index) *machine {
	host := address[:strings.IndexByte(address, ':')+1]
	listens := func(m *machine) bool {
		return host != "" && slices.ContainsFunc(m.addresses, func(own string) bool { return strings.HasPrefix(own, host) })
	}
	if int(likely) < len(w.machines) && listens(w.machines[likely]) {
		return w.machines[likely]
	}
	if at := slices.IndexFunc(w.machines, listens); at >= 0 {
		return w.machines[at]
	}
	if int(likely) < len(w.machines) {
		if at := slices.IndexFunc(w.machines[likely].ledgerMachines, listens); at >= 0 {
			return w.machines[likely].ledgerMachines[at]
		}
	}
	return nil
}

// connect joins two processes, if each finds the other's key in its directory and remote is the validator that p
// wants.
func (p *process) connect(remote *process, wanted stake.Index) {
	theirs, knowsThem := p.recognise(publicOf(remote.directory.Key), wanted)
	ours, knowsUs := remote.recognise(publicOf(p.directory.Key), p.index)
	owner, replaced := p.directory.Former[publicOf(remote.directory.Key)]
	if (knowsThem && theirs == wanted || replaced && owner == wanted) && !knowsUs && p.accepts(remote, wanted) && p.world.reaches(remote.machine, p.machine) {
		remote.caller = p.addresses[0]
	}
	if !knowsThem || !knowsUs || theirs != wanted || !p.accepts(remote, theirs) || !remote.accepts(p, ours) {
		return
	}
	p.attach(p.link(theirs), remote, remote.link(ours))
	remote.attach(remote.link(ours), p, p.link(theirs))
}

// Caller implements engine.Transport.
func (p *process) Caller() string { return p.caller }

// Ask implements engine.Transport.
func (p *process) Ask(address string, key ed25519.PrivateKey, question []byte) {
	w, m := p.world, p.world.machineAt(address, 0)
	if m == nil {
		return
	}
	p.after((handshakeTrips+2)*w.trip(p.machine, m), func() {
		remote := m.process
		if remote == nil || remote == p || remote.paused || !w.reaches(p.machine, m) || !w.reaches(m, p.machine) {
			return
		}
		p.computer.exchange(m.computer, 2*handshakePackets) // The question, the answer and the goodbyes take as many again.
		p.shakeHands(nothing)
		remote.shakeHands(nothing)
		_, current := remote.recognise(publicOf(key), p.index)
		if _, former := remote.directory.Former[publicOf(key)]; current || former {
			answer := remote.engine.Introduce(question)
			p.post(false, func(time.Time) { p.engine.Introduced(address, answer) })
		}
	})
}
