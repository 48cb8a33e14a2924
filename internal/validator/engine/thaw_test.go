package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

func TestAThawedLeafReadsForAMomentAndBeginsWithTheNewestCertificate(t *testing.T) {
	network := chaintest.New(t, []uint64{1, 1, 1, 1})
	ratified := func(height uint64) []byte {
		return (&overlay.Certified{Certificate: network.Certify(chain.Statement{Kind: chain.Ratify, Height: height})}).Append(nil)
	}
	var leaf thaw
	asleep := time.UnixMilli(1000)
	woken := asleep.Add(20 * time.Second)
	if leaf.lasts(asleep.Add(frozenFor), asleep) || !leaf.lasts(woken, asleep) {
		t.Fatal("it is wrong about having been frozen")
	}
	for from, payload := range [][]byte{new(overlay.Full).Append(nil), ratified(5), {0xff}, ratified(9), ratified(7)} {
		leaf.hold(stake.Index(from), payload)
	}
	if leaf.lasts(woken.Add(thawTime), asleep) {
		t.Fatal("the thaw has no end")
	}
	var order []stake.Index
	for _, held := range leaf.end(woken.Add(thawTime)) {
		order = append(order, held.from)
	}
	if !slices.Equal(order, []stake.Index{3, 4, 1, 0, 2}) || leaf.lasts(woken.Add(time.Second), asleep) {
		t.Errorf("it takes them in the order %v, or thaws again", order)
	}
}
