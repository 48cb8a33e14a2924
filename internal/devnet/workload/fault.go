package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
)

// Action names what a fault does.
type Action string

// The actions of faults.json.
const (
	Kill             Action = "kill"
	Restart          Action = "restart"
	RestartEmptyDisk Action = "restart_empty_disk"
	RestartOldDisk   Action = "restart_old_disk"
	Pause            Action = "pause"
	Resume           Action = "resume"
	Partition        Action = "partition"
	Heal             Action = "heal"
	Byzantine        Action = "byzantine"
	Clock            Action = "clock"
	// Starve limits the CPU time of the validators' ledger nodes.
	Starve Action = "starve"
	// The grey faults: see Grey.
	Slow        Action = "slow"
	Stutter     Action = "stutter"
	SlowDisk    Action = "slow_disk"
	LosePackets Action = "lose_packets"
	// Flood is the one action of members, not of validators.
	Flood Action = "flood"

	// SetStake has the operators submit a change to the table.
	SetStake Action = "set_stake"
	// RotateKeys has each validator replace its keys.
	RotateKeys Action = "rotate_keys"
	// Upgrade restarts with a build that also supports the next protocol version, and Downgrade with one that doesn't.
	Upgrade   Action = "upgrade"
	Downgrade Action = "downgrade"
	// Miscompute has the builds of running ledger nodes start to compute wrong results, until another build is installed.
	Miscompute Action = "miscompute"
	// Mend restarts with a repaired build. That build repeats Miscompute's wrong results for the blocks that are
	// already in the chain, and gets later blocks right.
	Mend Action = "mend"
	// RequestVersion has the operators ask for the next protocol version.
	RequestVersion Action = "request_version"
)

// Restarts reports whether the action ends with a fresh process.
func (a Action) Restarts() bool {
	return a == Restart || a.Installs() || a.LosesDisk()
}

// Installs reports whether the action restarts validators with another build.
func (a Action) Installs() bool { return a == Upgrade || a == Downgrade || a == Mend }

// LosesDisk reports whether the action restarts validators on an empty disk or an old one.
func (a Action) LosesDisk() bool { return a == RestartEmptyDisk || a == RestartOldDisk }

// IsGrey reports whether the action is one of those that Grey describes.
func (a Action) IsGrey() bool { return a == Slow || a == Stutter || a == SlowDisk || a == LosePackets }

// Amends reports whether the action is played by submitting an amendment.
func (a Action) Amends() bool { return a == SetStake || a == RotateKeys || a == RequestVersion }

// Behaviour names a way in which a validator misbehaves.
type Behaviour string

// The behaviours of the byzantine action.
const (
	Equivocate  Behaviour = "equivocate"
	Censor      Behaviour = "censor"
	LieAndFlood Behaviour = "lie_and_flood"
	// Silent votes, but never proposes.
	Silent Behaviour = "silent"
	// Replay stuffs batches with instructions that it has seen.
	Replay Behaviour = "replay"
	// DropVotes casts no vote, carries none and counts none.
	DropVotes Behaviour = "drop_votes"
	// LieInRollCall reports the next proposers and collectors absent.
	LieInRollCall Behaviour = "lie_in_roll_call"
	// Stuff fills its blocks with tiny batches, which leave no room for desks' instructions.
	Stuff Behaviour = "stuff"
	// Swamp drops votes, and keeps a few honest relays at a time busy with forgeries.
	Swamp Behaviour = "swamp"
	// Forge proposes and signs blocks with a transfer that no desk signed.
	Forge Behaviour = "forge"
	// ForgeResults signs for false results.
	ForgeResults Behaviour = "forge_results"
)

var behaviours = []Behaviour{Equivocate, Censor, LieAndFlood, Silent, Replay, DropVotes, LieInRollCall, Stuff, Swamp, Forge, ForgeResults}

// Fault is one entry of faults.json.
type Fault struct {
	At         Millis    `json:"at_ms"`
	Action     Action    `json:"action"`
	Validators []int     `json:"validators,omitzero"`
	PowerLoss  bool      `json:"power_loss,omitempty"`
	DiskFrom   *Millis   `json:"disk_from_ms,omitempty"`
	Sides      [][]int   `json:"sides,omitempty"`
	OneWay     bool      `json:"one_way,omitempty"`
	Behaviour  Behaviour `json:"behaviour,omitempty"`
	Offset     Millis    `json:"offset_ms,omitempty"`
	// Cores is how many cores' worth of CPU time Starve leaves to each ledger node. Zero lifts the limit.
	Cores float64 `json:"cores,omitempty"`
	Grey
	// Disagree gives each validator of Miscompute wrong results of its own. Otherwise all get the same.
	Disagree bool `json:"disagree,omitempty"`
	// FlawedFrom is the time of the Miscompute whose results Mend repeats.
	FlawedFrom *Millis `json:"flawed_from_ms,omitempty"`
	// Stakes are those that SetStake gives to Validators, in the same order.
	Stakes []uint64 `json:"stakes,omitempty"`
	// Members flood together, offering Rate instructions a second until Until.
	Members []uint64 `json:"members,omitempty"`
	Rate    int      `json:"rate,omitempty"`
	Until   Millis   `json:"until_ms,omitempty"`
	// Waiting makes a flood of trades that stay open, which are far slower to execute than plain transfers.
	Waiting bool `json:"waiting,omitempty"`
	// RolesFirst has the victims chosen during the run, in place of Validators but with as much stake: those who are
	// about to collect, batch or propose. With a restart or a resume, it means the victims who were last chosen in that
	// way.
	RolesFirst bool `json:"roles_first,omitempty"`
	// AfterAlarm puts this fault, and all later ones, off until a ledger node has raised its alarm, but for at most 30 s.
	AfterAlarm bool `json:"after_alarm,omitempty"`
}

// maxMillis keeps every time well within a time.Duration.
const maxMillis = 1 << 40

// UnmarshalJSON accepts 1500.0 as well as 1500, since scripts write both.
func (m *Millis) UnmarshalJSON(text []byte) error {
	var value float64
	if err := json.Unmarshal(text, &value); err != nil || math.Abs(value) > maxMillis {
		return fmt.Errorf("%s is not a number of milliseconds", text)
	}
	*m = Millis(math.Round(value))
	return nil
}

// parseFaults decodes a schedule. Faults are applied in the order of the list,
// so one that is timed before its predecessor is moved to just after it.
func parseFaults(text []byte, validators int) ([]Fault, error) {
	var faults []Fault
	if err := json.Unmarshal(text, &faults); err != nil {
		return nil, err
	}
	down := make([]bool, validators)
	for index := range faults {
		fault := &faults[index]
		if err := fault.Check(down); err != nil {
			return nil, fmt.Errorf("fault %d (%s at %d ms): %w", index, fault.Action, fault.At, err)
		}
		fault.Validators = distinct(fault.Validators)
		for side := range fault.Sides {
			fault.Sides[side] = distinct(fault.Sides[side])
		}
		if index > 0 {
			fault.At = max(fault.At, faults[index-1].At)
		}
	}
	return faults, nil
}

// distinct removes repeats from a list of validators, so that none is hit or counted twice.
func distinct(validators []int) []int {
	seen := map[int]bool{}
	return slices.DeleteFunc(validators, func(validator int) bool {
		repeated := seen[validator]
		seen[validator] = true
		return repeated
	})
}

// Check says why the fault cannot be played, or returns nil. down says which validators are down before the fault, and
// Check updates it to say which are down after.
func (f Fault) Check(down []bool) error {
	if f.At < 0 {
		return errors.New("at_ms: must not be negative")
	}
	switch f.Action {
	case Heal, RequestVersion:
		return nil
	case SetStake:
		if len(f.Stakes) != len(f.Validators) || len(distinct(slices.Clone(f.Validators))) != len(f.Stakes) {
			return errors.New("stakes: there must be one for each of validators, and none of those named twice")
		}
	case Flood:
		if len(f.Members) == 0 || f.Rate < 1 || f.Until <= f.At || f.Validators != nil {
			return errors.New("a flood needs members, a rate and an until_ms after at_ms, and names no validators")
		}
		return nil
	case Partition:
		return f.checkSides(len(down))
	case RestartOldDisk:
		if f.DiskFrom == nil || *f.DiskFrom < 0 || *f.DiskFrom > f.At {
			return errors.New("disk_from_ms: must be given, between 0 and at_ms")
		}
	case Mend:
		if f.FlawedFrom == nil || *f.FlawedFrom < 0 || *f.FlawedFrom > f.At {
			return errors.New("flawed_from_ms: must be given, between 0 and at_ms")
		}
	case Byzantine:
		if !slices.Contains(behaviours, f.Behaviour) {
			return fmt.Errorf("behaviour: %q is not one of %v", f.Behaviour, behaviours)
		}
	case Starve:
		if f.Cores < 0 {
			return errors.New("cores: must not be negative")
		}
	case Slow, Stutter, SlowDisk, LosePackets:
		if err := f.Grey.check(); err != nil {
			return err
		}
	case Kill, Restart, RestartEmptyDisk, Pause, Resume, Clock, RotateKeys, Upgrade, Downgrade, Miscompute:
	default:
		return errors.New("action: unknown")
	}
	return f.checkValidators(down)
}

func (f Fault) checkValidators(down []bool) error {
	if f.Validators == nil {
		return errors.New("validators: missing")
	}
	for _, validator := range f.Validators {
		if validator < 0 || validator >= len(down) {
			return fmt.Errorf("validators: %d is not in stake.csv", validator)
		}
		if f.Action == Byzantine && down[validator] {
			return fmt.Errorf("validators: %d is not running at that time", validator)
		}
		if f.Action == Kill || f.Action.Restarts() {
			down[validator] = f.Action == Kill
		}
	}
	return nil
}

func (f Fault) checkSides(validators int) error {
	if len(f.Sides) < 2 {
		return errors.New("sides: a partition needs at least two")
	}
	sideOf := map[int]int{}
	for side, members := range f.Sides {
		for _, validator := range members {
			if validator < 0 || validator >= validators {
				return fmt.Errorf("sides: %d is not in stake.csv", validator)
			}
			if other, placed := sideOf[validator]; placed && other != side {
				return fmt.Errorf("sides: %d is on two sides", validator)
			}
			sideOf[validator] = side
		}
	}
	return nil
}

// Unreachable lists the validators that receive nothing from sender during this partition.
func (f Fault) Unreachable(sender int) []int {
	own := slices.IndexFunc(f.Sides, func(side []int) bool { return slices.Contains(side, sender) })
	switch {
	case own < 0 || f.OneWay && own != 0:
		return nil
	case f.OneWay:
		return f.Sides[1]
	}
	return slices.Concat(slices.Concat(f.Sides[:own], f.Sides[own+1:])...)
}

// Describe says in a few words what the fault does to the workload's network.
func (w *Workload) Describe(fault Fault) string {
	before := w.AsScheduled(fault.At - 1)
	who := func(validators []int) string {
		return fmt.Sprintf("%d of %d validators (%.1f%% of stake)", len(validators), len(w.Validators), 100*before.Share(validators))
	}
	switch {
	case fault.Action == Heal || fault.Action == RequestVersion:
		return string(fault.Action)
	case fault.Action == Flood:
		return fmt.Sprintf("flood: %d members offer %d/s for %v", len(fault.Members), fault.Rate, (fault.Until - fault.At).Duration())
	case fault.Action == Partition && fault.OneWay:
		return fmt.Sprintf("one-way partition: %s to %s", who(fault.Sides[0]), who(fault.Sides[1]))
	case fault.Action == Partition:
		return fmt.Sprintf("partition: %s from %s", who(fault.Sides[0]), who(slices.Concat(fault.Sides[1:]...)))
	case fault.Action == Byzantine:
		return fmt.Sprintf("%s: %s", fault.Behaviour, who(fault.Validators))
	case fault.Action == Clock:
		return fmt.Sprintf("clock off by %v: %s", fault.Offset.Duration(), who(fault.Validators))
	case fault.Action == Starve && fault.Cores == 0:
		return "ledger nodes no longer starved: " + who(fault.Validators)
	case fault.Action == Starve:
		return fmt.Sprintf("ledger nodes starved to %v core: %s", fault.Cores, who(fault.Validators))
	case fault.Action.IsGrey():
		return fault.describeGrey() + ": " + who(fault.Validators)
	case fault.PowerLoss:
		return "power loss: " + who(fault.Validators)
	}
	return fmt.Sprintf("%s: %s", fault.Action, who(fault.Validators))
}
