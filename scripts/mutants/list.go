package main

// Packages.
const (
	access      = "internal/protocol/access"
	api         = "internal/validator/api"
	audit       = "internal/lab/audit"
	bls         = "internal/protocol/bls"
	catchup     = "internal/validator/catchup"
	chain       = "internal/protocol/chain"
	client      = "client"
	consensus   = "internal/validator/consensus"
	disk        = "internal/validator/store/disk"
	engine      = "internal/validator/engine"
	instruction = "instruction"
	ledger      = "internal/validator/ledger"
	mempool     = "internal/validator/mempool"
	node        = "internal/validator/node"
	observer    = "internal/validator/observer"
	overlay     = "internal/validator/overlay"
	peer        = "internal/validator/peer"
	receipt     = "receipt"
	replica     = "internal/validator/replica"
	signing     = "internal/validator/store/signing"
	sim         = "internal/lab/sim"
	stake       = "internal/protocol/stake"
	store       = "internal/validator/store"
	whole       = "internal/lab/sim/whole"
)

// mutants each break something that the documents promise. If a change to the code leaves one of them
// without its text, make the same fault in the new code. Remove one only with the mechanism that it breaks.
var mutants = []mutant{
	// Governance.
	{"a change that is not ready keeps its turn for ever", ledger + "/agenda.go",
		`len(a.waiting) > len(a.Change.Amendments) &&`, `len(a.waiting) < len(a.Change.Amendments) &&`, []string{ledger}},
	{"a retracted amendment can be brought back", ledger + "/amend.go",
		`h.amendment.Serial <= last`, `h.amendment.Serial < last`, []string{ledger}},
	{"an operator's replaced key still approves amendments", ledger + "/amend.go",
		`!h.isPresentKey(operator.Member, operator.Key) ||`, `h.members.find(operator.Member) == nil ||`, []string{ledger}},
	{"anyone can petition as a validator", ledger + "/amend.go",
		` && table[validator].NetworkKey == genesis.Key(petition.Key)`, ``, []string{ledger}},
	{"a lost key is restored before the notice has run out", ledger + "/recovery.go",
		`x.block.Time <= notice.Until`, `x.block.Time < notice.Until`, []string{ledger}},
	{"the audit weighs stake by the old table alone", audit + "/tables.go",
		`range w.tables {`, `range w.tables[:1] {`, []string{audit}},

	// Signing rules.
	{"two blocks of one iteration may be ratified", chain + "/evidence.go",
		`a.Iteration == b.Iteration && a != b`, `a.Iteration == b.Iteration && a != b && a.Kind == Propose`, []string{chain, sim}},
	{"an Attest locks nothing", chain + "/evidence.go",
		`Lock, a.Kind.Attests()`, `Lock, a.Kind == Seal`, []string{chain, sim}},
	{"a Seal allows ratifying the iteration just below", chain + "/evidence.go",
		`b.Iteration < a.Iteration`, `b.Iteration+1 < a.Iteration`, []string{chain, sim}},
	{"the parent's iteration is not checked", consensus + "/voting.go",
		`block.ParentIteration != placeOf(f.tip).Iteration`, `false`, []string{overlay, sim}},
	{"statements of the tip's own height are forgotten", consensus + "/signing.go",
		`signed.Height < height`, `signed.Height <= height`, []string{overlay, sim}},
	{"a Propose is not recorded", consensus + "/signing.go",
		`kind == chain.Propose || kind.ShowsRatified()`, `kind.ShowsRatified()`, []string{overlay, sim}},
	{"the tip is not saved with a vote", consensus + "/signing.go",
		`c.save(Record{Tip: tip})`, ``, []string{overlay, sim}},
	{"a restart forgets what was signed", consensus + "/record.go",
		`c.memory.signed = append(c.memory.signed, *record.Signed)`, ``, []string{overlay, sim}},
	{"votes are sent before they are saved", engine + "/driver.go",
		`if len(effects.Save) > 0 {`, `if e.send(now, effects.SendAfterSave); len(effects.Save) > 0 {`, []string{whole}},
	{"a block's contents are not synced before Ratify", engine + "/outbox.go",
		`return into.Sync()`, `return nil`, []string{whole}},
	{"a leaf's final height falls at a restart", consensus + "/finality.go",
		`c.save(Record{Final: &final})`, ``, []string{overlay, sim, whole}},

	// What is fit to ratify.
	{"block time runs backwards", consensus + "/voting.go",
		`, block.Time < empty.Time`, ``, []string{overlay, sim}},
	{"a block from the future is ratified", consensus + "/voting.go",
		` || c.relay && c.runsAhead(offer.Block)`, ``, []string{overlay, sim}},
	{"a block's results are not checked", consensus + "/voting.go",
		`block.Results != empty.Results, `, ``, []string{overlay, sim}},
	{"a leaf ratifies an emergency block without Execute", consensus + "/voting.go",
		`f.execution(block.Statement(chain.Execute)) == nil`, `false`, []string{overlay, sim}},
	{"a candidate's signature is not checked", consensus + "/blocks.go",
		`!c.network.VerifyVote(proposal)`, `false`, []string{overlay, sim}},
	{"candidates' batches are taken as ratified, so relays skip signatures", mempool + "/intake.go",
		`vouched := p.vouches(body, signatures)`, `vouched := a.namedAt > 0 || p.vouches(body, signatures)`, []string{mempool, whole}},
	{"a batch is held while it is still being checked", mempool + "/blocks.go",
		`h == nil || h.stage == checking`, `h == nil`, []string{mempool, whole}},
	{"a block may name a batch twice", mempool + "/blocks.go",
		`seen[digest] = true`, ``, []string{mempool, whole}},

	// Quorums, certificates and tickets.
	{"exactly two-thirds is a quorum", stake + "/table.go",
		`total%3*2/3 + 1`, `(total%3*2+2)/3`, []string{stake}},
	{"exactly a third certifies Execute", chain + "/network.go",
		`total/3 + 1`, `total / 3`, []string{chain, receipt}},
	{"half the seats validate", chain + "/network.go",
		`stake.Quorum(uint64(n.Parameters.CommitteeSeats))`, `uint64(n.Parameters.CommitteeSeats)/2 + 1`, []string{chain, receipt}},
	{"an Execute certificate validates a block with contents", chain + "/network.go",
		`IsClosing(header.Height) && header.Contents == ContentsHash(nil)`, `IsClosing(header.Height)`, []string{chain, receipt}},
	{"an emergency block may have contents", chain + "/network.go",
		`validation.Kind == Request && header.Contents != ContentsHash(nil)`, `false`, []string{chain, receipt}},
	{"a peer's certificate is not verified", consensus + "/forest.go",
		`c.network.VerifyCertificate(certificate); err != nil`, `c.network.VerifyCertificate(certificate); false`, []string{overlay, sim}},
	{"a collector doesn't verify its sum", overlay + "/collect.go",
		`valid && t.network.Keys.VerifySum(`, `valid || t.network.Keys.VerifySum(`, []string{overlay, sim}},
	{"a ticket is good for any iteration", chain + "/ticket.go",
		`iteration == block.Iteration`, `iteration <= block.Iteration`, []string{chain, overlay, sim}},
	{"emergency mode needs no ticket", chain + "/ticket.go",
		`return n.IsSequential(block.Iteration)`, `return true`, []string{chain, overlay, sim}},
	{"a validated block's ticket is not checked", consensus + "/blocks.go",
		`!wanted && block.Validation.Kind == chain.Validate`, `false`, []string{overlay, sim}},
	{"signatures whose errors cancel pass as each signer's", bls + "/bls.go",
		`rand.Read(weights)`, `rand.Read(weights[:1]); for i := range points { weights[8*i] = 1 }`, []string{bls}},
	{"a signature outside the subgroup passes in a lot", bls + "/bls.go",
		`!isSoundSignature(&points[i])`, `i < 0`, []string{bls}},
	{"a vote names no chain", chain + "/network.go",
		`append(append(out, chain[:]...), epoch[:]...)`, `out`, []string{chain, receipt}},

	// Routing.
	{"a relay passes on its leaves' votes unchecked", overlay + "/forward.go",
		`case t.network.Keys.VerifyEach(`, `case true || t.network.Keys.VerifyEach(`, []string{overlay, sim}},
	{"a relay may pass on other relays' votes", overlay + "/tally.go",
		`(fromLeaf || network.IsRelay(ballot.Signer))`, `fromLeaf`, []string{overlay, sim}},
	{"a roll can make a validator up", overlay + "/rollcall.go",
		`!network.VerifySigners(votes)`, `false`, []string{overlay, sim}},
	{"a validator answers in another's place", peer + "/identity.go",
		`!known.allows(want, theirs)`, `false`, []string{peer}},

	// Coming back.
	{"signing resumes one height after the nonce", consensus + "/admission.go",
		`proof.Block.Height+2`, `proof.Block.Height+1`, []string{overlay, sim}},
	{"anyone's nonce readmits", consensus + "/admission.go",
		` || !slices.Contains(proof.Nonces, a.nonce)`, ` || !slices.Contains(proof.Nonces, a.nonce) && false`, []string{overlay, sim}},
	{"a committee's certificate proves a nonce", chain + "/nonce.go",
		`!kind.ShowsRatified() || `, ``, []string{chain, overlay, sim}},
	{"a lost record counts as complete", consensus + "/admission.go",
		`floor: never,`, `floor: 0,`, []string{overlay, sim}},
	{"a contradicted record is still trusted", consensus + "/admission.go",
		`c.setFloor(c.admission.from)`, ``, []string{overlay, sim}},
	{"a relay votes with a stale ledger", consensus + "/admission.go",
		` && c.isLevel()`, ``, []string{overlay, sim, whole}},
	{"the floor is forgotten with old votes", engine + "/record.go",
		`Pinned: record.Floor != nil`, `Pinned: false`, []string{engine}},
	{"a returning validator is not reminded of its vote", overlay + "/sync.go",
		`r.send(&Reminder{vote}, to)`, `_ = vote`, []string{overlay, sim}},
	{"a peer's question counts as an answer", overlay + "/sync.go",
		`r.send(r.sync(true), from)`, `r.send(r.sync(true), from); r.core.Connect()`, []string{overlay, sim}},
	{"a forged reminder is believed", consensus + "/admission.go",
		`!c.network.VerifyVote(vote)`, `false`, []string{overlay, sim}},
	{"a nonce's certificate is not verified", chain + "/nonce.go",
		`return network.VerifyCertificate(p.Certificate)`, `return nil`, []string{overlay}},
	{"a validator that has run can be founded afresh", engine + "/record.go",
		` || store.Exists(files, data)`, ``, []string{engine}},

	// Finality proofs and receipts.
	{"a proof's headers need not be a chain", chain + "/finality.go",
		`child.Parent != parent.Hash() || `, ``, []string{chain, receipt}},
	{"an Attest certificate passes for a Seal", chain + "/finality.go",
		`f.Seal.Statement != sealed.Statement(Seal)`, `f.Seal.As(Seal) != sealed.Statement(Seal)`, []string{chain, receipt}},
	{"the later block's attestation is not verified", chain + "/finality.go",
		`network.VerifyCertificate(f.Attestation); err != nil`, `network.VerifyCertificate(f.Attestation); false`, []string{chain, receipt}},
	{"a proof passes for another block", chain + "/finality.go",
		`b.Header != *b.Finality.Header() || !b.HasItsContents()`, `b.Header != *b.Finality.Header()`, []string{chain, catchup}},
	{"a receipt's inclusion is not checked", receipt + "/receipt.go",
		`!merkle.Verify(b.outcomes,`, `false && !merkle.Verify(b.outcomes,`, []string{receipt}},
	{"a proof's verdict is remembered by its first header", receipt + "/verifier.go",
		`sha256.Sum256(finality)`, `sha256.Sum256(finality[:min(len(finality), 153)])`, []string{receipt}},
	{"an old copy's expiry answers a fresh copy", instruction + "/outcome.go",
		`if outcome == Expired {`, `if false {`, []string{instruction, client}},
	{"a receipt's file may say what its proof doesn't", receipt + "/file.go",
		`len(claims) > 0`, `false`, []string{receipt}},
	{"a refused replacement proves a key", receipt + "/authorisation.go",
		`r.Outcome != instruction.Settled || `, ``, []string{api}},
	{"a founder's first key stands in for a later version", receipt + "/authorisation.go",
		`at < 0 || signer.KeyVersion != 0`, `at < 0`, []string{api}},

	// The client.
	{"the client takes another instruction's receipt", client + "/receipts.go",
		`!c.receipt.Instruction.Answers(c.item.encoded, c.receipt.Outcome)`, `false`, []string{client}},
	{"the client's copies have no bound", client + "/submission.go",
		`missing > 0 && `, ``, []string{client}},
	{"a full block makes the client send everything again", client + "/frontier.go",
		`2*f.backlog+passMargin`, `passMargin`, []string{client}},
	{"a relay that blocks pass over is relied on", client + "/submission.go",
		`h.live() && !h.link.passedOver`, `h.live()`, []string{client}},
	{"a submission that every relay has lost is never sent again", client + "/frontier.go",
		`.blocks > maxBlocks`, `.blocks < 0`, []string{client}},
	{"the client judges relays by closing blocks", client + "/frontier.go",
		`block.Time == f.blockTime`, `false`, []string{client}},
	{"one node's rejection is believed", client + "/objections.go",
		`const jury = 6`, `const jury = 1`, []string{client}},
	{"a node can repeat an outcome", client + "/outcomes.go",
		`r.Order >= cursor.Order`, `true`, []string{client}},
	{"a relay that sends a backlog's receipts counts as behind", client + "/receipts.go",
		`l.behindSince = now`, ``, []string{client}},

	// The ledger.
	{"a retry within unfinalized blocks settles again", ledger + "/once.go",
		`ref, found := x.ledger.pending.find(p.key)`, `ref, found := Ref{}, false`, []string{ledger}},
	{"an instruction expires a millisecond early", ledger + "/once.go",
		`x.block.Time > p.Expiry`, `x.block.Time >= p.Expiry`, []string{ledger}},
	{"an instruction whose ref is forgotten settles again", ledger + "/once.go",
		`x.memory.TooOld(p.Stamp) || `, ``, []string{ledger}},
	{"a refused reuse settles once the first use is forgotten", ledger + "/once.go",
		`x.log(user)`, ``, []string{ledger}},
	{"a postdated ref is forgotten as soon as its time has come", ledger + "/postdated.go",
		`x.log(soonest.Ref)`, ``, []string{ledger}},
	{"a stall makes what waited for it too old", ledger + "/window.go",
		`newest.Height-mark.Height >= uint64(parameters.RefWindow/parameters.BlockInterval)`, `true`, []string{ledger}},
	{"a buyer may overdraw its cash by one", ledger + "/settle.go",
		`cash.source < p.Amount`, `cash.source+1 < p.Amount`, []string{ledger}},
	{"the cash leg may overflow", ledger + "/settle.go",
		` || cash.overflows()`, ``, []string{ledger}},
	{"a suspended member may receive", ledger + "/settle.go",
		` || x.members.list[b].suspended`, ``, []string{ledger}},
	{"an issuer may issue another's bond", ledger + "/supply.go",
		` || !x.assets.mayChange(sender, s.code)`, ``, []string{ledger}},
	{"a replaced key still signs", ledger + "/members.go",
		`signature.KeyVersion != uint64(len(signer.keys)-1)`, `false`, []string{ledger}},
	{"an expired instruction is still matched", ledger + "/matching.go",
		`; x.isLive(t) {`, `; t != nil {`, []string{ledger}},
	{"one side alone cancels a matched trade", ledger + "/requests.go",
		`case old.cancelling|sides == old.agreed:`, `case sides != 0:`, []string{ledger}},
	{"a trade settles before it is due", ledger + "/steps.go",
		`case t.due > x.block.Time:`, `case t.due > x.block.Time+1000:`, []string{ledger}},
	{"one side's release ends the other's hold", ledger + "/requests.go",
		`t.held &^= sides`, `t.held = 0`, []string{ledger}},
	{"a credit wakes no trade", ledger + "/execute.go",
		`if quantity > before {`, `if quantity > before+1 {`, []string{ledger}},
	{"netting settles a suspended member's trade", ledger + "/net.go",
		`!x.members.list[t.seller.member].suspended && `, ``, []string{ledger}},
	{"an operator's signature counts towards its own suspension", ledger + "/members.go",
		`in.Kind == instruction.Suspend && `, `false && `, []string{ledger}},
	{"an expired copy uses up its ref", ledger + "/once.go",
		`key := ExpiredKey(p.key, p.terms, p.Expiry)`, `key := p.key`, []string{ledger}},

	// Storage and catching up.
	{"a signing record that has lost its end counts as intact", signing + "/signing.go",
		` || l.written < mark`, ` || l.written+1 < mark`, []string{signing}},
	{"a final block is shown before it is synced", store + "/blocks.go",
		`if err := s.sync(); err != nil {`, `if err := s.Err(); err != nil {`, []string{store}},
	{"a fetched block's proof is not verified", catchup + "/blocks.go",
		`block.Final.Verify(network); err != nil`, `block.Final.Verify(network); false`, []string{catchup}},
	{"a fetched batch need not be the block's", catchup + "/blocks.go",
		` || batch.Digest != digests[i]`, ``, []string{catchup}},
	{"a manifest's witness is not verified", replica + "/exchange.go",
		`final.Verify(network), witness.Verify(network)`, `final.Verify(network)`, []string{replica, catchup}},
	{"a staged piece is not checked again", replica + "/exchange.go",
		`err == nil && sha256.Sum256(data) != s.Pieces[index]`, `false && sha256.Sum256(data) != s.Pieces[index]`, []string{replica, catchup}},
	{"a server queues requests without bound", catchup + "/server.go",
		`len(s.waiting) > maxWaiting`, `false`, []string{catchup}},
	{"refs are not synced before a checkpoint", store + "/checkpoints.go",
		`, s.refs.Sync()`, ``, []string{store, replica}},
	{"a file's renaming is not synced", disk + "/disk.go",
		`return r.fs.SyncDirectory(filepath.Dir(r.path))`, `_ = filepath.Dir; return nil`, []string{disk, signing}},
	{"a replica carries on with other results than the final ones", replica + "/replica.go",
		`e.results != final.Finality.Results()`, `false`, []string{replica}},
	{"a fetched block's summary is not checked", catchup + "/blocks.go",
		`!block.Summary.Describes(block.Final)`, `false`, []string{catchup}},

	// Spreading batches.
	{"made-up candidates crowd out the fetch of a ratified block", mempool + "/fetch.go",
		`return block.Hash() == f.hash`, `return false`, []string{mempool}},
	{"a peer that trickles answers holds off asking others", mempool + "/fetch.go",
		`f.askedAt.Add(maxFetchWait)`, `p.now.Add(maxFetchWait)`, []string{mempool}},
	{"relays vote for a censor's block", consensus + "/voting.go",
		` || c.host.Censors(`, ` || false && c.host.Censors(`, []string{sim}},
	{"lost messages stretch the timeout", consensus + "/timers.go",
		`slices.Min(t.rounds[:])`, `slices.Sorted(slices.Values(t.rounds[:]))[2]`, []string{consensus}},
	{"a relay that has skipped to a checkpoint takes a laggard's final batches for new", mempool + "/blocks.go",
		`c.forgotten = block.Height - 1`, ``, []string{mempool}},
	{"a restarted relay takes a laggard's final batches for new", mempool + "/inventory.go",
		` && m.final >= p.chain.forgotten`, ``, []string{mempool}},

	// Alarms.
	{"false results in a ratified block raise no alarm", engine + "/alarm.go",
		`parent.results != block.Results`, `false`, []string{engine}},
	{"a ratified block that goes back in time raises no alarm", engine + "/alarm.go",
		`parent.block.Time > block.Time`, `false`, []string{engine}},
	{"a forged signature in a ratified block raises no alarm", mempool + "/blocks.go",
		`p.config.Forged(block, fault)`, ``, []string{mempool}},
	{"a restart clears the alarm", engine + "/alarm.go",
		`return string(reason), err`, `return "", err`, []string{node}},
	{"an observer takes a block's proof on trust", observer + "/stream.go",
		`block.Verify(s.network); err != nil`, `block.Verify(s.network); false`, []string{observer}},

	// The API.
	{"a token is good at any node", access + "/token.go",
		`t.Validator != validator`, `false`, []string{access}},
	{"a stranger may fetch an authorisation", api + "/authorisation.go",
		` || !in.Concerns(caller)`, ``, []string{api}},
	{"a replaced key may read its member's later receipts", replica + "/admission.go",
		`r.hasCurrentKeys(in) || r.mayRead(in, place)`, `true`, []string{replica, api}},
	{"a flooding member's signatures are checked all the same", api + "/admission.go",
		`s.backend.Pool.Flooding(sent.encoded)`, `false`, []string{api}},
	{"admission lets a wrong signature through", replica + "/admission.go",
		`verdicts[i], signatures = signatures[0], signatures[1:]`, `signatures = signatures[1:]`, []string{replica, api}},

	// The audit.
	{"the audit misses a final height that falls", audit + "/blocks.go",
		`report.Height < last.Height`, `report.Height+1 < last.Height`, []string{audit}},
	{"the audit lets a block of the same iteration replace one", audit + "/blocks.go",
		`later.Iteration >= attested.Iteration`, `later.Iteration > attested.Iteration`, []string{audit}},
	{"the audit takes a receipt of other terms", audit + "/receipts.go",
		` || terms != row.Terms`, ``, []string{audit}},
	{"the audit excuses an expired answer though nothing was signed again", audit + "/instructions.go",
		`return signedAgain && `, `return (signedAgain || true) && `, []string{audit}},
	{"the audit misses a ref that was used twice", audit + "/instructions.go",
		`earlier != nil && t.fails(!refused)`, `earlier != nil && t.fails(false)`, []string{audit}},
}
