package bucket

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

// notes are what a keeper remembers across a restart. If they are lost, it finds all of it out again from the bucket.
type notes struct {
	Bucket store.BucketID
	// Settings are those that were last read.
	Settings settings
	Counts   counts
	Ending   []byte
	// Lacking is the last height that was taken on the bucket's word, because the disk lacked it.
	Lacking  uint64
	Scrubbed uint64
	// The volumes from the number Read on, and below Unread, must be read before the archive counts as whole.
	Read, Unread uint64 `json:",omitempty"`
	Damaged      []shard
	// Confirmed are the files on disk that the bucket has been seen to have too.
	Confirmed []replica.File
	// Restart is the epoch of the last restart that the bucket has been cleared for.
	Restart uint32 `json:",omitempty"`
	// Run names some recent blocks that it has added.
	Run string `json:",omitempty"`

	shelf store.Shelf
	saved []byte
}

const notesName = custody.BucketNotes

func (k *Keeper) loadNotes() error {
	shelf, _, err := k.config.Store.OpenShelf(custody.BucketShelf)
	if err != nil {
		return err
	}
	read, err := readNotes(shelf.Open(notesName))
	if err != nil && !store.IsGap(err) && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	now := extent{counts: read.Counts}
	if now.ending, err = decodeEnding(read.Ending); err != nil || read.Bucket != k.id || k.mayBeGivenUp(now.ending, read.Restart) {
		read, now = notes{Bucket: k.id}, extent{ending: k.firstEnding()}
	}
	k.notes, k.notes.shelf = read, shelf
	k.damage.add(read.Damaged...)
	if k.config.Store.HasBackup() { // It will be removed once the archive is healthy.
		k.notes.Read, k.notes.Unread = 0, now.counts[0]
	}
	k.noteUnchecked()
	k.extend(now)
	return k.saveNotes()
}

func readNotes(file *store.PagedFile, err error) (read notes, _ error) {
	if err != nil {
		return read, err
	}
	defer file.Close()
	if read.saved, err = io.ReadAll(io.NewSectionReader(file, 0, file.Size())); err != nil {
		return notes{}, err
	}
	return read, json.Unmarshal(read.saved, &read)
}

// saveNotes writes nothing unless they have changed.
func (k *Keeper) saveNotes() error {
	n, now := &k.notes, k.extent.Load()
	if n.Damaged = k.damage.list(); n.Counts[0] != now.counts[0] || n.Ending == nil {
		n.Ending = now.ending.append(nil)
	}
	n.Counts = now.counts
	text, err := json.Marshal(n)
	if err != nil || bytes.Equal(text, n.saved) {
		return err
	}
	n.saved = text
	return n.shelf.Write(notesName, func(to io.Writer) error {
		_, err := to.Write(text)
		return err
	})
}
