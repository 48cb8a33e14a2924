package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/totals"
)

const usualForecastDays = 5

func newForecastCommand() *cobra.Command {
	var d memberDesk
	var days uint32
	var account string
	command := &cobra.Command{
		Use:   "forecast --key FILE",
		Short: "Forecast your cash by account and date, with the shortfall at each cut-off",
		Long: `Show what each cash account will hold, if no instruction comes and nothing fails. That counts trades,
payments, repos' legs, coupons, repayments, market claims and sweeps. A day on which nothing is due
to move in an account is left out.

What is unmatched, on hold or not yet approved is pending, and is in no other figure.
The forecast has no proof: it is the word of your own node, or of nodes with a third of stake.`,
		Example: "  tidewater forecast --key desk.key --days 2 --account HOUSE",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return d.runListing(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				f, err := d.forecastOf(ctx, c, signer, days, account)
				if err != nil {
					return err
				}
				output := bufio.NewWriter(command.OutOrStdout())
				if d.json {
					return errors.Join(json.NewEncoder(output).Encode(f), output.Flush())
				}
				return errors.Join(printForecast(output, f), output.Flush())
			})
		},
	}
	command.Flags().Uint32Var(&days, "days", usualForecastDays, "how many business days after today to cover, up to 60")
	command.Flags().StringVar(&account, "account", "", "only this cash `ACCOUNT`, with or without MEMBER/")
	d.addFlags(command)
	d.addStale(command)
	return command
}

// forecastOf takes and gives the desk's names for its accounts.
func (d *desk) forecastOf(ctx context.Context, c *client.Client, signer instruction.Signer, days uint32, account string) (f client.Forecast, err error) {
	if account, err = concealAccountFlag(d.names, signer.Member, account); err == nil {
		f, err = d.readForecast(ctx, c, signer, days, account)
	}
	for i := range f.Days {
		f.Days[i].Account = d.names.ShowAccount(instruction.Account{Member: signer.Member, ID: f.Days[i].Account})
	}
	slices.SortStableFunc(f.Days, func(a, b client.ForecastDay) int { return strings.Compare(a.Account, b.Account) })
	return f, err
}

// readForecast refuses an account that is not open, whose empty forecast would look like no shortfall.
func (d *desk) readForecast(ctx context.Context, c *client.Client, signer instruction.Signer, days uint32, account string) (client.Forecast, error) {
	shown := func(id string) string { return d.names.ShowAccount(instruction.Account{Member: signer.Member, ID: id}) }
	if account == "" {
		return c.Forecast(ctx, signer, days, "")
	}
	names := []string{account}
	if full := new(accountFlag); full.Set(account) == nil && full.Member == signer.Member {
		names = []string{full.ID, account}
	}
	for _, name := range names {
		if cash, err := c.CashAccount(ctx, signer, name); err != nil {
			return client.Forecast{}, err
		} else if cash == name {
			return c.Forecast(ctx, signer, days, name)
		} else if cash != "" {
			return client.Forecast{}, &instruction.FieldError{Field: "account", Problem: fmt.Sprintf("%q pays and is paid in %q: name that, or none", shown(name), shown(cash))}
		}
	}
	return client.Forecast{}, &instruction.FieldError{Field: "account", Problem: fmt.Sprintf("you have opened no account %q", shown(account))}
}

func printForecast(output io.Writer, f client.Forecast) error {
	fmt.Fprintf(output, "As of final height %d, on %v\n", f.Height, f.Today)
	if len(f.Days) == 0 {
		_, err := fmt.Fprintln(output, "No cash is due to move.")
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "account\tcurrency\tdate\topening\ttrades in\ttrades out\tpayouts in\tpayouts out\tswept\tclosing\tshortfall\tpending in\tpending out\t")
	for i, d := range f.Days {
		fmt.Fprintf(table, "%s\t%s\t%v\t", printable(d.Account), printable(d.Currency), d.Date)
		for _, sum := range []client.Sum{d.Opening, d.TradesIn, d.TradesOut, d.PayoutsIn, d.PayoutsOut, d.Swept, d.Closing, d.Shortfall, d.PendingIn, d.PendingOut} {
			fmt.Fprint(table, totals.InDecimals(d.Currency, sum.Big()), "\t")
		}
		if fmt.Fprintln(table); (i+1)%rowsAligned == 0 {
			table.Flush()
		}
	}
	return table.Flush()
}

func newPayoutsCommand() *cobra.Command {
	var d memberDesk
	command := &cobra.Command{
		Use:   "payouts --key FILE",
		Short: "List the announced coupons and repayments of your bonds",
		Long: `List the open payouts of the bonds that you issue, hold or are due to hold, with what you will get if your
trades settle on time. An issuer can cancel a payout until it is paying.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				const noAccount = " " // No identifier is that, so no days come.
				f, err := c.Forecast(ctx, signer, 0, noAccount)
				if err != nil {
					return err
				} else if d.json {
					return cli.PrintJSON(command.OutOrStdout(), map[string]any{"final_height": f.Height, "payouts": f.Payouts})
				}
				table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
				if fmt.Fprintf(table, "%d announced at final height %d\n", len(f.Payouts), f.Height); len(f.Payouts) > 0 {
					fmt.Fprintln(table, "isin\tkind\tref\trate\trecord date\tpayment date\tstep\tyour quantity\tyou get")
				}
				for _, p := range f.Payouts {
					record := "at once"
					if p.RecordDate != 0 {
						record = p.RecordDate.String()
					}
					fmt.Fprintf(table, "%s\t%s\t%s\t%s %s per %d\t%s\t%v\t%s\t%s\t%s\n", printable(p.ISIN), printable(p.Kind), printable(p.Ref), printable(p.Currency),
						instruction.FormatAmount(p.Currency, p.Amount), p.Per, record, p.PaymentDate, printable(p.Step), p.YourQuantity, totals.InDecimals(p.Currency, p.YourAmount.Big()))
				}
				return table.Flush()
			})
		},
	}
	d.addFlags(command)
	d.addStale(command)
	return command
}
