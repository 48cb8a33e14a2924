package receipt

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// A restart is a handover that the operators sign in place of the old table, and it may undo receipts. A verifier can't
// tell whether the ledger still takes those operators' word. So until its owner has confirmed the restart, it passes neither a
// block that this would give up nor one of the new table, and calls neither false.

// ErrGivenUp means that a proof is of a chain that a restart has given up. What it says did not happen, unless another
// proof shows it.
var ErrGivenUp = chain.ErrGivenUp

// A Restart has been verified.
type Restart struct {
	// ID is what the operators announce, and what a desk's owner confirms.
	ID    genesis.Hash
	Epoch uint32
	// Time is when it was drafted, in Unix milliseconds.
	Time uint64
	// Every block up to the height Common stands. Above Base, none of the old table does. Between the two, only those of
	// the kept chain do.
	Common, Base uint64
	// Trust says what it rests on, and prints as a sentence.
	Trust epoch.Trust
	// MayGoDeeper is set if the restart could not tell how far back a lost chain had parted. Common is then only where its
	// list of blocks ends, and a proof of a lower block is Unproven.
	MayGoDeeper bool
}

// An UnconfirmedRestartError means that the network has been restarted, and that the owner has yet to confirm it.
type UnconfirmedRestartError struct{ Restart }

func (e *UnconfirmedRestartError) Error() string {
	return fmt.Sprintf("the network was restarted on %s, with the common height %d, and you have not confirmed that. %v If the operators have announced this very id, run: tidewater restart confirm %v",
		time.UnixMilli(int64(e.Time)).UTC().Format(time.RFC3339), e.Common, e.Trust, e.ID)
}

// Restarts returns those among the verifier's handovers, oldest first.
func (v *Verifier) Restarts() (restarts []Restart) {
	for _, handover := range v.history.Restarts() {
		restarts = append(restarts, RestartOf(v.history, handover))
	}
	return restarts
}

// CheckCursor refuses a cursor that may be of another chain than the history's. The kept chain uses numbers, heights and
// times again, so to read on from one could skip outcomes. It is for this module's nodes and clients.
func CheckCursor(history *epoch.History, from Cursor) error {
	cuts := history.Cuts()
	if from.Restarts < 0 || from.Restarts > len(cuts) {
		return fmt.Errorf("the cursor counts %d restarts of the network, and %d are known here", from.Restarts, len(cuts))
	}
	common := uint64(math.MaxUint64)
	for _, cut := range cuts[from.Restarts:] {
		common = min(common, cut.Common()|1) // An odd block's results are in its child, which may be given up.
	}
	if from.Restarts == len(cuts) || from.Number == 0 && from.Time == 0 && from.Height <= common {
		return nil
	}
	for _, handover := range history.Restarts()[from.Restarts:] {
		if !handover.Change.Restart.IsTraced() { // The chains may have parted anywhere.
			common = history.First().Origin.Height + 1
		}
	}
	return fmt.Errorf("the cursor is from before a restart, so it may be that %w: take back what you have booked from height %d on, and read on from that height. "+
		"If you have chosen the cursor since the last restart, set its count of restarts to %d", ErrGivenUp, common, len(cuts))
}

// RestartOf describes one of a history's restarts. It is for this module's nodes.
func RestartOf(history *epoch.History, handover *epoch.Handover) Restart {
	change := handover.Change
	made, _ := history.Epoch(change.Number) // It has the hash, which can take milliseconds to work out.
	mayGoDeeper := !change.Restart.IsTraced() && change.Restart.Common() > history.First().Origin.Height
	return Restart{made.ID, change.Number, change.Restart.Time, change.Restart.Common(), handover.Header.Height, history.Trust(handover), mayGoDeeper}
}

// Confirm accepts restarts, by the ids that the operators have announced. Until it has been given those restarts, the
// verifier believes no proof. Call it before the verifier is used.
func (v *Verifier) Confirm(ids ...genesis.Hash) {
	for _, id := range ids {
		if !v.IsConfirmed(id) {
			v.confirmed = append(v.confirmed, id)
		}
	}
}

// IsConfirmed reports whether Confirm has been given a restart's id.
func (v *Verifier) IsConfirmed(id genesis.Hash) bool { return slices.Contains(v.confirmed, id) }

// Confirmed counts the restarts that are confirmed. Whatever the verifier accepts is of the chain that has had just those.
func (v *Verifier) Confirmed() int { return len(v.confirmed) }

// CheckConfirmed returns an *UnconfirmedRestartError if the verifier has a restart that is not confirmed.
func (v *Verifier) CheckConfirmed() error { return v.checkConfirmedUpTo(v.Epoch()) }

func (v *Verifier) checkConfirmedUpTo(number uint32) error {
	for i, cut := range v.history.Cuts() {
		if made, _ := v.history.Epoch(cut.Epoch); cut.Epoch <= number && !slices.Contains(v.confirmed, made.ID) {
			return &UnconfirmedRestartError{v.Restarts()[i]}
		}
	}
	return nil
}

// checkRestarts refuses a block that rests on a restart which is not confirmed, or that a confirmed one may give up unseen.
func (v *Verifier) checkRestarts(block *Block) error {
	if err := v.checkConfirmedUpTo(block.restsOn); err != nil {
		return err
	}
	for _, id := range v.confirmed {
		if !v.history.Knows(id) {
			return &MissingHandoverError{Have: v.Epoch(), Need: v.Epoch() + 1, Restart: id}
		}
	}
	return nil
}

// takeRestart takes the first restart in a list, with the handovers before it, and reports whether there is one.
func (v *Verifier) takeRestart(list []*epoch.Handover) (found bool, _ error) {
	restart, err := v.history.FindRestart(list)
	if restart == nil {
		return false, err
	} else if id := restart.Change.Hash(); err != nil && !slices.Contains(v.confirmed, id) {
		return false, fmt.Errorf("%w. Its id is %v", err, id)
	}
	return true, v.history.TakeRestart(list)
}

// ConfirmedBeside returns where the ids of confirmed restarts are kept, given where the handovers are. Unlike those, they are
// the owner's word, and are not to be copied from anyone.
func ConfirmedBeside(handoversPath string) string {
	return strings.TrimSuffix(handoversPath, ".json") + ".confirmed"
}

// ReadConfirmed returns the ids in such a file, which need not exist.
func ReadConfirmed(path string) (ids []genesis.Hash, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for word := range strings.FieldsSeq(string(text)) {
		var id genesis.Hash
		if id.UnmarshalText([]byte(word)) != nil {
			return nil, fmt.Errorf("%s: %.80q is not the id of a restart", path, word)
		}
		ids = append(ids, id)
	}
	return ids, err
}

// SaveConfirmed adds an id to such a file.
func SaveConfirmed(path string, id genesis.Hash) error {
	ids, err := ReadConfirmed(path)
	if err != nil || slices.Contains(ids, id) {
		return err
	}
	var text []byte
	for _, each := range append(ids, id) {
		text = fmt.Appendln(text, each)
	}
	return durable.Publish(path, text)
}
