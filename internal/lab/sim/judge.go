package sim

import (
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// judge holds the world to its promises.
//
// It sees every vote that leaves an honest machine, and takes it that the faulty
// sign everything. So it knows of each certificate that anyone could put
// together, and catches a fork that was possible even if nobody saw it.
type judge struct {
	*world
	// faulty is the attackers, and those voting on a record that was rolled back.
	faulty stake.Set
	blocks map[chain.Hash]*chain.Block
	// polls has every statement that an honest validator has voted for, by height.
	polls map[uint64][]*poll
	// irrevocable is the block of each height that is sealed or has a sealed descendant.
	irrevocable map[uint64]*chain.Block
	// final is the chain that relays have reported final, from the origin.
	final []*chain.Block
	// finalHeaders has the first block that anyone reported final at each height.
	finalHeaders map[uint64]chain.Header
	// verified is the last proof that was, since most validators have the same.
	verified chain.Finality
	// highestAttested is the highest height at which a block could be attested.
	highestAttested uint64
	// proofs are those of the final chain, and proposed is the number of the last change that anyone has checked.
	proofs   []*chain.Finality
	proposed uint32
}

type poll struct {
	statement chain.Statement
	signers   stake.Set
	weight    stake.Weight
	quorum    bool
}

func newJudge(w *world) judge {
	return judge{
		world: w, blocks: map[chain.Hash]*chain.Block{}, polls: map[uint64][]*poll{},
		irrevocable: map[uint64]*chain.Block{}, final: []*chain.Block{w.network.Origin.Block}, finalHeaders: map[uint64]chain.Header{},
	}
}

// learn looks for a block in a message.
func (j *judge) learn(message overlay.Message) {
	switch message := message.(type) {
	case *overlay.Candidate:
		j.blocks[message.Block.Hash()] = message.Block
	case *overlay.Validated:
		j.blocks[message.Block.Hash()] = message.Block
	}
}

// sent looks for the sender's own signature in a message.
func (j *judge) sent(m *machine, message overlay.Message) {
	j.learn(message)
	if !m.honest() {
		return
	}
	switch message := message.(type) {
	case *overlay.Candidate:
		if j.network.ProposerOf(message.Block) == m.index {
			j.signed(m, message.Block.Statement(chain.Propose))
		}
		if message.Parent != nil {
			j.sent(m, &overlay.Certified{Certificate: message.Parent})
		}
	case *overlay.Certified:
		if message.Certificate.Signers.Has(m.index) {
			j.signed(m, message.Certificate.Statement)
		}
	case *overlay.Votes:
		for i := range message.Ballots {
			if message.Ballots[i].Signer == m.index {
				j.signed(m, message.Statement)
			}
		}
	}
}

func (j *judge) pollOf(statement chain.Statement) *poll {
	for _, poll := range j.polls[statement.Height] {
		if poll.statement == statement {
			return poll
		}
	}
	added := &poll{statement: statement}
	j.polls[statement.Height] = append(j.polls[statement.Height], added)
	return added
}

func (j *judge) signed(m *machine, statement chain.Statement) {
	poll := j.pollOf(statement)
	if poll.signers.Has(m.index) || statement.Kind == chain.Ready {
		return
	}
	if m.rolledBack && !m.process.readmittedBy(statement.Height) {
		j.excuse(m)
	}
	j.checkRules(m, statement)
	m.signedThrough = max(m.signedThrough, statement.Height)
	poll.signers.Add(m.index)
	poll.weight = poll.weight.Plus(j.network.Scale(statement).WeightOf(m.index))
	if statement.Kind == chain.Propose {
		j.note("%v signs %v", m, statement)
		j.noteBoundary(statement)
	} else if !poll.quorum && j.couldCertify(poll) {
		poll.quorum = true
		j.note("quorum for %v", statement)
		j.certified(statement)
		j.noteBoundary(statement)
	}
}

// readmittedBy reports whether its nonce lets a process sign at a height, whatever its record says.
func (p *process) readmittedBy(height uint64) bool {
	nonceAt := p.router.Status().NonceAt
	return nonceAt > 0 && height >= nonceAt+2
}

// excuse counts a validator among the faulty, as the documents say of one that
// falls back on a record which was rolled back.
func (j *judge) excuse(m *machine) {
	if !j.faulty.Has(m.index) {
		j.note("%v votes on a record that was rolled back", m)
		j.faulty.Add(m.index)
	}
}

// couldCertify reports whether a poll makes a certificate once the faulty sign too. The judge
// does its own arithmetic for a quorum, so that it notices if the code forgets one of two tables.
func (j *judge) couldCertify(poll *poll) bool {
	scale, weight := j.network.Scale(poll.statement), poll.weight
	for validator := range j.faulty.All() {
		if !poll.signers.Has(validator) {
			weight = weight.Plus(scale.WeightOf(validator))
		}
	}
	table, isTable := scale.(*stake.Table)
	if !isTable || poll.statement.Kind == chain.Execute {
		return weight.Reaches(j.network.Threshold(poll.statement))
	}
	old, next := table.Columns()
	return weight.Old >= stake.Quorum(old.Total()) && weight.New >= stake.Quorum(next.Total())
}

func (j *judge) checkRules(m *machine, statement chain.Statement) {
	if j.without != "" || j.faulty.Has(m.index) {
		return // Without a rule, what matters is whether a promise breaks.
	}
	if statement.Height <= m.forgotThrough {
		j.fail("%v signed %v, and has forgotten what it signed up to height %d", m, statement, m.forgotThrough)
	}
	for height := statement.Height - 1; height <= statement.Height+1; height++ {
		for _, poll := range j.polls[height] {
			if rule, broken := chain.Breach(poll.statement, statement); broken && poll.signers.Has(m.index) {
				j.fail("%v broke the %s rule: %v and %v", m, rule, poll.statement, statement)
			}
		}
	}
	if statement.Kind.Attests() && !j.hasQuorum(statement.As(chain.Ratify)) {
		j.fail("%v signed %v of a block that isn't ratified", m, statement)
	}
	if block := j.blocks[statement.Block]; statement.Kind == chain.Ratify && block != nil {
		if parent := j.blocks[block.Parent]; parent != nil && parent.ChildElectorate() != statement.Electorate {
			j.fail("%v signed %v as one of %v, which the parent doesn't name", m, statement, statement.Electorate)
		}
	}
}

func (j *judge) hasQuorum(statement chain.Statement) bool {
	poll := j.pollOf(statement)
	return poll.quorum || j.couldCertify(poll)
}

// certified takes a statement that a quorum could have signed.
func (j *judge) certified(statement chain.Statement) {
	for _, rival := range j.polls[statement.Height] {
		if rule, broken := chain.Breach(rival.statement, statement); broken && rule == chain.Once && rival.quorum {
			j.fail("two blocks of one iteration are ratified: %v and %v", rival.statement, statement)
		}
	}
	if !statement.Kind.Attests() {
		return
	}
	j.highestAttested = max(j.highestAttested, statement.Height)
	j.checkAttested(statement.Height)
	if statement.Kind != chain.Seal {
		return
	}
	for block := j.blocks[statement.Block]; block != nil; block = j.blocks[block.Parent] {
		if rival := j.irrevocable[block.Height]; rival != nil {
			if rival.Header != block.Header {
				j.fail("two blocks are irrevocable: %s and %s", describeBlock(rival), describeBlock(block))
			}
			return
		}
		j.irrevocable[block.Height] = block
		j.checkAttested(block.Height)
	}
}

// checkAttested allows only a lower iteration to replace an attested block.
func (j *judge) checkAttested(height uint64) {
	winner := j.irrevocable[height]
	for _, poll := range j.polls[height] {
		if attested := poll.statement; winner != nil && poll.quorum && attested.Kind.Attests() &&
			attested.Iteration <= winner.Iteration && attested.Block != winner.Hash() {
			j.fail("%v had a quorum, and was replaced by %s", attested, describeBlock(winner))
		}
	}
}

// reported checks what an honest process tells its desks and operator.
func (j *judge) reported(p *process, effects *overlay.Effects) {
	for _, header := range effects.Attested {
		if attest := header.Statement(chain.Attest); !j.hasQuorum(attest) && !j.hasQuorum(attest.As(chain.Seal)) {
			j.fail("%v reports %v without a quorum", p, attest)
		}
	}
	last := p.final.Height
	for _, final := range effects.Final {
		if final.Height <= last || p.relay && final.Height != last+1 {
			j.fail("%v reports height %d final after %d", p, final.Height, last)
			return
		}
		last = final.Height
		j.checkFinal(p, final)
	}
	if effects.Forgery != nil && j.without == "" {
		j.fail("%v raises a false alarm: %v", p, effects.Forgery)
	}
	for _, evidence := range effects.Evidence {
		rule, err := evidence.Verify(j.network)
		j.note("%v proves that v%d broke the %s rule", p, evidence.First.Signer, rule)
		if err != nil || j.machines[evidence.First.Signer].blameless() && j.without == "" {
			j.fail("%v accuses v%d wrongly: %v and %v", p, evidence.First.Signer, evidence.First.Statement, evidence.Second.Statement)
		}
	}
	for _, offence := range effects.Offences {
		j.note("%v bans v%d for %s", p, offence.Peer, offence.Reason)
		if j.machines[offence.Peer].honest() {
			j.fail("%v bans honest v%d for %s", p, offence.Peer, offence.Reason)
		}
	}
}

func (j *judge) checkFinal(p *process, final chain.FinalBlock) {
	if _, executed := p.executed[final.Hash()]; p.relay && !executed {
		j.fail("%v reports %s final without having executed it", p, describeBlock(final.Block))
	}
	if err := j.verify(p, final); err != nil {
		j.fail("%v reports %s final with a wrong proof: %v", p, describeBlock(final.Block), err)
	}
	if other, reported := j.finalHeaders[final.Height]; reported && other != final.Header {
		j.fail("%v reports %s final, and another %s", p, describeBlock(final.Block), describeBlock(&chain.Block{Header: other}))
	}
	j.finalHeaders[final.Height] = final.Header
	if p.relay && final.Height == uint64(len(j.final)) {
		j.extend(final)
	}
}

func (j *judge) verify(p *process, final chain.FinalBlock) error {
	if final.Header != *final.Finality.Header() || p.relay && !final.HasItsContents() {
		return errors.New("it is of another block")
	}
	proof, last := final.Finality, &j.verified
	if proof.Seal == last.Seal && proof.Attestation == last.Attestation && proof.Validation == last.Validation &&
		final.Header == *last.Header() && slices.Equal(proof.Headers, last.Headers) {
		return nil
	}
	j.verified = *proof
	return proof.Verify(j.network)
}

// extend takes a block that is reported final for the first time.
func (j *judge) extend(final chain.FinalBlock) {
	j.note("FINAL %s", describeBlock(final.Block))
	if final.Parent != j.final[len(j.final)-1].Hash() || final.Finality.Results() != j.resultsOf(final.Hash()) {
		j.fail("%s is final with a wrong parent or wrong results", describeBlock(final.Block))
	}
	j.final, j.proofs = append(j.final, final.Block), append(j.proofs, final.Finality)
	if before := final.Results.Change; before != (chain.Hash{}) && before != final.Finality.Results().Change && !final.Retires() {
		j.coverage.add(withdrawals)
	}
	for _, digest := range final.Batches {
		switch b := j.desks.find(digest); {
		case b == nil || b.invalid:
			j.fail("%s is final with a batch that is invalid or doesn't exist", describeBlock(final.Block))
		case b.height == 0:
			b.height = final.Height
		}
	}
}
