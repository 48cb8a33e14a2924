package peer_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer/peertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	patience = 20 * time.Second
	// quiet is how long a test listens for something that must not happen.
	quiet = 300 * time.Millisecond
)

type delivery struct {
	from    stake.Index
	channel peer.Channel
	payload []byte
}

type event struct {
	peer stake.Index
	up   bool
}

type recorded struct {
	*peertest.Network
	inboxes []chan delivery
	events  []chan event
}

func record(t *testing.T, count int) *recorded {
	r := &recorded{}
	for range count {
		r.inboxes = append(r.inboxes, make(chan delivery, 10000))
		r.events = append(r.events, make(chan event, 10000))
	}
	r.Network = peertest.Start(t, count, func(self stake.Index, transport *peer.Transport) {
		for _, channel := range []peer.Channel{peer.Consensus, peer.Batch, peer.CatchUp} {
			transport.Handle(channel, func(from stake.Index, payload []byte) {
				r.inboxes[self] <- delivery{from, channel, payload}
			})
		}
		transport.OnLink(func(peer stake.Index, up bool) { r.events[self] <- event{peer, up} })
	})
	return r
}

func next[T any](t *testing.T, source <-chan T) T {
	t.Helper()
	select {
	case value := <-source:
		return value
	case <-time.After(patience):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

func nothing[T any](t *testing.T, source <-chan T) {
	t.Helper()
	select {
	case value := <-source:
		t.Fatalf("unexpected %v", value)
	case <-time.After(quiet):
	}
}

func (r *recorded) exchange(t *testing.T, from, to stake.Index, text string) {
	t.Helper()
	r.Transports[from].Send(to, peer.Consensus, []byte(text))
	if got := next(t, r.inboxes[to]); got.from != from || string(got.payload) != text {
		t.Fatalf("got %q from %d, want %q from %d", got.payload, got.from, text, from)
	}
}

func TestMessagesOfEverySizeArriveIntactAndAreCounted(t *testing.T) {
	r := record(t, 2)
	sizes := []int{0, 1, 32<<10 - 1, 32 << 10, 32<<10 + 1, 64 << 10, 1 << 20, peer.CatchUp.MaxPayload()}
	for _, size := range sizes {
		payload := make([]byte, size)
		rand.Read(payload)
		r.Transports[0].Send(1, peer.CatchUp, payload)
		if got := next(t, r.inboxes[1]); got.from != 0 || got.channel != peer.CatchUp || !bytes.Equal(got.payload, payload) {
			t.Fatalf("%d bytes arrived as %d on %v from %d", size, len(got.payload), got.channel, got.from)
		}
	}
	sent, received := r.Transports[0].Stats().Channels[peer.CatchUp], r.Transports[1].Stats().Channels[peer.CatchUp]
	if sent.SentMessages != uint64(len(sizes)) || sent.SentBytes != received.ReceivedBytes || sent.SentBytes < 9<<20 {
		t.Fatalf("sent %+v, received %+v", sent, received)
	}
}

func TestAPausedLinkIsReadLaterAndLosesNothing(t *testing.T) {
	r := record(t, 3)
	until := time.Now().Add(quiet)
	r.Transports[0].Pause(1, quiet)
	r.Transports[0].Pause(2, time.Hour)
	r.Transports[2].Send(0, peer.Consensus, []byte("never"))
	r.exchange(t, 1, 0, "later")
	if time.Now().Before(until) {
		t.Error("it was read during the pause")
	}
	r.exchange(t, 0, 2, "the other way is open")
	nothing(t, r.inboxes[0])
}

func TestSendRefusesWhatItCannotCarry(t *testing.T) {
	r := record(t, 2)
	r.Stop(1)
	transport := r.Transports[0]
	if transport.Send(0, peer.Batch, nil) || transport.Send(2, peer.Batch, nil) {
		t.Error("accepted a message for itself or for nobody")
	}
	if transport.Send(1, peer.Consensus, make([]byte, peer.Consensus.MaxPayload()+1)) {
		t.Error("accepted an oversized message")
	}
	payload := make([]byte, 1<<20)
	for queued := 0; transport.Send(1, peer.Batch, payload); queued++ {
		if queued > 100 {
			t.Fatal("the queue for a dead peer has no bound")
		}
	}
	if !transport.Send(1, peer.Consensus, nil) {
		t.Error("a full batch queue kept out a vote")
	}
}

func TestCrossedDialsLoseNothing(t *testing.T) {
	const count, rounds = 8, 100
	r := record(t, count)
	r.SetDelay(5 * time.Millisecond) // so that every pair's dials overlap
	for round := range uint32(rounds) {
		for _, transport := range r.Transports {
			for to := range stake.Index(count) {
				transport.Send(to, peer.Batch, binary.BigEndian.AppendUint32(nil, round))
			}
		}
		time.Sleep(time.Millisecond)
	}
	for self := range count {
		seen := map[[2]uint32]bool{}
		for len(seen) < (count-1)*rounds {
			got := next(t, r.inboxes[self])
			seen[[2]uint32{uint32(got.from), binary.BigEndian.Uint32(got.payload)}] = true
		}
		for len(r.events[self]) > 0 {
			if e := <-r.events[self]; !e.up {
				t.Errorf("%d saw its link to %d go down", self, e.peer)
			}
		}
	}
}

func TestKeptLinkReturnsAfterARestart(t *testing.T) {
	r := record(t, 2)
	r.Transports[0].Keep([]stake.Index{1})
	expect := func(want event) {
		t.Helper()
		if got := next(t, r.events[0]); got != want {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
	expect(event{1, true})
	r.Stop(1)
	expect(event{1, false})
	r.Restart(1)
	expect(event{1, true})
	r.exchange(t, 0, 1, "welcome back")
}

// A machine that loses power closes nothing, so its peers still hold the old
// connection when it dials again.
func TestNewConnectionWinsOverAForgottenOne(t *testing.T) {
	for _, c := range []struct{ dialler, twin stake.Index }{{0, 0}, {0, 1}, {1, 0}, {1, 1}} {
		r := record(t, 2)
		r.exchange(t, c.dialler, 1-c.dialler, "first")
		other := 1 - c.twin
		twin, inbox := startAnother(t, r.Configs[c.twin])
		twin.Send(other, peer.Consensus, []byte("it is me"))
		next(t, r.inboxes[other])
		r.Transports[other].Send(c.twin, peer.Consensus, []byte("so it is"))
		next(t, inbox)
	}
}

// startAnother runs a transport at an address that nobody knows.
func startAnother(t *testing.T, config peer.Config) (*peer.Transport, chan []byte) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	transport := peer.New(config)
	inbox := make(chan []byte, 10)
	transport.Handle(peer.Consensus, func(_ stake.Index, payload []byte) { inbox <- payload })
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	go transport.Run(ctx, listener)
	return transport, inbox
}

func TestOutsidersAreRefused(t *testing.T) {
	r := record(t, 3)
	outsiders := map[string]func(*peer.Config){
		"unknown key": func(c *peer.Config) {
			_, c.Key, _ = ed25519.GenerateKey(nil)
		},
		"another chain": func(c *peer.Config) { c.ChainID[0]++ },
		"wrong address": func(c *peer.Config) { c.Peers[0].Keys, c.Peers[2].Keys = c.Peers[2].Keys, c.Peers[0].Keys },
	}
	for name, alter := range outsiders {
		t.Run(name, func(t *testing.T) {
			config := r.Configs[1]
			config.Peers = slices.Clone(config.Peers)
			alter(&config)
			outsider, _ := startAnother(t, config)
			outsider.Send(0, peer.Consensus, []byte("let me in"))
			nothing(t, r.inboxes[0])
		})
	}
	r.exchange(t, 2, 0, "a validator")
}

func TestSilentStrangersLockNobodyOut(t *testing.T) {
	r := record(t, 2)
	var first net.Conn
	for i := range 520 {
		socket, err := net.Dial("tcp", r.Configs[0].Peers[0].Addresses[0])
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		if i == 0 {
			first = socket
		}
	}
	r.exchange(t, 1, 0, "a validator")
	first.SetReadDeadline(time.Now().Add(5 * time.Second))
	if _, err := first.Read(make([]byte, 1)); err == nil || isTimeout(err) {
		t.Fatalf("the oldest stranger was not evicted: %v", err)
	}
}

func isTimeout(err error) bool {
	netError, ok := err.(net.Error)
	return ok && netError.Timeout()
}

func TestBannedPeerIsNotHeard(t *testing.T) {
	r := record(t, 2)
	r.exchange(t, 1, 0, "before")
	r.Transports[0].Ban(1, "test")
	for next(t, r.events[1]).up {
	}
	r.Transports[1].Send(0, peer.Consensus, []byte("after"))
	nothing(t, r.inboxes[0])
}

func TestShaperDelaysAndCutsOneWay(t *testing.T) {
	r := record(t, 2)
	r.exchange(t, 0, 1, "connect")
	r.SetCut(0, 1, true)
	r.Transports[0].Send(1, peer.Consensus, []byte("lost"))
	r.exchange(t, 1, 0, "still heard")
	r.SetCut(0, 1, false)
	r.SetDelay(quiet)
	began := time.Now()
	r.exchange(t, 0, 1, "healed")
	if took := time.Since(began); took < quiet {
		t.Fatalf("a delay of %v took %v", quiet, took)
	}
}

func TestUnfinishedMessagesOfOtherLeavesDoNotCutOffAnOrdinaryOne(t *testing.T) {
	r := record(t, 2)
	r.Configs[0].Peers[1].Relay = false
	r.Transports[0].Crowd()
	r.Transports[1].Send(0, peer.Batch, make([]byte, 128<<10))
	next(t, r.inboxes[0])
}

func TestAMessageToOneselfIsNotCountedAsDropped(t *testing.T) {
	transport := record(t, 2).Transports[0]
	const self, nobody = 0, 7
	transport.Send(self, peer.Consensus, []byte("vote"))
	transport.Send(nobody, peer.Consensus, []byte("vote"))
	if dropped := transport.Stats().Channels[peer.Consensus].Dropped; dropped != 1 {
		t.Errorf("%d were dropped", dropped)
	}
}
