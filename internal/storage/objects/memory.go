package objects

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Memory is a Store in memory. The zero value is empty.
type Memory struct {
	mutex   sync.Mutex
	objects map[string][]byte
}

// Put implements Store.
func (m *Memory) Put(_ context.Context, name string, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.objects == nil {
		m.objects = map[string][]byte{}
	}
	m.objects[name] = slices.Clone(data)
	return nil
}

// Get implements Store.
func (m *Memory) Get(_ context.Context, name string, offset, size int64) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data, found := m.objects[name]
	if !found {
		return nil, ErrNotFound
	}
	end := int64(len(data))
	return slices.Clone(data[min(offset, end):min(offset+size, end)]), nil
}

// List implements Store.
func (m *Memory) List(_ context.Context, prefix, after string, limit int) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), func(name string) bool { return !strings.HasPrefix(name, prefix) || name <= after })
	return names[:min(limit, len(names))], nil
}

// Delete implements Store.
func (m *Memory) Delete(_ context.Context, name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.objects, name)
	return nil
}
