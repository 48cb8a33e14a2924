package genesis

import (
	"fmt"
	"time"
)

// Milliseconds is a length of time as the genesis file gives it.
type Milliseconds uint32

// Duration converts to the standard type.
func (m Milliseconds) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// Parameters are the settings that all validators must share. The measurements
// behind the defaults are in journal/parameters.md.
type Parameters struct {
	// BlockInterval is the least time between blocks of transfers: see LongestGap.
	BlockInterval Milliseconds `json:"block_interval_ms"`
	// CommitteeSeats is large enough that a committee has a quorum when 30% of stake
	// is offline, even if an attacker picks that 30% from among its smallest members.
	CommitteeSeats uint32 `json:"committee_seats"`
	// SequentialIterations is how many iterations must fail, one after the other, before emergency mode begins. If it
	// is 0, every height runs in emergency mode.
	SequentialIterations uint32 `json:"sequential_iterations"`
	// ParallelIterations is how many relays win a ticket to propose in emergency mode,
	// on average: so many that the chance of all being absent is negligible. From protocol version 5, fewer than 8 count as 8.
	ParallelIterations uint32 `json:"parallel_iterations"`
	// IterationTimeout is how long a sequential iteration has before the next opens. It covers the few one-way trips
	// from proposal to validation. It doesn't grow from one iteration to the next: a timeout that fires early costs
	// almost nothing, because the iteration stays open and the lowest wins.
	IterationTimeout Milliseconds `json:"iteration_timeout_ms"`
	// MaxIterationTimeout caps how far a slow network stretches every wait.
	MaxIterationTimeout Milliseconds `json:"max_iteration_timeout_ms"`
	// EmergencyWait is how long emergency mode runs, after its first timeout, before validators request the empty
	// block. It is longer than IterationTimeout, since that block settles nothing.
	EmergencyWait Milliseconds `json:"emergency_wait_ms"`
	// ClockTolerance is how far ahead of a validator's clock a block's time may jump, and so how much too early an
	// instruction can expire. It is also how long after a day's end a validator still accepts a new block that is dated
	// within that day.
	ClockTolerance Milliseconds `json:"clock_tolerance_ms"`
	// RollCall lets a sequential iteration fail early when its proposer is absent.
	RollCall bool `json:"roll_call"`

	// RelayStakePercent is the share of stake whose validators carry the others' votes, and have
	// a ledger node beside them: the largest validators, until they hold this much. See also PreferredRelays.
	RelayStakePercent uint32 `json:"relay_stake_percent"`
	// CheckStakePercent is the least share of all stake whose ledger nodes must have checked a block before it is
	// ratified. There are enough relays to leave this much when a third of all stake is gone.
	// See CheckPercent. Whoever holds the share can forge a transfer. docs/security.md has the figures.
	CheckStakePercent uint32 `json:"check_stake_percent"`
	// MinimumRelays is the least number of relays, whatever their stake. It keeps a network with a few dominant
	// validators from depending on those few for all its traffic.
	MinimumRelays uint32 `json:"minimum_relays"`
	// PreferredRelays is the number of relays beyond which RelayStakePercent is no longer the aim. Further relays are
	// then added only until all relays hold CheckStakePercent plus a third of stake, which is what the promises need.
	// This keeps a stake table with a long, flat tail from having hundreds of small relays. From protocol version 4 on it
	// also limits the relays that are added only to serve leaves.
	PreferredRelays uint32 `json:"preferred_relays"`
	// Uplinks is the number of relays that each leaf talks to. A leaf is cut off if all of its uplinks fail, so the
	// number must be high enough that an outage cuts off less stake than the quorum can spare.
	Uplinks uint32 `json:"uplinks"`
	// Collectors is the number of relays that are drawn to collect each round of votes, beside its block's proposer.
	Collectors uint32 `json:"collectors"`

	// MaxBlockBatches and MaxBlockBytes bound a block's contents. Signatures, and instructions that take long to execute,
	// count for more than their size: see instruction.Sealed.Load. The default is about a second's work for one core.
	// After a full block the next one opens at once.
	MaxBlockBatches uint32 `json:"max_block_batches"`
	MaxBlockBytes   uint32 `json:"max_block_bytes"`
	// CheckpointInterval is the number of heights between checkpoints, and where IsPaced about the least
	// number of seconds. A relay that returns replays about that many
	// blocks from its own disk, and as many from its peers. Each relay hashes what has changed within half of this interval.
	CheckpointInterval uint32 `json:"checkpoint_interval"`
	// RefsKept is how many of the network's newest refs the ledger remembers. It also remembers each member's newest, up
	// to an equal share of this number. Each takes 16 bytes of a checkpoint. To forget a ref never lets it be used again,
	// but a desk whose refs don't rise must then read its history.
	RefsKept uint32 `json:"refs_kept"`

	// Observers lets relays send the chain to members' observers, so that a member can check every block itself. That
	// gain is trust, and has no figure. It is off by default, because an observer reads every member's instructions, and
	// what has been shown can't be taken back. Turn it on once the members have agreed to that. See journal/observers.md.
	Observers bool `json:"observers"`
}

// MaxBlockBatchesLimit bounds Parameters.MaxBlockBatches, and with it the size
// of every message that carries a block.
const MaxBlockBatchesLimit = 4096

// MinBlockBatches is the least Parameters.MaxBlockBatches that keeps the promised wait. Each of about 200 relays needs
// a place in every block, and should have 16. With 32 places, a backlog made transfers wait for a minute.
const MinBlockBatches = 256

// MinCommitteeSeats keeps a third of stake from holding two-thirds of a committee by
// luck. With 32 seats that happens about once in 10,000 committees.
const MinCommitteeSeats = 100

// DefaultParameters suit some 2,000 validators with round trips of up to 160 ms.
func DefaultParameters() Parameters {
	return Parameters{
		BlockInterval:        2000,
		CommitteeSeats:       2048,
		SequentialIterations: 1,
		ParallelIterations:   14,
		IterationTimeout:     600,
		MaxIterationTimeout:  10_000,
		EmergencyWait:        1500,
		ClockTolerance:       2000,
		RollCall:             true,
		RelayStakePercent:    75,
		CheckStakePercent:    37,
		MinimumRelays:        24,
		PreferredRelays:      200,
		Uplinks:              4,
		Collectors:           2,
		MaxBlockBatches:      MaxBlockBatchesLimit,
		MaxBlockBytes:        48 << 20,
		CheckpointInterval:   8,
		RefsKept:             1 << 21,
	}
}

// CheckPercent returns CheckStakePercent, which from protocol version 4 on counts as at least 37.
func (p Parameters) CheckPercent(version uint32) uint32 {
	if version < Version4 {
		return p.CheckStakePercent
	}
	return max(p.CheckStakePercent, 37)
}

// usualGap is the default block interval, for which the promised wait is worked out.
const usualGap = 2 * time.Second

// LongestGap returns the most time between blocks of transfers, unless something fails. From protocol version 4 on, a
// network with a shorter interval falls back towards 2 s while its machines are too busy. So whatever waits for
// some number of blocks must go by this.
func (p Parameters) LongestGap(version uint32) time.Duration {
	if version < Version4 {
		return p.BlockInterval.Duration()
	}
	return max(p.BlockInterval.Duration(), usualGap)
}

// IsPaced reports whether the gap between blocks can vary.
func (p Parameters) IsPaced(version uint32) bool {
	return p.BlockInterval.Duration() < p.LongestGap(version)
}

// ValidateForUse is Validate for the parameters of a real network. Only simulations may have fewer than
// MinBlockBatches, which makes their blocks cheap to fill.
func (p Parameters) ValidateForUse() error {
	if p.MaxBlockBatches < MinBlockBatches {
		return fmt.Errorf("parameters.max_block_batches: %d is not between %d and %d", p.MaxBlockBatches, MinBlockBatches, MaxBlockBatchesLimit)
	}
	return p.Validate()
}

// Validate names the first parameter that is out of range.
func (p Parameters) Validate() error {
	const tenMinutes = 600_000
	for _, limit := range []struct {
		name               string
		value, least, most uint32
	}{
		{"block_interval_ms", uint32(p.BlockInterval), 50, tenMinutes},
		{"committee_seats", p.CommitteeSeats, MinCommitteeSeats, 4096},
		{"sequential_iterations", p.SequentialIterations, 0, 64},
		{"parallel_iterations", p.ParallelIterations, 1, 64},
		{"iteration_timeout_ms", uint32(p.IterationTimeout), 20, tenMinutes},
		{"max_iteration_timeout_ms", uint32(p.MaxIterationTimeout), uint32(p.IterationTimeout), tenMinutes},
		{"emergency_wait_ms", uint32(p.EmergencyWait), 20, 12 * tenMinutes},
		{"clock_tolerance_ms", uint32(p.ClockTolerance), 0, tenMinutes},
		{"relay_stake_percent", p.RelayStakePercent, 68, 100},
		// More than a third of stake includes at least one honest signer. And the relays must still hold this much when
		// a third of all stake is gone.
		{"check_stake_percent", p.CheckStakePercent, 34, max(p.RelayStakePercent, 68) - 34},
		{"minimum_relays", p.MinimumRelays, 1, 1024},
		{"preferred_relays", p.PreferredRelays, 1, 1 << 16},
		{"uplinks", p.Uplinks, 1, 16},
		{"collectors", p.Collectors, 1, 16},
		{"max_block_batches", p.MaxBlockBatches, 1, MaxBlockBatchesLimit},
		{"max_block_bytes", p.MaxBlockBytes, 1 << 20, MaxBlockBytesLimit},
		{"checkpoint_interval", p.CheckpointInterval, 4, 1 << 20},
		{"refs_kept", p.RefsKept, 0, 1 << 30},
	} {
		if limit.value < limit.least || limit.value > limit.most {
			return fmt.Errorf("parameters.%s: %d is not between %d and %d", limit.name, limit.value, limit.least, limit.most)
		}
	}
	return nil
}

// MaxBlockBytesLimit is the highest value of MaxBlockBytes.
const MaxBlockBytesLimit = 256 << 20
