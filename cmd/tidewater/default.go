package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
)

const supervisorsHelp = `

A supervisor sends it, and enough operators sign too: write a --draft for them to cosign, or give their keys after yours.`

func newFreezeCommand() *cobra.Command {
	return newFreezingCommand(instruction.Freeze, instruction.FreezeBond, cobra.Command{
		Use:     "freeze --key FILE --ref REF (--account MEMBER/ACCOUNT | --isin ISIN)",
		Short:   "Keep anything from entering or leaving an account, or a bond from moving",
		Example: "  tidewater freeze --key supervisor.key --ref F-1 --account 2/HOUSE --draft F-1.draft",
	})
}

func newThawCommand() *cobra.Command {
	return newFreezingCommand(instruction.Thaw, instruction.ThawBond, cobra.Command{
		Use:     "thaw --key FILE --ref REF (--account MEMBER/ACCOUNT | --isin ISIN)",
		Short:   "End the freeze of an account or a bond",
		Example: "  tidewater thaw --key supervisor.key --ref F-2 --account 2/HOUSE --draft F-2.draft",
	})
}

func newFreezingCommand(ofAccount, ofBond instruction.Kind, help cobra.Command) *cobra.Command {
	s := submission{complete: func(in *instruction.Instruction) {
		if in.Asset != "" {
			in.Kind = ofBond
		}
	}}
	in := instruction.Instruction{Kind: ofAccount}
	help.Long = help.Short + "." + supervisorsHelp
	command := s.command(&in, help)
	command.Flags().Var((*accountFlag)(&in.To), "account", "the `MEMBER/ACCOUNT`")
	command.Flags().StringVar(&in.Asset, "isin", "", "the bond's `ISIN`")
	s.addFlags(command)
	command.MarkFlagsOneRequired("account", "isin")
	command.MarkFlagsMutuallyExclusive("account", "isin")
	return command
}

func newFrozenCommand() *cobra.Command {
	var d memberDesk
	command := &cobra.Command{
		Use:     "frozen --key FILE",
		Short:   "List your frozen accounts and all frozen bonds, as CSV",
		Long:    "List your frozen accounts and all frozen bonds, on the word of nodes with a third of stake. A supervisor gets every member's accounts.",
		Example: "  tidewater frozen --key supervisor.key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				all, err := c.Frozen(ctx, signer)
				if err != nil {
					return err
				}
				rows, objects := [][]string{{"member", "account", "isin"}}, []map[string]string{}
				for _, f := range all {
					object := map[string]string{"isin": f.ISIN}
					if f.ISIN == "" {
						object = map[string]string{"member": fmt.Sprint(f.Account.Member), "account": d.names.ShowAccount(f.Account)}
					}
					rows, objects = append(rows, []string{object["member"], statement.Harmless(object["account"]), object["isin"]}), append(objects, object)
				}
				if d.json {
					return cli.PrintJSON(command.OutOrStdout(), map[string]any{"frozen": objects})
				}
				return csv.NewWriter(command.OutOrStdout()).WriteAll(rows)
			})
		},
	}
	d.addFlags(command)
	return command
}

func newCloseOutCommand() *cobra.Command {
	return newOperatorsCommand(&instruction.Instruction{Kind: instruction.CloseOut}, cobra.Command{
		Use:   "close-out --key FILE --ref REF --member NUMBER",
		Short: "End a suspended member's open trades",
		Long: `End every open trade, repo and claim that a suspended member has agreed to. Each side keeps what it has, and gets
a receipt. Pledges and locked bonds stay as they are. This can't be undone.` + supervisorsHelp,
		Example: "  tidewater close-out --key supervisor.key --ref C-1 --member 2 --draft C-1.draft",
	})
}

func newMoveAccountsCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.MoveAccounts}
	command := s.command(&in, cobra.Command{
		Use:     "move-accounts --key FILE --ref REF --accounts MEMBER/PATTERN --successor NUMBER",
		Short:   "Let a successor take over a suspended member's accounts",
		Long:    `Let a successor take over some accounts. Nothing moves until it submits the file of "tidewater take-over-list".` + supervisorsHelp,
		Example: "  tidewater move-accounts --key supervisor.key --ref M-1 --accounts '2/CLIENT-*' --successor 3 --draft M-1.draft",
	})
	addSuccession(command, &in.From, &in.Subject)
	s.addFlags(command)
	return command
}

func addSuccession(command *cobra.Command, accounts *instruction.Account, successor *uint64) {
	command.Flags().Var((*accountFlag)(accounts), "accounts", "a `MEMBER/PATTERN`: one account, or with a closing * all that start so")
	command.Flags().Uint64Var(successor, "successor", 0, "the `NUMBER` of the member that takes them")
	cli.Require(command, "accounts", "successor")
}

func newTakeOverCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.TakeOver}
	command := s.command(&in, cobra.Command{
		Use:     "take-over --key FILE --ref REF --from MEMBER/ACCOUNT --to MEMBER/ACCOUNT --isin ISIN --quantity N",
		Short:   "As a suspended member's successor, take over one position",
		Long:    "Take over bonds, or with --currency and --amount cash, from an account that move-accounts has given you.",
		Example: "  tidewater take-over --key birch.key --ref TO-1 --from 2/CLIENT-7 --to 3/CLIENT-7 --isin US0378331005 --quantity 3000",
	})
	requireFrom(command, &in, "the suspended member's account")
	requireTo(command, &in, "your account that gets it, which this opens")
	addSecurities(command, &in)
	addCash(command, &in)
	s.addFlags(command)
	command.MarkFlagsOneRequired("isin", "currency")
	return command
}

type takeOverList struct {
	memberDesk
	accounts     instruction.Account
	successor    uint64
	refs, prefix string
}

func newTakeOverListCommand() *cobra.Command {
	var l takeOverList
	command := &cobra.Command{
		Use:   "take-over-list --key FILE --accounts MEMBER/PATTERN --successor NUMBER --refs PREFIX",
		Short: "Write the file by which a successor takes over accounts",
		Long: `As a supervisor, print a CSV file with a TAKE_OVER for each position in some accounts. The successor agrees by giving
it to "tidewater submit". What is pledged or locked stays, so make another file when any of that has come back.`,
		Example: "  tidewater take-over-list --key supervisor.key --accounts '2/CLIENT-*' --successor 3 --refs ALDER-1- > clients.csv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			supervisor, err := readSigner(l.key)
			if err != nil {
				return err
			}
			if l.of = l.accounts.Member; !command.Flags().Changed("prefix") {
				l.prefix = fmt.Sprint(l.of, "-")
			}
			return l.runAsSupervisor(command, supervisor, func(ctx context.Context, c *client.Client, member instruction.Signer) error {
				defer debug.SetGCPercent(debug.SetGCPercent(thriftyGC))
				only := l.accounts.ID
				if strings.HasSuffix(only, "*") {
					only = ""
				}
				held, err := c.PositionsIn(withLongListings(ctx, command), member, only)
				if err == nil && only != "" && len(held.Positions) == 0 { // Perhaps it has an alias, which write then says.
					held, err = c.Positions(withLongListings(ctx, command), member)
				}
				if err != nil {
					return err
				}
				if !slices.ContainsFunc(held.Positions, func(p client.Position) bool { return instruction.AccountFits(l.accounts.ID, p.Account) }) {
					command.PrintErrf("No account that fits %v holds anything.\n", l.accounts)
				}
				return l.write(command.OutOrStdout(), held.Positions)
			})
		},
	}
	addSuccession(command, &l.accounts, &l.successor)
	command.Flags().StringVar(&l.refs, "refs", "", "the `PREFIX` of the successor's refs, which are numbered")
	command.Flags().StringVar(&l.prefix, "prefix", "", "the `TEXT` before each account's name at the successor, so that it meets none there (default: the member's number and a hyphen)")
	cli.Require(command, "refs")
	l.addFlags(command)
	return command
}

// shortened ends a name that is too long for an account with a digest of it, so that no two become one.
func shortened(name string) string {
	if len(name) <= instruction.MaxAccountIDLength {
		return name
	}
	digest := sha256.Sum256([]byte(name))
	end := fmt.Sprintf("-%X", digest[:8])
	return strings.ToValidUTF8(name[:instruction.MaxAccountIDLength-len(end)], "") + end
}

func (l *takeOverList) write(output io.Writer, positions []client.Position) error {
	from, to := fmt.Sprint(l.accounts.Member), fmt.Sprint(l.successor)
	var file bytes.Buffer // Nothing is printed unless all of it can be.
	lines, rows, hasAliases := csv.NewWriter(&file), 0, false
	_ = lines.Write([]string{"ref", "kind", "sender", "from_member", "from_account", "to_member", "to_account", "isin", "quantity", "currency", "amount"})
	for _, p := range positions {
		name := shortened(l.prefix + p.Account)
		if instruction.IsAlias(p.Account) { // It meets no other, and has no room for a prefix.
			name, hasAliases = p.Account, true
		}
		if !instruction.AccountFits(l.accounts.ID, p.Account) || instruction.IsKeptForPledges(p.Account) {
			continue
		} else if err := instruction.CheckAccountID(name); err != nil {
			return fmt.Errorf("--prefix: with it, %q: %w", p.Account, err)
		}
		for left := p.Quantity; left > 0; left -= min(left, instruction.MaxQuantity) {
			legs := []string{p.Asset, instruction.FormatAmount(p.Asset, min(left, instruction.MaxQuantity)), "", ""}
			if instruction.IsCurrency(p.Asset) {
				legs = []string{"", "", legs[0], legs[1]}
			}
			rows++
			_ = lines.Write(append([]string{fmt.Sprintf("%s%08d", l.refs, rows), instruction.TakeOver.String(), to,
				from, statement.Harmless(p.Account), to, statement.Harmless(name)}, legs...))
		}
	}
	if rows == 0 && hasAliases {
		return fmt.Errorf("--accounts: none that fits holds anything. Others have aliases, which only %s/A.* or the alias itself fits", from)
	}
	lines.Flush()
	_, err := file.WriteTo(output)
	return err
}
