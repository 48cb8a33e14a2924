package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
)

func newPlayCommand() *cobra.Command {
	play := sim.Play{Deployment: sim.StandardDeployment(), Parameters: genesis.DefaultParameters(), Costs: costs.Measured()}
	var directory, parameters string
	var seed uint64
	var weight float64
	var changedCosts []string
	var trace, pairs bool
	command := &cobra.Command{
		Use:   "play --workload DIR",
		Short: "Predict what a workload will do on small machines",
		Long: "Play a bench's workload at its real rate, with the production engine, API and client, on simulated computers\n" +
			"that charge for every packet, signature and sync. It says how long rows waited, where the longest waits went, and\n" +
			"the most that any validator did in a height. docs/simulator.md says how far to believe it.",
		Example: "  tidelab sim play --workload outage\n  tidelab sim play --workload outage --cost Signature=0 --cost Equation=0",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			// At full size 4 GB are live, so collect garbage early. The collector has other cores to itself.
			debug.SetGCPercent(50)
			for _, assignment := range changedCosts {
				if err := play.Costs.Set(assignment); err != nil {
					return err
				}
			}
			play.Costs.Weigh(weight)
			if err := cli.ChangeParameters(&play.Parameters, parameters); err != nil {
				return fmt.Errorf("--parameters: %w", err)
			}
			if play.Workload, err = workload.Read(directory); err != nil {
				return err
			}
			if play.Progress = command.ErrOrStderr(); trace {
				play.Trace = command.OutOrStdout()
			}
			prediction, err := play.Run(seed)
			if prediction != nil {
				prediction.Write(command.OutOrStdout())
			}
			if prediction != nil && pairs {
				prediction.WritePairs(command.OutOrStdout())
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "workload", "", "directory of the workload")
	flags.Uint64Var(&seed, "seed", 1, "decides the computers' speeds, and all else that is random")
	flags.UintVar(&play.Clients, "clients", 0, "deal the members out among so many clients (default: each has its own)")
	flags.DurationVar(&play.Until, "until", 0, "stop at this time on the workload's clock (default: when it ends)")
	flags.StringArrayVar(&changedCosts, "cost", nil, "change an entry in the table of costs, as `NAME=DURATION`; repeatable")
	flags.Float64Var(&weight, "row-weight", 1, "charge each row as so many, to play a heavy day quickly from a light workload")
	flags.StringVar(&parameters, "parameters", "{}", `changes to the default parameters, as in a genesis file: '{"uplinks": 3}'`)
	flags.BoolVar(&trace, "trace", false, "print the validators' logs, and all else that happens")
	flags.BoolVar(&pairs, "blocks", false, "also print when each block had each round of votes, and how long its rows waited")
	flags.BoolVar(&play.Census, "packets", false, "with each line of progress, also print who sent which packets")
	addDeploymentFlags(flags, &play.Deployment)
	_ = command.MarkFlagRequired("workload")
	return command
}

func addDeploymentFlags(flags *pflag.FlagSet, d *sim.Deployment) {
	flags.IntVar(&d.Computers, "computers", d.Computers, "how many computers the validators share")
	flags.IntVar(&d.Cores, "cores", d.Cores, "the cores of each computer")
	flags.Float64Var(&d.Slowness, "slowness", d.Slowness, "how many times longer than the table of costs says the median computer takes")
	flags.Float64Var(&d.Spread, "spread", d.Spread, "how many times slower the slowest computer is than the fastest")
	flags.BoolVar(&d.Tunnelled, "tunnelled", d.Tunnelled, "packets pass through a tunnel that uses the computer's cores, as on virtual machines")
	flags.BoolVar(&d.OldKernel, "old-kernel", d.OldKernel, "a connection that is stuck for 2 s is given up, as before Linux 6.15")
	flags.Float64Var(&d.Loss, "loss", d.Loss, "the share of packets that are lost, and sent again")
}
