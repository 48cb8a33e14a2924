package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newUserListCommand() *cobra.Command {
	var d memberDesk
	command := &cobra.Command{
		Use:   "list --key FILE",
		Short: "List your firm's policy, and its users that are not revoked",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				all, err := c.Users(ctx, signer)
				if err != nil {
					return err
				}
				for i := range all.Users {
					all.Users[i].Rights = *d.names.Rights(signer.Member, &all.Users[i].Rights)
				}
				return printUsers(command.OutOrStdout(), all, d.json)
			})
		},
	}
	d.addFlags(command)
	d.addStale(command)
	return command
}

func printUsers(output io.Writer, all client.Users, asJSON bool) error {
	fields := []receipt.Field{{Name: "roots", Value: fmt.Sprint(all.Policy.Roots)},
		{Name: "approve_free_deliveries", Value: fmt.Sprint(all.Policy.ApproveFreeDeliveries)}, {Name: "own_key_revoked", Value: fmt.Sprint(all.OwnKeyRevoked)}}
	policy, users := asObject(fields), []map[string]string{}
	slices.SortFunc(all.Users, func(a, b client.User) int { return strings.Compare(a.Name, b.Name) })
	for _, user := range all.Users {
		own := append(receipt.DescribeRights(&user.Rights),
			receipt.Field{Name: "user", Value: fmt.Sprint(user.Key.UserNumber())}, receipt.Field{Name: "key", Value: hex.EncodeToString(user.Key[:])})
		fields, users = slices.Concat(fields, []receipt.Field{{}}, own), append(users, asObject(own))
	}
	if asJSON {
		return cli.PrintJSON(output, map[string]any{"policy": policy, "users": users})
	}
	return printFields(output, fields)
}

// findUser asks the network for the number of the user with a name or a key. If there is none, and --ref is that of
// a revocation, it is the user whom that revoked.
func (s *submission) findUser(command *cobra.Command, name string, key instruction.Key) (number uint64, _ error) {
	err := (&memberDesk{desk: s.desk, key: s.keys[0]}).run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
		all, err := c.Users(ctx, signer)
		at := slices.IndexFunc(all.Users, func(user client.User) bool { return user.Name == name || user.Key == key })
		if at < 0 && (err == nil || errors.Is(err, client.ErrStale)) && s.ref != "" { // This may be the revocation's own ref, sent again.
			var first client.Status
			first, err = c.Status(ctx, signer, s.ref)
			if r := first.Receipt; r != nil && r.Instruction.Kind == instruction.RevokeUser && (name != "" || r.Instruction.Version == key.UserNumber()) {
				number = r.Instruction.Version
				return nil
			}
		}
		if at < 0 {
			return cmp.Or(err, errors.New("there is no such user, or it has been revoked already"))
		}
		number = all.Users[at].Key.UserNumber()
		return nil
	})
	return number, err
}
