package sim

import (
	"errors"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// maxFailures is how many seeds may fail before Each starts no more.
const maxFailures = 10

// Each runs count seeds, from first on, on all the cores that Go is given. It returns their results in order, or the
// errors of those that failed.
func Each[Result any](first uint64, count int, run func(seed uint64) (Result, error)) ([]Result, error) {
	results, failures := make([]Result, count), make([]error, count)
	var failed atomic.Int32
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < count && failed.Load() < maxFailures; i++ {
		group.Go(func() error {
			results[i], failures[i] = run(first + uint64(i))
			if failures[i] != nil {
				failed.Add(1)
			}
			return nil
		})
	}
	if err := errors.Join(group.Wait(), errors.Join(failures...)); err != nil {
		return nil, err
	}
	return results, nil
}
