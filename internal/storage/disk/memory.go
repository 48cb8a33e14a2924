package disk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

var errPowerLost = errors.New("file was opened before the power loss")

// Memory is a file system for tests that can lose power and fail.
type Memory struct {
	mutex   sync.Mutex
	files   map[string]*contents
	durable map[string]*contents // the names that a power loss would leave
	locks   map[string]bool
	boot    int // counts power losses

	failure   error
	remaining int // changes that succeed before failure applies
}

// contents are a file's bytes, and the bytes that it had when it was last synced. Only appending changes data in place,
// so synced may share data's array.
type contents struct {
	data, synced []byte
	unreadable   []int64 // offsets: see MakeUnreadable
}

// NewMemory returns an empty file system.
func NewMemory() *Memory {
	return &Memory{files: map[string]*contents{}, durable: map[string]*contents{}, locks: map[string]bool{}}
}

// FailAfter lets count more changes or syncs succeed and fails all later ones
// with err, until the power is cut or it is called with a nil err. A failing
// write stores half of its data, as on a full disk.
func (m *Memory) FailAfter(count int, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.remaining, m.failure = count, err
}

// CutPower drops all that was not synced, releases locks and ends open files.
func (m *Memory) CutPower() { m.CutPowerUntidily(nil) }

// CutPowerUntidily is like CutPower, but a random part of each file's unsynced
// tail survives, perhaps with a damaged byte in it.
func (m *Memory) CutPowerUntidily(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files = map[string]*contents{}
	for _, path := range slices.Sorted(maps.Keys(m.durable)) {
		file := m.durable[path]
		left := slices.Clone(file.synced)
		if tail := file.data[min(len(left), len(file.data)):]; random != nil && len(tail) > 0 {
			left = append(left, tail[:1+random.IntN(len(tail))]...)
			if random.IntN(2) == 0 {
				left[len(file.synced)+random.IntN(len(left)-len(file.synced))] ^= 0xff
			}
		}
		m.files[path] = &contents{data: left, synced: left, unreadable: file.unreadable}
	}
	m.durable = maps.Clone(m.files)
	clear(m.locks)
	m.failure = nil
	m.boot++
}

// Damage flips a bit of a file, as a failing disk might.
func (m *Memory) Damage(path string, offset int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files[path].data[offset] ^= 1
	if file := m.files[path]; offset < int64(len(file.synced)) {
		file.synced[offset] = file.data[offset]
	}
}

// change runs apply unless it is time to fail.
func (m *Memory) change(apply func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.spend(); err != nil {
		return err
	}
	return apply()
}

func (m *Memory) spend() error {
	if m.remaining > 0 {
		m.remaining--
		return nil
	}
	return m.failure
}

func notExist(path string) error { return &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist} }

func (m *Memory) Create(path string) (file File, err error) {
	err = m.change(func() error {
		m.files[path] = &contents{}
		file = &memoryFile{memory: m, contents: m.files[path], boot: m.boot}
		return nil
	})
	return file, err
}

func (m *Memory) Open(path string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[path] == nil {
		return nil, notExist(path)
	}
	return &memoryFile{memory: m, contents: m.files[path], boot: m.boot}, nil
}

func (m *Memory) Remove(path string) error {
	return m.change(func() error {
		if m.files[path] == nil {
			return notExist(path)
		}
		delete(m.files, path)
		return nil
	})
}

func (m *Memory) Rename(from, to string) error {
	return m.change(func() error {
		file := m.files[from]
		if file == nil {
			return notExist(from)
		}
		delete(m.files, from)
		m.files[to] = file
		return nil
	})
}

func (m *Memory) List(directory string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var names []string
	for path := range m.files {
		if filepath.Dir(path) == filepath.Clean(directory) {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, nil
}

// MakeDirectory has nothing to do: a directory is just the start of its files' paths.
func (m *Memory) MakeDirectory(string) error { return nil }

func (m *Memory) SyncDirectory(directory string) error {
	within := func(path string, _ *contents) bool { return filepath.Dir(path) == filepath.Clean(directory) }
	return m.change(func() error {
		maps.DeleteFunc(m.durable, within)
		for path, file := range m.files {
			if within(path, file) {
				m.durable[path] = file
			}
		}
		return nil
	})
}

func (m *Memory) Lock(path string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.locks[path] {
		return nil, ErrLocked
	}
	m.locks[path] = true
	return memoryLock{memory: m, path: path, boot: m.boot}, nil
}

type memoryLock struct {
	memory *Memory
	path   string
	boot   int
}

func (l memoryLock) Close() error {
	l.memory.mutex.Lock()
	defer l.memory.mutex.Unlock()
	if l.boot == l.memory.boot {
		delete(l.memory.locks, l.path)
	}
	return nil
}

type memoryFile struct {
	memory *Memory
	*contents
	boot   int
	closed bool
}

// use runs apply if the file is still open.
func (f *memoryFile) use(apply func() error) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	switch {
	case f.closed:
		return fs.ErrClosed
	case f.boot != f.memory.boot:
		return errPowerLost
	}
	return apply()
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (read int, err error) {
	err = f.use(func() error {
		if slices.ContainsFunc(f.unreadable, func(bad int64) bool { return offset <= bad && bad < offset+int64(len(buffer)) }) {
			return syscall.EIO
		}
		read = copy(buffer, f.data[min(offset, int64(len(f.data))):])
		if read < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return read, err
}

func (f *memoryFile) Write(data []byte) (written int, err error) {
	err = f.use(func() error {
		failure := f.memory.spend()
		written = len(data)
		if failure != nil {
			written /= 2
		}
		f.data = append(f.data, data[:written]...)
		return failure
	})
	return written, err
}

func (f *memoryFile) Size() int64 {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	return int64(len(f.data))
}

func (f *memoryFile) Truncate(size int64) error {
	return f.change(func() {
		f.data = slices.Clone(f.data[:size])
		f.unreadable = slices.DeleteFunc(f.unreadable, func(bad int64) bool { return bad >= size })
	})
}

func (f *memoryFile) StartSync() {}

func (f *memoryFile) Sync() error {
	return f.change(func() { f.synced = f.data })
}

func (f *memoryFile) change(apply func()) error {
	return f.use(func() error {
		err := f.memory.spend()
		if err == nil {
			apply()
		}
		return err
	})
}

func (f *memoryFile) Close() error {
	return f.use(func() error {
		f.closed = true
		return nil
	})
}

// OpenToRead is Open, since no file in memory is read-only.
func (m *Memory) OpenToRead(path string) (File, error) { return m.Open(path) }
