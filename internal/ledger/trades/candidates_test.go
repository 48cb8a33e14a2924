package trades

import "testing"

func TestALastCallsWindowTakesMemoryOnlyForItsOwnTrades(t *testing.T) {
	x := &Run{register: NewRegister(), queues: &Queues{}}
	x.register.cycle = LastCall
	for number := range uint64(1000) {
		x.queues.short.Add(shortKey{3: number + 1})
	}
	if room := cap(x.newWindow(1<<15, 1).trades); room > 2 {
		t.Fatalf("a window with one fresh trade has memory for %d", room)
	}
}
