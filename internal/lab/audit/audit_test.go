package audit

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

func TestASoundRunExercisesAndKeepsEveryPromise(t *testing.T) {
	findings := newSoundRun(t).audit(t)
	for _, verdict := range findings.Verdicts {
		if verdict.Result != Kept {
			t.Errorf("%+v", verdict)
		}
	}
	if len(findings.Gaps) > 0 {
		t.Error(findings.Gaps)
	}
}

func TestAnEmptyRecordKeepsNothing(t *testing.T) {
	s := newSoundRun(t)
	s.Runs[0].Validators, s.workload.Faults = nil, nil
	s.Record = record.Record{Runs: s.Runs, Genesis: s.Genesis}
	findings := s.audit(t)
	if slices.ContainsFunc(findings.Verdicts, func(v Verdict) bool { return v.Result == Kept }) ||
		!slices.Contains(findings.Broken(), "answered") || len(findings.Gaps) != 2 {
		t.Errorf("%+v", findings)
	}
}

// doctorings each give exactly the promises that they break. Those that break
// none are things that may happen.
var doctorings = []struct {
	name, breaks string
	doctor       func(*soundRun)
}{
	{"a forged receipt", "receipts", func(s *soundRun) { s.Receipts[0].Receipt[100] ^= 1 }},
	{"a receipt for another ref", "receipts", func(s *soundRun) { s.workload.Transfers[rowWithReceipt].Ref = "other" }},
	{"a receipt for other terms", "receipts", func(s *soundRun) {
		s.workload.Transfers[rowWithReceipt].Amount--
		s.workload.Transfers[20].Amount++
	}},
	{"an answer that its receipt does not prove", "receipts", func(s *soundRun) { s.Answers[rowWithReceipt].Order = 9 }},
	{"no receipt kept", "receipts", func(s *soundRun) { s.Receipts = nil }},

	{"a row confirmed anew after a power cut", "never-reversed retries", func(s *soundRun) {
		s.Answers = append(s.Answers, record.Answer{Row: 47, Answered: 70_000, Outcome: record.Settled, Place: s.Answers[55].Place})
	}},
	{"two blocks at one height among receipts", "never-reversed", func(s *soundRun) { s.Answers[21].BlockHash = fork }},
	{"a confirmed block that the nodes have dropped", "never-reversed", func(s *soundRun) { s.Answers[20].BlockHash, s.Answers[21].BlockHash = fork, fork }},
	{"a node on another chain", "never-reversed one-chain", func(s *soundRun) { s.reported(3, record.Final, 4).BlockHash[1]++ }},
	{"a receipt whose parent is not the final block", "one-chain", func(s *soundRun) {
		for index := range s.Observations {
			if s.Observations[index].Height == 1 {
				s.Observations[index].BlockHash[0]++
			}
		}
		s.Answers[0].BlockHash[0]++
		s.Answers[1].BlockHash[0]++
	}},
	{"a final height that falls over a restart", "final-height", func(s *soundRun) { s.reportAgain(s.reported(2, record.Final, 20), 60_500) }},
	{"a final height that falls by one", "final-height", func(s *soundRun) { s.reportAgain(s.reported(2, record.Final, 22), 60_500) }},
	{"a final height repeated by a new stream", "", func(s *soundRun) { s.reportAgain(s.reported(2, record.Final, 23), 60_500) }},

	{"a third status", "never-blurred", func(s *soundRun) { s.reported(3, record.Attested, 4).Status = "accepted" }},
	{"attested again after final", "never-blurred", func(s *soundRun) { s.reportAgain(s.reported(3, record.Attested, 4), 11_000) }},
	{"final with no later block", "never-blurred", func(s *soundRun) { s.reported(3, record.Final, 4).At = 8_200 }},
	{"one block with two iterations", "never-blurred", func(s *soundRun) { s.reported(3, record.Attested, 4).Iteration = 3 }},
	{"iteration 0 replaced", "iteration-zero", func(s *soundRun) { s.reported(3, record.Attested, 4).BlockHash[1]++ }},
	{"two blocks of iteration 0, of which neither becomes final", "iteration-zero", func(s *soundRun) {
		last := s.Observations[len(s.Observations)-1]
		for validator := range 2 {
			s.reportAgain(&last, last.At, func(r *record.Observation) {
				r.Validator, r.Status, r.Height, r.Iteration, r.BlockHash = validator, record.Attested, 99, 0, genesis.Hash{99, byte(validator)}
			})
		}
	}},
	{"replaced by the same iteration", "lower-iteration", func(s *soundRun) { s.reported(3, record.Attested, 10).Iteration = 1 }},
	{"a node goes back to a higher iteration", "lower-iteration", func(s *soundRun) { s.reported(3, record.Attested, 10).At = 21_000 }},
	{"a node leaves iteration 0 for a while", "iteration-zero", func(s *soundRun) {
		s.reportAgain(s.reported(3, record.Attested, 4), 9_000, func(r *record.Observation) { r.BlockHash[1]++; r.Iteration = 1 })
	}},

	{"a row meets a quota with hardly any open", "outcomes", func(s *soundRun) { s.Answers[rowLapsed].Reason = tooManyOpen }},

	{"a retry is answered by history", "", func(s *soundRun) { s.Answers[rowOfRetry].Place = record.Place{Height: s.Answers[3].Height} }},
	{"a retry is answered by history, at another height", "retries", func(s *soundRun) { s.Answers[rowOfRetry].Place = record.Place{Height: 3} }},
	{"a ref is shown used by history", "", func(s *soundRun) { s.Answers[rowOfRefReuse].Place = record.Place{Height: s.Answers[3].Height} }},
	{"a row is answered only by history", "", func(s *soundRun) { s.Answers[21].Place = record.Place{Height: s.Answers[21].Height} }},
	{"a retry settles again", "retries", func(s *soundRun) {
		s.Answers[rowOfRetry].Place = record.Place{Height: 3, Order: 1, BlockHash: s.hashes[3]}
	}},
	{"a ref is used twice", "refs positions", func(s *soundRun) {
		s.Answers[rowOfRefReuse].Outcome, s.Answers[rowOfRefReuse].Reason = record.Settled, ""
		s.Answers[rowOfRefReuse].Place = record.Place{Height: 4, Order: 1, BlockHash: s.hashes[4]}
	}},
	{"a fresh ref is called used", "refs", func(s *soundRun) { s.Answers[rowUnpaid].Reason = "ref already used" }},
	{"a ref is called used on another ref's receipt", "refs", func(s *soundRun) { s.Answers[rowOfRefReuse].Place = s.Answers[4].Place }},
	{"a ref is shown used by a step", "", func(s *soundRun) { s.showFirstUse(rowLapsed, rowDated, s.Steps[0].Place); s.Steps = s.Steps[:4] }},
	{"a row has a step, and is then told that its ref is used", "refs steps", func(s *soundRun) { s.showFirstUse(rowLapsed, rowDated, s.Steps[0].Place) }},
	{"a ref is shown used by the first use's whole receipt", "", func(s *soundRun) {
		s.showFirstUse(rowOfRefReuse, rowWithReceipt, s.Answers[rowWithReceipt].Place)
		s.Receipts[0].Row = rowOfRefReuse
	}},
	{"a ref is shown used during a stall", "", func(s *soundRun) {
		s.workload.Transfers[rowOfRefReuse].At, s.Answers[rowOfRefReuse].Answered = 55_000, 55_100
	}},
	{"a valid row is rejected", "door ten-seconds", func(s *soundRun) { s.workload.Transfers[rowMalformed].ISIN = bond }},
	{"a malformed row gets in", "door", func(s *soundRun) { s.workload.Transfers[rowOverdrawn].Quantity = 1e18 }},

	{"the wrong refusal", "outcomes", func(s *soundRun) { s.Answers[rowOverdrawn].Reason = "short of cash" }},
	{"refused though covered", "outcomes", func(s *soundRun) { s.workload.Transfers[rowUnpaid].Amount = 5 }},
	{"expired too soon", "outcomes", func(s *soundRun) { s.Answers[rowUnpaid].Reason = "expired" }},
	{"expired in time", "", func(s *soundRun) { s.Answers[rowUnpaid].Reason, s.Runs[0].Expiry = "expired", 1 }},
	{"expired, though it had entered", "outcomes", func(s *soundRun) { s.Answers[rowLapsed].Reason, s.Runs[0].Expiry = "expired", 1 }},
	{"an expired copy and a retry with the same expiry disagree", "retries", func(s *soundRun) {
		s.Answers[rowOfRetry].Outcome, s.Answers[rowOfRetry].Reason, s.Runs[0].Expiry = record.Refused, "expired", 1
	}},
	{"an expired copy, and a fresh one that settles", "retries", func(s *soundRun) { s.expireACopy(2, 0) }},
	{"an expired instruction leaves its ref to other terms", "refs", func(s *soundRun) { s.expireAndReuse() }},
	{"an expired instruction has used its ref", "", func(s *soundRun) { s.showFirstUse(s.expireAndReuse().Row, rowOverdrawn, s.Answers[rowOverdrawn].Place) }},
	{"two instructions in one place", "outcomes", func(s *soundRun) { s.Answers[21].Order = 0 }},
	{"an overdraft", "outcomes no-overdraft", func(s *soundRun) {
		s.workload.Transfers[rowCount-1].Quantity = 1000
		s.Statements = nil
	}},
	{"an overflow", "outcomes", func(s *soundRun) {
		s.workload.Holdings = append(s.workload.Holdings, workload.Holding{Account: buyer, Asset: bond, Quantity: maxPosition - tradeCount + 1})
		s.Statements = nil
	}},
	{"one leg without the other", "positions", func(s *soundRun) { s.Statements[0].Changed[1].Quantity -= 2; s.Statements[1].Changed[1].Quantity += 2 }},
	{"a position that never moved", "positions conservation", func(s *soundRun) { s.Statements[0].Changed = s.Statements[0].Changed[1:] }},
	{"money from nowhere", "positions conservation", func(s *soundRun) {
		s.Statements[0].Changed = append(s.Statements[0].Changed, record.Position{Account: 99, Asset: "EUR", Quantity: 1})
	}},
	{"a statement from mid-run", "", func(s *soundRun) {
		s.Statements[0] = record.AccountStatement{Member: 1, Height: 1, Changed: []record.Position{{Account: 10, Asset: bond, Quantity: 998}, {Account: 10, Asset: "USD", Quantity: 4}}}
	}},
	{"a chain with a past", "", func(s *soundRun) {
		s.workload.Holdings[0].Quantity = 1
		s.Statements = append(s.Statements, record.AccountStatement{Member: 1, Before: true, Changed: []record.Position{{Account: 10, Asset: bond, Quantity: 1000}}})
	}},

	{"settled before it was due", "due", func(s *soundRun) { s.Answers[rowDated].BlockTime -= 501 }},
	{"lapsed too soon", "due", func(s *soundRun) { s.Answers[rowLapsed].BlockTime -= 500 }},
	{"settled after its give-up time", "due", func(s *soundRun) { s.workload.Transfers[rowNetted].GiveUp = 74_999 }},
	{"settled in a later block, but in time by the clock", "", func(s *soundRun) { s.workload.Transfers[rowNetted].GiveUp, s.Answers[rowNetted].Clock = 74_999, 74_999 }},
	{"lapsed too soon by the clock", "due", func(s *soundRun) { s.Answers[rowLapsed].Clock = 78_500 }},
	{"a clock that is ahead of its block", "due", func(s *soundRun) { s.Answers[rowNetted].Clock = 75_001 }},
	{"a clock that goes back", "due", func(s *soundRun) {
		s.Answers[rowDated].BlockTime, s.Answers[rowDated].Clock, s.Answers[rowNetted].Clock = 74_600, 74_600, 74_500
	}},
	// The block with the receipt is dated 4 s. Its last row is due 3 s after the start.
	{"sent just as its block is dated", "", func(s *soundRun) { s.Runs[0].Start = 1000 }},
	{"sent after its block's time", "backdating", func(s *soundRun) { s.Runs[0].Start = 1001 }},
	{"sent within the tolerance after that", "", func(s *soundRun) { s.Runs[0].Start, s.Runs[0].Parameters.ClockTolerance = 3000, 2000 }},
	{"sent beyond the tolerance", "backdating", func(s *soundRun) { s.Runs[0].Start, s.Runs[0].Parameters.ClockTolerance = 3001, 2000 }},
	{"a trade that waits enters as of before it was sent", "backdating", func(s *soundRun) { s.Steps[0].BlockTime-- }},
	{"the clock settles a trade as of before it was sent", "backdating", func(s *soundRun) { s.Answers[rowNetted].Clock = 73_999 }},
	{"a step after the ending", "steps", func(s *soundRun) { s.Steps[1].Height, s.Steps[1].BlockHash = 50, s.hashes[50] }},
	{"a transfer awaits its turn", "", func(s *soundRun) { s.awaitTurn(0) }},
	{"a transfer that awaited its turn counts as of a later time", "steps", func(s *soundRun) { s.awaitTurn(1) }},
	{"a transfer awaits its turn, though the clock is not behind", "steps", func(s *soundRun) {
		s.awaitTurn(0)
		turn, ending := &s.Steps[len(s.Steps)-1], &s.Answers[21]
		turn.Height, turn.BlockHash, turn.Order = ending.Height, ending.BlockHash, ending.Order-1
	}},
	{"a transfer awaits its turn before any trade is due", "steps", func(s *soundRun) {
		s.awaitTurn(0)
		for _, row := range []int{rowNetted, rowNetted + 1, rowLapsed} {
			s.workload.Transfers[row].Due = 70_000
		}
	}},
	{"a step that the terms don't allow", "steps reasons", func(s *soundRun) { s.Steps[1].Step = "awaiting cash" }},
	{"a step that names the wrong shortage", "reasons", func(s *soundRun) { s.Steps[4].Step = "awaiting cash" }},
	{"a trade that doesn't wait is short, and then ends by no clock", "steps", func(s *soundRun) {
		s.workload.Transfers[rowLapsed].Due, s.workload.Transfers[rowLapsed].GiveUp, s.Answers[rowLapsed].Reason = 78_000, 0, shortOfSecurities
	}},
	{"covered for ten heights", "", func(s *soundRun) { s.enterEarlier(rowNetted, 11) }},
	{"covered for eleven heights", "waiting", func(s *soundRun) { s.enterEarlier(rowNetted, 12) }},
	{"lapsed with its cover, and never tried", "outcomes", func(s *soundRun) {
		s.workload.Transfers[rowLapsed].Quantity, s.Steps[4].Step = 1, awaitingTurn
		s.enterEarlier(rowLapsed, 1)
	}},
	{"the buyer's side expires, and the seller's settles", "both-sides", func(s *soundRun) { s.Buyers[0].Outcome, s.Buyers[0].Reason = record.Refused, expired }},
	{"refused, though it was to wait", "outcomes waiting", func(s *soundRun) { s.Answers[rowLapsed].Reason = "short of securities" }},
	{"lapsed, though long covered", "reasons waiting", func(s *soundRun) {
		s.enterEarlier(rowLapsed, 5)
		s.workload.Transfers[rowLapsed].Quantity, s.workload.Transfers[rowLapsed].At, s.Steps[4].BlockTime = 1, 68_200, 68_200
	}},
	{"short by the clock, though covered since", "", func(s *soundRun) { s.refuseByTheClock(109_500) }},
	{"short by the clock, though covered before", "outcomes", func(s *soundRun) { s.refuseByTheClock(120_500) }},
	{"lapsed, though it was to be tried once", "outcomes due", func(s *soundRun) {
		s.workload.Transfers[rowLapsed].Due, s.Steps = 90_000, s.Steps[:4]
		s.workload.Transfers[rowLapsed].GiveUp = 90_000
	}},
	{"a circle that only netting settles", "", func(s *soundRun) { s.makeCircle() }},
	{"a circle that is not said to be netted", "outcomes no-overdraft", func(s *soundRun) {
		s.makeCircle()
		s.Answers[rowNetted].Netted, s.Answers[rowNetted+1].Netted = false, false
	}},
	{"a netted set that is not covered", "no-overdraft netting", func(s *soundRun) {
		there, _ := s.makeCircle()
		there.Quantity += 1000
		s.workload.Transfers[rowNetted+2].Terms = workload.Terms{Kind: workload.FOP, From: buyer, To: seller, ISIN: bond, Quantity: 999}
		s.Statements = nil
	}},
	{"a row that waits for a day, as it was told", "", func(s *soundRun) { s.workload.Transfers[rowLapsed].GiveUp = 86_400_000; s.forget(rowLapsed) }},
	{"a waiting row settled, but its ending was not heard", "", func(s *soundRun) { s.missEnding() }},
	{"an ending that was read back", "", func(s *soundRun) { s.Endings = []record.Answer{s.missEnding()} }},
	{"an ending that was read back leaves no doubt", "positions", func(s *soundRun) {
		s.Endings = []record.Answer{s.missEnding()}
		s.Statements[0].Changed[0].Quantity++
		s.Statements[1].Changed[0].Quantity--
	}},
	{"a row moved assets, though the chain has no ending for it", "positions waiting", func(s *soundRun) {
		s.Endings = []record.Answer{{Row: s.missEnding().Row, Outcome: record.Unknown, Place: record.Place{Height: 99}}}
	}},
	{"a row may have settled after the chain was read", "", func(s *soundRun) {
		s.Endings = []record.Answer{{Row: s.missEnding().Row, Outcome: record.Unknown, Place: record.Place{Height: 20}}}
	}},
	{"a row that was told to wait, and never entered", "ten-seconds", func(s *soundRun) {
		s.workload.Transfers[rowLapsed].GiveUp, s.Steps = 86_400_000, s.Steps[:4]
		s.forget(rowLapsed)
	}},

	{"the buyer's side lapses, and the seller's settles", "both-sides", func(s *soundRun) { s.Buyers[0].Outcome, s.Buyers[0].Reason = record.Refused, "lapsed" }},
	{"the sides settle in different blocks", "both-sides", func(s *soundRun) { s.Buyers[0].Place = s.Answers[100].Place }},
	{"the buyer's receipt is late", "ten-seconds", func(s *soundRun) { s.Buyers[0].Answered = 82_500 }},
	{"the buyer's receipt is just in time", "", func(s *soundRun) { s.Buyers[0].Answered = 82_499 }},
	{"the buyer gets no receipt", "ten-seconds", func(s *soundRun) { s.Buyers[0] = record.Answer{Row: rowDated, Outcome: record.Unknown} }},
	{"another ending than the expected", "expected", func(s *soundRun) { s.workload.Transfers[rowDated].Expected = instruction.Lapsed }},
	{"another ending for a trade that entered after its date", "", func(s *soundRun) {
		s.workload.Transfers[rowDated].Expected, s.Steps = instruction.Lapsed, s.Steps[2:]
	}},

	{"10 s with exactly 70%", "ten-seconds", func(s *soundRun) { s.Answers[15].Answered = 25_000 }},
	{"just under 10 s", "", func(s *soundRun) { s.Answers[15].Answered = 24_999 }},
	{"10 s with 67%", "", func(s *soundRun) { s.Answers[35].Answered = 47_000 }},
	{"a row of the stall is left behind", "ten-seconds", func(s *soundRun) { s.Answers[55].Answered = 80_000 }},
	{"a row of the stall comes just under 20 s after the restart", "", func(s *soundRun) { s.Answers[55].Answered = 79_999 }},
	{"slow under attack", "under-attack", func(s *soundRun) { s.Answers[100].Answered = 110_000 }},
	{"no progress with 67%", "keeps-confirming", func(s *soundRun) { s.holdBack(35_000, 49_000) }},
	{"confirmed without a quorum", "stalls-safely", func(s *soundRun) { s.Answers[55].Answered = 59_000 }},
	{"a receipt that was on its way", "", func(s *soundRun) { s.Answers[47].Answered = 52_000 }},
	{"empty blocks without a quorum", "stalls-safely", func(s *soundRun) { s.reportAgain(s.reported(3, record.Attested, 27), 59_000) }},
	{"a kill that was played late", "", func(s *soundRun) { s.Answers[55].Answered, s.Events[2].At = 59_000, 56_000 }},
	{"confirmed across a partition", "stalls-safely", func(s *soundRun) { s.split(false, []int{0, 1, 2}, []int{3}) }},
	{"confirmed across a one-way partition", "stalls-safely", func(s *soundRun) { s.split(true, []int{3}, []int{0, 1, 2}) }},
	{"confirmed through a validator on no side", "", func(s *soundRun) { s.split(false, []int{0, 1}, []int{3}) }},
	{"confirmed while too many are paused", "stalls-safely", func(s *soundRun) {
		s.outside = []workload.Fault{{At: 70_000, Action: workload.Pause, Validators: []int{3}}, {At: 80_000, Action: workload.Resume, Validators: []int{3}}}
	}},
	{"victims chosen by role count, not those named", "", func(s *soundRun) {
		s.workload.Faults[0].RolesFirst, s.workload.Faults[0].Validators, s.Events[0].Validators = true, []int{3}, []int{0}
	}},
	{"slow to resume", "resumes", func(s *soundRun) { s.holdBack(60_000, 66_001) }},
	{"slow to resume, and no final height is given until then", "resumes", func(s *soundRun) { s.resumeAt(66_001, 61_000) }},
	{"slow to resume, for want of ledger nodes that have caught up", "", func(s *soundRun) { s.resumeAt(66_001, 61_001) }},
	{"an unanswered row, which settled", "ten-seconds answered", func(s *soundRun) { s.forget(35) }},
	{"an unanswered row excuses only its own amount", "positions ten-seconds answered", func(s *soundRun) {
		s.forget(35)
		s.Statements[0].Changed[0].Quantity--
		s.Statements[1].Changed[0].Quantity++
	}},
	{"unanswered for want of a quorum", "", func(s *soundRun) {
		s.outside = []workload.Fault{{At: 125_000, Action: workload.Kill, Validators: []int{3}}}
		s.forget(119)
	}},
	{"a desk that lost power is no excuse", "ten-seconds", func(s *soundRun) {
		s.Runs = append(s.Runs, s.Runs[0])
		s.Answers[15].Sent, s.Answers[15].Answered = 70_000, 71_000
	}},

	{"an empty disk reports before catching up", "catches-up-first", func(s *soundRun) { s.reportAgain(s.reported(0, record.Final, 3), 60_500) }},
	{"a validator never votes again", "votes-again", func(s *soundRun) {
		s.drop(record.Voting, 66_000)
		s.drop(record.Accused, 125_000)
		s.workload.Faults[5] = workload.Fault{At: 90_000, Action: workload.Heal}
	}},
	{"a relay votes, and never catches up", "catches-up", func(s *soundRun) {
		s.drop(record.Voting, 66_000)
		s.drop(record.Accused, 125_000)
		s.workload.Faults[5] = workload.Fault{At: 90_000, Action: workload.Heal}
		s.Events = append(s.Events, record.Event{At: 66_000, Kind: record.Voted, Validators: []int{0}, Started: 60_000})
	}},
	{"a network that never comes back can't excuse itself", "under-attack answered votes-again", func(s *soundRun) {
		s.drop(record.Voting, 61_000)
		s.drop(record.Voting, 66_000)
		s.forget(100)
	}},
	{"evidence against one that restarted", "evidence", func(s *soundRun) {
		s.Events = append(s.Events, record.Event{Kind: record.Accused, Validators: []int{2}})
	}},
	{"evidence against one that only censored", "evidence", func(s *soundRun) { s.workload.Faults[5].Behaviour = workload.Censor }},
	{"a table that nobody asked for", "tables", func(s *soundRun) { s.workload.Faults[6].Stakes = []uint64{1, 1, 1, 1} }},
	{"a conviction of one that equivocated", "", func(s *soundRun) { convict(s, 0) }},
	{"a conviction of an honest validator", "tables", func(s *soundRun) { convict(s, 3) }},
	{"a table from before the run", "", func(s *soundRun) {
		s.Statements, s.workload.Faults[6].At = []record.AccountStatement{{Member: 1, Before: true, Height: 99}}, 110_000
	}},
	{"a change that never happens", "changes", func(s *soundRun) { s.workload.Faults[6].At, s.Tables = 61_000, nil }},
	{"a change that never moves, with new keys in its way", "changes", func(s *soundRun) {
		s.workload.Faults[6].At, s.Tables = 61_000, nil
		s.workload.Faults = append(s.workload.Faults, workload.Fault{At: 92_000, Action: workload.RotateKeys, Validators: []int{3}})
	}},
	{"a table before it was asked for", "tables", func(s *soundRun) { s.workload.Faults[6].At = 110_000 }},
	{"a change without a joint vote", "tables", func(s *soundRun) { s.Tables = s.Tables[1:] }},
	{"confirmed without a quorum of the new table", "stalls-safely", func(s *soundRun) {
		s.Tables, s.Tables[0].Stakes[1] = s.Tables[:1], 1000
		s.outside = []workload.Fault{{At: 91_000, Action: workload.Pause, Validators: []int{1}}}
	}},
	{"a crash", "no-crash", func(s *soundRun) {
		s.Events = append(s.Events, record.Event{At: 5, Kind: record.Crashed, Validators: []int{1}})
	}},
}

// enterEarlier puts a row's only step so many heights before its ending.
func (s *soundRun) enterEarlier(row int, heights uint64) {
	step := &s.Steps[slices.IndexFunc(s.Steps, func(step record.Step) bool { return step.Row == row })]
	step.Height = s.Answers[row].Height - heights
	step.BlockHash = s.hashes[step.Height]
}

// expireACopy answers the retry as expired, at a place, and has a second run sign with another expiry.
func (s *soundRun) expireACopy(height uint64, order uint32) {
	answer := &s.Answers[rowOfRetry]
	answer.Outcome, answer.Reason, answer.Place = record.Refused, "expired", record.Place{Height: height, Order: order, BlockHash: s.hashes[height]}
	s.Runs = append(s.Runs, s.Runs[0])
	s.Runs[0].Expiry = 1
}

// expireAndReuse has one row expire, and returns the answer to a later one with its ref.
func (s *soundRun) expireAndReuse() *record.Answer {
	s.Answers[rowOverdrawn].Reason, s.Runs[0].Expiry = "expired", 1
	s.workload.Transfers[rowUnpaid].Ref = s.workload.Transfers[rowOverdrawn].Ref
	return &s.Answers[rowUnpaid]
}

// showFirstUse gives a row the ref of another, and answers it with a receipt at a place.
func (s *soundRun) showFirstUse(row, first int, place record.Place) {
	s.workload.Transfers[row].Ref = s.workload.Transfers[first].Ref
	s.Answers[row].Reason, s.Answers[row].Place = "ref already used", place
}

// refuseByTheClock has the buyer pass on a bond, of which it gets one a second, and be refused while the clock is behind.
func (s *soundRun) refuseByTheClock(clock millis) {
	s.workload.Transfers[rowOverdrawn].At = 109_000
	s.workload.Transfers[rowOverdrawn].Terms = workload.Terms{Kind: workload.FOP, From: buyer, To: seller, ISIN: bond, Quantity: 1, Due: 109_000}
	answer := &s.Answers[rowOverdrawn]
	answer.Answered, answer.Place = s.Answers[112].Answered, s.Answers[112].Place
	answer.Order, answer.BlockTime, answer.Clock = 9, 121_000, clock
}

// missEnding has a row that settled wait for a day, and takes its answer out of the record.
func (s *soundRun) missEnding() record.Answer {
	defer s.forget(rowNetted)
	s.workload.Transfers[rowNetted].GiveUp = 86_400_000
	return s.Answers[rowNetted]
}

// split cuts the network from 70 s to 80 s, which the story takes no notice of.
func (s *soundRun) split(oneWay bool, sides ...[]int) {
	s.outside = []workload.Fault{{At: 70_000, Action: workload.Partition, Sides: sides, OneWay: oneWay}, {At: 80_000, Action: workload.Heal}}
}

// convict has the sound run's change of the table also take a validator's stake away.
func convict(s *soundRun, validator int) {
	for index := range s.Tables {
		s.Tables[index].Stakes = slices.Clone(s.Tables[index].Stakes)
		s.Tables[index].Stakes[validator] = 0
	}
}

func TestDoctoredRecordsBreakExactlyTheirPromises(t *testing.T) {
	testkit.Slow(t)
	canFail := map[string]bool{}
	for _, doctoring := range doctorings {
		t.Run(doctoring.name, func(t *testing.T) {
			s := newSoundRun(t)
			doctoring.doctor(s)
			findings := s.audit(t)
			if got := strings.Join(findings.Broken(), " "); got != doctoring.breaks {
				t.Errorf("broke %q, want %q", got, doctoring.breaks)
			}
			for _, verdict := range findings.Verdicts {
				if broken := verdict.Result == Broken; broken != (len(verdict.Counterexamples) > 0) {
					t.Errorf("%+v", verdict)
				} else if broken {
					t.Log(verdict.Name, verdict.Counterexamples[0])
				}
			}
		})
		for name := range strings.FieldsSeq(doctoring.breaks) {
			canFail[name] = true
		}
	}
	for _, promise := range promises {
		if !canFail[promise.name] {
			t.Errorf("no doctored record breaks %s", promise.name)
		}
	}
}

func TestARecordOfSomethingElseIsRefused(t *testing.T) {
	for name, doctor := range map[string]func(*soundRun){
		"fewer rows":   func(s *soundRun) { s.workload.Transfers = s.workload.Transfers[1:] },
		"other stakes": func(s *soundRun) { s.workload.Validators[0].Stake++ },
		"other stakes, and no faults": func(s *soundRun) {
			s.workload.Validators[0].Stake++
			s.workload.Faults, s.Events = nil, nil
		},
		"another chain":      func(s *soundRun) { s.Runs[0].ChainID = fork },
		"no genesis file":    func(s *soundRun) { s.Genesis = nil },
		"no such row":        func(s *soundRun) { s.Answers[0].Row = rowCount },
		"no such validator":  func(s *soundRun) { s.Observations[0].Validator = -1 },
		"no such fault":      func(s *soundRun) { s.Events[0].Fault = 7 },
		"no such voter":      func(s *soundRun) { s.Events[6].Validators = []int{4} },
		"no row for receipt": func(s *soundRun) { s.Receipts[0].Row = -1 },
	} {
		s := newSoundRun(t)
		doctor(s)
		if _, err := Check(&s.workload, &s.Record, nil); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestEveryCheckIsDocumented(t *testing.T) {
	document, err := os.ReadFile("../../../docs/specification/promises.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, promise := range promises {
		if !strings.Contains(string(document), "`"+promise.name+"`") {
			t.Errorf("docs/specification/promises.md does not name %s", promise.name)
		}
	}
}

func TestANetworkThatWasAlreadyRunningMayHaveOtherStakes(t *testing.T) {
	s := newSoundRun(t)
	s.workload.Validators[0].Stake++
	s.workload.Faults, s.Events, s.Runs[0].Validators = nil, nil, nil
	if _, err := Check(&s.workload, &s.Record, nil); err != nil {
		t.Error(err)
	}
}
