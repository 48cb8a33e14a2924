//go:build !linux

package node

import "os/exec"

// standBack does nothing, since on systems other than Linux only root could raise the priority again.
func standBack(niceness) (restore func()) { return func() {} }

func startAtUsualPriority(command *exec.Cmd) error { return command.Start() }
