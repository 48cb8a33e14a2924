package migration

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
)

// A site is what one run works on: a devnet, one home, a directory of homes, or a desk's copy of the genesis file.
type site struct {
	dir      string
	isDevnet bool
	homes    []*home
	// genesisFiles are by path. Homes may share one, so it may be new while a home is still old.
	genesisFiles   map[string]*genesis.File
	oldGenesis     *genesis.File
	oldGenesisPath string
	locks          []io.Closer
}

// A home is a validator's, an observer's, or that of a ledger node on a machine of its own.
type home struct {
	config.Home
	dir string
	// keys are a validator's public vote keys.
	keys         map[bls.PublicKey]string
	data, ledger dataDirectory
	// mayHaveRun means on the new chain, whose first table then no longer says what its keys and its role are.
	mayHaveRun bool
}

func openSite(dir string) (*site, error) {
	s := &site{dir: dir, isDevnet: devnet.IsFounded(dir), genesisFiles: map[string]*genesis.File{}}
	for _, step := range []func() error{s.findHomes, s.readGenesisFiles, s.lockAll} {
		if err := step(); err != nil {
			s.close()
			return nil, err
		}
	}
	return s, nil
}

func (s *site) close() {
	for _, lock := range s.locks {
		lock.Close()
	}
}

func (s *site) findHomes() error {
	if _, err := os.ReadDir(s.dir); err != nil {
		return err
	}
	for _, depth := range []string{"", "*/", "*/*/"} {
		found, _ := fs.Glob(os.DirFS(s.dir), depth+config.FileName) // Can't fail: the pattern is sound.
		for _, path := range found {
			if err := s.addHome(filepath.Join(s.dir, filepath.Dir(path))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *site) addHome(dir string) (err error) {
	h := &home{dir: dir}
	if h.Home, err = config.Load(dir); err != nil {
		return err
	}
	if s.isDevnet { // Its homes name these by where it last ran, and this may be a copy.
		h.Paths.Genesis, h.Paths.Opening = filepath.Join(s.dir, genesisFile), filepath.Join(s.dir, openingFile)
	}
	h.data, h.ledger = dataDirectory(h.Paths.Data), dataDirectory(h.Ledger.Data)
	if !h.IsObserver() {
		if h.keys, err = config.KeyFiles(h.Paths.Key); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if len(h.keys) == 0 && !h.Ledger.IsRemote() {
			return fmt.Errorf("%s: its key %s is missing", dir, h.Paths.Key)
		}
	}
	s.homes = append(s.homes, h)
	return nil
}

func (s *site) readGenesisFiles() (err error) {
	paths := []string{filepath.Join(s.dir, genesisFile)}
	if !exists(paths[0]) {
		paths = nil
	}
	for _, h := range s.homes {
		paths = append(paths, h.Paths.Genesis)
	}
	if len(paths) == 0 {
		return fmt.Errorf("%s is not a devnet's directory, a node's home or a gateway's directory, and has no %s", s.dir, genesisFile)
	}
	for _, path := range paths {
		if path, err = filepath.Abs(path); err == nil && s.genesisFiles[path] == nil {
			s.genesisFiles[path], err = genesis.Load(path)
		}
		if err != nil {
			return err
		}
		if file := s.genesisFiles[path]; file.IsFormat1() {
			s.oldGenesis, s.oldGenesisPath = file, path
		}
	}
	for _, h := range s.homes {
		h.mayHaveRun = s.oldGenesis == nil && !h.data.isOld()
	}
	return nil
}

func (s *site) directories() (all []dataDirectory) {
	for _, h := range s.homes {
		all = append(all, h.data, h.ledger)
	}
	return all
}

// lockAll keeps every node of either build out, and any other migration.
func (s *site) lockAll() error {
	locked := s.directories()
	if s.isDevnet {
		locked = slices.Insert(locked, 0, dataDirectory(s.dir))
	}
	for _, directory := range locked {
		if !exists(string(directory)) {
			continue
		}
		lock, err := directory.lock()
		if err != nil {
			return err
		}
		s.locks = append(s.locks, lock)
	}
	return nil
}

// hasBegun reports whether any old file has been moved.
func (s *site) hasBegun() bool { return slices.ContainsFunc(s.directories(), dataDirectory.hasBegun) }

func (s *site) isDone() bool {
	return s.oldGenesis == nil && !slices.ContainsFunc(s.directories(), dataDirectory.isOld)
}

func (s *site) openChain() (*stored.Chain, error) {
	var paths []string
	for _, directory := range s.directories() {
		if directory.has("alarm") {
			return nil, fmt.Errorf("%s has halted on an alarm, so the operators may not agree on the chain. Resolve that with the old build first", directory)
		}
		paths = append(paths, string(directory))
	}
	return stored.OpenChain(s.oldGenesis, paths)
}

// stake returns how much of a table's stake has its home here.
func (s *site) stake(table *format1.Table) (held, total uint64) {
	keys := map[bls.PublicKey]string{}
	for _, h := range s.homes {
		maps.Copy(keys, h.keys)
	}
	for _, validator := range table.Validators {
		if total += validator.Stake; keys[validator.VoteKey] != "" {
			held += validator.Stake
		}
	}
	return held, total
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
