package node_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/watchdog"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// ledgerHome, in the environment, makes the test binary the ledger node of that home.
const ledgerHome = "TIDEWATER_TEST_LEDGER_HOME"

// slowSync is twice as long as a ledger node may hang.
const slowSync = 12 * watchdog.Interval

func TestMain(m *testing.M) {
	home := os.Getenv(ledgerHome)
	if home == "" {
		os.Exit(m.Run())
	}
	must.Do(os.WriteFile(filepath.Join(home, "pid"), []byte(strconv.Itoa(os.Getpid())), 0o600))
	must.Do(node.RunLedgerNode(context.Background(), node.Options{Home: must.Get(config.Load(home)), FS: hauntedDisk{home: home}, Now: time.Now, Log: os.Stderr}))
}

// A hauntedDisk's next sync never returns if the home has a file "deadlock", and computes for a long time if it has a file "slow".
type hauntedDisk struct {
	disk.OS
	home string
}

type hauntedFile struct {
	disk.File
	home string
}

func (d hauntedDisk) Create(path string) (disk.File, error) { return d.haunt(d.OS.Create(path)) }
func (d hauntedDisk) Open(path string) (disk.File, error)   { return d.haunt(d.OS.Open(path)) }

func (d hauntedDisk) haunt(file disk.File, err error) (disk.File, error) {
	return hauntedFile{file, d.home}, err
}

func (f hauntedFile) Sync() error {
	if os.Remove(filepath.Join(f.home, "deadlock")) == nil {
		select {}
	}
	if os.Remove(filepath.Join(f.home, "slow")) == nil {
		for began := time.Now(); time.Since(began) < slowSync; {
		}
	}
	return f.File.Sync()
}

// withLedgerProcess returns the only validator of a network, whose ledger node is a process of its own. Every receipt needs that.
func withLedgerProcess(t *testing.T) (v *validator, home string) {
	v = startNetwork(t, 1).validators[0]
	home = filepath.Join(v.cluster.Dir, "validators", "0")
	v.stop()
	v.run(func(ctx context.Context, options node.Options) error {
		options.LedgerCommand = func(ctx context.Context) (*exec.Cmd, error) {
			command := exec.CommandContext(ctx, os.Args[0])
			command.Env, command.Stderr = append(os.Environ(), ledgerHome+"="+home), t.Output()
			return command, nil
		}
		return node.Run(ctx, options)
	})
	v.transfer("before")
	return v, home
}

func TestALedgerNodeThatHangsIsReplaced(t *testing.T) {
	for name, hang := range map[string]func(home string) error{
		"stopped": func(home string) error {
			return syscall.Kill(must.Get(strconv.Atoi(string(must.Get(os.ReadFile(filepath.Join(home, "pid")))))), syscall.SIGSTOP)
		},
		"deadlocked": func(home string) error { return os.WriteFile(filepath.Join(home, "deadlock"), nil, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			v, home := withLedgerProcess(t)
			v.check(hang(home))
			select {
			case err := <-v.ledgerEnded:
				if !errors.Is(err, watchdog.ErrHung) {
					t.Errorf("it ended with: %v", err)
				}
			case <-time.After(patience):
				t.Fatal("it hangs on")
			}
			v.transfer("after")
		})
	}
}

func TestALedgerNodeThatIsSlowIsNotReplaced(t *testing.T) {
	v, home := withLedgerProcess(t)
	v.check(os.WriteFile(filepath.Join(home, "slow"), nil, 0o600))
	v.transfer("during")
	v.transfer("after")
	if len(v.ledgerEnded) > 0 {
		t.Errorf("it ended with: %v", <-v.ledgerEnded)
	}
}
