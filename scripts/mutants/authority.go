package main

func init() { mutants = append(mutants, authorityMutants...) }

// authorityMutants each let something take effect, or be read, without the authority for it.
var authorityMutants = []mutant{
	{"authority: a voided draft's approval counts", ledger + "/amendments/withdrawals.go",
		`if lapse <= c.amendments.withdrawn[approval.Member] {`, `if false {`, []string{ledger}},
	{"authority: an expired draft's approval counts", ledger + "/amendments/withdrawals.go",
		` && lapse <= c.now`, ` && false`, []string{ledger}},
	{"authority: a list that needs a revoked key stays", ledger + "/govern.go",
		`return !needs(list)`, `return true`, []string{ledger}},
	{"authority: a stake shifts to another newcomer", ledger + "/amendments/newcomers.go",
		`hasGap = hasGap || len(terms.Newcomers) > 0`, `hasGap = false`, []string{ledger}},
	{"authority: a limited user's claim is paid", ledger + "/trades/market_claims.go",
		` || x.isSignedWithinLimits(of, claim.From.Member)`, ``, []string{ledger}},
	{"authority: a release gives none of a closing leg's bonds", ledger + "/users/run.go",
		`s.bonds || s.to && `, `s.bonds || false && `, []string{ledger}},
	{"authority: a stranger measures a take", ledger + "/users/run.go",
		`target.By == in.By`, `true`, []string{ledger}},
	{"authority: a retired table's books count in a later statement", "internal/desk/statement/vouching.go",
		`!v.last.Proves(books)`, `false`, []string{"internal/desk/statement"}},
	{"authority: a retired table's page counts in a later statement", "internal/desk/statement/vouching.go",
		`!page.Follows(v.last)`, `false`, []string{"internal/desk/statement"}},
	{"authority: a list with a lost key stays", ledger + "/recovery.go",
		`x.amending.RetractListsWith(p.Subject)`, ``, []string{ledger}},
	{"authority: a revocation counts on a lost key", ledger + "/govern.go",
		`x.withPresentKeys(e), member`, `e, member`, []string{ledger}},
	{"authority: void passes over a repo's opening", "cmd/tidewater/verdict.go",
		`case r.Progress.Closing:`, `case false:`, []string{"cmd/tidewater"}},
	{"authority: void passes over a cosigned trade", "cmd/tidewater/namesakes.go",
		`&& in.IsSignedBy(signer.Member)`, `&& false`, []string{"cmd/tidewater"}},
	{"authority: replace-key takes its first step for granted", "cmd/tidewater/replace.go",
		`if r.operatorOnly {`, `if false {`, []string{"cmd/tidewater"}},
	{"authority: a caller follows redirections", access + "/caller.go",
		`return http.ErrUseLastResponse`, `return nil`, []string{access}},
	{"authority: a stream outlasts its permit", api + "/feed.go",
		`f.permit.CheckExpiry(f.backend.Now()); err != nil`, `f.permit.CheckExpiry(f.backend.Now()); false`, []string{api}},
}
