package peer

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/health"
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
	c.link.send(CatchUp, message{make([]byte, 1<<20), time.Now()})
	frames, _, _ := c.gather(nil)
	c.link.send(Consensus, message{[]byte("vote"), time.Now()})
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
	c.link.send(Consensus, message{[]byte("stale"), time.Now().Add(-time.Minute)})
	for range 100 {
		c.link.send(Batch, message{[]byte("fresh"), time.Now()})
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
	l.ban(bannedAt.Add(health.BanTime))
	if back := l.nextDial.Sub(bannedAt) + maxBackoff + dialTimeout; back > 10*time.Second || !l.nextDial.After(bannedAt) {
		t.Errorf("it may take %v to be back", back)
	}
}
