package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// A laboratory says where and at what size trials run.
type laboratory struct {
	program, out, size string
	// untimed leaves out the promises that a slow machine would break.
	untimed bool
}

// folders are one trial's.
type folders struct{ root, workload, results, data string }

func (lab laboratory) foldersOf(t trial) folders {
	root := filepath.Join(lab.out, t.name)
	return folders{root, filepath.Join(root, "workload"), filepath.Join(root, "results"), filepath.Join(root, "data")}
}

func (lab laboratory) run(ctx context.Context, t trial) *result {
	in, r := lab.foldersOf(t), &result{name: t.name}
	if err := lab.prepare(ctx, t, in); err != nil {
		r.require(false, "%v", err)
		return r
	}
	defer in.discardBulk()
	stopWatching := watchLoad(&r.load)
	err := lab.call(ctx, in, t.environment, t.bench, "bench", "--workload", in.workload, "--out", in.results, "--data", in.data)
	stopWatching()
	if unread := r.read(in); unread != nil {
		r.require(false, "%v", cmp.Or(err, unread))
		return r
	}
	if t.forgery {
		r.judgeForgery(in)
		return r
	}
	r.require(err == nil || r.Err() != nil, "%v", err)
	if !lab.untimed {
		promptly(r)
	}
	for _, demand := range append(t.demands, always) {
		demand(r)
	}
	return r
}

func (lab laboratory) prepare(ctx context.Context, t trial, in folders) error {
	if err := errors.Join(os.RemoveAll(in.root), os.MkdirAll(in.root, 0o755)); err != nil {
		return err
	}
	if err := lab.call(ctx, in, nil, lab.size+" "+t.flags, "workload", "--out", in.workload); err != nil || t.faults == "" {
		return err
	}
	return os.WriteFile(filepath.Join(in.workload, workload.FaultsFile), []byte(t.faults), 0o644)
}

// call runs one of the program's commands, and fails with the last line that it printed.
func (lab laboratory) call(ctx context.Context, in folders, environment []string, flags string, arguments ...string) error {
	command := exec.CommandContext(ctx, lab.program, append(arguments, strings.Fields(flags)...)...)
	command.Env = append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		text := strings.TrimSpace(string(output))
		err = fmt.Errorf("%s: %w: %s", arguments[0], err, text[strings.LastIndex(text, "\n")+1:])
	}
	return errors.Join(err, os.WriteFile(filepath.Join(in.root, arguments[0]+".log"), output, 0o644))
}

// discardBulk leaves the validators' logs, and removes gigabytes of their disks.
func (in folders) discardBulk() {
	disks, _ := filepath.Glob(filepath.Join(in.data, "*/*/data*"))
	ledgers, _ := filepath.Glob(filepath.Join(in.data, "*/*/ledger"))
	disks = append(disks, ledgers...)
	for _, disk := range disks {
		os.RemoveAll(disk)
	}
}

// watchLoad notes the highest load average, since an overloaded machine misses
// time limits through no fault of the ledger's.
func watchLoad(highest *float64) (stop func()) {
	done := make(chan struct{})
	go func() {
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-ticks:
				if system, err := procfs.NewDefaultFS(); err == nil {
					if load, err := system.LoadAvg(); err == nil {
						*highest = max(*highest, load.Load1)
					}
				}
			case <-done:
				return
			}
		}
	}()
	return func() { done <- struct{}{} }
}
