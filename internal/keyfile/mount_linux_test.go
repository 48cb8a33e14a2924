package keyfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAKeysGroupMayReadItOnlyOnAReadOnlyMount(t *testing.T) {
	dir, modes := t.TempDir(), map[fs.FileMode]bool{0o400: true, 0o440: true, 0o640: true, 0o660: false, 0o444: false}
	for mode := range modes {
		path := filepath.Join(dir, mode.String())
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, mode)); err != nil {
			t.Fatal(err)
		}
		if _, err := Read(path); (err == nil) != (mode == 0o400) {
			t.Errorf("%v on a writable mount: %v", mode, err)
		}
	}
	runtime.LockOSThread() // The thread ends with the test, and so do its mounts.
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skip("mounting needs root: ", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		t.Skip("mounting is not allowed here: ", err)
	}
	defer unix.Unmount(dir, 0)
	if err := errors.Join(unix.Mount(dir, dir, "", unix.MS_BIND, ""), unix.Mount("", dir, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, "")); err != nil {
		t.Fatal(err)
	}
	for mode, isTaken := range modes {
		if _, err := Read(filepath.Join(dir, mode.String())); (err == nil) != isTaken {
			t.Errorf("%v on a read-only mount: %v", mode, err)
		}
	}
}
