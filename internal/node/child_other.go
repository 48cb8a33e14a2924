//go:build !linux

package node

import "syscall"

func childAttributes() *syscall.SysProcAttr { return nil }

func nameChild() {}
