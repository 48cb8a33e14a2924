package console

import (
	"encoding/json"
	"net/http"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// table is the stake table and parameters of the epoch in force. The page asks for it again when the overview names
// another epoch.
type table struct {
	Name       string             `json:"name"`
	Epoch      uint32             `json:"epoch"`
	Version    uint32             `json:"version"`
	Parameters genesis.Parameters `json:"parameters"`
	Validators []validator        `json:"validators"`
	Restarts   []restart          `json:"restarts,omitempty"`
	// UnusualDecimals lets the page show a receipt's cash without telling the node its currency.
	UnusualDecimals map[int][]string `json:"unusual_decimals"`
}

type restart struct {
	ID    chain.Hash `json:"id"`
	Time  uint64     `json:"time_ms"`
	Base  uint64     `json:"base"`
	Trust string     `json:"trust"`
}

type validator struct {
	Name      string `json:"name"`
	Stake     uint64 `json:"stake,string"`
	Relay     bool   `json:"relay,omitempty"`
	Convicted bool   `json:"convicted,omitempty"`
}

// An encodedTable caches the JSON of one epoch's table, so that thousands of validators aren't encoded again for every
// watcher.
type encodedTable struct {
	of      *epoch.Epoch
	encoded []byte
}

func (c *Console) serveTable(response http.ResponseWriter, _ *http.Request) {
	latest, cached := c.epochs.Latest(), c.table.Load()
	if cached != nil && cached.of == latest {
		answer(response, cached.encoded, nil)
		return
	}
	network, err := c.node.Network.For(chain.Alone(latest.Number))
	if err != nil {
		answer(response, nil, err)
		return
	}
	shown := table{Name: network.Genesis.Name, Epoch: latest.Number, Version: latest.Version, Parameters: latest.Parameters, UnusualDecimals: instruction.UnusualDecimals()}
	for index, each := range latest.Validators {
		shown.Validators = append(shown.Validators, validator{each.Name, each.Stake, network.IsRelay(stake.Index(index)), each.Convicted})
	}
	for _, each := range c.epochs.Restarts() {
		shown.Restarts = append(shown.Restarts, restart{each.Change.Hash(), each.Change.Restart.Time, each.Header.Height, c.epochs.Trust(each).String()})
	}
	encoded, err := json.Marshal(shown)
	if err == nil {
		c.table.Store(&encodedTable{latest, encoded})
	}
	answer(response, encoded, err)
}

// serveBuilds says who runs what, or nothing if this node doesn't know.
func (c *Console) serveBuilds(response http.ResponseWriter, _ *http.Request) {
	builds := new(v1.Builds)
	if c.node.Builds != nil {
		builds = c.node.Builds()
	}
	encoded, err := protojson.MarshalOptions{EmitDefaultValues: true, UseProtoNames: true}.Marshal(builds)
	answer(response, encoded, err)
}

type validatorPage struct {
	// Version is the newest protocol version that the validator's build supports, or 0 if this node hasn't heard.
	Version uint32 `json:"version"`
	// RollCalls says whether the validator was present at each recent block of transfers, oldest first.
	RollCalls []rollCall `json:"roll_calls"`
}

type rollCall struct {
	Height  uint64 `json:"height"`
	At      int64  `json:"at_ms"`
	Present bool   `json:"present"`
}

// serveValidator says what the node has seen of the validator with an ?index=.
func (c *Console) serveValidator(response http.ResponseWriter, request *http.Request) {
	index, err := strconv.ParseUint(request.URL.Query().Get("index"), 10, 32)
	if err != nil || index >= uint64(len(c.epochs.Latest().Validators)) {
		http.Error(response, "there is no such validator", http.StatusNotFound)
		return
	}
	page := validatorPage{Version: c.node.VersionOf(stake.Index(index))}
	_, recent := c.blocks(0)
	for _, block := range recent {
		// An observer knows only the signers of certificates, which leave out some who have voted.
		isCalled := c.node.ObserverOf == nil && block.table.Has(stake.Index(index)) && block.table.Of(stake.Index(index)) > 0
		if isCalled && len(block.present) > 0 && !chain.IsClosing(block.Height) {
			page.RollCalls = append(page.RollCalls, rollCall{block.Height, block.FinalAt, block.present.Has(stake.Index(index))})
		}
	}
	answerWith(response, page)
}
