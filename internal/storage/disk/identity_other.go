//go:build !linux

package disk

func birthOf(string) uint64 { return 0 }

func changeOf(string) uint64 { return 0 }
