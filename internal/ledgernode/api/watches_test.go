package api

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestNoCrowdOfSendersTakesAllTheWatches(t *testing.T) {
	watchOf := func(kind instruction.Kind, sender uint64, ref any) *watch {
		in := &instruction.Instruction{Kind: kind, By: sender, Ref: fmt.Sprint(ref)}
		return newWatch(in, in.Encode())
	}
	for kind, sender := range map[instruction.Kind]func(uint32) uint64{
		instruction.Petition: instruction.ValidatorSender, instruction.Cancel: func(n uint32) uint64 { return uint64(100 + n) },
	} {
		list := waitingList{watches: newWatchIndex()}
		for ref := range maxWatchesOfOne {
			for flooder := range uint32(9) {
				list.add([]*watch{watchOf(kind, sender(flooder), ref)})
			}
		}
		for ref := range 10_000 {
			desks := watchOf(instruction.Cancel, 1, ref)
			if list.add([]*watch{desks}); desks.unwatched || list.watches.count > maxWatches {
				t.Fatalf("after a flood of %v there are %d watches, and room for %d of a desk's", kind, list.watches.count, ref)
			}
		}
	}
}
