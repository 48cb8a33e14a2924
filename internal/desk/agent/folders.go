package agent

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// A Bank is how a payment message names a member.
type Bank struct {
	BIC string
	// Account may be empty.
	Account string
}

// Folders is the Connector that writes a pacs.009 in its outbox, and awaits a pacs.002 in its inbox.
//
// Whoever takes a message may delete it, so it must never be written twice. It is therefore written under a hidden name before
// the payment starts, and sending is one rename. If neither name is there, it has been sent. The folder sent has a copy of each,
// so that it is not staged again, and the first final answer, so that no later one can change which secret is revealed.
type Folders struct {
	directory string
	banks     map[uint64]Bank
	log       *slog.Logger

	// turns keep two locks with the same hashes from staging a message while it is sent.
	turns [256]sync.Mutex

	mutex sync.Mutex
	// answered is closed, and replaced, whenever answers have been filed.
	answered chan struct{}
	// complaints has the last that was logged of each file in the inbox.
	complaints map[string]string
}

// OpenFolders makes the folders in a directory. Run must then read the inbox.
func OpenFolders(directory string, banks map[uint64]Bank, log *slog.Logger) (*Folders, error) {
	f := &Folders{directory: directory, banks: banks, log: log, answered: make(chan struct{}), complaints: map[string]string{}}
	return f, errors.Join(durable.MakeDirectory(f.path("outbox")), durable.MakeDirectory(f.path("inbox")), durable.MakeDirectory(f.path("sent")))
}

func (f *Folders) path(names ...string) string {
	return filepath.Join(f.directory, filepath.Join(names...))
}

func nameOf(p Payment) string { return hex.EncodeToString(p.ID[:]) }

func (f *Folders) staged(p Payment) string   { return f.path("outbox", "."+nameOf(p)+".staged") }
func (f *Folders) copyOf(id string) string   { return f.path("sent", id+".pacs.009.xml") }
func (f *Folders) answerTo(id string) string { return f.path("sent", id+".pacs.002.xml") }

// Prepare stages the message.
func (f *Folders) Prepare(_ context.Context, p Payment) error {
	for _, member := range []uint64{p.Payer, p.Payee} {
		if f.banks[member].BIC == "" {
			return Refusal(fmt.Sprintf("member %d has no BIC", member))
		}
	}
	defer f.takeTurn(p)()
	if _, err := os.Stat(f.copyOf(nameOf(p))); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.Publish(f.staged(p), creditTransfer(p, f.banks[p.Payer], f.banks[p.Payee], time.Now()))
}

func (f *Folders) takeTurn(p Payment) (end func()) {
	f.turns[p.ID[0]].Lock()
	return f.turns[p.ID[0]].Unlock
}

// Pay sends the message if it is staged, and waits for its answer.
func (f *Folders) Pay(ctx context.Context, p Payment) error {
	if err := f.send(p); err != nil {
		return err
	}
	for {
		f.mutex.Lock()
		answered := f.answered
		f.mutex.Unlock()
		if answer, err := f.filed(nameOf(p)); err != nil || answer != nil {
			return errors.Join(err, answer.refusal())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-answered:
		}
	}
}

func (f *Folders) send(p Payment) error {
	defer f.takeTurn(p)()
	message, err := os.ReadFile(f.staged(p))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = os.Stat(f.copyOf(nameOf(p))); errors.Is(err, fs.ErrNotExist) { // It started in folders that have been lost.
			err = durable.WriteFile(f.copyOf(nameOf(p)), nil)
		}
		return err
	}
	if err == nil {
		err = durable.WriteFile(f.copyOf(nameOf(p)), message)
	}
	if err == nil {
		err = os.Rename(f.staged(p), f.path("outbox", nameOf(p)+".pacs.009.xml"))
	}
	if err == nil {
		err = durable.Sync(f.path("outbox"))
	}
	return err
}

// Books are the same for all, since a message is only ever staged before its payment starts.
func (f *Folders) Books() map[uint64]string {
	books := map[uint64]string{}
	for member := range f.banks {
		books[member] = "the folders of messages"
	}
	return books
}

// Forget drops a message that has not been sent.
func (f *Folders) Forget(p Payment) { os.Remove(f.staged(p)) }

// filed returns a payment's final answer, or nil.
func (f *Folders) filed(id string) (*answer, error) {
	text, err := os.ReadFile(f.answerTo(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	answers, err := readAnswers(text)
	for i := range answers {
		if answers[i].id == id {
			return &answers[i], nil
		}
	}
	return nil, errors.Join(fmt.Errorf("%s has no answer to it", f.answerTo(id)), err)
}

// Run reads the inbox until ctx ends.
func (f *Folders) Run(ctx context.Context) {
	for pause(ctx, 100*time.Millisecond) {
		f.readInbox()
	}
}

// A report is a file in the inbox.
type report struct {
	name    string
	answers []answer
}

// readInbox files the final answers. A file stays, with a complaint, if it can't be read, contradicts another or is for someone else.
func (f *Folders) readInbox() {
	files, err := os.ReadDir(f.path("inbox"))
	f.complain("", err)
	var reports []report
	said := map[answer]bool{}
	for _, file := range files {
		if !strings.EqualFold(filepath.Ext(file.Name()), ".xml") || !file.Type().IsRegular() {
			continue
		}
		answers, err := readReport(f.path("inbox", file.Name()))
		if err != nil {
			f.complain(file.Name(), err)
			continue
		}
		reports = append(reports, report{file.Name(), answers})
		for _, a := range answers {
			said[answer{id: a.id, isPaid: a.isPaid}] = true
		}
	}
	filed := 0
	for _, r := range reports {
		var faults []error
		for _, a := range r.answers {
			isNew, err := f.file(a, said[answer{id: a.id, isPaid: !a.isPaid}])
			if faults = append(faults, err); isNew {
				filed++
			}
		}
		if err = errors.Join(faults...); err == nil {
			err = os.Remove(f.path("inbox", r.name))
		}
		f.complain(r.name, err)
	}
	if filed > 0 {
		f.mutex.Lock()
		close(f.answered)
		f.answered = make(chan struct{})
		f.mutex.Unlock()
	}
}

func (f *Folders) file(a answer, isContradicted bool) (isNew bool, _ error) {
	switch earlier, err := f.filed(a.id); {
	case err != nil:
		return false, err
	case earlier != nil && earlier.isPaid != a.isPaid:
		return false, fmt.Errorf("it contradicts the answer to %s that has been acted on: settle that with the two parties", a.id)
	case earlier != nil:
		return false, nil
	case isContradicted:
		return false, fmt.Errorf("the inbox says both that %s is paid and that it is rejected: take out what is false", a.id)
	}
	if _, err := os.Stat(f.copyOf(a.id)); err != nil {
		return false, fmt.Errorf("it answers %s, which this agent is not known to have sent: %w", a.id, err)
	}
	return true, durable.WriteFile(f.answerTo(a.id), a.encode())
}

func (f *Folders) complain(name string, err error) {
	if err == nil {
		delete(f.complaints, name)
	} else if f.complaints[name] != err.Error() {
		f.complaints[name] = err.Error()
		f.log.Error("not acted on", "file", f.path("inbox", name), "why", err)
	}
}
