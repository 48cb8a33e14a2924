package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

const (
	startTimeout  = 5 * time.Minute
	meterInterval = time.Second
)

// cluster runs the validators' processes on this machine.
type cluster struct {
	network *network
	data    string
	logs    string
	routes  []net.Listener
	crashed chan error // the first validator to end without being killed

	mutex     sync.Mutex
	closed    bool
	processes []*process
	spent     []cost
}

type process struct {
	*os.Process
	ended chan struct{}
}

// startCluster returns once every validator has committed a few blocks.
func startCluster(ctx context.Context, network *network, out string) (*cluster, error) {
	count := len(network.Stakes)
	c := &cluster{network: network, logs: filepath.Join(out, "logs"), crashed: make(chan error, 1),
		processes: make([]*process, count), spent: make([]cost, count)}
	err := c.prepare(out)
	c.mutex.Lock()
	for index := 0; index < count && err == nil; index++ {
		err = c.start(index)
	}
	c.mutex.Unlock()
	if err == nil {
		err = c.awaitHeight(ctx, 3)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *cluster) prepare(out string) (err error) {
	if err := os.MkdirAll(c.logs, 0o755); err != nil {
		return err
	}
	if c.data, err = os.MkdirTemp(out, "data"); err != nil {
		return err
	}
	if c.routes, err = c.network.openRoutes(); err != nil {
		return err
	}
	text, err := json.Marshal(c.network)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(c.data, networkFile), text, 0o644)
}

// start is called with the mutex held.
func (c *cluster) start(index int) error {
	log, err := os.OpenFile(filepath.Join(c.logs, fmt.Sprint(index, ".log")), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command("/proc/self/exe", validatorCommand, c.data, strconv.Itoa(index))
	command.Args[0], command.Stderr = os.Args[0], log
	// Twice its share of the cores, as Tidewater's validators get: idle threads cost CPU.
	cores, count := runtime.GOMAXPROCS(0), len(c.processes)
	command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", min(cores, (2*cores+count-1)/count))}, os.Environ()...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := command.Start(); err != nil {
		return err
	}
	started := &process{command.Process, make(chan struct{})}
	c.processes[index] = started
	go func() {
		defer close(started.ended)
		err := command.Wait()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.processes[index] == started && len(c.crashed) == 0 {
			c.crashed <- fmt.Errorf("validator %d ended (%v): see %s", index, err, log.Name())
		}
	}()
	return nil
}

func (c *cluster) awaitHeight(ctx context.Context, height int) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for index := range c.network.Stakes {
		for c.network.get(ctx, index, fmt.Sprint("/blocks/", height), new(announcement)) != nil {
			select {
			case err := <-c.crashed:
				return err
			case <-ctx.Done():
				return fmt.Errorf("waiting for validator %d to start: %w", index, ctx.Err())
			case <-time.After(100 * time.Millisecond):
			}
		}
	}
	return nil
}

// play applies the faults on schedule, and watches for crashes until ctx ends.
func (c *cluster) play(ctx context.Context, start time.Time, faults []workload.Fault) error {
	for {
		var due <-chan time.Time
		if len(faults) > 0 {
			due = time.After(time.Until(start.Add(faults[0].At.Duration())))
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-c.crashed:
			return err
		case <-due:
			if err := c.apply(faults[0]); err != nil {
				return err
			}
			faults = faults[1:]
		}
	}
}

func (c *cluster) apply(fault workload.Fault) (err error) {
	if fault.Action == workload.Kill || fault.Action == workload.Restart {
		c.kill(fault.Validators)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range fault.Validators {
		switch running := c.processes[index]; {
		case fault.Action == workload.Restart && running == nil && !c.closed:
			err = errors.Join(err, c.start(index))
		case fault.Action == workload.Pause && running != nil:
			err = errors.Join(err, running.Signal(syscall.SIGSTOP))
		case fault.Action == workload.Resume && running != nil:
			err = errors.Join(err, running.Signal(syscall.SIGCONT))
		}
	}
	return err
}

// kill ends the validators all at once, and waits until they are gone.
func (c *cluster) kill(validators []int) {
	var dying []*process
	c.mutex.Lock()
	for _, index := range validators {
		if running := c.processes[index]; running != nil {
			running.Kill() // fails only if it has already ended
			dying, c.processes[index] = append(dying, running), nil
		}
	}
	c.mutex.Unlock()
	for _, process := range dying {
		<-process.ended
	}
}

// meter starts reading every validator's usage, until ctx ends.
func (c *cluster) meter(ctx context.Context) {
	for index := range c.network.Stakes {
		go func() {
			for more := true; more; more = sleep(ctx, meterInterval) {
				var reading usage
				if c.network.get(ctx, index, "/usage", &reading) == nil {
					c.mutex.Lock()
					c.spent[index].add(reading)
					c.mutex.Unlock()
				}
			}
		}()
	}
}

func (c *cluster) costs() []cost {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.spent)
}

func (c *cluster) close() {
	c.mutex.Lock()
	c.closed = true
	c.mutex.Unlock()
	everyone := make([]int, len(c.processes))
	for index := range everyone {
		everyone[index] = index
	}
	c.kill(everyone)
	for _, route := range c.routes {
		route.Close()
	}
	os.RemoveAll(c.data)
}
