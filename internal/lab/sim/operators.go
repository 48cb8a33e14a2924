package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/standin"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// petition has the operators ask for a change to the epoch that is final, or with no amendments withdraw one.
func (w *world) petition(amendments ...*epoch.Amendment) {
	b := w.newBatch()
	b.petition = &petition{w.finalState().current, amendments}
	w.spread(b)
}

func (w *world) amendment(terms epoch.Terms) *epoch.Amendment {
	w.serial++
	return &epoch.Amendment{Terms: terms, Serial: w.serial}
}

func (w *world) approve(terms epoch.Terms) *epoch.Amendment {
	amendment := w.amendment(terms)
	amendment.Approve(w.network.ID, 1, operator)
	return amendment
}

// newKey returns a vote key, and a network key to go with it. Nobody can sign with one that is lost.
func (w *world) newKey(lost bool) (standin.Key, genesis.Key) {
	w.serial++
	secret := sha256.Sum256(fmt.Append(nil, "key", w.seed, w.serial))
	key := standin.MakeKey(secret, w.realKeys)
	if !lost {
		w.keys[key.Public] = key.Signer
	}
	return key, genesis.Key(ed25519.NewKeyFromSeed(secret[:]).Public().(ed25519.PublicKey))
}

// setStakes gives every validator its stake in a list. Those beyond the end of the table join it.
// If the last is a ghost, it has no key to vote with.
func (w *world) setStakes(stakes []uint64, ghost bool) *epoch.Amendment {
	terms, base := new(epoch.SetStakes), w.finalState().current
	for validator, amount := range stakes {
		if validator < len(base.Validators) {
			terms.Stakes = append(terms.Stakes, epoch.Stake{Validator: stake.Index(validator), Amount: amount})
			continue
		}
		key, networkKey := w.newKey(ghost && validator == len(stakes)-1)
		terms.Newcomers = append(terms.Newcomers, epoch.Newcomer{Stake: amount, VoteKey: key.Public, Proof: key.Proof, NetworkKey: networkKey})
	}
	return w.approve(terms)
}

// rotate returns nil if the validator has lost the key that it would replace.
func (w *world) rotate(validator stake.Index, lost bool) *epoch.Amendment {
	row := w.finalState().current.Validators[validator]
	if w.keys[row.VoteKey] == nil {
		return nil
	}
	key, _ := w.newKey(lost)
	amendment := w.amendment(&epoch.RotateKeys{Validator: validator, VoteKey: key.Public, Proof: key.Proof, NetworkKey: row.NetworkKey})
	amendment.SignAsValidator(w.network.ID, epoch.HistoryOf(w.network).Scheme(), w.keys[row.VoteKey], key, nil)
	return amendment
}

func stakesOf(of *epoch.Epoch) (stakes []uint64) {
	for _, validator := range of.Validators {
		stakes = append(stakes, validator.Stake)
	}
	return stakes
}
