package migration

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// inOrder takes steps until one fails, or the context ends.
func inOrder(ctx context.Context, steps ...func() error) error {
	for _, step := range steps {
		if err := cmp.Or(step(), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// sideBySide lets the waits for the disk overlap, of which a devnet of 2,000 validators has tens of thousands.
func sideBySide[Element any](all []Element, do func(Element) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for _, each := range all {
		group.Go(func() error { return do(each) })
	}
	return group.Wait()
}

// move renames a file or a directory for good.
func move(from, to string) error {
	return cmp.Or(os.Rename(from, to), durable.Sync(filepath.Dir(to)), durable.Sync(filepath.Dir(from)))
}

// keptPath returns where the old copy of a file goes.
func keptPath(path string) string {
	return filepath.Join(filepath.Dir(path), KeptDirectory, filepath.Base(path))
}

// keep moves a file out of the way, unless there is none, or that was done before.
func keep(path string) error {
	if !exists(path) || exists(keptPath(path)) {
		return nil
	}
	return cmp.Or(makeKeptDirectory(path), move(path, keptPath(path)))
}

// makeKeptDirectory lets anyone in, since the old genesis is public. Other files keep their own modes.
func makeKeptDirectory(beside string) error {
	return cmp.Or(os.MkdirAll(filepath.Dir(keptPath(beside)), 0o755), durable.Sync(filepath.Dir(beside)))
}

// copyFile makes a copy that only its owner can read.
func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	return durable.Replace(to, func(out io.Writer) error {
		_, err := io.Copy(out, source)
		return err
	})
}

// publishCopy makes a copy that anyone can read.
func publishCopy(from, to string) error {
	contents, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return durable.Publish(to, contents)
}

func copyTree(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return durable.MakeDirectory(filepath.Join(to, name))
		}
		return copyFile(filepath.Join(from, name), filepath.Join(to, name))
	})
}

// giveToOwnerOf lets a node's own user read what root has written for it.
func giveToOwnerOf(like, tree string) error {
	info, err := os.Stat(like)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return filepath.WalkDir(tree, func(path string, _ fs.DirEntry, err error) error {
		return cmp.Or(err, os.Lchown(path, int(owner.Uid), int(owner.Gid)))
	})
}
