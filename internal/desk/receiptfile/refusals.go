package receiptfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A desk whose instruction is refused or voided pays under a new ref. A restart may then free the old one, and afterwards no chain
// shows that it was ever used. So each desk notes its refusals, even if it keeps no receipts.

// Refusals keeps such notes in a file for each sender, a line of JSON each. Programs may share the files.
type Refusals struct {
	directory string
	verifier  *receipt.Verifier

	mutex sync.Mutex
	// undone has what has been read, by sender and ref. That can't grow, since no client lives through a restart.
	undone map[uint64]map[string]instruction.Outcome
	saved  map[savedNote]bool
}

type savedNote struct {
	sender uint64
	line   string
}

// mostSaved bounds the memory of saved notes, at about 40 MB.
const mostSaved = 1 << 18

// A refusal says that a ref had ended unsettled, on a chain that had had some restarts.
type refusal struct {
	Ref      string              `json:"ref"`
	Outcome  instruction.Outcome `json:"outcome"`
	Height   uint64              `json:"height"`
	Restarts int                 `json:"restarts"`
}

// RefusalsIn touches no file. The verifier is that of the desk's client.
func RefusalsIn(directory string, verifier *receipt.Verifier) *Refusals {
	return &Refusals{directory: directory, verifier: verifier, undone: map[uint64]map[string]instruction.Outcome{}, saved: map[savedNote]bool{}}
}

func (r *Refusals) pathOf(sender uint64) string {
	return filepath.Join(r.directory, fmt.Sprintf("refusals-%d-%.8s.log", sender, r.verifier.History().First().ID.String()))
}

// IsRefusal reports whether a receipt has ended an instruction unsettled, so that the desk may instruct it, or its rest, anew. A repo
// that has opened is none, since its opening leg must settle again.
func IsRefusal(r *receipt.Receipt) bool {
	return r.Outcome.Refused() && r.Outcome != instruction.RefUsed && !r.Progress.Closing
}

// A Batch is notes that have yet to be saved, by sender.
type Batch map[uint64][]byte

// Note adds a receipt to a batch, if it is a refusal or has cancelled a trade.
func (r *Refusals) Note(batch Batch, of *receipt.Receipt) {
	add := func(sender uint64, ref string, outcome instruction.Outcome) {
		line, _ := json.Marshal(refusal{ref, outcome, of.Height, r.verifier.Confirmed()}) // Can't fail: it is all text and numbers.
		batch[sender] = append(append(batch[sender], line...), '\n')
	}
	if in := &of.Instruction; IsRefusal(of) {
		add(in.Sender(), in.Ref, of.Outcome)
	} else if in.Kind == instruction.Cancel && of.Outcome == instruction.Settled && !in.ClosingLeg {
		sender, ref := in.TargetName()
		add(sender, ref, instruction.Cancelled)
	}
}

// Save returns once a batch is on disk.
func (r *Refusals) Save(batch Batch) error {
	for sender, lines := range batch {
		if lines = r.unsaved(sender, lines); len(lines) == 0 {
			continue
		}
		if directory, err := os.Stat(r.directory); err == nil && os.Geteuid() == 0 && isMissing(r.pathOf(sender)) {
			_ = durable.CreateSecret(r.pathOf(sender), nil, directory) // So root doesn't take the file from the desk. Opening it reports any fault.
		}
		file, err := os.OpenFile(r.pathOf(sender), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		err = locked(file, func() error {
			_, err := file.Write(append([]byte("\n"), lines...)) // That ends any line which a killed program has left unfinished.
			return err
		})
		if err := errors.Join(err, file.Sync(), file.Close(), durable.Sync(r.directory)); err != nil {
			return err
		}
		r.noteSaved(sender, lines)
	}
	return nil
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// unsaved leaves out the notes that this program has saved before, as when a caller reads the same events again.
func (r *Refusals) unsaved(sender uint64, lines []byte) (fresh []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for line := range bytes.Lines(lines) {
		if !r.saved[savedNote{sender, string(line)}] {
			fresh = append(fresh, line...)
		}
	}
	return fresh
}

func (r *Refusals) noteSaved(sender uint64, lines []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.saved) > mostSaved {
		clear(r.saved)
	}
	for line := range bytes.Lines(lines) {
		r.saved[savedNote{sender, string(line)}] = true
	}
}

// Undone returns the outcome that an instruction's ref had, if that was a refusal which a restart may have given up. The verifier
// must have all its confirmed restarts.
func (r *Refusals) Undone(in *instruction.Instruction) (_ instruction.Outcome, isUndone bool, err error) {
	if r.verifier.Confirmed() == 0 || in.Kind == instruction.Void {
		return 0, false, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sender := in.Sender()
	if r.undone[sender] == nil {
		r.undone[sender], err = r.read(sender)
	}
	if err != nil && (in.Kind == instruction.Hold || in.Kind == instruction.Cancel) { // These pay nothing, and can't wait.
		return 0, false, nil
	}
	outcome, isUndone := r.undone[sender][in.Ref]
	return outcome, isUndone, err
}

func (r *Refusals) read(sender uint64) (map[string]instruction.Outcome, error) {
	undone, restarts := map[string]instruction.Outcome{}, r.verifier.Restarts()
	text, err := os.ReadFile(r.pathOf(sender))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w. Have that file's owner let you read it, as with chmod or setfacl. Don't delete it: it keeps what was refused before the restart from being paid twice", err)
	}
	for line := range bytes.Lines(text) {
		var noted refusal
		if json.Unmarshal(line, &noted) != nil { // Its program was killed, and so has told nobody.
			continue
		}
		mayLose := func(restart receipt.Restart) bool { return restart.MayGoDeeper || noted.Height >= restart.Common }
		if slices.ContainsFunc(restarts[min(max(noted.Restarts, 0), len(restarts)):], mayLose) {
			undone[noted.Ref] = noted.Outcome
		}
	}
	return undone, nil
}
