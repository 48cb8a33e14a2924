package audit

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const bond = "US0378331005"

// Row n is due at n seconds. These rows are not plain trades.
const (
	rowWithReceipt = 2
	rowOfRetry     = 5 // of row 3
	rowOfRefReuse  = 7 // of row 3's
	rowOverdrawn   = 8
	rowUnpaid      = 9
	rowMalformed   = 11
	rowDated       = 72
	rowNetted      = 74 // with the next
	rowLapsed      = 78
	rowCount       = 120
	tradeCount     = rowCount - 6
)

// A soundRun is a made-up record that exercises every promise, for tests to doctor.
// Validator 3, with 66% of stake, is always there. The others leave one by one:
// 70% remains from 10 s, 67% from 30 s, and no quorum from 50 s until 60 s.
// From 90 s, 30% equivocates.
type soundRun struct {
	workload workload.Workload
	record.Record
	outside []workload.Fault
	hashes  map[uint64]genesis.Hash
}

func newSoundRun(t *testing.T) *soundRun {
	s := &soundRun{hashes: map[uint64]genesis.Hash{}}
	for _, stake := range []uint64{30, 3, 1, 66} {
		s.workload.Validators = append(s.workload.Validators, workload.Validator{Stake: stake})
	}
	s.writeRows()
	s.writeFaults()
	s.writeReceipt(t)
	s.writeBlocks()
	s.writeSchedules()
	return s
}

// writeSchedules has one matched row wait for its time, two settle together, and one lapse.
func (s *soundRun) writeSchedules() {
	rows := s.workload.Transfers
	step := func(row int, name string, heightsEarlier uint64) {
		height := s.Answers[row].Height - heightsEarlier
		place := record.Place{Height: height, BlockHash: s.hashes[height], BlockTime: rows[row].At}
		s.Steps = append(s.Steps, record.Step{Row: row, Answered: rows[row].At + 100, Step: name, Place: place})
		s.Answers[row].BlockTime = rows[row].At + 1000
	}
	rows[rowDated].Kind, rows[rowDated].Due = workload.Matched, rows[rowDated].At+500
	step(rowDated, "unmatched", 2)
	step(rowDated, "awaiting date", 1)
	for _, row := range []int{rowNetted, rowNetted + 1} {
		rows[row].GiveUp, s.Answers[row].Netted = 100_000, true
		step(row, awaitingTurn, 1)
	}
	rows[rowLapsed].Quantity, rows[rowLapsed].GiveUp = 1000, rows[rowLapsed].At+500
	s.Answers[rowLapsed].Outcome, s.Answers[rowLapsed].Reason = record.Refused, "lapsed"
	step(rowLapsed, "awaiting securities", 20)
	rows[rowDated].Expected, s.Buyers = instruction.Settled, []record.Answer{s.Answers[rowDated]}
}

// awaitTurn has an immediate row wait a height for the settlement clock, which ends it so much later than its own block.
func (s *soundRun) awaitTurn(later millis) {
	ending, at := &s.Answers[21], s.workload.Transfers[21].At
	place := record.Place{Height: ending.Height - 1, BlockHash: s.hashes[ending.Height-1], BlockTime: at}
	s.Steps = append(s.Steps, record.Step{Row: ending.Row, Answered: at + 100, Step: awaitingTurn, Place: place})
	ending.BlockTime, ending.Clock = at+500, at+later
}

// makeCircle has the netted rows pass a million bonds there and back, which neither could alone.
func (s *soundRun) makeCircle() (there, back *workload.Transfer) {
	there, back = &s.workload.Transfers[rowNetted], &s.workload.Transfers[rowNetted+1]
	there.Quantity, there.Amount = 1_000_002, 1_000_004
	back.From, back.To, back.Quantity, back.Amount = buyer, seller, 1_000_000, 1_000_000
	return there, back
}

var seller, buyer = workload.Account{Member: 1, Number: 10}, workload.Account{Member: 2, Number: 20}

func (s *soundRun) writeRows() {
	s.workload.Holdings = []workload.Holding{{Account: seller, Asset: bond, Quantity: 1000}, {Account: buyer, Asset: "USD", Quantity: 1000}}
	rows := make([]workload.Transfer, rowCount)
	for row := range rows {
		rows[row] = workload.Transfer{At: millis(row) * 1000, Ref: fmt.Sprint("T-", row), Terms: workload.Terms{
			Kind: workload.DVP, From: seller, To: buyer, ISIN: bond, Quantity: 1, Currency: "USD", Amount: 2,
		}}
	}
	rows[rowOfRetry].Ref = "T-3"
	rows[rowOfRefReuse].Ref, rows[rowOfRefReuse].Quantity = "T-3", 2
	rows[rowOverdrawn].Quantity = 1000
	rows[rowUnpaid].Amount = 1000
	rows[rowMalformed].ISIN = "US0378331006"
	s.workload.Transfers = rows
	s.Statements = []record.AccountStatement{
		{Member: 1, Height: 99, Changed: []record.Position{{Account: 10, Asset: bond, Quantity: 1000 - tradeCount}, {Account: 10, Asset: "USD", Quantity: 2 * tradeCount}}},
		{Member: 2, Height: 99, Changed: []record.Position{{Account: 20, Asset: bond, Quantity: tradeCount}, {Account: 20, Asset: "USD", Quantity: 1000 - 2*tradeCount}}},
	}
}

func (s *soundRun) writeFaults() {
	s.workload.Faults = []workload.Fault{
		{At: 10_000, Action: workload.Kill, Validators: []int{0}},
		{At: 30_000, Action: workload.Kill, Validators: []int{1}},
		{At: 50_000, Action: workload.Kill, Validators: []int{2}, PowerLoss: true},
		{At: 60_000, Action: workload.RestartEmptyDisk, Validators: []int{0}},
		{At: 60_000, Action: workload.Restart, Validators: []int{1, 2}},
		{At: 90_000, Action: workload.Byzantine, Validators: []int{0}, Behaviour: workload.Equivocate},
	}
	// Doubling every stake changes no share.
	doubled := s.workload.Stakes()
	for validator := range doubled {
		doubled[validator] *= 2
	}
	s.workload.Faults = append(s.workload.Faults, workload.Fault{At: 91_000, Action: workload.SetStake, Validators: s.workload.Everyone(), Stakes: doubled})
	s.Tables = []record.Table{{Height: 45, Epoch: 1, Joint: true, Stakes: doubled}, {Height: 47, Epoch: 1, Stakes: doubled}}
	for index, fault := range s.workload.Faults {
		s.Events = append(s.Events, record.Event{At: fault.At + 20, Kind: record.Played, Fault: index})
	}
	s.Events = append(s.Events,
		record.Event{At: 61_000, Kind: record.Voting, Validators: []int{1, 2}},
		record.Event{At: 66_000, Kind: record.Voting, Validators: []int{0}},
		record.Event{At: 125_000, Kind: record.Accused, Validators: []int{0}})
}

// writeReceipt makes the first two blocks real, and proves one row of the second.
func (s *soundRun) writeReceipt(t *testing.T) {
	shortDays := func(file *genesis.File) { file.Time, file.Settlement.DayLength = 0, 3000 }
	network, row := chaintest.New(t, s.workload.Stakes(), shortDays), s.workload.Transfers[rowWithReceipt]
	in := instruction.Instruction{
		Kind: instruction.DVP, Ref: row.Ref, Expiry: 1, From: row.From.OnLedger(), To: row.To.OnLedger(),
		ISIN: row.ISIN, Quantity: row.Quantity, Currency: row.Currency, Amount: row.Amount,
		Signatures: []instruction.Signature{{Member: 1}, {Member: 2}},
	}
	leaf := instruction.AppendLeaf(nil, in.AppendBody(nil), instruction.Settled, instruction.Salt{})
	first := network.Child(network.Origin.Block, chain.Results{})
	second := network.Child(first, chain.Results{})
	finality := network.Finalize(second, network.Child(second, chain.Results{Outcomes: merkle.Leaf(leaf)})).Finality
	s.hashes[1], s.hashes[2] = first.Hash(), second.Hash()
	s.Receipts = []record.Receipt{{Row: rowWithReceipt, Receipt: receipt.Join(finality.Append(nil), receipt.AppendInclusion(nil, leaf, 0, 1, nil))}}
	s.Runs = []record.Run{{ChainID: network.ID, Rows: rowCount, Expiry: 1 << 40, Validators: []int{0, 1, 2, 3}}}
	var err error
	if s.Genesis, err = json.Marshal(network.Genesis); err != nil {
		t.Fatal(err)
	}
}

// writeBlocks attests a block every 2 s but for the stall, with the rows that
// are due. That makes the block before it final.
func (s *soundRun) writeBlocks() {
	var height uint64
	var last millis
	for now := millis(2000); now <= 122_000; now += 2000 {
		if now >= 50_000 && now <= 60_000 {
			continue
		}
		height++
		if height > 2 {
			s.hashes[height] = genesis.Hash{byte(height)}
		}
		if height == 10 {
			s.Observations = append(s.Observations, record.Observation{At: now, Validator: 3, Status: record.Attested, Height: 10, Iteration: 2, BlockHash: fork})
		}
		s.report(now+100, record.Attested, height)
		if height > 1 {
			s.report(now+150, record.Final, height-1)
			s.answerUntil(last, now+200, height-1)
		}
		last = now
	}
}

// fork is a block that is not in the final chain.
var fork = genesis.Hash{0xf0, 0x0f}

// report gives every fifth height iteration 1.
func (s *soundRun) report(at millis, status record.Status, height uint64) {
	for validator, leaves := range []millis{10_000, 30_000, 50_000, never} {
		if at < leaves || at > 60_000 && (validator > 0 || at < 90_000) {
			report := record.Observation{At: at, Validator: validator, Status: status, Height: height, BlockHash: s.hashes[height]}
			if height%5 == 0 {
				report.Iteration = 1
			}
			s.Observations = append(s.Observations, report)
		}
	}
}

func (s *soundRun) answerUntil(due, now millis, height uint64) {
	refusals := map[int]string{rowOverdrawn: "short of securities", rowUnpaid: "short of cash"}
	for place := uint32(0); len(s.Answers) < rowCount && s.workload.Transfers[len(s.Answers)].At < due; place++ {
		row := len(s.Answers)
		answer := record.Answer{Row: row, Sent: s.workload.Transfers[row].At, Answered: now, Outcome: record.Settled}
		answer.Place = record.Place{Height: height, Order: place, BlockHash: s.hashes[height]}
		switch {
		case row == rowOfRetry:
			answer.Place = s.Answers[3].Place
		case row == rowOfRefReuse:
			answer.Outcome, answer.Reason, answer.Place = record.Refused, "ref already used", s.Answers[3].Place
		case row == rowMalformed:
			answer.Outcome, answer.Place = record.Rejected, record.Place{}
		case refusals[row] != "":
			answer.Outcome, answer.Reason = record.Refused, refusals[row]
		}
		s.Answers = append(s.Answers, answer)
	}
}

func (s *soundRun) reported(validator int, status record.Status, height uint64) *record.Observation {
	return &s.Observations[slices.IndexFunc(s.Observations, func(report record.Observation) bool {
		return report.Validator == validator && report.Status == status && report.Height == height
	})]
}

// reportAgain adds a doctored copy of a report.
func (s *soundRun) reportAgain(report *record.Observation, at millis, doctors ...func(*record.Observation)) {
	again := *report
	again.At = at
	for _, doctor := range doctors {
		doctor(&again)
	}
	s.Observations = append(s.Observations, again)
}

// holdBack delays the answers that came within a span until its end.
func (s *soundRun) holdBack(from, until millis) {
	for row := range s.Answers {
		if answer := &s.Answers[row]; (span{from, until}).holds(answer.Answered) {
			answer.Answered = until
		}
	}
}

// resumeAt delays the first receipt after the stall. As real validators do, those that end it give no final height before that.
func (s *soundRun) resumeAt(at, caughtUpAt millis) {
	s.holdBack(60_000, at)
	s.drop(record.Voting, 61_000)
	s.Events = append(s.Events,
		record.Event{At: caughtUpAt, Kind: record.CaughtUp, Validators: []int{1, 2}},
		record.Event{At: at, Kind: record.Voting, Validators: []int{1, 2}})
}

func (s *soundRun) forget(row int) { s.Answers[row] = record.Answer{Row: row, Outcome: record.Unknown} }

func (s *soundRun) drop(kind record.EventKind, at millis) {
	s.Events = slices.DeleteFunc(s.Events, func(event record.Event) bool { return event.Kind == kind && event.At == at })
}

func (s *soundRun) audit(t *testing.T) *Findings {
	t.Helper()
	findings, err := Check(&s.workload, &s.Record, s.outside)
	if err != nil {
		t.Fatal(err)
	}
	return findings
}
