package epoch

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Halt is a validator's last vote before a restart. It says: my signing record is sound, this is my tip, and I will sign
// nothing more until there is a restart.
//
// Every receipt needs a quorum that has attested a later block than the receipt's own. So if every quorum has an honest
// validator that has halted, a base that covers their tips keeps every receipt, even one that no survivor has seen.
// spec/checks/restart.smt2 proves that.
type Halt struct {
	// Epoch is the latest that the validator has a handover to. One that knows a later table than a restart replaces may
	// have helped that table to go on alone, so its Halt doesn't count.
	Epoch uint32
	// These are of its tip.
	Height                     uint64
	Iteration, ParentIteration uint32
}

// Message returns the bytes that a vote key signs.
func (h Halt) Message(chainID Hash) []byte {
	return h.Append(append([]byte("tidewater/halt"), chainID[:]...))
}

// IsCoveredBy reports whether a base is as good as the tip. If the tip is a block of transfers, its parent will do,
// since a block has no receipts until a later one is attested. A lower iteration won't do for that parent, which the
// tip's seal may have made final.
func (h Halt) IsCoveredBy(base *chain.Header) bool {
	return base.Height > h.Height || base.Height == h.Height && base.Iteration <= h.Iteration ||
		base.Height+1 == h.Height && base.Iteration == h.ParentIteration
}

// Counts reports whether a Halt counts towards a restart of an epoch from a base.
func (h Halt) Counts(from *Epoch, base *chain.Header) bool {
	return from.Restarted <= h.Epoch && h.Epoch <= from.Number && h.IsCoveredBy(base)
}

// Append appends the Halt's encoding.
func (h Halt) Append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(out, h.Epoch), h.Height)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, h.Iteration), h.ParentIteration)
}

// ReadHalt reads what Halt.Append wrote.
func ReadHalt(r *wire.Reader) Halt { return Halt{r.Uint32(), r.Uint64(), r.Uint32(), r.Uint32()} }

// Halts are the votes for one Halt, added up.
type Halts struct {
	Halt
	Signers stake.Set
	Sum     bls.Sum
}

func (h *Halts) append(out []byte) []byte {
	return append(h.Signers.Append(h.Append(out)), h.Sum[:]...)
}

func readHalts(r *wire.Reader) Halts {
	halts := Halts{Halt: ReadHalt(r), Signers: stake.ReadSet(r)}
	r.Fill(halts.Sum[:])
	return halts
}

// verifyHalts checks that all of a restart's Halts count, and are signed. table is the network of the epoch that it replaces.
func (r *Restart) verifyHalts(from *Epoch, table *chain.Network) error {
	var halted stake.Set
	for _, halts := range r.Halts {
		var signers []uint32
		for signer := range halts.Signers.All() {
			if halted.Has(signer) || !table.Table.Has(signer) {
				return fmt.Errorf("validator %d has halted twice, or is not in the table", signer)
			}
			halted.Add(signer)
			signers = append(signers, uint32(signer))
		}
		if !halts.Counts(from, &r.Base) {
			return fmt.Errorf("it has a Halt of epoch %d and height %d, which its base doesn't cover", halts.Epoch, halts.Height)
		}
		if len(signers) == 0 || !table.Keys.VerifySum(signers, halts.Message(from.Chain), halts.Sum) {
			return errors.New("a Halt has a wrong signature")
		}
	}
	return nil
}

// Trust says what a restart rests on.
type Trust struct {
	// Halted is the stake that has signed Halt, of the old table's Total.
	Halted, Total uint64
	// OperatorsAlone is set if the Halts promise nothing: they hold a third of stake or less, or a loss is declared.
	OperatorsAlone bool
	// DeclaresLoss is set if receipts are known to be undone.
	DeclaresLoss bool
}

// TrustIn returns what a restart of this epoch rests on.
func (e *Epoch) TrustIn(restart *Restart) Trust {
	table := e.Table()
	trust := Trust{Total: table.Total(), DeclaresLoss: len(restart.Lost) > 0}
	for _, halts := range restart.Halts {
		trust.Halted += stake.Weigh(table, halts.Signers).New
	}
	trust.OperatorsAlone = trust.DeclaresLoss || trust.Halted <= trust.Total/3
	return trust
}

func (t Trust) String() string {
	halted := 100 * float64(t.Halted) / float64(t.Total)
	switch {
	case t.DeclaresLoss:
		return "This restart rests on the operators alone. They declare that it undoes receipts."
	case t.OperatorsAlone:
		return fmt.Sprintf("This restart rests on the operators alone, since only %.1f%% of stake has signed Halt. It may undo a receipt that nobody showed them.", halted)
	}
	// A third that lies can make a fork, however many halt.
	return fmt.Sprintf("%.1f%% of stake has signed Halt. No receipt is undone, unless over %.1f%% of stake has lied.", halted, min(halted-100.0/3, 100.0/3))
}
