package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

var unknownKey = &v1.FieldError{Reason: v1.Reason_REASON_UNKNOWN_KEY}

// An outage may leave a desk with only liars in reach for a while.
func TestTheClientGoesOnTryingUntilHalfAPoolHasRejected(t *testing.T) {
	c := offlineClient()
	c.links, c.candidates = nil, slices.Repeat([]*candidate{{}}, 31)
	s := c.enqueue(t)
	for liars := range stake.Index(poolSize) {
		if verdict := c.verdict(s, s.items[0], time.Now()); isUndecidedFor(verdict, instruction.UnknownKey) != (liars >= poolSize/2) {
			t.Fatalf("on the word of %d nodes: %v", liars, verdict)
		}
		s.noteRejection(&link{validator: liars}, s.items[0], unknownKey, 0)
	}
}

func TestASilentHolderKeepsARejectionBackForOnlyAFewBlocks(t *testing.T) {
	c := offlineClient()
	s := c.enqueue(t)
	s.copies = []relayCopy{{link: c.links[0]}}
	s.noteRejection(c.links[1], s.items[0], unknownKey, 0)
	for c.cadence.blocks = range 6 {
		if err := c.verdict(s, s.items[0], time.Now()); (err != nil) != (c.cadence.blocks == 5) {
			t.Errorf("after %d blocks: %v", c.cadence.blocks, err)
		}
	}
}

func TestACopyFromAFastClockIsSentAgainForAWhile(t *testing.T) {
	c, now := offlineClient(), time.Now()
	s := c.enqueue(t)
	s.items[0].submittedAt = now.UnixMilli()
	for _, after := range []time.Duration{time.Second, earlyTime} {
		for _, l := range c.links {
			s.noteRejection(l, s.items[0], &v1.FieldError{Reason: v1.Reason_REASON_SIGNED_AHEAD}, 0)
		}
		if err := c.verdict(s, s.items[0], now.Add(after)); errors.Is(err, errFastClock) != (after == earlyTime) || err == nil && len(s.items[0].dispute.rejections) > 0 {
			t.Errorf("after %v: %v", after, err)
		}
	}
}

func TestARelayThatAsksForTheHistoryLendsNoWeightToALiar(t *testing.T) {
	c := offlineClient()
	c.links, c.candidates = nil, slices.Repeat([]*candidate{{}}, 4)
	s := c.enqueue(t)
	s.noteRejection(&link{validator: 0}, s.items[0], unknownKey, 0)
	s.noteRejection(&link{validator: 1}, s.items[0], &v1.FieldError{Reason: v1.Reason_REASON_CHECK_HISTORY}, 0)
	if err := c.verdict(s, s.items[0], time.Now()); err != nil {
		t.Error(err)
	}
}
