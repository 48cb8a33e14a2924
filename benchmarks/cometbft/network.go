package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

const (
	chainName = "cometbench"
	// maxLayouts bounds the search for links that survive the workload's faults.
	maxLayouts = 1000
)

// chainID is what members' signatures name.
var chainID = sha256.Sum256([]byte(chainName))

type tuning struct {
	Peers          int             `json:"peers"`
	BlockInterval  time.Duration   `json:"block_interval_ns"`
	ProposeTimeout time.Duration   `json:"propose_timeout_ns"`
	VoteTimeout    time.Duration   `json:"vote_timeout_ns"`
	RoundTrips     []time.Duration `json:"round_trips_ns"`
}

// network is all that the bench and the validators need to know of one another.
type network struct {
	Tuning   tuning
	Born     time.Time
	Subnet   int // validators listen on 127.Subnet.x.y, so that runs don't collide
	Stakes   []uint64
	Regions  []int
	Links    [][]int
	Members  []uint64
	Holdings string
}

// planNetwork lays out the workload's validators, or says what it can't play.
func planNetwork(load *workload.Workload, dir string, tuning tuning) (*network, error) {
	if err := checkPlayable(load); err != nil {
		return nil, err
	}
	holdings, err := filepath.Abs(filepath.Join(dir, workload.HoldingsFile))
	if err != nil {
		return nil, err
	}
	var regions []int
	names := load.Regions()
	for _, validator := range load.Validators {
		regions = append(regions, slices.Index(names, validator.Region))
	}
	// Peer exchange would repair a split network, but slowly. Spare CometBFT that.
	for seed := range uint64(maxLayouts) {
		links := randomRings(len(load.Validators), tuning.Peers/2, seed)
		if staysConnected(links, load.Faults) {
			return &network{tuning, time.Now(), 1 + rand.IntN(250), load.Stakes(), regions, links, load.Members(), holdings}, nil
		}
	}
	return nil, errors.New("the faults would cut running validators off from one another: raise --peers")
}

func checkPlayable(load *workload.Workload) error {
	playable := []workload.Action{workload.Kill, workload.Restart, workload.Pause, workload.Resume}
	for index, fault := range load.Faults {
		if !slices.Contains(playable, fault.Action) || fault.PowerLoss || fault.RolesFirst {
			return fmt.Errorf("fault %d (%s) can't be played: only %v can, without power_loss or roles_first", index, fault.Action, playable)
		}
	}
	var total uint64
	for _, validator := range load.Validators {
		total += validator.Stake
	}
	if total > uint64(types.MaxTotalVotingPower) {
		return fmt.Errorf("the stakes add up to %d, and CometBFT allows %d", total, types.MaxTotalVotingPower)
	}
	return nil
}

// randomRings links each validator to its two neighbours in each of several rings.
func randomRings(validators, rings int, seed uint64) [][]int {
	random := rand.New(rand.NewPCG(seed, 0))
	links := make([][]int, validators)
	for range rings {
		ring := random.Perm(validators)
		for place, a := range ring {
			if b := ring[(place+1)%validators]; a != b && !slices.Contains(links[a], b) {
				links[a], links[b] = append(links[a], b), append(links[b], a)
			}
		}
	}
	return links
}

func staysConnected(links [][]int, faults []workload.Fault) bool {
	away := make([]bool, len(links))
	for _, fault := range faults {
		for _, validator := range fault.Validators {
			away[validator] = fault.Action == workload.Kill || fault.Action == workload.Pause
		}
		visited := slices.Clone(away)
		if first := slices.Index(visited, false); first >= 0 {
			visit(links, first, visited)
		}
		if slices.Contains(visited, false) {
			return false
		}
	}
	return true
}

func visit(links [][]int, validator int, visited []bool) {
	visited[validator] = true
	for _, peer := range links[validator] {
		if !visited[peer] {
			visit(links, peer, visited)
		}
	}
}

func (n *network) peerAddress(validator int) string { return n.host(validator) + ":26656" }
func (n *network) deskAddress(validator int) string { return n.host(validator) + ":26657" }

func (n *network) host(validator int) string {
	return fmt.Sprintf("127.%d.%d.%d", n.Subnet, validator/250, 1+validator%250)
}

func (n *network) genesis() (*types.GenesisDoc, error) {
	genesis := &types.GenesisDoc{ChainID: chainName, GenesisTime: n.Born, ConsensusParams: types.DefaultConsensusParams()}
	for index, stake := range n.Stakes {
		if stake > 0 {
			genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: voteKey(index).PubKey(), Power: int64(stake)})
		}
	}
	return genesis, genesis.ValidateAndComplete()
}

func (n *network) validatorSet() *types.ValidatorSet {
	var validators []*types.Validator
	for index, stake := range n.Stakes {
		if stake > 0 {
			validators = append(validators, types.NewValidator(voteKey(index).PubKey(), int64(stake)))
		}
	}
	return types.NewValidatorSet(validators)
}

func (n *network) memberKey(member, version uint64) (instruction.Key, bool) {
	if _, known := slices.BinarySearch(n.Members, member); !known || version != 0 {
		return instruction.Key{}, false
	}
	return instruction.Key(signerOf(member).Secret.Public().(ed25519.PublicKey)), true
}

// Keys follow from their owners' numbers: nothing in a bench is secret.

func voteKey(validator int) cometkey.PrivKey {
	return cometkey.GenPrivKeyFromSecret(fmt.Append(nil, "vote ", validator))
}

func networkKey(validator int) cometkey.PrivKey {
	return cometkey.GenPrivKeyFromSecret(fmt.Append(nil, "network ", validator))
}

func signerOf(member uint64) instruction.Signer {
	seed := sha256.Sum256(fmt.Append(nil, "member ", member))
	return instruction.Signer{Member: member, Secret: ed25519.NewKeyFromSeed(seed[:])}
}
