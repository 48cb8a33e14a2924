// Command tidewater runs a validator, acts for a settlement desk, and tests both.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tidewater",
		Short:         "A settlement ledger for tokenized bonds",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newTransferCommand(),
		newStatusCommand(),
		newPositionsCommand(),
		newVerifyCommand(),
		newTokenCommand(),
		newNodeCommand(),
		newOverrideRecordCommand(),
		newKeygenCommand(),
		newGenesisCommand(),
		newInitCommand(),
		newDevnetCommand(),
		newWorkloadCommand(),
		newSimCommand(),
		newBenchCommand(),
		newReportCommand(),
		newAuditCommand(),
	)
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tidewater:", err)
		os.Exit(1)
	}
}
