package main

func init() { mutants = append(mutants, historyMutants...) }

// historyMutants each let a migration, a restart or a bucket lose some of the history, or hide that it is lost.
var historyMutants = []mutant{
	{"history: a home looks for outcomes only above the new origin", "internal/migration/check.go",
		`later.Event > 0`, `later.Event > old.Height`, []string{"internal/migration"}},
	{"history: a backup gets a fresh signing record", "internal/migration/convert.go",
		`!original && !(mayBeCopy && exists(old))`, `!original && false`, []string{"internal/migration"}},
	{"history: a migration uses heights again", "internal/migration/bundle.go",
		`originBeyond(c.last, max(old.Height, c.last))`, `originAfter(c.last)`, []string{"internal/migration"}},
	{"history: a relay that restarts spares nothing", "internal/ledgernode/catchup/archives.go",
		`oldest <= s.Store.Height()`, `false`, []string{"internal/ledgernode/catchup"}},
	{"history: an archive drops repaired blocks at a start", "internal/ledgernode/store/store.go",
		`_, err = s.prepare(repairedFolder); err`, `err = s.pruneRepaired(); err`, []string{"internal/ledgernode/bucket"}},
	{"history: a new archive takes the bucket's word", "internal/ledgernode/bucket/advance.go",
		`k.notes.Unread = count`, ``, []string{"internal/ledgernode/bucket"}},
	{"history: a waiting upgrade stays in version 2", "internal/format1/amendment.go",
		`genesis.NewestVersion`, `genesis.OldestVersion`, []string{"internal/migration"}},
	{"history: a new key overtakes an approved amendment", "internal/ledger/amendments/amendments.go",
		`a.track = ownTrack`, ``, []string{"internal/migration"}},
	{"history: what was given up is proven empty", "internal/desk/statement/given_up.go",
		`old == nil ||`, `true ||`, []string{"internal/desk/statement"}},
	{"history: an archive's successor is healthy at once", "internal/ledgernode/status.go",
		`return n.becomesArchive || `, `return `, []string{"internal/ledgernode"}},
	{"history: an archive without its bucket prunes", "internal/ledgernode/ledgernode.go",
		`custody.HasHadBucket(config.Files, config.Data)`, `false`, []string{"internal/ledgernode"}},
	{"history: addresses are needed for later validators", "internal/node/front.go",
		`f.network.Genesis.Founders()`, `f.network.Table.Len()`, []string{"internal/node"}},
	{"history: open trades lose their refs", "internal/migration/conversion.go",
		`c.makeUpForLostBlocks()`, ``, []string{"internal/migration"}},
}
