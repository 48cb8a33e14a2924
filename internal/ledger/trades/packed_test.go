package trades

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// fill gives each number a random value of a random length. It fails at anything that could hold a pointer.
func fill(t *testing.T, random *rand.Rand, v reflect.Value) {
	switch v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem(); {
	case v.CanInt():
		v.SetInt(int64(random.Uint64() >> random.IntN(65)))
	case v.CanUint():
		v.SetUint(random.Uint64() >> random.IntN(65))
	case v.Kind() == reflect.Bool:
		v.SetBool(random.IntN(2) == 0)
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			fill(t, random, v.Index(i))
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if name := v.Type().Field(i).Name; name != "request" && name != "extras" && name != "optional" && name != "Body" {
				fill(t, random, v.Field(i))
			}
		}
	default:
		t.Fatalf("a packed trade can't hold a %v", v.Type())
	}
}

func TestAPackedTradeKeepsEveryField(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var room trade
	for range 2000 {
		var want trade
		fill(t, random, reflect.ValueOf(&want).Elem())
		if want.number %= 1 << numberBits; !want.matched {
			want.sides[1] = state.OpenInstruction{}
		}
		for i := range want.instructions() {
			for range 1 + random.IntN(instruction.MaxSize>>random.IntN(16)) {
				want.sides[i].Body = append(want.sides[i].Body, byte(random.Uint32()))
			}
		}
		if got := want.pack().in(&room); !reflect.DeepEqual(*got, want) {
			t.Fatalf("%+v comes back as %+v", want, *got)
		}
	}
}

func TestATradeThatTheQueuesPointToIsNotCopied(t *testing.T) {
	for _, each := range []*trade{{step: instruction.Unmatched}, {step: instruction.AwaitingDate}, {standing: standing{fresh: true}}} {
		if each.number = 1<<numberBits - 1; unsafe.Offsetof(each.number) != 0 || recordOf(each).trade() != each {
			t.Errorf("%+v has moved", *each)
		}
	}
}
