package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// A message in the inbox is claimed by renaming it with claimedPrefix and a number. Once it has been acted on, it moves
// to the folder read. A reply is written in the folder staged, and then moves to the outbox, or to receipts if it is a
// receipt.
//
// Each step is a rename. After a power cut, a file that was moving between two directories can be in both. That is why
// a message gets its number before it leaves the inbox: the number shows that the two files are one message.
const (
	inboxFolder    = "inbox"
	outboxFolder   = "outbox"
	readFolder     = "read"
	receiptsFolder = "receipts"
	stateFolder    = "state"
	stagedFolder   = "state/staged"
	journalFile    = "state/journal"

	claimedPrefix = ".claimed-"
	messageSuffix = ".xml"
	receiptSuffix = ".json"
)

type folders struct {
	fs   disk.FS
	root string
}

// An output is a reply or a proof. It is encoded only as it is written, so that many can be at once.
type output struct {
	name   string
	encode func() []byte
	// aliases are further names for the same file.
	aliases []string
	// sameAs, if it is set, names a proof with the same contents that was staged or filed earlier.
	sameAs string
}

var unusualCharacters = regexp.MustCompile(`[^A-Za-z0-9_.-]`)

// numbered makes a name that sorts by its number, and is harmless whatever the back office called a file.
func numbered(number uint64, labels ...string) string {
	const longest = 100
	name := strings.TrimSuffix(fmt.Sprintf("%012d.%s", number, strings.Join(labels, ".")), ".")
	name = unusualCharacters.ReplaceAllString(name, "_")
	return name[:min(len(name), longest)]
}

// splitName is the inverse of numbered. The number is 0 for a name that numbered did not make.
func splitName(name string) (number uint64, label string) {
	digits, label, _ := strings.Cut(strings.TrimSuffix(name, filepath.Ext(name)), ".")
	number, _ = strconv.ParseUint(digits, 10, 64)
	return number, label
}

func (f folders) path(parts ...string) string { return filepath.Join(f.root, filepath.Join(parts...)) }

func (f folders) prepare() (io.Closer, error) {
	for _, folder := range []string{inboxFolder, outboxFolder, readFolder, receiptsFolder, stagedFolder} {
		if err := f.fs.MakeDirectory(f.path(folder)); err != nil {
			return nil, err
		}
	}
	return f.fs.Lock(f.path(stateFolder, "lock"))
}

// checkOneVolume fails if files can't be renamed between the folders. Otherwise the first trade would settle unreported.
// Linux says so before it looks for the file, so no file is needed that the back office might see.
func checkOneVolume(root string) error {
	for _, move := range [][2]string{{inboxFolder, readFolder}, {stagedFolder, outboxFolder}, {stagedFolder, receiptsFolder}} {
		from, to := filepath.Join(root, move[0]), filepath.Join(root, move[1])
		if err := os.Rename(filepath.Join(from, ".absent"), filepath.Join(to, ".absent")); errors.Is(err, syscall.EXDEV) {
			return fmt.Errorf("no file can be moved from %s to %s: put all the gateway's folders on one volume, in one mount", from, to)
		}
	}
	return nil
}

// checkCounts fails if the folders hold files that the journal has not counted, which means that it has been lost or
// set back. To go on would use their numbers again, and overwrite replies that may not have been read.
func (f folders) checkCounts(p progress) error {
	counts := map[string]uint64{outboxFolder: p.Written, receiptsFolder: p.Written, stateFolder: p.Written, readFolder: p.Read}
	if p.Owner == "" {
		counts[stagedFolder] = 0
	}
	for _, folder := range slices.Sorted(maps.Keys(counts)) {
		if highest, err := f.highest(folder); err != nil {
			return err
		} else if highest > counts[folder] {
			return fmt.Errorf("the journal in %s has been lost or set back, since it knows nothing of number %d in %s: "+
				"remove %[1]s, and start with --replay-from", f.path(stateFolder), highest, f.path(folder))
		}
	}
	return nil
}

// markWritten keeps one empty file, named by the count of replies. A backup that is copied over the state leaves it there,
// so checkCounts notices that though the other folders have been emptied.
func (f folders) markWritten(count uint64) error {
	const label = "written"
	old, err := f.fs.List(f.path(stateFolder))
	if err != nil {
		return err
	}
	mark, err := f.fs.Create(f.path(stateFolder, numbered(count, label)))
	if err != nil {
		return err
	}
	for _, name := range old {
		if filepath.Ext(name) == "."+label && name != numbered(count, label) {
			err = errors.Join(err, f.fs.Remove(f.path(stateFolder, name)))
		}
	}
	return errors.Join(err, mark.Close())
}

// highest returns the highest number among the gateway's files in a folder.
func (f folders) highest(folder string) (highest uint64, _ error) {
	names, err := f.fs.List(f.path(folder))
	for _, name := range names {
		if number, _ := splitName(name); number > highest && strings.HasPrefix(name, numbered(number)) {
			highest = number
		}
	}
	return highest, err
}

// recover finishes the moves of files that a crash interrupted. Staged replies up to the number written are delivered, and
// later ones are deleted, since their turn had no commit. Claimed messages that were acted on move to the folder read,
// and it returns the others.
func (f folders) recover(written uint64, wasActedOn func(number uint64) bool) (unread []string, _ error) {
	committed, abandoned, err := f.list(stagedFolder, "", upTo(written))
	for _, name := range abandoned {
		err = errors.Join(err, f.fs.Remove(f.path(stagedFolder, name)))
	}
	done, unread, listErr := f.list(inboxFolder, claimedPrefix, wasActedOn)
	if err := errors.Join(err, listErr); err != nil {
		return nil, err
	}
	return unread, errors.Join(f.deliver(committed), f.retire(done), f.sync(inboxFolder))
}

func upTo(last uint64) func(uint64) bool { return func(number uint64) bool { return number <= last } }

// list returns the names in a folder that start with a prefix, in order and without the prefix. Names whose numbers are
// chosen come first, and the others in rest.
func (f folders) list(folder, prefix string, isChosen func(number uint64) bool) (chosen, rest []string, _ error) {
	names, err := f.fs.List(f.path(folder))
	for _, name := range names {
		name, prefixed := strings.CutPrefix(name, prefix)
		switch number, _ := splitName(name); {
		case !prefixed:
		case isChosen(number):
			chosen = append(chosen, name)
		default:
			rest = append(rest, name)
		}
	}
	return chosen, rest, err
}

func (f folders) sync(names ...string) error {
	for _, folder := range names {
		if err := f.fs.SyncDirectory(f.path(folder)); err != nil {
			return err
		}
	}
	return nil
}

// claim renames messages in the inbox with the numbers after last, and returns them. A file is renamed before it is read,
// so the back office can use the same name again at any moment. The caller syncs.
func (f folders) claim(names []string, last uint64, start func(func())) (claimed []*queued, _ error) {
	times := f.timesOf("", names, start) // The renaming changes them.
	for i, name := range names {
		q := &queued{number: last + 1 + uint64(i), cameAt: times[i].moved}
		q.name = numbered(q.number, strings.TrimSuffix(name, filepath.Ext(name))) + messageSuffix
		if err := f.fs.Rename(f.path(inboxFolder, name), f.path(inboxFolder, claimedPrefix+q.name)); err == nil {
			claimed = append(claimed, q)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return claimed, nil
}

// readMessage reads a file of the inbox. Of a file that is too large it reads only one byte over the limit, which is
// enough for the file to be refused.
func (f folders) readMessage(name string) ([]byte, error) {
	opened, err := f.fs.Open(f.path(inboxFolder, name))
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return io.ReadAll(io.NewSectionReader(opened, 0, iso20022.MaxSize+1))
}

// stage writes files durably. start runs each writer.
func (f folders) stage(files []output, start func(func())) error {
	const maxOpen = 512
	isKnown := func(file output) bool { return file.sameAs != "" }
	for some := range slices.Chunk(slices.DeleteFunc(slices.Clone(files), isKnown), maxOpen) {
		if err := f.writeAll(some, start); err != nil {
			return err
		}
	}
	for _, file := range files {
		if err := f.addAliases(file, start); err != nil {
			return err
		}
	}
	if len(files) == 0 {
		return nil
	}
	return f.sync(stagedFolder)
}

// A linker is a file system with hard links.
type linker interface{ Link(from, to string) error }

// addAliases links to a staged file, since a day's statements may be thousands, and their one proof megabytes. Where the
// file system has no links, or no more for that file, or the file has been taken away, it writes the file again.
func (f folders) addAliases(file output, start func(func())) error {
	links, canLink := f.fs.(linker)
	names, original := file.aliases, file.name
	if file.sameAs != "" {
		names, original = append([]string{file.name}, names...), file.sameAs
	}
	for _, name := range names {
		isLinkedFrom := func(folder string) bool {
			return links.Link(f.path(folder, original), f.path(stagedFolder, name)) == nil
		}
		if canLink && (isLinkedFrom(stagedFolder) || isLinkedFrom(receiptsFolder)) {
			original = name
			continue
		}
		file.name, original = name, name
		if err := f.writeAll([]output{file}, start); err != nil {
			return err
		}
	}
	return nil
}

// writeAll syncs no file until it has written them all, so that the file system commits them together.
func (f folders) writeAll(files []output, start func(func())) error {
	created, failures := make([]disk.File, len(files)), make([]error, len(files))
	sideBySide(start, len(files), func(i int) {
		if created[i], failures[i] = f.fs.Create(f.path(stagedFolder, files[i].name)); failures[i] == nil {
			_, failures[i] = created[i].Write(files[i].encode())
			disk.StartLastSync(created[i])
		}
	})
	sideBySide(start, len(files), func(i int) {
		if created[i] != nil {
			failures[i] = errors.Join(failures[i], created[i].Sync(), created[i].Close())
		}
	})
	return cmp.Or(failures...)
}

func (f folders) deliver(names []string) error {
	isReceipt := func(name string) bool { return strings.HasSuffix(name, receiptSuffix) }
	receipts := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isReceipt(name) })
	if err := f.move(receipts, "", stagedFolder, receiptsFolder); err != nil {
		return err
	}
	return f.move(slices.DeleteFunc(names, isReceipt), "", stagedFolder, outboxFolder)
}

func (f folders) retire(names []string) error {
	return f.move(names, claimedPrefix, inboxFolder, readFolder)
}

func (f folders) move(names []string, prefix, from, to string) error {
	for _, name := range names {
		if err := f.fs.Rename(f.path(from, prefix+name), f.path(to, name)); err != nil {
			return err
		}
	}
	if len(names) == 0 {
		return nil
	}
	return f.sync(to, from)
}

// sharedDisk is the real disk, for files that another user writes or reads.
type sharedDisk struct{ disk.OS }

// Create makes a file that is readable by all, so that the directories' permissions alone decide who may read it.
func (d sharedDisk) Create(path string) (disk.File, error) {
	created, err := d.OS.Create(path)
	if err != nil {
		return nil, err
	}
	return created, os.Chmod(path, 0o644)
}

func (sharedDisk) Link(from, to string) error { return os.Link(from, to) }

// Open opens a message only for reading. It follows no link, which might lead to the
// member's key, and waits on no pipe.
func (d sharedDisk) Open(path string) (disk.File, error) {
	if !strings.HasSuffix(path, messageSuffix) {
		return d.OS.Open(path)
	}
	opened, err := os.OpenFile(path, os.O_RDONLY|plainFileOnly, 0)
	if err != nil {
		return nil, err
	}
	return messageFile{opened}, nil
}

type messageFile struct{ *os.File }

func (messageFile) StartSync() {}

func (m messageFile) Size() int64 {
	size, _ := m.Seek(0, io.SeekEnd)
	return size
}
