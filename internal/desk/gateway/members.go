package gateway

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// introduce makes the desk for one turn.
func (g *Gateway) introduce(ctx context.Context) (trouble error) {
	find := func(sought iso20022.Party) (iso20022.Party, error) { return g.find(ctx, sought) }
	owner, err := find(iso20022.Party{Member: g.Signer.Member})
	if err != nil {
		return fmt.Errorf("looking for the admission of member %d: %w", g.Signer.Member, err)
	}
	g.desk = &iso20022.Desk{Network: g.Genesis, Owner: owner, Find: find, Settings: g.Settings}
	return nil
}

// find believes only the genesis file and verified receipts, since a node that could
// give a BIC to another member could have bonds delivered to it.
func (g *Gateway) find(ctx context.Context, sought iso20022.Party) (iso20022.Party, error) {
	if founder, err := iso20022.Founders(g.Genesis)(sought); err == nil {
		return founder, nil
	}
	for member, bic := range g.Admitted.rows {
		if known := (iso20022.Party{Member: member, BIC: *bic}); known.Is(sought) {
			return known, nil
		}
	}
	admission, err := g.admissionOf(ctx, sought)
	switch {
	case err == nil:
		g.Admitted.set(admission.Instruction.Subject, &admission.Instruction.BIC)
		return iso20022.Party{Member: admission.Instruction.Subject, BIC: admission.Instruction.BIC}, nil
	case connect.CodeOf(err) == connect.CodeNotFound:
		// Waiting would hold up every other message, and would not bring the receipt back.
		g.Log.Warn("the nodes have pruned a member's admission: add one that keeps the archive, or name the member by number", "member", sought)
		if sought.BIC == "" {
			return sought, nil
		}
		return sought, iso20022.ErrNoSuchParty
	case errors.Is(err, client.ErrNotAdmitted):
		return sought, iso20022.ErrNoSuchParty
	}
	return sought, err
}

func (g *Gateway) admissionOf(ctx context.Context, sought iso20022.Party) (*receipt.Receipt, error) {
	if sought.BIC != "" {
		return g.Network.AdmissionOfBIC(ctx, g.Signer, sought.BIC)
	}
	return g.Network.Admission(ctx, g.Signer, sought.Member)
}
