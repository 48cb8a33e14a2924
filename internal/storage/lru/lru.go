// Package lru keeps what was slow to load, up to a number of bytes.
package lru

import (
	"container/list"
	"sync"
)

// A Cache drops what was used longest ago. It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	limit int

	mutex sync.Mutex
	size  int
	byKey map[Key]*entry[Key, Value]
	order list.List // of the entries that are loaded, the latest first
}

type entry[Key comparable, Value any] struct {
	key   Key
	load  func() (Value, error)
	value Value
	size  int
	place *list.Element
}

// New returns a cache of so many bytes. It always keeps the latest value, however large.
func New[Key comparable, Value any](bytes int) *Cache[Key, Value] {
	return &Cache[Key, Value]{limit: bytes, byKey: map[Key]*entry[Key, Value]{}}
}

// Get returns a key's value, and calls load if need be. Callers that come meanwhile share that call. An error is not kept.
func (c *Cache[Key, Value]) Get(key Key, load func() (_ Value, size int, _ error)) (Value, error) {
	c.mutex.Lock()
	e := c.byKey[key]
	if e == nil {
		e = &entry[Key, Value]{key: key}
		e.load = sync.OnceValues(func() (Value, error) {
			value, size, err := load()
			c.settle(e, value, size, err)
			return value, err
		})
		c.byKey[key] = e
	} else if e.place != nil {
		c.order.MoveToFront(e.place)
	}
	c.mutex.Unlock()
	return e.load()
}

// Peek returns a key's value if that is loaded. It never waits.
func (c *Cache[Key, Value]) Peek(key Key) (value Value, loaded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e := c.byKey[key]; e != nil && e.place != nil {
		return e.value, true
	}
	return value, false
}

// Has reports whether a key's value is loaded, or being loaded.
func (c *Cache[Key, Value]) Has(key Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byKey[key] != nil
}

func (c *Cache[Key, Value]) settle(e *entry[Key, Value], value Value, size int, err error) {
	const entryBytes = 256
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byKey[e.key] != e {
		return
	} else if err != nil {
		delete(c.byKey, e.key)
		return
	}
	e.value, e.size, e.place = value, size+entryBytes, c.order.PushFront(e)
	for c.size += e.size; c.size > c.limit && c.order.Len() > 1; {
		oldest := c.order.Remove(c.order.Back()).(*entry[Key, Value])
		c.size -= oldest.size
		delete(c.byKey, oldest.key)
	}
}

// Clear drops everything, and whatever is being loaded.
func (c *Cache[Key, Value]) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.byKey)
	c.order.Init()
	c.size = 0
}
