package agent

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// A line of the log is a checksum, and then one of these as JSON.
type line struct {
	Heading *heading   `json:",omitzero"`
	Entry   *entry     `json:",omitzero"`
	Ended   *endedLock `json:",omitzero"`
	// IsLoss comes with a heading, and says that lines may be missing before this one.
	IsLoss bool `json:",omitzero"`
}

// A heading says whose log it is, and what it may lack. The last one counts.
type heading struct {
	Chain  genesis.Hash
	Member uint64
	// Seed is the hash of the secrets, and File and Tally tell the log and its length from copies, which may be old ones.
	Seed        instruction.Hash
	File, Tally disk.Identity
	// Damaged counts the lines before it that have the wrong checksum.
	Damaged int `json:",omitzero"`
	Gap     gap
}

// An entry is the state of one payment. It is replaced, and never changed.
type entry struct {
	Payment
	Finding
	// IsUndone says that it had been paid when a restart of the other network gave that up.
	IsUndone bool `json:",omitzero"`
	// IsStale says that later lines about it may have been lost.
	IsStale bool `json:",omitzero"`
}

// An endedLock lets the agent go back to where a restart began, without the history before that.
type endedLock struct {
	steps
	Ended place
	// Delivered is the payment for which the buyer has got the bonds, if it has.
	Delivered paymentKey `json:",omitzero"`
}

// A paymentLog is the agent's memory. It only grows, and no call that adds to it returns before that is on the disk.
type paymentLog struct {
	file disk.File
	// syncing lets one sync serve all the lines that were written while the last was under way.
	syncing sync.Mutex
	synced  int64
	// length is how far the log is known to have come. No line beyond that has been acted on.
	length *tally

	mutex sync.Mutex
	// broken is set once a sync has failed, since no later one would write what it has left out.
	broken  error
	heading *heading
	damaged int
	entries map[paymentKey]*entry
	// deliveries says where each payment's bonds were last seen to be delivered.
	deliveries map[paymentKey]place
	// unreviewed has the payments that unpaired has yet to find in order, so that it needn't go through them all.
	unreviewed map[paymentKey]bool
}

// errOvertaken means that an entry has been replaced since it was read, as by the owner's word.
var errOvertaken = errors.New("the payment has been decided meanwhile")

func openPaymentLog(path string) (*paymentLog, error) {
	file, err := disk.OS{}.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = disk.OS{}.Create(path)
	}
	if err != nil {
		return nil, err
	}
	disk.DropCache(file)
	l := &paymentLog{file: file, entries: map[paymentKey]*entry{}, deliveries: map[paymentKey]place{}, unreviewed: map[paymentKey]bool{}}
	l.synced, l.damaged, err = scan(file, file.Size(), l.apply)
	if err == nil { // What follows the last line end was torn by a crash, and has not been acted on.
		err = errors.Join(file.Truncate(l.synced), file.Sync(), disk.OS{}.SyncDirectory(filepath.Dir(path)))
	}
	if err == nil {
		l.length, err = openTally(filepath.Join(filepath.Dir(path), lengthStem))
	}
	if err == nil && l.length.count > l.synced { // An older log has been written over it.
		err = l.length.renew()
	}
	if err == nil {
		err = l.length.advance(l.synced - l.length.count)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return l, nil
}

// scan visits the sound lines, and returns where the last whole one ends, and how many are damaged.
func scan(file io.ReaderAt, size int64, visit func(line)) (end int64, damaged int, _ error) {
	for lines := bufio.NewReader(io.NewSectionReader(file, 0, size)); ; {
		text, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return end, damaged, nil
		} else if err != nil {
			return 0, 0, err
		}
		end += int64(len(text))
		var read line
		if _, record, _ := bytes.Cut(text[:len(text)-1], []byte(" ")); !bytes.Equal(text, appendChecked(nil, record)) {
			damaged++
		} else if err := json.Unmarshal(record, &read); err != nil {
			return 0, 0, err
		} else {
			visit(read)
		}
	}
}

func appendChecked(text, record []byte) []byte {
	return fmt.Appendf(text, "%08x %s\n", crc32.ChecksumIEEE(record), record)
}

func (l *paymentLog) apply(read line) {
	switch {
	case read.Heading != nil:
		l.heading = read.Heading
	case read.Entry != nil:
		l.entries[read.Entry.key()], l.unreviewed[read.Entry.key()] = read.Entry, true
	case read.Ended != nil && read.Ended.Delivered != "":
		l.deliveries[read.Ended.Delivered], l.unreviewed[read.Ended.Delivered] = read.Ended.Ended, true
	}
	if !read.IsLoss {
		return
	}
	for key, e := range l.entries {
		if !e.Stage.isFinal() {
			l.entries[key] = new(*e)
			l.entries[key].IsStale = true
		}
	}
}

// add appends lines.
func (l *paymentLog) add(lines ...line) error { return l.addIf(func() bool { return true }, lines) }

// replace appends a payment's next entry, unless old is no longer its last.
func (l *paymentLog) replace(old *entry, next entry) (*entry, error) {
	return &next, l.addIf(func() bool { return l.entries[next.key()] == old }, []line{{Entry: &next}})
}

func (l *paymentLog) addIf(isCurrent func() bool, lines []line) error {
	var text []byte
	for _, added := range lines {
		record, err := json.Marshal(added)
		if err != nil {
			return err
		}
		text = appendChecked(text, record)
	}
	if err := l.write(isCurrent, lines, text); err != nil {
		return err
	}
	return l.sync()
}

func (l *paymentLog) write(isCurrent func() bool, lines []line, text []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.broken != nil {
		return l.broken
	} else if !isCurrent() {
		return errOvertaken
	}
	size := l.file.Size()
	if _, err := l.file.Write(text); err != nil {
		l.broken = l.file.Truncate(size)
		return err
	}
	for _, added := range lines {
		l.apply(added)
	}
	return nil
}

// sync returns once all that has been written is on the disk.
func (l *paymentLog) sync() error {
	wanted, _ := l.state()
	l.syncing.Lock()
	defer l.syncing.Unlock()
	size, broken := l.state()
	if broken != nil || l.synced >= wanted {
		return broken
	}
	err := l.file.Sync()
	if err == nil {
		err = l.length.advance(size - l.synced)
	}
	if err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.broken = fmt.Errorf("the log of payments can't be synced, so mend the disk and start the agent again: %w", err)
		return l.broken
	}
	l.synced = size
	return nil
}

func (l *paymentLog) state() (size int64, broken error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.file.Size(), l.broken
}

// find returns a payment's entry, or nil, and where its bonds were delivered. Call sync before you act on either.
func (l *paymentLog) find(key paymentKey) (*entry, place) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entries[key], l.deliveries[key]
}

// placed returns the entries that have a place on a second network.
func (l *paymentLog) placed() (found []*entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, e := range l.entries {
		if e.At != (place{}) {
			found = append(found, e)
		}
	}
	return found
}

// unpaired returns the payments that may have been made and have no delivery on the present chain, or were undone after one.
func (l *paymentLog) unpaired(r restarts) (found []*entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key := range l.unreviewed {
		if e, isDelivered := l.entries[key], r.keep(l.deliveries[key]); e != nil && (isDelivered && e.IsUndone || !isDelivered && e.Stage.mayHaveMoved()) {
			found = append(found, e)
		} else {
			delete(l.unreviewed, key)
		}
	}
	return found
}

func (l *paymentLog) gap() gap {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.heading.Gap
}

// withGap returns the line that replaces the gap.
func (l *paymentLog) withGap(g gap) line {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next := *l.heading
	next.Gap = g
	return line{Heading: &next}
}

// eachEnded visits every lock that has been seen to end, on any chain.
func (l *paymentLog) eachEnded(visit func(*endedLock)) error {
	size, _ := l.state()
	_, _, err := scan(l.file, size, func(read line) {
		if read.Ended != nil {
			visit(read.Ended)
		}
	})
	return err
}

func (l *paymentLog) close() error { return l.file.Close() }
