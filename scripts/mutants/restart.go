package main

func init() { mutants = append(mutants, restartMutants...) }

// restartMutants each let a restart lose a receipt in silence, or a validator vote when it may not.
var restartMutants = []mutant{
	{"restart: a halted validator votes", consensus + "/admission.go",
		`height >= a.from && !a.halted`, `height >= a.from`, []string{sim}},
	{"restart: any halt makes a lost record sound", consensus + "/restart.go",
		`slices.Contains(restart.Change.Restart.Nonces, *nonce)`, `true`, []string{consensus}},
	{"restart: a lower iteration stands in for a tip's parent", epoch + "/halt.go",
		`base.Iteration == h.ParentIteration`, `base.Iteration <= h.ParentIteration`, []string{epoch}},
	{"restart: the operators need not sign", epoch + "/restarts.go",
		`cmp.Or(from.VerifyApprovals(change), `, `cmp.Or(`, []string{epoch}},
	{"restart: a peer's word gives up a final block", "internal/validator/engine/restart.go",
		`case e.consent.refuses(change, e.final):`, `case false:`, []string{sim}},
	{"restart: a barred operator's signature counts", epoch + "/barred.go",
		`isVoid(operator) && !others.isBackedBy(restart)`, `false && others != nil`, []string{sim}},
	{"restart: a dropped table's seal is needed", "internal/protocol/chain/fate.go",
		`cut.Base); base > 0 {`, `cut.Base); base < -1 {`, []string{"receipt"}},
	{"restart: later keys are not carried", "internal/restart/draft.go",
		`; trustsOthers(from, whole.Latest()) ||`, `; false &&`, []string{sim}},
	{"restart: a receipt below the list passes", "receipt/fate.go",
		`restart.MayGoDeeper && !isLinked`, `false && isLinked`, []string{"receipt"}},
	{"restart: a table is restarted twice", epoch + "/restarts.go",
		`number < h.latest().Restarted {`, `false {`, []string{epoch}},
	{"restart: a loss needs no declaration", "internal/restart/draft.go",
		`len(losses) > 0 && !options.DeclareLoss`, `false`, []string{sim}},
	{"restart: signers take the drafter's word for the base", "internal/restart/ancestry.go",
		`return history.First().VerifyCertificate(a.Certificate)`, `return nil`, []string{"internal/restart"}},
	{"restart: a fork below the reports is taken as common", "internal/restart/draft.go",
		` || s.forksBelow(network, lowest)`, ``, []string{"internal/restart"}},
	{"restart: its base is believed before it is confirmed", "receipt/restarts.go",
		`v.checkConfirmedUpTo(block.restsOn)`, `v.checkConfirmedUpTo(block.Electorate.Epoch())`, []string{"receipt"}},
	{"restart: a copy that was checked on the lost chain is believed", "instruction/restarts.go",
		`-1), common)`, `-1))`, []string{"internal/ledger"}},
	{"restart: a ref that was made up on the lost chain is looked for only above its height", "client/inquiry.go",
		`s.heightOf(MadeUpAt(q.in.Ref)) + 1`, `MadeUpAt(q.in.Ref) + 1`, []string{client}},
}
