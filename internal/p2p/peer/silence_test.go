package peer_test

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// A proxy stands before every peer port. It numbers its connections from 1.
type proxy struct {
	calls atomic.Int64
	// It holds back the data of the connections up to these numbers, in each direction.
	heldOut, heldBack atomic.Int64
	// callees has the node that each connection was for, by its number.
	callees sync.Map
}

func (p *proxy) hold(upTo int64) {
	p.heldOut.Store(upTo)
	p.heldBack.Store(upTo)
}

func behindProxy(t *testing.T) (*recorded, *proxy) { return severalBehindProxy(t, 2) }

func severalBehindProxy(t *testing.T, count int) (*recorded, *proxy) {
	testkit.Slow(t)
	t.Parallel()
	r, p := record(t, count), new(proxy)
	carry := func(from, to net.Conn, number int64, held *atomic.Int64) {
		defer to.Close()
		for buffer := make([]byte, 1<<10); ; {
			size, err := from.Read(buffer)
			for number <= held.Load() && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			if _, failed := to.Write(buffer[:size]); err != nil || failed != nil {
				return
			}
		}
	}
	peers := slices.Clone(r.Configs[0].Peers)
	for i := range peers {
		listener, address := must.Get(net.Listen("tcp", "127.0.0.1:0")), peers[i].Addresses[0]
		t.Cleanup(func() { listener.Close() })
		peers[i].Addresses = []string{listener.Addr().String()}
		go func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				if callee, err := net.Dial("tcp", address); err == nil {
					number := p.calls.Add(1)
					p.callees.Store(number, i)
					go carry(caller, callee, number, &p.heldOut)
					go carry(callee, caller, number, &p.heldBack)
				}
			}
		}()
	}
	for i, transport := range r.Transports {
		directory := r.Configs[i].Directory
		directory.Peers = peers
		transport.Update(directory)
	}
	return r, p
}

func (r *recorded) repeatUntil(t *testing.T, from stake.Index, size int, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(quiet) {
		if r.Transports[from].Send(1-from, peer.CatchUp, make([]byte, size)); time.Since(began) > patience {
			t.Fatal("the silence had no effect")
		}
	}
}

func TestASilentConnectionIsReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		caller, sender stake.Index
		size           int
		oneWay         bool
		thrifty        bool
	}{
		"by its caller":              {0, 0, 1, false, false},
		"among many links":           {0, 0, 1, false, true},
		"by the higher callee":       {0, 1, 1, false, false},
		"by the lower callee":        {1, 0, 1, false, false},
		"one way, with full buffers": {1, 1, peer.CatchUp.MaxPayload(), true, false},
	} {
		t.Run(name, func(t *testing.T) {
			r, p := behindProxy(t)
			if c.thrifty {
				r.Transports[c.sender].Thrift()
			}
			r.exchange(t, c.caller, 1-c.caller, "before")
			if p.heldOut.Store(p.calls.Load()); !c.oneWay {
				p.hold(p.calls.Load())
			}
			r.repeatUntil(t, c.sender, c.size, func() bool { return len(r.inboxes[1-c.sender]) > 0 })
		})
	}
}

func TestALoneWriteFindsAHungProxyWhenAllLinksAreQuiet(t *testing.T) {
	r, p := behindProxy(t)
	r.Transports[0].Thrift()
	r.exchange(t, 1, 0, "before")
	next(t, r.events[1])
	r.exchange(t, 0, 1, "answered, so that 1 has no doubts of its own")
	p.hold(p.calls.Load())
	r.Transports[0].Send(1, peer.Consensus, []byte("lost"))
	next(t, r.events[1])
}

func TestANodeThatHasGoneDeafCallsItsHigherPeersFirst(t *testing.T) {
	const self, count = 4, 9
	r, p := severalBehindProxy(t, count)
	r.Transports[self].Thrift()
	others := slices.Delete([]stake.Index{0, 1, 2, 3, 4, 5, 6, 7, 8}, self, self+1)
	for _, other := range others {
		r.exchange(t, other, self, "before")
		r.exchange(t, self, other, "answered, so that it has no doubts of its own")
	}
	time.Sleep(2 * peer.SilenceTime) // Its late questions are answered meanwhile.
	for !r.Transports[self].IsDeaf() {
		time.Sleep(quiet)
	}
	before := p.calls.Load()
	p.hold(1 << 30)
	for _, other := range others {
		r.Transports[self].Send(other, peer.Consensus, []byte("lost"))
	}
	for began := time.Now(); p.calls.Load() <= before+count/2; time.Sleep(quiet) {
		if time.Since(began) > patience {
			t.Fatal("the silence had no effect")
		}
	}
	for number := before + 1; number <= before+count/2; number++ {
		if callee, _ := p.callees.Load(number); callee.(int) < self {
			t.Errorf("call %d is to %d", number-before, callee)
		}
	}
}

func TestBlocksThatAreFarApartBringNoSecondCall(t *testing.T) {
	r, p := behindProxy(t)
	r.Transports[0].Thrift()
	r.Transports[1].Thrift()
	r.exchange(t, 0, 1, "a block")
	if time.Sleep(2 * peer.SilenceTime); p.calls.Load() != 1 {
		t.Errorf("there were %d calls", p.calls.Load())
	}
}

// 0 writes to 2 only once, and keeps hearing 3. It learns from its link to 1 that connections go silent.
func TestOneSilentConnectionCastsDoubtOnWritesThatAskedNothing(t *testing.T) {
	for name, finder := range map[string]stake.Index{"at its finder": 0, "at its other end": 1} {
		t.Run(name, func(t *testing.T) {
			r, p := severalBehindProxy(t, 4)
			r.Transports[0].Thrift()
			r.exchange(t, 1, 0, "before")
			r.exchange(t, 2, 0, "before")
			next(t, r.events[2])
			r.exchange(t, 0, 2, "answered, so that 2 has no doubts of its own")
			r.exchange(t, 0, 1, "and nor has 1")
			p.hold(p.calls.Load())
			r.exchange(t, 3, 0, "on a new connection")
			r.Transports[0].Send(2, peer.Consensus, []byte("lost"))
			r.repeatUntil(t, finder, 1, func() bool {
				r.Transports[3].Send(0, peer.Consensus, []byte("chatter"))
				return len(r.events[2]) > 0
			})
		})
	}
}

func TestALoneWriteFindsAHungProxyThoughOtherLinksWork(t *testing.T) {
	r, p := severalBehindProxy(t, 3)
	if openbug.Fails(t, 1797, "nothing has followed the lost write") {
		return
	}
	r.Transports[0].Thrift()
	r.exchange(t, 1, 0, "before")
	r.exchange(t, 0, 1, "answered, so that 1 has no doubts of its own")
	p.hold(p.calls.Load())
	r.exchange(t, 2, 0, "on a new connection")
	before := p.calls.Load()
	r.Transports[0].Send(1, peer.Consensus, []byte("lost"))
	for range 2 * peer.SilenceTime / quiet {
		r.exchange(t, 2, 0, "chatter")
		time.Sleep(quiet)
	}
	if p.calls.Load() == before {
		t.Error("nothing has followed the lost write")
	}
}

func TestAPausedPeerKeepsItsConnectionAndWhatWasSentOnIt(t *testing.T) {
	r, p := behindProxy(t)
	r.exchange(t, 0, 1, "before")
	next(t, r.events[1])
	p.hold(1 << 30)
	r.Transports[0].Send(1, peer.Consensus, []byte("during"))
	r.repeatUntil(t, 0, 1, func() bool { return p.calls.Load() > 1 })
	p.hold(0)
	if got := next(t, r.inboxes[1]); string(got.payload) != "during" {
		t.Errorf("got %q", got.payload)
	}
	time.Sleep(peer.SilenceTime)
	nothing(t, r.events[1])
}

func TestAPeerThatHasNothingToSayOrDoesNotReadKeepsItsConnection(t *testing.T) {
	for name, unread := range map[string]time.Duration{"reading": 0, "not reading": time.Hour} {
		t.Run(name, func(t *testing.T) {
			r, _ := behindProxy(t)
			r.exchange(t, 0, 1, "before")
			next(t, r.events[1])
			r.Transports[1].Pause(0, unread)
			for range 3 * peer.SilenceTime / quiet {
				r.Transports[0].Send(1, peer.Consensus, []byte("unanswered"))
				nothing(t, r.events[1])
			}
		})
	}
}

func TestABuildThatKnowsNoNodsIsSentNone(t *testing.T) {
	r, _ := behindProxy(t)
	old := must.Get(tls.Dial("tcp", r.victim(), r.posing(r.Configs[1].Key, 0)))
	defer old.Close()
	next(t, r.events[0])
	must.Get(old.Write([]byte{byte(peer.Consensus), 0, 0, 0}))
	must.Do(old.SetReadDeadline(time.Now().Add(2 * peer.SilenceTime)))
	if read, err := old.Read(make([]byte, 4)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("it got %d bytes, and %v", read, err)
	}
}
