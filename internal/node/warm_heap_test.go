package node

import "testing"

func TestAQuietNodeWarmsItsHeapAndABusyOneGetsIt(t *testing.T) {
	const live, wanted = 100 << 20, 150 << 20
	var w warmHeap
	look := func(allocated uint64) bool {
		return w.look(w.allocated+allocated, live+uint64(len(w.ballast))*warmHeapStep, wanted)
	}
	for range 3 * quietLooks {
		if look(2 * busyAllocation); w.size.Load() > 0 {
			t.Fatal("a busy node spends time on warming")
		}
	}
	for range 3 * quietLooks {
		look(busyAllocation / 2)
	}
	if size := w.size.Load(); size > wanted || size+warmHeapStep <= wanted {
		t.Errorf("it has warmed %d of %d", size, wanted)
	}
	if !look(2*busyAllocation) || w.ballast != nil || look(2*busyAllocation) {
		t.Error("the ballast is not dropped just once")
	}
}

func TestAWarmHeapOfNoNumberIsRefused(t *testing.T) {
	if t.Setenv(warmHeapVariable, "1 GB"); new(warmHeap).keep(t.Context()) == nil {
		t.Error("it is taken")
	}
}
