package api

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAMembersManyCallsDoNotKeepAnothersWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newMemberQueue()
		release := must.Get(queue.take(t.Context(), 1))
		var served []uint64
		for _, member := range []uint64{1, 1, 1, 2} {
			go func() {
				defer must.Get(queue.take(t.Context(), member))()
				served = append(served, member)
			}()
			synctest.Wait()
		}
		release()
		synctest.Wait()
		if !slices.Equal(served, []uint64{2, 1, 1, 1}) {
			t.Errorf("they were served in the order %v", served)
		}
	})
}
