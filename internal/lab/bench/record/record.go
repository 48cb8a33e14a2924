// Package record is what one machine writes down during a run: what it sent and
// got back, what its validators reported and cost, and when faults were played.
// It draws no conclusions. docs/specification/workloads.md describes the files.
//
// Entries are written as they happen, so a machine that loses power keeps all
// but its last second.
package record

import (
	"cmp"
	"encoding/json"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// Folder is the part of an output directory that holds the records.
const Folder = "records"

// GenesisFile is in the records of machines that sent transfers.
const GenesisFile = "genesis.json"

// The other files of one record.
const (
	runFile          = "run.json"
	answersFile      = "answers.jsonl.gz"
	buyersFile       = "buyers.jsonl.gz"
	endingsFile      = "endings.jsonl.gz"
	stepsFile        = "steps.jsonl.gz"
	receiptsFile     = "receipts.jsonl.gz"
	statementsFile   = "statements.jsonl.gz"
	observationsFile = "observations.jsonl.gz"
	eventsFile       = "events.jsonl.gz"
	samplesFile      = "samples.jsonl.gz"
	machineFile      = "machine.jsonl.gz"
	ticksFile        = "ticks.jsonl.gz"
	tablesFile       = "tables.jsonl.gz"
	tracesFile       = "traces.jsonl.gz"
	timelinesFile    = "timelines.jsonl.gz"
	logsFile         = "logs.jsonl.gz"
)

// Run says where and how a record was made.
type Run struct {
	Host int `json:"host"`
	// Start is zero on the workload's clock, in Unix milliseconds.
	Start   int64        `json:"start_unix_ms"`
	ChainID genesis.Hash `json:"chain_id"`
	Commit  string       `json:"commit"`
	Cores   int          `json:"cores"`
	// Processor is the model of the machine's processors.
	Processor string `json:"processor,omitempty"`
	// Rows is the number of rows in the whole workload, including those that other machines send.
	Rows int `json:"rows"`
	// Expiry is the expiry of every instruction that this machine sent, in Unix milliseconds.
	Expiry int64 `json:"expiry_unix_ms,omitempty"`
	// Clients is how many clients sent this machine's rows.
	Clients int `json:"clients,omitempty"`
	// SidesApart is how far apart the two sides of a matched row were sent at most.
	SidesApart workload.Millis `json:"sides_apart_ms,omitempty"`
	// SpentRefs is how many refs were used before the load, by all machines.
	SpentRefs int `json:"spent_refs,omitempty"`
	// Validators are those that this machine ran.
	Validators []int `json:"validators"`
	Relays     []int `json:"relays"`
	// RoundTrips are the delays that were added between regions.
	RoundTrips []workload.Millis  `json:"round_trips_ms,omitempty"`
	Parameters genesis.Parameters `json:"parameters"`
}

// Outcome is how a row ended.
type Outcome string

// The outcomes. Settled and Refused each come with a verified receipt.
const (
	Settled  Outcome = "settled"
	Refused  Outcome = "refused"
	Rejected Outcome = "rejected"
	Unknown  Outcome = "unknown"
)

// RefUsed is the Reason of a row whose ref was used with other terms. Its Place is that of a receipt of the first use.
const RefUsed = "ref already used"

// Answer is what came back for one row.
type Answer struct {
	Row      int             `json:"row"`
	Sent     workload.Millis `json:"sent_ms"`
	Answered workload.Millis `json:"answered_ms,omitempty"`
	Outcome  Outcome         `json:"outcome"`
	// Reason explains every outcome but Settled.
	Reason string `json:"reason,omitempty"`
	Place
}

// Place is where a receipt puts an instruction in the chain.
type Place struct {
	Height uint64 `json:"height,omitempty"`
	// Order sorts the block's outcomes as they were executed. It has gaps.
	Order     uint32       `json:"order,omitempty"`
	BlockHash genesis.Hash `json:"block_hash,omitzero"`
	// The rest is set only for a row that may stay open, or has awaited its turn. Both times are on the workload's clock.
	BlockTime workload.Millis `json:"block_ms,omitempty"`
	// Clock is the settlement clock's time, if that clock brought the outcome about.
	Clock workload.Millis `json:"clock_ms,omitempty"`
	// Netted says that the row settled in a set, of which only the net changes were covered.
	Netted bool `json:"netted,omitempty"`
}

// IsExact reports whether the place has its block's hash and its order. A receipt by history proves only the height.
func (p *Place) IsExact() bool { return p.BlockHash != genesis.Hash{} }

// AsOf returns the time as of which the outcome counts, or 0 if the place has no times.
func (p *Place) AsOf() workload.Millis { return cmp.Or(p.Clock, p.BlockTime) }

// Step is a verified receipt that was not a row's ending.
type Step struct {
	Row      int             `json:"row"`
	Answered workload.Millis `json:"answered_ms"`
	Step     string          `json:"step"`
	Place
}

// Proven reports whether the answer came with a receipt.
func (a Answer) Proven() bool { return a.Outcome == Settled || a.Outcome == Refused }

// Receipt is a row's receipt, as `tidewater verify` reads it.
type Receipt struct {
	Row     int             `json:"row"`
	Receipt json.RawMessage `json:"receipt"`
}

// AccountStatement is a member's positions, as read through the API.
type AccountStatement struct {
	Member uint64 `json:"member"`
	// Before marks a statement from before the load, on a network that had run before.
	Before bool   `json:"before,omitempty"`
	Height uint64 `json:"height"`
	// Changed holds only the positions that differ from holdings.csv.
	Changed []Position `json:"changed"`
}

// Position is what one of a member's accounts holds of one asset.
type Position struct {
	Account  uint64 `json:"account"`
	Asset    string `json:"asset"`
	Quantity uint64 `json:"quantity"`
}

// Status is how far a reported block has come.
type Status string

// The statuses that a node reports.
const (
	Attested Status = "attested"
	Final    Status = "final"
)

// Observation is one report by an honest validator.
type Observation struct {
	At        workload.Millis `json:"at_ms"`
	Validator int             `json:"validator"`
	Status    Status          `json:"status"`
	Height    uint64          `json:"height"`
	Iteration uint32          `json:"iteration"`
	BlockHash genesis.Hash    `json:"block_hash"`
}

// EventKind says what happened.
type EventKind string

// The kinds of event.
const (
	// Played means that this machine has done its share of a fault.
	Played EventKind = "played"
	// CaughtUp means that a restarted validator says that it votes, and that neither it nor its ledger node is catching up.
	CaughtUp EventKind = "caught_up"
	// Voting means that a restarted validator says that it votes, and also gives a final height. After a stall it can't
	// give one until the chain has moved.
	Voting EventKind = "voting"
	// Voted means that a restarted validator has saved and sent its first vote.
	Voted EventKind = "voted"
	// Waiting means that a validator that was started does not vote yet.
	Waiting EventKind = "waiting"
	// Crashed means that a validator ended without being told to.
	Crashed EventKind = "crashed"
	// Accused means that an honest validator holds evidence against the event's Validators.
	Accused EventKind = "accused"
	// Amended means that a fault's amendment has been answered. It has a Reason if it was not accepted.
	Amended EventKind = "amended"
	// Warned means that a client has given the warning in Reason.
	Warned EventKind = "warned"
)

// Event is something that happened to validators.
type Event struct {
	At   workload.Millis `json:"at_ms"`
	Kind EventKind       `json:"kind"`
	// Fault is the index in faults.json of the fault that was played.
	Fault int `json:"fault,omitempty"`
	// Validators are those that the event is about. For a played fault it is empty, unless the victims were chosen by
	// role. It then has the victims that this machine runs.
	Validators []int `json:"validators,omitempty"`
	// Started is, for Voted, when the process was started.
	Started workload.Millis `json:"started_ms,omitempty"`
	// Reason says what a validator waits for, or how it crashed.
	Reason string `json:"reason,omitempty"`
}

// Sample is one validator's costs at one moment, together with its ledger node's. Awake, CPU and the traffic add
// up from its first start, through any restarts.
type Sample struct {
	At        workload.Millis `json:"at_ms"`
	Validator int             `json:"validator"`
	// Awake is the time during which it was neither down nor paused.
	Awake workload.Millis `json:"awake_ms"`
	CPU   workload.Millis `json:"cpu_ms"`
	// Queued is how long the present process's threads have waited for a core.
	Queued   workload.Millis `json:"queued_ms,omitempty"`
	Resident int64           `json:"rss_bytes"`
	Disk     int64           `json:"disk_bytes"`
	// Sent and Received are the bytes between validators, by channel.
	Sent     map[string]int64 `json:"sent_bytes"`
	Received map[string]int64 `json:"received_bytes"`
	// Ledger is the ledger node's part of the costs above. It is nil until the validator has had a ledger node.
	Ledger *LedgerSample `json:"ledger,omitempty"`
}

// LedgerSample is a ledger node's part of a Sample. Its traffic is that of the channels batch and catch_up.
type LedgerSample struct {
	CPU      workload.Millis `json:"cpu_ms"`
	Queued   workload.Millis `json:"queued_ms,omitempty"`
	Resident int64           `json:"rss_bytes"`
	Disk     int64           `json:"disk_bytes"`
}

// Timeline is what one of a relay's two processes logged about a pair of heights.
type Timeline struct {
	Validator int    `json:"validator"`
	Height    uint64 `json:"height"`
	Iteration uint32 `json:"iteration"`
	// At has the time of each step, in Unix milliseconds.
	At map[string]int64 `json:"at_unix_ms"`
}

// Log is the end of one validator's log.
type Log struct {
	Validator int    `json:"validator"`
	Tail      string `json:"tail"`
}

// Trace is an event of one of a machine's clients. Rank is 1 for the busiest.
type Trace struct {
	At    workload.Millis `json:"at_ms"`
	Rank  int             `json:"rank"`
	Event any             `json:"event"`
}
