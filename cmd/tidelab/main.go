// Command tidelab tests and measures Tidewater. It is the only program that
// holds the code of misbehaving validators.
package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary/live"
	"github.com/tidewater-clearing/tidewater/internal/lab/next"
)

func main() {
	root := &cobra.Command{
		Use:   "tidelab",
		Short: "Test and measure Tidewater",
		Long: `Test and measure Tidewater, on real processes or in a simulator.

docs/bench.md describes workloads and their results.`,
	}
	cli.AddGroup(root, "On real processes:", newWorkloadCommand(), newBenchCommand(), newReportCommand(), newAuditCommand(), newAuditFeedsCommand())
	cli.AddGroup(root, "In the simulator:", newSimCommand())
	children := &cobra.Command{Use: "devnet", Hidden: true}
	children.AddCommand(cli.NewChildCommands(devnet.Rig{Corrupt: live.Corrupt, Upgraded: next.Versions(), Flawed: next.Flawed})...)
	root.AddCommand(children)
	cli.ReadExactly(root)
	cli.Run(root)
}
