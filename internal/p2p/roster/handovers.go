package roster

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// HandoverDirectory is inside the data directory.
const HandoverDirectory = "handovers"

// Handovers keeps a history's handovers on disk for ever. Nothing can be verified without them, and a handover that
// every node has lost can't be made again. So every node keeps them all, each in a file of its own.
type Handovers struct {
	files     disk.FS
	directory string
	history   *epoch.History

	// saved is the epoch up to which all handovers are on disk.
	saved uint32
	// restarts is how many restarts the history had then.
	restarts int
	// cameAhead says that the history had handovers from elsewhere when it was opened, so saved has yet to be checked.
	cameAhead bool
	// stranded are handovers that were read intact, but can't be added to the history yet. An earlier handover is
	// damaged, and must be fetched again first.
	stranded []*epoch.Handover
}

// OpenHandovers extends a history with the handovers that are on disk.
func OpenHandovers(files disk.FS, data string, history *epoch.History, log *slog.Logger) (*Handovers, error) {
	if err := files.MakeDirectory(filepath.Join(data, HandoverDirectory)); err != nil {
		return nil, err
	}
	h, err := ReadHandovers(files, data, history, log)
	if err != nil {
		return nil, err
	}
	// A killed process may have left a rename unsynced, and we are about to rely on it.
	return h, files.SyncDirectory(h.directory)
}

// ReadHandovers is OpenHandovers without any write, so another process may call it while the node runs.
func ReadHandovers(files disk.FS, data string, history *epoch.History, log *slog.Logger) (*Handovers, error) {
	h := &Handovers{files: files, directory: filepath.Join(data, HandoverDirectory), history: history, cameAhead: history.Latest().Number > 0}
	names, err := files.List(h.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, disk.UnfinishedSuffix) }) {
		path := filepath.Join(h.directory, name)
		switch handover, err := readHandover(files, path); {
		case errors.Is(err, record.ErrCorrupt):
			log.Warn("a handover is damaged, and will be fetched again", "file", path)
		case err != nil:
			return nil, fmt.Errorf("%s has been left as it is: %w", path, err)
		default:
			h.stranded = append(h.stranded, handover)
		}
	}
	if err := h.Resume(); err != nil {
		return nil, err
	}
	h.saved, h.restarts = history.Latest().Number, len(history.Cuts())
	return h, nil
}

func readHandover(files disk.FS, path string) (*epoch.Handover, error) {
	contents, err := disk.ReadFile(files, path)
	if err == nil {
		contents, err = record.CheckPage(contents, 0)
	}
	if err != nil {
		return nil, err
	}
	handover, err := epoch.DecodeHandover(contents)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", record.ErrUnusable, err)
	}
	return handover, nil
}

// Save writes the handovers that the history has gained, and returns once they are on disk. Calls may not overlap.
func (h *Handovers) Save() error {
	if restarts := len(h.history.Cuts()); restarts > h.restarts || h.cameAhead {
		if err := h.setAsideGivenUp(); err != nil {
			return err
		}
		h.restarts, h.cameAhead = restarts, false
	}
	for _, next := range h.history.Handovers(h.saved, math.MaxInt) {
		if err := disk.WriteFile(h.files, h.path(next), record.AppendChecksum(next.Append(nil), 0, 0)); err != nil {
			return err
		}
		h.saved = next.Change.Number
	}
	return nil
}

// setAsideGivenUp moves away the handovers that a restart has dropped from the history, the newest first. What is left on
// disk is then always a line from the genesis, whenever the power fails.
func (h *Handovers) setAsideGivenUp() error {
	names, err := h.files.List(h.directory)
	if err != nil {
		return err
	}
	kept := map[string]bool{}
	h.saved = 0
	for _, own := range h.history.Handovers(0, math.MaxInt) {
		saved, err := readHandover(h.files, h.path(own))
		if err != nil || saved.Change.Hash() != own.Change.Hash() {
			break
		}
		h.saved, kept[h.path(own)] = own.Change.Number, true
	}
	for _, name := range slices.Backward(names) {
		if path := filepath.Join(h.directory, name); !kept[path] {
			if err := h.files.Rename(path, filepath.Join(filepath.Dir(h.directory), "handover-"+name+".aside")); err != nil {
				return err
			}
			if err := h.files.SyncDirectory(h.directory); err != nil {
				return err
			}
		}
	}
	return h.files.SyncDirectory(filepath.Dir(h.directory))
}

// Resume adds the stranded handovers to the history, as far as the history now has the epochs that they follow. It may
// overlap with Save.
func (h *Handovers) Resume() error {
	for ; len(h.stranded) > 0; h.stranded = h.stranded[1:] {
		err := h.history.Recall(h.stranded[0])
		if errors.Is(err, epoch.ErrOtherBase) {
			return nil
		} else if err != nil && !errors.Is(err, epoch.ErrGivenUp) {
			return fmt.Errorf("%s has been left as it is: %w: %w", h.path(h.stranded[0]), record.ErrUnusable, err)
		}
	}
	return nil
}

func (h *Handovers) path(handover *epoch.Handover) string {
	return filepath.Join(h.directory, fmt.Sprintf("%010d", handover.Change.Number))
}
