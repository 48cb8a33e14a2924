package receiptfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A desk whose instruction is refused or voided pays under a new ref. A restart may then free the old one, and afterwards no chain
// shows that it was ever used. So each desk notes its refusals, even if it keeps no receipts. It notes its holds and releases too,
// and the voids that no ref's own receipt shows.

// Refusals keeps such notes in a file for each sender, a line of JSON each. Programs may share the files.
type Refusals struct {
	directory string
	verifier  *receipt.Verifier

	mutex sync.Mutex
	// undone has what has been read, by sender. That can't grow, since no client lives through a restart.
	undone map[uint64]*undoneNotes
	saved  map[savedNote]bool
}

type savedNote struct {
	sender uint64
	line   string
}

// mostSaved bounds the memory of saved notes, at about 40 MB.
const mostSaved = 1 << 18

// A note says that a ref had ended unsettled, or else that a request had acted on it, on a chain that had had some restarts.
type note struct {
	Ref      string              `json:"ref"`
	Outcome  instruction.Outcome `json:"outcome,omitzero"`
	Request  string              `json:"request,omitzero"`
	Height   uint64              `json:"height"`
	Restarts int                 `json:"restarts"`
	// IsOthers marks a request by the side that has not sent the ref.
	IsOthers bool `json:"other_side,omitzero"`
}

type side struct {
	ref      string
	isOthers bool
}

const requestVoid, requestHold, requestRelease = "void", "hold", "release"

func (n note) isBefore(other note) bool {
	order := cmp.Or(cmp.Compare(n.Restarts, other.Restarts), cmp.Compare(n.Height, other.Height))
	return order < 0 || order == 0 && other.Request == requestHold // The order within a block is not known.
}

// undoneNotes are those of one sender's that a restart may have given up, by ref.
type undoneNotes struct {
	refused map[string]instruction.Outcome
	// voided has the last void of each ref, and held each side's last hold or release, unless that stands.
	voided map[string]note
	held   map[side]note
}

// RefusalsIn touches no file. The verifier is that of the desk's client.
func RefusalsIn(directory string, verifier *receipt.Verifier) *Refusals {
	return &Refusals{directory: directory, verifier: verifier, undone: map[uint64]*undoneNotes{}, saved: map[savedNote]bool{}}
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

// Note adds a receipt to a batch, if it is a refusal, has cancelled a trade, or has held or released one.
func (r *Refusals) Note(batch Batch, of *receipt.Receipt) {
	if in := &of.Instruction; IsRefusal(of) {
		r.add(batch, in.Sender(), of, note{Ref: in.Ref, Outcome: of.Outcome})
	} else if in.Kind == instruction.Cancel && of.Outcome == instruction.Settled && !in.ClosingLeg {
		sender, ref := in.TargetName()
		r.add(batch, sender, of, note{Ref: ref, Outcome: instruction.Cancelled})
	} else if sender, ref := in.TargetName(); of.Outcome == instruction.Settled {
		if in.Kind == instruction.Hold {
			r.add(batch, sender, of, note{Ref: ref, Request: requestHold, IsOthers: sender != in.Sender()})
		} else if in.Kind == instruction.Release {
			r.add(batch, sender, of, note{Ref: ref, Request: requestRelease, IsOthers: sender != in.Sender()})
		}
	}
}

// NoteStandIn adds the void of a ref that was used already, which that ref's own receipt doesn't show. standIn may be nil.
func (r *Refusals) NoteStandIn(batch Batch, standIn *receipt.Receipt) {
	if standIn != nil {
		r.add(batch, standIn.Instruction.Sender(), standIn, note{Ref: standIn.Instruction.Target, Request: requestVoid})
	}
}

func (r *Refusals) add(batch Batch, sender uint64, of *receipt.Receipt, noted note) {
	noted.Height, noted.Restarts = of.Height, r.verifier.Confirmed()
	line, _ := json.Marshal(noted) // Can't fail: it is all text and numbers.
	batch[sender] = append(append(batch[sender], line...), '\n')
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
	undone, err := r.undoneOf(in.Sender())
	if err != nil && (in.Kind == instruction.Hold || in.Kind == instruction.Cancel) { // These pay nothing, and can't wait.
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	outcome, isUndone := undone.refused[in.Ref]
	return outcome, isUndone, nil
}

// WasHeld reports whether an instruction's ref was last put on hold, in a block that a restart may have given up.
func (r *Refusals) WasHeld(in *instruction.Instruction) (bool, error) {
	if r.verifier.Confirmed() == 0 {
		return false, nil
	}
	undone, err := r.undoneOf(in.Sender())
	return err == nil && (undone.held[side{in.Ref, false}].Request == requestHold || undone.held[side{in.Ref, true}].Request == requestHold), err
}

// UndoneStandIns returns the refs whose last void by a stand-in a restart may have given up.
func (r *Refusals) UndoneStandIns(sender uint64) ([]string, error) {
	undone, err := r.undoneOf(sender)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(undone.voided)), nil
}

func (r *Refusals) undoneOf(sender uint64) (_ *undoneNotes, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.undone[sender] == nil {
		r.undone[sender], err = r.read(sender)
	}
	return r.undone[sender], err
}

func (r *Refusals) read(sender uint64) (*undoneNotes, error) {
	text, err := os.ReadFile(r.pathOf(sender))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w. Have that file's owner let you read it, as with chmod or setfacl. Don't delete it: it keeps what was refused before the restart from being paid twice", err)
	}
	undone, restarts := &undoneNotes{refused: map[string]instruction.Outcome{}, voided: map[string]note{}, held: map[side]note{}}, r.verifier.Restarts()
	stands := func(_ string, noted note) bool {
		mayLose := func(restart receipt.Restart) bool { return restart.MayGoDeeper || noted.Height >= restart.Common }
		return !slices.ContainsFunc(restarts[min(max(noted.Restarts, 0), len(restarts)):], mayLose)
	}
	for line := range bytes.Lines(text) {
		var noted note
		switch {
		case json.Unmarshal(line, &noted) != nil: // Its program was killed, and so has told nobody.
		case noted.Request == "" && !stands(noted.Ref, noted):
			undone.refused[noted.Ref] = noted.Outcome
		case noted.Request == requestVoid && undone.voided[noted.Ref].isBefore(noted):
			undone.voided[noted.Ref] = noted
		case (noted.Request == requestHold || noted.Request == requestRelease) && undone.held[side{noted.Ref, noted.IsOthers}].isBefore(noted):
			undone.held[side{noted.Ref, noted.IsOthers}] = noted
		}
	}
	maps.DeleteFunc(undone.voided, stands)
	maps.DeleteFunc(undone.held, func(_ side, noted note) bool { return stands(noted.Ref, noted) })
	return undone, nil
}
