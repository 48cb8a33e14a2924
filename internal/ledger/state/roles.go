package state

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// Roles is who governs, issues bonds and funds cash. Oversight has the supervisors.
type Roles struct {
	// Operators is replaced, never changed.
	Operators         []uint64
	OperatorThreshold uint32
	recoveryDelay     genesis.Milliseconds
	// Any number of members may hold these two.
	issuers, cashAgents roll[[1]uint64, uint64]
}

func rolesOf(listed genesis.Roles) Roles {
	r := Roles{Operators: listed.Operators, OperatorThreshold: listed.OperatorThreshold, recoveryDelay: listed.RecoveryDelay}
	for _, issuer := range listed.Issuers {
		r.Set(issuer, instruction.Issuer, true)
	}
	for _, agent := range listed.CashAgents {
		r.Set(agent, instruction.CashAgent, true)
	}
	return r
}

func (r Roles) fork() Roles {
	r.issuers, r.cashAgents = r.issuers.fork(), r.cashAgents.fork()
	return r
}

// Listed returns the roles as a genesis file has them. It sorts all their holders.
func (r *Roles) Listed() genesis.Roles {
	return genesis.Roles{Issuers: slices.Collect(r.issuers.inOrder()), CashAgents: slices.Collect(r.cashAgents.inOrder()),
		Operators: r.Operators, OperatorThreshold: r.OperatorThreshold, RecoveryDelay: r.recoveryDelay}
}

// KeyRecoveryDelay is as in the genesis file.
func (r *Roles) KeyRecoveryDelay() time.Duration {
	return genesis.Roles{RecoveryDelay: r.recoveryDelay}.KeyRecoveryDelay()
}

func (r *Roles) holdersOf(role instruction.Role) *roll[[1]uint64, uint64] {
	if role == instruction.Issuer {
		return &r.issuers
	}
	return &r.cashAgents
}

// Has reports whether a member is an issuer, or a cash agent.
func (r *Roles) Has(member uint64, role instruction.Role) bool {
	_, has := r.holdersOf(role).find([1]uint64{member})
	return has
}

// Set appoints or dismisses an issuer or a cash agent.
func (r *Roles) Set(member uint64, role instruction.Role, held bool) {
	if held {
		r.holdersOf(role).put([1]uint64{member}, member)
	} else {
		r.holdersOf(role).remove([1]uint64{member})
	}
}
