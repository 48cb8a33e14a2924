package api

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestNoCrowdOfSendersTakesAllTheWatches(t *testing.T) {
	for flooders, sender := range map[string]func(uint32) uint64{
		"petitioners": instruction.ValidatorSender, "members": func(n uint32) uint64 { return uint64(100 + n) },
	} {
		index := newWatchIndex()
		add := func(sender uint64, ref, weight int) bool {
			return index.add(&watchedEnvelope{sender: sender, watches: []watch{{name: name{sender, fmt.Sprint(ref)}}}, weight: weight}, new(submission).wants)
		}
		for ref := range maxWatchesOfOne / 1000 {
			for flooder := range uint32(9) {
				add(sender(flooder), ref, 1000)
			}
		}
		for ref := range 50_000 {
			if !add(1, ref, 1) || index.weight > maxWatches {
				t.Fatalf("after a flood by %v there are %d watches, and room for %d of a desk's", flooders, index.weight, ref)
			}
		}
	}
}
