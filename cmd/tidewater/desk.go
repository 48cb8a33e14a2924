package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/config"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// desk is the flags of every command that talks to nodes.
type desk struct {
	genesis   string
	nodes     []string
	addresses string
	timeout   time.Duration
	json      bool
}

func (d *desk) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&d.genesis, "genesis", "genesis.json", "the network's genesis `FILE`, which is all that is trusted")
	flags.StringSliceVar(&d.nodes, "node", nil, "a node's `HOST:PORT`; give several for failover")
	flags.StringVar(&d.addresses, "addresses", "", "`FILE` that lists every node (default: addresses.csv beside the genesis file)")
	flags.DurationVar(&d.timeout, "timeout", time.Minute, "how long to wait for an answer")
	flags.BoolVar(&d.json, "json", false, "print JSON")
	command.MarkFlagsMutuallyExclusive("node", "addresses")
}

// run calls act with a client, and a context that ends at the timeout.
func (d *desk) run(command *cobra.Command, act func(context.Context, *client.Client) error) error {
	file, err := genesis.Load(d.genesis)
	if err != nil {
		return fmt.Errorf("--genesis: %w", err)
	}
	nodes, err := d.listNodes(file)
	if err != nil {
		return err
	}
	c, err := client.New(client.Options{Genesis: file, Nodes: nodes})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(command.Context(), d.timeout)
	defer cancel()
	return act(ctx, c)
}

func (d *desk) listNodes(file *genesis.File) (nodes []client.Node, _ error) {
	for _, address := range d.nodes {
		nodes = append(nodes, client.Node{Address: address})
	}
	if len(nodes) > 0 {
		return nodes, nil
	}
	path := d.addresses
	if path == "" {
		path = filepath.Join(filepath.Dir(d.genesis), "addresses.csv")
	}
	addresses, err := config.ReadAddresses(path)
	if err != nil {
		return nil, fmt.Errorf("give --node or --addresses: %w", err)
	}
	if len(addresses) != len(file.Validators) {
		return nil, fmt.Errorf("%s lists %d validators, and the genesis file %d", path, len(addresses), len(file.Validators))
	}
	for i, address := range addresses {
		if address.API != "" {
			nodes = append(nodes, client.Node{Address: address.API, Name: file.Validators[i].Name})
		}
	}
	return nodes, nil
}

func readSigner(path string) (instruction.Signer, error) {
	key, err := config.ReadMemberKey(path)
	if err != nil {
		return instruction.Signer{}, fmt.Errorf("--key: %w", err)
	}
	return instruction.Signer{Member: key.Member, KeyVersion: key.Version, Secret: key.Signing.Ed25519()}, nil
}

func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printFields prints names and values in two columns. A ref is another
// member's text, so it gets no chance to steer the terminal.
func printFields(output io.Writer, fields []receipt.Field) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, field := range fields {
		if strings.ContainsFunc(field.Value, func(r rune) bool { return !unicode.IsPrint(r) }) {
			field.Value = strconv.Quote(field.Value)
		}
		fmt.Fprintf(table, "%s\t%s\n", field.Name, field.Value)
	}
	return table.Flush()
}

func printReceipt(output io.Writer, r *receipt.Receipt, asJSON bool) error {
	if asJSON {
		return printJSON(output, r)
	}
	return printFields(output, r.Fields())
}

// saveReceipt does nothing without a path.
func saveReceipt(path string, r *receipt.Receipt) error {
	if path == "" {
		return nil
	}
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
