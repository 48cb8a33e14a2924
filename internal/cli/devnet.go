//go:build cgo && unix

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// NetworkFlags describe a test network, for devnet and bench alike.
type NetworkFlags struct {
	parameters       ParameterFlags
	Dir, hosts       string
	host, observers  int
	seed, keepBlocks uint64
	recoveryDelay    time.Duration
	roundTrips       []time.Duration
	approvedRelays   []stake.Index
	weights          map[uint64]uint32
	settlement       genesis.Settlement
}

// Add declares the flags.
func (n *NetworkFlags) Add(flags *pflag.FlagSet) {
	n.parameters.Add(flags)
	AddWeightFlag(flags, &n.weights)
	AddSettlementFlags(flags, &n.settlement, false)
	flags.DurationSliceVar(&n.roundTrips, "round-trips", devnet.DefaultRoundTrips, "added between the pairs of regions on one machine; 0s for none")
	flags.Uint64Var(&n.keepBlocks, "keep-blocks", 0, "prune all but this many final blocks (default: keep all)")
	flags.Func("approved-relays", "the `NUMBERS` of the only validators that may keep a ledger, between commas", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			validator, err := strconv.ParseUint(text, 10, 16)
			if n.approvedRelays = append(n.approvedRelays, stake.Index(validator)); err != nil {
				return fmt.Errorf("%q is not a validator's number", text)
			}
		}
		slices.Sort(n.approvedRelays)
		return nil
	})
	flags.DurationVar(&n.recoveryDelay, "key-recovery-delay", 0, "the notice of a member's new key, and of a supervisor (default: 168h)")
	flags.IntVar(&n.observers, "observers", 0, "run this many observers, for the members in turn; a bench's desks then use only them")
	flags.Uint64Var(&n.seed, "seed", 0, "derives every key (default: a new one, or 1 with --hosts)")
	flags.StringVar(&n.hosts, "hosts", "", "CSV file of the machines, with the columns host,region,runs (validators or desks)")
	flags.IntVar(&n.host, "host", 0, "which row of --hosts this machine is, from 0")
}

// Options describes a devnet for a workload.
func (n *NetworkFlags) Options(founded *workload.Workload) (options devnet.Options, err error) {
	options = devnet.Options{Dir: n.Dir, Workload: founded, Seed: n.seed, KeepBlocks: n.keepBlocks, Host: n.host, RoundTrips: n.roundTrips, Weights: n.weights}
	options.Observers, options.Settlement, options.ApprovedRelays = n.observers, n.settlement, n.approvedRelays
	if options.RecoveryDelay = genesis.Milliseconds(n.recoveryDelay.Milliseconds()); options.RecoveryDelay.Duration() != n.recoveryDelay {
		return options, errors.New("--key-recovery-delay: must be whole milliseconds, and under 49 days")
	}
	options.Parameters, err = n.parameters.Parameters("observers=true")
	if err != nil || n.hosts == "" {
		return options, err
	}
	options.Seed = max(options.Seed, 1)
	options.Hosts, err = devnet.ReadHosts(n.hosts)
	return options, err
}

// NewChildCommands makes the hidden commands "devnet validator" and "devnet ledger-node". A devnet starts each
// of its validators by running its own program with the first, and a validator starts its ledger node with the second.
func NewChildCommands(rig devnet.Rig) []*cobra.Command {
	newChild := func(name string, run func(context.Context, string, io.Reader, io.Writer, devnet.Rig) error) *cobra.Command {
		return &cobra.Command{
			Use: name + " HOME", Hidden: true, Args: cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				return run(command.Context(), arguments[0], command.InOrStdin(), command.OutOrStdout(), rig)
			},
		}
	}
	return []*cobra.Command{newChild("validator", devnet.RunValidator), newChild("ledger-node", devnet.RunLedgerNode)}
}
