package gateway

import "context"

// cashAccountOf asks the ledger in which account another pays and is paid. That is "" if it has not been opened.
func (g *Gateway) cashAccountOf(account string) (string, error) {
	return g.cashAccounts.answer(g, account, func(ctx context.Context, account string) (string, error) {
		return g.Network.CashAccount(ctx, g.Signer, account)
	})
}
