package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// unplugged returns a link's current connection, with nothing running on it.
func unplugged(t *testing.T) *connection {
	transport := new(Transport)
	transport.directory.Store(&directory{Directory: Directory{Peers: make([]Peer, 2)}})
	transport.lifetime, transport.stop = context.WithCancel(t.Context())
	transport.stop()
	l := newLink(transport, 1)
	l.current = &connection{link: l, close: func() {}}
	return l.current
}

func messagesIn(frames []byte) (messages []frame, end error) {
	reader := frameReader{source: bytes.NewReader(frames)}
	for {
		f, err := reader.next()
		if err != nil {
			return messages, err
		}
		if f.last {
			messages = append(messages, f)
		}
	}
}

func TestVoteOvertakesBulkInProgress(t *testing.T) {
	c := unplugged(t)
	c.link.push(CatchUp, message{payload: make([]byte, 1<<20), due: time.Now()})
	frames, _, _ := c.gather(nil)
	c.link.push(Consensus, message{payload: []byte("vote"), due: time.Now()})
	c.link.retire(c.link.current)
	c.link.current = c // still takes the vote, then finishes the bulk before its goodbye
	for finished := false; !finished; {
		var more []byte
		more, _, finished = c.gather(nil)
		frames = append(frames, more...)
	}
	messages, end := messagesIn(frames)
	if len(messages) != 2 || messages[0].channel != Consensus || len(messages[1].payload) != 1<<20 || end != errGoodbye {
		t.Fatalf("got %d messages, then %v", len(messages), end)
	}
}

func TestFreshMessagesShareOneWriteAndStaleOnesAreDropped(t *testing.T) {
	c := unplugged(t)
	c.link.push(Consensus, message{payload: []byte("stale"), due: time.Now().Add(-time.Minute)})
	for range 100 {
		c.link.push(Batch, message{payload: []byte("fresh"), due: time.Now()})
	}
	frames, _, _ := c.gather(nil)
	if messages, _ := messagesIn(frames); len(messages) != 100 || messages[0].channel != Batch {
		t.Fatalf("one write held %d messages", len(messages))
	}
}

func TestOnlyIdleConnectionsThatNobodyKeepsAreClosed(t *testing.T) {
	for name, spare := range map[string]func(*connection){
		"kept":     func(c *connection) { c.link.kept = true },
		"active":   func(c *connection) { c.active.Store(true) },
		"accepted": func(c *connection) { c.origin = accepted },
		"idle":     func(*connection) {},
	} {
		c := unplugged(t)
		spare(c)
		c.retireIfIdle()
		if c.retired != (name == "idle") {
			t.Errorf("%s: retired is %v", name, c.retired)
		}
	}
}

func TestMalformedFrames(t *testing.T) {
	begun, _ := appendFrame(nil, Batch, make([]byte, 2*maxFrameBody))
	for name, frames := range map[string][]byte{
		"unknown channel": {7, 0, 0, 0},
		"oversized":       {byte(Consensus), 0x10, 0, 0},
		"changed length":  append(begun, byte(Batch), 0, 0, 1, 0),
	} {
		if _, end := messagesIn(frames); !errors.Is(end, errBadFrame) {
			t.Errorf("%s: got %v", name, end)
		}
	}
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 'x', 2, 0, 0, 0, 0xff, 0, 0, 0})
	f.Add([]byte{2, 0x7f, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, frames []byte) {
		messages, _ := messagesIn(frames)
		total := 0
		for _, m := range messages {
			total += frameHeaderSize + len(m.payload)
		}
		if total > len(frames) {
			t.Fatalf("%d bytes became %d", len(frames), total)
		}
	})
}

func TestACallerOfAnotherVersionIsRefusedByName(t *testing.T) {
	ours := protocolsOf([32]byte{1})
	err := ours.checkOffer([]string{strings.Replace(ours.link, "/"+linkVersion+"/", "/77/", 1)})
	if !errors.Is(err, errOtherVersion) || !strings.Contains(err.Error(), `"77"`) {
		t.Errorf("got %v", err)
	}
	if err := ours.checkOffer([]string{protocolsOf([32]byte{2}).link}); err == nil || errors.Is(err, errOtherVersion) {
		t.Errorf("for another chain, got %v", err)
	}
}

// An attacker that is restarted honest just after a ban counts as connected 10 s later, and a quorum may need it.
func TestABanAndTheNextDialEndWithinTenSeconds(t *testing.T) {
	l, bannedAt := unplugged(t).link, time.Now()
	l.ban(bannedAt, health.BanTime)
	if back := l.nextDial.Sub(bannedAt) + maxBackoff + dialTimeout; back > 10*time.Second || !l.nextDial.After(bannedAt) {
		t.Errorf("it may take %v to be back", back)
	}
}

func TestHeldMessagesLeaveTogetherOnceReleased(t *testing.T) {
	c := unplugged(t)
	c.link.transport.links = map[stake.Index]*link{1: c.link}
	bundler := Bundler{Transport: c.link.transport}
	written := func() int {
		frames, _, _ := c.gather(nil)
		messages, _ := messagesIn(frames)
		return len(messages)
	}
	bundler.Send(1, Consensus, []byte("of the first call"))
	if count := written(); count != 0 {
		t.Fatalf("%d messages left before the call had ended", count)
	}
	bundler.Send(1, Batch, []byte("of the first call too"))
	if bundle := bundler.Release(); len(bundle) != 1 {
		t.Fatalf("one peer is to be flushed %d times", len(bundle))
	}
	bundler.Send(1, Consensus, []byte("of the second call"))
	if count := written(); count != 2 {
		t.Fatalf("the first call's write had %d messages", count)
	}
	if bundle, count := bundler.Release(), written(); len(bundle) != 1 || count != 1 {
		t.Fatalf("the second call has %d flushes, and its write %d messages", len(bundle), count)
	}
}

// cutOff counts the dials that would be made to each of many peers.
type cutOff struct{ dials atomic.Int64 }

func (c *cutOff) Outbound(stake.Index) (time.Duration, bool) {
	c.dials.Add(1)
	return 0, true
}

// dialOrder lists the peers as they would be dialled.
type dialOrder chan stake.Index

func (d dialOrder) Outbound(to stake.Index) (time.Duration, bool) {
	select {
	case d <- to:
	default:
	}
	return 0, true
}

func TestFirstDialsThatMustWaitGoInTheOrderGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var given []stake.Index
		for _, peer := range rand.Perm(5 * maxFirstDials) {
			given = append(given, stake.Index(1+peer))
		}
		dialled, key := make(dialOrder, len(given)), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		transport := New(Config{Directory: Directory{Key: key, Peers: make([]Peer, 1+len(given))}, Shaper: dialled})
		transport.firstDials.free = 0
		close(transport.started)
		transport.Keep(given)
		for _, want := range given {
			synctest.Wait()
			transport.firstDials.handOn()
			if got := <-dialled; got != want {
				t.Errorf("it dialled %d when it was the turn of %d", got, want)
			}
		}
		transport.stop()
		transport.workers.Wait()
	})
}

// uncut lets every dial go ahead, and counts them.
type uncut struct{ dials atomic.Int64 }

func (u *uncut) Outbound(stake.Index) (time.Duration, bool) {
	u.dials.Add(1)
	return 0, false
}

func TestAFirstDialThatFailsHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var absent []stake.Index
		for peer := range stake.Index(5 * maxFirstDials) {
			absent = append(absent, 1+peer)
		}
		shaper, key := new(uncut), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		transport := New(Config{Directory: Directory{Key: key, Peers: make([]Peer, 1+len(absent))}, Shaper: shaper})
		close(transport.started)
		transport.Keep(absent)
		synctest.Wait()
		if dials := shaper.dials.Load(); dials != int64(len(absent)) {
			t.Errorf("it made %d of %d dials at once", dials, len(absent))
		}
		transport.stop()
		transport.workers.Wait()
	})
}

func TestDialsInVainAreBoundedHoweverManyPeersAreAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const away, seconds = 1000, 60
		var network cutOff
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		transport := New(Config{Directory: Directory{Key: key, Peers: make([]Peer, 1+away)}, Shaper: &network})
		close(transport.started)
		for peer := range stake.Index(away) {
			l := transport.link(1 + peer)
			l.backoff = maxBackoff
			l.keep(true, 0, 0)
		}
		time.Sleep(seconds*time.Second - 1)
		transport.stop()
		transport.workers.Wait()
		if dials := network.dials.Load(); dials < away || dials > 32*seconds {
			t.Errorf("%d dials in %d s", dials, seconds)
		}
	})
}
