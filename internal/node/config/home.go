// Package config reads and writes a validator's home directory: its
// configuration file, its secret keys, and the list of addresses at which the
// other validators are found. It also holds the format of members' key files.
//
// Everything that is the same for all validators (genesis, opening state,
// addresses) is named by path, so that many homes can share one copy.
package config

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"text/template"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// FileName is the name of the configuration file inside a home directory.
const FileName = "config.toml"

// MinKeepBlocks is the least history that a pruning validator may keep. With
// less, a peer that was away briefly could not catch up from blocks.
const MinKeepBlocks = 64

// Home is a validator's or an observer's configuration. After Load, every path in it is usable
// as it stands.
type Home struct {
	Paths     Paths     `toml:"paths"`
	Listen    Listen    `toml:"listen"`
	Ledger    Ledger    `toml:"ledger"`
	Peers     Peers     `toml:"peers"`
	TLS       TLS       `toml:"tls"`
	History   History   `toml:"history"`
	Bucket    Bucket    `toml:"bucket"`
	Observers Observers `toml:"observers"`
	Log       Log       `toml:"log"`
}

// Paths says where the validator's files are.
type Paths struct {
	Key       string `toml:"key"`
	Genesis   string `toml:"genesis"`
	Opening   string `toml:"opening"`
	Addresses string `toml:"addresses"`
	Data      string `toml:"data"`
	// Permit is set only for an observer.
	Permit string `toml:"permit"`
}

// IsObserver reports whether the home is an observer's, and not a validator's.
func (h Home) IsObserver() bool { return h.Paths.Permit != "" }

// Observers says what a relay does for members' observers.
type Observers struct {
	// Serve lets observers follow this relay's feed of final blocks, if the network's parameter "observers" allows them.
	// The gain is a member's trust, and has no figure. It is off by default, because each observer takes as much of the
	// relay's bandwidth as the chain does. Turn it on at several relays, archives among them. See journal/observers.md.
	Serve bool `toml:"serve"`
}

// Listen holds the host:port of each listener. If Admin is empty, there is no listener for administration.
type Listen struct {
	Peer  string `toml:"peer"`
	API   string `toml:"api"`
	Admin string `toml:"admin"`
}

// Ledger configures a validator's ledger node, which runs only while the validator is a relay.
type Ledger struct {
	// Data is the ledger node's own directory.
	Data string `toml:"data"`
	// Peer is where other ledger nodes connect, and Admin is as in Listen. Desks connect at Listen.API.
	Peer  string `toml:"peer"`
	Admin string `toml:"admin"`
	// Link is set only if the ledger node is on a machine of its own. It is the address at which the ledger node
	// listens for its validator. Each of the two proves to the other that it has the key in the file LinkKey.
	// With it, whoever takes over the ledger node can't read the vote key, which is no gain to measure. It is off by
	// default, because it takes a second machine, and the ledger is opened again after each broken link. Set it to put
	// that key out of reach of all that desks talk to. See journal/two-processes.md.
	Link    string `toml:"link"`
	LinkKey string `toml:"link_key"`
	// Standby is like Link, for a second machine. Its ledger node follows the first, and takes over if that is lost
	// or hangs. That costs seconds, and not the time to call an operator.
	// It is off by default, because it takes a third machine. Set it on a relay that has more stake than the network's
	// slack. See journal/slack.md.
	Standby string `toml:"standby"`
}

// IsRemote reports whether the ledger node is on a machine of its own.
func (l Ledger) IsRemote() bool { return l.Link != "" }

// Peers says how a validator finds the others if it has no list of addresses.
type Peers struct {
	// Join has the peer addresses of one or more validators, which are asked for the addresses of all the others.
	Join []string `toml:"join"`
}

// TLS names the API's certificate and key. With neither, the node signs a certificate itself.
type TLS struct {
	Certificate string `toml:"certificate"`
	Key         string `toml:"key"`
}

// History says how many final blocks stay on disk.
type History struct {
	// Archive keeps every block, whatever the node's stake, so that it can give a receipt of any age. It is off by
	// default, because the disk then fills for ever. Turn it on at a relay if too few archives are left, or if its own
	// desks need old receipts. See journal/archives-by-stake.md.
	Archive bool `toml:"archive"`
	// ArchiveByStake does the same once the validator has been among the largest: see package custody.
	ArchiveByStake bool   `toml:"archive_by_stake"`
	KeepBlocks     uint64 `toml:"keep_blocks"`
	// ForksResolvedTo is how release 0.2 resolved a fork, which a restart does now. It is read so that such a fork stays
	// resolved: see epoch.History.ResolveForks.
	ForksResolvedTo uint64 `toml:"forks_resolved_to"`
}

// Log configures the validator's log.
type Log struct {
	Level  slog.Level `toml:"level"`
	Format string     `toml:"format"`
}

// Default returns the settings that apply wherever the file is silent.
func Default() Home {
	return Home{
		Paths: Paths{
			Key:       "validator.key",
			Genesis:   "genesis.json",
			Opening:   "opening.state",
			Addresses: "addresses.csv",
			Data:      "data",
		},
		Listen:  Listen{Peer: "0.0.0.0:7400", API: "127.0.0.1:7401", Admin: "127.0.0.1:7402"},
		Ledger:  Ledger{Data: "ledger", Peer: "0.0.0.0:7403", Admin: "127.0.0.1:7404"},
		History: History{ArchiveByStake: true, KeepBlocks: 86400},
		Log:     Log{Level: slog.LevelInfo, Format: "text"},
	}
}

// Load reads and checks the configuration file of the home directory.
func Load(dir string) (Home, error) {
	path := filepath.Join(dir, FileName)
	text, err := os.ReadFile(path)
	if err != nil {
		return Home{}, fmt.Errorf("%s is not a validator's home (create one with `tidewater init`): %w", dir, err)
	}
	home, err := parse(text)
	if err != nil {
		return Home{}, fmt.Errorf("%s: %w", path, err)
	}
	paths := &home.Paths
	for _, path := range []*string{
		&paths.Key, &paths.Genesis, &paths.Opening, &paths.Addresses, &paths.Data, &paths.Permit,
		&home.Ledger.Data, &home.Ledger.LinkKey, &home.TLS.Certificate, &home.TLS.Key, &home.Bucket.Credentials, &home.Bucket.Key,
	} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	// If the key's file doesn't exist, the code that reads the key reports that later.
	if info, err := os.Stat(home.TLS.Key); err == nil {
		return home, keyfile.CheckPrivate(home.TLS.Key, info)
	}
	return home, nil
}

func parse(text []byte) (Home, error) {
	home := Default()
	if err := DecodeTOML(text, &home); err != nil {
		return Home{}, err
	}
	if home.Bucket.IsSet() && home.Bucket.Key == "" {
		home.Bucket.Key = "bucket.key"
	}
	return home, home.validate()
}

// DecodeTOML reads a file of settings. Its errors name the setting that is at fault.
func DecodeTOML(text []byte, into any) error {
	err := toml.NewDecoder(transform.NewReader(bytes.NewReader(text), unicode.BOMOverride(transform.Nop))).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("%s: no such setting", strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		if key := malformed.Key(); len(key) > 0 {
			err = fmt.Errorf("%s: %w", strings.Join(key, "."), err)
		}
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

func (h Home) validate() error {
	return errors.Join(
		required("paths.key", h.Paths.Key),
		required("paths.genesis", h.Paths.Genesis),
		demand(h.Paths.Opening != "" || !h.IsObserver(), "paths.opening: must not be empty for an observer"),
		demand(h.Paths.Addresses != "" || h.joins(), "paths.addresses: must not be empty, unless a validator has peers.join"),
		checkAddresses("peers.join", h.Peers.Join),
		required("paths.data", h.Paths.Data),
		checkAddress("listen.peer", h.Listen.Peer),
		checkAddress("listen.api", h.Listen.API),
		checkLoopback("listen.admin", h.Listen.Admin),
		required("ledger.data", h.Ledger.Data),
		demand(filepath.Clean(h.Ledger.Data) != filepath.Clean(h.Paths.Data), "ledger.data: must not be the same as paths.data"),
		checkAddress("ledger.peer", h.Ledger.Peer),
		checkLoopback("ledger.admin", h.Ledger.Admin),
		checkOptionalAddress("ledger.link", h.Ledger.Link),
		checkOptionalAddress("ledger.standby", h.Ledger.Standby),
		demand(h.Ledger.IsRemote() || h.Ledger.Standby == "", "ledger.standby: give ledger.link too"),
		demand(h.Ledger.IsRemote() == (h.Ledger.LinkKey != ""), "ledger: give both link and link_key, or neither"),
		demand((h.TLS.Certificate == "") == (h.TLS.Key == ""), "tls: give both certificate and key, or neither"),
		h.Bucket.validate(),
		demand(h.History.Archive && !h.Bucket.IsSet() || h.History.KeepBlocks >= MinKeepBlocks, "history.keep_blocks: must be at least %d", MinKeepBlocks),
		demand(h.Log.Format == "text" || h.Log.Format == "json", `log.format: must be "text" or "json"`),
	)
}

func (h Home) joins() bool { return len(h.Peers.Join) > 0 && !h.IsObserver() }

func checkAddresses(field string, addresses []string) (err error) {
	for _, address := range addresses {
		err = errors.Join(err, checkAddress(field, address))
	}
	return err
}

func demand(holds bool, format string, arguments ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

func required(field, value string) error {
	return demand(value != "", "%s: must not be empty", field)
}

func checkAddress(field, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	return demand(err == nil, "%s: %q is not a host:port", field, address)
}

func checkOptionalAddress(field, address string) error {
	if address == "" {
		return nil
	}
	return checkAddress(field, address)
}

// checkLoopback keeps profiling and administration, which ask for no
// credentials, out of reach of other machines.
func checkLoopback(field, address string) error {
	if address == "" {
		return nil
	}
	if err := checkAddress(field, address); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(address)
	return demand(host == "localhost" || net.ParseIP(host).IsLoopback(), "%s: %q must be a loopback address", field, address)
}

//go:embed config.toml.template
var fileText string

// Write checks the configuration and saves it, with a comment on every
// setting, in the home directory.
func (h Home) Write(dir string) error {
	if err := h.validate(); err != nil {
		return err
	}
	var text bytes.Buffer
	if err := template.Must(template.New(FileName).Parse(fileText)).Execute(&text, h); err != nil {
		return err
	}
	if err := durable.MakeDirectory(dir); err != nil {
		return err
	}
	return durable.Publish(filepath.Join(dir, FileName), text.Bytes())
}
