package trades

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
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

// Members choose which trades the survey's sample finds.
func TestAnIndexThatWasSizedForTooFewRefsHasThemAll(t *testing.T) {
	const count = 250_000
	r, key := NewRegister(), func(number, which int) instruction.RefKey {
		return instruction.KeyOfRef(uint64(which), fmt.Sprint(number))
	}
	for number := 1; number <= count; number++ {
		made := &trade{number: uint64(number), step: instruction.OnHold, matched: true, request: new(state.OpenInstruction)}
		made.sides[0].Newest.Key, made.sides[1].Newest.Key, made.request.Newest.Key = key(number, 0), key(number, 1), key(number, 2)
		made.pack()
		r.byNumber.set(made.number, made.record)
	}
	indexer := r.beginIndexes(count, nil)
	for each := range r.from(0) {
		r.count(each, 1)
		indexer.add(each)
	}
	indexer.flush()
	for number := 1; number <= count; number += 7 {
		if found, _ := r.find(key(number, number%4)); (found != nil && found.number == uint64(number)) != (number%4 < 3) {
			t.Fatalf("ref %d of trade %d finds %v", number%4, number, found)
		}
	}
	if r.replace(r.trade(1), nil); r.byRef.room < r.refs {
		t.Errorf("after a change, %d refs have room for only %d more", r.refs, r.byRef.room)
	}
}
