package sim

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// This is the part of the judge that looks for forks. It sees every vote that is free to leave an honest validator,
// and assumes that faulty validators sign everything. So it knows of each certificate that anyone could put together,
// and catches a fork that was possible even if nobody saw it.

type forks struct {
	// faulty is the liars, and those whose signing record was rolled back.
	faulty stake.Set
	// irrevocable is the block of each height that could be sealed, or has a descendant that could.
	irrevocable map[uint64]*chain.Block
	// ratified is the highest height at which a block has the votes to be ratified, and attestable the same for being
	// attested.
	ratified, attestable uint64
	// rivalTransitions counts the heights with two ratified blocks that name different electorates.
	rivalTransitions int
}

// A poll is a statement that somebody has signed, with the votes for it.
type poll struct {
	statement chain.Statement
	signers   stake.Set
	// backers are the signers and all faulty validators. The judge weighs them by its own arithmetic, in the old
	// table and in the next, so that it notices if the validator's code forgets either table. Outside a change, the
	// two tables are the same.
	backers   stake.Set
	old, next column
	quorum    bool
}

type column struct {
	table  *stake.Table
	weight uint64
}

func (c *column) add(validator stake.Index) (isQuorum bool) {
	c.weight += c.table.Of(validator)
	return 3*c.weight > 2*c.table.Total()
}

func (j *judge) newPoll(p *process, statement chain.Statement) *poll {
	added := &poll{statement: statement}
	added.old.table, added.next.table = j.electorate(p, statement.Electorate).Table.Columns()
	j.polls[statement.Height] = append(j.polls[statement.Height], added)
	for validator := range j.faulty.All() {
		j.back(added, validator)
	}
	return added
}

// excuse counts a validator among the faulty from now on.
func (j *judge) excuse(validator stake.Index) {
	j.faulty.Add(validator)
	for _, height := range slices.Sorted(maps.Keys(j.polls)) {
		for _, poll := range j.polls[height] {
			j.back(poll, validator)
		}
	}
}

func (j *judge) back(poll *poll, validator stake.Index) {
	if poll.quorum || poll.backers.Has(validator) {
		return
	}
	poll.backers.Add(validator)
	old, next := poll.old.add(validator), poll.next.add(validator)
	if poll.quorum = old && next; poll.quorum && poll.statement.Kind.ShowsRatified() {
		j.note("a quorum could have signed %v", poll.statement)
		j.certifiable(poll.statement)
	}
}

func (j *judge) hasQuorum(statement chain.Statement) bool {
	return slices.ContainsFunc(j.polls[statement.Height], func(poll *poll) bool { return poll.statement == statement && poll.quorum })
}

// checkVote checks what can be checked of an honest validator's vote without comparing it with that validator's other
// votes.
func (j *judge) checkVote(p *process, statement chain.Statement) {
	if statement.Height <= p.forgotThrough {
		j.fail("%v signed %v, and has forgotten what it signed up to height %d", p, statement, p.forgotThrough)
	}
	wasRatified := j.givenUp[statement.As(chain.Ratify)] && !p.history.First().IsBeforeRestart(statement.Electorate)
	if statement.Kind.Attests() && !j.hasQuorum(statement.As(chain.Ratify)) && !wasRatified {
		j.fail("%v signed %v of a block that isn't ratified", p, statement)
	}
	if block := j.blocks[statement.Block]; statement.Kind == chain.Ratify && block != nil {
		if parent := j.blocks[block.Parent]; parent != nil && p.history.First().ElectorateAfter(&parent.Header) != statement.Electorate {
			j.fail("%v signed %v as one of %v, which the parent doesn't name", p, statement, statement.Electorate)
		}
	}
}

// certifiable takes a statement that a quorum could have signed.
func (j *judge) certifiable(statement chain.Statement) {
	j.ratified = max(j.ratified, statement.Height)
	for _, rival := range j.polls[statement.Height] {
		if rival.quorum && rival.statement.Kind == chain.Ratify && statement.Kind == chain.Ratify && rival.statement != statement {
			j.compareRatified(rival.statement, statement)
		}
	}
	if !statement.Kind.Attests() {
		return
	}
	j.attestable = max(j.attestable, statement.Height)
	j.checkAttestable(statement.Height)
	if statement.Kind == chain.Seal {
		j.makeIrrevocable(statement.Block)
	}
}

func (j *judge) compareRatified(a, b chain.Statement) {
	if a.Iteration == b.Iteration {
		j.fail("two blocks of one iteration are ratified: %v and %v", a, b)
	}
	if first, second := j.blocks[a.Block], j.blocks[b.Block]; first != nil && second != nil && first.Next != second.Next {
		j.rivalTransitions++
	}
}

func (j *judge) makeIrrevocable(sealed chain.Hash) {
	for block := j.blocks[sealed]; block != nil; block = j.blocks[block.Parent] {
		if rival := j.irrevocable[block.Height]; rival != nil {
			if rival.Header != block.Header {
				j.fail("two blocks are irrevocable: %v and %v", rival.Statement(chain.Seal), block.Statement(chain.Seal))
			}
			return
		}
		j.irrevocable[block.Height] = block
		j.checkAttestable(block.Height)
	}
}

// checkAttestable allows only a lower iteration to replace a block that could be attested.
func (j *judge) checkAttestable(height uint64) {
	winner := j.irrevocable[height]
	for _, poll := range j.polls[height] {
		if attested := poll.statement; winner != nil && poll.quorum && attested.Kind.Attests() &&
			attested.Iteration <= winner.Iteration && attested.Block != winner.Hash() {
			j.fail("%v had a quorum, and was replaced by iteration %d", attested, winner.Iteration)
		}
	}
}

// checkEvidence allows an honest validator to hold only sound evidence, and only against the faulty.
func (j *judge) checkEvidence(p *process) {
	held := p.engine.Evidence()
	if len(held) == p.evidenceChecked || p.faulty {
		return
	}
	p.evidenceChecked = len(held)
	for _, evidence := range held {
		first, second := evidence.First, evidence.Second
		if _, broken := chain.Breach(first.Statement, second.Statement); !broken || !j.faulty.Has(first.Signer) && j.Without == "" {
			j.fail("%v accuses v%d wrongly: %v and %v", p, first.Signer, first.Statement, second.Statement)
		}
	}
}

// nextHeight returns the lowest height of transfers for which nothing has been signed.
func (j *judge) nextHeight() uint64 {
	height := (j.highest + 1) | 1
	for len(j.polls[height]) > 0 {
		height += 2
	}
	return height
}
