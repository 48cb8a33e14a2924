// Package costs says what a validator's work takes of a processor, and adds up what a simulated one has done.
package costs

import (
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
)

// A Table has the processor time of each thing, on a core whose slowness is 1.
type Table struct {
	// Event is one call of the engine, beside the work that is listed below.
	Event time.Duration
	// Height is what a validator does for each final height outside the engine: its API's reports, metrics, and collecting garbage.
	// LedgerHeight is the same for a ledger node.
	Height, LedgerHeight time.Duration
	// Jobs multiplies the Cost that the jobs of each lane declare.
	Jobs [job.Lanes]float64

	// Send and Receive are for one packet, with its system call and the waking of a thread. Kilobyte is for TLS and copying.
	Send, Receive, Kilobyte time.Duration
	// Tunnel and TunnelKilobyte are what a virtual machine spends on a packet outside the process, at each end, its acknowledgement included.
	Tunnel, TunnelKilobyte time.Duration
	// Dial is an attempt to connect, and Handshake each side's part of TLS.
	Dial, Handshake time.Duration

	// Sign makes a vote, and Pairing is the least that any check of votes takes. FurtherSum is for each certificate
	// that shares that check with the first.
	Sign, Pairing, FurtherSum time.Duration
	// Key is for each key that a certificate's check adds or takes away, and Add for each signature that goes into a sum.
	Key, Add time.Duration
	// Votes that are checked together take Weighing once, and Vote for each vote.
	Weighing, Vote time.Duration

	// Desks' signatures that are checked together take Equation once, Signer for each key, Signature for each signature, and
	// Root for each that has no hint.
	Equation, Signer, Signature, Root time.Duration
	// Instruction is the rest of the work on an instruction that a desk submits. Unpacking is for each instruction in
	// an envelope that is checked: parsing it, and hashing it into its signers' trees. BatchKilobyte is for the
	// mempool's bookkeeping.
	Instruction, Unpacking, BatchKilobyte time.Duration
	// Submission is the API's work for one of a desk's messages, and Receipt for each receipt that it sends.
	Submission, Receipt time.Duration

	// Sync is the processor's part of syncing a file, and DiskKilobyte its part of writing a kilobyte.
	Sync, DiskKilobyte time.Duration
	// Starting a process takes Start, plus Row for each validator in the table. A ledger node also takes Position for
	// each position in its ledger.
	Start, Row, Position time.Duration
}

// Measured returns the costs on a core of an AMD EPYC (Zen 5) whose other cores were busy too. journal/machines.md says where each comes from.
func Measured() Table {
	const nanosecond, microsecond = time.Nanosecond, time.Microsecond
	return Table{
		Event: 8 * microsecond, Height: 1200 * microsecond, LedgerHeight: 3500 * microsecond,
		Jobs: [job.Lanes]float64{
			job.Record: 0, job.Contents: 1, job.Ledger: 1.6, job.Check: 0, job.Serve: 1, job.Upkeep: 1.8, job.Repair: 1, job.Index: 1.8, job.Table: 1,
		},
		Send: 35 * microsecond, Receive: 45 * microsecond, Kilobyte: 1000 * nanosecond,
		Tunnel: 75 * microsecond, TunnelKilobyte: 3 * microsecond,
		Dial: 100 * microsecond, Handshake: 500 * microsecond,
		Sign: 370 * microsecond, Pairing: 1400 * microsecond, FurtherSum: 730 * microsecond, Key: 1400 * nanosecond, Add: 2 * microsecond,
		Weighing: 500 * microsecond, Vote: 110 * microsecond,
		Equation: 100 * microsecond, Signer: 8 * microsecond, Signature: 4 * microsecond, Root: 4300 * nanosecond,
		Instruction: 3500 * nanosecond, Unpacking: 1200 * nanosecond, BatchKilobyte: 20 * microsecond, Submission: 60 * microsecond, Receipt: 2 * microsecond,
		Sync: 200 * microsecond, DiskKilobyte: 1000 * nanosecond,
		Start: 15 * time.Millisecond, Row: 20 * microsecond, Position: 200 * nanosecond,
	}
}

// Weigh charges each row as if it were so many. A light workload then loads ledger nodes as a heavy one would, and takes
// the simulator far less time. The limits on batches and blocks are not scaled.
func (t *Table) Weigh(rows float64) {
	for _, cost := range []*time.Duration{&t.Instruction, &t.Unpacking, &t.BatchKilobyte, &t.Receipt, &t.Signature, &t.Root} {
		*cost = time.Duration(float64(*cost) * rows)
	}
	t.Jobs[job.Ledger] *= rows
}

// ForBytes scales the cost of a kilobyte.
func ForBytes(kilobyte time.Duration, bytes int) time.Duration {
	return kilobyte * time.Duration(bytes) / 1000
}

// Set changes one of the times, given as NAME=DURATION.
func (t *Table) Set(assignment string) error {
	name, text, _ := strings.Cut(assignment, "=")
	value, err := time.ParseDuration(text)
	field := reflect.ValueOf(t).Elem().FieldByName(name)
	if err != nil || value < 0 || !field.IsValid() || field.Type() != reflect.TypeOf(value) {
		return fmt.Errorf("cost: %q is not the name of a time in the table and a duration, such as Pairing=2ms", assignment)
	}
	field.SetInt(int64(value))
	return nil
}
