package agent

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/internal/storage/filelock"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	// The seed and the log can't be made again.
	seedName, logName = "secrets.key", "payments.log"
	// lengthStem begins the name of the tally that has the log's length.
	lengthStem = "payments.length-"
	// The progress only spares reading the whole history, and any older copy of it is as good.
	progressName = "progress.json"
	// booksName marks a directory of release 0.3, which had no log.
	booksName = "books.json"
	// idleHeights is how many blocks with nothing for the agent pass before the progress is saved all the same.
	idleHeights = 1024
)

// A store is the agent's directory.
type store struct {
	turn *os.File
	// saved is the cursor in the progress on disk.
	saved receipt.Cursor
}

type progress struct {
	Chain  genesis.Hash
	Member uint64
	Next   receipt.Cursor
	Locks  []savedLock
}

type savedLock struct {
	steps
	// HasStarted is all that release 0.3 kept of a lock's steps.
	HasStarted bool
}

func (a *Agent) path(names ...string) string {
	return filepath.Join(a.Directory, filepath.Join(names...))
}

// takeTurn locks a file for this process.
func takeTurn(path string) (*os.File, error) {
	turn, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err == nil && filelock.TryLock(turn) != nil {
		return nil, errors.Join(fmt.Errorf("another agent is running in %s", filepath.Dir(path)), turn.Close())
	}
	return turn, err
}

func (a *Agent) load() error {
	if err := durable.MakeDirectory(a.path(decidedName)); err != nil {
		return err
	}
	turn, err := takeTurn(a.path("lock"))
	if err != nil {
		return err
	}
	a.store, a.secrets.chain = &store{turn: turn}, a.Network.ChainID()
	if a.payments, err = openPaymentLog(a.path(logName)); err != nil {
		return errors.Join(err, turn.Close())
	}
	if err = a.loadFiles(); err != nil {
		return errors.Join(err, a.Close())
	}
	return nil
}

func (a *Agent) loadFiles() error {
	if h := a.payments.heading; h != nil {
		if err := a.checkOwner(h.Chain, h.Member); err != nil {
			return err
		}
	}
	path := a.path(seedName)
	text, err := keyfile.Read(path)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		rand.Read(a.secrets.seed[:])
	} else if err != nil {
		return err
	} else if err := a.secrets.seed.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := a.loadProgress(); err != nil {
		return err
	}
	if isNew && (a.next != (receipt.Cursor{}) || len(a.payments.entries) > 0) {
		return fmt.Errorf("%s is missing: restore it, or start in an empty directory, and have no secret of the open locks", path)
	}
	if err := a.headLog(isNew); err != nil || !isNew {
		return err
	}
	a.Log.Warn("back up the new secrets", "file", path)
	return durable.WriteFile(path, []byte(a.secrets.seed.String()+"\n"))
}

func (a *Agent) checkOwner(chain genesis.Hash, member uint64) error {
	if chain != a.secrets.chain || member != a.Signer.Member {
		return fmt.Errorf("%s is that of member %d on the chain %v", a.Directory, member, chain)
	}
	return nil
}

// headLog gives the log a new heading, unless it is the very file that the last run wrote, whole and for these secrets.
func (a *Agent) headLog(hasNewSecrets bool) error {
	identity, err := disk.OS{}.Identify(a.path(logName))
	if err != nil {
		return err
	}
	_, err = os.Stat(a.path(booksName))
	hasBooks := err == nil
	if !hasBooks && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	last, next := a.payments.heading, heading{Chain: a.secrets.chain, Member: a.Signer.Member, Seed: a.secrets.seed.Hash(), File: identity,
		Tally: a.payments.length.identity, Damaged: a.payments.damaged}
	isWhole := last != nil && last.Seed == next.Seed && last.File.Matches(identity) && last.Tally.Matches(next.Tally) && last.Damaged == next.Damaged
	first := line{Heading: &next}
	switch {
	case hasNewSecrets:
		next.Gap = gap{HoldsOlder: true, HasNewSecrets: true}
	case hasBooks && (last == nil && next.Damaged == 0 || isWhole && (last.Gap.HasNewSecrets || !last.Gap.HoldsOlder)):
		// This may be a backup from before the upgrade, so what has started is looked for, and never taken up.
		next.Gap, first.IsLoss = gap{Restarts: a.next.Restarts}, true
	case isWhole && !hasBooks:
		return nil
	default:
		a.Log.Warn("the log of payments is missing, damaged or a copy, so no older lock is paid for without your word", "file", a.path(logName))
		next.Gap, first.IsLoss = gap{HoldsOlder: true}, true
		if err := a.dropOldDecisions(); err != nil {
			return err
		}
	}
	if err := a.payments.add(first); err != nil || !hasBooks {
		return err
	}
	return removeAll(a.path(booksName))
}

func (a *Agent) loadProgress() error {
	path, saved := a.path(progressName), progress{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err = json.Unmarshal(text, &saved)
	for i := 0; i < len(saved.Locks) && err == nil; i++ {
		s := saved.Locks[i].steps
		if s.Locked == (place{}) { // Release 0.3 didn't note where.
			if s.Locked = (place{1, saved.Next.Restarts}); saved.Locks[i].HasStarted {
				s.Started = s.Locked
			}
		}
		var l *lock
		if l, err = a.newLock(s); err == nil {
			a.locks[l.side.RefKey()] = l
		}
	}
	if err != nil {
		return fmt.Errorf("%s is damaged; delete it, and the history is read again: %w", path, err)
	}
	a.next, a.store.saved = saved.Next, saved.Next
	return a.checkOwner(saved.Chain, saved.Member)
}

func (a *Agent) save() error {
	a.mutex.Lock()
	now, saved := progress{Chain: a.secrets.chain, Member: a.Signer.Member, Next: a.next}, a.store.saved
	for _, l := range a.locks {
		now.Locks = append(now.Locks, savedLock{l.steps, l.hasStarted()})
	}
	a.mutex.Unlock()
	end := a.payments.gap().End
	if now.Next.Number == saved.Number && now.Next.Restarts == saved.Restarts && now.Next.Height < saved.Height+idleHeights && (saved.Height >= end || now.Next.Height < end) {
		return nil
	}
	text, _ := json.Marshal(now) // Nothing in it can fail to encode.
	if err := durable.WriteFile(a.path(progressName), text); err != nil {
		return err
	}
	a.store.saved = now.Next
	return nil
}
