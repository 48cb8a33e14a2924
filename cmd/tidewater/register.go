package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newRegisterCommand() *cobra.Command {
	var s submission
	var isin string
	var terms instruction.BondTerms
	command := &cobra.Command{
		Use:   "register --key FILE --ref REF [--isin ISIN] --currency CODE",
		Short: "Enter a bond, with its terms, or a currency in the register",
		Long: `Enter a bond in the register, as its issuer. Without --isin, enter a currency, as its cash agent.

The ledger refuses to issue or trade less than the minimum, or what is not a multiple. You can mend the terms
until the bond is issued. A bond that was issued without terms can be given them once. For a minimum, or
for other face decimals, the operators must first assign it to you again. A registration replaces all the terms,
so it is refused if it leaves out one that the bond has.`,
		Example: "  tidewater register --key issuer.key --ref B-1 --isin US0378331005 --currency USD --maturity 2032-03-15 --minimum 2000 --multiple 1000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			in := instruction.Instruction{Kind: instruction.Register, Governance: instruction.Governance{Asset: cmp.Or(isin, terms.Currency)}}
			if isin != "" || terms != (instruction.BondTerms{Currency: terms.Currency}) {
				terms.Multiple = cmp.Or(terms.Multiple, 1)
				terms.Minimum, in.BondTerms = cmp.Or(terms.Minimum, terms.Multiple), &terms
			}
			if leftOut := slices.DeleteFunc(slices.Clone(bondTermFlags), command.Flags().Changed); isin != "" && len(leftOut) > 0 {
				s.consult = func(in *instruction.Instruction, signer instruction.Signer) error {
					return s.checkTermsStay(command, in, signer, leftOut)
				}
			}
			return s.run(command, in)
		},
	}
	flags := command.Flags()
	flags.StringVar(&isin, "isin", "", "the bond's `ISIN`")
	flags.StringVar(&terms.Currency, "currency", "", "the three-letter `CODE` of the currency, or of the bond's")
	flags.Func("maturity", "the `DATE` on which the bond matures, or never (default: never)", func(text string) error {
		if terms.Maturity = 0; text == "never" {
			return nil
		}
		return terms.Maturity.UnmarshalText([]byte(text))
	})
	flags.Uint64Var(&terms.Minimum, "minimum", 0, "the least quantity that can be traded, in the bond's units (default: the multiple)")
	flags.Uint64Var(&terms.Multiple, "multiple", 0, "what every quantity must be a multiple of, in the bond's units (default 1)")
	flags.Uint8Var(&terms.FaceDecimals, "face-decimals", 0, "2 if every quantity of it, even the minimum, is in hundredths of face amount; only the operators can let you change this")
	cli.Require(command, "currency")
	s.addFlags(command)
	return command
}

var bondTermFlags = []string{"maturity", "minimum", "multiple", "face-decimals"}

// checkTermsStay keeps a registration from putting a default in place of a term that it leaves out. It replaces all of a
// bond's terms, and fixes them again: a bond that lost its decimals would have gateways move a hundredth of each face amount.
func (s *submission) checkTermsStay(command *cobra.Command, in *instruction.Instruction, signer instruction.Signer, leftOut []string) error {
	var lost []string
	run := s.desk.run
	if s.signOnly || s.draft != "" {
		run = s.ifOnline
	}
	err := run(command, func(ctx context.Context, c *client.Client) error {
		found, err := c.Assets(ctx, in.Asset)
		if err == nil && len(found) > 0 && found[0].Terms != nil {
			lost = termsLost(found[0].Terms, in.BondTerms, leftOut)
		}
		if (err != nil || lost != nil) && hasReceipt(ctx, c, signer, in.Ref) { // A repeat changes nothing.
			lost, err = nil, nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("without --%s, the register must say which terms the bond has: %w", strings.Join(leftOut, " and --"), err)
	} else if lost != nil {
		return fmt.Errorf("%s for this bond, so give that, or the new value: a registration replaces all terms", strings.Join(lost, ", and "))
	}
	return nil
}

func termsLost(registered, given *instruction.BondTerms, leftOut []string) (lost []string) {
	before, after := asObject(receipt.DescribeBondTerms(registered)), asObject(receipt.DescribeBondTerms(given))
	for _, flag := range leftOut {
		name := strings.ReplaceAll(flag, "-", "_")
		if wasDefault := name == "minimum" && registered.Minimum == 1; before[name] != after[name] && !wasDefault {
			lost = append(lost, fmt.Sprintf("--%s: the register has %s", flag, before[name]))
		}
	}
	return lost
}

func hasReceipt(ctx context.Context, c *client.Client, signer instruction.Signer, ref string) bool {
	status, _ := c.Status(ctx, signer, ref)
	return status.Receipt != nil
}

func newAssetsCommand() *cobra.Command {
	var d desk
	command := &cobra.Command{
		Use:     "assets [ISIN or CURRENCY]",
		Short:   "List the registered bonds and currencies",
		Long:    "List the registered bonds and currencies, on the word of your own node or of nodes with a third of stake.",
		Example: "  tidewater assets US0378331005",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, only []string) error {
			return d.run(command, func(ctx context.Context, c *client.Client) error {
				assets, err := c.Assets(ctx, strings.Join(only, ""))
				switch {
				case err != nil:
					return err
				case len(only) > 0 && len(assets) == 0:
					return fmt.Errorf("%s is not in the register", only[0])
				case d.json:
					return cli.PrintJSON(command.OutOrStdout(), map[string]any{"assets": describeAssets(assets)})
				}
				firms, err := firmsOf(ctx, c)
				return cmp.Or(err, printAssets(command.OutOrStdout(), assets, firms))
			})
		},
	}
	d.addFlags(command)
	d.addStale(command)
	return command
}

func describeAssets(assets []client.Asset) []map[string]string {
	described := make([]map[string]string, len(assets))
	for i, asset := range assets {
		described[i] = asObject(receipt.DescribeBondTerms(asset.Terms))
		if described[i]["asset"] = asset.Name; asset.Owner != nil {
			described[i]["owner"] = strconv.FormatUint(*asset.Owner, 10)
		}
		if asset.Repaid {
			described[i]["repaid"] = "true"
		}
	}
	return described
}

func printAssets(output io.Writer, assets []client.Asset, firms firms) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "asset\tissuer or agent\tcurrency\tmaturity\tminimum\tmultiple\tstatus\tface decimals")
	for _, asset := range assets {
		terms, owner, status := asObject(receipt.DescribeBondTerms(asset.Terms)), "none", "active"
		if asset.Owner != nil {
			owner = firms.name(*asset.Owner)
		}
		if asset.Repaid {
			status = "repaid"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", asset.Name, owner, printable(terms["currency"]), terms["maturity"], terms["minimum"], terms["multiple"], status, terms["face_decimals"])
	}
	return table.Flush()
}

func newMembersCommand() *cobra.Command {
	var d desk
	command := &cobra.Command{
		Use:   "members",
		Short: "List the members",
		Long:  "List the members, on the word of your own node or of nodes with a third of stake.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return d.run(command, func(ctx context.Context, c *client.Client) error {
				members, err := c.Members(ctx)
				switch {
				case err != nil:
					return err
				case d.json:
					return cli.PrintJSON(command.OutOrStdout(), map[string]any{"members": members})
				}
				return printMembers(command.OutOrStdout(), members)
			})
		},
	}
	d.addFlags(command)
	d.addStale(command)
	return command
}

func printMembers(output io.Writer, members []client.Member) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "member\tname\tbic\troles\tstatus")
	for _, m := range members {
		status := "active"
		if m.Suspended {
			status = "suspended"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", m.ID, printable(m.Name), printable(m.BIC), printable(strings.Join(m.Roles, " ")), status)
	}
	return table.Flush()
}

// firms has the members' names, by their numbers.
type firms map[uint64]string

func firmsOf(ctx context.Context, c *client.Client) (firms, error) {
	members, err := c.Members(ctx)
	names := firms{}
	for _, member := range members {
		names[member.ID] = member.Name
	}
	return names, err
}

// name gives the number too, since two firms may have one name.
func (f firms) name(member uint64) string {
	if f[member] == "" {
		return fmt.Sprint("member ", member)
	}
	return fmt.Sprintf("%s (%d)", printable(f[member]), member)
}
