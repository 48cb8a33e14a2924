// Package devnet founds a test network and runs its validators as real
// processes that can be killed, paused, cut off and robbed of their disks.
//
// Every key derives from one seed, so a devnet has no secrets and must never
// hold anything of value. In return, machines that are given the same seed and
// the same files found the same network without talking to each other, and each
// runs its own share of it.
package devnet

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/node/builds"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// Options describe a network and this machine's part in it.
type Options struct {
	// Dir holds the network's files. If it already holds this same network,
	// the validators carry on from their disks.
	Dir string
	// Workload gives the validators, the members and the opening positions. Its faults are used here only to prepare
	// each validator, as for a loss of power. Player.Play plays them.
	Workload   *workload.Workload
	Parameters genesis.Parameters
	Settlement genesis.Settlement
	// FirstDay, if set, is when the first day begins on a network whose Settlement gives the length of a day.
	FirstDay time.Time
	// DefaultQuotas leaves the quota of open instructions as it is, even if it may refuse some of the workload's rows.
	// It shows whether a real network would admit them, which is no gain to measure. It is off by default, because the
	// audit takes such a refusal for a wrong outcome. Turn it on to test the quota. See journal/full-size.md.
	DefaultQuotas bool
	// RecoveryDelay is as in the genesis file's roles.
	RecoveryDelay genesis.Milliseconds
	// Weights are some members' shares of a block.
	Weights map[uint64]uint32
	// Seed derives all keys. Zero means the seed that is saved in Dir, or else a new one.
	Seed uint64
	// KeepBlocks is how much history validators keep. Zero keeps all.
	KeepBlocks uint64
	// ApprovedRelays are as in the genesis file.
	ApprovedRelays []stake.Index
	// Observers is how many observers to run. They are given to the members in turn. With Hosts, each machine that runs
	// desks has that many.
	Observers int

	// Hosts spreads the validators over many machines, of which this one is
	// Hosts[Host]. Without it, all run here and listen on loopback.
	Hosts []Host
	Host  int
	// RoundTrips are the delays to add between the pairs of regions, which take them in turn. They apply only if all
	// validators run on one machine.
	RoundTrips []time.Duration

	// OnCrash is told of each validator or ledger node that ends without being asked to, and OnObserverCrash of each observer.
	OnCrash, OnObserverCrash func(*Validator, error)
	// OnFirstVote is called when a validator's process has saved and sent its first vote. started is when that process
	// was started.
	OnFirstVote func(validator *Validator, started time.Time)
}

// DefaultRoundTrips are those between three continents.
var DefaultRoundTrips = []time.Duration{80 * time.Millisecond, 120 * time.Millisecond, 160 * time.Millisecond}

// Cluster is this machine's share of a network.
type Cluster struct {
	Network
	// Validators are those that run on this machine.
	Validators []*Validator
	// Observers run on this machine too.
	Observers []*Observer
	// Resumed says that the directory already held the network.
	Resumed bool

	// everRelays are the validators that are relays under any of the stake tables that the workload leads to.
	everRelays stake.Set
	held       []io.Closer // the directory's lock and the reserved ports
}

// Found prepares the network's files and this machine's validators, without
// starting any.
func Found(options Options) (_ *Cluster, err error) {
	if options.Dir, err = filepath.Abs(options.Dir); err != nil {
		return nil, err
	}
	cluster := &Cluster{Network: Network{Dir: options.Dir}}
	if err := cluster.found(options); err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) found(options Options) error {
	if err := c.checkFormat(); err != nil {
		return err
	}
	if err := c.lock(); err != nil {
		return err
	}
	if err := c.claim(); err != nil {
		return err
	}
	sites, err := c.place(options)
	if err != nil {
		return err
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	secrets, err := loadSecrets(c.Dir, options.Seed)
	if err != nil {
		return err
	}
	if c.Resumed, err = c.writeNetwork(options, secrets, sites); err != nil {
		return err
	}
	if err := c.foreseeRelays(options.Workload); err != nil {
		return err
	}
	for number, site := range sites {
		if site.local {
			c.Validators = append(c.Validators, newValidator(number, c.homeOf(number), options, program))
		}
	}
	if err := c.Each(func(v *Validator) error { return c.writeHome(v, sites[v.Number], secrets, options) }); err != nil {
		return err
	}
	if err := c.foundObservers(options, secrets, program); err != nil {
		return err
	}
	return c.markFounded(options)
}

// foreseeRelays fills everRelays. A process's threads are fixed when it starts, so a leaf that is to become a relay
// must start with a relay's threads.
func (c *Cluster) foreseeRelays(w *workload.Workload) error {
	file := *c.Genesis
	file.Validators = slices.Clone(file.Validators)
	for _, stakes := range w.Tables() {
		for number, amount := range stakes {
			file.Validators[number].Stake = amount
		}
		network, err := chain.NewNetwork(&file, nil)
		if err != nil {
			return err
		}
		for _, relay := range network.Relays() {
			c.everRelays.Add(relay)
		}
	}
	return nil
}

func (c *Cluster) homeOf(validator int) string {
	return filepath.Join(c.Dir, "validators", strconv.Itoa(validator))
}

// Start starts every validator and observer of this machine.
func (c *Cluster) Start() error {
	isRelay := func(v *Validator) bool { return c.everRelays.Has(stake.Index(v.Number)) }
	relays := 0
	for _, v := range c.Validators {
		if isRelay(v) {
			relays++
		}
	}
	for _, observer := range c.Observers {
		if err := observer.start(); err != nil {
			return err
		}
	}
	return c.Each(func(v *Validator) error {
		v.threads = threadsFor(isRelay(v), len(c.Validators), relays)
		// All run this program, even if another ran the devnet before, so there is no second opinion to keep.
		data := filepath.Join(v.home, config.Default().Paths.Data)
		copies, _ := fs.Glob(os.DirFS(v.home), config.Default().Paths.Data+"."+builds.FirstFile+"-*") // The pattern is sound.
		err := os.RemoveAll(filepath.Join(data, builds.FirstFile))
		for _, name := range copies {
			err = cmp.Or(err, os.Remove(filepath.Join(v.home, name)))
		}
		if err != nil {
			return err
		}
		return v.start()
	})
}

// Close kills the validators and waits until they are gone. Their files stay.
func (c *Cluster) Close() {
	c.Each(func(v *Validator) error {
		v.retire()
		return nil
	})
	for _, observer := range c.Observers {
		observer.retire()
	}
	for _, held := range c.held {
		held.Close()
	}
	c.held = nil
}

// Each acts on all of this machine's validators side by side.
func (c *Cluster) Each(act func(*Validator) error) error {
	return inParallel(len(c.Validators), func(index int) error {
		return c.Validators[index].blame(act(c.Validators[index]))
	})
}

// maxAtOnce bounds the threads that inParallel ties up in system calls.
const maxAtOnce = 64

func inParallel(count int, act func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(maxAtOnce)
	for index := range count {
		group.Go(func() error { return act(index) })
	}
	return group.Wait()
}

// Network is what a desk needs to use a devnet.
type Network struct {
	Dir       string
	Genesis   *genesis.File
	Addresses []config.Address
}

// Open reads the network in a directory that Found prepared.
func Open(dir string) (Network, error) {
	network := Network{Dir: dir}
	var err error
	if network.Genesis, err = genesis.Load(network.GenesisPath()); err != nil {
		return network, err
	}
	if network.Addresses, err = config.ReadAddresses(network.AddressesPath()); err != nil {
		return network, err
	}
	if len(network.Addresses) != network.Genesis.Founders() {
		return network, fmt.Errorf("%s: does not list the %d validators of genesis", network.AddressesPath(), network.Genesis.Founders())
	}
	return network, nil
}

// Nodes lists those of the validators that offer an API, for a client.
func (n Network) Nodes(validators []int) (nodes []client.Node) {
	for _, validator := range validators {
		if api := n.Addresses[validator].API; api != "" {
			nodes = append(nodes, client.Node{Name: n.Genesis.Validators[validator].Name, Address: api, Standby: n.Addresses[validator].Standby})
		}
	}
	return nodes
}

// GenesisPath is where the genesis file is.
func (n Network) GenesisPath() string { return filepath.Join(n.Dir, config.Default().Paths.Genesis) }

// AddressesPath is where the list of addresses is.
func (n Network) AddressesPath() string {
	return filepath.Join(n.Dir, config.Default().Paths.Addresses)
}

func (n Network) openingPath() string { return filepath.Join(n.Dir, config.Default().Paths.Opening) }

// MemberKeyPath is where a member's secret key is.
func (n Network) MemberKeyPath(member uint64) string {
	return filepath.Join(n.Dir, "members", strconv.FormatUint(member, 10)+".key")
}

func (c *Cluster) lock() error {
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	lock, err := disk.OS{}.Lock(filepath.Join(c.Dir, "lock"))
	if err != nil {
		return fmt.Errorf("%s: %w", c.Dir, err)
	}
	c.held = append(c.held, lock)
	return nil
}
