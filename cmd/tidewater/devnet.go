//go:build cgo && unix

package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

func newDevnetCommand() *cobra.Command {
	var network cli.NetworkFlags
	var workloadDir string
	table := cli.StakeFlags{Validators: 10, Shape: "equal"}
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a whole test network on this machine, or this machine's share of one",
		Long: `Found a network with throwaway keys and run each validator as a process, until interrupted.
Run again on the same directory, it carries on from the validators' disks.

On many machines, run the same command on each with its own --host.

While it runs, it reads commands from standard input:
` + devnet.CommandHelp,
		Example: "  tidewater devnet --validators 20 --stake zipf",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			founded, err := devnetWorkload(workloadDir, table)
			if err != nil {
				return err
			}
			options, err := network.Options(founded)
			if err != nil {
				return err
			}
			return runDevnet(command, options)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&network.Dir, "data", "devnet", "directory for the network's files")
	table.Add(flags)
	flags.StringVar(&workloadDir, "workload", "", "take the validators, members and opening positions from this workload instead")
	network.Add(flags)
	command.AddCommand(cli.NewChildCommands(devnet.Rig{})...)
	return command
}

// What each member of a plain devnet holds in its account 1.
const devnetMembers, devnetBond, devnetCurrency = 4, "XS0000000017", "USD"

func devnetWorkload(dir string, table cli.StakeFlags) (*workload.Workload, error) {
	if dir != "" {
		return workload.Read(dir)
	}
	stakes, err := table.Stakes(1)
	var plain workload.Workload
	for _, stake := range stakes {
		plain.Validators = append(plain.Validators, workload.Validator{Stake: stake})
	}
	for member := range uint64(devnetMembers) {
		account := workload.Account{Member: member + 1, Number: 1}
		plain.Holdings = append(plain.Holdings,
			workload.Holding{Account: account, Asset: devnetBond, Quantity: 1_000_000},
			workload.Holding{Account: account, Asset: devnetCurrency, Quantity: 1_000_000_000})
	}
	return &plain, err
}

func runDevnet(command *cobra.Command, options devnet.Options) error {
	out := command.OutOrStdout()
	options.OnCrash = func(validator *devnet.Validator, err error) {
		fmt.Fprintf(out, "%v; its log ends:\n%s", err, validator.LogTail(2<<10))
	}
	options.OnObserverCrash = options.OnCrash
	cluster, err := devnet.Found(options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.Start(); err != nil {
		return err
	}
	introduce(out, cluster, options.Workload)
	cluster.Obey(command.Context(), options.Workload, command.InOrStdin(), out)
	return nil
}

func introduce(out io.Writer, cluster *devnet.Cluster, founded *workload.Workload) {
	fmt.Fprintf(out, "Running %d of the network's %d validators.\n", len(cluster.Validators), len(founded.Validators))
	fmt.Fprintf(out, "  genesis    %s\n  addresses  %s\n", cluster.GenesisPath(), cluster.AddressesPath())
	if watched := cluster.Console(); watched != nil {
		fmt.Fprintf(out, "  API        %s\n", cluster.Addresses[watched.Number].API)
		fmt.Fprintf(out, "  console    http://%s  (validator %d)\n", watched.LedgerAdmin, watched.Number)
	}
	for _, observer := range cluster.Observers {
		fmt.Fprintf(out, "  observer   %s  (member %d's; console http://%s)\n", observer.Node.Address, observer.Member, observer.Admin)
	}
	fmt.Fprintf(out, "  keys       of %d members, in %s\n", len(cluster.Genesis.Members), filepath.Dir(cluster.MemberKeyPath(0)))
	if bond := slices.IndexFunc(founded.Holdings, func(holding workload.Holding) bool { return instruction.CheckISIN(holding.Asset) == nil }); bond >= 0 {
		held, receiver := founded.Holdings[bond], founded.Holdings[len(founded.Holdings)-1].Account
		fmt.Fprintf(out, "Try:\n  %s transfer --genesis %s --key %s \\\n    --ref first --from %d/%d --to %d/%d --isin %s --quantity 1\n",
			os.Args[0], cluster.GenesisPath(), cluster.MemberKeyPath(held.Account.Member),
			held.Account.Member, held.Account.Number, receiver.Member, receiver.Number, held.Asset)
	}
	fmt.Fprintf(out, "Commands:\n%s", devnet.CommandHelp)
}
