package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

type permitRequest struct {
	genesis, key, observer, out string
	days                        int
}

func newPermitCommand() *cobra.Command {
	var r permitRequest
	command := &cobra.Command{
		Use:   "permit --key FILE --observer PUBLIC_KEY --out FILE",
		Short: "Let an observer follow the chain in your name",
		Long: `Sign a permit, with which relays send the chain to your observer. It needs no network.

The observer can then read every member's instructions, and move nothing. The permit ends when it
expires, when you replace this key, and while you are suspended.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkReplaceable(r.out, "permit"); err != nil {
				return fmt.Errorf("--out: %w", err)
			}
			permit, err := r.sign()
			if err != nil {
				return err
			}
			if err := config.WritePermit(r.out, permit); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s admits the observer as member %d's until %s.\n", r.out, permit.Member, permit.Expiry.Format(time.DateOnly))
			return err
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&r.key, "key", "", "your key `FILE`")
	flags.StringVar(&r.observer, "observer", "", "the observer's `PUBLIC_KEY`, as keygen printed it")
	flags.StringVar(&r.out, "out", "", "`FILE` for the permit")
	flags.IntVar(&r.days, "days", 365, "how long the permit lasts")
	flags.StringVar(&r.genesis, "genesis", "genesis.json", "the network's genesis `FILE`")
	cli.Require(command, "key", "observer", "out")
	return command
}

func (r permitRequest) sign() (none access.Permit, _ error) {
	var observer genesis.Key
	if err := observer.UnmarshalText([]byte(r.observer)); err != nil {
		return none, fmt.Errorf("--observer: %w", err)
	}
	if r.days < 1 || r.days > 36500 {
		return none, errors.New("--days: must be 1 to 36500")
	}
	signer, err := readSigner(r.key)
	if err != nil {
		return none, err
	}
	file, err := genesis.LoadCurrent(r.genesis)
	if err != nil {
		return none, fmt.Errorf("--genesis: %w", err)
	}
	return access.NewPermit(file.ChainID(), signer, observer, time.Now().AddDate(0, 0, r.days))
}
