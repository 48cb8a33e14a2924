package receipt

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A restartStep starts a new verifier, with some restarts confirmed, or gives the last one handovers or a proof.
type restartStep struct {
	sharedStep
	Afresh    bool           `json:"afresh,omitempty"`
	Confirm   []genesis.Hash `json:"confirm,omitempty"`
	Handovers [][]byte       `json:"handovers,omitempty"`
}

const givenUp, unproven, unconfirmed verdict = "given up", "unproven", "unconfirmed"

const casesRestarts, restartsGenesis = "testdata/cases/restarts.json", "testdata/cases/restarts-genesis.json"

func verdictOf(err error) verdict {
	switch {
	case err == nil:
		return accepted
	case errors.Is(err, ErrGivenUp):
		return givenUp
	case errors.As(err, new(*UnprovenError)):
		return unproven
	case errors.As(err, new(*UnconfirmedRestartError)):
		return unconfirmed
	case errors.As(err, new(*MissingHandoverError)):
		return tooShort
	}
	return refused
}

// sdk/typescript runs the same file.
func TestSharedRestarts(t *testing.T) {
	var steps []restartStep
	if *update {
		s := &forkedChain{t: t}
		for _, add := range []func(){s.fork, s.forgingOperators, s.falseRestarts, s.rivalHandovers, s.replacedOperators, s.runningChange, s.lostWitnesses, s.shortList, s.carriedKeys, s.unlistedHistory, s.unmarkedList, s.fromTheOrigin, s.belowAnEarlierRestart} {
			s.begin()
			add()
		}
		must.Succeed(t, errors.Join(os.RemoveAll(restartsGenesis), s.Genesis.Save(restartsGenesis)))
		must.Succeed(t, os.WriteFile(casesRestarts, append(must.Get(json.MarshalIndent(s.steps, "", " ")), '\n'), 0o644))
	}
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile(casesRestarts)), &steps))
	var verifier *Verifier
	for _, step := range steps {
		var err error
		if step.Afresh {
			verifier = must.Get(NewVerifier(must.Get(genesis.Load(restartsGenesis))))
			verifier.Confirm(step.Confirm...)
		} else if step.Handovers != nil {
			err = verifier.Extend(step.Handovers...)
		} else {
			err = step.take(verifier)
		}
		if got := verdictOf(err); got != step.Verdict {
			t.Errorf("%s: want %s, got %s: %v", step.Name, step.Verdict, got, err)
		}
	}
}

// A forkedChain has parted after height 4, and the kept side has reached 6.
type forkedChain struct {
	*forge
	t          *testing.T
	steps      []restartStep
	kept, lost []*chain.Block // by height
}

var operators = []instruction.Signer{ledgertest.Signer(0, 0), ledgertest.Signer(1, 0)}

func (s *forkedChain) begin() {
	s.forge = newForge(s.t, "cases")
	s.kept = s.grow([]*chain.Block{s.Origin.Block}, 6, 1)
	s.lost = s.grow(s.kept[:5], 10, 2)
}

// grow extends a chain up to a height, with blocks of transfers that a number tells from any others.
func (s *forkedChain) grow(from []*chain.Block, height uint64, number byte) (blocks []*chain.Block) {
	for blocks = append(blocks, from...); uint64(len(blocks)) <= height; {
		if parent := blocks[len(blocks)-1]; chain.IsClosing(parent.Height) {
			blocks = append(blocks, s.Child(parent, chain.Results{}, chain.Hash{number}))
		} else {
			blocks = append(blocks, s.Child(parent, chain.Results{Outcomes: s.tree.Root()}))
		}
	}
	return blocks
}

func (s *forkedChain) receiptAt(blocks []*chain.Block, height int) []byte {
	return Join(s.Finalize(blocks[height], blocks[height+1]).Finality.Append(nil), s.inclusion(0))
}

func (s *forkedChain) restart(edits ...func(*epoch.Restart)) *epoch.Restart {
	r := &epoch.Restart{Time: s.kept[6].Time + 1, Base: s.kept[6].Header, Kept: []chain.Hash{s.kept[5].Hash()}, Stakes: []epoch.Stake{{Validator: 0}}}
	r.Halts = []epoch.Halts{s.Halt(epoch.Halt{Height: 6}, 1, 2), s.Halt(epoch.Halt{Height: 7}, 3, 4)}
	for _, edit := range edits {
		edit(r)
	}
	return r
}

func (s *forkedChain) afresh(name string, confirmed ...*epoch.Handover) {
	step := restartStep{sharedStep: sharedStep{Name: name, Verdict: accepted}, Afresh: true}
	for _, restart := range confirmed {
		step.Confirm = append(step.Confirm, restart.Change.Hash())
	}
	s.steps = append(s.steps, step)
}

func (s *forkedChain) give(name string, want verdict, handovers ...*epoch.Handover) {
	step := restartStep{sharedStep: sharedStep{Name: name, Verdict: want}}
	for _, handover := range handovers {
		step.Handovers = append(step.Handovers, handover.Append(nil))
	}
	s.steps = append(s.steps, step)
}

func (s *forkedChain) show(name string, want verdict, compact []byte) {
	s.steps = append(s.steps, restartStep{sharedStep: sharedStep{Name: name, Verdict: want, Compact: compact}})
}

func (s *forkedChain) fork() {
	restart := s.SignRestart(s.History.Latest(), s.restart(func(r *epoch.Restart) {
		r.Lost = []epoch.LostBlock{r.TracedMark(), {Height: 9, Block: s.lost[9].Hash()}}
	}), operators...)
	common, kept, rival, beyond := s.receiptAt(s.kept, 3), s.receiptAt(s.kept, 5), s.receiptAt(s.lost, 5), s.receiptAt(s.lost, 9)
	otherResults := s.receiptAt(append(s.kept[:6:6], s.Child(s.kept[5], chain.Results{Outcomes: s.tree.Root(), State: chain.Hash{9}})), 5)
	statement := (&changingChain{forge: s.forge}).statement(9, 8, s.lost[8].Time, Position{"a", "USD", 500})
	byRestart := chain.Finality{Headers: []chain.Header{s.kept[5].Header, s.kept[6].Header}, Validation: s.kept[5].Validation, Seal: restart.Seal}
	must.Do(s.History.TakeRestart([]*epoch.Handover{restart}))
	resumed := s.grow(s.kept, 8, 3)
	later, vouched := s.receiptAt(resumed, 7), Join(byRestart.Append(nil), s.inclusion(0))
	byNewTable := s.Finalize(resumed[7], resumed[8]).Finality
	byNewTable.Headers, byNewTable.Validation = append(byRestart.Headers, byNewTable.Headers...), byRestart.Validation
	sealedLater := Join(byNewTable.Append(nil), s.inclusion(0))

	s.afresh("a desk that has not confirmed the restart")
	s.show("the lost chain's receipt, before the restart is known", accepted, beyond)
	s.show("a receipt of the new table, before the restart is known", tooShort, later)
	s.show("a receipt that only the restart seals, before that is known", tooShort, vouched)
	s.give("the restart", accepted, restart)
	s.show("the lost chain's receipt, while the restart is not confirmed", unproven, beyond)
	s.show("a kept receipt, though the restart is not confirmed", accepted, kept)
	s.show("a receipt of the new table, while the restart is not confirmed", unconfirmed, later)
	s.show("a receipt that only the restart seals, while that is not confirmed", unconfirmed, vouched)
	s.show("a kept receipt that only the new table seals, while the restart is not confirmed", unconfirmed, sealedLater)

	s.afresh("a desk that has confirmed the restart", restart)
	s.show("the lost chain's receipt, while the confirmed restart is withheld", tooShort, beyond)
	s.give("the confirmed restart", accepted, restart, restart)
	s.show("a receipt from before the fork", accepted, common)
	s.show("a receipt of the kept side", accepted, kept)
	s.show("a receipt that only the restart seals", accepted, vouched)
	s.show("a kept receipt that only the new table seals", accepted, sealedLater)
	s.show("a receipt of the new table", accepted, later)
	s.show("a rival's receipt at a kept height", givenUp, rival)
	s.show("a receipt above the base", givenUp, beyond)
	s.show("a kept block with a rival's results", givenUp, otherResults)
	s.steps = append(s.steps, restartStep{sharedStep: sharedStep{Name: "a statement of the lost chain", Verdict: givenUp, Statement: statement}})
	authorisation := JoinAuthorisation(beyond, nil, nil)
	s.steps = append(s.steps, restartStep{sharedStep: sharedStep{Name: "an authorisation of the lost chain", Verdict: givenUp, Authorisation: authorisation}})
	second := s.SignRestart(must.Get(epoch.NewHistory(s.Genesis, chain.BLS())).Latest(), &epoch.Restart{Base: s.lost[10].Header}, operators...)
	s.give("a second restart of the same table", refused, second)
	s.show("the lost chain's receipt, after that", givenUp, beyond)
}

// No validator has seen the base, which has results of the operators' own choice.
func (s *forkedChain) forgingOperators() {
	base := s.kept[6].Header
	base.Results.State = chain.Hash{9}
	restart := s.SignRestart(s.History.Latest(), &epoch.Restart{Base: base}, operators...)
	forged := chain.Finality{Headers: []chain.Header{s.kept[5].Header, base}, Validation: s.kept[5].Validation, Seal: restart.Seal}
	s.afresh("an auditor who is given a receipt, with handovers from whoever has the operators' keys")
	s.give("a restart that was never announced", accepted, restart)
	s.show("a receipt that no validator has vouched for", unconfirmed, Join(forged.Append(nil), s.inclusion(0)))
}

func (s *forkedChain) falseRestarts() {
	from, beyond := s.History.Latest(), s.receiptAt(s.lost, 9)
	add := func(name string, edit func(*epoch.Restart)) {
		s.give(name, refused, s.SignRestart(from, s.restart(edit), operators...))
	}
	s.afresh("a desk that is shown false restarts")
	s.give("a restart that nobody has signed", refused, s.SignRestart(from, s.restart()))
	s.give("a restart with too few signatures", refused, s.SignRestart(from, s.restart(), operators[0]))
	s.give("a restart that a member who is no operator has signed", refused, s.SignRestart(from, s.restart(), operators[0], ledgertest.Signer(2, 0)))
	s.give("a restart that is signed with another key", refused, s.SignRestart(from, s.restart(), operators[0], ledgertest.Signer(1, 1)))
	edited := s.SignRestart(from, s.restart(), operators...)
	edited.Change.Restart.Kept = nil
	s.give("a restart that was edited after it was signed", refused, edited)
	otherHeader := s.SignRestart(from, s.restart(), operators...)
	otherHeader.Header = s.lost[10].Header
	s.give("a restart whose header is not its base", refused, otherHeader)
	add("a restart from a block of transfers", func(r *epoch.Restart) { r.Base, r.Kept, r.Halts = s.kept[5].Header, nil, nil })
	add("a restart that keeps more blocks than there are", func(r *epoch.Restart) { r.Kept = make([]chain.Hash, 6) })
	add("a restart with a Halt above its base", func(r *epoch.Restart) { r.Halts[0] = s.Halt(epoch.Halt{Height: 8}, 1) })
	add("a restart with a validator's Halt twice", func(r *epoch.Restart) { r.Halts[1] = s.Halt(epoch.Halt{Height: 5}, 1) })
	add("a restart with a Halt that its signer did not sign", func(r *epoch.Restart) { r.Halts[0].Signers.Add(5) })
	add("a restart that gives stake to a stranger", func(r *epoch.Restart) { r.Stakes = []epoch.Stake{{Validator: 99, Amount: 1}} })
	s.show("a receipt, after all those", accepted, beyond)
}

func (s *forkedChain) changeAt(height uint64, terms epoch.Terms) *epoch.Handover {
	return s.Change(height, s.Approve(terms, operators...))
}

func retiring(validator stake.Index) epoch.Terms {
	return &epoch.SetStakes{Stakes: []epoch.Stake{{Validator: validator}}}
}

func (s *forkedChain) rivalHandovers() {
	lost := []*epoch.Handover{s.changeAt(8, retiring(10)), s.changeAt(12, retiring(9))}
	ofLostTable := s.receiptAt(s.grow([]*chain.Block{14: {Header: s.Header(chain.Alone(2), 14)}}, 16, 2), 15)
	s.begin()
	kept := s.changeAt(6, retiring(8))
	base := &chain.Block{Header: s.Header(chain.Alone(1), 8)}
	restart := s.SignRestart(s.History.Latest(), &epoch.Restart{Base: base.Header}, operators...)
	must.Do(s.History.TakeRestart([]*epoch.Handover{restart}))
	later := s.receiptAt(s.grow([]*chain.Block{8: base}, 10, 3), 9)
	next := s.changeAt(12, retiring(7))

	s.afresh("a desk that has followed the lost chain's changes", restart)
	s.give("the lost chain's handovers", accepted, lost...)
	s.give("the kept chain's handover, without the restart", refused, kept)
	s.give("the restart, without the handover before it", refused, restart)
	s.give("the kept chain's handovers", accepted, kept, restart, next)
	s.show("a receipt of the table that the restart made", accepted, later)
	s.show("a receipt of a table that only the lost chain had", givenUp, ofLostTable)
	s.give("the lost chain's handovers, replayed", accepted, lost...)
	s.show("the same receipt, after that", givenUp, ofLostTable)
}

func (s *forkedChain) replacedOperators() {
	restart := s.SignRestart(s.History.Latest(), s.restart(), operators...)
	beyond := s.receiptAt(s.lost, 7)
	replaced := s.changeAt(10, &epoch.SetOperators{Operators: []epoch.Operator{{Member: 2, Key: genesis.Key(ledgertest.Key(2, 0))}}, Threshold: 1})
	s.afresh("a desk that knows of new operators")
	s.give("the new operators", accepted, replaced)
	s.give("a restart that only the former operators have signed", refused, restart)
	s.give("a restart of the present table by the former operators", refused, s.SignRestart(s.History.Latest(), &epoch.Restart{Base: s.Header(chain.Alone(1), 12)}, operators...))
	s.show("a receipt that the former operators would give up", accepted, beyond)
	s.give("a restart below the handover that it keeps", refused, s.SignRestart(s.History.Latest(), &epoch.Restart{Base: s.kept[6].Header}, ledgertest.Signer(2, 0)))
	s.give("a restart by the new operators", accepted, s.SignRestart(s.History.Latest(), &epoch.Restart{Base: s.Header(chain.Alone(1), 12)}, ledgertest.Signer(2, 0)))
	s.afresh("a desk that has confirmed the former operators' restart", restart)
	s.give("the new operators, and that restart", accepted, replaced, restart)
	s.show("a receipt that it gives up", givenUp, beyond)
}

func (s *forkedChain) runningChange() {
	change := s.Propose(s.Approve(retiring(1), operators...))
	blocks := s.grow([]*chain.Block{6: {Header: s.Header(chain.Jointly(1), 6)}}, 8, 1)
	joint := s.receiptAt(blocks, 7)
	restart := s.SignRestart(s.History.Latest(), &epoch.Restart{Base: blocks[8].Header, Started: change}, operators...)
	without := s.SignRestart(s.History.Latest(), &epoch.Restart{Base: blocks[8].Header}, operators...)
	must.Do(s.History.TakeRestart([]*epoch.Handover{restart}))
	s.afresh("a desk of a network that stalled during a change", restart)
	s.give("a restart that leaves out the running change", refused, without)
	s.give("a restart that completes the running change", accepted, restart)
	s.show("a receipt of both tables of that change", accepted, joint)
	s.show("a receipt of the table that both have made", accepted, s.receiptAt(s.grow(blocks, 10, 3), 9))
}

// Bugs 1492 and 1493: the block is kept, and the later ones that prove it are not.
func (s *forkedChain) lostWitnesses() {
	past := newForgedPast(s.forge)
	byHistory := func(entry int) []byte {
		page := past.page(entry, entry+1, Outcomes)
		page.Entries[0].Items[1].Leaf = nil
		return Join(past.head, page.Append([]byte{byHistory}))
	}
	from := s.History.Latest()
	s.Propose(s.Approve(retiring(1), operators...))
	joint := *s.kept[4]
	joint.Header.Next = chain.Jointly(1)
	through := func(blocks []*chain.Block, first int) []byte {
		proof := s.Finalize(blocks[len(blocks)-2], blocks[len(blocks)-1]).Finality
		proof.Headers, proof.Validation = nil, blocks[first].Validation
		for _, block := range blocks[first:] {
			proof.Headers = append(proof.Headers, block.Header)
		}
		return Join(proof.Append(nil), s.inclusion(0))
	}
	starting := *s.kept[6]
	starting.Next = chain.Jointly(1)
	onward, rival := s.grow(append(s.kept[:6:6], &starting), 8, 1), s.grow(append(s.kept[:4:4], &joint), 6, 2)
	pastTheBase, ofTheRival := through(onward, 3), through(rival, 1)
	restart := s.SignRestart(from, &epoch.Restart{Base: s.kept[4].Header, Lost: []epoch.LostBlock{{Height: 4}, {Height: 8, Block: onward[8].Hash()}}}, operators...)

	s.afresh("a desk whose receipts are proven by later blocks", restart)
	s.give("a restart that drops a change", accepted, restart)
	s.show("a receipt that leads through the base to the dropped table", accepted, pastTheBase)
	s.show("a receipt that leads past the base to the dropped table", unproven, ofTheRival)
	s.show("a receipt by history of a kept height", unproven, byHistory(0))
	s.show("a receipt by history of a lost height", givenUp, byHistory(4))
	s.afresh("a desk that has not confirmed that restart")
	s.give("the restart that drops a change", accepted, restart)
	s.show("a receipt that only the unconfirmed restart seals in place of the dropped table", unconfirmed, pastTheBase)
}

// Bug 1491: the chains parted after height 4, and the restart lists only height 7.
func (s *forkedChain) shortList() {
	kept := s.grow(s.kept, 8, 1)
	short := s.SignRestart(s.History.Latest(), &epoch.Restart{
		Base: kept[8].Header, Kept: []chain.Hash{kept[7].Hash()}, Lost: []epoch.LostBlock{{Height: 6}, {Height: 10, Block: s.lost[10].Hash()}},
	}, operators...)
	s.afresh("a desk after a restart whose list is too short", short)
	s.give("the restart with the short list", accepted, short)
	s.show("an undone receipt below the list", unproven, s.receiptAt(s.lost, 5))
	s.show("a kept receipt below the list", unproven, s.receiptAt(kept, 5))
	s.show("a kept receipt in the list", accepted, s.receiptAt(kept, 7))
	s.show("an undone receipt at a height in the list", givenUp, s.receiptAt(s.lost, 7))
	statement := (&changingChain{forge: s.forge}).statement(5, 4, s.lost[4].Time, Position{"a", "USD", 500})
	s.steps = append(s.steps, restartStep{sharedStep: sharedStep{Name: "a statement below the list", Verdict: unproven, Statement: statement}})
	pay := instruction.Instruction{Kind: instruction.Pay, From: instruction.Account{Member: 1, ID: "a"}, To: instruction.Account{Member: 2, ID: "b"}, Currency: "USD", Amount: 5}
	paid, signature := (&changingChain{forge: s.forge}).ended(chain.Alone(0), 5, instruction.Settled, pay, ledgertest.Signer(1, 0))
	s.steps = append(s.steps, restartStep{sharedStep: sharedStep{Name: "an authorisation below the list", Verdict: unproven, Authorisation: JoinAuthorisation(paid, signature, [][]byte{nil})}})
}

// Bug 1491: release 0.3 didn't say whether its list reached back to where the chains parted.
func (s *forkedChain) unmarkedList() {
	unmarked := s.SignRestart(s.History.Latest(), s.restart(func(r *epoch.Restart) { r.Lost = []epoch.LostBlock{{Height: 5, Block: s.lost[5].Hash()}} }), operators...)
	s.afresh("a desk after a restart whose list has no mark", unmarked)
	s.give("the restart without a mark", accepted, unmarked)
	s.show("a receipt below the unmarked list", unproven, s.receiptAt(s.kept, 3))
	s.show("a receipt in the unmarked list", accepted, s.receiptAt(s.kept, 5))
}

// Bug 1557.
func (s *forkedChain) fromTheOrigin() {
	restart, old := s.SignRestart(s.History.Latest(), &epoch.Restart{Base: s.Origin.Header}, operators...), s.receiptAt(s.kept, 1)
	must.Do(s.History.TakeRestart([]*epoch.Handover{restart}))
	s.afresh("a desk of a chain that stalled at its origin", restart)
	s.give("a restart from the origin", accepted, restart)
	s.show("a receipt of the first block after that", accepted, s.receiptAt(s.grow(s.kept[:1], 2, 3), 1))
	s.show("a receipt of the first table's first block", givenUp, old)
}

// Bug 1555.
func (s *forkedChain) belowAnEarlierRestart() {
	kept, undone := s.receiptAt(s.kept, 3), s.receiptAt(s.kept, 5)
	handover := s.changeAt(8, retiring(10))
	between := s.receiptAt(s.grow([]*chain.Block{10: {Header: s.Header(chain.Alone(1), 10)}}, 12, 2), 11)
	first := s.Restart([]chain.Header{s.Header(chain.Alone(1), 14)}, operators...)
	second := s.Restart([]chain.Header{s.kept[4].Header}, operators...)
	s.afresh("a desk after a restart from before a handover and a restart", first, second)
	s.give("the handover and both restarts", accepted, handover, first, second)
	s.show("a receipt from before all three", accepted, kept)
	s.show("a receipt of the first table above the last base", givenUp, undone)
	s.show("a receipt of the table whose handover stays", givenUp, between)
	s.show("a receipt of the last table, below that handover", accepted, s.receiptAt(s.grow(s.kept[:5], 6, 3), 5))
}

// Bug 1563: the block that proves a receipt by history is itself below the list.
func (s *forkedChain) unlistedHistory() {
	past := newForgedPast(s.forge)
	page := past.page(0, 1, Outcomes)
	page.Entries[0].Items[1].Leaf = nil
	const base = (headHeight + 10) &^ 1
	short := s.SignRestart(s.History.Latest(), &epoch.Restart{Base: s.Header(chain.Alone(0), base), Lost: []epoch.LostBlock{{Height: base - 1}}}, operators...)
	s.afresh("a desk with a receipt by history, after an untraced restart", short)
	s.give("the untraced restart", accepted, short)
	s.show("a receipt by history whose proof is below the list", unproven, Join(past.head, page.Append([]byte{byHistory})))
}

// Bugs 1494, 1495, 1564 and 1567.
func (s *forkedChain) carriedKeys() {
	from, successor := s.History.Latest(), ledgertest.Signer(2, 0)
	dropped := []*epoch.Handover{s.changeAt(8, retiring(0))}
	dropped = append(dropped, s.changeAt(12, &epoch.SetOperators{Operators: []epoch.Operator{{Member: 2, Key: genesis.Key(ledgertest.Key(2, 0))}}, Threshold: 1}))
	carrying := func(handovers ...*epoch.Handover) *epoch.Restart {
		return &epoch.Restart{Base: s.kept[6].Header, Dropped: handovers}
	}
	unsealed := *dropped[1]
	unsealed.Seal = &chain.Certificate{Statement: unsealed.Seal.Statement, Signers: unsealed.Seal.Signers, Sum: dropped[0].Seal.Sum}
	restart := s.SignRestart(from, carrying(dropped...), successor)
	s.afresh("a desk that has followed changes since the backup")
	s.give("the changes since the backup", accepted, dropped...)
	s.give("a restart that carries them, by the former operators", refused, s.SignRestart(from, carrying(dropped...), operators...))
	s.give("a restart that carries only the first, by the former operators", refused, s.SignRestart(from, carrying(dropped[0]), operators...))
	s.give("a restart that carries them, by the present operator", accepted, restart)
	s.afresh("a desk that has followed only the first change since the backup")
	s.give("the first change since the backup", accepted, dropped[0])
	s.give("a restart that carries that and the next, by the present operator", accepted, restart)
	endorsed := s.SignRestart(from, carrying(dropped...), successor)
	must.Do(endorsed.Change.Endorse(s.ID, 2, ledgertest.Signer(2, 1).Secret))
	s.afresh("a desk of an operator who is replacing its key")
	s.give("a restart with an endorsement", accepted, endorsed)
	s.afresh("a new desk", restart)
	s.give("a restart whose operator no sealed handover appoints", refused, s.SignRestart(from, carrying(dropped[0], &unsealed), successor))
	s.give("a restart whose dropped handovers have a gap", refused, s.SignRestart(from, carrying(dropped[1]), successor))
	s.give("the restart that carries the changes", accepted, restart)
	must.Do(s.History.TakeRestart([]*epoch.Handover{restart}))
	s.show("a receipt of the table with the carried rows", accepted, s.receiptAt(s.grow(s.kept, 8, 3), 7))
}

func TestAFileOfHandoversConfirmsNothing(t *testing.T) {
	s, path := &forkedChain{t: t}, filepath.Join(t.TempDir(), "handovers.json")
	s.begin()
	stale := must.Get(NewVerifier(s.Genesis))
	restart := s.SignRestart(s.History.Latest(), s.restart(), operators...)
	must.Succeed(t, stale.Extend(s.changeAt(8, retiring(10)).Append(nil)))
	must.Succeed(t, stale.SaveHandovers(path))
	must.Succeed(t, s.verifier.Extend(restart.Append(nil)))
	must.Succeed(t, s.verifier.SaveHandovers(path))
	must.Succeed(t, stale.SaveHandovers(path)) // It can't put back what was given up.
	for _, want := range []verdict{unconfirmed, accepted} {
		loaded := must.Get(NewVerifier(s.Genesis))
		must.Succeed(t, loaded.LoadHandovers(path))
		if got := verdictOf(loaded.CheckConfirmed()); got != want || loaded.Epoch() != restart.Change.Number {
			t.Errorf("want %s, got %s in epoch %d", want, got, loaded.Epoch())
		}
		must.Succeed(t, SaveConfirmed(ConfirmedBeside(path), restart.Change.Hash()))
	}
}

// Release 0.3 did not name the common height as lost when its list was too short.
func TestAnUndoneReceiptBelowAShortListOfRelease03DoesNotVerify(t *testing.T) {
	s := &forkedChain{t: t}
	s.begin()
	kept, undone := s.grow(s.kept, 8, 1), s.receiptAt(s.lost, 5)
	terms := &epoch.Restart{Base: kept[8].Header, Kept: []chain.Hash{kept[7].Hash()}, Lost: []epoch.LostBlock{{Height: 10, Block: s.lost[10].Hash()}}}
	restart, verifier := s.SignRestart(s.History.Latest(), terms, operators...), must.Get(NewVerifier(s.Genesis))
	verifier.Confirm(restart.Change.Hash())
	must.Succeed(t, verifier.Extend(restart.Append(nil)))
	if _, err := verifier.Verify(undone); verdictOf(err) != unproven {
		t.Errorf("the verifier says: %v", err)
	}
}
