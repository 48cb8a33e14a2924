package signing

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func open(t testing.TB, files disk.FS) (*Log, Found) {
	t.Helper()
	log, found, err := Open(files, "signing", "note")
	must.Succeed(t, err)
	return log, found
}

func vote(height uint64) Record {
	return Record{Height: height, Data: fmt.Append(nil, "vote at ", height)}
}

// threeVotes returns a disk on which they were synced just before the power went.
func threeVotes(t testing.TB) (*disk.Memory, []Record) {
	files := disk.NewMemory()
	log, _ := open(t, files)
	records := []Record{vote(1), vote(2), vote(3)}
	for _, r := range records {
		log.Append(r)
		must.Succeed(t, log.Sync())
	}
	files.CutPower()
	return files, records
}

func TestMissingStaysMissingUntilSomethingIsSynced(t *testing.T) {
	files := disk.NewMemory()
	for range 2 {
		log, found := open(t, files)
		if found.Condition != Missing {
			t.Fatal(found.Condition)
		}
		must.Succeed(t, log.Sync())
		log.Append(vote(1))
		must.Succeed(t, log.Close())
	}
}

func TestAnyDamageToSyncedRecordsIsCorrupt(t *testing.T) {
	files, _ := threeVotes(t)
	sound, err := disk.ReadFile(files, "signing/log")
	must.Succeed(t, err)
	for offset := range sound {
		flipped, _ := threeVotes(t)
		flipped.Damage("signing/log", int64(offset))
		shortened, _ := threeVotes(t)
		must.Succeed(t, disk.WriteFile(shortened, "signing/log", sound[:offset]))
		for _, files := range []disk.FS{flipped, shortened, flipped, shortened} {
			if _, found := open(t, files); found.Condition != Corrupt || found.Records != nil {
				t.Fatalf("offset %d: %v", offset, found)
			}
		}
	}
}

func TestDamagedMarksNeverHideARecord(t *testing.T) {
	files, records := threeVotes(t)
	marks, err := disk.ReadFile(files, "signing/marks")
	must.Succeed(t, err)
	for offset := range marks {
		files, _ := threeVotes(t)
		files.Damage("signing/marks", int64(offset))
		if _, found := open(t, files); found.Condition != Corrupt && !reflect.DeepEqual(found.Records, records) {
			t.Fatalf("offset %d: %v", offset, found)
		}
	}
	must.Succeed(t, files.Remove("signing/marks"))
	if _, found := open(t, files); found.Condition != Corrupt {
		t.Fatal(found)
	}
}

func TestATornMarkDoesNotExcuseADamagedLastRecord(t *testing.T) {
	files, _ := threeVotes(t)
	marks, log := must.Get(disk.ReadFile(files, "signing/marks")), must.Get(disk.ReadFile(files, "signing/log"))
	must.Succeed(t, disk.WriteFile(files, "signing/marks", marks[:len(marks)-2]))
	files.Damage("signing/log", int64(len(log)-1))
	if _, found := open(t, files); found.Condition != Corrupt {
		t.Error(found.Condition)
	}
}

func TestReplacingACorruptLogNeverRevivesIt(t *testing.T) {
	for steps, failed := 0, true; failed; steps++ {
		files, _ := threeVotes(t)
		files.Damage("signing/log", 80)
		log, _ := open(t, files)
		floor := Record{Height: 9, Pinned: true, Data: []byte("floor")}
		log.Append(floor)
		files.FailAfter(steps, syscall.EIO)
		failed = log.Sync() != nil
		files.CutPower()
		_, found := open(t, files)
		if (found.Condition == Intact || !failed) && !reflect.DeepEqual(found.Records, []Record{floor}) {
			t.Fatalf("step %d: %v", steps, found)
		}
	}
}

// The disk fails at every step in turn, rewrites included, and then tears what was not synced.
func TestTornTailsAreRepairedAndSyncedRecordsKept(t *testing.T) {
	floor := Record{Height: 2, Pinned: true, Data: []byte("floor")}
	large := func(height uint64) Record {
		return Record{Height: height, Data: bytes.Repeat([]byte{byte(height)}, maxForgottenBytes/5)}
	}
	for steps, failed := 0, true; failed; steps++ {
		files := disk.NewMemory()
		log, _ := open(t, files)
		log.Append(Record{Height: 1, Pinned: true})
		log.Append(floor)
		must.Succeed(t, log.Sync())
		files.FailAfter(steps, syscall.ENOSPC)
		synced := floor
		failed = false
		for height := uint64(3); height < 30 && !failed; height++ {
			log.Forget(height - 1)
			log.Append(large(height))
			failed = log.Sync() != nil
			if !failed {
				synced = large(height)
			}
		}
		files.FailAfter(0, nil)
		if failed && log.Sync() == nil {
			t.Fatal("a failure was forgotten")
		}
		files.CutPowerUntidily(rand.New(rand.NewPCG(uint64(steps), 0)))
		_, found := open(t, files)
		held := map[uint64]Record{}
		for _, r := range found.Records {
			held[r.Height] = r
		}
		if !reflect.DeepEqual(held[floor.Height], floor) || !reflect.DeepEqual(held[synced.Height], synced) || len(held) > 10 {
			t.Fatalf("step %d: %v with %d records, synced to height %d", steps, found.Condition, len(held), synced.Height)
		}
	}
}

func FuzzOpen(f *testing.F) {
	files, _ := threeVotes(f)
	log, _ := disk.ReadFile(files, "signing/log")
	marks, _ := disk.ReadFile(files, "signing/marks")
	f.Add(log, marks)
	f.Fuzz(func(t *testing.T, log, marks []byte) {
		write := func() *disk.Memory {
			files := disk.NewMemory()
			must.Succeed(t, errors.Join(disk.WriteFile(files, "signing/log", log), disk.WriteFile(files, "signing/marks", marks)))
			return files
		}
		files := write()
		if _, _, err := Open(files, "signing", "note"); errors.Is(err, record.ErrUnusable) {
			if !bytes.Equal(must.Get(disk.ReadFile(files, "signing/log")), log) || !bytes.Equal(must.Get(disk.ReadFile(files, "signing/marks")), marks) {
				t.Fatal("a record that it can't use has been changed")
			}
			return
		}
		files = write()
		_, first := open(t, files)
		if _, second := open(t, files); !reflect.DeepEqual(first, second) {
			t.Fatalf("found %v and then %v", first, second)
		}
	})
}

func BenchmarkSync(b *testing.B) {
	log, _, err := Open(disk.OS{}, b.TempDir(), b.TempDir()+"/note")
	must.Succeed(b, err)
	defer log.Close()
	for height := uint64(0); b.Loop(); height++ {
		log.Forget(height)
		log.Append(Record{Height: height, Data: make([]byte, 400)})
		must.Succeed(b, log.Sync())
	}
}

func TestHarmToAnOpenLogNeverHidesARecord(t *testing.T) {
	for _, path := range []string{"signing/log", "signing/marks"} {
		for name, harm := range map[string]func(*disk.Memory){
			"flipped":   func(files *disk.Memory) { files.Damage(path, 10) },
			"cut short": func(files *disk.Memory) { must.Do(must.Get(files.Open(path)).Truncate(10)) },
			"emptied":   func(files *disk.Memory) { must.Do(must.Get(files.Open(path)).Truncate(0)) },
			"removed":   func(files *disk.Memory) { must.Do(files.Remove(path)) },
		} {
			files, records := threeVotes(t)
			log, _ := open(t, files)
			harm(files)
			log.Append(vote(4))
			must.Succeed(t, errors.Join(log.Sync(), log.Close()))
			if _, found := open(t, files); found.Condition == Intact && !reflect.DeepEqual(found.Records, append(records, vote(4))) {
				t.Errorf("%s %s: %v", path, name, found)
			}
		}
	}
}

func TestASoundRecordOfAnUnknownKindIsAnError(t *testing.T) {
	files, _ := threeVotes(t)
	must.Get(must.Get(files.Open("signing/log")).Write(appendNumbered(nil, 99, 4, nil)))
	if _, _, err := Open(files, "signing", "note"); !errors.Is(err, record.ErrUnusable) {
		t.Fatal(err)
	}
}

func TestACopyOfTheLogKeepsItsVotesButNothingThatVouchesForThem(t *testing.T) {
	floor := Record{Pinned: true, Data: []byte("floor")}
	reopen := func(directory string, appended ...Record) Found {
		log, found, err := Open(disk.OS{}, directory, directory+".note")
		must.Succeed(t, err)
		for _, r := range appended {
			log.Append(r)
		}
		must.Succeed(t, errors.Join(log.Sync(), log.Close()))
		return found
	}
	for name, putBack := range map[string]func(backup, directory string) error{
		"unpacked": func(backup, directory string) error {
			return errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup)))
		},
		"moved into place": func(backup, directory string) error {
			return errors.Join(os.RemoveAll(directory), os.Rename(backup, directory))
		},
		"written over": func(backup, directory string) (err error) {
			for _, file := range []string{"/log", "/marks"} {
				err = errors.Join(err, os.WriteFile(directory+file, must.Get(os.ReadFile(backup+file)), 0o600))
			}
			return err
		},
	} {
		first, directory, backup := t.TempDir()+"/signing", t.TempDir()+"/signing", t.TempDir()
		reopen(first, floor, vote(1))
		must.Succeed(t, errors.Join(os.CopyFS(backup, os.DirFS(first)), os.Rename(first, directory)))
		if found := reopen(directory, vote(2)); found.Condition != Intact || len(found.Records) != 2 {
			t.Fatalf("%s: the log itself, in a directory that was renamed, is %v", name, found)
		}
		must.Succeed(t, putBack(backup, directory))
		for _, want := range []Condition{Copied, Intact} {
			if found := reopen(directory); found.Condition != want || !reflect.DeepEqual(found.Records, []Record{vote(1)}) {
				t.Errorf("%s: it is %v, want %v with only the first vote", name, found, want)
			}
		}
	}
}

// A home is a signing record on the real file system, in data/signing, with its note beside data.
type home struct {
	*testing.T
	data, directory, aside, note string
}

func newHome(t *testing.T) *home {
	root := t.TempDir()
	return &home{t, root + "/data", root + "/data/signing", root + "/aside", root + "/note"}
}

// run starts the log, saves a floor if that is missing, and votes. meanwhile is called between two votes.
func (h *home) run(meanwhile func() error) Condition {
	log, found, err := Open(disk.OS{}, h.directory, h.note)
	must.Succeed(h, err)
	if len(found.Records) == 0 {
		log.Append(Record{Pinned: true})
	}
	log.Append(vote(1))
	must.Succeed(h, errors.Join(log.Sync(), meanwhile()))
	log.Append(vote(2))
	must.Succeed(h, errors.Join(log.Sync(), log.Close()))
	return found.Condition
}

func nothing() error { return nil }

func (h *home) backUp() error { return os.CopyFS(h.aside, os.DirFS(h.directory)) }

// eachFile calls do with the path of each file in one directory, and the path of that name in another.
func eachFile(from, to string, do func(from, to string) error) (err error) {
	for _, name := range must.Get(disk.OS{}.List(from)) {
		err = errors.Join(err, do(from+"/"+name, to+"/"+name))
	}
	return err
}

func writeOver(from, to string) error { return os.WriteFile(to, must.Get(os.ReadFile(from)), 0o600) }

func (h *home) counter() string {
	return must.Get(filepath.Glob(h.directory + "/" + counterPrefix + "*"))[0]
}

func (h *home) swapBack(path string) error {
	return errors.Join(os.RemoveAll(path), os.Rename(h.aside, path))
}

func TestAnOldLogIsNoticedThoughItIsTheSameFile(t *testing.T) {
	for name, rollBack := range map[string]func(h *home) error{
		"written over in place": func(h *home) error {
			h.run(h.backUp)
			return eachFile(h.aside, h.directory, writeOver)
		},
		"written over, and files that the copy lacks are removed": func(h *home) error {
			h.run(h.backUp)
			return errors.Join(os.Rename(h.counter(), h.note+".gone"), eachFile(h.aside, h.directory, writeOver))
		},
		"only the log and its marks are written over": func(h *home) error {
			h.run(h.backUp)
			return errors.Join(writeOver(h.aside+"/log", h.directory+"/log"), writeOver(h.aside+"/marks", h.directory+"/marks"))
		},
		"its directory is moved aside and back": func(h *home) error {
			must.Succeed(t, os.Rename(h.directory, h.aside))
			h.run(nothing)
			return h.swapBack(h.directory)
		},
		"the data directory is moved aside and back": func(h *home) error {
			must.Succeed(t, os.Rename(h.data, h.aside))
			h.run(nothing)
			return h.swapBack(h.data)
		},
		"hard links of before a restart are put back": func(h *home) error {
			must.Succeed(t, errors.Join(os.Mkdir(h.aside, 0o700), eachFile(h.directory, h.aside, os.Link)))
			h.run(nothing)
			return h.swapBack(h.directory)
		},
	} {
		h := newHome(t)
		h.run(nothing)
		must.Succeed(t, rollBack(h))
		if first, second := h.run(nothing), h.run(nothing); first != Copied || second != Intact {
			t.Errorf("%s: it is %v, and then %v", name, first, second)
		}
	}
}

// The copy is as new as the counter and the note, so only its identity shows that the log itself may be in use elsewhere.
func TestACopyOfTheLogAloneIsNoticed(t *testing.T) {
	h := newHome(t)
	h.run(nothing)
	log := h.directory + "/log"
	must.Succeed(t, errors.Join(os.Rename(log, h.aside), writeOver(h.aside, log)))
	if first, second := h.run(nothing), h.run(nothing); first != Copied || second != Intact {
		t.Errorf("it is %v, and then %v", first, second)
	}
}

func TestACurrentLogIsNotTakenForAnOldOne(t *testing.T) {
	for name, disturb := range map[string]func(h *home) error{
		"moved aside and back, with no run between": func(h *home) error { return errors.Join(os.Rename(h.data, h.aside), h.swapBack(h.data)) },
		"its times are changed": func(h *home) error {
			return eachFile(h.directory, "", func(path, _ string) error { return os.Chtimes(path, time.Time{}, time.Unix(1, 0)) })
		},
		"a power cut undoes the counter's renaming": func(h *home) error {
			return os.Rename(h.counter(), h.directory+"/"+counterPrefix+"1")
		},
		"the note is lost":    func(h *home) error { return os.Remove(h.note) },
		"the note is damaged": func(h *home) error { return os.WriteFile(h.note, make([]byte, 28), 0o600) },
		"the note is of an earlier log, and can't be replaced": func(h *home) error {
			must.Succeed(t, errors.Join(os.Mkdir(h.note+disk.UnfinishedSuffix, 0o700), os.Rename(h.data, h.aside)))
			h.run(nothing)
			return nil
		},
	} {
		h := newHome(t)
		h.run(nothing)
		must.Succeed(t, disturb(h))
		if first, second := h.run(nothing), h.run(nothing); first != Intact || second != Intact {
			t.Errorf("%s: it is %v, and then %v", name, first, second)
		}
	}
}
