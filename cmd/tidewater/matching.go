package main

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newDeliverCommand() *cobra.Command {
	return newOneSidedCommand(instruction.Deliver, "deliver", "receive", "Instruct the seller's side of a delivery versus payment")
}

func newReceiveCommand() *cobra.Command {
	return newOneSidedCommand(instruction.Receive, "receive", "deliver", "Instruct the buyer's side of a delivery versus payment")
}

func newOneSidedCommand(kind instruction.Kind, name, other, short string) *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: kind}
	command := s.command(&in, cobra.Command{
		Use:   name + " --key FILE --ref REF --from MEMBER/ACCOUNT --to MEMBER/ACCOUNT --isin ISIN --quantity N --currency CODE --amount N",
		Short: short,
		Long: short + `. It settles when the other firm runs
` + other + ` with the same accounts, bond, quantity, currency and amount; the refs may differ.
Both legs move or neither does, and nothing is reserved meanwhile.

The command waits until the instruction is matched, cancelled or expired, or for --timeout if that
is given. Running it again is always safe. The exit status is 0 only if the trade settled, or with
--no-wait if it is unmatched.`,
		Example: "  tidewater " + name + " --key desk.key --ref T-7 --from 1/10 --to 2/20 --isin US0378331005 --quantity 500 --currency USD --amount 4975000",
	})
	requireFrom(command, &in, "the seller's account, which delivers and is paid")
	requireTo(command, &in, "the buyer's account, which receives and pays")
	requireSecurities(command, &in)
	requireCash(command, &in)
	s.addNoWait(command)
	s.addFlags(command, waitsForOthers)
	return command
}

func newCancelCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.Cancel}
	command := s.command(&in, cobra.Command{
		Use:   "cancel --key FILE --ref REF --target REF",
		Short: "Cancel an instruction of yours that is still unmatched",
		Long: `Cancel a deliver or receive of yours that is still unmatched. The cancellation has a ref and a
receipt of its own: "settled" means that the target is cancelled. If the match came first, there
is "nothing to cancel". Either way, status gives the target's receipt.`,
		Example: "  tidewater cancel --key desk.key --ref T-7-cancel --target T-7",
	})
	command.Flags().StringVar(&in.Target, "target", "", "the `REF` of the instruction to cancel")
	require(command, "target")
	s.addFlags(command, settlesAtOnce)
	return command
}

func newUnmatchedCommand() *cobra.Command {
	var d desk
	var key string
	var counterparty uint64
	command := &cobra.Command{
		Use:   "unmatched --key FILE",
		Short: "List your instructions that wait for a match, and others' that wait for you",
		Long: `List the one-sided instructions that you are a party to and that have no match yet, oldest first.

The list is one node's word. Check the terms against your own record before you match them.`,
		Example: "  tidewater unmatched --key desk.key --counterparty 2",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			signer, err := readSigner(key)
			if err != nil {
				return err
			}
			only := &counterparty
			if !command.Flags().Changed("counterparty") {
				only = nil
			}
			return d.run(command, func(ctx context.Context, c *client.Client) error {
				waiting, err := c.Unmatched(ctx, signer, only)
				if err != nil {
					return err
				}
				if d.json {
					return printJSON(command.OutOrStdout(), describeWaiting(waiting))
				}
				return printWaiting(command.OutOrStdout(), signer.Member, waiting)
			})
		},
	}
	command.Flags().StringVar(&key, "key", "", "your key `FILE`")
	command.Flags().Uint64Var(&counterparty, "counterparty", 0, "list only those with this `MEMBER`")
	d.addFlags(command)
	require(command, "key")
	return command
}

// describeUnsettled lists an instruction's terms and expiry.
func describeUnsettled(in *instruction.Instruction) []receipt.Field {
	return append(receipt.Describe(in), receipt.Field{Name: "expiry", Value: formatTime(in.Expiry)})
}

func asObject(fields []receipt.Field) map[string]string {
	object := map[string]string{}
	for _, field := range fields {
		object[field.Name] = field.Value
	}
	return object
}

func describeWaiting(waiting client.Waiting) map[string]any {
	instructions := []map[string]string{}
	for _, in := range waiting.Instructions {
		instructions = append(instructions, asObject(describeUnsettled(&in)))
	}
	return map[string]any{"final_height": waiting.Height, "instructions": instructions, "omitted": waiting.Omitted}
}

func printWaiting(output io.Writer, member uint64, waiting client.Waiting) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d unmatched at final height %d\n", len(waiting.Instructions)+waiting.Omitted, waiting.Height)
	for i, in := range waiting.Instructions {
		if i == 0 {
			fmt.Fprintln(table, "waits for\tref\tfrom\tto\tisin\tquantity\tcurrency\tamount\texpiry")
		}
		awaited, action := in.To.Member, "receive"
		if in.Kind == instruction.Receive {
			awaited, action = in.From.Member, "deliver"
		}
		who := fmt.Sprint("member ", awaited)
		if awaited == member {
			who = "you"
		}
		fmt.Fprintf(table, "%s to %s\t%s\t%d/%d\t%d/%d\t%s\t%d\t%s\t%d\t%s\n", who, action, printable(in.Ref),
			in.From.Member, in.From.Number, in.To.Member, in.To.Number, in.ISIN, in.Quantity, in.Currency, in.Amount, formatTime(in.Expiry))
	}
	if waiting.Omitted > 0 {
		fmt.Fprintf(table, "%d more did not fit: give --counterparty.\n", waiting.Omitted)
	}
	return table.Flush()
}
