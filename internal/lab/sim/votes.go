package sim

import (
	"bytes"
	"slices"

	messages "github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// markSize is the length of a mark: the first bytes of a signature, which are enough to tell it from all others.
const markSize = 8

// A voteWatch watches a process's vote keys, and checks that no vote leaves before all that the vote promises is on
// disk. It knows no message's format. It searches everything that the process sends or reports for the vote's marks:
// the first bytes of its signature, and of any sum that the signature has gone into.
type voteWatch struct {
	*process
	unsaved []*signedVote
	// lookedAt is the count of syncs at which the disk was last searched.
	lookedAt int
}

type signedVote struct {
	statement chain.Statement
	marks     [][]byte
	// asRelay is set if the statement's electorate has its signer as a relay.
	asRelay bool
}

type watchedSigner struct {
	chain.Signer
	watch *voteWatch
}

func (s watchedSigner) Sign(message []byte) bls.Signature {
	v, signature := s.watch, s.Signer.Sign(message)
	statement, isVote := v.world.statementOf(message)
	if isVote && statement.Kind == chain.Request {
		v.world.judge.signed(v.process, statement)
	}
	if isVote && statement.Kind.NeedsLedger() {
		v.checkVouching(statement)
	}
	if isVote && consensus.IsRecorded(statement.Kind) {
		mark := slices.Clone(signature[:markSize])
		asRelay := v.world.judge.electorate(v.process, statement.Electorate).IsRelay(v.directory.Self)
		v.unsaved, v.lookedAt = append(v.unsaved, &signedVote{statement: statement, marks: [][]byte{mark}, asRelay: asRelay}), -1
		v.world.withheld.learn(statement, mark)
	}
	return signature
}

func (w *world) statementOf(message []byte) (chain.Statement, bool) {
	size := len(chain.Statement{}.Append(nil))
	statement := chain.ReadStatement(wire.NewReader(message[max(0, len(message)-size):]))
	return statement, len(message) == len(w.network.Message(statement)) && bytes.HasPrefix(message, []byte("tidewater/vote"))
}

// watchedScheme tells the running process's watch of every sum that it makes.
type watchedScheme struct {
	chain.Scheme
	world *world
}

func (s watchedScheme) Keys(public []bls.PublicKey, second map[uint32]bls.PublicKey) (chain.Keys, error) {
	keys, err := s.Scheme.Keys(public, second)
	return watchedKeys{keys, s.world}, err
}

func (s watchedScheme) Join(a, b bls.Signature) bls.Signature {
	sum := s.Scheme.Join(a, b)
	if signer := s.world.current; signer != nil { // Otherwise it is an operator signing a rotation.
		signer.votes.added([]bls.Signature{a, b}, sum[:])
	}
	return sum
}

type watchedKeys struct {
	chain.Keys
	world *world
}

func (k watchedKeys) Add(signatures []bls.Signature) (bls.Sum, bool) {
	sum, ok := k.Keys.Add(signatures)
	if ok { // Otherwise the sum is zeros, which mark nothing and are in most messages.
		k.world.current.votes.added(signatures, sum[:])
	}
	return sum, ok
}

func (v *voteWatch) added(signatures []bls.Signature, sum []byte) {
	for _, vote := range v.unsaved {
		if slices.ContainsFunc(signatures, func(added bls.Signature) bool {
			return slices.ContainsFunc(vote.marks, func(mark []byte) bool { return bytes.HasPrefix(added[:], mark) })
		}) {
			vote.marks = append(vote.marks, slices.Clone(sum[:markSize]))
		}
	}
}

// checkLeaving is given everything that leaves the process.
func (v *voteWatch) checkLeaving(payload []byte) {
	if len(v.unsaved) > 0 { // A collector votes before any other has been shown its block.
		v.world.judge.noteShown(payload)
	}
	v.releaseSaved()
	for _, vote := range v.unsaved {
		if !v.faulty && slices.ContainsFunc(vote.marks, func(mark []byte) bool { return bytes.Contains(payload, mark) }) {
			v.world.fail("%v lets %v out before %s is on disk", v.process, vote.statement, v.lacks(vote))
		}
	}
}

// checkRecord checks that no certificate with this validator's Ratify vote is in the signing record before all that
// the vote promises is on disk. After a crash, such a certificate would leave the process.
func (v *voteWatch) checkRecord() {
	for _, vote := range v.unsaved {
		isSaved := func(mark []byte) bool { return v.disk.keeps(mark, true) }
		if !v.faulty && vote.statement.Kind == chain.Ratify && slices.ContainsFunc(vote.marks[1:], isSaved) && v.lacks(vote) != "" {
			v.world.fail("%v saves a certificate with %v before %s is on disk", v.process, vote.statement, v.lacks(vote))
		}
	}
}

// releaseSaved passes the votes that are free to leave on to the judge.
func (v *voteWatch) releaseSaved() {
	if v.lookedAt == v.disk.syncs {
		return
	}
	v.lookedAt = v.disk.syncs
	v.unsaved = slices.DeleteFunc(v.unsaved, func(vote *signedVote) bool {
		if v.lacks(vote) != "" {
			return false
		}
		for _, statement := range v.meaningOf(vote.statement) {
			if v.world.judge.signed(v.process, statement); v.world.play != nil {
				v.world.play.noteVote(v.machine, statement)
			}
		}
		return true
	})
}

// releaseSurvivors tells the judge of the votes of a dead process that had reached its signing record. The next
// process may let those votes out, in a certificate that was saved with them.
func (v *voteWatch) releaseSurvivors() {
	for _, vote := range v.unsaved {
		if v.isRecorded(vote.statement) {
			for _, statement := range v.meaningOf(vote.statement) {
				v.world.judge.signed(v.process, statement)
			}
		}
	}
}

// meaningOf returns what a vote binds its signer to. To ratify a closing block early is to ratify its parent too, which
// the judge holds the signer to unless that has a quorum without it.
func (v *voteWatch) meaningOf(statement chain.Statement) []chain.Statement {
	j := &v.world.judge
	if closing := j.blocks[statement.Block]; statement.Kind == chain.Ratify && chain.IsClosing(statement.Height) && closing != nil && j.blocks[closing.Parent] != nil {
		parent := j.blocks[closing.Parent].Statement(chain.Ratify)
		if v.isRecorded(parent) {
			return []chain.Statement{parent, statement}
		}
		if !v.faulty && !j.hasQuorum(parent) && !j.givenUp[parent] {
			j.fail("%v signed %v, though the parent is neither ratified nor in its record", v.process, statement)
		}
	}
	return []chain.Statement{statement}
}

func (v *voteWatch) isRecorded(statement chain.Statement) bool {
	return v.disk.keeps(consensus.Record{Signed: &statement}.Append(nil), true)
}

// lacks names what a vote promises and a power cut would lose, if there is anything.
func (v *voteWatch) lacks(vote *signedVote) string {
	statement := vote.statement
	if !v.isRecorded(statement) {
		return "its record"
	}
	block := v.world.judge.blocks[statement.Block] // It has no batches here if no ledger node was ever asked about it.
	if statement.Kind == chain.Ratify && vote.asRelay && !v.faulty && block != nil && !v.disk.keeps(chain.AppendHashes(nil, block.Batches), true) {
		return "the list of its block's batches"
	}
	return ""
}

// checkVouching checks that a validator signs Check or Execute only on the word of its own ledger node.
func (v *voteWatch) checkVouching(statement chain.Statement) {
	switch {
	case v.faulty:
	case v.fit == nil:
		v.world.fail("%v signs %v, and has had no ledger node", v.process, statement)
	case statement.Kind == chain.Check && !v.world.network.IsEmergency(statement.Iteration) && !v.fit[statement.Block]:
		v.world.fail("%v signs %v, which its ledger node has not found fit", v.process, statement)
	}
}

// reported checks a ledger node's verdict as it is given: a candidate that it finds fit must have all its batches on
// disk. A node whose chain data was damaged is excused, since it can't know. A pooled disk is not checked, since it
// is too large to search for batches.
func (j *judge) reported(p *process, report messages.Report) {
	if p.parent.fit == nil {
		p.parent.fit = map[chain.Hash]bool{}
	}
	verdict, isVerdict := report.(messages.Verdict)
	if !isVerdict || !verdict.Fit {
		return
	}
	p.parent.fit[verdict.Candidate] = true
	if p.faulty || p.harmed || p.disk.pool != nil {
		return
	}
	for _, digest := range j.blocks[verdict.Candidate].Batches {
		if contents, err := p.ledger.Store().Batch(digest); err != nil || !p.disk.keeps(contents, false) {
			j.fail("%v finds %.6v fit before its batch %.6v is on disk (%v)", p, verdict.Candidate, digest, err)
		}
	}
}
