package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/config"
	"github.com/tidewater-clearing/tidewater/internal/founding"
)

func newGenesisCommand() *cobra.Command {
	var charter founding.Charter
	var parameters parameterFlags
	var out string
	var asJSON bool
	command := &cobra.Command{
		Use:   "genesis --name NAME --validators FILE --members FILE --holdings FILE --out DIR",
		Short: "Found a network from CSV files and public keys",
		Long: `Write genesis.json and opening.state. Nobody needs anyone else's secret: each validator and
member runs ` + "`tidewater keygen`" + ` and sends the public key that it prints.

  --validators  name,stake,public_key
  --members     member,name,public_key,roles   roles: any of "issuer cash_agent operator"
  --holdings    member,account,asset,quantity  asset: an ISIN or a currency, in minor units

Every validator needs both files. A desk needs only genesis.json.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if charter.Parameters, err = parameters.parameters(); err != nil {
				return err
			}
			if err := os.MkdirAll(out, 0o755); err != nil {
				return err
			}
			names := config.Default().Paths
			genesisPath, openingPath := filepath.Join(out, names.Genesis), filepath.Join(out, names.Opening)
			file, err := charter.Found(genesisPath, openingPath)
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), map[string]any{"chain_id": file.ChainID(), "genesis": genesisPath, "opening": openingPath})
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s and %s: %d validators and %d members.\nChain id %v\n",
				genesisPath, openingPath, len(file.Validators), len(file.Members), file.ChainID())
			return nil
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&charter.Name, "name", "", "the network's name")
	flags.StringVar(&charter.Validators, "validators", "", "CSV file of the validators")
	flags.StringVar(&charter.Members, "members", "", "CSV file of the members")
	flags.StringVar(&charter.Holdings, "holdings", "", "CSV file of the opening positions (default: none)")
	flags.StringVar(&out, "out", "", "directory to write")
	flags.Uint32Var(&charter.OperatorThreshold, "operator-threshold", 0, "how many operators must sign together (default: a majority)")
	flags.TimeVar(&charter.Start, "start", time.Time{}, []string{time.RFC3339}, "when the chain starts, in RFC 3339 (default: now)")
	parameters.add(flags)
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	for _, name := range []string{"name", "validators", "members", "out"} {
		command.MarkFlagRequired(name)
	}
	return command
}

// parameterFlags change the protocol's parameters from their defaults.
type parameterFlags struct {
	blockInterval  time.Duration
	forceEmergency bool
	others         []string
}

func (p *parameterFlags) add(flags *pflag.FlagSet) {
	flags.DurationVar(&p.blockInterval, "block-interval", genesis.DefaultParameters().BlockInterval.Duration(), "time between blocks")
	flags.BoolVar(&p.forceEmergency, "force-emergency", false, "run every height in emergency mode, with no sequential iterations")
	flags.StringArrayVar(&p.others, "parameter", nil, "any parameter, by its name in genesis.json, such as committee_seats=128; repeatable")
}

func (p *parameterFlags) parameters() (genesis.Parameters, error) {
	parameters := genesis.DefaultParameters()
	settings := []string{fmt.Sprint("block_interval_ms=", p.blockInterval.Milliseconds())}
	if p.forceEmergency {
		settings = append(settings, "sequential_iterations=0")
	}
	for _, setting := range append(settings, p.others...) {
		name, value, _ := bytes.Cut([]byte(setting), []byte("="))
		decoder := json.NewDecoder(bytes.NewReader(fmt.Appendf(nil, "{%q: %s}", name, value)))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&parameters); err != nil {
			return parameters, fmt.Errorf("--parameter %s: %w", setting, err)
		}
	}
	return parameters, parameters.Validate()
}
