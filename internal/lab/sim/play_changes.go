package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/audit"
	"github.com/tidewater-clearing/tidewater/internal/lab/next"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// amendAgainAfter is about how long an amendment that found no room waits before it is sent again.
const amendAgainAfter = 4 * time.Second

// setStakes has the only operator ask for other stakes.
func setStakes(w *world, fault workload.Fault) {
	terms := new(epoch.SetStakes)
	for place, validator := range fault.Validators {
		terms.Stakes = append(terms.Stakes, epoch.Stake{Validator: stake.Index(validator), Amount: fault.Stakes[place]})
	}
	w.play.operate(terms)
}

func requestVersion(w *world, _ workload.Fault) {
	w.play.operate(&epoch.Upgrade{Version: next.Version(), Parameters: w.network.Parameters})
}

func (p *playing) operate(terms epoch.Terms) {
	w := p.world
	amendment, operator := w.operators.draft(terms), p.rows.signers[w.network.Genesis.Roles.Operators[0]]
	amendment.Approve(w.network.ID, operator.Member, operator.Secret)
	p.amend(amendment, operator)
}

// rotateKeys gives a validator new keys, whether or not it is running. It does nothing if the validator's last new
// keys are not in force yet.
func (m *machine) rotateKeys(workload.Fault) {
	w := m.world
	row, present := w.history.Latest().Validators[m.index], m.keys[len(m.keys)-1]
	if present.Vote != row.VoteKey {
		return
	}
	key, public := w.operators.newKey()
	m.keys = append(m.keys, key)
	terms := &epoch.RotateKeys{Validator: m.index, VoteKey: public.VoteKey, Proof: public.Proof, NetworkKey: public.NetworkKey, Addresses: row.Addresses}
	amendment := w.operators.draft(terms)
	amendment.SignAsValidator(w.network.ID, epoch.HistoryOf(w.network).Scheme(), present.Signer, key.Signer, key.Network)
	w.play.amend(amendment, instruction.Signer{Member: instruction.ValidatorSender(uint32(m.index)), Secret: present.Network})
}

// amend hands an amendment in as often as it takes to find room, as the bench does.
func (p *playing) amend(amendment *epoch.Amendment, sender instruction.Signer) {
	w, now := p.world, dawn.Add(p.world.now)
	in := instruction.Instruction{Kind: instruction.Amend, By: sender.Member, Ref: fmt.Sprint("change ", w.operators.nextSerial())}
	in.Amendment, in.Expiry = string(amendment.Append(nil)), now.Add(time.Hour).UnixMilli()
	if instruction.IsPetitioner(sender.Member) {
		in.Kind, in.Key = instruction.Petition, instruction.Key(publicOf(sender.Secret))
	}
	done := func(ending *receipt.Ending, err error) {
		switch {
		case err != nil:
			w.fail("amendment %d was rejected: %v", amendment.Serial, err)
		case ending.Outcome == instruction.TooManyChanges:
			w.after(amendAgainAfter/2+w.upTo(amendAgainAfter), func() { p.amend(amendment, sender) })
		case ending.Outcome.Refused():
			w.fail("amendment %d was refused: %v", amendment.Serial, ending.Outcome)
		}
	}
	if err := p.rows.clients[p.world.network.Genesis.Members[0].ID].Submit(context.Background(), &in, done, client.SignWith(sender)); err != nil {
		done(nil, err)
	}
}

func (p *playing) noteTable(latest *epoch.Epoch) {
	table := audit.NewTable{From: workload.MillisOf(p.clock())}
	for _, validator := range latest.Validators {
		table.Stakes = append(table.Stakes, validator.Stake)
	}
	p.tables = append(p.tables, table)
}

// listHandovers answers a desk with the handovers after an epoch, from all that any validator has made.
func (p *playing) listHandovers(after uint32) *v1.ListHandoversResponse {
	response := new(v1.ListHandoversResponse)
	for _, handover := range p.world.history.Handovers(after, maxHandovers) {
		response.Handovers = append(response.Handovers, &v1.Handover{Proof: handover.Append(nil)})
	}
	return response
}
