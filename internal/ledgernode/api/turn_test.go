package api

import (
	"context"
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStrangersQueueOfForgeriesIsNotADesksQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Backend{})
		address := netip.IPv4Unspecified()
		newAddress := func() context.Context {
			address = address.Next()
			return context.WithValue(t.Context(), connectionKey{}, &connection{address: netip.PrefixFrom(address, 32)})
		}
		var checked atomic.Int64
		check := func(ctx context.Context) {
			_ = s.toVerify.do(ctx, s.queues[checking], unverified{}, 0, func(...unverified) {
				time.Sleep(time.Millisecond)
				checked.Add(1)
			})
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		stranger := newAddress()
		for range 20 * runtime.GOMAXPROCS(0) {
			flood.Go(func() { check(stranger) })
		}
		synctest.Wait()
		check(newAddress())
		if checked.Load() > int64(2*runtime.GOMAXPROCS(0)) {
			t.Errorf("the desk waited for %d submissions", checked.Load())
		}
	})
}

// A faulty relay has every member's signature.
func TestShowingManyMembersGetsAnAddressNoMoreTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newQueue(1)
		take := func(by party) { _ = turns.do(t.Context(), by, func() { time.Sleep(time.Millisecond) }) }
		var flood sync.WaitGroup
		defer flood.Wait()
		for member := range uint64(180) {
			flood.Go(func() { take(party{netip.MustParsePrefix("10.0.0.1/32"), member, true}) })
		}
		synctest.Wait()
		began := time.Now()
		if take(party{}); time.Since(began) > 2*time.Millisecond {
			t.Errorf("a desk elsewhere waited %v", time.Since(began))
		}
	})
}

func TestShowingManyMembersGetsAnAddressNoMoreMemory(t *testing.T) {
	bytes := newByteLimiter()
	hold := func(address string, member uint64, amount int) bool {
		from := &connection{address: netip.MustParsePrefix(address), hangUp: func() error { return nil }}
		from.prove(member)
		return bytes.claim(from).grow(amount)
	}
	for member := range uint64(180) {
		hold("10.0.0.1/32", member, maxHeldBytes/180)
	}
	if !hold("10.0.0.2/32", 1, maxHeldBytes/4) {
		t.Error("a desk elsewhere was refused")
	}
	if !hold("10.0.0.1/32", 180, maxHeldBytes/200) {
		t.Error("a desk at the same address was refused")
	}
}

func TestATurnTakesAlongOneCallOfEachOtherMemberAndNoStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all riders[uint64]
		var turns [][]uint64
		var calls sync.WaitGroup
		queue := newQueue(1)
		const stranger, large = 0, 9
		for _, member := range []uint64{1, 2, stranger, 2, 3, large, 4} {
			from := new(connection)
			if member != stranger {
				from.prove(member)
			}
			calls.Go(func() {
				err := all.do(context.WithValue(t.Context(), connectionKey{}, from), queue, member, int(member/large)*ridersBytes+1, func(items ...uint64) {
					if len(items) > 0 {
						turns = append(turns, items)
						time.Sleep(time.Millisecond)
					}
				})
				if err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		calls.Wait()
		if got := fmt.Sprint(turns); got != "[[1] [2 3 4] [0] [9] [2]]" {
			t.Errorf("the turns were %s", got)
		}
	})
}
