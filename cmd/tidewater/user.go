package main

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newUserCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "user",
		Short: "Say who may read, instruct and approve for your firm",
		Long: `A member's own key is its root. It can add users, each with a key of its own, and then be locked away.
The ledger enforces their rights: see docs/keys.md. To sign offline, give --draft.`,
	}
	command.AddCommand(newUserAddCommand(), newUserRevokeCommand(), newUserPolicyCommand(), newUserListCommand())
	return command
}

type userAddition struct {
	submission
	rights               instruction.Rights
	in                   instruction.Instruction
	role, until          string
	eachLimit, dayLimits []string
}

func newUserAddCommand() *cobra.Command {
	var a userAddition
	command := &cobra.Command{
		Use:   "add --key ROOT --ref REF --name NAME --public-key KEY --role ROLE",
		Short: "Add a user, or replace all the rights of one",
		Long: `Add the key that "tidewater keygen user" has made. For a key that is a user already, this replaces all its rights.

A user that may instruct needs a colleague's approval to give more than its limits, and to give any of an asset for which
it has no limit. ASSET is a currency, an ISIN, or "bonds" for all other bonds together.`,
		Example: `  tidewater user add --key root.key --ref U-1 --name anna --public-key 3d40… --role instruct \
    --accounts 'CLIENT-*' --prefix A- --limit EUR=1000000 --daily-limit EUR=5000000 --limit bonds=1000000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := a.readRights(); err != nil {
				return err
			}
			a.in.Kind, a.in.Rights = instruction.AddUser, &a.rights
			return a.run(command, a.in)
		},
	}
	flags := command.Flags()
	flags.StringVar(&a.rights.Name, "name", "", "the user's `NAME`, which proofs show")
	requirePublicKey(command, &a.in, "its public `KEY`, as keygen printed it")
	flags.StringVar(&a.role, "role", "", "its `ROLE`: read, instruct, approve or root. Each includes those before")
	flags.StringSliceVar(&a.rights.Accounts, "accounts", nil, "the `ACCOUNTS` that it may use and read, such as HOUSE,CLIENT-* (default: all)")
	flags.StringVar(&a.rights.Prefix, "prefix", "", "the `TEXT` with which its refs must begin; needed with --accounts")
	flags.StringVar(&a.until, "until", "", "the last `DATE` or time at which the key counts (default: no end)")
	flags.StringArrayVar(&a.eachLimit, "limit", nil, "what it may give alone in one instruction, as `ASSET=AMOUNT`; repeatable")
	flags.StringArrayVar(&a.dayLimits, "daily-limit", nil, "what it may give alone in one day, as `ASSET=AMOUNT` (default: the same as --limit)")
	// --unlimited spares a user every approval, which is no gain to measure. It is off by default, because that one key
	// can then empty its accounts. Give it to a gateway whose back office has four eyes of its own. See journal/users.md.
	flags.BoolVar(&a.rights.Unlimited, "unlimited", false, "let it give any amount without approval")
	cli.Require(command, "name", "role")
	a.addFlags(command)
	return command
}

func (a *userAddition) readRights() (err error) {
	if a.rights.Role, err = instruction.ParseUserRole(a.role); err != nil {
		return err
	}
	if a.rights.Accounts != nil && a.rights.HasAllAccounts() {
		return errors.New("--accounts: the value is empty; give some, or leave the flag out for all")
	}
	if a.rights.Limits, err = parseLimits(a.eachLimit, a.dayLimits); err != nil || a.until == "" {
		return err
	}
	if exact, err := time.Parse(time.RFC3339, a.until); err == nil {
		a.rights.Until = max(exact.UnixMilli(), 1)
		return nil
	}
	file, err := a.loadGenesis()
	if err != nil {
		return err
	}
	_, end, err := boundsOfDay(file.Calendar(), a.until)
	if err != nil {
		return fmt.Errorf("--until: %q is neither a date like 2027-12-31 nor a time like 2027-12-31T18:00:00Z", a.until)
	}
	a.rights.Until = max(end-1, 1)
	return nil
}

// parseLimits pairs the limits for one instruction with those for a day. Either stands for both if it is alone.
func parseLimits(each, daily []string) (limits []instruction.Limit, _ error) {
	amounts := [2]map[string]uint64{{}, {}}
	for kind, settings := range [][]string{each, daily} {
		for _, setting := range settings {
			asset, text, _ := strings.Cut(setting, "=")
			amount, err := instruction.ParseAmount(asset, text)
			if _, repeated := amounts[kind][asset]; err != nil || repeated {
				return nil, fmt.Errorf("the limit %q must be ASSET=AMOUNT, once for each asset: %w", setting, cmp.Or(err, errors.New("it is repeated")))
			}
			if amounts[kind][asset] = amount; !slices.ContainsFunc(limits, func(l instruction.Limit) bool { return l.Asset == asset }) {
				limits = append(limits, instruction.Limit{Asset: asset, Each: amount, Daily: amount})
			}
		}
	}
	for i := range limits {
		if amount, given := amounts[1][limits[i].Asset]; given {
			limits[i].Daily = amount
		}
	}
	return limits, nil
}

func newUserRevokeCommand() *cobra.Command {
	s, in := submission{makesUpRef: true}, instruction.Instruction{Kind: instruction.RevokeUser}
	var name string
	command := &cobra.Command{
		Use:   "revoke --key ROOT (--name NAME | --public-key KEY | --user NUMBER)",
		Short: "End a key for good, and stop what it has left waiting",
		Long: `From the next block on, the key can neither sign nor read. What it has left unapproved or unmatched is cancelled, and
its matched trades go on hold. Other users are not affected. To retire a key and let its trades settle, give it an --until instead.

One root is always enough to revoke a user that is no root, and any user may revoke itself. Roots can also
revoke the member's own key: give its version as --user.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			key := in.Key
			if in.Key = (instruction.Key{}); key != in.Key {
				in.Version = key.UserNumber()
			}
			// Another user may have the key's number, so the whole key is looked up unless this may be offline.
			if name != "" || key != in.Key && s.draft == "" && !s.signOnly {
				if in.Version, err = s.findUser(command, name, key); err != nil {
					return err
				}
			}
			return s.run(command, in)
		},
	}
	command.Flags().StringVar(&name, "name", "", "the user's `NAME`, which takes the network to look up")
	addPublicKey(command, &in, "the user's public `KEY`")
	command.Flags().Uint64Var(&in.Version, "user", 0, "the user's `NUMBER`")
	command.MarkFlagsOneRequired("name", "public-key", "user")
	command.MarkFlagsMutuallyExclusive("name", "public-key", "user")
	s.addFlags(command)
	return command
}

func newUserPolicyCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.SetPolicy}
	command := s.command(&in, cobra.Command{
		Use:   "policy --key ROOT --ref REF --roots NUMBER --free-deliveries (approve | allow)",
		Short: "Say how many roots must agree, and whether free deliveries need approval",
		Long: `With --roots above 1, a root that gives anything away, or changes who may act, awaits the approval of other
roots. Your own key counts as one. For two out of three, first add two users with --role root.`,
		Example: "  tidewater user policy --key root.key --ref U-2 --roots 2 --free-deliveries approve",
	})
	command.Flags().Uint8Var(&in.Policy.Roots, "roots", 0, "the `NUMBER` of root keys that must agree")
	command.Flags().Func("free-deliveries", "the `RULE` for users' free deliveries to other members: approve each, or allow them within limits", func(rule string) error {
		if in.Policy.ApproveFreeDeliveries = rule == "approve"; rule != "approve" && rule != "allow" {
			return errors.New("must be approve or allow")
		}
		return nil
	})
	cli.Require(command, "roots", "free-deliveries") // Both, since it replaces the whole policy.
	s.addFlags(command)
	return command
}

var limitInUnits = regexp.MustCompile(`(\w+)=(\d+)/(\d+)`)

// limitsInDecimals writes a receipt's field of limits as they were typed.
func limitsInDecimals(field string) string {
	return limitInUnits.ReplaceAllStringFunc(field, func(limit string) string {
		parts := limitInUnits.FindStringSubmatch(limit)
		each, _ := strconv.ParseUint(parts[2], 10, 64)
		daily, _ := strconv.ParseUint(parts[3], 10, 64)
		return fmt.Sprintf("%s=%s/%s", parts[1], instruction.FormatAmount(parts[1], each), instruction.FormatAmount(parts[1], daily))
	})
}
