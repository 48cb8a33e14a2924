package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

func newTransferCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.FOP}
	command := &cobra.Command{
		Use:   "transfer --key FILE --ref REF --from MEMBER/ACCOUNT --to MEMBER/ACCOUNT --isin ISIN --quantity N",
		Short: "Transfer bonds, and wait for a verified receipt",
		Long: `Sign a transfer, submit it, wait until it is final, and verify its receipt.

Without --amount it is free of payment. With --amount and --currency it is delivery versus
payment: the receiving account pays, both legs move or neither, and both members' keys sign.

The ref names the transfer for ever, so running the same command again is always safe: it prints
the first outcome and moves nothing. The exit status is 0 only if the transfer settled.`,
		Example: `  tidewater transfer --key alice.key --ref T-1001 --from 1/10 --to 2/20 --isin US0378331005 --quantity 500 --receipt T-1001.json
  tidewater transfer --key alice.key --key bob.key --ref T-1002 --from 1/10 --to 2/20 --isin US0378331005 --quantity 500 --currency USD --amount 4975000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("amount") {
				in.Kind = instruction.DVP
			}
			return s.run(command, in)
		},
	}
	flags := command.Flags()
	flags.Var((*accountFlag)(&in.From), "from", "the account that delivers")
	flags.Var((*accountFlag)(&in.To), "to", "the account that receives")
	flags.StringVar(&in.ISIN, "isin", "", "the bond's `ISIN`")
	flags.Uint64Var(&in.Quantity, "quantity", 0, "how much of it, in minor units")
	flags.StringVar(&in.Currency, "currency", "", "the payment's three-letter `CODE`")
	flags.Uint64Var(&in.Amount, "amount", 0, "the payment, in minor units")
	s.addFlags(command)
	for _, name := range []string{"from", "to", "isin", "quantity"} {
		command.MarkFlagRequired(name)
	}
	command.MarkFlagsRequiredTogether("currency", "amount")
	return command
}

// accountFlag reads MEMBER/ACCOUNT.
type accountFlag instruction.Account

func (*accountFlag) Type() string   { return "MEMBER/ACCOUNT" }
func (*accountFlag) String() string { return "" }

func (a *accountFlag) Set(text string) error {
	member, number, _ := strings.Cut(text, "/")
	var badMember, badNumber error
	a.Member, badMember = strconv.ParseUint(member, 10, 64)
	a.Number, badNumber = strconv.ParseUint(number, 10, 64)
	if badMember != nil || badNumber != nil {
		return errors.New("must be a member's number and an account's, such as 7/1200")
	}
	return nil
}

// submission is the flags of every command that signs and submits an instruction.
type submission struct {
	desk
	keys     []string
	ref      string
	life     time.Duration
	receipt  string
	signOnly bool
}

func (s *submission) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&s.keys, "key", nil, "a member's key `FILE`; repeat it for each member that signs")
	flags.StringVar(&s.ref, "ref", "", "your own name for the instruction, of up to 35 characters")
	flags.DurationVar(&s.life, "expires-in", 10*time.Minute, "if it has not settled by then, it never will")
	flags.StringVar(&s.receipt, "receipt", "", "save the receipt in this `FILE`")
	flags.BoolVar(&s.signOnly, "sign-only", false, "print the body of a Submit request for curl, and send nothing")
	s.desk.addFlags(command)
	command.MarkFlagRequired("key")
	command.MarkFlagRequired("ref")
}

func (s *submission) run(command *cobra.Command, in instruction.Instruction) error {
	if err := s.sign(&in); err != nil {
		return err
	}
	output := command.OutOrStdout()
	if s.signOnly {
		return printJSON(output, map[string]any{"instructions": [][]byte{in.Encode()}, "waitMs": min(s.timeout, time.Minute).Milliseconds()})
	}
	return s.desk.run(command, func(ctx context.Context, c *client.Client) error {
		if err := c.Ready(ctx); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		r, err := c.Transfer(ctx, &in)
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("no outcome yet, and it may still settle: run the same command again to find out (%w)", err)
		}
		if err != nil {
			return err
		}
		if err := errors.Join(printReceipt(output, r, s.json), saveReceipt(s.receipt, r)); err != nil {
			return err
		}
		if r.Outcome.Refused() {
			return fmt.Errorf("refused: %v", r.Outcome)
		}
		return nil
	})
}

func (s *submission) sign(in *instruction.Instruction) error {
	file, err := genesis.Load(s.genesis)
	if err != nil {
		return fmt.Errorf("--genesis: %w", err)
	}
	in.Ref, in.Expiry = s.ref, time.Now().Add(s.life).UnixMilli()
	for _, path := range s.keys {
		signer, err := readSigner(path)
		if err != nil {
			return err
		}
		in.Sign(file.ChainID(), signer)
	}
	return in.Validate()
}
