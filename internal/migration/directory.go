package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

const (
	oldFormatFile = "format-1"
	lockFile      = "lock"
	// unfinished ends the name of a directory that is still being filled.
	unfinished = ".unfinished"
)

// A dataDirectory is a validator's, a ledger node's or an observer's. It may be a volume of its own, so it is converted
// in place, in three steps:
//
//  1. It gets the file format-2 beside format-1. Now each build refuses it, for the other's file.
//  2. All else in it moves into KeptDirectory.
//  3. It is filled, and then loses format-1. If that is cut short, it is emptied and filled again.
type dataDirectory string

func (d dataDirectory) path(name string) string { return filepath.Join(string(d), name) }
func (d dataDirectory) has(name string) bool    { return exists(d.path(name)) }
func (d dataDirectory) isOld() bool             { return d.has(oldFormatFile) }
func (d dataDirectory) isUnused() bool          { return !d.isOld() && !d.has(datadir.FormatFile) }
func (d dataDirectory) hasBegun() bool {
	return d.has(KeptDirectory) || d.has(KeptDirectory+unfinished)
}

// lock waits a little, since the nodes of a devnet that was killed take a moment to follow it.
func (d dataDirectory) lock() (io.Closer, error) {
	for deadline := time.Now().Add(2 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		lock, err := disk.OS{}.Lock(d.path(lockFile))
		if !errors.Is(err, disk.ErrLocked) {
			return lock, err
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("%s is in use: stop the network, and run this again", d)
		}
	}
}

// fence gives a directory that it has to make to the owner of the home.
func (d dataDirectory) fence(home string) error {
	if !exists(string(d)) {
		if err := cmp.Or(durable.MakeDirectory(string(d)), giveToOwnerOf(home, string(d))); err != nil {
			return err
		}
	}
	for _, name := range []string{oldFormatFile, datadir.FormatFile} {
		if d.has(name) {
			continue
		}
		if err := cmp.Or(disk.Touch(disk.OS{}, d.path(name)), giveToOwnerOf(string(d), d.path(name))); err != nil {
			return err
		}
	}
	return nil
}

func (d dataDirectory) keepOldFiles(ctx context.Context) error {
	if d.has(KeptDirectory) {
		return nil
	}
	kept := dataDirectory(d.path(KeptDirectory + unfinished))
	return inOrder(ctx,
		func() error { return durable.MakeDirectory(string(kept)) },
		func() error { return durable.WriteFile(kept.path(oldFormatFile), nil) },
		func() error { return giveToOwnerOf(string(d), string(kept)) },
		func() error { return d.moveContents(ctx, kept) },
		func() error { return move(string(kept), d.path(KeptDirectory)) })
}

// eachEntry visits all but the entries that the conversion itself goes by.
func (d dataDirectory) eachEntry(ctx context.Context, visit func(name string) error) error {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if !slices.Contains([]string{lockFile, oldFormatFile, datadir.FormatFile, KeptDirectory, KeptDirectory + unfinished, "lost+found"}, entry.Name()) {
			if err := cmp.Or(visit(entry.Name()), ctx.Err()); err != nil {
				return err
			}
		}
	}
	return err
}

func (d dataDirectory) moveContents(ctx context.Context, to dataDirectory) error {
	err := d.eachEntry(ctx, func(name string) error { return os.Rename(d.path(name), to.path(name)) })
	return cmp.Or(err, durable.Sync(string(to)), durable.Sync(string(d)))
}

// fill has write make the new contents in a directory of their own, which no format's file stands in the way of.
func (d dataDirectory) fill(ctx context.Context, write func(into string) error) error {
	staging := d.path("new" + unfinished)
	contents := dataDirectory(filepath.Join(staging, "data"))
	return inOrder(ctx,
		func() error { return d.eachEntry(ctx, func(name string) error { return os.RemoveAll(d.path(name)) }) },
		func() error { return os.MkdirAll(string(contents), 0o700) },
		func() error { return write(string(contents)) },
		func() error { return giveToOwnerOf(string(d), string(contents)) },
		func() error { return contents.moveContents(ctx, d) },
		func() error { return os.RemoveAll(staging) },
		func() error { return cmp.Or(os.Remove(d.path(oldFormatFile)), durable.Sync(string(d))) })
}
