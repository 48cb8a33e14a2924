//go:build cgo && unix

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/founding"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

func newGenesisCommand() *cobra.Command {
	var charter founding.Charter
	var parameters cli.ParameterFlags
	var out string
	var asJSON bool
	command := &cobra.Command{
		Use:   "genesis --name NAME --validators FILE --members FILE [--holdings FILE] --out DIR",
		Short: "Found a network from CSV files and public keys",
		Long: `Write genesis.json and opening.state. Nobody needs anyone else's secret: each validator and
member runs ` + "`tidewater keygen`" + ` and sends the public key that it prints.

  --validators  name,stake,public_key
                and, if you like, region       to be warned of one that holds too much stake
                and may_relay                  true for the only ones that may keep a ledger
  --members     member,name,public_key,roles   roles: any of "issuer cash_agent operator", or "supervisor"
                and, if you like, weight       a member's share of a full block; 1 if empty
                and bic                        its name in ISO 20022 messages
  --holdings    member,account,asset,quantity  asset: a currency, in minor units, or an ISIN, in
                                               whole face amount unless --bonds says otherwise
  --bonds       isin,currency,face_decimals    2 for a bond whose quantities are hundredths
  --accounts    member,account,unsolicited     accounts to open beside those of the holdings;
                                               unsolicited: true or false, as in ` + "`tidewater open`" + `; without it,
                                               an account takes no other member's plain transfer

Everyone needs genesis.json. opening.state shows every member's positions, so send it only to the
relays that this command names.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			charter.Parameters, err = parameters.Parameters()
			if err != nil {
				return err
			}
			if s := charter.Settlement; s.Zone.Name == "" && s.DayLength == 0 && s.DvPCutOff|s.FoPCutOff|s.DayChange != 0 {
				return errors.New("--zone: say whose clocks the cut-offs and the day change go by, such as Europe/Brussels, or UTC, which has no summer time")
			}
			return found(command.OutOrStdout(), command.ErrOrStderr(), charter, out, asJSON)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	addCharterFlags(flags, &charter)
	flags.StringVar(&out, "out", "", "directory to write")
	cli.AddWeightFlag(flags, &charter.Weights)
	parameters.Add(flags)
	cli.AddSettlementFlags(flags, &charter.Settlement, true)
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	cli.Require(command, "name", "validators", "members", "out")
	return command
}

func addCharterFlags(flags *pflag.FlagSet, charter *founding.Charter) {
	flags.StringVar(&charter.Name, "name", "", "the network's name")
	flags.StringVar(&charter.BIC, "bic", "", "the depository's BIC, which is the place of settlement in ISO 20022 messages")
	flags.StringVar(&charter.Validators, "validators", "", "CSV file of the validators")
	flags.StringVar(&charter.Members, "members", "", "CSV file of the members")
	flags.StringVar(&charter.Holdings, "holdings", "", "CSV file of the opening positions (default: none)")
	flags.StringVar(&charter.Bonds, "bonds", "", "CSV file of the opening bonds that are counted in fractions of face amount (default: none)")
	flags.StringVar(&charter.Accounts, "accounts", "", "CSV file of further accounts to open (default: none)")
	flags.Uint32Var(&charter.OperatorThreshold, "operator-threshold", 0, "how many operators must sign together (default: a majority)")
	flags.DurationVar(&charter.RecoveryDelay, "key-recovery-delay", 0, "how long a member has to object before the operators can give it a new key (default: 168h)")
	flags.TimeVar(&charter.Start, "start", time.Time{}, []string{time.RFC3339}, "when the chain starts, in RFC 3339; no validator can be set up before then (default: now)")
}

func found(output, progress io.Writer, charter founding.Charter, directory string, asJSON bool) error {
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	names := config.Default().Paths
	genesisPath, openingPath := filepath.Join(directory, names.Genesis), filepath.Join(directory, names.Opening)
	file, opening, err := charter.Found(genesisPath, openingPath, progress)
	if err != nil {
		return err
	}
	relays, archives, err := nameRoles(file)
	doubts, unread := charter.Doubts(file)
	if err := cmp.Or(err, unread); err != nil {
		return err
	}
	for _, doubt := range doubts {
		fmt.Fprintln(progress, "warning:", doubt)
	}
	held := opening.Totals
	if asJSON {
		return cli.PrintJSON(output, map[string]any{
			"chain_id": file.ChainID(), "genesis": genesisPath, "opening": openingPath, "holdings": opening.Holdings, "totals": held,
			"relays": relays, "archives": archives,
		})
	}
	fmt.Fprintf(output, "Wrote %s and %s: %d validators and %d members.\nChain id %v\n",
		genesisPath, openingPath, len(file.Validators), len(file.Members), file.ChainID())
	if len(held) > 0 {
		fmt.Fprintf(output, "The totals of %d holdings:\n%v", opening.Holdings, held)
	}
	fmt.Fprintf(output, "Send %s only to the relays: %s.\nThese will keep the whole history: %s.\n", openingPath, strings.Join(relays, ", "), strings.Join(archives, ", "))
	return nil
}

func nameRoles(file *genesis.File) (relayNames, archiveNames []string, _ error) {
	relays, archives, err := founding.Roles(file)
	for _, relay := range relays {
		relayNames = append(relayNames, file.Validators[relay].Name)
	}
	for _, archive := range archives {
		archiveNames = append(archiveNames, file.Validators[archive].Name)
	}
	return relayNames, archiveNames, err
}
