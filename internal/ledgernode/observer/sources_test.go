package observer

import (
	"log/slog"
	"testing"
)

func TestAChangeOfRelaysCostsOneSilenceAtMost(t *testing.T) {
	small := &relay{stake: 1}
	r := &relays{all: []*relay{small}}
	o := &Observer{log: slog.New(slog.DiscardHandler), relays: r}
	for range 50 {
		r.all = append(r.all, &relay{stake: 1 << 50})
	}
	endAndTake := func(used *relay, why error) *relay {
		o.streamEnded(used, why == errRotation, why)
		next, _ := r.take()
		return next
	}
	other := endAndTake(small, errRotation)
	if other == small {
		t.Fatal("it tries no other relay")
	} else if endAndTake(other, errLate) != small {
		t.Fatal("it goes on among the silent")
	} else if endAndTake(endAndTake(small, errLate), errLate) == small {
		t.Error("it goes back to one that has fallen silent too")
	}
}
