package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

func newAddValidatorCommand() *cobra.Command {
	var p proposal
	var newcomer epoch.Newcomer
	command := p.command(cobra.Command{
		Use:   "add-validator --key FILE --ref REF --name NAME --stake STAKE --public-key KEY --peer HOST:PORT",
		Short: "Add a validator to the table",
		Long: "Add a validator, with the public key that its `tidewater keygen validator` printed. It gets the next\n" +
			"number. Have it running first: stake that is absent counts as offline." + amendmentHelp,
		Example: "  tidewater add-validator --key operator-a.key --ref G-1 --name west --stake 2500 --public-key 8f3a...c410 \\\n" +
			"    --peer west.example:7400 --api https://west.example:7401 --draft west.draft",
		Args: cobra.NoArgs,
	}, func([]string) (epoch.Terms, error) {
		return &epoch.SetStakes{Newcomers: []epoch.Newcomer{newcomer}}, nil
	})
	command.Flags().StringVar(&newcomer.Name, "name", "", "the validator's name")
	command.Flags().Uint64Var(&newcomer.Stake, "stake", 0, "its stake")
	command.Flags().Func("public-key", "its public `KEY`", func(text string) error {
		whole := make([]byte, len(newcomer.VoteKey)+len(newcomer.Proof)+len(newcomer.NetworkKey))
		if wire.FromHex(whole, []byte(text)) != nil {
			return errors.New("is not what `tidewater keygen validator` prints")
		}
		for _, part := range [][]byte{newcomer.VoteKey[:], newcomer.Proof[:], newcomer.NetworkKey[:]} {
			whole = whole[copy(part, whole):]
		}
		return nil
	})
	addAddressFlags(command, &newcomer.Addresses)
	cli.Require(command, "name", "stake", "public-key", "peer")
	p.addFlags(command)
	return command
}

func addAddressFlags(command *cobra.Command, addresses *epoch.Addresses) {
	command.Flags().StringVar(&addresses.Peer, "peer", "", "the `HOST:PORT` that other validators dial")
	command.Flags().StringVar(&addresses.Ledger, "ledger", "", "the `HOST:PORT` that ledger nodes dial, unless that is three ports above --peer")
	command.Flags().Func("api", "the `URL` that desks use", func(address string) error {
		addresses.API = address
		return client.CheckValidatorAddress(address)
	})
	command.Flags().StringVar(&addresses.Region, "region", "", "any `NAME` that validators close to each other share")
}

func newSetStakeCommand() *cobra.Command {
	var p proposal
	var file string
	command := p.command(cobra.Command{
		Use:   "set-stake --key FILE --ref REF [VALIDATOR=STAKE...] [--stakes FILE]",
		Short: "Set validators' stakes, or retire them",
		Long: "Set the stakes of the validators with these numbers, all at once. A stake of 0 retires a validator.\n" +
			"It keeps its number, and can be given stake again." + amendmentHelp,
		Example: "  tidewater set-stake --key operator-a.key --ref G-1 3=0 4=2500 --draft stakes.draft",
	}, func(settings []string) (epoch.Terms, error) {
		stakes, err := readStakes(file, settings)
		return &epoch.SetStakes{Stakes: stakes}, err
	})
	command.Flags().StringVar(&file, "stakes", "", "CSV `FILE` with the columns validator,stake")
	p.addFlags(command)
	return command
}

func readStakes(file string, settings []string) (stakes []epoch.Stake, err error) {
	if file != "" {
		stakes, err = csvfile.CollectFile(file, []string{"validator", "stake", csvfile.NoOthers}, func(row *csvfile.Row) epoch.Stake {
			if row.ID("validator") >= stake.MaxValidators {
				row.Fail("validator", "is no validator's number")
			}
			return epoch.Stake{Validator: stake.Index(row.ID("validator")), Amount: row.Uint("stake")}
		})
	}
	for _, setting := range settings {
		number, amount, _ := strings.Cut(setting, "=")
		validator, badNumber := strconv.ParseUint(number, 10, 32)
		units, badAmount := strconv.ParseUint(amount, 10, 64)
		if badNumber != nil || badAmount != nil || validator >= stake.MaxValidators {
			return nil, fmt.Errorf("%q is not a validator's number and a stake, such as 3=2500", setting)
		}
		stakes = append(stakes, epoch.Stake{Validator: stake.Index(validator), Amount: units})
	}
	if len(stakes) == 0 {
		return nil, cmp.Or(err, errors.New("name at least one validator"))
	}
	return stakes, err
}

func newSetOperatorsCommand() *cobra.Command {
	var p proposal
	var terms epoch.SetOperators
	command := p.command(cobra.Command{
		Use:   "set-operators --key FILE --ref REF --threshold NUMBER MEMBER=KEY...",
		Short: "Replace the list of operators",
		Long: "Make these members the operators, in place of all the present ones. Give each one's present public key.\n" +
			"Keep the threshold below their number, so that one can lose its key." + amendmentHelp,
		Example: "  tidewater set-operators --key operator-a.key --ref G-1 --threshold 2 1=1ba8...aa71 2=77d0...03be 9=c51f...9a20 --draft operators.draft",
		Args:    cobra.RangeArgs(1, epoch.MaxOperators),
	}, func(settings []string) (epoch.Terms, error) {
		for _, setting := range settings {
			number, text, _ := strings.Cut(setting, "=")
			member, err := strconv.ParseUint(number, 10, 64)
			key, ok := drafts.ParseKey(text)
			if err != nil || !ok {
				return nil, fmt.Errorf("%q is not a member's number, =, and its public key", setting)
			}
			terms.Operators = append(terms.Operators, epoch.Operator{Member: member, Key: genesis.Key(key)})
		}
		return &terms, nil
	})
	command.Flags().Uint32Var(&terms.Threshold, "threshold", 0, "how many of them must sign together")
	cli.Require(command, "threshold")
	p.addFlags(command)
	p.addDropFlag(command)
	return command
}

func newUpgradeCommand() *cobra.Command {
	var p proposal
	var u upgrade
	command := &cobra.Command{
		Use:   "upgrade --key FILE --ref REF [--version NUMBER] [--parameter NAME=VALUE]... [--height HEIGHT]",
		Short: "Ask for a protocol version or for other parameters",
		Long: "Ask for a protocol version, for parameters, or for both. They take effect at the height, or later once enough stake\n" +
			"is ready: 96.7% for a new version, and otherwise 90%. What you leave out stays as it is now, so this asks the\n" +
			"network even for a draft." + amendmentHelp,
		Example: "  tidewater upgrade --key operator-a.key --ref G-1 --version 5 --height 1200000 --draft version-5.draft",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return p.propose(command, governance.Upgrade(u.onTopOf))
		},
	}
	command.Flags().Uint32Var(&u.version, "version", 0, "the protocol version")
	command.Flags().StringArrayVar(&u.settings, "parameter", nil, "a parameter, by its name in genesis.json, such as max_block_bytes=8388608; repeatable")
	command.Flags().Uint64Var(&u.height, "height", 0, "the earliest height")
	command.MarkFlagsOneRequired("version", "parameter")
	p.addFlags(command)
	return command
}

// upgrade is the flags of that command.
type upgrade struct {
	version  uint32
	height   uint64
	settings []string
}

func (u upgrade) onTopOf(version uint32, parameters genesis.Parameters) (*epoch.Upgrade, error) {
	terms := &epoch.Upgrade{Version: cmp.Or(u.version, version), Parameters: parameters, Height: u.height}
	return terms, cli.SetParameters(&terms.Parameters, u.settings)
}

func newRetractCommand() *cobra.Command {
	var s submission
	in := instruction.Instruction{Kind: instruction.Retract}
	command := s.command(&in, cobra.Command{
		Use:   "retract --key FILE --ref REF --serial SERIAL",
		Short: "Take back an amendment that has not started",
		Long: `Take back the operators' amendment with the serial that "tidewater governance" shows. Serial 0 takes
back every replacement of a key that has not started. Evidence can't be taken back.` + operatorsHelp,
		Example: "  tidewater retract --key operator-a.key --ref R-1 --serial 1799000000000 --draft R-1.draft",
	})
	command.Flags().Uint64Var(&in.Serial, "serial", 0, "the amendment's `SERIAL`")
	cli.Require(command, "serial")
	s.addFlags(command)
	return command
}
