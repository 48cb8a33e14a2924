package devnet

import "syscall"

// childAttributes keep a terminal's interrupt away from validators, and have
// the kernel kill them with their parent: a paused one cannot notice by itself.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
