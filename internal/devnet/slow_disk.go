package devnet

import (
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// A slowDisk is a disk that a fault can slow. As on a real one, a write only fills the cache, and a sync waits until
// the disk has worked off all that was written before it.
type slowDisk struct {
	disk.FS
	figures func() workload.Grey
	wait    func(time.Duration)

	mutex sync.Mutex
	// busyUntil is when all that has been written will be on the disk.
	busyUntil time.Time
}

func newSlowDisk(figures func() workload.Grey) *slowDisk {
	return &slowDisk{FS: disk.OS{}, figures: figures, wait: waitAsForADisk}
}

type slowFile struct {
	disk.File
	disk *slowDisk
}

func (d *slowDisk) Create(path string) (disk.File, error) { return d.wrap(d.FS.Create(path)) }
func (d *slowDisk) Open(path string) (disk.File, error)   { return d.wrap(d.FS.Open(path)) }

func (d *slowDisk) wrap(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{file, d}, nil
}

func (d *slowDisk) SyncDirectory(directory string) error {
	d.awaitSync()
	return d.FS.SyncDirectory(directory)
}

func (f slowFile) Write(data []byte) (int, error) {
	f.disk.queue(len(data))
	return f.File.Write(data)
}

func (f slowFile) Sync() error {
	f.disk.awaitSync()
	return f.File.Sync()
}

// queue adds some bytes to the disk's work, and returns how long all of that will take.
func (d *slowDisk) queue(bytes int) time.Duration {
	rate := d.figures().WriteRate
	if rate == 0 {
		return 0
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	left := max(0, time.Until(d.busyUntil)) + time.Duration(float64(bytes)/rate*float64(time.Microsecond))
	d.busyUntil = time.Now().Add(left)
	return left
}

func (d *slowDisk) awaitSync() { d.wait(d.queue(0) + d.figures().Sync.Duration()) }
