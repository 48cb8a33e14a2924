package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/agent"
	"github.com/tidewater-clearing/tidewater/internal/desk/shell"
	"github.com/tidewater-clearing/tidewater/keys"
)

type agentCommand struct {
	memberDesk
	options                            agent.Options
	listen, accounts, network, folders string
	finalReasons                       []string
}

func newAgentCommand() *cobra.Command {
	var a agentCommand
	command := &cobra.Command{
		Use:   "agent DIR --key FILE --accounts FILE.csv (--cash-genesis FILE | --folders DIR)",
		Short: "Pay for locked bonds in another system, and unlock them",
		Long: `Act as the agent of trades that are paid outside the ledger, until interrupted. For each lock that
names you and has your hashes, it has the payment made once. It then reveals the secret that delivers
the bonds, or if the payment is refused the one that returns them. While it can't tell, it reveals neither.

It may be killed at any moment. Back up DIR/secrets.key, which it makes at its first start, and DIR/payments.log.
If that log is lost, or is a copy, it pays for no older lock until you say so. Its own log and /health name
whatever it can't decide, with the step that ends it: most often an empty file in DIR/decided.

--accounts has a line for each member that buys or sells:
  with --cash-genesis   member,account,key   its MEMBER/ACCOUNT on that network, and a key file that may pay from it
  with --folders        member,bic,account   how a pacs.009 names it; the account may be left out`,
		Example: "  tidewater agent /srv/agent --key agent.key --accounts accounts.csv --cash-genesis cash/genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return a.run(command, func(_ context.Context, c *client.Client, signer instruction.Signer) error {
				a.options.Directory, a.options.Network, a.options.Signer = paths[0], agent.Through(c), signer
				log, flush := shell.Log(command.ErrOrStderr())
				defer flush()
				if a.options.Log = log; a.network != "" {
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
	flags.StringSliceVar(&a.finalReasons, "final-reasons", nil, "more `CODES` with which your payment system rejects for good, or "+agent.NoReason+" for a rejection without one")
	flags.StringVar(&a.listen, "listen", "127.0.0.1:7411", "serve /hashes and /health, in plain HTTP, at this `HOST:PORT`")
	flags.DurationVar(&a.options.Patience, "patience", time.Minute, "log an error, and be unhealthy, once a lock has been open, or the network silent, so long")
	a.addFlags(command)
	cli.Require(command, "accounts")
	command.MarkFlagsOneRequired("cash-genesis", "folders")
	command.MarkFlagsMutuallyExclusive("cash-genesis", "folders")
	command.MarkFlagsMutuallyExclusive("cash-genesis", "final-reasons")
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
		a.options.Connector = &agent.Network{Ledger: agent.Through(c), Wallets: wallets}
		return a.serve(command.Context(), func(ctx context.Context) error {
			select {
			case <-ctx.Done():
				return nil
			case <-c.Done():
				return fmt.Errorf("on the network that has the cash, whose commands take --genesis %s: %w", a.network, c.Err())
			}
		})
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

func readBanks(path string) (map[uint64]agent.Bank, error) {
	return readAccounts(path, []string{"bic", "account?"}, func(row *csvfile.Row) agent.Bank {
		bank := agent.Bank{BIC: instruction.FullBIC(row.Word("bic")), Account: row.Trimmed("account")}
		if row.Refuse(instruction.CheckBIC(bank.BIC)); bank.Account != "" {
			if err := agent.CheckAccount(bank.Account); err != nil {
				row.Fail("account", err.Error())
			}
		}
		return bank
	})
}

func (a *agentCommand) payByMessages(ctx context.Context) error {
	banks, err := readBanks(a.accounts)
	if err != nil {
		return err
	}
	folders, err := agent.OpenFolders(a.folders, banks, a.finalReasons)
	if err != nil {
		return fmt.Errorf("--folders: %w", err)
	}
	defer folders.Close()
	a.options.Connector = folders
	return a.serve(ctx, func(ctx context.Context) error { folders.Run(ctx); return nil })
}

// readAccounts refuses a file that may have been cut short, since the start of an account's name can be another's.
func readAccounts[Account any](path string, columns []string, read func(*csvfile.Row) Account) (map[uint64]Account, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--accounts: %w", err)
	}
	defer file.Close()
	byMember := map[uint64]Account{}
	err = csvfile.Format{Columns: append([]string{"member"}, columns...), NoOthers: true, NeedsLineEnd: true}.Read(file, func(row *csvfile.Row) {
		member := row.ID("member")
		if _, isRepeated := byMember[member]; isRepeated {
			row.Fail("member", "is on an earlier line too")
		}
		byMember[member] = read(row)
	})
	if err != nil {
		return nil, fmt.Errorf("--accounts: %s: %w", path, err)
	}
	return byMember, nil
}

// serve runs the agent, and beside it what its connector needs.
func (a *agentCommand) serve(ctx context.Context, beside func(context.Context) error) error {
	running, err := agent.Open(a.options)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", a.listen)
	if err != nil {
		return errors.Join(fmt.Errorf("--listen: %w", err), running.Close())
	}
	a.options.Log.Info("serving /hashes and /health", "url", "http://"+listener.Addr().String())
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go shell.Serve(ctx, listener, running.Handler())
	ended := make(chan error, 1)
	go func() { ended <- beside(ctx); stop() }()
	err = running.Run(ctx)
	stop()
	return errors.Join(err, <-ended, running.Close())
}
