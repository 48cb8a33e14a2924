package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func (r *run) found() (err error) {
	if r.Attach == "" {
		r.display.say("founding a network of %d validators", len(r.workload.Validators))
		r.Devnet.OnCrash, r.Devnet.OnObserverCrash, r.Devnet.OnFirstVote = r.crashed, r.observerCrashed, r.firstVoted
		r.planNight()
		r.cluster, err = devnet.Found(r.Devnet)
	} else {
		r.cluster = &devnet.Cluster{Resumed: true}
		r.cluster.Network, err = devnet.Open(r.Attach)
	}
	if err != nil {
		return err
	}
	r.network = r.cluster.Network
	if len(r.network.Addresses) != len(r.workload.Validators) {
		return fmt.Errorf("the network has %d validators, but the workload %d", len(r.network.Addresses), len(r.workload.Validators))
	}
	return nil
}

// crashed handles a validator that has ended by itself. Before the run has begun, that ends the run. Afterwards it is
// recorded as part of the results.
func (r *run) crashed(validator *devnet.Validator, err error) {
	const shownBytes = 2 << 10
	err = fmt.Errorf("%w; its log ends:\n%s", err, validator.LogTail(shownBytes))
	if !r.begun.Load() {
		r.fail(err)
		return
	}
	r.display.say("%v", err)
	r.record.Events.Add(record.Event{At: r.now(), Kind: record.Crashed, Validators: []int{validator.Number}, Reason: err.Error()})
}

func (r *run) firstVoted(validator *devnet.Validator, started time.Time) {
	if r.begun.Load() {
		r.record.Events.Add(record.Event{
			At: r.now(), Kind: record.Voted, Validators: []int{validator.Number}, Started: workload.MillisOf(started.Sub(r.start)),
		})
	}
}

func (r *run) connect() (err error) {
	if r.chain, err = chain.NewNetwork(r.network.Genesis, nil); err != nil {
		return err
	}
	share, err := r.shareOfRows()
	if err != nil {
		return err
	}
	r.nodes = r.network.Nodes(r.workload.Everyone())
	if share == nil && len(r.cluster.Validators) > 0 && !r.workload.Amends() {
		// This machine sends nothing, so its client only watches. A client needs at least one relay, and one is enough.
		r.nodes = r.network.Nodes(r.relays(r.chain)[:1])
	}
	if len(r.cluster.Observers) > 0 {
		r.nodes = r.cluster.ObserverNodes()
	}
	if r.client, err = r.newClient(nil); err != nil {
		return err
	}
	if share != nil {
		r.desk = &desk{run: r, members: share}
	}
	r.watched = r.newWatchers()
	return nil
}

func (r *run) newClient(trace func(client.Event)) (*client.Client, error) {
	return client.New(client.Options{Genesis: r.network.Genesis, Nodes: r.nodes, Warn: r.warn, Trace: trace})
}

func (r *run) disconnect() {
	if r.desk != nil {
		r.desk.disconnectSenders()
		r.desk.orders.Close()
	}
	if r.client != nil {
		r.client.Close()
	}
}

// relays lists all of a network's relays, those on this machine first.
func (r *run) relays(of *chain.Network) []int {
	var here, everywhere []int
	for _, validator := range r.cluster.Validators {
		if of.IsRelay(stake.Index(validator.Number)) {
			here = append(here, validator.Number)
		}
	}
	for _, relay := range of.Relays() {
		everywhere = append(everywhere, int(relay))
	}
	return append(here, workload.Without(everywhere, here)...)
}

// shareOfRows returns the members whose rows this machine sends, or nil if it is
// not a desk.
func (r *run) shareOfRows() (map[uint64]bool, error) {
	desks, own := 1, 0
	if hosts := r.Devnet.Hosts; hosts != nil {
		desks, own = 0, -1
		for index, host := range hosts {
			if host.Desks && index == r.Devnet.Host {
				own = desks
			}
			if host.Desks {
				desks++
			}
		}
	}
	if desks == 0 {
		return nil, errors.New("hosts: none runs desks")
	}
	if own < 0 {
		return nil, nil
	}
	share := map[uint64]bool{}
	for index, member := range r.everyMember {
		if index%desks == own {
			share[member] = true
		}
	}
	return share, nil
}

// prepare does all that comes before zero on the workload's clock.
func (r *run) prepare(ctx context.Context) (err error) {
	if r.desk != nil {
		if err := r.desk.prepareOrders(); err != nil {
			return err
		}
	}
	r.workload.Holdings, r.workload.Transfers = nil, nil
	debug.FreeOSMemory()
	if err := r.cluster.Start(); err != nil {
		return err
	}
	if err := r.awaitVoting(ctx); err != nil {
		return err
	}
	if err := r.awaitObservers(ctx); err != nil {
		return err
	}
	var before []record.AccountStatement
	if r.desk != nil {
		if before, err = r.desk.warmUp(ctx); err != nil {
			return err
		}
		if err := r.desk.spendRefs(ctx); err != nil {
			return err
		}
		r.desk.noteFirstHeight(ctx)
	}
	if err := r.begin(); err != nil {
		return err
	}
	for _, statement := range before {
		r.record.Statements.Add(statement)
	}
	return nil
}

// headStart is the time from being ready until zero on the workload's clock.
const headStart = 100 * time.Millisecond

func (r *run) begin() (err error) {
	// The start is computed with Add from time.Now, so it keeps a monotonic reading, and no change of the clock moves
	// it.
	r.start = time.Now().Add(headStart)
	if !r.StartAt.IsZero() {
		r.start = r.start.Add(r.StartAt.Sub(r.start))
		r.display.say("ready, with %v to spare", time.Until(r.start).Round(100*time.Millisecond))
	} else {
		r.awaitNight()
	}
	var genesisFile []byte
	if r.desk != nil {
		if genesisFile, err = os.ReadFile(r.network.GenesisPath()); err != nil {
			return err
		}
	}
	r.record, err = record.Create(r.Out, r.describe(), genesisFile)
	r.begun.Store(err == nil)
	return err
}

func (r *run) describe() record.Run {
	described := record.Run{
		Host: r.Devnet.Host, Start: r.start.UnixMilli(), ChainID: r.chain.ID, Commit: commit(),
		Cores: runtime.NumCPU(), Processor: processorName(), Rows: r.rows, Parameters: r.chain.Parameters, SidesApart: r.apart(),
	}
	if r.desk != nil {
		described.Expiry, described.Clients, described.SpentRefs = r.desk.expiry, len(r.desk.senders), r.SpentRefs
	}
	for _, validator := range r.cluster.Validators {
		described.Validators = append(described.Validators, validator.Number)
	}
	for _, relay := range r.chain.Relays() {
		described.Relays = append(described.Relays, int(relay))
	}
	if r.Attach == "" && r.Devnet.Hosts == nil && len(r.workload.Regions()) > 1 {
		for _, trip := range r.Devnet.RoundTrips {
			described.RoundTrips = append(described.RoundTrips, workload.MillisOf(trip))
		}
	}
	return described
}

// commit names the source that this program was built from, if it is known.
func commit() (name string) {
	build, known := debug.ReadBuildInfo()
	if !known {
		return ""
	}
	for _, setting := range build.Settings {
		switch {
		case setting.Key == "vcs.revision":
			name = fmt.Sprintf("%.10s", setting.Value) + name
		case setting.Key == "vcs.modified" && setting.Value == "true":
			name += " with changes"
		}
	}
	return name
}
