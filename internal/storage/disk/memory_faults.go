package disk

import (
	"maps"
	"slices"
)

// Kill ends the process that uses the file system: it releases locks and ends open files. Unlike CutPower it loses
// nothing, and what was not synced stays unsynced.
func (m *Memory) Kill() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.locks)
	m.failure = nil
	m.boot++
}

// MakeUnreadable makes every read fail that includes one byte of a file, as a bad sector does. That lasts until the byte
// is cut off, or the file is replaced.
func (m *Memory) MakeUnreadable(path string, offset int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files[path].unreadable = append(m.files[path].unreadable, offset)
}

// Backup returns a file system with a durable copy of every file as it is now.
func (m *Memory) Backup() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	backup := NewMemory()
	for path, file := range m.files {
		data := slices.Clone(file.data)
		backup.files[path] = &contents{data: data, synced: data}
	}
	backup.durable = maps.Clone(backup.files)
	return backup
}

// Paths returns the paths of all files, sorted.
func (m *Memory) Paths() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.files))
}

// AnyDurable reports whether a power loss would leave some file for which fits is true. fits is given what would be
// left of each file, and must not keep or change those bytes.
func (m *Memory) AnyDurable(fits func(path string, data []byte) bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path, file := range m.durable {
		if fits(path, file.synced) {
			return true
		}
	}
	return false
}
