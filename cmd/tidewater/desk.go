package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/aliases"
	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/resending"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/keys"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// desk is the flags of every command that talks to nodes.
type desk struct {
	genesis    string
	handovers  string
	nodes      []string
	ownNodes   []string
	addresses  string
	alsoRelays bool
	timeout    time.Duration
	json       bool
	// aliases is a path, and names what openAliases has made of it.
	aliases string
	names   *aliases.Names
	// stale is only for commands that read the present.
	stale bool
	// dispatchKey and sendLater are only for commands that send.
	dispatchKey string
	sendLater   bool
	// dropsAmendments is only for commands that can take an operator's key out of the table.
	dropsAmendments bool
	// confirming are restarts that count as confirmed, beside those that are saved.
	confirming []genesis.Hash
	// refusals, pause and warn are set while a client runs.
	refusals *receiptfile.Refusals
	pause    *resending.Pause
	warn     func(error)
}

func (d *desk) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&d.genesis, "genesis", "genesis.json", "the network's genesis `FILE`, which is all that is trusted")
	flags.StringVar(&d.handovers, "handovers", "", handoversUsage)
	flags.StringVar(&d.aliases, "aliases", "", aliasesUsage)
	flags.StringSliceVar(&d.nodes, "node", nil, "a node's `HOST:PORT`, or an observer's KEY@HOST:PORT; give several for failover")
	flags.StringSliceVar(&d.ownNodes, "own-node", nil, "a node that you run or fully trust, as `NAME@HOST:PORT` or an observer's KEY@HOST:PORT; its word needs no proof")
	flags.StringVar(&d.addresses, "addresses", "", "`FILE` that lists every node (default: addresses.csv beside the genesis file)")
	flags.BoolVar(&d.alsoRelays, "also-relays", false, "use the listed relays beside an observer, though it doesn't check what they send") // See Options.AlsoRelays.
	flags.DurationVar(&d.timeout, "timeout", time.Minute, "how long to wait for an answer")
	flags.BoolVar(&d.json, "json", false, "print JSON")
	command.MarkFlagsMutuallyExclusive("node", "addresses")
}

func (d *desk) addDispatchKey(command *cobra.Command) {
	command.Flags().StringVar(&d.dispatchKey, "dispatch-key", "", "sign for the sending with this key `FILE`, which may be a reader's (default: the key that signs)")
}

func (d *desk) dispatchers() ([]instruction.Signer, error) {
	if d.dispatchKey == "" {
		return nil, nil
	}
	signer, err := keys.Open(d.dispatchKey)
	if err != nil {
		return nil, fmt.Errorf("--dispatch-key: %w", err)
	}
	return []instruction.Signer{signer}, nil
}

// run calls act with a client, and a context that ends at the timeout.
func (d *desk) run(command *cobra.Command, act func(context.Context, *client.Client) error) error {
	if flag := command.Flag("receipt"); flag != nil { // Before anything is sent.
		if err := checkReplaceable(flag.Value.String(), "receipt"); err != nil {
			return unsavedError{fmt.Errorf("--receipt: %w", err)}
		}
	}
	file, err := d.loadGenesis()
	if err != nil {
		return err
	}
	nodes, err := d.listNodes(file)
	if err != nil {
		return err
	}
	dispatchers, err := d.dispatchers()
	if err != nil {
		return err
	}
	warn := func(err error) { fmt.Fprintln(command.ErrOrStderr(), "warning:", err) }
	c, err := client.New(client.Options{
		Genesis: file, Nodes: nodes, OnlyNodes: !d.usesAddresses(), AlsoRelays: d.alsoRelays,
		Handovers: d.handoversPath(), Warn: warn, Cache: cacheDirectory(), Dispatchers: dispatchers, ConfirmedRestarts: d.confirming,
	})
	if err != nil {
		return d.withOwnFiles(err)
	}
	defer c.Close()
	d.refusals, d.pause, d.warn = receiptfile.RefusalsIn(filepath.Dir(d.handoversPath()), c.Verifier()), new(resending.Pause), warn
	ctx, cancel := context.WithTimeout(command.Context(), d.timeout)
	defer cancel()
	if err = d.read(ctx, command, c, act); err != nil && c.Err() != nil { // It has stopped at a restart.
		return stoppedError{d.withOwnFiles(c.Err())}
	} else if errors.Is(err, client.ErrUnconfirmed) && !d.usesAddresses() {
		return fmt.Errorf("%w. Give more nodes, or if one is yours, give it with --own-node", err)
	}
	return err
}

// cacheDirectory is where the commands keep members' used refs, or is empty if the user has no cache directory.
func cacheDirectory() string {
	directory, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(directory, "tidewater")
}

const handoversUsage = "`FILE` that proves the changes of the validators' table (default: handovers.json beside the genesis file)"

func (d *desk) handoversPath() string { return cmp.Or(d.handovers, receipt.HandoversBeside(d.genesis)) }

func (d *desk) loadGenesis() (*genesis.File, error) {
	file, err := genesis.LoadCurrent(d.genesis)
	if err != nil {
		return nil, fmt.Errorf("--genesis: %w", err)
	}
	return file, nil
}

func (d *desk) addressesPath() string {
	return cmp.Or(d.addresses, filepath.Join(filepath.Dir(d.genesis), "addresses.csv"))
}

// usesAddresses reports whether the list of nodes comes from a file of addresses. Any nodes given with --own-node are
// then added to that list.
func (d *desk) usesAddresses() bool { return d.addresses != "" || len(d.nodes)+len(d.ownNodes) == 0 }

// givenNodes returns the nodes that the command line names.
func (d *desk) givenNodes() (nodes []client.Node) {
	for _, address := range d.ownNodes {
		node := client.Node{Address: address, Own: true}
		if name, rest, named := strings.Cut(strings.TrimPrefix(address, "https://"), "@"); named && new(genesis.Key).UnmarshalText([]byte(name)) != nil {
			node.Name, node.Address = name, rest
		}
		nodes = append(nodes, node)
	}
	for _, address := range d.nodes {
		nodes = append(nodes, client.Node{Address: address})
	}
	return nodes
}

func (d *desk) listNodes(file *genesis.File) ([]client.Node, error) {
	nodes := d.givenNodes()
	if !d.usesAddresses() {
		return nodes, nil
	}
	own := slices.Clone(nodes)
	path := d.addressesPath()
	addresses, err := config.ReadAddresses(path)
	if err != nil {
		return nil, fmt.Errorf("give --node or --addresses: %w", err)
	}
	if len(addresses) != file.Founders() {
		return nil, fmt.Errorf("%s lists %d validators, and the genesis file %d", path, len(addresses), file.Founders())
	}
	for i, address := range addresses {
		name := file.Validators[i].Name
		if address.API != "" && !slices.ContainsFunc(own, func(node client.Node) bool { return node.Name == name }) {
			nodes = append(nodes, client.Node{Address: address.API, Standby: address.Standby, Name: name})
		}
	}
	return nodes, nil
}

// memberDesk is the flags of every command that asks about one member's affairs.
type memberDesk struct {
	desk
	key string
	of  uint64
}

func (d *memberDesk) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&d.key, "key", "", "your key `FILE`")
	d.desk.addFlags(command)
	cli.Require(command, "key")
}

func (d *memberDesk) run(command *cobra.Command, act func(context.Context, *client.Client, instruction.Signer) error) error {
	signer, err := readSigner(d.key)
	if err == nil {
		err = d.openAliases()
	}
	if err != nil {
		return err
	}
	if command.Flags().Changed("of") {
		return d.runAsSupervisor(command, signer, act)
	}
	return d.desk.run(command, func(ctx context.Context, c *client.Client) error { return act(ctx, c, signer) })
}

func readSigner(path string) (instruction.Signer, error) {
	signer, err := keys.Open(path)
	if err != nil {
		return instruction.Signer{}, fmt.Errorf("--key: %w", err)
	}
	return signer, nil
}

func readSigners(paths []string) (signers []instruction.Signer, _ error) {
	for _, path := range paths {
		signer, err := readSigner(path)
		if err != nil {
			return nil, err
		}
		signers = append(signers, signer)
	}
	return signers, nil
}
