package main

import (
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

// These add the flags for an instruction's terms.

func requireFrom(command *cobra.Command, in *instruction.Instruction, usage string) {
	command.Flags().Var((*accountFlag)(&in.From), "from", usage)
	cli.Require(command, "from")
}

func requireTo(command *cobra.Command, in *instruction.Instruction, usage string) {
	command.Flags().Var((*accountFlag)(&in.To), "to", usage)
	cli.Require(command, "to")
}

const inBondsUnits = "in the bond's units: whole face amount, but hundredths if it has 2 face decimals"

func addSecurities(command *cobra.Command, in *instruction.Instruction) {
	command.Flags().StringVar(&in.ISIN, "isin", "", "the bond's `ISIN`")
	command.Flags().Uint64Var(&in.Quantity, "quantity", 0, "how much of it, "+inBondsUnits)
}

func requireSecurities(command *cobra.Command, in *instruction.Instruction) {
	addSecurities(command, in)
	cli.Require(command, "isin", "quantity")
}

func addCash(command *cobra.Command, in *instruction.Instruction) {
	addCashAs(command, in, "amount", "how much of it, as a `NUMBER` such as 497.50")
}

func addCashAs(command *cobra.Command, in *instruction.Instruction, flag, usage string) {
	command.Flags().StringVar(&in.Currency, "currency", "", "the currency's three-letter `CODE`")
	amount := command.Flags().String(flag, "", usage)
	// The amount is parsed only once all flags are read, since its decimals depend on the currency, whose flag may come
	// later.
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if in.Currency != "" && *amount != "" {
			in.Amount, err = instruction.ParseAmount(in.Currency, *amount)
		}
		return err
	}
}

func requireCash(command *cobra.Command, in *instruction.Instruction) {
	addCash(command, in)
	cli.Require(command, "currency", "amount")
}

// accountFlag reads MEMBER/ACCOUNT.
type accountFlag instruction.Account

func (*accountFlag) Type() string   { return "MEMBER/ACCOUNT" }
func (*accountFlag) String() string { return "" }

func (a *accountFlag) Set(text string) (err error) {
	member, id, found := strings.Cut(text, "/")
	a.Member, err = strconv.ParseUint(member, 10, 64)
	if err != nil || !found {
		return errors.New("must be a member's number and its account's identifier, such as 7/CLIENT-12")
	}
	a.ID = id
	return instruction.CheckAnyAccountID(id)
}
