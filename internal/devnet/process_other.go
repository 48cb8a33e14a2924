//go:build !linux

package devnet

import "syscall"

// childAttributes keep a terminal's interrupt away from validators.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
