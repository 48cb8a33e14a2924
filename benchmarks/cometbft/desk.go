package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

const (
	// bundleInterval is the longest that a row waits for others to share its bundle.
	bundleInterval = 20 * time.Millisecond
	// resubmitAfter is when an uncommitted bundle goes to other validators, in case
	// the first ones died with it. Those who already hold it pay only for a hash.
	resubmitAfter = time.Second
	// grace is how long the run goes on after the last row.
	grace = 30 * time.Second
	// never stands for the time of something that has not happened.
	never workload.Millis = math.MaxInt32
)

// answer is what became of one row.
type answer struct {
	at, committed, proved workload.Millis
	rejected              bool
	verdict
}

// verdict is the first outcome that some terms had, and where.
type verdict struct {
	outcome instruction.Outcome
	height  int64
	hash    []byte
}

// record is what the desk saw during the run.
type record struct {
	answers                          []answer
	settled                          int // not counting retries
	blocks, failedRounds, violations int
}

// desk plays the transfers open-loop, and matches proven blocks to its rows.
type desk struct {
	network *network
	encoded [][]byte // nil for a row that no ledger would accept
	terms   []digest

	mutex    sync.Mutex
	start    time.Time
	record   record
	open     int
	waiting  map[digest][]int
	verdicts map[digest]verdict
}

// newDesk signs every row beforehand, so that signing takes no time from the run.
func newDesk(network *network, transfers []workload.Transfer) *desk {
	count := len(transfers)
	d := &desk{network: network, encoded: make([][]byte, count), terms: make([]digest, count), open: count,
		record: record{answers: make([]answer, count)}, waiting: map[digest][]int{}, verdicts: map[digest]verdict{}}
	signers := map[uint64]instruction.Signer{}
	for _, member := range network.Members {
		signers[member] = signerOf(member)
	}
	var workers sync.WaitGroup
	stride := runtime.GOMAXPROCS(0)
	for worker := range stride {
		workers.Go(func() {
			for row := worker; row < count; row += stride {
				d.record.answers[row] = answer{at: transfers[row].At, committed: never, proved: never}
				if in := sign(transfers[row], signers); in.Validate() == nil {
					d.encoded[row], d.terms[row] = in.Encode(), termsOf(in)
				}
			}
		})
	}
	workers.Wait()
	return d
}

func sign(transfer workload.Transfer, signers map[uint64]instruction.Signer) *instruction.Instruction {
	in := &instruction.Instruction{
		Kind: instruction.FOP, Ref: transfer.Ref, Expiry: time.Now().Add(24 * time.Hour).UnixMilli(),
		From: transfer.From.OnLedger(), To: transfer.To.OnLedger(),
		ISIN: transfer.ISIN, Quantity: transfer.Quantity, Currency: transfer.Currency, Amount: transfer.Amount,
	}
	if transfer.Kind == workload.DVP {
		in.Kind = instruction.DVP
	}
	in.Sign(chainID, signers[in.Sender()])
	if cosigner, needed := in.Cosigner(); needed {
		in.Sign(chainID, signers[cosigner])
	}
	return in
}

// play sends each row at its time, until all are answered or the grace is over.
func (d *desk) play(ctx context.Context, start time.Time, lastRow workload.Millis) record {
	unsent := make([]int, len(d.encoded))
	for row := range unsent {
		unsent[row] = row
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.start = start
	slices.SortStableFunc(unsent, func(a, b int) int { return cmp.Compare(d.record.answers[a].at, d.record.answers[b].at) })
	for running := true; running && d.open > 0 && time.Since(start) < lastRow.Duration()+grace; {
		due, now := 0, d.now()
		for due < len(unsent) && d.record.answers[unsent[due]].at <= now {
			due++
		}
		for rows := range slices.Chunk(d.admit(unsent[:due]), maxBundleEntries) {
			go d.send(ctx, rows)
		}
		unsent = unsent[due:]
		d.mutex.Unlock()
		running = sleep(ctx, bundleInterval)
		d.mutex.Lock()
	}
	record := d.record
	record.answers = slices.Clone(record.answers)
	return record
}

func (d *desk) now() workload.Millis { return workload.MillisOf(time.Since(d.start)) }

// admit turns invalid rows away, and starts waiting for the others.
func (d *desk) admit(rows []int) (valid []int) {
	for _, row := range rows {
		if d.encoded[row] == nil {
			answer := &d.record.answers[row]
			answer.rejected, answer.committed, answer.proved = true, d.now(), d.now()
			d.open--
			continue
		}
		d.waiting[d.terms[row]] = append(d.waiting[d.terms[row]], row)
		valid = append(valid, row)
	}
	return valid
}

// send submits rows until they are in a block.
func (d *desk) send(ctx context.Context, rows []int) {
	instructions := make([][]byte, len(rows))
	for index, row := range rows {
		instructions[index] = d.encoded[row]
	}
	bundle := newBundle(instructions)
	for more := true; more && !d.committed(rows); more = sleep(ctx, resubmitAfter) {
		d.network.submit(ctx, bundle, resubmitAfter)
	}
}

func (d *desk) committed(rows []int) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !slices.ContainsFunc(rows, func(row int) bool { return d.record.answers[row].committed == never })
}

// follow proves the chain block by block, until ctx ends.
func (d *desk) follow(ctx context.Context) {
	validators := d.network.validatorSet()
	parent := &provenBlock{}
	for {
		announcement := d.network.firstAnnouncement(ctx, parent.height+1)
		if announcement == nil {
			return
		}
		block, err := announcement.prove(validators, parent)
		d.mutex.Lock()
		if err != nil {
			fmt.Fprintf(os.Stderr, "block %d fails its proof: %v\n", parent.height+1, err)
			d.record.violations++
		} else {
			d.noteOutcomes(parent, block.parentOutcomes)
			d.noteCommit(block)
			parent = block
		}
		d.mutex.Unlock()
	}
}

func (d *desk) noteCommit(block *provenBlock) {
	if len(block.instructions) > 0 || len(d.waiting) > 0 {
		d.record.blocks++
		d.record.failedRounds += int(block.round)
	}
	now := d.now()
	for _, terms := range block.terms {
		for _, row := range d.waiting[terms] {
			d.record.answers[row].committed = min(d.record.answers[row].committed, now)
		}
	}
}

func (d *desk) noteOutcomes(block *provenBlock, outcomes []byte) {
	now := d.now()
	for index, terms := range block.terms {
		outcome := instruction.Outcome(outcomes[index])
		if outcome == instruction.Settled {
			d.record.settled++
		}
		if _, known := d.verdicts[terms]; !known {
			d.verdicts[terms] = verdict{outcome, block.height, block.hash}
		}
		for _, row := range d.waiting[terms] {
			answer := &d.record.answers[row]
			answer.committed, answer.proved, answer.verdict = min(answer.committed, now), now, d.verdicts[terms]
			d.open--
		}
		delete(d.waiting, terms)
	}
}
