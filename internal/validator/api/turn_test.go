package api

import (
	"context"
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
			_ = s.inTurn(ctx, checking, func() {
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
