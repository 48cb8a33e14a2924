//go:build !linux || !cgo

package node

func calmMonitor() {}
