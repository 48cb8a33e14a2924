package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/agent"
	"github.com/tidewater-clearing/tidewater/keys"
)

type agentCommand struct {
	memberDesk
	options                            agent.Options
	listen, accounts, network, folders string
}

func newAgentCommand() *cobra.Command {
	var a agentCommand
	command := &cobra.Command{
		Use:   "agent DIR --key FILE --accounts FILE.csv (--cash-genesis FILE | --folders DIR)",
		Short: "Pay for locked bonds in another system, and unlock them",
		Long: `Act as the agent of trades that are paid outside the ledger, until interrupted. For each lock that
names you and has your hashes, it has the payment made once. It then reveals the secret that delivers
the bonds, or if the payment is refused the one that returns them. While it can't tell, it reveals neither.

It may be killed at any moment. Back up DIR/secrets.key, which it makes at its first start.

--accounts has a line for each member that buys or sells:
  with --cash-genesis   member,account,key   its MEMBER/ACCOUNT on that network, and a key file that may pay from it
  with --folders        member,bic,account   how a pacs.009 names it; the account may be left out`,
		Example: "  tidewater agent /srv/agent --key agent.key --accounts accounts.csv --cash-genesis cash/genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return a.run(command, func(_ context.Context, c *client.Client, signer instruction.Signer) error {
				a.options.Directory, a.options.Network, a.options.Signer = paths[0], c, signer
				if a.options.Log = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)); a.network != "" {
					return a.payOnNetwork(command)
				}
				return a.payByMessages(command.Context())
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&a.accounts, "accounts", "", "the CSV `FILE` of members' accounts in the other system")
	flags.StringVar(&a.network, "cash-genesis", "", "pay on the Tidewater network with this genesis `FILE`, which has its addresses.csv beside it")
	flags.StringVar(&a.folders, "folders", "", "pay by a pacs.009 in `DIR`/outbox, and read the pacs.002 in DIR/inbox")
	flags.StringVar(&a.listen, "listen", "127.0.0.1:7411", "serve /hashes and /health, in plain HTTP, at this `HOST:PORT`")
	flags.DurationVar(&a.options.Patience, "patience", time.Minute, "log an error, and be unhealthy, once a lock has been open so long")
	a.addFlags(command)
	cli.Require(command, "accounts")
	command.MarkFlagsOneRequired("cash-genesis", "folders")
	command.MarkFlagsMutuallyExclusive("cash-genesis", "folders")
	flags.MarkHidden("timeout")
	flags.MarkHidden("json")
	return command
}

func (a *agentCommand) payOnNetwork(command *cobra.Command) error {
	wallets, err := readAccounts(a.accounts, []string{"account", "key?"}, a.readWallet)
	if err != nil {
		return err
	}
	cash := desk{genesis: a.network, timeout: a.timeout}
	return cash.run(command, func(_ context.Context, c *client.Client) error {
		a.options.Connector = &agent.Network{Client: c, Wallets: wallets}
		return a.serve(command.Context(), func(context.Context) {})
	})
}

func (a *agentCommand) readWallet(row *csvfile.Row) *agent.Wallet {
	wallet := new(agent.Wallet)
	if err := (*accountFlag)(&wallet.Account).Set(row.Trimmed("account")); err != nil {
		row.Fail("account", err.Error())
	}
	path := row.Trimmed("key")
	if path == "" {
		return wallet
	} else if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(a.accounts), path)
	}
	signer, err := keys.Open(path)
	if row.Refuse(err); err == nil && signer.Member != wallet.Account.Member {
		row.Fail("key", fmt.Sprintf("is member %d's, and the account is not", signer.Member))
	}
	wallet.Signer = &signer
	return wallet
}

func (a *agentCommand) payByMessages(ctx context.Context) error {
	banks, err := readAccounts(a.accounts, []string{"bic", "account?"}, func(row *csvfile.Row) agent.Bank {
		bank := agent.Bank{BIC: instruction.FullBIC(row.Word("bic")), Account: row.Trimmed("account")}
		if row.Refuse(instruction.CheckBIC(bank.BIC)); len(bank.Account) > 34 {
			row.Fail("account", "has over 34 characters")
		}
		return bank
	})
	if err != nil {
		return err
	}
	folders, err := agent.OpenFolders(a.folders, banks, a.options.Log)
	if err != nil {
		return fmt.Errorf("--folders: %w", err)
	}
	a.options.Connector = folders
	return a.serve(ctx, folders.Run)
}

func readAccounts[Account any](path string, columns []string, read func(*csvfile.Row) Account) (map[uint64]Account, error) {
	byMember := map[uint64]Account{}
	_, err := csvfile.CollectFile(path, append([]string{"member"}, columns...), func(row *csvfile.Row) uint64 {
		member := row.ID("member")
		if _, isRepeated := byMember[member]; isRepeated {
			row.Fail("member", "is on an earlier line too")
		}
		byMember[member] = read(row)
		return member
	})
	if err != nil {
		return nil, fmt.Errorf("--accounts: %w", err)
	}
	return byMember, nil
}

// serve runs the agent, and beside it what its connector needs.
func (a *agentCommand) serve(ctx context.Context, beside func(context.Context)) error {
	running, err := agent.Open(a.options)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", a.listen)
	if err != nil {
		return errors.Join(fmt.Errorf("--listen: %w", err), running.Close())
	}
	server := &http.Server{Handler: running.Handler(), ReadTimeout: time.Minute, WriteTimeout: time.Minute}
	defer server.Close()
	go server.Serve(listener)
	a.options.Log.Info("serving /hashes and /health", "url", "http://"+listener.Addr().String())
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go beside(ctx)
	return errors.Join(running.Run(ctx), running.Close())
}
