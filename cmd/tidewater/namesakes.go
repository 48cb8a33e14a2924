package main

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Each member has its own refs, but a cosigner knows a trade by its sender's. So a ref that is given without a sender may
// be meant for a namesake: another member's instruction of that ref, which this member has cosigned.
type namesake struct {
	sender uint64
	// open is nil unless the ledger lists it as open.
	open *client.OpenTrade
	// newest is nil unless the member's recent history has it.
	newest *receipt.Receipt
}

// findNamesakes returns, by their refs, those that are open, those in the recent history, and those that were signed on this
// machine. It tells the user what that leaves out.
func findNamesakes(ctx context.Context, command *cobra.Command, c *client.Client, signer instruction.Signer) (map[string][]namesake, error) {
	open, err := c.OpenTrades(ctx, signer, nil)
	if err != nil {
		return nil, err
	}
	found := map[string][]namesake{}
	add := func(ref string, other namesake) {
		if !slices.ContainsFunc(found[ref], func(n namesake) bool { return n.sender == other.sender }) {
			found[ref] = append(found[ref], other)
		}
	}
	for i := range open.Trades {
		if in := &open.Trades[i].Instruction; hasCosigned(signer, in) {
			add(in.Ref, namesake{sender: in.Sender(), open: &open.Trades[i]})
		}
	}
	recent, first, err := recentOutcomes(ctx, c, signer, func(in *instruction.Instruction) bool { return hasCosigned(signer, in) })
	if err != nil {
		return nil, err
	} else if first > 0 {
		command.PrintErrf("note: not all of your first %d outcomes could be searched for a cosigned trade of that ref which has settled.\n", first)
	}
	command.PrintErrf("note: this is only about member %d's own ref. What it has cosigned under another member's may have settled, or still can until that member voids it.\n", signer.Member)
	for _, r := range slices.Backward(recent) {
		add(r.Instruction.Ref, namesake{sender: r.Instruction.Sender(), newest: r})
	}
	if cacheDirectory() == "" {
		return found, nil
	}
	signed, err := drafts.ReadNotes[drafts.Cosignature](cosignaturesPath(c.ChainID()))
	if err != nil { // A desk must be able to work without its cache.
		command.PrintErrf("warning: this leaves out the drafts that you have cosigned (%v)\n", err)
		return found, nil
	}
	for one := range signed {
		if one.Member == signer.Member {
			add(one.Ref, namesake{sender: one.Sender})
		}
	}
	return found, nil
}

func hasCosigned(signer instruction.Signer, in *instruction.Instruction) bool {
	return in.Sender() != signer.Member && in.IsSignedBy(signer.Member)
}

func cosignaturesPath(chain genesis.Hash) string {
	return filepath.Join(cacheDirectory(), chain.String(), "cosigned.jsonl")
}

func cosignaturesOf(in *instruction.Instruction, signers []instruction.Signer) (signed []drafts.Cosignature) {
	for _, signer := range signers {
		if signer.Member != in.Sender() {
			signed = append(signed, drafts.Cosignature{Member: signer.Member, Sender: in.Sender(), Ref: in.Ref})
		}
	}
	return signed
}

// noteCosignatures is called before the signatures leave the process.
func (d *desk) noteCosignatures(command *cobra.Command, signed []drafts.Cosignature) {
	if len(signed) == 0 || cacheDirectory() == "" {
		return
	}
	history, err := d.loadHistory()
	if err == nil {
		err = drafts.Note(cosignaturesPath(history.Latest().Chain), signed)
	}
	if err != nil {
		command.PrintErrf("warning: void won't know that you have cosigned this (%v)\n", err)
	}
}
