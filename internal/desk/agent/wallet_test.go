package agent

import (
	"context"
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func (c *modelChain) Users(context.Context, instruction.Signer) (client.Users, error) {
	return client.Users{}, nil
}

type withUser struct {
	modelChain
	rights instruction.Rights
}

func (c *withUser) Users(_ context.Context, signer instruction.Signer) (client.Users, error) {
	return client.Users{Users: []client.User{{Key: signer.Public(), Rights: c.rights}}}, nil
}

func TestNoPaymentStartsWithAKeyThatCannotPay(t *testing.T) {
	user := ledgertest.Signer(1, 7)
	user.KeyVersion = user.Public().UserNumber()
	for _, c := range []struct {
		role   instruction.UserRole
		prefix string
		mayPay bool
	}{{instruction.Reader, "", false}, {instruction.Instructor, "X", false}, {instruction.Instructor, refPrefix, true}, {instruction.Root, "", true}} {
		n := &Network{&withUser{rights: instruction.Rights{Role: c.role, Prefix: c.prefix}}, map[uint64]*Wallet{1: {Signer: &user}, 2: {}}}
		p := Payment{Payer: 1, Payee: 2}
		p.Route = must.Get(n.Route(p))
		if err := n.Prepare(t.Context(), p); (err == nil) != c.mayPay {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
