//go:build !linux

package node

// yielding just does the work. Elsewhere a priority belongs to the whole process, and could not be raised again.
func yielding(work func() error) error { return work() }
