package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"net"
	"slices"
	"strconv"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Peer is what a validator must know about another to talk to it.
type Peer struct {
	// Keys are the network keys that the peer may show: two while it is replacing its key, and usually none once it has
	// retired.
	Keys []genesis.Key
	// Addresses are tried in turn. A peer has two while it is moving to a new address.
	Addresses []string
	// Relay allows the peer a far higher rate than a leaf's.
	Relay bool
}

// A Directory says who is who. It changes with the stake table, and nothing in it may be modified.
type Directory struct {
	// Self is this validator, and Key is the network key that it shows.
	Self stake.Index
	Key  ed25519.PrivateKey
	// Peers lists every validator, this one included, by index.
	Peers []Peer
	// HasTwin allows a link to Self: to a relay's other ledger node, which shows the same key.
	HasTwin bool
	// Former are keys that validators once had. A caller that shows such a key can get an introduction, but no link.
	Former map[genesis.Key]stake.Index
	// IsGuest, if not nil, reports whether a validator has no right to a link here: see NewGuestRation. Any goroutine may call it.
	IsGuest func(stake.Index) bool
}

// directory is a Directory that is ready for handshakes.
type directory struct {
	Directory
	certificate tls.Certificate
	indexes     map[genesis.Key]stake.Index
}

func (c *Config) newDirectory(given Directory) *directory {
	d := &directory{Directory: given, indexes: make(map[genesis.Key]stake.Index, len(given.Peers))}
	var port string
	if own := d.peer(given.Self).Addresses; len(own) > 0 {
		_, port, _ = net.SplitHostPort(own[0]) // Without a port, the certificate doesn't say where we listen.
	}
	d.certificate = c.certify(given.Key, port)
	for index, peer := range given.Peers {
		for _, key := range peer.Keys {
			d.indexes[key] = stake.Index(index)
		}
	}
	return d
}

// certify wraps a key in a self-signed certificate, which TLS requires. The handshake proves possession of the key, so
// no issuer, name or date matters. We use five fields for other things. The serial number is the newest protocol version
// that the validator supports, the name is the port at which it listens, the units are nodsMark and asksMark, the organisation is its build, and the subject's own serial
// number is ForksResolvedTo.
func (c *Config) certify(key ed25519.PrivateKey, port string) tls.Certificate {
	subject := pkix.Name{CommonName: port, OrganizationalUnit: []string{nodsMark, asksMark}, SerialNumber: strconv.FormatUint(c.ForksResolvedTo, 10)}
	if c.build != "" {
		subject.Organization = []string{c.build}
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(int64(max(c.Version, 1))), Subject: subject}
	certificate, _ := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key) // Can't fail for Ed25519.
	return tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key}
}

// peer returns the zero Peer for a validator that doesn't exist.
func (d *directory) peer(index stake.Index) Peer {
	if uint(index) >= uint(len(d.Peers)) {
		return Peer{}
	}
	return d.Peers[index]
}

func (d *directory) isSelf(index stake.Index) bool { return index == d.Self && !d.HasTwin }

func (d *directory) allows(index stake.Index, key genesis.Key) bool {
	return slices.Contains(d.peer(index).Keys, key)
}

// Update replaces the directory. A connection is closed if the peer showed a key that is no longer its own.
// If this validator's key is new, every connection is made afresh, and nothing that is queued is lost.
func (t *Transport) Update(given Directory) {
	earlier := t.directory.Swap(t.config.newDirectory(given))
	for _, l := range t.allLinks() {
		if given.HasNewKey(l.peer, earlier.Directory) {
			l.relent((*Ban).Shorten)
		}
		l.review()
	}
}

// Key returns the key that this validator shows now.
func (t *Transport) Key() ed25519.PrivateKey { return t.directory.Load().Key }

// Version returns the newest protocol version that a validator said it supports when it last connected, or 0.
func (t *Transport) Version(validator stake.Index) uint32 {
	if validator == t.directory.Load().Self {
		return t.config.Version
	}
	t.linking.RLock()
	defer t.linking.RUnlock()
	if l := t.links[validator]; l != nil {
		return l.version.Load()
	}
	return 0
}

// review brings a link into line with the present directory. It closes a connection on which the peer showed a key that
// is no longer its own, and retires a connection on which we showed an old key.
func (l *link) review() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reviewLocked()
	l.stir()
}

func (l *link) reviewLocked() {
	known := l.transport.directory.Load()
	l.setRate(known.peer(l.peer).Relay)
	for _, c := range l.connections {
		switch {
		case c == nil:
		case !known.allows(l.peer, c.stream.theirs):
			c.close()
		case !known.Key.Equal(c.stream.ours):
			l.retireLocked(c)
		}
	}
}

// ShowBuild gives peers a text to show their operators. It must come before Run.
func (t *Transport) ShowBuild(build string) {
	t.config.build = build
	t.Update(t.directory.Load().Directory)
}

// Build returns the text that a validator showed when it last connected, or "".
func (t *Transport) Build(validator stake.Index) string {
	if validator == t.directory.Load().Self {
		return t.config.build
	}
	t.linking.RLock()
	defer t.linking.RUnlock()
	if l := t.links[validator]; l != nil && l.build.Load() != nil {
		return *l.build.Load()
	}
	return ""
}
