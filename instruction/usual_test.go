package instruction

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// readsAlike reports whether the usual way has taken a body.
func readsAlike(t *testing.T, body []byte) bool {
	general, r := Instruction{Signatures: []Signature{}}, wire.NewReader(body)
	general.readBody(r)
	usual := Instruction{Target: "stale", Signatures: []Signature{{Ref: "stale"}}}
	if !usual.readUsual(body) {
		return false
	}
	if r.Finish() != nil || !reflect.DeepEqual(usual, general) {
		t.Fatalf("%x is %+v the usual way, and otherwise %+v, %v", body, usual, general, r.Err())
	}
	return true
}

func TestTheUsualWayReadsAsTheOtherDoes(t *testing.T) {
	random, taken := rand.New(rand.NewPCG(1, 2)), 0
	for _, in := range oneOfEachKind() {
		body := in.AppendBody(nil)
		if !readsAlike(t, body) && in.Kind <= Receive && in.Quantity|in.Amount < 1<<56 && !in.HasCosignerRefs() {
			t.Errorf("%+v is not usual", in)
		}
		for range 3000 {
			changed := slices.Clone(body)
			for range 1 + random.IntN(3) {
				at, value := random.IntN(len(changed)), []byte{0, 1, 0x7f, 0x80, 0xff, byte(random.Uint32())}[random.IntN(6)]
				switch random.IntN(3) {
				case 0:
					changed[at] = value
				case 1:
					changed = slices.Insert(changed, at, value)
				default:
					changed = slices.Delete(changed, at, at+1)
				}
			}
			if readsAlike(t, changed) {
				taken++
			}
		}
		for size := range body {
			readsAlike(t, body[:size])
		}
	}
	if taken < 1000 {
		t.Errorf("only %d changed bodies were usual", taken)
	}
}

func FuzzTheUsualWay(f *testing.F) {
	for _, in := range oneOfEachKind() {
		f.Add(in.AppendBody(nil))
	}
	f.Fuzz(func(t *testing.T, body []byte) { readsAlike(t, body) })
}
