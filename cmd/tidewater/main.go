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

// Commands are listed in the order in which they are added.
func init() { cobra.EnableCommandSorting = false }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tidewater",
		Short: "A settlement ledger for tokenized bonds",
		Long: `A settlement ledger for tokenized bonds.

To try it, run "tidewater devnet", or follow docs/tutorial.md.`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Settle:", newTransferCommand(), newDeliverCommand(), newReceiveCommand(), newCancelCommand(), newSubmitCommand(), newISO20022Command())
	addGroup("Look up and verify:", newStatusCommand(), newUnmatchedCommand(), newPositionsCommand(), newStatementCommand(), newVerifyCommand(), newTokenCommand())
	addGroup("Issue bonds and fund cash:", newIssueCommand(), newRedeemCommand(), newFundCommand(), newWithdrawCommand())
	addGroup("Keys and membership:", newKeygenCommand(), newReplaceKeyCommand(), newCosignCommand(), newAdmitCommand(), newSuspendCommand(), newReinstateCommand())
	addGroup("Found a network and run a validator:", newGenesisCommand(), newInitCommand(), newNodeCommand(), newOverrideRecordCommand())
	addGroup("Try and measure:", newDevnetCommand(), newWorkloadCommand(), newBenchCommand(), newReportCommand(), newAuditCommand(), newSimCommand())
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

func require(command *cobra.Command, flags ...string) {
	for _, name := range flags {
		command.MarkFlagRequired(name)
	}
}
