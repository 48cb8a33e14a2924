package devnet

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
)

// A validator's files only grow, so a snapshot of its disk needs only each file held open, and its length at that
// moment. The validator's processes are stopped only while that list is made, for about a millisecond. The copying
// happens while they run on.

// frozenFile is a file with the length that it had at the snapshot. It is held open, so it can still be read if the
// validator renames or removes it.
type frozenFile struct {
	*os.File
	name   string
	length int64
}

func (v *Validator) savedDisk(at workload.Millis) string {
	return filepath.Join(v.home, fmt.Sprintf("data-at-%d-ms", at))
}

// countRestores adds change to the number of faults that have yet to restore the disk saved at a time, and returns the
// new number.
func (v *Validator) countRestores(at workload.Millis, change int) int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.restores == nil {
		v.restores = map[workload.Millis]int{}
	}
	v.restores[at] += change
	return v.restores[at]
}

// restoreDisk replaces the validator's disk with the one saved at a time. At the saved disk's last use it is moved into
// place, and not copied. That is quick, and keeps a long run from filling the machine with saved disks.
func (v *Validator) restoreDisk(at workload.Millis) error {
	if v.countRestores(at, -1) > 0 {
		return v.replaceDisk(v.savedDisk(at))
	}
	err := v.replaceDisk("")
	for _, dir := range dataDirs {
		err = errors.Join(err, os.Rename(filepath.Join(v.savedDisk(at), dir), filepath.Join(v.home, dir)))
	}
	return errors.Join(err, os.Remove(v.savedDisk(at)))
}

func (v *Validator) saveDisk(at workload.Millis) error {
	v.countRestores(at, +1)
	files, err := v.freeze()
	saved := v.savedDisk(at)
	err = errors.Join(err, os.RemoveAll(saved))
	for _, dir := range dataDirs {
		err = errors.Join(err, os.MkdirAll(filepath.Join(saved, dir), 0o755))
	}
	for _, file := range files {
		if err == nil {
			err = file.copyInto(saved)
		}
		file.Close()
	}
	return err
}

func (v *Validator) freeze() (files []frozenFile, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process != nil && !v.paused {
		v.process.signal(syscall.SIGSTOP)
		defer v.process.signal(syscall.SIGCONT)
		awaitStopped(v.process.Process.Pid)
		awaitStopped(v.process.ledgerNode())
	}
	err = v.eachFile(dataDirs, func(name string, length int64) error {
		file, err := os.Open(filepath.Join(v.home, name))
		if err == nil {
			files = append(files, frozenFile{file, name, length})
		}
		return err
	})
	return files, err
}

// awaitStopped waits, for at most a second, until every thread of a process that was sent SIGSTOP has left its system
// call and stopped.
func awaitStopped(pid int) {
	const patience = time.Second
	for start := time.Now(); time.Since(start) < patience; time.Sleep(200 * time.Microsecond) {
		threads, _ := procfs.AllThreads(pid)
		stopped := true
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.State != "T" {
				stopped = false
			}
		}
		if stopped {
			return
		}
	}
}

// eachFile visits the files in some of the home's directories, and skips any that vanish meanwhile. The names that it
// passes are relative to the home.
func (v *Validator) eachFile(dirs []string, visit func(name string, length int64) error) (err error) {
	for _, dir := range dirs {
		err = errors.Join(err, walkFiles(os.DirFS(v.home), dir, visit))
	}
	return err
}

func walkFiles(files fs.FS, dir string, visit func(name string, length int64) error) error {
	return fs.WalkDir(files, dir, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			info, err = entry.Info()
			if err == nil {
				err = visit(name, info.Size())
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func (f frozenFile) copyInto(dir string) error {
	path := filepath.Join(dir, f.name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	copied, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, io.LimitReader(f.File, f.length))
	return errors.Join(err, copied.Close())
}

// replaceDisk empties the data directories, and then fills them from saved, if given.
func (v *Validator) replaceDisk(saved string) (err error) {
	for _, dir := range dataDirs {
		err = errors.Join(err, os.RemoveAll(filepath.Join(v.home, dir)))
	}
	if err != nil || saved == "" {
		return err
	}
	return os.CopyFS(v.home, os.DirFS(saved))
}

// DiskUsage returns the bytes in both data directories together, and those of them that are the ledger node's.
func (v *Validator) DiskUsage() (total, ledger int64) {
	v.eachFile(dataDirs, func(name string, length int64) error {
		total += length
		if strings.HasPrefix(name, config.Default().Ledger.Data) {
			ledger += length
		}
		return nil
	})
	return total, ledger
}
