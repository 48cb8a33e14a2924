package trades

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestTheIndexesServeEveryVersionAndGiveBackTheirMemory(t *testing.T) {
	const count, members = 10_000, 3
	trades := make([]*trade, count)
	full := NewRegister()
	for i := range trades {
		trades[i] = &trade{number: uint64(i + 1), members: [2]uint32{0, uint32(i % members)}}
		trades[i].sides[0].Newest.Key = instruction.KeyOfRef(0, fmt.Sprint(i))
		full.replace(nil, trades[i])
	}
	emptied := full.Fork()
	for _, ended := range trades[1:] {
		emptied.replace(ended, nil)
	}
	for version, open := range map[*Register]int{full: count, emptied: 1} {
		listed := 0
		for range version.tradesOf(0, 0) {
			listed++
		}
		for i, each := range trades {
			if found, _ := version.find(each.sides[0].Newest.Key); listed != open || (found != nil && found.number == each.number) != (i < open) {
				t.Fatalf("with %d open, %d are listed, and trade %d is found as %v", open, listed, i, found)
			}
		}
	}
	if slots, numbers := len(emptied.byRef.slots), len(emptied.byMember[0]); slots > count/5 || numbers > count/10 {
		t.Fatalf("one trade keeps %d slots and %d numbers", slots, numbers)
	}
}
