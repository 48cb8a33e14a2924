//go:build !linux

package node

import "os/exec"

// yielding just does the work. Elsewhere a priority belongs to the whole process, and could not be raised again.
func yielding(work func() error) error { return work() }

func standBack(int) (restore func()) { return func() {} }

func startAtUsualPriority(command *exec.Cmd) error { return command.Start() }
