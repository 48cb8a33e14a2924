package sim

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/pooled"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

const (
	// The directories of a validator and of its ledger node are on one disk.
	dataRoot                       = "/data"
	dataDirectory, ledgerDirectory = dataRoot + "/validator", dataRoot + "/ledger"
	openingPath                    = "/home/opening"
	// usualLatency is the longest that a healthy disk takes to sync.
	usualLatency = 4 * time.Millisecond
)

var errPowerCut = errors.New("the power is cut")

// A drive is a machine's disk: files in memory that take time to sync, and can fill up.
type drive struct {
	*disk.Memory
	meter *costs.Meter
	// pool, if not nil, has the contents of all files but the signing record.
	pool    *pooled.Pool
	latency time.Duration
	syncs   int
	// room is how many more bytes can be written while filling is set.
	room    int
	filling bool
	// doomed is set when the power will be cut after some more writes, in the middle of a job.
	doomed bool
}

func (w *world) newDrive() *drive {
	d := &drive{Memory: disk.NewMemory(), meter: &w.meter, pool: w.pool, latency: usualLatency}
	must.Do(disk.WriteFile(d, openingPath, w.opening))
	return d
}

func (d *drive) Create(path string) (disk.File, error) { return d.wrap(path, d.Memory.Create) }
func (d *drive) Open(path string) (disk.File, error)   { return d.wrap(path, d.Memory.Open) }

func (d *drive) OpenToRead(path string) (disk.File, error) { return d.Open(path) }

func (d *drive) wrap(path string, open func(string) (disk.File, error)) (disk.File, error) {
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	if d.pool != nil && !isSigningRecord(path) {
		file = d.pool.File(file)
	}
	return driveFile{file, d}, nil
}

type driveFile struct {
	disk.File
	drive *drive
}

func (f driveFile) Write(data []byte) (int, error) {
	d := f.drive
	d.meter.Spent.Time[costs.Disk] += costs.ForBytes(d.meter.DiskKilobyte, len(data))
	if !d.filling {
		return f.File.Write(data)
	}
	written, err := f.File.Write(data[:min(len(data), d.room)])
	d.room -= written
	if written < len(data) {
		err = errors.Join(err, syscall.ENOSPC)
	}
	return written, err
}

func (f driveFile) Sync() error {
	f.drive.syncs++
	f.drive.meter.Spent.Time[costs.Disk] += f.drive.meter.Sync
	return f.File.Sync()
}

// keeps reports whether these bytes would survive a power cut, in the signing record or outside it.
func (d *drive) keeps(wanted []byte, inRecord bool) bool {
	return d.AnyDurable(func(path string, data []byte) bool {
		return isSigningRecord(path) == inRecord && contains(data, wanted)
	})
}

// contains is bytes.Contains, but several times faster here: it looks first for a few bytes from the middle.
func contains(data, wanted []byte) bool {
	middle := len(wanted) / 2
	anchor := wanted[middle:min(middle+16, len(wanted))]
	for from := 0; from+len(wanted) <= len(data); from++ {
		skipped := bytes.Index(data[from+middle:], anchor)
		if skipped < 0 {
			break
		}
		from += skipped
		if bytes.HasPrefix(data[from:], wanted) {
			return true
		}
	}
	return false
}

func isSigningRecord(path string) bool {
	return filepath.Base(filepath.Dir(path)) == engine.SigningDirectory
}

// dataPaths returns the files of the signing record, or all the others of the validator and its ledger node.
func (d *drive) dataPaths(ofRecord bool) []string {
	return slices.DeleteFunc(d.Paths(), func(path string) bool {
		return !strings.HasPrefix(path, dataRoot) || isSigningRecord(path) != ofRecord
	})
}

// cutPower ends a machine's process, and loses or tears whatever its disk had not synced.
func (m *machine) cutPower() {
	w := m.world
	if m.process != nil {
		m.process.end(true)
	}
	m.disk.Kill()
	for _, path := range m.disk.Paths() {
		if w.chance(0.1) { // The kernel had got round to it.
			must.Do(m.disk.SyncDirectory(filepath.Dir(path)))
		}
	}
	if w.chance(0.3) {
		m.disk.CutPower()
	} else {
		m.disk.CutPowerUntidily(w.random)
	}
	m.disk.doomed = false
}

// damage flips a bit in one of the files, or while the validator is down may cut the file short or remove it. Every
// directory is equally likely to be hit, however many files it has. Within the directory, the newest file is hit at
// least half of the time.
func (m *machine) damage(paths []string) {
	if len(paths) == 0 || m.disk.doomed {
		return
	}
	w := m.world
	var directories []string
	for _, path := range paths {
		directories = append(directories, filepath.Dir(path))
	}
	directory := pick(w.random, slices.Compact(directories)...)
	paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Dir(path) != directory })
	path := pick(w.random, pick(w.random, paths...), paths[len(paths)-1])
	file := must.Get(m.disk.Memory.Open(path))
	if file.Size() == 0 {
		return
	}
	offset := w.random.Int64N(file.Size())
	switch {
	case m.process != nil || w.chance(0.6):
		w.note("%v: a bit flips in %s at %d of %d", m, path, offset, file.Size())
		m.disk.Damage(path, offset)
	case w.chance(0.5):
		w.note("%v: %s is cut from %d to %d", m, path, file.Size(), offset)
		must.Do(errors.Join(file.Truncate(offset), file.Sync()))
	default:
		w.note("%v: %s is removed", m, path)
		must.Do(errors.Join(m.disk.Remove(path), m.disk.SyncDirectory(directory)))
	}
}

// restore replaces the disk of a machine that is down by a backup, or by an empty one.
func (m *machine) restore(backup *disk.Memory, keepRecord bool) {
	old := m.disk.Memory
	old.Kill()
	m.disk.Memory, m.disk.doomed = backup.Backup(), false
	if !keepRecord {
		return
	}
	for _, path := range m.disk.dataPaths(true) {
		must.Do(errors.Join(m.disk.Remove(path), m.disk.SyncDirectory(filepath.Dir(path))))
	}
	for _, path := range slices.DeleteFunc(old.Paths(), func(path string) bool { return !isSigningRecord(path) }) {
		must.Do(disk.WriteFile(m.disk.Memory, path, must.Get(disk.ReadFile(old, path))))
	}
}

// restoreLedger replaces the directory of a ledger node that is down by that of a backup, while its validator runs on.
func (m *machine) restoreLedger(backup *disk.Memory) {
	isOthers := func(path string) bool { return !strings.HasPrefix(path, ledgerDirectory) }
	for _, path := range slices.DeleteFunc(m.disk.Paths(), isOthers) {
		must.Do(errors.Join(m.disk.Remove(path), m.disk.SyncDirectory(filepath.Dir(path))))
	}
	for _, path := range slices.DeleteFunc(backup.Paths(), isOthers) {
		must.Do(disk.WriteFile(m.disk.Memory, path, must.Get(disk.ReadFile(backup, path))))
	}
}
