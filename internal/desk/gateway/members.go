package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// introduce sets g.desk up.
func (g *Gateway) introduce() (trouble error) {
	if g.desk != nil {
		return nil
	}
	if err := g.checkUser(); err != nil {
		return err
	}
	owner, err := g.find(iso20022.Party{Member: g.Signer.Member})
	if err != nil {
		return fmt.Errorf("looking for the admission of member %d: %w", g.Signer.Member, err)
	}
	g.desk = &iso20022.Desk{Network: g.Genesis, Owner: owner, Find: g.find, CashAccountOf: g.cashAccountOf, Unmatched: g.indexUnmatched(), Settings: g.Settings,
		Register: g.faceDecimalsOf, LastRegister: g.lastFaceDecimalsOf, Conceal: g.Aliases.Conceal}
	return nil
}

// checkUser keeps a gateway from sending what it could never report on. Only a member's whole history can be proven complete.
func (g *Gateway) checkUser() error {
	if g.Signer.KeyVersion < instruction.FirstUser {
		return nil
	}
	ctx, cancel := context.WithTimeout(g.running, networkTimeout)
	defer cancel()
	all, err := g.Network.Users(ctx, g.Signer)
	if slices.ContainsFunc(all.Users, func(u client.User) bool { return u.Key.UserNumber() == g.Signer.KeyVersion && len(u.Accounts) > 0 }) {
		return errors.New("the key is that of a user with only some accounts, and a gateway needs one with all")
	}
	return err
}

// find completes a party: it finds the member with a BIC, or the BIC of a member. It believes only the genesis file and
// verified receipts of admissions. If it took a node's word, the node could claim another firm's BIC for its own
// member, and have bonds delivered there.
func (g *Gateway) find(sought iso20022.Party) (iso20022.Party, error) {
	if founder, err := iso20022.Founders(g.Genesis)(sought); err == nil {
		return founder, nil
	}
	for member, bic := range g.Admitted.rows {
		if known := (iso20022.Party{Member: member, BIC: *bic}); known.Is(sought) {
			return known, nil
		}
	}
	message := cmp.Or(g.taking, new(queued))
	if slices.Contains(message.strangers, sought) {
		return sought, iso20022.ErrNoSuchParty
	}
	admission, err := g.admissions.answer(g, sought, g.admissionOf)
	switch {
	case err == nil:
		admitted := iso20022.Party{Member: admission.Instruction.Subject, BIC: admission.Instruction.BIC}
		if g.Admitted.set(admitted.Member, new(admitted.BIC)); g.desk != nil && admitted.Member == g.Signer.Member {
			g.desk.Owner = admitted // No archive was in reach at the start.
		}
		return admitted, nil
	case connect.CodeOf(err) == connect.CodeNotFound:
		// The receipt of the admission has been pruned. A number names a member without it, and a BIC needs an archive.
		if sought.BIC == "" {
			return sought, nil
		}
		return sought, fmt.Errorf("the admission of %s needs an archive in reach: %w", sought.BIC, client.ErrPruned)
	case errors.Is(err, client.ErrNotAdmitted):
		message.strangers = append(message.strangers, sought)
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
