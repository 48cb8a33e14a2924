package main

import (
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newISO20022Command() *cobra.Command {
	command := &cobra.Command{
		Use:   "iso20022",
		Short: "Connect a back office through ISO 20022 messages",
		Long:  "Connect a back office through ISO 20022 messages. docs/iso20022.md lists the messages.",
	}
	command.AddCommand(newGatewayCommand(), newCheckMessagesCommand())
	return command
}

// addStandingData declares the flags for what a back office's messages take for granted.
func addStandingData(command *cobra.Command, settings *iso20022.Settings) {
	settings.TheirAccounts, settings.CashAccounts, settings.FaceDecimals = map[string]string{}, map[string]string{}, map[string]int{}
	add := func(name, usage string, set func(key, value string) error) {
		command.Flags().Func(name, usage+"; repeatable", func(setting string) error {
			key, value, _ := strings.Cut(setting, "=")
			return set(key, value)
		})
	}
	add("their-account", "a counterparty's account, as `BIC=ACCOUNT`, for messages that name none", func(party, account string) error {
		settings.TheirAccounts[instruction.FullBIC(party)] = account
		return instruction.CheckAccountID(account)
	})
	add("cash-account", "your own name for an account's cash, such as an IBAN, as `NAME=ACCOUNT`", func(name, account string) error {
		settings.CashAccounts[name] = account
		return instruction.CheckAccountID(account)
	})
	settings.SharedCash, settings.AgentURLs = map[string]string{}, map[string]string{}
	add("agent-url", "where an agent of outside payments gives its hashes, as `BIC=URL`", func(agent, address string) error {
		if parsed, err := url.Parse(address); err != nil || agent == "" || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return errors.New("expected the agent's BIC or number, =, and an http or https URL")
		}
		settings.AgentURLs[instruction.FullBIC(agent)] = address
		return nil
	})
	add("shares-cash", "an account whose cash moves in another, as `ACCOUNT=CASH_ACCOUNT`, for check, which can't ask the nodes", func(account, cash string) error {
		settings.SharedCash[account] = cash
		return instruction.CheckAccountID(cash)
	})
	add("face-decimals", "`ISIN=2` for a bond in hundredths of face amount, for check, or until the register says so", func(isin, text string) error {
		decimals, err := strconv.Atoi(text)
		if err != nil || decimals < 0 || decimals > instruction.MaxFaceDecimals {
			return fmt.Errorf("the decimals must be from 0 to %d", instruction.MaxFaceDecimals)
		}
		settings.FaceDecimals[isin] = decimals
		return instruction.CheckISIN(isin)
	})
}

func newCheckMessagesCommand() *cobra.Command {
	var c messageCheck
	command := &cobra.Command{
		Use:   "check MESSAGE.xml... --member BIC",
		Short: "Say what the gateway would make of messages, without a key or a network",
		Long: `Print the terms that each message stands for, or each reason for which it would be rejected.

It knows only the genesis file. So it takes members who were admitted later for strangers, and
can't tell whether an account has been opened or a TxId used. The exit status is 0 only if every
message is accepted.`,
		Example: "  tidewater iso20022 check outgoing/*.xml --member ALDRGB2L --genesis genesis.json",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(command *cobra.Command, paths []string) error { return c.run(command.OutOrStdout(), paths) },
	}
	command.Flags().StringVar(&c.member, "member", "", "the `BIC` or the number of the member that sends them")
	command.Flags().StringVar(&c.genesis, "genesis", "genesis.json", "the network's genesis `FILE`")
	addStandingData(command, &c.Settings)
	command.Flags().BoolVar(&c.json, "json", false, "print a JSON object for each message")
	cli.Require(command, "member")
	return command
}

type messageCheck struct {
	iso20022.Desk
	member, genesis string
	json            bool
}

func (c *messageCheck) run(output io.Writer, paths []string) (err error) {
	if c.Network, err = genesis.Load(c.genesis); err != nil {
		return fmt.Errorf("--genesis: %w", err)
	}
	c.Find, c.Owner = iso20022.Founders(c.Network), iso20022.Party{BIC: instruction.FullBIC(c.member)}
	if number, err := strconv.ParseUint(c.member, 10, 64); err == nil {
		c.Owner = iso20022.Party{Member: number}
	}
	if c.Owner, err = c.Find(c.Owner); err != nil {
		return fmt.Errorf("--member: %s is not in the genesis file", c.member)
	}
	rejected := 0
	for _, path := range paths {
		data, err := readAtMost(path, iso20022.MaxSize+1)
		if err != nil {
			return err
		}
		terms, faults := c.check(data)
		if faults != nil {
			rejected++
		}
		if err := c.print(output, path, terms, faults); err != nil {
			return err
		}
	}
	if rejected > 0 {
		return fmt.Errorf("%d of %d would be rejected", rejected, len(paths))
	}
	return nil
}

func readAtMost(path string, size int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, size))
}

// check returns the terms that a message asks for, and its faults. It ignores the errors from reading the message,
// since those come only from the Directory, and the founders' Directory never fails.
func (c *messageCheck) check(data []byte) (terms []receipt.Field, _ iso20022.Faults) {
	message, faults := iso20022.Parse(data)
	switch {
	case faults != nil:
		return nil, faults
	case message.Kind.IsInstruction():
		in, faults, _ := c.ReadInstruction(message)
		return receipt.Describe(&in), faults
	case message.Kind == iso20022.StatementQuery:
		query, faults, _ := c.ReadQuery(message)
		return []receipt.Field{{Name: "statement", Value: string(query.Report)}, {Name: "account", Value: query.Account}}, faults
	}
	requests, _ := c.ReadRequests(message)
	for i, request := range requests {
		terms = append(terms, receipt.Field{Name: fmt.Sprint("request_", i+1), Value: fmt.Sprint(request.Instruction.Kind, " ", request.Instruction.Target)})
		faults = append(faults, request.Faults...)
	}
	return terms, faults
}

func (c *messageCheck) print(output io.Writer, path string, fields []receipt.Field, faults iso20022.Faults) error {
	verdict, object := "accepted", map[string]any{"file": path, "accepted": true, "terms": asObject(fields)}
	if faults != nil {
		verdict, object, fields = "REJECTED", map[string]any{"file": path, "accepted": false, "reasons": faults}, nil
	}
	if c.json {
		return cli.PrintJSON(output, object)
	}
	for _, fault := range faults {
		fields = append(fields, receipt.Field{Name: fault.Code, Value: fault.Sentence})
	}
	fmt.Fprintf(output, "%s: %s\n", path, verdict)
	return printFields(output, fields)
}
