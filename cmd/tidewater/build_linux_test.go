package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/next"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var (
	rolloutValidators = flag.Int("rollout.validators", 4, "how many equal validators the test of builds has")
	rolloutRate       = flag.Int("rollout.rate", 5, "how many transfers it sends a second")
	rolloutPrograms   = flag.String("rollout.programs", "", "a directory with the programs old, good and bad for it. The bad one must go wrong on a quantity of 777")
)

// A copy of the test's program that is named "bad" computes wrongly, from the time in the file beside it.
func init() {
	if self := string(clitest.Self); filepath.Base(self) == "bad" {
		mistakes = next.Flawed(func() (flaw workload.Flaw) {
			text, _ := os.ReadFile(self + ".from")
			_ = flaw.From.UnmarshalText(text) // Until there is one, the flaw sleeps.
			return flaw
		})
	}
}

// This follows "Installing a new build" in docs/changing.md, on real processes and under load.
func TestABadBuildIsStoppedAtTheCanariesAndAGoodOneGoesEverywhere(t *testing.T) {
	t.Parallel()
	r := newRollout(t)
	old, good, bad := r.program("old"), r.program("good"), r.program("bad")
	for validator := range r.everyone {
		r.install(old, validator)
	}
	r.awaitHealthy(r.everyone...)
	stopLoad := r.load()
	r.awaitStatus(0, r.nameOf(old)+", counts as approved: 100.0%")
	r.fail(bad, "build check --home "+r.home(0), "don't install this yet")

	r.fail(old, r.amend("canaries "+numbers(r.others)), "canaries must hold under 30%")
	r.succeed(old, "build canaries --after 0 --key members/1.key --draft after.draft "+numbers(r.canaries)) // Bug 1512.
	r.stop(r.canaries[0])                                                                                   // Bug 1216.
	if output := r.succeed(old, r.amend("canaries --draft unsent.draft "+numbers(r.canaries))); !strings.Contains(output, fmt.Sprint(r.canaries[:1], " have not said")) {
		t.Errorf("with a relay away, the first list says:\n%s", output)
	}
	r.install(old, r.canaries[0])
	r.awaitHealthy(r.canaries[0])
	r.enact(old, "canaries --trial 1h "+numbers(r.canaries))
	r.succeed(bad, "build replay --out bad.json --home "+r.home(0))
	if took := r.rollOut(bad); !slices.Equal(took, r.canaries) {
		t.Fatalf("the bad build went onto %v", took)
	}
	approveBad := "approve --replay bad.json " + r.nameOf(bad)
	r.fail(old, r.amend(approveBad), "and must for 1h")
	r.awaitStatus(0, r.nameOf(bad)+", on trial")
	r.wakeFlaw(bad)
	for _, canary := range r.canaries {
		r.await("the canary raises the alarm", func() bool { return must.Get(filepath.Glob(r.home(canary)+"/ledger/alarm")) != nil })
		r.await("its trial is void", func() bool {
			text, _ := os.ReadFile(r.home(canary) + "/ledger/trial")
			return len(text) == 0 || strings.Contains(string(text), " 0\n")
		})
	}
	r.fail(old, r.amend(approveBad), "canary")
	r.await("a replay finds the flaw too", func() bool {
		output, _ := r.run(bad, "build replay --out never.json --home "+r.home(0))
		return strings.Contains(output, "computes other results")
	})
	for _, canary := range r.canaries {
		must.Succeed(t, os.Remove(r.home(canary)+"/ledger/alarm"))
		r.install(old, canary)
	}
	r.awaitHealthy(r.canaries...)
	t.Log("With the bad build:", stopLoad())

	stopLoad = r.load()
	r.enact(old, "canaries --trial 2s "+numbers(r.canaries))
	r.succeed(good, "build replay --out good.json --home "+r.home(0))
	r.rollOut(good)
	r.await("the good build has passed its trial", func() bool {
		output, _ := r.run(old, r.amend("approve --replay bad.json "+r.nameOf(good)))
		return strings.Contains(output, "the replay is of the build")
	})
	var short governance.Replay
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(r.cluster.Dir, "good.json"))), &short))
	short.From = short.To
	must.Succeed(t, saveJSON(filepath.Join(r.cluster.Dir, "short.json"), short))
	r.fail(old, r.amend("approve --replay short.json "+r.nameOf(good)), "must span 2s")
	r.succeed(old, r.amend("approve --replay good.json "+r.nameOf(good)))
	r.awaitInForce()
	r.fail(old, r.amend("withdraw "+r.nameOf(old)), "could no longer vouch")
	if took := r.rollOut(good); !slices.Equal(took, r.everyone) {
		t.Fatalf("the good build went only onto %v", took)
	}
	r.enact(good, "withdraw "+r.nameOf(old))
	t.Log("With the good build:", stopLoad())

	// Operators who skip the check stall the network, and the old build then stands for an urgent fix.
	must.Succeed(t, os.Remove(string(bad)+".from"))
	stopLoad = r.load()
	r.install(old, 0)
	r.awaitStatus(0, "unapproved build")
	for _, validator := range r.everyone[1:] {
		r.install(old, validator)
	}
	r.awaitStatus(0, "no quorum of ledger nodes")
	r.succeed(old, "build approve --urgent --after "+r.lastSerial+" --key members/1.key --draft fix.draft "+r.nameOf(old))
	r.fail(bad, "build admit fix.draft --home "+r.home(0), "does not approve")
	for _, validator := range r.others {
		r.succeed(old, "build admit fix.draft --home "+r.home(validator))
		r.install(old, validator)
	}
	r.awaitHealthy(r.everyone...)
	r.succeed(old, "cosign fix.draft --key members/1.key --submit")
	r.awaitInForce()
	r.awaitStatus(0, r.nameOf(old)+", approved: 100.0%")
	t.Log("Through the stall:", stopLoad())
}

// A rollout is equal validators that each run `tidewater node`. The last ones are the canaries.
type rollout struct {
	*testing.T
	ctx                        context.Context
	cluster                    *devnet.Cluster
	programs                   string
	nodes                      []*exec.Cmd
	running                    []clitest.Program
	everyone, others, canaries []int
	refs                       int
	lastSerial                 string
	// quantity is that of the load's transfers.
	quantity chan uint64
}

func newRollout(t *testing.T) *rollout {
	count := *rolloutValidators
	ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(stop)
	_, cluster := firstValidatorOf(t, count)
	r := &rollout{T: t, ctx: ctx, cluster: cluster, programs: t.TempDir(), nodes: make([]*exec.Cmd, count), running: make([]clitest.Program, count), quantity: make(chan uint64, 1)}
	for validator := range count {
		r.everyone = append(r.everyone, validator)
		t.Cleanup(func() { r.stop(validator) })
	}
	r.others, r.canaries = r.everyone[:count-(3*count-1)/10], r.everyone[count-(3*count-1)/10:]
	return r
}

// program returns a build of its own, since its bytes differ.
func (r *rollout) program(name string) clitest.Program {
	path := filepath.Join(r.programs, name)
	contents := append(must.Get(os.ReadFile(string(clitest.Self))), name...)
	if *rolloutPrograms != "" {
		contents = must.Get(os.ReadFile(filepath.Join(*rolloutPrograms, name)))
	}
	syscall.ForkLock.RLock() // Another test's child would keep the file open, and so from being run.
	defer syscall.ForkLock.RUnlock()
	must.Succeed(r.T, os.WriteFile(path, contents, 0o700))
	return clitest.Program(path)
}

func numbers(validators []int) string { return strings.Trim(fmt.Sprint(validators), "[]") }

func (r *rollout) home(validator int) string {
	return filepath.Join(r.cluster.Dir, "validators", strconv.Itoa(validator))
}

func (r *rollout) nameOf(program clitest.Program) string {
	return strings.Fields(r.succeed(program, "version"))[1]
}

func (r *rollout) run(program clitest.Program, line string) (string, error) {
	output, err := program.Command(r.T, r.cluster.Dir, strings.Fields(line)...).CombinedOutput()
	return string(output), err
}

func (r *rollout) succeed(program clitest.Program, line string) string {
	r.Helper()
	output, err := r.run(program, line)
	if err != nil {
		r.Fatalf("%s: %v\n%s", line, err, output)
	}
	return output
}

func (r *rollout) fail(program clitest.Program, line, complaint string) {
	r.Helper()
	output, err := r.run(program, line)
	if err == nil || !strings.Contains(output, complaint) {
		r.Fatalf("%s: %v, want a complaint about %q:\n%s", line, err, complaint, output)
	}
	r.Log(strings.TrimSpace(output))
}

func (r *rollout) amend(line string) string {
	r.refs++
	return fmt.Sprintf("build %s --key members/1.key --ref B-%04d --timeout 5m", line, r.refs)
}

func (r *rollout) enact(program clitest.Program, line string) {
	r.Helper()
	r.succeed(program, r.amend(line))
	r.awaitInForce()
}

// awaitInForce also waits for the nodes, since each judges a build by the handovers that it has.
func (r *rollout) awaitInForce() {
	r.Helper()
	state := r.succeed(clitest.Self, "governance --wait --timeout 5m")
	_, epoch, _ := strings.Cut(state, "\nepoch ")
	_, serial, _ := strings.Cut(state, "\nlast serials ")
	r.lastSerial = strings.Fields(serial)[0]
	for validator := range r.everyone {
		r.awaitStatus(validator, " epoch "+strings.TrimSuffix(strings.Fields(epoch)[0], ",")+" ")
	}
}

func (r *rollout) stop(validator int) {
	if node := r.nodes[validator]; node != nil {
		_ = node.Process.Signal(syscall.SIGTERM)
		_ = node.Wait()
	}
}

func (r *rollout) install(program clitest.Program, validator int) {
	r.stop(validator)
	log := must.Get(os.OpenFile(r.home(validator)+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	node := exec.Command(string(program), "node", "--home", r.home(validator))
	node.Stderr, node.Env, node.SysProcAttr = log, append(os.Environ(), "GOMAXPROCS=2"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must.Succeed(r.T, node.Start())
	r.nodes[validator], r.running[validator] = node, program
}

// rollOut takes the manual's steps on every validator in turn, and returns those that then have the build.
func (r *rollout) rollOut(program clitest.Program) (took []int) {
	for validator := range r.everyone {
		if output, err := r.run(program, "build check --home "+r.home(validator)); err != nil {
			if !strings.Contains(output, "is no canary") {
				r.Fatal(output)
			}
			continue
		}
		if took = append(took, validator); r.running[validator] != program {
			r.install(program, validator)
			r.awaitHealthy(validator)
		}
	}
	return took
}

func (r *rollout) wakeFlaw(program clitest.Program) {
	clitest.WriteText(r.T, r.programs, filepath.Base(string(program))+".from", time.Now().Add(time.Second).Format(time.RFC3339Nano))
	r.quantity <- 777
}

func (r *rollout) await(what string, done func() bool) {
	r.Helper()
	for ; !done(); time.Sleep(200 * time.Millisecond) {
		if r.ctx.Err() != nil {
			r.Fatalf("it never happens that %s; the first validator's log ends:\n%s", what, r.cluster.Validators[0].LogTail(4<<10))
		}
	}
}

func (r *rollout) awaitStatus(validator int, texts ...string) {
	r.Helper()
	r.await(fmt.Sprintf("the status of validator %d has %q", validator, texts), func() bool {
		output, _ := runLine(r.ctx, "status --timeout 5s --genesis "+r.cluster.GenesisPath()+" --node "+r.cluster.Addresses[validator].API)
		output = strings.Join(strings.Fields(output), " ")
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(output, text) })
	})
}

func (r *rollout) awaitHealthy(validators ...int) {
	r.Helper()
	for _, validator := range validators {
		r.awaitStatus(validator, "condition healthy", "voting true", "final height")
	}
}

// load sends transfers until it is stopped. Each must settle, and the receiver must get just what they add up to.
func (r *rollout) load() (stop func() (figures string)) {
	desk := must.Get(client.New(client.Options{Genesis: r.cluster.Genesis, Nodes: r.cluster.Nodes(r.everyone)}))
	signer := func(member uint64) instruction.Signer {
		return must.Get(instruction.ParseSigner(must.Get(os.ReadFile(r.cluster.MemberKeyPath(member)))))
	}
	held := func() (height, quantity uint64) {
		statement := must.Get(desk.Positions(r.ctx, signer(2)))
		return statement.Height, statement.Positions[slices.IndexFunc(statement.Positions, func(p client.Position) bool { return p.Asset == devnetBond })].Quantity
	}
	_, due := held()
	sending, halt := context.WithCancel(r.ctx)
	var sent sync.WaitGroup
	var mutex sync.Mutex
	var waits []time.Duration
	var last uint64
	sender, began, first := signer(1), time.Now(), make(chan struct{})
	sent.Go(func() {
		for row := 0; sending.Err() == nil; row++ {
			at := began.Add(time.Duration(row) * time.Second / time.Duration(*rolloutRate))
			time.Sleep(time.Until(at))
			in := &instruction.Instruction{
				Kind: instruction.FOP, Ref: fmt.Sprintf("T-%d-%07d", began.UnixMilli(), row), Expiry: at.Add(time.Hour).UnixMilli(),
				From: instruction.Account{Member: 1, ID: "1"}, To: instruction.Account{Member: 2, ID: "1"}, ISIN: devnetBond, Quantity: 1,
			}
			if len(r.quantity) > 0 {
				in.Quantity = <-r.quantity
			}
			sent.Go(func() {
				ending, err := desk.Transfer(r.ctx, in, sender)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil && ending.Outcome == instruction.Settled {
					waits, due, last = append(waits, time.Since(at)), due+in.Quantity, max(last, ending.Height)
				} else if r.Context().Err() == nil {
					r.Errorf("%s ends as %+v, %v", in.Ref, ending, err)
				}
				if row == 0 {
					close(first)
				}
			})
		}
	})
	r.Cleanup(func() { sent.Wait(); desk.Close() })
	<-first
	return func() string {
		halt()
		sent.Wait()
		var height, quantity uint64
		r.await("the positions are new enough", func() bool { height, quantity = held(); return height >= last })
		if quantity != due {
			r.Errorf("the receiver has %d, and its receipts make %d", quantity, due)
		}
		slices.Sort(waits)
		return fmt.Sprintf("%d transfers settled, with a p99 of %v and a worst wait of %v", len(waits), waits[len(waits)*99/100], waits[len(waits)-1])
	}
}
