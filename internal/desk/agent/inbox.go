package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

const (
	maxReportSize = 16 << 20
	// linkPatience is how long a link has to take a message out of the outbox, once it has passed on its rejection.
	linkPatience = 2 * time.Second
)

// Run reads the inbox until ctx ends.
func (f *Folders) Run(ctx context.Context) {
	for pause(ctx, 100*time.Millisecond) {
		f.readInbox()
	}
}

// A report is a file in the inbox.
type report struct {
	path    string
	digest  [sha256.Size]byte
	answers []answer
	// fault says why it could not be read at all.
	fault error
}

// hearsay is all that the inbox says of one payment.
type hearsay struct{ mayBePaid, isRefused bool }

// errLingers holds a rejection back for a moment, and is no doubt.
var errLingers = errors.New("the rejected message is still in the outbox")

// readInbox files the final answers. A file stays, as a doubt, if any of it is unclear, contradicted or for someone else.
func (f *Folders) readInbox() {
	reports, said, err := f.readReports()
	var doubts []Doubt
	if err != nil {
		doubts = append(doubts, unclearAnswer.because(err))
	}
	hasFiled := false
	for _, r := range reports {
		doubt, fault := unclearAnswer, r.fault
		for _, a := range r.answers {
			isNew, err := f.file(a, said[a.id])
			if hasFiled = hasFiled || isNew; err != nil && (fault == nil || fault == errLingers) {
				doubt, fault = unclearAnswer.of(a.id), err
			}
		}
		if fault == nil {
			fault = f.discard(r)
		}
		if fault != nil && fault != errLingers {
			doubts = append(doubts, doubt.because(fmt.Errorf("%s is not acted on: %w", r.path, fault)))
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.doubts = doubts; hasFiled {
		close(f.answered)
		f.answered = make(chan struct{})
	}
}

var likeID = regexp.MustCompile(`[0-9a-f]{32}`)

func (f *Folders) readReports() (reports []report, said map[string]hearsay, _ error) {
	files, err := os.ReadDir(f.path("inbox"))
	said = map[string]hearsay{}
	for _, file := range files {
		if !strings.EqualFold(filepath.Ext(file.Name()), ".xml") || !file.Type().IsRegular() {
			continue
		}
		r := report{path: f.path("inbox", file.Name())}
		text, err := readBounded(r.path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if r.digest, r.fault = sha256.Sum256(text), err; err == nil {
			r.answers, r.fault = readAnswers(text, f.termsOf, f.finalReasons)
		}
		if r.fault != nil { // It may say anything of the payments that it names.
			for _, id := range likeID.FindAllString(plainName(string(text)), -1) {
				said[id] = hearsay{true, said[id].isRefused}
			}
		}
		for _, a := range r.answers {
			for _, id := range a.named {
				said[id] = hearsay{said[id].mayBePaid || a.mayBePaid, said[id].isRefused || a.Stage == refused}
			}
		}
		reports = append(reports, r)
	}
	return reports, said, err
}

// readBounded returns what it has read even if it fails.
func readBounded(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxReportSize+1))
	if len(text) > maxReportSize {
		return text[:1<<16], cmp.Or(err, fmt.Errorf("it has over %d bytes", maxReportSize))
	}
	return text, err
}

// termsOf returns those of a message that the agent may have sent, or nil.
func (f *Folders) termsOf(id string) (*terms, error) {
	for _, path := range []string{f.copyOf(id), f.likenessOf(id)} {
		if text, err := os.ReadFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if len(bytes.TrimSpace(text)) > 0 {
			return readTerms(text)
		}
	}
	return nil, nil
}

func (f *Folders) file(a answer, said hearsay) (isNew bool, _ error) {
	if a.fault != nil || !a.Stage.isFinal() {
		return false, a.fault
	}
	defer f.takeTurn(a.id)()
	switch earlier, err := f.filed(a.id); {
	case err != nil || earlier.Stage == a.Stage:
		return false, err
	case earlier.Stage != "":
		return false, fmt.Errorf("it contradicts the answer to %s that has been acted on: settle that with the two parties", a.id)
	case said.mayBePaid && said.isRefused:
		return false, fmt.Errorf("the inbox says both that %s is rejected and that it may be paid: take out what is false", a.id)
	}
	if a.Stage == refused {
		if sent, err := f.termsOf(a.id); err != nil || sent == nil || sent.Order != a.order {
			return false, cmp.Or(err, errors.New("the order has been replaced meanwhile"))
		} else if err := f.withdraw(a.id); err != nil {
			return false, err
		}
	}
	return true, durable.WriteFile(f.answerTo(a.id), encodeFinding(a.id, a.Finding))
}

// withdraw sees that a rejected message can't be sent again once the bonds have gone back. It needs the payment's turn.
func (f *Folders) withdraw(id string) error {
	if _, err := os.Stat(f.outgoing(id)); err == nil {
		if f.lingering[id] = cmp.Or(f.lingering[id], time.Now()); time.Since(f.lingering[id]) < linkPatience {
			return errLingers
		}
	}
	delete(f.lingering, id)
	return removeAll(f.staged(id), f.outgoing(id))
}

// discard removes a file that has been acted on. Another may have taken its name since it was read. So it is first given a name
// that nobody else knows, and if it then proves to be another, it stays under that name for the next round.
func (f *Folders) discard(r report) error {
	claimed := f.path("inbox", "claimed-"+rand.Text()+".xml")
	if err := os.Rename(r.path, claimed); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if text, err := readBounded(claimed); err != nil || sha256.Sum256(text) != r.digest {
		return nil
	}
	return os.Remove(claimed)
}
