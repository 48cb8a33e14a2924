package node

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/clocks"
	"github.com/tidewater-clearing/tidewater/internal/clocks/kernel"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/console"
	"github.com/tidewater-clearing/tidewater/internal/node/genesiscache"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
)

// front is all of a node that desks and operators see.
type front struct {
	Options
	// data is the node's own directory. admin is its address for administration, and adminField names the setting that
	// gave that address, for error messages.
	data, admin, adminField string
	// slack returns how much garbage may pile up, given how much memory must be scanned.
	slack func(scanned uint64) uint64
	lulls *lulls

	// clock is Options.Now without its jumps.
	clock *clocks.Steady

	log        *slog.Logger
	versions   []uint32
	history    *epoch.History
	network    *chain.Network
	networkKey func() ed25519.PrivateKey

	// index gives the validator's index, and is nil in an observer.
	index      func() stake.Index
	firstBuild *firstBuild
	clearances *clearances
	// checkAdmitted is nil but in a ledger node.
	checkAdmitted func(*epoch.Amendment) (isAccepted bool, fault error)

	status  func() api.Status
	api     *api.Server
	console *console.Console
	metrics *metrics

	apiListener, adminListener net.Listener
}

func newFront(options Options, data, adminField, admin string) front {
	options.Versions = options.supported()
	return front{
		Options: options, data: data, admin: admin, adminField: adminField, slack: slackWithLedger, lulls: newLulls(), clock: clocks.NewSteady(options.Now, kernel.Suspended),
		log: newLogger(options.Home.Log, options.Log), versions: options.Versions.List(), firstBuild: new(firstBuild), clearances: new(clearances),
	}
}

// prepare reads the genesis. It also tries the lock on the data directory, so that a second process on the same home is
// told that, and not just that its ports are taken.
func (f *front) prepare() error {
	history, saveCache, err := genesiscache.Open(f.Home.Paths.Genesis, f.FS, f.data)
	if err != nil {
		return err
	}
	history.ResolveForks(f.Home.History.ForksResolvedTo)
	f.history, f.network = history, history.First()
	lock, err := datadir.Lock(f.FS, f.data)
	if err != nil {
		return fmt.Errorf("%s: %w", f.data, err)
	}
	if err := saveCache(); err != nil {
		f.log.Warn("the genesis could not be cached, so the next start will parse it again", "error", err)
	}
	return lock.Close()
}

// readFounders reads the addresses of the validators in the genesis, and of their standbys. It returns nil if no file
// of addresses is set, and the validator then asks its peers for them.
func (f *front) readFounders() (founders []epoch.Addresses, standbys map[stake.Index]string, err error) {
	path := f.Home.Paths.Addresses
	if path == "" {
		return nil, nil, nil
	}
	addresses, err := config.ReadAddresses(path)
	if validators := f.network.Genesis.Founders(); err == nil && len(addresses) != validators {
		return nil, nil, fmt.Errorf("%s: %d addresses for %d validators", path, len(addresses), validators)
	}
	standbys = map[stake.Index]string{}
	for index, address := range addresses {
		standbys[stake.Index(index)] = address.Standby
		founders = append(founders, epoch.Addresses{Peer: address.Peer, API: address.API, Region: address.Region, Ledger: address.Ledger})
	}
	return founders, standbys, err
}

// qualified adds to a node's own status what only its API knows.
func (f *front) qualified(status func() api.Status) func() api.Status {
	return func() api.Status { return f.api.Qualify(status()) }
}

func (f *front) listenForDesks() (err error) {
	f.apiListener, err = listenOn("listen.api", f.Home.Listen.API)
	return err
}

func (f *front) listenForAdmin() (err error) {
	if f.admin != "" {
		f.adminListener, err = listenOn(f.adminField, f.admin)
	}
	return err
}

func listenOn(field, address string) (net.Listener, error) {
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // A socket that Multipath TCP accepts ignores the options that links depend on.
	listener, err := plain.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", field, err)
	}
	return listener, nil
}

func (f *front) closeListeners(others ...net.Listener) {
	defer f.firstBuild.Wait()
	for _, listener := range append(others, f.apiListener, f.adminListener) {
		if listener != nil {
			_ = listener.Close()
		}
	}
}

// serve runs the front and the node's other parts, until ctx ends or one of them fails.
func (f *front) serve(ctx context.Context, parts ...func(context.Context) error) error {
	group, running := errgroup.WithContext(ctx)
	if f.tunesCollector() {
		parts = append(parts, f.lulls.collect)
	}
	for _, part := range append(parts, f.tuneGarbageCollection) {
		group.Go(func() error { return part(running) })
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// linger waits for alarmTime, during which a node that has halted goes on serving its status and metrics.
func linger(ctx context.Context) { sleep(ctx, alarmTime) }

// sleep waits for a while, and reports false if ctx has ended.
func sleep(ctx context.Context, duration time.Duration) bool { return sleepUnless(ctx, duration, nil) }

// sleepUnless is sleep, but can be woken.
func sleepUnless(ctx context.Context, duration time.Duration, woken <-chan struct{}) bool {
	select {
	case <-woken:
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// soundAlarm waits for alarmTime, and then returns the error with which a node that has raised an alarm exits.
func (f *front) soundAlarm(ctx context.Context) error {
	linger(ctx)
	return fmt.Errorf("%s; once that is explained, remove %s", f.status().Reason, filepath.Join(f.data, datadir.AlarmFile))
}

// attested passes an attestation on to the API and the console.
func (f *front) attested(header chain.Header) {
	f.api.Attested(header)
	f.console.Attested(header.Statement(chain.Attest))
}

// finalized passes a final block on to the API, the console and the metrics.
func (f *front) finalized(final ledgernode.Final) {
	f.compareClock(final.Time)
	f.api.Finalized(final.FinalBlock)
	f.metrics.countFinal(final)
	if !chain.IsClosing(final.Height) {
		f.lulls.noteFinal(f.Now(), time.UnixMilli(int64(final.Time)), f.history.Current())
	}
	if !final.Fetched {
		f.console.Finalized(final.FinalBlock, console.Measures{
			Settled: final.Outcomes.Settled, Refused: final.Outcomes.Refused, Present: final.Present,
			LongestWait: final.LongestWait, MeanWait: final.MeanWait,
		})
	}
}

// monitoring returns the routes that both listeners offer.
func (f *front) monitoring(isForDesks bool) *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("/", f.console.Handler())
	routes.HandleFunc("GET /health", func(response http.ResponseWriter, _ *http.Request) { f.serveHealth(response, isForDesks) })
	routes.Handle("GET /metrics", promhttp.HandlerFor(f.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true}))
	return routes
}

// serveHealth answers 200 while transfers are being confirmed and an archive is whole, and 503 otherwise. A standby that
// is ready is well too, but not at the desks' address, where a load balancer may be asking.
func (f *front) serveHealth(response http.ResponseWriter, isForDesks bool) {
	status := f.status()
	name := conditions[status.Condition]
	response.Header().Set("Content-Type", "application/json")
	if status.IsReadyStandby && !isForDesks {
		name = "standing_by"
	} else if status.Condition != api.Healthy && status.Condition != api.Emergency {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(response).Encode(struct { // A caller that has gone needs no answer.
		Condition string `json:"condition"`
		Reason    string `json:"reason,omitempty"`
		Voting    bool   `json:"voting"`
	}{name, status.Reason, status.Voting})
}

var conditions = map[api.Condition]string{
	api.Healthy: "healthy", api.Emergency: "emergency", api.Stalled: "stalled", api.CatchingUp: "catching_up", api.Repairing: "repairing",
	api.Retired: "retired", api.WrongClock: "wrong_clock", api.UnapprovedBuild: "unapproved_build",
}

func (f *front) serveAPI(ctx context.Context) (err error) {
	keys := api.TLS{NetworkKey: f.networkKey}
	if files := f.Home.TLS; files.Certificate != "" {
		if keys.Certificate, err = access.OpenCertificate(files.Certificate, files.Key, f.log); err != nil {
			return fmt.Errorf("tls.certificate: %w", err)
		}
	}
	return f.api.Serve(ctx, f.apiListener, keys, f.monitoring(true))
}

// serveAdmin serves the same as serveAPI, without TLS, and adds profiling. The configuration allows only a loopback
// address for it.
func (f *front) serveAdmin(ctx context.Context) error {
	if f.adminListener == nil {
		return nil
	}
	routes := f.monitoring(false)
	if f.index != nil {
		routes.HandleFunc("GET /build", func(response http.ResponseWriter, request *http.Request) { f.judgeBuild(f.index(), response, request) })
	}
	if f.checkAdmitted != nil {
		routes.HandleFunc("GET /approval", f.judgeApproval)
	}
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return f.api.ServePlain(ctx, f.adminListener, routes)
}
