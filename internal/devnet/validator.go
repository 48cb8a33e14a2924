package devnet

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// Files that a devnet adds to a validator's home.
const (
	logFile                    = "log"
	notesFile, ledgerNotesFile = "synced", "ledger-synced"
)

// Validator is one validator, across all of its restarts. Each start is a new process, which starts its own ledger
// node. The two share a process group of their own, so a signal to that group hits both.
type Validator struct {
	Number int
	// Admin is the host:port of its metrics and profiles, and LedgerAdmin that of its ledger node's while it has one.
	Admin, LedgerAdmin string

	// kind is "validator", unless this is the process of an Observer.
	kind    string
	home    string
	program string
	threads int

	onCrash     func(*Validator, error)
	onFirstVote func(*Validator, time.Time)

	mutex      sync.Mutex
	conditions conditions
	process    *process // nil while it is down
	life       int
	paused     bool
	retired    bool
	// feed lifts the limit on the ledger node's CPU time. It is nil if there is no limit.
	feed func()
	// endStutter is nil until the validator is first made to stutter. stopped says that a stutter holds it now.
	endStutter func()
	stopped    bool
	// awake is how long the validator ran, without its pauses, before awakeSince. cpu is the CPU time of its earlier
	// processes, with their ledger nodes, and ledgerCPU is the ledger nodes' part of that.
	awake, cpu, ledgerCPU time.Duration
	awakeSince            time.Time
	restores              map[workload.Millis]int // how many faults have yet to restore each saved disk
}

// process is one run of a validator.
type process struct {
	*exec.Cmd
	control   io.Writer
	news      io.Reader
	startedAt time.Time
	voted     atomic.Bool
	// outdated is set if it was never upgraded, and has said that it ends for that reason, as it should.
	outdated bool
	// ledger is the process id of its ledger node, or 0.
	ledger atomic.Int64
	// ended is closed once the process is gone, and its ledger node too.
	ended chan struct{}
}

func (p *process) ledgerNode() int { return int(p.ledger.Load()) }

func (p *process) signal(signal syscall.Signal) { syscall.Kill(-p.Process.Pid, signal) }

func newValidator(number int, home string, options Options, program string) *Validator {
	v := &Validator{Number: number, kind: "validator", home: home, program: program, onCrash: options.OnCrash, onFirstVote: options.OnFirstVote}
	if options.Hosts == nil {
		v.conditions.Delays = delaysFrom(number, options.Workload, options.RoundTrips)
	}
	for _, fault := range options.Workload.Faults {
		if fault.RolesFirst || slices.Contains(fault.Validators, number) {
			v.conditions.MayLosePower = v.conditions.MayLosePower || fault.PowerLoss
			v.conditions.MayMisbehave = v.conditions.MayMisbehave || fault.Action == workload.Byzantine
		}
	}
	return v
}

// threadsFor returns the GOMAXPROCS for a validator's processes. Each of a relay's two processes gets threads for twice
// its share of the cores, and at least two, so that checking signatures never holds up a vote. A leaf has little to do,
// and gets one or two. By default each process would have a thread for every core, and idle threads looking for work
// would cost more than the work.
func threadsFor(relay bool, validators, relays int) int {
	cores := runtime.GOMAXPROCS(0)
	if relay {
		return min(cores, max(2, (2*cores+relays-1)/relays))
	}
	return min(cores, 2, (2*cores+validators-1)/validators)
}

func (v *Validator) blame(err error) error {
	if err != nil {
		return fmt.Errorf("validator %d: %w", v.Number, err)
	}
	return nil
}

// dataDirs are the validator's and its ledger node's, within its home. To a fault they are one disk.
var dataDirs = []string{config.Default().Paths.Data, config.Default().Ledger.Data}

// Keyring returns the path of the validator's first key file.
func (v *Validator) Keyring() string { return filepath.Join(v.home, config.Default().Paths.Key) }

func (v *Validator) start() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.retired {
		return nil
	}
	log, err := os.OpenFile(filepath.Join(v.home, logFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	started := &process{Cmd: exec.Command(v.program, "devnet", "validator", v.home), ended: make(chan struct{})}
	// If a variable is set twice the later setting counts, so the user's own GOMAXPROCS wins.
	started.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(v.threads)}, os.Environ()...)
	started.Stderr, started.SysProcAttr = log, childAttributes()
	if started.control, err = started.StdinPipe(); err != nil {
		return err
	}
	if started.news, err = started.StdoutPipe(); err != nil {
		return err
	}
	started.startedAt = time.Now()
	if err := started.Start(); err != nil {
		return err
	}
	v.process, v.awakeSince, v.conditions.Behaviour = started, time.Now(), ""
	v.life++
	go v.watch(started)
	v.sendConditions()
	return nil
}

// watch reads a process's news until the process ends, and reports a crash unless it was killed on purpose. It tells
// the two apart by whether the process is still the current one, since kill clears that.
func (v *Validator) watch(p *process) {
	// Waiting on the pipe costs no thread, as waiting on the process would. The ledger node holds the pipe open too, so
	// the loop ends only when both have gone.
	for lines := bufio.NewScanner(p.news); lines.Scan(); {
		v.hear(p, lines.Text())
	}
	p.Wait()
	close(p.ended)
	v.mutex.Lock()
	crashed := v.process == p
	if crashed {
		v.bury()
	}
	v.mutex.Unlock()
	if crashed && !p.outdated && v.onCrash != nil {
		v.onCrash(v, fmt.Errorf("%s %d ended by itself (%v)", v.kind, v.Number, p.ProcessState))
	}
}

func (v *Validator) hear(p *process, line string) {
	switch kind, detail, _ := strings.Cut(line, " "); kind {
	case votedNews:
		p.voted.Store(true)
		if v.onFirstVote != nil {
			v.onFirstVote(v, p.startedAt)
		}
	case outdatedNews:
		p.outdated = true
	case ledgerStartedNews:
		pid, _ := strconv.ParseInt(detail, 10, 64)
		p.ledger.Store(pid)
	case ledgerEndedNews:
		p.ledger.Store(0)
		go v.ledgerEnded(detail) // That takes the lock, which kill may hold while it waits for this pipe to end.
	}
}

// ledgerEnded reports a ledger node that ended by itself as a crash, unless it was told to compute wrong results. Such
// a ledger node is right to halt.
func (v *Validator) ledgerEnded(reason string) {
	if v.onCrash != nil && !v.isFlawed() {
		v.onCrash(v, fmt.Errorf("the ledger node of validator %d ended by itself (%s)", v.Number, reason))
	}
}

// bury adds the time and the CPU time of the process, which has ended, to the totals, and marks the validator as down.
func (v *Validator) bury() {
	v.setPaused(true)
	v.cpu += v.process.ProcessState.UserTime() + v.process.ProcessState.SystemTime()
	v.process, v.paused = nil, false
}

func (v *Validator) kill() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process != nil {
		_, ended := shareOf(v.process.Process.Pid)
		// The validator dies with its ledger node, and so never collects that one's CPU time. Read it now.
		running, _ := shareOf(v.process.ledgerNode())
		v.cpu, v.ledgerCPU = v.cpu+running.CPU, v.ledgerCPU+running.CPU+ended
		v.process.signal(syscall.SIGKILL)
		<-v.process.ended
		v.bury()
	}
}

// retire kills the validator for good, whatever faults are still being played.
func (v *Validator) retire() {
	v.mutex.Lock()
	v.retired = true
	v.mutex.Unlock()
	v.starve(0)
	v.stutter(0, 0)
	v.kill()
}

func (v *Validator) cutPower() error {
	if !v.conditions.MayLosePower {
		return errors.New("was not started with a disk that can lose power")
	}
	v.kill()
	var err error
	for index, notes := range []string{notesFile, ledgerNotesFile} {
		err = errors.Join(err, disk.CutPower(filepath.Join(v.home, dataDirs[index]), filepath.Join(v.home, notes)))
	}
	return err
}

// pause stops or continues both processes. A validator that is down stays down.
func (v *Validator) pause(paused bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process == nil || v.paused == paused {
		return
	}
	v.setPaused(paused)
	if paused {
		v.process.signal(syscall.SIGSTOP)
		return
	}
	v.process.signal(syscall.SIGCONT)
	v.sendConditions()
}

func (v *Validator) setPaused(paused bool) {
	if !v.paused {
		v.awake += time.Since(v.awakeSince)
	}
	v.paused, v.awakeSince = paused, time.Now()
}

// steer changes the validator's conditions, and sends them to its process. They stay in force after a restart.
func (v *Validator) steer(change func(*conditions)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	change(&v.conditions)
	// A paused process would let the pipe fill up. It is told when it resumes.
	if v.process != nil && !v.paused {
		v.sendConditions()
	}
}

// sendConditions writes the conditions to the process. That can fail only if the process has ended, which watch
// reports.
func (v *Validator) sendConditions() { json.NewEncoder(v.process.control).Encode(v.conditions) }

// State is a validator's situation at one moment.
type State struct {
	// Life counts how many times the validator has been started.
	Life int
	// Running is false while it is down or paused.
	Running bool
	// Honest is false from a byzantine fault until the next start.
	Honest bool
	// Voted is true once the present process has sent a vote.
	Voted bool
}

// State returns the validator's situation.
func (v *Validator) State() State {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return State{
		Life: v.life, Running: v.process != nil && !v.paused, Honest: v.conditions.Behaviour == "",
		Voted: v.process != nil && v.process.voted.Load(),
	}
}

// LogTail returns the end of the validator's log, at most limit bytes of it.
func (v *Validator) LogTail(limit int64) []byte {
	log, err := os.Open(filepath.Join(v.home, logFile))
	if err != nil {
		return nil
	}
	defer log.Close()
	log.Seek(-limit, io.SeekEnd) // Fails, and stays at the start, if the log is shorter.
	tail, _ := io.ReadAll(io.LimitReader(log, limit))
	return tail
}
