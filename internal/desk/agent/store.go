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
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/internal/storage/filelock"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The seed can't be made again. The progress only spares reading the whole history, and any older copy of it is as good.
const seedName, progressName, booksName = "secrets.key", "progress.json", "books.json"

// A store is the agent's directory.
type store struct {
	turn *os.File
	// saved is the cursor's number in the progress on disk.
	saved uint64
}

type progress struct {
	Chain  genesis.Hash
	Member uint64
	Next   receipt.Cursor
	Locks  []savedLock
}

type savedLock struct {
	Body       []byte
	HasStarted bool
}

func (a *Agent) load() error {
	if err := durable.MakeDirectory(a.Directory); err != nil {
		return err
	}
	turn, err := os.OpenFile(filepath.Join(a.Directory, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	if a.store = (&store{turn: turn}); filelock.TryLock(turn) != nil {
		err = fmt.Errorf("another agent is running in %s", a.Directory)
	} else if err = a.loadProgress(); err == nil {
		err = a.loadSeed()
	}
	if err != nil {
		turn.Close()
	}
	return err
}

func (a *Agent) loadSeed() error {
	path := filepath.Join(a.Directory, seedName)
	a.secrets.chain = a.Network.ChainID()
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && a.next != (receipt.Cursor{}) {
		return fmt.Errorf("%s is missing: restore it, or start in an empty directory, and have no secret of the open locks", path)
	} else if errors.Is(err, fs.ErrNotExist) {
		rand.Read(a.secrets.seed[:])
		a.Log.Warn("back up the new secrets", "file", path)
		return durable.WriteFile(path, []byte(a.secrets.seed.String()+"\n"))
	} else if err != nil {
		return err
	}
	if err := a.secrets.seed.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (a *Agent) loadProgress() error {
	path, saved := filepath.Join(a.Directory, progressName), progress{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err = json.Unmarshal(text, &saved)
	for i := 0; i < len(saved.Locks) && err == nil; i++ {
		var side instruction.Instruction
		if err = side.ParseBody(saved.Locks[i].Body); err == nil && side.Lock == nil {
			err = errors.New("a trade has no lock")
		}
		a.locks[side.RefKey()] = newLock(saved.Locks[i].Body, saved.Locks[i].HasStarted)
	}
	if err != nil {
		return fmt.Errorf("%s is damaged; delete it, and the history is read again: %w", path, err)
	}
	if saved.Chain != a.Network.ChainID() || saved.Member != a.Signer.Member {
		return fmt.Errorf("%s is that of member %d on the chain %v", a.Directory, saved.Member, saved.Chain)
	}
	a.next, a.store.saved = saved.Next, saved.Next.Number
	return nil
}

func (a *Agent) save() error {
	a.mutex.Lock()
	now := progress{Chain: a.secrets.chain, Member: a.Signer.Member, Next: a.next}
	for _, l := range a.locks {
		now.Locks = append(now.Locks, savedLock{l.body, l.hasStarted})
	}
	a.mutex.Unlock()
	if now.Next.Number == a.store.saved {
		return nil
	}
	text, _ := json.Marshal(now) // Nothing in it can fail to encode.
	if err := durable.WriteFile(filepath.Join(a.Directory, progressName), text); err != nil {
		return err
	}
	a.store.saved = now.Next.Number
	return nil
}

// keepToBooks fails if a payment that has started would now be made elsewhere.
func (a *Agent) keepToBooks() error {
	path, now, before := filepath.Join(a.Directory, booksName), a.Connector.Books(), map[uint64]string{}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &before)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, l := range a.locks {
		if payer := l.side.To.Member; l.hasStarted && before[payer] != "" && before[payer] != now[payer] {
			return fmt.Errorf("a payment of member %d's has started in %s: keep to that until the trade %s has ended", payer, before[payer], l.side.Ref)
		}
	}
	text, _ = json.Marshal(now) // Nothing in it can fail to encode.
	return durable.WriteFile(path, text)
}

func (s *store) close() error { return s.turn.Close() }
