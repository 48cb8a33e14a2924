package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
)

const agentURLUsage = "the `URL` at which the agent gives its hashes"

// outsidePayment is the flags of a trade that is paid outside the ledger.
type outsidePayment struct {
	instruction.Lock
	url string
}

func (o *outsidePayment) addFlags(command *cobra.Command) {
	command.Long += `

With --agent, the amount is paid outside the ledger. The bonds are locked when the trade is due, and the agent
delivers them once it has paid, or else returns them. Both sides must give the same agent, hashes and --common-ref.`
	flags := command.Flags()
	flags.Uint64Var(&o.Agent, "agent", 0, "the `MEMBER` that has the amount paid outside the ledger")
	flags.StringVar(&o.url, "agent-url", "", agentURLUsage)
	flags.Func("deliver-hash", "in place of --agent-url, the `HASH` of the secret that delivers", func(text string) error { return o.Delivers.UnmarshalText([]byte(text)) })
	flags.Func("return-hash", "and the `HASH` of the secret that returns", func(text string) error { return o.Returns.UnmarshalText([]byte(text)) })
	command.MarkFlagsRequiredTogether("deliver-hash", "return-hash")
	command.MarkFlagsMutuallyExclusive("agent-url", "deliver-hash")
	command.MarkFlagsMutuallyExclusive("agent", "free")
}

// apply makes a side's cash that of its lock, if an agent is given.
func (o *outsidePayment) apply(command *cobra.Command, s *submission, in *instruction.Instruction, free instruction.Kind) error {
	hasHashes := o.url != "" || command.Flags().Changed("deliver-hash")
	if command.Flags().Changed("agent") != hasHashes {
		return errors.New("--agent goes together with --agent-url, or with the two hashes")
	} else if !hasHashes {
		return nil
	}
	o.Currency, o.Amount, in.Currency, in.Amount = in.Currency, in.Amount, "", 0
	if in.Kind, in.Lock, in.Schedule.Matching.CommonRef = free, &o.Lock, s.schedule["common_ref"]; o.url == "" {
		return nil
	}
	signed := *in // The hashes are for the terms as the ledger has them.
	if err := s.conceal(&signed); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), s.timeout)
	defer cancel()
	return fromAgent(client.AskAgent(ctx, o.url, &signed))
}

var errNoHashes = errors.New("a line with an agent has no deliver_hash and return_hash: give those, or --agent-url")

// askAgent gives a file's locks the hashes that it leaves out.
func (f *fileSubmission) askAgent(ctx context.Context, lines []bulk.Line) error {
	var sides []*instruction.Instruction
	for i := range lines {
		if lines[i].LacksHashes() {
			sides = append(sides, &lines[i].Instruction)
		}
	}
	if len(sides) > 0 && f.agentURL == "" {
		return errNoHashes
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	return fromAgent(client.AskAgent(ctx, f.agentURL, sides...))
}

// An agentError says that an agent has given no hashes. The run may be a repeat, so that is no refusal.
type agentError struct{ error }

func (e agentError) Unwrap() error { return e.error }

func fromAgent(err error) error {
	if err == nil {
		return nil
	}
	return agentError{err}
}

func newStartPaymentCommand() *cobra.Command {
	return newRequestCommand(instruction.StartPayment, cobra.Command{
		Use:   "start-payment --key FILE --ref REF --target REF --target-sender MEMBER",
		Short: "As its agent, say that you are about to pay for a locked trade",
		Long: `As its agent, say that you are about to pay for a locked trade. Pay only once this has settled: until then
the trade can be cancelled. "tidewater agent" does this by itself.`,
		Example: "  tidewater start-payment --key agent.key --ref P-7 --target S-7 --target-sender 11",
	})
}

func newUnlockCommand() *cobra.Command {
	in := instruction.Instruction{Kind: instruction.Unlock}
	command := requestCommand(&in, cobra.Command{
		Use:   "unlock --key FILE --ref REF --target REF (--secret HEX | --unpaid)",
		Short: "Deliver or return locked bonds",
		Long: `Deliver or return locked bonds, as one of the agent's two secrets says. Either side or the agent may send it.
The seller can also deliver them with no secret, and then has only the buyer's word for the payment.`,
		Example: "  tidewater unlock --key alder.key --ref U-7 --target S-7 --unpaid",
	})
	command.Flags().Func("secret", "the secret, as 64 `HEX` digits", func(text string) error {
		in.Secret = new(instruction.Secret)
		return in.Secret.UnmarshalText([]byte(text))
	})
	command.Flags().BoolFunc("unpaid", "as the seller, deliver them whether or not they have been paid for", func(text string) error {
		if text != "true" {
			return errors.New("takes no value")
		}
		in.Unpaid = true
		return nil
	})
	command.MarkFlagsOneRequired("secret", "unpaid")
	command.MarkFlagsMutuallyExclusive("secret", "unpaid")
	return command
}
