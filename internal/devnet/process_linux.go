package devnet

import "syscall"

// childAttributes keep a terminal's interrupt away from validators, and have the kernel kill them when their parent
// dies. A paused validator could not notice that by itself.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
