// Package restart works out a restart from what the survivors of a disaster know.
//
// Each survivor halts, and writes a Report. A Survey checks the reports and desks' receipts against each other, and finds the
// best block that can be gone on from. Survey.Draft makes the restart, which operators then sign in a File. Nothing here
// is trusted: package epoch checks the result, and says what it rests on.
package restart

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Report is what a validator knows when it halts. It has no instructions, only their hashes.
type Report struct {
	// Key is a vote key of the validator.
	Key       bls.PublicKey
	Handovers []*epoch.Handover
	// Halt and its Signature are there if its signing record is sound. If not, Nonce is that of its new record.
	Halt      *epoch.Halt
	Signature bls.Signature
	Nonce     chain.Nonce
	// Tip is the best certificate in its record, or nil. Proofs are of its newest final blocks.
	Tip    *chain.Certificate
	Proofs []*chain.Finality
	// Fork is the proof for which it has raised the alarm, or nil.
	Fork *chain.Fork
	// Ledger has the headers of its ledger's last final blocks, lowest first, and is empty if it has no ledger.
	Ledger []chain.Header
	// MayHaveOlder is set if Ledger has all the headers that were asked for, so that there may be more.
	MayHaveOlder bool
	// Blocks and Batches are those that it holds beyond its ledger.
	Blocks  []*chain.Block
	Batches []chain.Hash
	// Change is the one that its ledger has proposed or started, or nil.
	Change *epoch.Change
	// Barred are the operators whose word its ledger no longer takes.
	Barred epoch.BarredOperators
}

// AddLedger adds what a ledger holds. final is zero if there is none.
func (r *Report) AddLedger(final chain.FinalBlock, headers []chain.Header, blocks []*chain.Block, batches []chain.Hash, change *epoch.Change) {
	if final.Finality != nil {
		r.Proofs = append(r.Proofs, final.Finality)
	}
	r.Ledger, r.Blocks, r.Batches, r.Change = headers, append(r.Blocks, blocks...), batches, change
}

// OpenLedger calls open with the history of the report's handovers. A node that has halted for a fork may have the other chain's
// too, under which its own blocks are out of term. It then tries without the last, and so on. origin must know only the genesis.
func (r *Report) OpenLedger(origin *epoch.History, open func(*epoch.History) error) error {
	for count := len(r.Handovers); ; count-- {
		history := origin.Fork()
		for _, handover := range r.Handovers[:count] {
			if err := history.Recall(handover); err != nil {
				return err
			}
		}
		if err := open(history); !isOutOfTerm(err) || r.Fork == nil || count == 0 {
			return err
		}
	}
}

const reportFormat = "tidewater halt 1"

type reportFile struct {
	Format  string        `json:"format"`
	ChainID genesis.Hash  `json:"chain_id"`
	Report  genesis.Bytes `json:"report"`
}

// Marshal returns the text of a report's file.
func (r *Report) Marshal(chainID chain.Hash) []byte {
	out := append(append(append([]byte(nil), r.Key[:]...), r.Signature[:]...), r.Nonce[:]...)
	out = appendList(out, r.Handovers, (*epoch.Handover).Append)
	out = appendOptional(out, r.Halt, (*epoch.Halt).Append)
	out = appendList(chain.AppendOptional(out, r.Tip), r.Proofs, (*chain.Finality).Append)
	out = appendOptional(out, r.Fork, (*chain.Fork).Append)
	out = appendList(out, r.Ledger, func(header chain.Header, out []byte) []byte { return header.Append(out) })
	out = chain.AppendHashes(appendList(wire.AppendBool(out, r.MayHaveOlder), r.Blocks, (*chain.Block).Append), r.Batches)
	if out = appendOptional(out, r.Change, (*epoch.Change).Append); len(r.Barred) > 0 {
		out = r.Barred.Append(out)
	}
	return marshal(reportFile{reportFormat, chainID, out})
}

// ParseReport reads what Marshal wrote. It checks no signature.
func ParseReport(text []byte, chainID chain.Hash) (*Report, error) {
	var file reportFile
	if err := strictjson.Unmarshal(text, &file); err != nil || file.Format != reportFormat {
		return nil, errors.Join(errors.New(`not a file that "tidewater restart halt" has written`), err)
	}
	if file.ChainID != chainID {
		return nil, fmt.Errorf("it is of another chain than %v", chainID)
	}
	r, report := wire.NewReader(file.Report), new(Report)
	r.Fill(report.Key[:])
	r.Fill(report.Signature[:])
	r.Fill(report.Nonce[:])
	report.Handovers = readList(r, epoch.ReadHandover)
	report.Halt = readOptional(r, func(r *wire.Reader) *epoch.Halt { return new(epoch.ReadHalt(r)) })
	report.Tip, report.Proofs, report.Fork = chain.ReadOptional(r), readList(r, chain.ReadFinality), readOptional(r, chain.ReadFork)
	report.Ledger, report.MayHaveOlder, report.Blocks = readList(r, chain.ReadHeader), r.Bool(), readList(r, chain.ReadBlock)
	report.Batches, report.Change = chain.ReadHashes(r, math.MaxInt), readOptional(r, epoch.ReadChange)
	if r.Remaining() > 0 {
		report.Barred = epoch.ReadBarredOperators(r)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	return report, nil
}

func marshal(file any) []byte {
	text, _ := json.MarshalIndent(file, "", "  ") // Can't fail: it is all text and numbers.
	return append(text, '\n')
}

func appendList[Item any](out []byte, list []Item, appendOne func(Item, []byte) []byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(list)))
	for _, item := range list {
		out = appendOne(item, out)
	}
	return out
}

func readList[Item any](r *wire.Reader, readOne func(*wire.Reader) Item) (list []Item) {
	for count := r.Count(r.Remaining()); count > 0 && r.Err() == nil; count-- {
		list = append(list, readOne(r))
	}
	return list
}

func appendOptional[Item any](out []byte, item *Item, appendOne func(*Item, []byte) []byte) []byte {
	if out = wire.AppendBool(out, item != nil); item == nil {
		return out
	}
	return appendOne(item, out)
}

func readOptional[Item any](r *wire.Reader, readOne func(*wire.Reader) *Item) *Item {
	if !r.Bool() {
		return nil
	}
	return readOne(r)
}
