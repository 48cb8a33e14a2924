package genesis

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
)

// ErrFormat1 means that a genesis file is of a network that has to be migrated. Such a file still verifies its chain's
// receipts, and serves for nothing else.
var ErrFormat1 = errors.New("the genesis file is of format 1, and this build runs only format 2. " +
	"Stop the network and run `tidewater migrate` on its directory, or get the new genesis file from the operators who have done so. Nothing has been changed")

// Format1Parameters are the parameters as format 1 had them, in the order in which it hashed them. Never change them.
type Format1Parameters struct {
	BlockInterval        Milliseconds `json:"block_interval_ms"`
	CommitteeSeats       uint32       `json:"committee_seats"`
	SequentialIterations uint32       `json:"sequential_iterations"`
	ParallelIterations   uint32       `json:"parallel_iterations"`
	IterationTimeout     Milliseconds `json:"iteration_timeout_ms"`
	MaxIterationTimeout  Milliseconds `json:"max_iteration_timeout_ms"`
	EmergencyWait        Milliseconds `json:"emergency_wait_ms"`
	ClockTolerance       Milliseconds `json:"clock_tolerance_ms"`
	RollCall             bool         `json:"roll_call"`
	RelayStakePercent    uint32       `json:"relay_stake_percent"`
	CheckStakePercent    uint32       `json:"check_stake_percent"`
	MinimumRelays        uint32       `json:"minimum_relays"`
	PreferredRelays      uint32       `json:"preferred_relays"`
	Uplinks              uint32       `json:"uplinks"`
	Collectors           uint32       `json:"collectors"`
	MaxBlockBatches      uint32       `json:"max_block_batches"`
	MaxBlockBytes        uint32       `json:"max_block_bytes"`
	CheckpointInterval   uint32       `json:"checkpoint_interval"`
	RefWindow            Milliseconds `json:"ref_window_ms"`
	RefsKept             uint32       `json:"refs_kept"`
}

// format1RefsKept was the default.
const format1RefsKept = 1_500_000

// Convert returns the same parameters for this format. What is new has its default.
func (old Format1Parameters) Convert() Parameters {
	p := DefaultParameters()
	p.BlockInterval, p.CommitteeSeats, p.RollCall = old.BlockInterval, old.CommitteeSeats, old.RollCall
	p.SequentialIterations, p.ParallelIterations = old.SequentialIterations, old.ParallelIterations
	p.IterationTimeout, p.MaxIterationTimeout = old.IterationTimeout, old.MaxIterationTimeout
	p.EmergencyWait, p.ClockTolerance = old.EmergencyWait, old.ClockTolerance
	p.RelayStakePercent, p.CheckStakePercent = old.RelayStakePercent, old.CheckStakePercent
	p.MinimumRelays, p.PreferredRelays, p.Uplinks, p.Collectors = old.MinimumRelays, old.PreferredRelays, old.Uplinks, old.Collectors
	p.MaxBlockBatches, p.MaxBlockBytes, p.CheckpointInterval = old.MaxBlockBatches, old.MaxBlockBytes, old.CheckpointInterval
	if old.RefsKept != format1RefsKept {
		p.RefsKept = old.RefsKept
	}
	return p
}

// IsFormat1 reports whether the file is of a chain from before the migration.
func (f *File) IsFormat1() bool { return f.format1 != nil }

// CheckFormat returns ErrFormat1 for such a file.
func (f *File) CheckFormat() error {
	if f.IsFormat1() {
		return ErrFormat1
	}
	return nil
}

// LoadCurrent is Load for whoever is to sign for the chain, or run a node of it. It refuses a file of format 1.
func LoadCurrent(path string) (*File, error) {
	file, err := Load(path)
	if err == nil && file.IsFormat1() {
		return nil, fmt.Errorf("%s: %w", path, ErrFormat1)
	}
	return file, err
}

// parseFormat1 returns nil unless the file has ref_window_ms, which every file of format 1 had, and no other has.
func parseFormat1(data []byte) *File {
	var old struct {
		Name       string            `json:"name"`
		BIC        string            `json:"bic,omitempty"`
		Time       uint64            `json:"time_ms"`
		Parameters Format1Parameters `json:"parameters"`
		Validators []Validator       `json:"validators"`
		Members    []Member          `json:"members"`
		Roles      Roles             `json:"roles"`
		Settlement Settlement        `json:"settlement,omitzero"`
		Opening    Hash              `json:"opening"`
	}
	if strictjson.Unmarshal(data, &old) != nil || old.Parameters.RefWindow == 0 {
		return nil
	}
	return &File{
		Name: old.Name, BIC: old.BIC, Time: old.Time, Parameters: old.Parameters.Convert(), Validators: old.Validators,
		Members: old.Members, Roles: old.Roles, Settlement: old.Settlement, Opening: old.Opening, format1: &old.Parameters,
	}
}

// hashedParameters returns what the chain id covers.
func (f *File) hashedParameters() any {
	if f.IsFormat1() {
		return f.format1
	}
	return f.Parameters
}
