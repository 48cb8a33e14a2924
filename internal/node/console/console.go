// Package console serves the page that shows a network in a browser, and the data that the page asks for. The page's
// view for a desk gets its data from the API instead. docs/console.md says what each figure means.
//
// If nobody watches, the console costs a validator only one small record for each block. Everything else is gathered on
// request, and the result is shared by all watchers.
//
// page/verifier.js is built from sdk/typescript, by `npm run bundle` there.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/release"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// statusLife is how long the node's status is cached. It is too short for a person to notice, and means that many
// watchers cost the node no more than one does.
const statusLife = 250 * time.Millisecond

//go:embed page
var embedded embed.FS

// Status is how the node is doing at one moment.
type Status struct {
	// Condition is healthy, emergency, stalled, catching_up, repairing, retired, wrong_clock or unapproved_build.
	Condition string `json:"condition"`
	Reason    string `json:"reason"`
	Voting    bool   `json:"voting"`
	// Current is false while the node may know less than it once reported, as after a restart. The console then shows
	// no block, so that its final height never seems to fall.
	Current    bool     `json:"current"`
	Presence   Presence `json:"presence"`
	LowOnStake bool     `json:"low_on_stake"`
	// ValidatorSilent says that this is a ledger node which is not catching up, but hears nothing from its validator.
	ValidatorSilent bool `json:"validator_silent,omitempty"`
	// Proposal is nil unless a change is waiting for stake to be ready.
	Proposal *v1.Proposal `json:"proposal,omitempty"`
	// SettlementClock is nil on a node that keeps no ledger.
	SettlementClock *v1.SettlementClock `json:"settlement_clock,omitempty"`
}

// Presence is the validators that the node knows to have voted at a height.
type Presence struct {
	Height     uint64    `json:"height"`
	Validators stake.Set `json:"validators"`
	// RollCall is set if Validators comes from a roll call, so that any validator not listed really was not heard.
	// Otherwise Validators is only the signers of certificates. That may leave out some who voted, since a certificate
	// is closed as soon as it has a quorum.
	RollCall bool `json:"roll_call"`
}

// Node is the validator or observer that a console shows.
type Node struct {
	Network *chain.Network
	Self    stake.Index
	// ObserverOf is the member who runs this node, if it is an observer, and otherwise nil.
	ObserverOf *uint64
	Status     func(context.Context) (Status, error)
	// KeepsLedger is set on a ledger node or an observer, and not on a validator. Block reads a final block from the
	// disk, if the node has it.
	KeepsLedger bool
	Block       func(height uint64) (chain.FinalBlock, bool)
	// VersionOf returns the newest protocol version that a validator says it supports, or 0.
	VersionOf func(stake.Index) uint32
	// Builds is nil unless the node is a relay's ledger node.
	Builds func() *v1.Builds
}

// A Console shows one node. The node tells it of blocks through Attested and Finalized.
type Console struct {
	history
	hashes  hashIndex
	node    Node
	genesis func() ([]byte, error)
	epochs  *epoch.History
	table   atomic.Pointer[encodedTable]
	// reading is held while a block is read from the disk. Anyone may look a block up, so only one such read runs at a
	// time.
	reading sync.Mutex

	looking  sync.Mutex
	status   Status
	lookedAt time.Time
}

// New returns a console that has seen no block.
func New(node Node) *Console {
	return &Console{
		node: node, epochs: epoch.HistoryOf(node.Network),
		genesis: sync.OnceValues(func() ([]byte, error) { return json.Marshal(node.Network.Genesis) }),
	}
}

// Handler returns the routes. The server must bound their number and time, as package api's does.
func (c *Console) Handler() http.Handler {
	page, _ := fs.Sub(embedded, "page") // The name is valid.
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(page))
	routes.HandleFunc("GET /genesis.json", c.serveGenesis)
	routes.HandleFunc("GET /overview.json", c.serveOverview)
	routes.HandleFunc("GET /table.json", c.serveTable)
	routes.HandleFunc("GET /block.json", c.serveBlock)
	routes.HandleFunc("GET /validator.json", c.serveValidator)
	routes.HandleFunc("GET /builds.json", c.serveBuilds)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		// Names and refs on the page were written by others, so the browser is told to run no script from elsewhere.
		response.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		response.Header().Set("X-Content-Type-Options", "nosniff")
		response.Header().Set("Cache-Control", "no-store")
		routes.ServeHTTP(response, request)
	})
}

func (c *Console) serveGenesis(response http.ResponseWriter, _ *http.Request) {
	encoded, err := c.genesis()
	answer(response, encoded, err)
}

type overview struct {
	Release     string      `json:"release"`
	ChainID     chain.Hash  `json:"chain_id"`
	Validator   stake.Index `json:"validator"`
	Relay       bool        `json:"relay"`
	KeepsLedger bool        `json:"keeps_ledger"`
	Epoch       uint32      `json:"epoch"`
	ObserverOf  *uint64     `json:"observer_of,omitempty,string"`
	// Now is the node's clock, by which all of the overview's times are taken.
	Now int64 `json:"now_ms"`
	Status
	// StakePresent is the stake of those in Presence, by the table of Epoch. StakeTotal comes with it, since
	// the table that the page has read may be of another epoch.
	StakePresent uint64          `json:"stake_present,string"`
	StakeTotal   uint64          `json:"stake_total,string"`
	Attested     []attestedBlock `json:"attested"`
	Final        []finalBlock    `json:"final"`
}

// serveOverview leaves out the final blocks up to the height in ?after=.
func (c *Console) serveOverview(response http.ResponseWriter, request *http.Request) {
	status, err := c.look(request.Context())
	if err != nil {
		answer(response, nil, err)
		return
	}
	network := c.epochs.Current()
	view := overview{
		ChainID: c.node.Network.ID, Validator: c.node.Self, ObserverOf: c.node.ObserverOf,
		Relay: c.node.ObserverOf == nil && network.IsRelay(c.node.Self), KeepsLedger: c.node.KeepsLedger,
		Release: release.Version(), Epoch: network.Electorate.Epoch(), Now: time.Now().UnixMilli(), Status: status,
		StakePresent: network.Table.Sum(status.Presence.Validators), StakeTotal: network.Table.Total(),
	}
	if status.Current {
		after, _ := strconv.ParseUint(request.URL.Query().Get("after"), 10, 64)
		view.Attested, view.Final = c.blocks(after)
	}
	answerWith(response, view)
}

func (c *Console) look(ctx context.Context) (Status, error) {
	c.looking.Lock()
	defer c.looking.Unlock()
	if time.Since(c.lookedAt) >= statusLife {
		status, err := c.node.Status(ctx)
		if err != nil {
			return Status{}, err
		}
		c.status, c.lookedAt = status, time.Now()
	}
	return c.status, nil
}

func answerWith(response http.ResponseWriter, value any) {
	encoded, err := json.Marshal(value)
	answer(response, encoded, err)
}

func answer(response http.ResponseWriter, encoded []byte, err error) {
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	response.Header().Set("Content-Type", "application/json")
	_, _ = response.Write(encoded) // A caller that has gone needs no answer.
}
