package durable

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// noteFlushes lists what is flushed, each with what the file at path held just then.
func noteFlushes(t *testing.T, path string) *[]string {
	var flushes []string
	t.Cleanup(func() { flush = (*os.File).Sync })
	flush = func(file *os.File) error {
		what := "directory " + filepath.Base(file.Name())
		if !must.Get(file.Stat()).IsDir() {
			what = "file of " + string(must.Get(os.ReadFile(file.Name())))
		}
		held, _ := os.ReadFile(path)
		flushes = append(flushes, what+": "+string(held))
		return nil
	}
	return &flushes
}

func TestContentsReachTheDiskBeforeTheirNameAndBothBeforeTheCallReturns(t *testing.T) {
	t.Chdir(t.TempDir())
	flushes := noteFlushes(t, "a/b/proof")
	must.Succeed(t, MakeDirectory("a/b/"))
	must.Succeed(t, CreateSecret("a/b/proof", []byte("old"), nil))
	must.Succeed(t, WriteFile("a/b/proof", []byte("new")))
	want := []string{"directory .: ", "directory a: ", "file of old: ", "directory b: old", "file of new: old", "directory b: new"}
	if !slices.Equal(*flushes, want) {
		t.Errorf("got %q", *flushes)
	}
	if mode := must.Get(os.Stat("a/b/proof")).Mode().Perm(); mode != 0o600 {
		t.Errorf("the mode has become %o", mode)
	}
}

func TestAWriteThatFailsOrIsRefusedLeavesTheOldFileAndNoOther(t *testing.T) {
	t.Chdir(t.TempDir())
	must.Succeed(t, WriteFile("proof", []byte("old")))
	full := errors.New("the disk is full")
	if err := Replace("proof", func(out io.Writer) error { io.WriteString(out, "ne"); return full }); !errors.Is(err, full) {
		t.Errorf("replacing: %v", err)
	}
	if err := CreateSecret("proof", []byte("new"), nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating: %v", err)
	}
	if held, names := must.Get(os.ReadFile("proof")), must.Get(os.ReadDir(".")); string(held) != "old" || len(names) != 1 {
		t.Errorf("it holds %q, among %v", held, names)
	}
}

func TestALinkOrADeviceIsWrittenThroughAndNotReplaced(t *testing.T) {
	t.Chdir(t.TempDir())
	must.Succeed(t, errors.Join(WriteFile("proof", nil), os.Symlink("proof", "to-file"), os.Symlink(os.DevNull, "to-device")))
	for _, link := range []string{"to-file", "to-device"} {
		must.Succeed(t, WriteFile(link, []byte("new")))
		if must.Get(os.Lstat(link)).Mode().IsRegular() {
			t.Errorf("%s has become a file", link)
		}
	}
	if held := must.Get(os.ReadFile("proof")); string(held) != "new" {
		t.Errorf("it holds %q", held)
	}
}

// Only root can give a file away. For anyone else, all files are their own.
func TestAFileThatIsReplacedKeepsItsOwnerAndItsMode(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	path, owner := filepath.Join(t.TempDir(), "handovers"), cmp.Or(os.Geteuid(), 65534)
	must.Succeed(t, errors.Join(WriteFile(path, nil), os.Chown(path, owner, -1), os.Chmod(path, 0o640), WriteFile(path, []byte("new"))))
	if got := must.Get(os.Stat(path)); int(got.Sys().(*syscall.Stat_t).Uid) != owner || got.Mode().Perm() != 0o640 {
		t.Errorf("it belongs to %d, with the mode %o", got.Sys().(*syscall.Stat_t).Uid, got.Mode().Perm())
	}
}

// A file of root's that a service reads through its group.
func TestAFileOfTheCallersOwnKeepsItsGroup(t *testing.T) {
	path, group := filepath.Join(t.TempDir(), "handovers"), os.Getegid()
	if os.Geteuid() == 0 {
		group = 65534
	}
	must.Succeed(t, errors.Join(WriteFile(path, nil), os.Chown(path, -1, group), WriteFile(path, []byte("new"))))
	if got := must.Get(os.Stat(path)).Sys().(*syscall.Stat_t).Gid; int(got) != group {
		t.Errorf("its group is %d, and was %d", got, group)
	}
}

func TestTheFileThatOutputGoesToIsAddedToAndNotReplaced(t *testing.T) {
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "job.log")))
	defer func(usual *os.File) { os.Stdout = usual; log.Close() }(os.Stdout)
	os.Stdout = log
	must.Get(log.WriteString("before, "))
	err := errors.Join(WriteFile(fmt.Sprintf("/dev/fd/%d", log.Fd()), []byte("a receipt, ")), WriteFile(log.Name(), []byte("another, ")))
	must.Get(log.WriteString("after"))
	if held := must.Get(os.ReadFile(log.Name())); err != nil || string(held) != "before, a receipt, another, after" {
		t.Errorf("it holds %q: %v", held, err)
	}
}

func TestADescriptorThatIsOpenForOutputIsWrittenThrough(t *testing.T) {
	for _, flags := range []int{os.O_WRONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND} {
		log := must.Get(os.OpenFile(filepath.Join(t.TempDir(), "receipts.log"), flags|os.O_CREATE, 0o644))
		defer log.Close()
		path := fmt.Sprintf("/dev/fd/%d", log.Fd())
		err := errors.Join(WriteFile(path, []byte("one, ")), WriteFile(path, []byte("two, ")))
		must.Get(log.WriteString("done"))
		if held := must.Get(os.ReadFile(log.Name())); err != nil || string(held) != "one, two, done" {
			t.Errorf("with the flags %#x it holds %q: %v", flags, held, err)
		}
	}
}

func TestAFileThatWasGivenOpenForReadingIsReplaced(t *testing.T) {
	for _, flags := range []int{os.O_RDONLY, os.O_RDWR} {
		path := filepath.Join(t.TempDir(), "draft")
		must.Succeed(t, WriteFile(path, []byte("older")))
		draft := must.Get(os.OpenFile(path, flags, 0))
		defer draft.Close()
		err := WriteFile(fmt.Sprintf("/dev/fd/%d", draft.Fd()), []byte("new"))
		if held := must.Get(os.ReadFile(path)); err != nil || string(held) != "new" {
			t.Errorf("with the flags %#x it holds %q: %v", flags, held, err)
		}
	}
}

func TestOnlyWhatIsPublishedCanBeReadByOthers(t *testing.T) {
	t.Chdir(t.TempDir())
	defer syscall.Umask(syscall.Umask(0o022))
	must.Succeed(t, errors.Join(MakeDirectory("a/b"), WriteFile("receipt", nil), Replace("statement", writing(nil)), Publish("genesis", nil)))
	for path, want := range map[string]fs.FileMode{"a": 0o700, "a/b": 0o700, "receipt": 0o600, "statement": 0o600, "genesis": 0o644} {
		if mode := must.Get(os.Stat(path)).Mode().Perm(); mode != want {
			t.Errorf("%s has the mode %o", path, mode)
		}
	}
}
