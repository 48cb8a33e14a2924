//go:build cgo && unix

package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/migration"
)

// migrationFlags are the flags of the migrate command.
type migrationFlags struct {
	migration.Options
	makeBundle, bundle string
}

func newMigrateCommand() *cobra.Command {
	var m migrationFlags
	command := &cobra.Command{
		Use:   "migrate DIR",
		Short: "Convert a stopped devnet, a node's home or a gateway from format 1",
		Long: `Convert what release 0.1 has stored. Positions, open trades, used refs, keys and history all carry over,
to a chain with a new genesis file. Stop whatever runs in DIR first.

If DIR is a devnet's or a gateway's, that is all. A network on many machines takes two steps. Each archive
makes a bundle with --make-bundle, and the operators compare the chain ids that it prints. Then every home,
and every desk's directory with a genesis.json, is converted with --bundle. docs/compatibility.md says more.

The old files are kept in directories named before-migration, and the old genesis file there still verifies
old receipts. If this command is interrupted, run it again.`,
		Example: `  tidewater migrate devnet
  tidewater migrate /var/lib/tidewater --make-bundle /var/tmp/bundle
  tidewater migrate /var/lib/tidewater --bundle /var/tmp/bundle`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return m.run(command.Context(), command.OutOrStdout(), arguments[0])
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&m.makeBundle, "make-bundle", "", "change nothing, but convert an archive's chain into this new `DIR`")
	flags.StringVar(&m.bundle, "bundle", "", "convert from the bundle in this `DIR`; a leaf or a desk needs only its genesis.json")
	flags.BoolVar(&m.Observers, "observers", false, "let members run observers, which see every instruction; a devnet always does")
	flags.Uint64Var(&m.RefsSince, "refs-since", 0, "if no node has every block: give up the history before this `HEIGHT`, whose refs can then be used again")
	for _, flag := range []string{"make-bundle", "observers", "refs-since"} {
		command.MarkFlagsMutuallyExclusive("bundle", flag)
	}
	return command
}

func (m *migrationFlags) run(ctx context.Context, out io.Writer, dir string) error {
	if m.makeBundle != "" {
		report, err := migration.MakeBundle(ctx, dir, m.makeBundle, m.Options)
		if err == nil {
			fmt.Fprintf(out, "Made the bundle %s. Convert no home until the other archives have got the same chain id.\n", report.Bundle)
			printContinuation(out, report)
		}
		return err
	}
	if isGateway, err := migrateGateway(out, dir); err != nil || isGateway && !migration.HasGenesis(dir) {
		return err
	}
	report, err := migration.Run(ctx, dir, m.bundle, m.Options)
	if errors.Is(err, migration.ErrNothingToDo) {
		fmt.Fprintf(out, "%s is in format 2 already.\n", dir)
		return nil
	} else if err != nil {
		return err
	}
	fmt.Fprintf(out, "Migrated %s to format 2, from the bundle %s. Start it as before.\n  homes converted  %d\n", dir, report.Bundle, report.Homes)
	printContinuation(out, report)
	fmt.Fprintf(out, "Verify old receipts with: tidewater verify --genesis %s\n", report.OldGenesis[0])
	for _, data := range report.LostRecords {
		fmt.Fprintf(out, "The signing record in %s was missing or a copy, so it counts as lost: see \"A lost disk\" in docs/recovery.md.\n", data)
	}
	for _, permit := range report.Permits {
		fmt.Fprintf(out, "The permit %s is for the old chain. Have its member sign another with `tidewater permit`.\n", permit)
	}
	return nil
}

func migrateGateway(out io.Writer, dir string) (isGateway bool, _ error) {
	done, err := migration.RunOnGateway(dir)
	switch {
	case err != nil:
	case done.Converted:
		fmt.Fprintf(out, "Migrated the gateway in %s to format 2. Start it as before, with the new genesis file.\n", dir)
	case done.IsGateway:
		fmt.Fprintf(out, "The gateway in %s is in format 2 already.\n", dir)
	}
	return done.IsGateway, err
}

func printContinuation(out io.Writer, report *migration.Report) {
	file, old := report.Genesis, report.Genesis.Predecessor
	fmt.Fprintf(out, "  chain id         %v\n  continues        %v, after height %d\n  observers        %v\n", file.ChainID(), old.ChainID, old.Height, file.Parameters.Observers)
	if path, found := report.RenamedAccounts(); found {
		fmt.Fprintf(out, "Accounts that were named like pledges have got other names. Tell their members, from the list in %s.\n", path)
	}
	if old.RefsSince > 0 {
		fmt.Fprintf(out, "Refs from before height %d are unprotected: an instruction that is sent again under one would settle again.\n", old.RefsSince)
		fmt.Fprintln(out, "No statement reaches back before that height. A bond that nobody has held since then counts as repaid.")
	}
}
