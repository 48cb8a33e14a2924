//go:build !linux

package disk

// StartSync does nothing: only Linux can start a write-back without waiting for it.
func (f *osFile) StartSync() {}
