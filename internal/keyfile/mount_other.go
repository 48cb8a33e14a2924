//go:build !linux

package keyfile

func isOnReadOnlyMount(string) bool { return false }
