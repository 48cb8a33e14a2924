package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/nearmiss"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newTradesCommand() *cobra.Command {
	var d memberDesk
	var counterparty uint64
	command := &cobra.Command{
		Use:   "trades --key FILE",
		Short: "List your open trades, each with what it waits for",
		Long: `List the trades that you are a party to and that have had no ending, oldest first. Among them
are others' instructions that wait for you to match them.

The list has no proof: it is the word of your own node, or of nodes with a third of stake.
Check the terms against your own record before you match them.`,
		Example: "  tidewater trades --key desk.key --counterparty 2",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			only := &counterparty
			if !command.Flags().Changed("counterparty") {
				only = nil
			}
			return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				d.warnUnlessPresent(ctx, command, c)
				open, err := c.OpenTrades(ctx, signer, only)
				if err != nil {
					return err
				}
				if d.json {
					return cli.PrintJSON(command.OutOrStdout(), describeTrades(open, nearMisses(c, open)))
				}
				defer nameCounterparties(command.ErrOrStderr(), c.Verifier().Genesis(), signer.Member, open)
				return printTrades(command.OutOrStdout(), c.Verifier().Genesis().Calendar(), signer.Member, open, nearMisses(c, open))
			})
		},
	}
	command.Flags().Uint64Var(&counterparty, "counterparty", 0, "list only those with this `MEMBER`")
	d.addFlags(command)
	return command
}

// nearMisses has, for each unmatched trade of the list, the other side that comes nearest to it, if any does.
func nearMisses(c *client.Client, open client.OpenTrades) []*nearmiss.Miss {
	index, misses := nearmiss.NewIndex(c.Verifier().Genesis().Settlement), make([]*nearmiss.Miss, len(open.Trades))
	for i, t := range open.Trades {
		if t.Step == instruction.Unmatched {
			index.Add(&open.Trades[i].Instruction)
		}
	}
	for i, t := range open.Trades {
		if t.Step == instruction.Unmatched {
			misses[i] = index.Nearest(&t.Instruction)
		}
	}
	return misses
}

func describeTrades(open client.OpenTrades, misses []*nearmiss.Miss) map[string]any {
	trades := []map[string]string{}
	for i, t := range open.Trades {
		standing := []receipt.Field{{Name: "step", Value: t.Step.String()}, {Name: "lapses", Value: formatTime(t.Lapse)}}
		if t.SellersAmount > 0 {
			standing = append(standing, receipt.Field{Name: "sellers_amount", Value: fmt.Sprint(t.SellersAmount)})
		}
		if miss := misses[i]; miss != nil {
			standing = append(standing, receipt.Field{Name: "nearest", Value: miss.Ref}, receipt.Field{Name: "differs", Value: miss.Terms()})
		}
		trades = append(trades, asObject(slices.Concat(standing, receipt.Describe(&t.Instruction), receipt.DescribeProgress(t.Progress))))
	}
	return map[string]any{"final_height": open.Height, "trades": trades}
}

func printTrades(output io.Writer, calendar genesis.Calendar, member uint64, open client.OpenTrades, misses []*nearmiss.Miss) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d open at final height %d\n", len(open.Trades), open.Height)
	for i, t := range open.Trades {
		if i == 0 {
			fmt.Fprintln(table, "waits for\tref\tfrom\tto\tisin\tquantity\tcurrency\tamount\tlapses")
		}
		leg := statement.AsItSettles(receipt.OpenInstruction{Instruction: t.Instruction, Progress: t.Progress, SellersAmount: t.SellersAmount})
		t.Instruction, t.Progress = leg.Instruction, leg.Progress
		in, quantity, amount, lapses := t.Instruction, "", "", formatTime(t.Lapse)
		if t.Lapse >= instruction.MaxTime {
			lapses = "never"
		}
		if in.Quantity > 0 {
			quantity = fmt.Sprint(in.Quantity)
		}
		if in.Amount > 0 {
			amount = instruction.FormatAmount(in.Currency, in.Amount)
		}
		if in.Kind.IsPayout() {
			quantity, amount = "", amount+" per "+quantity
		} else if in.Kind == instruction.Sweep {
			amount = "all but " + instruction.FormatAmount(in.Currency, in.Amount)
		}
		fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%s\t%s\t%s\t%s\t%s\n", awaited(calendar, member, t), printable(in.Ref),
			accountIfAny(in.From), accountIfAny(in.To), in.ISIN, quantity, in.Currency, amount, lapses)
	}
	for i, miss := range misses {
		if in := &open.Trades[i].Instruction; miss != nil && in.Sender() == member {
			fmt.Fprintf(table, "%s nearly matches %s, which has another %s.\n", printable(in.Ref), printable(miss.Ref), miss.Terms())
		}
	}
	return table.Flush()
}

func accountIfAny(account instruction.Account) string {
	if account.ID == "" {
		return ""
	}
	return account.String()
}

// awaited says what a trade waits for, and from whom. A repo comes as its present leg.
func awaited(calendar genesis.Calendar, member uint64, t client.OpenTrade) (text string) {
	in := &t.Instruction
	name := func(members []uint64) string {
		switch {
		case len(members) != 1:
			return "both"
		case members[0] == member:
			return "you"
		}
		return fmt.Sprint("member ", members[0])
	}
	who, due := name(statement.Awaited(receipt.OpenInstruction{Instruction: *in, Step: t.Step, Progress: t.Progress})), max(in.Schedule.Due, in.Record)
	switch {
	case t.Step == instruction.AwaitingApproval:
		text = fmt.Sprint("approval of this ", in.Kind)
		if in.Target != "" {
			text += " of " + printable(in.Target)
		}
	case t.Step == instruction.AwaitingTurn:
		text = fmt.Sprint("the settlement clock to reach this ", in.Kind)
	case t.Step == instruction.Unmatched && in.Kind.Receives():
		text = who + " to deliver"
	case t.Step == instruction.Unmatched:
		text = who + " to receive"
	case t.Step == instruction.AwaitingDate:
		text = formatTime(due)
		if due < time.Now().UnixMilli() {
			text = "the next business day"
		} else if calendar.IsEndOfDay(due) {
			text = calendar.DateAt(due).String()
		}
	case t.Step == instruction.OnHold:
		text = who + " to release"
	case t.Step == instruction.AwaitingSecurities:
		text = fmt.Sprintf("%d securities from %s", in.Quantity-t.Progress.Total.Quantity, who)
	case t.Step == instruction.AwaitingLink && in.Kind == instruction.Claim:
		text = "the payout, to pass it on for " + printable(in.Target)
	case t.Step == instruction.AwaitingLink:
		text = "a linked trade"
	case t.Step == instruction.Standing:
		text = "each cut-off, to sweep"
	case t.Step == instruction.Failing:
		text = "the next business day, or an obstacle to pass (failing)"
	case t.Step.IsFailing():
		text = fmt.Sprintf("the next business day (%v)", t.Step)
	case t.Step == instruction.Paying:
		text = "the last holder to be paid"
	default:
		text = "cash from " + who
	}
	if t.Progress.Closing {
		text += " (to close the repo)"
	}
	if t.Progress.Cancelling != 0 {
		text += ", or " + name(statement.Acting(in, instruction.BothSides&^t.Progress.Cancelling)) + " to cancel too"
	}
	return text
}
