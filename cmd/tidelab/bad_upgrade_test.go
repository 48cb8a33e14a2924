package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// These tests follow "A bad upgrade" in docs/recovery.md, step by step, on real processes.

var (
	everyone = []int{0, 1, 2, 3}
	// Three of the four are a majority of the ledger nodes, so the chain takes their results.
	most, rest = everyone[:3], everyone[3:]
)

func TestLedgerNodesThatDisagreeStallUntilTheOldBuildIsBack(t *testing.T) {
	r := rehearse(t, 8)
	r.play(workload.Fault{Action: workload.Miscompute, Validators: everyone, Disagree: true})
	stuck := r.transferUntilOneIsStuck()
	r.play(workload.Fault{Action: workload.Downgrade, Validators: everyone})
	r.keep(<-stuck, instruction.Settled)
	r.checkThatItSettlesAndEveryReceiptStands(everyone)
}

func TestTheOldBuildGoesOnFromACheckpointAfterTheLastWrongBlock(t *testing.T) {
	r := rehearse(t, 8)
	r.goBackFromACheckpoint()
	r.checkThatItSettlesAndEveryReceiptStands(everyone)
}

// The ledger node that halts is the only archive, and the others no longer have the first transfer's block.
func TestAnArchiveKeepsItsHistoryThroughABadUpgrade(t *testing.T) {
	r := rehearse(t, 8)
	r.await("the archive has two checkpoints above the first transfer", func() bool { return r.checkpointsAbove(rest[0], r.receipts[0].Height) >= 2 })
	r.play(workload.Fault{Action: workload.Kill, Validators: most})
	must.Succeed(t, os.Remove(filepath.Join(r.cluster.Dir, "opening.state")))
	for _, validator := range most {
		settings := r.path(validator, config.FileName)
		must.Succeed(t, os.WriteFile(settings, bytes.Replace(must.Get(os.ReadFile(settings)), []byte("archive = true"), []byte("archive = false"), 1), 0o600))
		must.Succeed(t, os.RemoveAll(r.path(validator, "ledger")))
	}
	r.play(workload.Fault{Action: workload.Restart, Validators: most})
	r.keep(<-r.transfer(), instruction.Settled)
	r.goBackFromACheckpoint()
	r.checkThatItSettlesAndEveryReceiptStands(rest)
}

// goBackFromACheckpoint has most of the ledger nodes compute a wrong result, and then follows case 2.
func (r *rehearsal) goBackFromACheckpoint() {
	r.play(workload.Fault{Action: workload.Miscompute, Validators: most})
	wrong := r.transferUntilOneIsWrong()
	r.await("the sound ledger node raises its alarm", func() bool { return r.hasLogged(rest[0], "ALARM") })
	r.await("each has two checkpoints above the last instruction", func() bool {
		return !slices.ContainsFunc(most, func(validator int) bool { return r.checkpointsAbove(validator, wrong.Height) < 2 })
	})
	r.play(workload.Fault{Action: workload.Downgrade, Validators: most})
	r.play(workload.Fault{Action: workload.Kill, Validators: rest})
	r.startLedgerAfresh(rest[0])
	must.Succeed(r.T, os.RemoveAll(filepath.Join(r.cluster.Dir, "opening.state")))
	r.play(workload.Fault{Action: workload.Restart, Validators: rest})
}

// startLedgerAfresh runs the very commands that the guide gives.
func (r *rehearsal) startLedgerAfresh(validator int) {
	guide := must.Get(os.ReadFile("../../docs/recovery.md"))
	commands := regexp.MustCompile(`(?s)\n## Starting a ledger afresh\n.*?\n((?:    [^\n]*\n)+)`).FindSubmatch(guide)
	if commands == nil {
		r.Fatal("the guide doesn't say how to start a ledger afresh")
	}
	shell := exec.CommandContext(r.ctx, "sh", "-e", "-c", string(commands[1]))
	shell.Dir = r.path(validator, "")
	if output, err := shell.CombinedOutput(); err != nil {
		r.Fatalf("%v: %s", err, output)
	}
}

// There is no checkpoint here, so every start replays the wrong blocks.
func TestAMendedBuildGoesOnWhereTheOldOneRefusesTheChain(t *testing.T) {
	r := rehearse(t, 1024)
	began := r.play(workload.Fault{Action: workload.Miscompute, Validators: everyone})
	r.transferUntilOneIsWrong()
	r.play(workload.Fault{Action: workload.Downgrade, Validators: everyone})
	r.await("the old build refuses the chain", func() bool {
		return slices.ContainsFunc(everyone, func(validator int) bool { return r.hasLogged(validator, "disagrees with the final chain") })
	})
	mended := r.play(workload.Fault{Action: workload.Mend, Validators: everyone, FlawedFrom: &began.At})
	r.await("new blocks are dated after the flaw", func() bool {
		final, err := r.desk.Final(r.ctx)
		return err == nil && !mended.Flaw(0, r.zero).Affects(time.UnixMilli(int64(final.Time)))
	})
	r.play(workload.Fault{Action: workload.RestartEmptyDisk, Validators: rest})
	r.checkThatItSettlesAndEveryReceiptStands(everyone)
}

const (
	rehearsalBond = "XS0000000017"
	// Each transfer goes to an account of its own, since the bad build refuses only those that open a position.
	rehearsalAccounts = 500
)

// A rehearsal is four validators, and a desk that keeps every receipt.
type rehearsal struct {
	*testing.T
	ctx      context.Context
	zero     time.Time
	cluster  *devnet.Cluster
	desk     *client.Client
	sent     int
	receipts []*receipt.Ending
}

func rehearse(t *testing.T, checkpointInterval uint32) *rehearsal {
	t.Parallel()
	load := &workload.Workload{
		Validators: slices.Repeat([]workload.Validator{{Stake: 1}}, len(everyone)),
		Holdings:   []workload.Holding{{Asset: rehearsalBond, Quantity: rehearsalAccounts}},
	}
	for number := range uint64(rehearsalAccounts) {
		load.Holdings = append(load.Holdings, workload.Holding{Account: workload.Account{Member: 1, Number: number}, Asset: "EUR", Quantity: 1})
	}
	parameters := genesis.DefaultParameters()
	parameters.BlockInterval, parameters.CheckpointInterval = 400, checkpointInterval
	ctx, stop := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(stop)
	r := &rehearsal{T: t, ctx: ctx, zero: time.Now()}
	r.cluster = must.Get(devnet.Found(devnet.Options{Dir: t.TempDir(), Workload: load, Parameters: parameters}))
	t.Cleanup(r.cluster.Close)
	must.Succeed(t, r.cluster.Start())
	r.desk = r.connect(r.cluster.Nodes(everyone))
	r.keep(<-r.transfer(), instruction.Settled)
	return r
}

func (r *rehearsal) connect(nodes []client.Node) *client.Client {
	desk := must.Get(client.New(client.Options{Genesis: r.cluster.Genesis, Nodes: nodes, OnlyNodes: true}))
	r.Cleanup(desk.Close)
	return desk
}

func (r *rehearsal) signer(member uint64) instruction.Signer {
	return must.Get(instruction.ParseSigner(must.Get(os.ReadFile(r.cluster.MemberKeyPath(member)))))
}

// play returns the fault, with the time at which it was played.
func (r *rehearsal) play(fault workload.Fault) workload.Fault {
	fault.At = workload.MillisOf(time.Since(r.zero))
	must.Succeed(r.T, r.cluster.Player(r.zero).Play(fault)())
	return fault
}

func (r *rehearsal) await(what string, done func() bool) {
	r.Helper()
	for ; !done(); time.Sleep(50 * time.Millisecond) {
		if r.ctx.Err() != nil {
			r.Fatalf("it never happens that %s; the last validator's log ends:\n%s", what, r.cluster.Validators[rest[0]].LogTail(4<<10))
		}
	}
}

// transfer yields nil if there is never a receipt.
func (r *rehearsal) transfer() <-chan *receipt.Ending {
	now, answer := time.Now(), make(chan *receipt.Ending, 1)
	in := &instruction.Instruction{
		Kind: instruction.FOP, Ref: fmt.Sprint("transfer-", r.sent), Expiry: now.Add(time.Hour).UnixMilli(),
		From: instruction.Account{ID: "0"}, To: instruction.Account{Member: 1, ID: strconv.Itoa(r.sent)}, ISIN: rehearsalBond, Quantity: 1,
	}
	r.sent++
	go func() {
		ending, _ := r.desk.Transfer(r.ctx, in, r.signer(0))
		answer <- ending
	}()
	return answer
}

func (r *rehearsal) keep(ending *receipt.Ending, allowed ...instruction.Outcome) *receipt.Ending {
	r.Helper()
	if ending == nil || !slices.Contains(allowed, ending.Outcome) {
		r.Fatalf("transfer %d must end as one of %v, and its receipt is %+v", len(r.receipts), allowed, ending)
	}
	r.receipts = append(r.receipts, ending)
	return ending
}

func (r *rehearsal) transferUntilOneIsWrong() *receipt.Ending {
	for {
		if ending := r.keep(<-r.transfer(), instruction.Settled, instruction.LimitReached); ending.Outcome != instruction.Settled {
			return ending
		}
	}
}

// transferUntilOneIsStuck takes a validator's word for that, as its operator would. It allows for a slow machine, on
// which a stall may be reported and pass.
func (r *rehearsal) transferUntilOneIsStuck() <-chan *receipt.Ending {
	for {
		answer, reports := r.transfer(), 0
		r.await("a transfer settles or the chain stalls", func() bool {
			if strings.Contains(health(r.cluster.Validators[0].Admin), "disagree") {
				reports++
			}
			return len(answer) > 0 || reports > 40
		})
		if len(answer) == 0 {
			return answer
		}
		r.keep(<-answer, instruction.Settled)
	}
}

func health(admin string) string {
	response, err := http.Get("http://" + admin + "/health")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

func (r *rehearsal) path(validator int, name string) string {
	return filepath.Join(r.cluster.Dir, "validators", strconv.Itoa(validator), name)
}

func (r *rehearsal) hasLogged(validator int, text string) bool {
	return strings.Contains(string(r.cluster.Validators[validator].LogTail(1<<20)), text)
}

func (r *rehearsal) checkpointsAbove(validator int, height uint64) (count int) {
	files, _ := os.ReadDir(r.path(validator, "ledger/checkpoints"))
	for _, file := range files {
		if at, err := strconv.ParseUint(file.Name(), 10, 64); err == nil && at > height {
			count++
		}
	}
	return count
}

// checkThatItSettlesAndEveryReceiptStands asks each ledger node by itself. The positions must be what the receipts say, even the wrong ones.
func (r *rehearsal) checkThatItSettlesAndEveryReceiptStands(at []int) {
	last := r.keep(<-r.transfer(), instruction.Settled)
	for _, node := range r.cluster.Nodes(at) {
		node.Own = true
		own := r.connect([]client.Node{node})
		var held client.AccountStatement
		r.await(node.Name+" has the newest positions", func() bool {
			held, _ = own.Positions(r.ctx, r.signer(1))
			return held.Height >= last.Height
		})
		for _, kept := range r.receipts {
			var again *receipt.Ending
			r.await(node.Name+" gives an old receipt", func() bool {
				again, _ = own.Await(r.ctx, r.signer(0), kept.Instruction.Ref)
				if again != nil && (again.Height != kept.Height || again.Outcome != kept.Outcome) {
					r.Fatalf("%s was %v at height %d. At %s it is %v at height %d", kept.Instruction.Ref, kept.Outcome, kept.Height, node.Name, again.Outcome, again.Height)
				}
				return again != nil && !again.IsByHistory() // That has no block's hash, and comes if the node was still fetching the block.
			})
			delivered := slices.Contains(held.Positions, client.Position{Account: kept.Instruction.To.ID, Asset: rehearsalBond, Quantity: 1})
			if again.BlockHash != kept.BlockHash || again.Outcome != kept.Outcome || delivered != (kept.Outcome == instruction.Settled) {
				r.Errorf("%s was %v in block %v. At %s it is %v in block %v, and delivered: %t",
					kept.Instruction.Ref, kept.Outcome, kept.BlockHash, node.Name, again.Outcome, again.BlockHash, delivered)
			}
		}
	}
}
