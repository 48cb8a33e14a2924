//go:build cgo && unix

package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/bucket"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func (h *bucketHome) restoreLedger(command *cobra.Command) error {
	key, err := h.ReadKey()
	if err != nil {
		return err
	}
	restored, err := node.RestoreLedger(h.home, bucket.Open(command.Context(), h.store, h.network, key), h.network, func(progress string) { command.Println(progress) })
	if errors.Is(err, chain.ErrUnknownElectorate) {
		return fmt.Errorf("%w: copy data/handovers/ from any node, and run this again", err)
	} else if err != nil {
		return err
	}
	final := restored.Final
	command.Printf("%s has the ledger at height %d, of %s.\n", h.ledger, final.Height, time.UnixMilli(int64(final.Time)).UTC().Format(time.RFC3339))
	if restored.Beyond > 0 {
		return fmt.Errorf("the bucket also has block %d, but lacks block %d: look for a ledger that goes further before you go on from this one", restored.Beyond, final.Height+1)
	}
	return nil
}
