package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// keptReceipt is one of the receipts that the record holds whole. If it did not verify, Receipt is nil and err says
// why.
type keptReceipt struct {
	*receipt.Receipt
	row int
	err error
}

func (r *run) verifyReceipts() ([]keptReceipt, error) {
	verifier, err := receipt.NewVerifier(r.genesis)
	if err == nil && r.record.Handovers != nil {
		err = verifier.ReadHandovers(r.record.Handovers)
	}
	if err != nil {
		return nil, fmt.Errorf("the record's tables: %w", err)
	}
	receipts := make([]keptReceipt, len(r.record.Receipts))
	for index, kept := range r.record.Receipts {
		verified, err := verifier.Verify(kept.Receipt)
		receipts[index] = keptReceipt{verified, kept.Row, err}
	}
	return receipts, nil
}

// readGenesis trusts the record's genesis file only if it is the workload's network. Its stakes may differ from the
// workload's only on a network that was already running, and only if there are no faults, since the audit weighs faults
// by the workload's stakes.
func (r *run) readGenesis() (*genesis.File, error) {
	if r.record.Genesis == nil {
		return nil, errors.New("is missing: gather the records of the machines that ran desks too")
	}
	file, err := genesis.Parse(r.record.Genesis)
	if err != nil {
		return nil, err
	}
	sameStake := func(a genesis.Validator, b workload.Validator) bool { return a.Stake == b.Stake }
	founded := slices.ContainsFunc(r.record.Runs, func(machine record.Run) bool { return len(machine.Validators) > 0 })
	if file.ChainID() != r.record.Runs[0].ChainID || (founded || len(r.faults) > 0) && !slices.EqualFunc(file.Validators, r.workload.Validators, sameStake) {
		return nil, errors.New("is not that of this run and this workload's stake")
	}
	return file, file.VerifyProofs()
}

func (r *run) checkReceipts(t *Tally) {
	for _, kept := range r.receipts {
		if err := r.faultOf(kept); t.fails(err != nil) {
			t.example("the receipt of row %d: %v", kept.row, err)
		}
	}
	if len(r.receipts) == 0 && len(r.executed) > 0 && t.fails(true) {
		t.example("%d instructions were confirmed, but the record holds no receipt", len(r.executed))
	}
}

func (r *run) faultOf(kept keptReceipt) error {
	if kept.err != nil {
		return kept.err
	}
	in, row := &kept.Instruction, &r.workload.Transfers[kept.row]
	if in.Sender() != row.From.Member || in.Ref != row.Ref {
		return fmt.Errorf("is for the ref %q of member %d, not %q of member %d", in.Ref, in.Sender(), row.Ref, row.From.Member)
	}
	proven := r.provenBy(kept, row)
	for _, answer := range r.answers[kept.row] {
		if !agree(answer, proven) {
			return fmt.Errorf("proves that %s, but the desk noted that %s", describeAnswer(proven), describeAnswer(answer))
		}
	}
	return nil
}

// provenBy returns the answer that a receipt of a row's ref gives to that row.
func (r *run) provenBy(kept keptReceipt, row *workload.Transfer) *record.Answer {
	proven := &record.Answer{
		Row: kept.row, Outcome: record.Refused, Reason: kept.Outcome.String(),
		Place: record.Place{Height: kept.Height, Order: kept.Order, BlockHash: kept.BlockHash},
	}
	if !r.hasTermsOf(&kept.Instruction, row) {
		proven.Reason = refUsed
		return proven
	}
	if row.MayStayOpen() || kept.Progress.Clock != 0 {
		proven.BlockTime, proven.Clock, proven.Netted = r.onWorkloadsClock(int64(kept.Time)), r.onWorkloadsClock(kept.Progress.Clock), kept.Progress.Netted
	}
	if kept.Outcome == instruction.Settled {
		proven.Outcome, proven.Reason = record.Settled, ""
	}
	return proven
}

func (r *run) hasTermsOf(in *instruction.Instruction, row *workload.Transfer) bool {
	from, fromNamed := workload.AccountOf(in.From)
	to, toNamed := workload.AccountOf(in.To)
	terms := workload.Terms{
		Kind: workload.Kind(in.Kind.String()), From: from, To: to,
		ISIN: in.ISIN, Quantity: in.Quantity, Currency: in.Currency, Amount: in.Amount,
		Due: r.onWorkloadsClock(in.Schedule.Due), GiveUp: r.onWorkloadsClock(in.Schedule.GiveUp), Priority: in.Schedule.Priority,
	}
	if in.Kind == instruction.Deliver {
		terms.Kind = workload.Matched
	}
	if repo := in.Schedule.Repo; repo.Amount != 0 && terms.Due == 0 {
		terms.Due, terms.ClosingAmount = r.onWorkloadsClock(repo.Due), repo.Amount
	}
	if !row.Waits() && !in.Schedule.Wait {
		terms.GiveUp = row.GiveUp
	}
	return fromNamed && toNamed && terms == row.Terms
}

// agree reports whether two answers to one order are the same. A ref's first use may have several receipts, and any
// of them shows that the ref is used.
func agree(a, b *record.Answer) bool {
	samePlace := a.Place == b.Place || a.Height == b.Height && a.IsExact() != b.IsExact()
	return a.Outcome == b.Outcome && (samePlace || a.Reason == refUsed) && (a.Reason == b.Reason || a.Outcome == record.Rejected)
}

// parent reads the height and the hash of the proven block's parent, which the proof makes final too. A receipt by
// history proves a later block than its outcome's.
// The offsets are those of docs/specification/receipts.md, in a receipt known to be well formed.
func (kept keptReceipt) parent() (uint64, genesis.Hash) {
	const heightAndIteration = 8 + 4
	rest := kept.Compact()[len("tidewater receipt 1\x00"):]
	for range 2 { // the proof's length, and its count of headers
		_, width := binary.Uvarint(rest)
		rest = rest[width:]
	}
	return binary.BigEndian.Uint64(rest) - 1, genesis.Hash(rest[heightAndIteration:])
}

func (r *run) checkNeverReversed(t *Tally) {
	firstAt := map[uint64]*record.Answer{}
	for _, answers := range r.answers {
		for _, answer := range answers {
			if !answer.Proven() {
				continue
			}
			if firstAt[answer.Height] == nil && answer.IsExact() {
				firstAt[answer.Height] = answer
			}
			if against := r.contradiction(answer, firstAt[answer.Height]); t.fails(against != "") {
				t.example("%s, but %s", describeAnswer(answer), against)
			}
		}
	}
	// A fork that any one node reports is a reversal, even if most never saw it.
	for index := range r.record.Observations {
		report := &r.record.Observations[index]
		if answer := firstAt[report.Height]; answer != nil && report.Status == record.Final && t.fails(report.BlockHash != answer.BlockHash) {
			t.example("%s, but %s", describeAnswer(answer), describeReport(report))
		}
	}
}

// contradiction describes another answer that can't be true if this one is.
func (r *run) contradiction(answer, sameHeight *record.Answer) string {
	if first := r.answers[answer.Row][0]; !agree(first, answer) {
		return "earlier " + describeAnswer(first)
	}
	if answer.IsExact() && sameHeight.BlockHash != answer.BlockHash {
		return describeAnswer(sameHeight)
	}
	return ""
}
