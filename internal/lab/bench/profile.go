package bench

import (
	"errors"
	"os"
	"runtime/pprof"
)

// profile writes a CPU profile of this process until stop is called, if the options ask for one.
func (r *run) profile() (stop func() error, err error) {
	if r.Profile == "" {
		return func() error { return nil }, nil
	}
	file, err := os.Create(r.Profile)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return file.Close()
	}, nil
}
