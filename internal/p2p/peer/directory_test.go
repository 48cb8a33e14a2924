package peer_test

import (
	"crypto/ed25519"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer/peertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func newKey() (genesis.Key, ed25519.PrivateKey) {
	public, secret, _ := ed25519.GenerateKey(nil)
	return genesis.Key(public), secret
}

// update gives a validator its first directory with a change.
func (r *recorded) update(validator stake.Index, change func(*peer.Directory)) {
	directory := r.Configs[validator].Directory
	directory.Peers = slices.Clone(directory.Peers)
	change(&directory)
	r.Transports[validator].Update(directory)
}

// insist sends until a message arrives, since one may be lost with a connection.
func insist(t *testing.T, from *peer.Transport, to stake.Index, inbox chan delivery) delivery {
	t.Helper()
	for deadline := time.After(patience); ; {
		from.Send(to, peer.Consensus, nil)
		select {
		case got := <-inbox:
			return got
		case <-time.After(50 * time.Millisecond):
		case <-deadline:
			t.Fatal("nothing arrived")
		}
	}
}

func TestAReplacedKeyLosesItsLinkAndTheNewOneGetsIt(t *testing.T) {
	r := record(t, 2)
	r.exchange(t, 1, 0, "with the old key")
	public, secret := newKey()
	r.update(0, func(d *peer.Directory) { d.Peers[1].Keys = []genesis.Key{public} })
	for next(t, r.events[0]).up {
	}
	r.Transports[1].Send(0, peer.Batch, []byte("from a thief"))
	nothing(t, r.inboxes[0])
	r.update(1, func(d *peer.Directory) { d.Key = secret })
	insist(t, r.Transports[1], 0, r.inboxes[0])
}

func TestAValidatorWithANewKeyReconnectsWithoutLosingAMessage(t *testing.T) {
	r := record(t, 2)
	r.exchange(t, 1, 0, "with the old key")
	public, secret := newKey()
	r.update(0, func(d *peer.Directory) { d.Peers[1].Keys = append([]genesis.Key{public}, d.Peers[1].Keys...) })
	r.update(1, func(d *peer.Directory) { d.Key = secret })
	r.exchange(t, 1, 0, "with the new key")
	r.update(0, func(d *peer.Directory) { d.Peers[1].Keys = []genesis.Key{public} })
	r.exchange(t, 0, 1, "and the old one is not missed")
}

func TestANewcomerIsHeardOnceItIsListedAndIsFoundAtItsSecondAddress(t *testing.T) {
	r := record(t, 3)
	r.update(0, func(d *peer.Directory) { d.Peers = d.Peers[:2] })
	r.Transports[2].Send(0, peer.Batch, []byte("too early"))
	nothing(t, r.inboxes[0])
	r.update(2, func(d *peer.Directory) { d.Peers[0].Addresses = nil })
	r.update(0, func(d *peer.Directory) { d.Peers[2].Addresses = []string{"127.0.0.1:1", d.Peers[2].Addresses[0]} })
	insist(t, r.Transports[0], 2, r.inboxes[2])
	insist(t, r.Transports[2], 0, r.inboxes[0])
}

type echo chan string

func (echo) Introduce(question []byte) []byte     { return append([]byte("re: "), question...) }
func (e echo) Introduced(_ string, answer []byte) { e <- string(answer) }

func TestOnlyKeysThatTheChainHasNamedGetAnIntroduction(t *testing.T) {
	answers := make(echo, 3)
	network := peertest.Start(t, 3, func(_ stake.Index, transport *peer.Transport) { transport.HandleIntroductions(answers) })
	former, formerSecret := newKey()
	_, stranger := newKey()
	config := network.Configs[0]
	config.Former = map[genesis.Key]stake.Index{former: 2}
	network.Transports[0].Update(config.Directory)
	ask := func(key ed25519.PrivateKey) {
		network.Transports[1].Ask(config.Peers[0].Addresses[0], key, []byte("who"))
	}
	ask(stranger)
	nothing(t, answers)
	for _, key := range []ed25519.PrivateKey{network.Configs[1].Key, formerSecret} {
		ask(key)
		if answer := next(t, answers); answer != "re: who" {
			t.Errorf("got %q", answer)
		}
	}
}

func TestACallerWithAnUnknownKeyLeavesItsPortWithASleeper(t *testing.T) {
	r := record(t, 2)
	r.update(1, func(d *peer.Directory) {
		d.Former, d.Peers[0].Keys = map[genesis.Key]stake.Index{d.Peers[0].Keys[0]: 0}, nil
	})
	r.update(0, func(d *peer.Directory) { d.Peers[1].Keys = nil })
	r.Transports[1].Keep([]stake.Index{0})
	for next(t, r.events[1]).up {
	}
	_, port, _ := net.SplitHostPort(r.Configs[1].Peers[1].Addresses[0])
	for deadline := time.Now().Add(patience); !strings.HasSuffix(r.Transports[0].Caller(), ":"+port); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it left nothing")
		}
	}
}
