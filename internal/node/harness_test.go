package node_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/clocks/steadytest"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	// patience is far more than anything takes; it only ends a test that has failed.
	patience = time.Minute
	bond     = "US0378331005"
)

// network is whole nodes in this process, on real disks and sockets.
type network struct {
	*testing.T
	cluster    *devnet.Cluster
	validators []*validator
	client     *client.Client
	member     instruction.Signer
	// sides, if set, gives each validator's side of a partition.
	sides atomic.Pointer[[]int]
}

type validator struct {
	*network
	number           int
	home             config.Home
	disk, ledgerDisk *fallibleDisk
	api              *client.Connection
	rewire           func(*node.Wiring)
	versions         versions.Set
	build            string
	cancel           context.CancelFunc
	ended            chan error
	// ledgerEnded has why its ledger nodes have ended by themselves, as far as there is room.
	ledgerEnded chan error
	// lastOfPeers has, by name, its newest line of log about each peer.
	lastOfPeers sync.Map
	// clockOffset is how wrong its machine's clock is.
	clockOffset atomic.Int64
}

func (v *validator) now() time.Time {
	return steadytest.Shift(time.Now(), time.Duration(v.clockOffset.Load()))
}

// startNetwork returns when that many validators of equal stake vote.
func startNetwork(t *testing.T, size int) *network {
	return startNetworkOf(t, slices.Repeat([]uint64{1}, size), func(*genesis.Parameters) {})
}

func startNetworkOf(t *testing.T, stakes []uint64, adjust func(*genesis.Parameters)) *network {
	t.Parallel()
	founding := &workload.Workload{Holdings: []workload.Holding{{Account: workload.Account{Member: 1}, Asset: bond, Quantity: 1000}}}
	founding.Holdings = append(founding.Holdings, workload.Holding{Account: workload.Account{Member: 2}, Asset: bond, Quantity: 1})
	founding.Holdings = append(founding.Holdings, workload.Holding{Account: workload.Account{Member: 1, Number: 1}, Asset: bond})
	for _, held := range stakes {
		founding.Validators = append(founding.Validators, workload.Validator{Stake: held})
	}
	parameters := genesis.DefaultParameters()
	parameters.BlockInterval, parameters.IterationTimeout, parameters.EmergencyWait, parameters.CheckpointInterval = 300, 200, 300, 4
	parameters.MinimumRelays = 8 // No reserve, so that even a small network has leaves.
	adjust(&parameters)
	cluster, err := devnet.Found(devnet.Options{Dir: t.TempDir(), Workload: founding, Parameters: parameters, Observers: 1})
	n := &network{T: t, cluster: cluster}
	n.check(err)
	t.Cleanup(cluster.Close)
	nodes := cluster.Nodes(founding.Everyone())
	n.client, err = client.New(client.Options{Genesis: cluster.Genesis, Nodes: nodes})
	n.check(err)
	t.Cleanup(n.client.Close)
	key, err := config.ReadMemberKey(cluster.MemberKeyPath(1))
	n.check(err)
	n.member = instruction.Signer{Member: 1, KeyVersion: key.Version, Secret: key.Signing.Ed25519()}
	for number := range stakes {
		v := &validator{network: n, number: number, api: n.client.Connect(nodes[number])}
		v.home, err = config.Load(filepath.Join(cluster.Dir, "validators", strconv.Itoa(number)))
		n.check(err)
		n.validators = append(n.validators, v)
		v.start()
		t.Cleanup(v.stop)
	}
	for _, v := range n.validators {
		v.awaitVoting(0)
	}
	return n
}

func (n *network) check(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

// transfer returns the receipt of a transfer of one bond, which may be a retry.
func (n *network) transfer(ref string) *receipt.Receipt {
	n.Helper()
	ctx, stop := context.WithTimeout(n.Context(), patience)
	defer stop()
	settled, err := n.client.Transfer(ctx, n.instruction(ref))
	n.check(err)
	return settled.Receipt
}

func (n *network) instruction(ref string) *instruction.Instruction {
	in := &instruction.Instruction{
		Kind: instruction.FOP, Ref: ref, Expiry: time.Now().Add(time.Hour).UnixMilli(),
		From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 1, ID: "1"}, ISIN: bond, Quantity: 1,
	}
	in.Sign(n.client.ChainID(), n.member)
	return in
}

// Outbound implements peer.Shaper.
func (v *validator) Outbound(to stake.Index) (delay time.Duration, cut bool) {
	sides := v.sides.Load()
	return 0, sides != nil && (*sides)[v.number] != (*sides)[to]
}

func (v *validator) options() node.Options {
	ledgerEnded := v.ledgerEnded
	return node.Options{
		Home: v.home, FS: v.disk, LedgerFS: v.ledgerDisk, Now: v.now, Log: prefixed{v}, Shaper: v, Rewire: v.rewire, Versions: v.versions, Build: v.build,
		LedgerEnded: func(err error) {
			select {
			case ledgerEnded <- err:
			default:
			}
		},
	}
}

func (v *validator) start() { v.run(node.Run) }

func (v *validator) run(program func(context.Context, node.Options) error) {
	ctx, cancel := context.WithCancel(context.Background())
	v.disk, v.ledgerDisk, v.cancel, v.ended, v.ledgerEnded = new(fallibleDisk), new(fallibleDisk), cancel, make(chan error, 1), make(chan error, 1)
	options, ended := v.options(), v.ended
	go func() {
		ended <- program(ctx, options)
		close(ended)
	}()
}

// metric returns the value of one of the validator's own, and not its ledger node's.
func (v *validator) metric(name string) string {
	_, rest, _ := strings.Cut(v.scrape(v.home.Listen.Admin), "\ntidewater_"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// awaitOwn waits until the validator's own final height has risen, while it votes and its ledger node is as given.
func (v *validator) awaitOwn(linked string) {
	v.Helper()
	first, began := "", time.Now()
	for ; time.Since(began) < patience; time.Sleep(50 * time.Millisecond) {
		if v.metric("voting") != "1" || v.metric("ledger_node_linked") != linked {
			first = ""
		} else if final := v.metric("final_height"); first == "" {
			first = final
		} else if final != first {
			return
		}
	}
	v.Fatalf("validator %d never votes on a moving chain with ledger_node_linked at %s", v.number, linked)
}

func (v *validator) stop() {
	v.cancel()
	if err := <-v.ended; err != nil {
		v.Errorf("validator %d: %v", v.number, err)
	}
}

// await returns the first status that is as wanted.
func (v *validator) await(what string, wanted func(*v1.GetNetworkResponse) bool) *v1.GetNetworkResponse {
	v.Helper()
	ctx, stop := context.WithTimeout(v.Context(), patience)
	defer stop()
	var last *v1.GetNetworkResponse
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if status, err := v.api.Status(ctx); err == nil {
			last = status
			if wanted(status) {
				return status
			}
		}
	}
	v.Fatalf("validator %d is never %s: %v", v.number, what, last)
	return nil
}

func (v *validator) awaitVoting(final uint64) {
	v.Helper()
	v.await(fmt.Sprint("voting with a final height of ", final), func(status *v1.GetNetworkResponse) bool {
		return status.Voting && status.Final != nil && status.Final.Height >= final
	})
}

func (v *validator) awaitStalled() *v1.GetNetworkResponse {
	v.Helper()
	return v.await("stalled", func(status *v1.GetNetworkResponse) bool { return status.Condition == v1.Condition_CONDITION_STALLED })
}

type prefixed struct{ *validator }

func (p prefixed) Write(line []byte) (int, error) {
	if message, name, found := strings.Cut(string(line), " name="); found {
		p.lastOfPeers.Store(strings.TrimSpace(name), message)
	}
	fmt.Fprintf(p.Output(), "%d: %s", p.number, line)
	return len(line), nil
}

// A fallibleDisk is the real one until it is full, or its syncs fail.
type fallibleDisk struct {
	disk.OS
	full, broken atomic.Bool
	// stuck holds every sync up while it is locked.
	stuck sync.RWMutex
}

func (d *fallibleDisk) Create(path string) (disk.File, error) { return d.wrap(d.OS.Create(path)) }
func (d *fallibleDisk) Open(path string) (disk.File, error)   { return d.wrap(d.OS.Open(path)) }

func (d *fallibleDisk) wrap(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return fallibleFile{file, d}, nil
}

type fallibleFile struct {
	disk.File
	disk *fallibleDisk
}

func (f fallibleFile) Write(data []byte) (int, error) {
	if !f.disk.full.Load() {
		return f.File.Write(data)
	}
	written, err := f.File.Write(data[:len(data)/2])
	return written, errors.Join(err, syscall.ENOSPC)
}

func (f fallibleFile) Sync() error {
	f.disk.stuck.RLock()
	defer f.disk.stuck.RUnlock()
	if f.disk.broken.Load() {
		return syscall.EIO
	}
	return f.File.Sync()
}
