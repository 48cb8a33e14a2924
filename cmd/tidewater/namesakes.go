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
)

// Each member has its own refs, but a cosigner knows a trade by its sender's. So a ref that is given without a sender may
// be meant for a namesake: another member's instruction of that ref, which this member has cosigned.
type namesake struct {
	sender uint64
	// open is nil unless the ledger lists it as open.
	open *client.OpenTrade
}

// findNamesakes returns, by their refs, those that are open and those that were signed on this machine.
func findNamesakes(ctx context.Context, command *cobra.Command, c *client.Client, signer instruction.Signer) (map[string][]namesake, error) {
	open, err := c.OpenTrades(ctx, signer, nil)
	if err != nil {
		return nil, err
	}
	found := map[string][]namesake{}
	for i := range open.Trades {
		if in := &open.Trades[i].Instruction; in.Sender() != signer.Member && in.IsSignedBy(signer.Member) {
			found[in.Ref] = append(found[in.Ref], namesake{in.Sender(), &open.Trades[i]})
		}
	}
	if cacheDirectory() == "" {
		return found, nil
	}
	signed, err := drafts.ReadCosignatures(cosignaturesPath(c.ChainID()))
	if err != nil { // A desk must be able to work without its cache.
		command.PrintErrf("warning: this leaves out the drafts that you have cosigned (%v)\n", err)
		return found, nil
	}
	for one := range signed {
		if one.Member == signer.Member && !slices.ContainsFunc(found[one.Ref], func(n namesake) bool { return n.sender == one.Sender }) {
			found[one.Ref] = append(found[one.Ref], namesake{sender: one.Sender})
		}
	}
	return found, nil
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
		err = drafts.NoteCosignatures(cosignaturesPath(history.Latest().Chain), signed)
	}
	if err != nil {
		command.PrintErrf("warning: void won't know that you have cosigned this (%v)\n", err)
	}
}
