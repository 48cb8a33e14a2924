package node

import (
	"crypto/rand"
	"io"
	"testing"
)

func TestAMachineHasATurnForEveryEightCoresAndAtLeastOne(t *testing.T) {
	for cores, want := range map[int]int{2: 1, 32: 4} {
		name := rand.Text()
		var held []io.Closer
		for range want + 1 {
			if turn, found := takeTurn(name, cores); found {
				held = append(held, turn)
				defer turn.Close()
			}
		}
		if len(held) != want {
			t.Fatalf("%d cores have %d turns, and not %d", cores, len(held), want)
		}
		held[0].Close()
		turn, found := takeTurn(name, cores)
		if !found {
			t.Fatal("a turn that has ended is not passed on")
		}
		turn.Close()
	}
}
