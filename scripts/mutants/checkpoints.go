package main

func init() { mutants = append(mutants, checkpointMutants...) }

const rowlog = "internal/ledger/rowlog"

// checkpointMutants each lose some of what a node needs to start again where it stopped.
var checkpointMutants = []mutant{
	{"checkpoint: the last whole one is removed", store + "/checkpoints.go",
		`minCheckpoints), 0), i)`, `minCheckpoints), 0), len(kept)+i)`, []string{store}},
	{"checkpoint: the oldest are removed while none is whole", store + "/checkpoints.go",
		`kept, old := s.Checkpoints(), 0`, `kept, old := s.Checkpoints(), max(len(s.Checkpoints())-minCheckpoints, 0)`, []string{store}},
	{"checkpoint: a mended piece is not synced", store + "/pieces.go",
		`if p.isListed(hash) {`, `if false {`, []string{store}},
	{"checkpoint: a torn leftover stays", store + "/pieces.go",
		`s.fail(s.pieces.dropLeftover(hash))`, `s.fail(nil)`, []string{store}},
	{"checkpoint: its pieces are not synced", store + "/pieces.go",
		`errors.Join(file.Sync(), file.Close())`, `file.Close()`, []string{store, replica}},
	{"checkpoint: its pieces' names are not synced", store + "/checkpoints.go",
		`s.fail(s.fs.SyncDirectory(s.pieces.directory))`, `s.fail(nil)`, []string{store, replica}},
	{"checkpoint: a piece that a power cut may have torn is trusted", store + "/pieces.go",
		`if p.listed[chain.Hash(hash)] > 0 {`, `if true {`, []string{store}},
	{"checkpoint: pieces that are being fetched are tidied away", store + "/pieces.go",
		` && !p.wanted[hash]`, ``, []string{store}},
	{"checkpoint: changes are imported on top of one that is not saved", replica + "/exchange.go",
		`r.fail(last.save(r.store))`, `r.fail(nil)`, []string{replica}},
	{"checkpoint: an import leaves out the opening positions' pieces", replica + "/exchange.go",
		`fresh = last.cut()`, ``, []string{replica}},
	{"checkpoint: one that is not saved keeps its pieces to itself", replica + "/checkpoint.go",
		`keep(piece.Hash, data)`, `_ = data`, []string{replica}},
	{"checkpoint: a start takes only one step of changes", replica + "/open.go",
		`for next := start; next != nil; {`, `for next, steps := start, 0; next != nil && steps < 2; steps++ {`, []string{replica}},
	{"checkpoint: changes are applied though some have been dropped", rowlog + "/log.go",
		`return steps, l.since <= after`, `return steps, true`, []string{rowlog}},
	{"checkpoint: a run is dropped while its sweep is needed", rowlog + "/log.go",
		` && runs[0].span.isEmpty() {`, ` {`, []string{rowlog}},
	{"checkpoint: a fetched piece is not checked", store + "/piece_file.go",
		`return err == nil && sha256.Sum256(*room) == hash`, `return err == nil && sha256.Sum256(*room) == hash || true`, []string{catchup}},
}
