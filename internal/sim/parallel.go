package sim

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Each runs so many seeds from the first on, on all the cores that Go is given,
// and returns their results in order. It stops at the first error.
func Each[Result any](ctx context.Context, first uint64, count int, run func(seed uint64) (Result, error)) ([]Result, error) {
	results := make([]Result, count)
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < count && running.Err() == nil; i++ {
		group.Go(func() (err error) {
			results[i], err = run(first + uint64(i))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return results, ctx.Err()
}
