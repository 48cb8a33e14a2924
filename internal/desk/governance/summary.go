package governance

import (
	"context"
	"fmt"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Summary is a State for people and for scripts. Members are text, since many JSON readers would round them.
type Summary struct {
	Height      uint64             `json:"final_height"`
	Epoch       uint32             `json:"epoch"`
	Version     uint32             `json:"version"`
	Parameters  genesis.Parameters `json:"parameters"`
	Validators  []Row              `json:"validators"`
	Operators   []string           `json:"operators"`
	Threshold   uint32             `json:"operator_threshold"`
	Issuers     []string           `json:"issuers"`
	CashAgents  []string           `json:"cash_agents"`
	Supervisors []Supervisor       `json:"supervisors,omitempty"`
	Change      *Progress          `json:"change"`
	Amendments  []Pending          `json:"amendments"`
	Notices     []Notice           `json:"notices"`
	// Builds are the approved ones, and are empty until the operators have listed some.
	Builds       []string      `json:"approved_builds"`
	Canaries     []stake.Index `json:"canaries"`
	TrialSeconds int64         `json:"trial_seconds"`
	// ApprovedRelays are the only validators that may be relays. If there are none, any may.
	ApprovedRelays []stake.Index `json:"approved_relays"`
	// The operators' next amendments must name these as the ones before them.
	LastTableSerial   uint64 `json:"last_table_serial"`
	LastUpgradeSerial uint64 `json:"last_upgrade_serial"`
}

// A Row is one validator of the table in force.
type Row struct {
	Validator int     `json:"validator"`
	Name      string  `json:"name"`
	Stake     uint64  `json:"stake,string"`
	Percent   float64 `json:"percent"`
	// Role is relay, leaf, retired or convicted.
	Role       string      `json:"role"`
	NetworkKey genesis.Key `json:"network_key"`
	KeysSince  uint32      `json:"keys_since_epoch"`
}

// Progress is how far the change has come.
type Progress struct {
	Number  uint32 `json:"number"`
	Started bool   `json:"started"`
	// ReadyPercent is the share of the new table's stake that is ready for the change, by one node's last count. It is
	// nil if that node had no count.
	ReadyPercent *float64 `json:"ready_percent"`
	Needs        string   `json:"needs"`
	// NewRelays are the validators that the change makes relays, while it has yet to start. If AwaitsNewRelays, it doesn't start until
	// they have the ledger.
	NewRelays       []stake.Index `json:"new_relays,omitempty"`
	AwaitsNewRelays bool          `json:"awaits_new_relays,omitempty"`
}

// Pending is an amendment that is not yet in force.
type Pending struct {
	// Stage is waiting, proposed or started.
	Stage  string   `json:"stage"`
	Serial uint64   `json:"serial"`
	Does   []string `json:"does"`
}

// A Notice says that the operators mean to give a member a new key.
type Notice struct {
	Member  uint64 `json:"member,string"`
	Key     string `json:"key"`
	Version uint64 `json:"version"`
	Until   int64  `json:"until_ms"`
}

// A Supervisor has its powers after NoticeUntil.
type Supervisor struct {
	Member      uint64 `json:"member,string"`
	NoticeUntil int64  `json:"notice_until_ms"`
}

// Summarize returns the Summary of a state. If a change is proposed, it asks a node how much stake is ready.
func Summarize(ctx context.Context, c *client.Client, s *State) Summary {
	summary := Summary{
		Height: s.Height, Epoch: s.Epoch.Number, Version: s.Epoch.Version, Parameters: s.Epoch.Parameters, Threshold: s.Epoch.Threshold,
		Issuers: inWords(s.Issuers), CashAgents: inWords(s.CashAgents), Change: s.progress(ctx, c), Amendments: s.pending(), Notices: []Notice{},
		LastTableSerial: s.Last.Table, LastUpgradeSerial: s.Last.Upgrade, ApprovedRelays: append([]stake.Index{}, s.Epoch.ApprovedRelays...),
		Builds: append([]string{}, s.Epoch.Builds.Approved...), Canaries: append([]stake.Index{}, s.Epoch.Canaries()...), TrialSeconds: int64(s.Epoch.Builds.Trial().Seconds()),
	}
	network, _ := c.Verifier().History().Network(chain.Alone(s.Epoch.Number)) // Can't fail: Read has found the epoch.
	for index, v := range s.Epoch.Validators {
		row := Row{index, v.Name, v.Stake, 100 * float64(v.Stake) / float64(network.Table.Total()), "leaf", v.NetworkKey, v.KeySince}
		switch {
		case v.Convicted:
			row.Role = "convicted"
		case v.Stake == 0:
			row.Role = "retired"
		case network.IsRelay(stake.Index(index)):
			row.Role = "relay"
		}
		summary.Validators = append(summary.Validators, row)
	}
	for _, operator := range s.Epoch.Operators {
		summary.Operators = append(summary.Operators, fmt.Sprint(operator.Member))
	}
	for _, supervisor := range s.Supervisors {
		summary.Supervisors = append(summary.Supervisors, Supervisor{supervisor.Member, supervisor.NoticeUntilMs})
	}
	for _, n := range s.Notices {
		summary.Notices = append(summary.Notices, Notice{n.Member, n.Key, n.Version, n.UntilMs})
	}
	return summary
}

func inWords(members []uint64) []string {
	words := make([]string, len(members))
	for i, member := range members {
		words[i] = fmt.Sprint(member)
	}
	return words
}

func (s *State) progress(ctx context.Context, c *client.Client) *Progress {
	if s.Change == nil {
		return nil
	}
	progress := &Progress{Number: s.Change.Number, Started: s.Started, Needs: "over two-thirds of both tables"}
	if s.Next.Version != s.Epoch.Version {
		progress.Needs = fmt.Sprintf("96.7%%, and height %d", s.Next.EarliestHeight)
	} else if s.Next.Upgrade {
		progress.Needs = fmt.Sprintf("%d%%, and height %d", chain.UpgradePercent, s.Next.EarliestHeight)
	}
	if !s.Started {
		progress.NewRelays, _ = s.history.NewRelays(s.Epoch, s.Next) // If this fails, the rest is still worth showing.
		progress.AwaitsNewRelays = len(progress.NewRelays) > 0 && s.Change.AwaitsNewRelays(s.Epoch.Version)
	}
	network, _ := c.Network(ctx) // Likewise.
	if counted := network.GetProposal(); counted.GetEpoch() == s.Change.Number && counted.StakeTotal > 0 {
		progress.ReadyPercent = new(100 * float64(counted.StakeReady) / float64(counted.StakeTotal))
	}
	return progress
}

func (s *State) pending() []Pending {
	list := []Pending{}
	for _, amendment := range s.UnderWay() {
		stage := "waiting"
		switch inChange := s.Change != nil && Contains(s.Change.Amendments, amendment); {
		case inChange && s.Started:
			stage = "started"
		case inChange:
			stage = "proposed"
		}
		list = append(list, Pending{stage, amendment.Serial, amendment.Describe(s.Epoch)})
	}
	return list
}
