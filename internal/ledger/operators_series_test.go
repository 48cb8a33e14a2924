package ledger

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var seriesCount = flag.Uint64("series", 60, "how many series of operators' steps to play")

// A series is a council whose members 0 to 3 take random steps. A key that is restored or revoked is gone for good.
type series struct {
	*council
	random    *rand.Rand
	gone      map[genesis.Key]bool
	restored  map[genesis.Key]bool
	suspended map[uint64]bool
	// mislaid keys approve no amendment. They still sign instructions, in place of their members' users.
	mislaid map[genesis.Key]bool
	// drafts have never been accepted. voided has the serials of those that an approver has voided.
	drafts []instruction.Instruction
	voided map[uint64]bool
}

func newSeries(t *testing.T, seed uint64) *series { return newSeriesIn(t, genesis.NewestVersion, seed) }

func newSeriesIn(t *testing.T, version genesis.Version, seed uint64) *series {
	return &series{council: newCouncilIn(t, 1, version), random: rand.New(rand.NewPCG(seed, 0)), mislaid: map[genesis.Key]bool{},
		gone: map[genesis.Key]bool{}, restored: map[genesis.Key]bool{}, suspended: map[uint64]bool{}, voided: map[uint64]bool{}}
}

func (s *series) keyOf(member uint64) genesis.Key {
	return genesis.Key(ledgertest.Key(member, s.versions[member]))
}

// deciders returns the operators that can sign an instruction, and amenders those of them that can approve an amendment.
func (s *series) deciders(e *epoch.Epoch) []uint64 {
	return slices.DeleteFunc(e.OperatorMembers(), func(member uint64) bool { return s.suspended[member] || s.gone[s.keyOf(member)] })
}

func (s *series) amenders(e *epoch.Epoch) []uint64 {
	return slices.DeleteFunc(s.deciders(e), func(member uint64) bool {
		operator, _ := e.Operator(member)
		return operator.Key != s.keyOf(member) || s.mislaid[operator.Key]
	})
}

func (s *series) settles(in instruction.Instruction) bool {
	var others []uint64
	if in.Kind.ByOperators() {
		signers := s.deciders(s.Membership().Succession().Epoch)
		if len(signers) == 0 {
			s.Fatal("no operator can sign")
		}
		slices.Sort(signers)
		in.By, others = signers[0], signers[1:]
	}
	s.serial++
	in.Ref, in.Expiry = fmt.Sprint(s.serial), math.MaxInt64
	outcomes := s.run(Block{Bodies: [][]byte{ledgertest.Body(in, s.versions, others...)}})
	s.Log(in.Kind, "by", in.By, others, "of", in.Subject, outcomes)
	return len(outcomes) > 0 && outcomes[len(outcomes)-1] == instruction.Settled
}

func (s *series) announce(member uint64, key instruction.Key) (restoration instruction.Instruction) {
	in := instruction.Instruction{Kind: instruction.AnnounceKey, Subject: member, Key: key, Governance: instruction.Governance{Version: s.versions[member] + 1}}
	s.settles(in)
	s.now += 3000
	in.Kind = instruction.RestoreKey
	return in
}

// restore does no more than the ledger demands. All the notices go up first.
func (s *series) restore(members ...uint64) {
	var restorations []instruction.Instruction
	for _, member := range members {
		restorations = append(restorations, s.announce(member, ledgertest.Key(member, s.versions[member]+1)))
	}
	for _, in := range restorations {
		if !s.settles(in) {
			if s.putInTable(in.Subject, genesis.Key(in.Key)); !s.settles(in) {
				s.Fatalf("member %d's key can't be restored", in.Subject)
			}
			if !s.Membership().Succession().Started { // From version 4 the list starts only now.
				s.moveOn()
			}
		}
		s.versions[in.Subject]++
		s.restored[s.keyOf(in.Subject)] = true
	}
}

func (s *series) loseAndRestore(member uint64) {
	s.gone[s.keyOf(member)] = true
	s.restore(member)
}

// loseAny takes keys that the table may not be able to spare. Their members must get their assets back all the same.
func (s *series) loseAny() {
	var members []uint64
	for _, member := range s.random.Perm(4)[:1+s.random.IntN(4)] {
		members = append(members, uint64(member))
		s.mislaid[s.keyOf(uint64(member))] = true
	}
	s.restore(members...)
}

// putInTable gives one operator another key, and changes nothing else, as restore-key does.
func (s *series) putInTable(member uint64, key genesis.Key) {
	s.finish()
	s.wait(epoch.ApprovalLife)
	if s.proposeKey(member, key) {
		s.moveOn()
	}
}

func (s *series) proposeKey(member uint64, key genesis.Key) bool {
	table := s.Membership().Succession().Epoch
	at := slices.Index(table.OperatorMembers(), member)
	if at < 0 {
		return false
	}
	list, drafts := &epoch.SetOperators{Operators: slices.Clone(table.Operators), Threshold: table.Threshold}, len(s.drafts)
	list.Operators[at].Key = key
	s.draft(list)
	return len(s.drafts) > drafts && s.handIn(drafts)
}

// canLose is the one assumption: no key is lost that the operators in office can't do without. One whose key was restored
// counts as having its key.
func (s *series) canLose(member uint64) bool {
	now := s.Membership().Succession()
	return !slices.ContainsFunc([]*epoch.Epoch{now.Epoch, now.Base()}, func(e *epoch.Epoch) bool {
		return len(slices.DeleteFunc(s.deciders(e), func(other uint64) bool {
			return other == member || !s.restored[s.keyOf(other)] && !slices.Contains(s.amenders(e), other)
		})) < int(e.Threshold)
	})
}

func (s *series) draft(terms epoch.Terms) {
	judge := s.Membership().Succession().Base().JudgeOf(&epoch.Amendment{Terms: terms}, s.Membership().Governance().Waiting)
	if approvers := s.amenders(judge); len(approvers) > 0 {
		s.drafts = append(s.drafts, s.approved(terms, approvers...))
	}
}

func (s *series) handIn(index int) (isAccepted bool) {
	in := s.drafts[index]
	in.By = 77
	serial := must.Get(epoch.DecodeAmendment([]byte(in.Amendment))).Serial
	if !s.settles(in) {
		return false
	}
	if s.voided[serial] || s.now > int64(serial)+epoch.ApprovalLife.Milliseconds() {
		s.Fatalf("the draft %d is accepted at %d; voided: %v", serial, s.now, s.voided[serial])
	}
	s.drafts = slices.Delete(s.drafts, index, index+1)
	return true
}

// rekey puts an operator's present key in the table, if it still has the one that is there.
func (s *series) rekey(member uint64) bool {
	operator, sits := s.Membership().Succession().Base().Operator(member)
	return sits && !s.gone[operator.Key] && s.settles(s.operatorKey(member, s.versions[member], s.serial+1))
}

func (s *series) moveOn() {
	if now := s.Membership().Succession(); now.Started {
		s.run(Block{Retires: true})
	} else if now.Change != nil {
		s.run(Block{Starts: now.Change.Number})
	}
}

func (s *series) step() {
	member := s.random.Uint64N(4)
	switch choice := s.random.IntN(20); {
	case choice < 4:
		members := []uint64{0, 1, 2, 3}
		s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		size := 1 + s.random.Uint32N(4)
		if s.draft(s.operators(1+s.random.Uint32N(size), members[:size]...)); choice > 0 && len(s.drafts) > 0 {
			s.handIn(len(s.drafts) - 1)
		}
	case choice < 6 && len(s.drafts) > 0:
		s.handIn(s.random.IntN(len(s.drafts)))
	case choice < 7 && len(s.drafts) > 0:
		draft := s.drafts[len(s.drafts)-1]
		if serial := must.Get(epoch.DecodeAmendment([]byte(draft.Amendment))).Serial; !s.voided[serial] {
			s.voided[serial] = slices.Contains(s.void(draft.By, serial), instruction.Cancelled)
		}
	case choice < 8:
		s.wait(13 * time.Hour)
	case choice < 9:
		s.settles(retraction(s.Membership().Governance().Last.Table))
	case choice < 11:
		if s.settles(instruction.Instruction{Kind: []instruction.Kind{instruction.Suspend, instruction.Reinstate}[choice-9], Subject: member}) {
			s.suspended[member] = choice == 9
		}
	case choice < 13:
		kind := []instruction.Kind{instruction.ReplaceKey, instruction.RevokeKey}[choice-11]
		if s.settles(instruction.Instruction{Kind: kind, By: member, Key: ledgertest.Key(member, s.versions[member]+1)}) {
			s.versions[member]++
		}
	case choice < 14:
		s.rekey(member)
	case choice < 15:
		name := fmt.Sprint("root", s.serial)
		s.settles(instruction.Instruction{Kind: instruction.AddUser, By: member, Key: ledgertest.Key(1000+s.serial, 0), Rights: &instruction.Rights{Name: name, Role: instruction.Root}})
		if s.settles(instruction.Instruction{Kind: instruction.RevokeUser, By: member, Governance: instruction.Governance{Version: s.versions[member]}}) {
			s.gone[s.keyOf(member)] = true
		}
	case choice < 17 && s.canLose(member):
		s.loseAndRestore(member)
	default:
		s.moveOn()
	}
}

// finish lets all that waits take effect.
func (s *series) finish() {
	for s.Membership().Succession().Change != nil {
		s.moveOn()
	}
}

// tidyUp does what the operators would before they amend.
func (s *series) tidyUp() {
	s.finish()
	s.wait(epoch.ApprovalLife)
	for member := range uint64(4) {
		s.suspended[member] = s.suspended[member] && !s.settles(instruction.Instruction{Kind: instruction.Reinstate, Subject: member})
		s.rekey(member)
	}
	s.finish()
}

func (s *series) canAmend() bool {
	s.tidyUp()
	s.drafts = nil
	s.draft(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 11}}})
	return len(s.drafts) > 0 && s.handIn(0)
}

func TestOperatorsCanAlwaysAmendAndNoEndedDraftTakesEffect(t *testing.T) {
	for run := range 2 * *seriesCount {
		seed, version := run/2, genesis.Version3+genesis.Version(run%2)
		t.Run(fmt.Sprint(seed, " in version ", version), func(t *testing.T) {
			t.Parallel()
			s := newSeriesIn(t, version, seed)
			for range 25 {
				s.step()
			}
			if !s.canAmend() {
				e := s.Membership().Succession().Epoch
				t.Errorf("%d of %v must approve, but %v can sign and %v can approve", e.Threshold, e.OperatorMembers(), s.deciders(e), s.amenders(e))
			}
		})
	}
}

func TestAnyKeysThatAreLostAfterAnySeriesAreRestored(t *testing.T) {
	for run := range 2 * *seriesCount {
		seed, version := run/2, genesis.Version3+genesis.Version(run%2)
		t.Run(fmt.Sprint(seed, " in version ", version), func(t *testing.T) {
			t.Parallel()
			s := newSeriesIn(t, version, seed)
			for range seed % 25 {
				s.step()
			}
			s.loseAny()
		})
	}
}

func TestAnObjectionRetractsAWaitingListWithTheAnnouncedKey(t *testing.T) {
	s := newSeries(t, 0)
	restoration := s.announce(3, ledgertest.Key(99, 0))
	if !s.proposeKey(3, genesis.Key(restoration.Key)) || !s.settles(instruction.Instruction{Kind: instruction.Object, By: 3}) {
		t.Fatal("the list or the objection is refused")
	}
	if s.finish(); !slices.Contains(s.amenders(s.Membership().Succession().Epoch), 3) {
		t.Error("the operator has objected, and has lost its seat")
	}
}

func TestOnlyARestorationThatLacksNothingElseAwaitsTheTable(t *testing.T) {
	for name, spoil := range map[string]func(*series, *instruction.Instruction){
		"":                nil,
		"expired":         func(_ *series, in *instruction.Instruction) { in.Expiry = 1 },
		"another key":     func(_ *series, in *instruction.Instruction) { in.Key = ledgertest.Key(99, 0) },
		"another version": func(_ *series, in *instruction.Instruction) { in.Version++ },
		"no member":       func(_ *series, in *instruction.Instruction) { in.Subject = 9999 },
		"an earlier key": func(s *series, in *instruction.Instruction) {
			s.loseAndRestore(3)
			again := s.announce(3, ledgertest.Key(3, 0))
			in.Key, in.Version = again.Key, again.Version
		},
	} {
		s := newSeries(t, 0)
		in := s.announce(3, ledgertest.Key(3, 1))
		if in.Ref, in.Expiry = "R", math.MaxInt64; spoil != nil {
			spoil(s, &in)
		}
		s.run(Block{})
		body := ledgertest.Body(in, s.versions, 1)
		rejection := s.Membership().CheckParties(new(must.Get(instruction.DecodeBody(body))))
		outcomes := s.run(Block{Bodies: [][]byte{body}})
		if awaits := spoil == nil; (rejection == instruction.ErrAwaitsTable) != awaits || (len(outcomes) == 0) != awaits {
			t.Errorf("%q: a relay says %v, and the ledger %v", name, rejection, outcomes)
		}
	}
}

func TestARestoredKeyCountsAsLostUntilItIsInTheTable(t *testing.T) {
	s := newSeries(t, 0)
	s.expect(instruction.Settled, s.approved(s.operators(3, 0, 1, 3), 0, 1))
	s.loseAndRestore(3)
	s.expect(instruction.Settled, instruction.Instruction{Kind: instruction.AddUser, By: 1, Key: keyOfUser("rob"), Rights: &instruction.Rights{Name: "rob", Role: instruction.Root}})
	s.expect(instruction.NotPermitted, instruction.Instruction{Kind: instruction.RevokeUser, By: 1})
	if !s.canAmend() {
		t.Error("a list that needs the lost key has come into force")
	}
}

func TestRestorationsAloneKeepTheOperatorsAbleToAmend(t *testing.T) {
	s := newSeries(t, 0)
	s.loseAndRestore(3)
	if s.loseAndRestore(1); !s.canAmend() {
		t.Error("all three hold their present keys, and can't amend")
	}
}

func TestAnObjectionToAKeyThatIsInTheTableLocksNobodyOut(t *testing.T) {
	s := newSeriesIn(t, genesis.Version3, 0)
	restoration := s.announce(3, ledgertest.Key(99, 0))
	needsIt := s.operators(3, 0, 1, 3)
	needsIt.Operators[2].Key = genesis.Key(restoration.Key)
	s.expect(instruction.AmendmentRefused, s.approved(needsIt, 0, 1))
	s.putInTable(3, genesis.Key(restoration.Key))
	s.gone[genesis.Key(restoration.Key)] = true
	if !s.settles(instruction.Instruction{Kind: instruction.Object, By: 3}) || s.settles(restoration) || !s.canAmend() {
		t.Error("the objection has failed, or nobody can amend")
	}
}

func TestAMemberGetsItsKeyBackThoughTheTableHasLostTooMany(t *testing.T) {
	s := newSeries(t, 0)
	restoration := s.announce(3, ledgertest.Key(3, 1))
	if s.settles(restoration) {
		t.Fatal("it is restored before the table has it")
	}
	if s.announce(1, ledgertest.Key(1, 1)); !s.settles(restoration) {
		t.Error("it waits for a list that nobody can approve")
	}
}
