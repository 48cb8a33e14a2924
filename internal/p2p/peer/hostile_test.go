package peer_test

import (
	"bufio"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/gate/gatetest"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// victim is the address of validator 0.
func (r *recorded) victim() string { return r.Configs[0].Peers[0].Addresses[0] }

// posing returns the configuration of a caller that shows validator 1's key, and signs with a secret.
func (r *recorded) posing(secret ed25519.PrivateKey, uris int) *tls.Config {
	shown := r.Configs[1].Key.Public().(ed25519.PublicKey)
	return gatetest.Config(fmt.Sprintf("tidewater/1/%x", r.Configs[0].ChainID), gatetest.Certificate(shown, secret, uris))
}

func TestAPeerThatAsksForNewTLSKeysAndReadsNothingHoldsUpNoSender(t *testing.T) {
	r := record(t, 3)
	r.Stop(1)
	go func() {
		for t.Context().Err() == nil {
			select {
			case <-r.inboxes[0]:
			case <-t.Context().Done():
			}
		}
	}()
	attacker := gatetest.Forge(t, r.victim(), r.posing(r.Configs[1].Key, 0))
	next(t, r.events[0])
	attacker.Jam([]byte{byte(peer.Consensus), 0, 0, 0})
	sent := make(chan bool, 1)
	go func() { sent <- r.Transports[0].Send(1, peer.Consensus, []byte("a vote")) }()
	next(t, sent)
	if next(t, r.events[0]).up {
		t.Error("the attacker still has its link")
	}
	r.exchange(t, 0, 2, "the others are heard")
}

func TestTheCallsOfABannedPeerAreForgotten(t *testing.T) {
	testkit.Slow(t)
	const calls, most = 1000, 2
	r := record(t, 2)
	r.Transports[0].AllowAnyNumberOfCalls(1)
	config, before := r.posing(r.Configs[1].Key, 0), gatetest.Memory()
	for range calls {
		r.Transports[0].Ban(1, "test")
		socket := must.Get(tls.Dial("tcp", r.victim(), config))
		_, _ = socket.Write([]byte{9, 0, 0, 0}) // If the ban has just ended, this frame brings another.
		gatetest.AwaitHangUp(socket, patience)
		socket.Close()
	}
	if kept := gatetest.Held(before); kept > most {
		t.Errorf("%d calls have ended, and %d MiB are kept for them", calls, kept)
	}
}

// An unfinished socket keeps back the end of the caller's second write, which has the signature that would prove its key.
type unfinished struct {
	net.Conn
	writes int
}

func (u *unfinished) Write(data []byte) (int, error) {
	if u.writes++; u.writes == 1 || len(data) < 100 {
		return u.Conn.Write(data)
	}
	_, err := u.Conn.Write(data[:len(data)-100])
	return len(data), err
}

// The stranger shows a validator's public key, which anyone knows. The smaller certificate fits in a handshake.
func TestAStrangersHandshakesTakeLittleMemory(t *testing.T) {
	const calls, most = 64, 4
	_, secret, _ := ed25519.GenerateKey(nil)
	for _, uris := range []int{1500, 130_000} {
		r := record(t, 2)
		config, before := r.posing(secret, uris), gatetest.Memory()
		for range calls {
			_ = tls.Client(&unfinished{Conn: gatetest.Dial(t, r.victim())}, config).Handshake() // It may be turned away.
		}
		if held := gatetest.Held(before); held > most {
			t.Fatalf("%d unfinished handshakes with %d URIs each hold %d MiB", calls, uris, held)
		}
	}
}

func TestAFloodOfCallsFromOneAddressEvictsNoOthersHandshake(t *testing.T) {
	r := record(t, 2)
	slow, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", r.victim())
	if err != nil {
		t.Skip("this system has only one loopback address")
	}
	defer slow.Close()
	first := gatetest.Dial(t, r.victim())
	for range 600 {
		gatetest.Dial(t, r.victim())
	}
	gatetest.AwaitHangUp(first, patience)
	must.Succeed(t, tls.Client(slow, r.posing(r.Configs[1].Key, 0)).Handshake())
	next(t, r.events[0])
}

func TestAPeerThatCallsAndHangsUpMakesFewLinks(t *testing.T) {
	r := record(t, 2)
	config, began := r.posing(r.Configs[1].Key, 0), time.Now()
	for range 300 {
		must.Get(tls.Dial("tcp", r.victim(), config)).Close()
	}
	r.Stop(0)
	if events, allowed := len(r.events[0]), 2*(17+int(4*time.Since(began).Seconds())); events > allowed {
		t.Errorf("the watchers were called %d times, and the rate allows %d", events, allowed)
	}
}

// A slowProxy passes one call on to an address, but holds the answer back until release is closed.
func slowProxy(t *testing.T, to string, answered chan<- struct{}, release <-chan struct{}) string {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	callee := gatetest.Dial(t, to)
	go func() {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		defer caller.Close()
		go io.Copy(callee, caller)
		answer := bufio.NewReader(callee)
		_, _ = answer.Peek(1)
		close(answered)
		<-release
		_, _ = io.Copy(caller, answer)
	}()
	return listener.Addr().String()
}

// The flood comes from the validator's own address, while the answer to its hello is on the way.
func TestNoFloodOfCallsEvictsAValidatorsHandshake(t *testing.T) {
	r, answered, release := record(t, 2), make(chan struct{}), make(chan struct{})
	directory := r.Configs[1].Directory
	directory.Peers = slices.Clone(directory.Peers)
	directory.Peers[0].Addresses = []string{slowProxy(t, r.victim(), answered, release)}
	r.Transports[1].Update(directory)
	r.Transports[1].Send(0, peer.Consensus, []byte("vote"))
	<-answered
	first := gatetest.Dial(t, r.victim())
	for range 600 {
		gatetest.Dial(t, r.victim())
	}
	gatetest.AwaitHangUp(first, patience)
	close(release)
	next(t, r.inboxes[0])
}

// A slow machine can only make this take longer, which passes.
func TestStrangersHandshakesAreRationed(t *testing.T) {
	r := record(t, 2)
	config, began := gatetest.Config(r.posing(r.Configs[1].Key, 0).NextProtos[0]), time.Now()
	var callers sync.WaitGroup
	for range 500 {
		socket := gatetest.Dial(t, r.victim())
		callers.Go(func() { _ = tls.Client(socket, config).Handshake() })
	}
	if callers.Wait(); time.Since(began) < 900*time.Millisecond {
		t.Errorf("500 were answered in %v", time.Since(began))
	}
}

func TestABannedPeerThatShowsItsPassGetsNoHandshake(t *testing.T) {
	testkit.Slow(t)
	r := record(t, 2)
	config := r.posing(r.Configs[1].Key, 0)
	config.NextProtos = append(config.NextProtos, peer.NewPass(r.Configs[1].Key, config.NextProtos[0], 0))
	must.Get(tls.Dial("tcp", r.victim(), config)).Close()
	endsAt := time.Now().Add(health.BanTime)
	r.Transports[0].Ban(1, "test")
	if socket, err := tls.Dial("tcp", r.victim(), config); err == nil { // The call waits for the ban to end.
		socket.Close()
		if left := time.Until(endsAt); left > 0 {
			t.Errorf("it completed the handshake with %v of its ban left", left)
		}
	}
}

// A caller that shows no pass can't be made to wait, so it is refused.
func TestGuestsHandshakesAreRationedWithOrWithoutAPass(t *testing.T) {
	for _, hasPass := range []bool{true, false} {
		const guests = 20
		r := record(t, 2+guests)
		r.update(0, func(d *peer.Directory) { d.IsGuest = func(caller stake.Index) bool { return caller >= 2 } })
		began, links := time.Now(), 0
		for _, guest := range r.Configs[2:] {
			config := gatetest.Config(fmt.Sprintf("tidewater/1/%x", guest.ChainID), gatetest.Certificate(guest.Key.Public().(ed25519.PublicKey), guest.Key, 0))
			if hasPass {
				config.NextProtos = append(config.NextProtos, peer.NewPass(guest.Key, config.NextProtos[0], 0))
			}
			socket := must.Get(tls.Dial("tcp", r.victim(), config))
			defer socket.Close()
			must.Get(socket.Write([]byte{255, 0, 0, 0})) // A link answers a goodbye with its own.
			if _, err := socket.Read(make([]byte, 1)); err == nil {
				links++
			}
		}
		ration := peer.NewGuestRation()
		if most := ration.Burst() + int(float64(ration.Limit())*time.Since(began).Seconds()); links > most || links < ration.Burst() || hasPass && links < guests {
			t.Errorf("with a pass: %v. %d guests had links, and the ration was %d", hasPass, links, most)
		}
		r.exchange(t, 1, 0, "the others don't wait")
	}
}

// Without a pass, a call that counted as a guest's would be refused once the ration is used up.
func TestOnlyGuestsCallsForALinkUseTheirRation(t *testing.T) {
	const callers = 40
	for _, purpose := range []string{"", "/introduction"} {
		r := record(t, 1+callers)
		r.update(0, func(d *peer.Directory) { d.IsGuest = func(stake.Index) bool { return purpose != "" } })
		for index, caller := range r.Configs[1:] {
			config := gatetest.Config(fmt.Sprintf("tidewater/1/%x%s", caller.ChainID, purpose), gatetest.Certificate(caller.Key.Public().(ed25519.PublicKey), caller.Key, 0))
			socket := must.Get(tls.Dial("tcp", r.victim(), config))
			defer socket.Close()
			_ = socket.CloseWrite()
			if _, err := socket.Read(make([]byte, 1)); err != nil && strings.Contains(err.Error(), "bad certificate") {
				t.Fatalf("call %d for %q is refused", index, purpose)
			}
		}
	}
}
