package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/aliases"
	"github.com/tidewater-clearing/tidewater/internal/desk/book"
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
are others' instructions that wait for you to match them. With --json, priority and partial are
as the instruction was signed, even after a modify.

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
				if !command.Flags().Changed("timeout") { // The usual limit is then for each page of a large book.
					untimed, cancel := context.WithCancel(context.WithoutCancel(ctx))
					defer context.AfterFunc(command.Context(), cancel)()
					ctx = untimed
				}
				open, err := book.Read(ctx, c, signer, client.TradeFilter{Counterparty: only}, d.timeout)
				if err != nil {
					return err
				}
				defer open.Close()
				list := &tradeList{open: open, file: c.Verifier().Genesis(), member: signer.Member, names: d.names}
				if err := list.print(command, d.json); err != nil || d.json || open.Len == 0 {
					return err
				}
				ctx, cancel := context.WithTimeout(ctx, cmp.Or(d.timeout, math.MaxInt64))
				defer cancel()
				return list.nameCounterparties(ctx, c, command.ErrOrStderr())
			})
		},
	}
	command.Flags().Uint64Var(&counterparty, "counterparty", 0, "list only those with this `MEMBER`")
	d.addFlags(command)
	d.addStale(command)
	d.addOf(command)
	return command
}

// A tradeList prints a book a row at a time, since other members can make it a million rows long.
type tradeList struct {
	open   *book.Book
	file   *genesis.File
	member uint64
	names  *aliases.Names

	unmatched *nearmiss.Index
	parties   map[uint64]bool
}

// index must precede any writing.
func (l *tradeList) index() error {
	l.unmatched, l.parties = nearmiss.NewIndex(l.file.Settlement), map[uint64]bool{}
	return l.open.Each(l.note)
}

func (l *tradeList) print(command *cobra.Command, asJSON bool) error {
	if err := l.index(); err != nil {
		return err
	}
	output, write := bufio.NewWriter(command.OutOrStdout()), l.writeTable
	if asJSON {
		write = l.writeJSON
	}
	if err := errors.Join(write(output), output.Flush()); err != nil {
		return err
	}
	if l.unmatched.IsPartial() {
		command.PrintErrln("note: with so many unmatched sides, only each member's oldest were searched for near matches.")
	}
	return nil
}

func (l *tradeList) nameCounterparties(ctx context.Context, c *client.Client, output io.Writer) error {
	members, err := c.Members(ctx)
	if err != nil {
		return fmt.Errorf("the trades are listed, but not who their members are: %w", err)
	}
	for _, m := range members {
		if !l.parties[m.ID] {
			continue
		}
		if m.ID != l.member && m.Name != "" {
			fmt.Fprintf(output, "Member %d is %s.\n", m.ID, printable(m.Name))
		}
		if m.Suspended {
			fmt.Fprintf(output, "Member %d is suspended.\n", m.ID)
		}
	}
	return nil
}

func (l *tradeList) note(t *client.OpenTrade) error {
	in := &t.Instruction
	if in.Kind.HasFrom() && in.Kind.HasTo() {
		l.parties[in.From.Member], l.parties[in.To.Member] = true, true
	}
	if t.Step == instruction.Unmatched {
		l.unmatched.Add(in)
	}
	return nil
}

// nearMiss returns the other side that comes nearest to an unmatched trade, or nil.
func (l *tradeList) nearMiss(t *client.OpenTrade) *nearmiss.Miss {
	if t.Step != instruction.Unmatched {
		return nil
	}
	return l.unmatched.Nearest(&t.Instruction)
}

// writeJSON writes what cli.PrintJSON would.
func (l *tradeList) writeJSON(output io.Writer) error {
	fmt.Fprintf(output, "{\n  \"final_height\": %d,\n  \"trades\": [", l.open.Height)
	separator, end, calendar := "", "]", l.file.Calendar()
	err := l.open.Each(func(t *client.OpenTrade) error {
		text, err := json.MarshalIndent(describeTrade(new(l.names.Trade(*t)), l.nearMiss(t), calendar), "    ", "  ")
		if err == nil {
			_, err = fmt.Fprintf(output, "%s\n    %s", separator, text)
		}
		separator, end = ",", "\n  ]"
		return err
	})
	if err == nil {
		_, err = fmt.Fprintf(output, "%s\n}\n", end)
	}
	return err
}

func describeTrade(t *client.OpenTrade, miss *nearmiss.Miss, calendar genesis.Calendar) map[string]string {
	standing := []receipt.Field{{Name: "step", Value: t.Step.String()}, {Name: "lapses", Value: formatTime(t.Lapse)}}
	leg := statement.AsLeg(&receipt.Receipt{Instruction: t.Instruction, Progress: t.Progress})
	if t.Progress.Closing {
		leg.Progress.FromCash, leg.Progress.ToCash = t.Progress.ToCash, t.Progress.FromCash
	}
	if due := leg.Instruction.Schedule.Due; due != 0 {
		standing = append(standing, receipt.Field{Name: "settlement_date", Value: calendar.DateAt(due).String()})
	}
	if due := t.Instruction.Schedule.Repo.Due; due != 0 {
		standing = append(standing, receipt.Field{Name: "closing_date", Value: calendar.DateAt(due).String()})
	}
	if t.SellersAmount > 0 {
		standing = append(standing, receipt.Field{Name: "sellers_amount", Value: fmt.Sprint(t.SellersAmount)})
	}
	if miss != nil {
		standing = append(standing, receipt.Field{Name: "nearest", Value: miss.Ref}, receipt.Field{Name: "differs", Value: miss.Terms()})
	}
	row := asObject(slices.Concat(standing, receipt.Describe(&leg.Instruction), receipt.DescribeProgress(leg.Progress)))
	row["sender"] = fmt.Sprint(t.Instruction.Sender())
	return row
}

// rowsAligned is how many rows are held back to align their columns.
const rowsAligned = 10_000

func (l *tradeList) writeTable(output io.Writer) error {
	table, calendar, rows := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), l.file.Calendar(), 0
	fmt.Fprintf(table, "%d open at final height %d\n", l.open.Len, l.open.Height)
	if l.open.Len > 0 {
		fmt.Fprintln(table, "waits for\tref\tfrom\tto\tisin\tquantity\tcurrency\tamount\tlapses")
	}
	err := l.open.Each(func(t *client.OpenTrade) error {
		writeTrade(table, calendar, l.member, l.names.Trade(*t))
		if rows++; rows%rowsAligned == 0 {
			return table.Flush()
		}
		return nil
	})
	if err := errors.Join(err, table.Flush()); err != nil {
		return err
	}
	return l.open.Each(func(t *client.OpenTrade) (err error) {
		if t.Instruction.Sender() != l.member {
			return nil
		}
		if miss := l.nearMiss(t); miss != nil {
			_, err = fmt.Fprintf(output, "%s nearly matches %s, which has another %s.\n", printable(t.Instruction.Ref), printable(miss.Ref), miss.Terms())
		}
		return err
	})
}

func writeTrade(table io.Writer, calendar genesis.Calendar, member uint64, t client.OpenTrade) {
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
	if in.Lock != nil {
		in.Currency, amount = in.Lock.Currency, instruction.FormatAmount(in.Lock.Currency, in.Lock.Amount)+" outside"
	} else if figures := in.Kind.Effect().Figures; figures == instruction.AsRate {
		quantity, amount = "", amount+" per "+quantity
	} else if figures == instruction.AsKept {
		amount = "all but " + instruction.FormatAmount(in.Currency, in.Amount)
	}
	fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%s\t%s\t%s\t%s\t%s\n", awaited(calendar, member, t), printable(in.Ref),
		accountIfAny(in.From), accountIfAny(in.To), in.ISIN, quantity, in.Currency, amount, lapses)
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
			text = "the next business day, or the end of a restart's pause"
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
	case t.Step == instruction.Locked || t.Step == instruction.BeingPaid:
		text = fmt.Sprintf("member %d, its agent (%v)", in.Lock.Agent, t.Step)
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
