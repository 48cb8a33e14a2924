// Command tidewater runs a validator, and acts for a settlement desk.
package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func main() { cli.Run(newRootCommand()) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tidewater",
		Short: "A settlement ledger for tokenized bonds",
		Long: `A settlement ledger for tokenized bonds.

To try it, run "tidewater devnet", or follow docs/tutorial.md.`,
	}
	cli.AddGroup(root, "Settle:", newOpenCommand(), newTransferCommand(), newPayCommand(), newDeliverCommand(), newReceiveCommand(), newHoldCommand(), newReleaseCommand(), newModifyCommand(), newCancelCommand(), newVoidCommand(), newApproveCommand(), newSubmitCommand(), newServeCommand(), newISO20022Command())
	cli.AddGroup(root, "Collateral:", newPledgeCommand(), newUnpledgeCommand(), newTakeCommand())
	cli.AddGroup(root, "Run your cash:", newForecastCommand(), newPayoutsCommand(), newShareCashCommand(), newAskWithdrawalCommand(), newSweepCommand())
	cli.AddGroup(root, "Pay outside the ledger:", newAgentCommand(), newStartPaymentCommand(), newUnlockCommand())
	cli.AddGroup(root, "Look up and verify:", newStatusCommand(), newTradesCommand(), newCalendarCommand(), newAssetsCommand(), newMembersCommand(), newPositionsCommand(), newStatementCommand(), newExportCommand(), newAuthorisationCommand(), newVerifyCommand(), newHandoversCommand(), newTokenCommand())
	cli.AddGroup(root, "Issue bonds and fund cash:", newRegisterCommand(), newIssueCommand(), newCouponCommand(), newRepayCommand(), newRedeemCommand(), newFundCommand(), newWithdrawCommand(), newTotalCommand(), newHoldersCommand())
	cli.AddGroup(root, "Keys and membership:", newKeygenCommand(), newEncryptKeyCommand(), newPublicKeyCommand(), newAliasCommand(), newUserCommand(), newReplaceKeyCommand(), newPermitCommand(), newCosignCommand(), newAdmitCommand(), newSuspendCommand(), newReinstateCommand(), newAnnounceKeyCommand(), newObjectCommand(), newRestoreKeyCommand())
	cli.AddGroup(root, "Handle a default:", newFreezeCommand(), newThawCommand(), newFrozenCommand(), newCloseOutCommand(), newMoveAccountsCommand(), newTakeOverListCommand(), newTakeOverCommand())
	cli.AddGroup(root, "Govern the network:", newGovernanceCommand(), newAddValidatorCommand(), newSetStakeCommand(), newSetRelaysCommand(), newConvictCommand(),
		newBuildCommand(), newUpgradeCommand(), newRetractCommand(), newSetOperatorsCommand(), newAppointCommand(), newDismissCommand(), newAssignCommand(), newAddHolidayCommand(), newSetCutOffsCommand(), newRestartCommand())
	addNodeCommands(root)
	addSharedFlags(root)
	guardSpellings(root)
	reportUndecided(root)
	cli.ReadExactly(root)
	return root
}
