package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// A Bank is how a payment message names a member.
type Bank struct {
	BIC string
	// Account may be empty.
	Account string `json:",omitzero"`
}

// Folders is the Connector that writes a pacs.009 in its outbox, and awaits a pacs.002 in its inbox.
//
// Whoever takes a message may delete it, so it must never be written twice. It is therefore written under a hidden name before
// the payment starts, and sending is one rename. If neither name is there, it has been sent. The folder sent has a copy of each,
// against which answers are checked, and the first final answer, so that no later one can change which secret is revealed.
type Folders struct {
	directory string
	banks     map[uint64]Bank
	// finalReasons are the owner's own, beside the standard's.
	finalReasons []string
	turn         *os.File
	// changes counts those to what is staged. Its identity is that of the folders, and a restored outbox has another.
	changes *tally

	// turns keep a message from being staged or dropped while it is sent.
	turns [256]sync.Mutex
	// unsent has the ids of the messages that this process has staged and not sent. A backup by hard links may have touched those.
	unsent sync.Map
	// lingering says since when each rejected message has been seen in the outbox.
	lingering map[string]time.Time

	mutex sync.Mutex
	// answered is closed, and replaced, whenever answers have been filed.
	answered chan struct{}
	// doubts has one for each file that stays in the inbox.
	doubts []Doubt
}

const booksOfFolders = "the folders of messages"

// OpenFolders makes the folders in a directory, and takes them for this process. Run must then read the inbox.
func OpenFolders(directory string, banks map[uint64]Bank, finalReasons []string) (*Folders, error) {
	f := &Folders{directory: directory, banks: banks, finalReasons: finalReasons, answered: make(chan struct{}), lingering: map[string]time.Time{}}
	err := errors.Join(durable.MakeDirectory(f.path("outbox")), durable.MakeDirectory(f.path("inbox")), durable.MakeDirectory(f.path("sent")))
	if err != nil {
		return nil, err
	}
	if f.turn, err = takeTurn(f.path(".folders.lock")); err != nil {
		return nil, err
	}
	if f.changes, err = openTally(f.path("outbox", ".changes-")); err == nil {
		err = errors.Join(durable.RemoveDrafts(f.path("outbox")), durable.RemoveDrafts(f.path("sent")), durable.Sync(directory))
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close frees the folders.
func (f *Folders) Close() error { return f.turn.Close() }

func (f *Folders) path(names ...string) string {
	return filepath.Join(f.directory, filepath.Join(names...))
}

func (f *Folders) staged(id string) string   { return f.path("outbox", "."+id+".staged") }
func (f *Folders) outgoing(id string) string { return f.path("outbox", id+".pacs.009.xml") }
func (f *Folders) copyOf(id string) string   { return f.path("sent", id+".pacs.009.xml") }
func (f *Folders) answerTo(id string) string { return f.path("sent", id+".pacs.002.xml") }

// likenessOf stands in for the copy of a message that may have been sent from folders that are lost.
func (f *Folders) likenessOf(id string) string { return f.path("sent", id+".unknown.xml") }

// markOf has the stamp of the file that was staged. One that a backup brings back has another, even as a hard link.
func (f *Folders) markOf(id string) string { return f.path("sent", id+".staged.json") }

func (f *Folders) takeTurn(id string) (end func()) {
	turn := &f.turns[id[0]<<4^id[1]]
	turn.Lock()
	return turn.Unlock
}

// Route is between the two members' banks.
func (f *Folders) Route(p Payment) (Route, error) {
	for _, member := range []uint64{p.Payer, p.Payee} {
		if f.banks[member].BIC == "" {
			return Route{}, fmt.Errorf("member %d has no BIC", member)
		}
	}
	return Route{Books: booksOfFolders, Debtor: f.banks[p.Payer], Creditor: f.banks[p.Payee], Folders: f.changes.identity}, nil
}

func checkIsByMessage(p Payment) error {
	if p.Route.Books != "" && p.Route.Books != booksOfFolders {
		return fmt.Errorf("the payment belongs in %s", p.Route.Books)
	}
	return nil
}

// Prepare stages the message.
func (f *Folders) Prepare(_ context.Context, p Payment) error {
	if err := checkIsByMessage(p); err != nil {
		return err
	} else if !f.changes.identity.Matches(p.Route.Folders) {
		return errors.New("the payment has started in other folders")
	}
	defer f.takeTurn(p.ID)()
	if _, err := os.Stat(f.copyOf(p.ID)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.changes.advance(1); err != nil {
		return err
	}
	if err := durable.Publish(f.staged(p.ID), creditTransfer(p, time.Now())); err != nil {
		return err
	}
	stamp, err := disk.StampOf(f.staged(p.ID))
	if err != nil {
		return err
	}
	f.unsent.Store(p.ID, true)
	mark, _ := json.Marshal(stamp) // Three numbers can't fail.
	return durable.WriteFile(f.markOf(p.ID), mark)
}

// readStaged returns a message if it is in the very file that was staged, which proves that it has not been sent.
// Otherwise its error is fs.ErrNotExist.
func (f *Folders) readStaged(id string) ([]byte, error) {
	mark, err := os.ReadFile(f.markOf(id))
	if err != nil {
		return nil, err
	}
	var original disk.Stamp
	_, isUnsent := f.unsent.Load(id)
	if present, err := disk.StampOf(f.staged(id)); err != nil {
		return nil, err
	} else if json.Unmarshal(mark, &original) != nil || !original.Matches(present.Identity) || !isUnsent && original.Changed != present.Changed {
		return nil, fs.ErrNotExist
	}
	return os.ReadFile(f.staged(id))
}

// Pay sends the message if it is staged, and waits for its answer.
func (f *Folders) Pay(ctx context.Context, p Payment) (Finding, error) {
	if err := f.send(p); err != nil {
		return Finding{}, err
	}
	for {
		f.mutex.Lock()
		answered := f.answered
		f.mutex.Unlock()
		if found, err := f.Find(ctx, p); err != nil || found.Stage.isFinal() {
			return found, err
		}
		select {
		case <-ctx.Done():
			return Finding{}, ctx.Err()
		case <-answered:
		}
	}
}

// send leaves what is staged in a copy of the folders, since the original may have sent it.
func (f *Folders) send(p Payment) error {
	if err := checkIsByMessage(p); err != nil || !f.changes.identity.Matches(p.Route.Folders) {
		return err
	}
	defer f.takeTurn(p.ID)()
	message, err := f.readStaged(p.ID)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = durable.WriteFile(f.copyOf(p.ID), message)
	}
	if err == nil {
		err = f.changes.advance(1)
	}
	if err == nil {
		if err = os.Rename(f.staged(p.ID), f.outgoing(p.ID)); err == nil {
			f.unsent.Delete(p.ID)
		}
	}
	if err == nil {
		err = durable.Sync(f.path("outbox"))
	}
	if err == nil {
		_ = os.Remove(f.markOf(p.ID)) // One that stays marks nothing.
	}
	return err
}

// Find looks in sent. From then on an answer to the payment is taken, even if sent has no copy of it.
func (f *Folders) Find(_ context.Context, p Payment) (Finding, error) {
	if err := checkIsByMessage(p); err != nil {
		return Finding{}, err
	}
	if found, err := f.filed(p.ID); found.Stage == refused && p.Repeat != "" {
		if sent, err := f.termsOf(p.ID); err != nil || sent == nil || sent.Order != p.ID+p.Repeat { // The folders are from a backup.
			return Finding{}, cmp.Or(err, errors.New("the rejection in sent may be that of an earlier order"))
		}
		return found, nil
	} else if err != nil || found.Stage != "" {
		return found, err
	}
	var found Finding
	if kept, err := os.Stat(f.copyOf(p.ID)); err == nil {
		if found.Stage = ordered; kept.Size() > 0 { // Release 0.3 left an empty one in place of a likeness.
			return found, nil
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return found, err
	}
	if _, err := os.Stat(f.likenessOf(p.ID)); !errors.Is(err, fs.ErrNotExist) {
		return found, err
	}
	return found, durable.WriteFile(f.likenessOf(p.ID), creditTransfer(p, time.Now()))
}

// Stands can't tell, since only a payment on a second network has a place.
func (*Folders) Stands(context.Context, Payment, place) (bool, error) { return false, errElsewhere }

// Present is nowhere.
func (*Folders) Present(Payment) place { return place{} }

// Forget drops a message that has not been sent.
func (f *Folders) Forget(p Payment) error {
	defer f.takeTurn(p.ID)()
	f.unsent.Delete(p.ID)
	return removeAll(f.staged(p.ID), f.markOf(p.ID))
}

// Decide takes back a message that must not leave. It files a fate like an answer, so that one which contradicts it is noticed.
func (f *Folders) Decide(p Payment, word stage) error {
	defer f.takeTurn(p.ID)()
	found, err := f.filed(p.ID)
	switch {
	case err != nil:
		return err
	case word == unsent && found.Stage != "":
		return fmt.Errorf("%s has an answer to it", f.answerTo(p.ID))
	case word == unsent:
		return removeAll(f.staged(p.ID), f.outgoing(p.ID), f.copyOf(p.ID), f.likenessOf(p.ID))
	case word == paid:
		err = removeAll(f.staged(p.ID))
	default:
		err = removeAll(f.staged(p.ID), f.outgoing(p.ID))
	}
	if err != nil || found.Stage != "" || word == closed {
		return err
	}
	return durable.WriteFile(f.answerTo(p.ID), encodeFinding(p.ID, Finding{Stage: word}))
}

// removeAll durably removes those of some files that are there.
func removeAll(paths ...string) error {
	for _, path := range paths {
		err := os.Remove(path)
		if err == nil {
			err = durable.Sync(filepath.Dir(path))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// filed returns a payment's final answer, if it has one.
func (f *Folders) filed(id string) (Finding, error) {
	text, err := os.ReadFile(f.answerTo(id))
	if errors.Is(err, fs.ErrNotExist) {
		return Finding{}, nil
	} else if err != nil {
		return Finding{}, err
	}
	found, err := decodeFinding(id, text)
	if err != nil {
		return Finding{}, fmt.Errorf("%s: %w", f.answerTo(id), err)
	}
	return found, nil
}

// Doubts are the files that stay in the inbox.
func (f *Folders) Doubts() []Doubt {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.doubts
}
