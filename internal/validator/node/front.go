package node

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/config"
	"github.com/tidewater-clearing/tidewater/internal/validator/console"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/internal/validator/genesiscache"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// front is all of a node that desks and operators see.
type front struct {
	Options
	log        *slog.Logger
	versions   []uint32
	history    *epoch.History
	network    *chain.Network
	networkKey func() ed25519.PrivateKey

	status  func() api.Status
	api     atomic.Pointer[api.Server]
	console *console.Console
	metrics *metrics

	apiListener, adminListener net.Listener
}

// prepare reads the genesis, and tells a second process on one home what is wrong before it finds its ports taken.
func (f *front) prepare() error {
	f.log, f.versions = newLogger(f.Home.Log, f.Log), f.Versions.List()
	history, saveCache, err := genesiscache.Open(f.Home.Paths.Genesis, f.FS, f.Home.Paths.Data)
	if err != nil {
		return err
	}
	f.history, f.network = history, history.First()
	lock, err := store.Lock(f.FS, f.Home.Paths.Data)
	if err != nil {
		return fmt.Errorf("%s: %w", f.Home.Paths.Data, err)
	}
	if err := saveCache(); err != nil {
		f.log.Warn("the genesis could not be cached, so the next start will parse it again", "error", err)
	}
	return lock.Close()
}

func newLogger(settings config.Log, out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.Level}
	if settings.Format == "json" {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}

// readFounders returns nil for a validator that has no list of addresses, and asks for them.
func (f *front) readFounders() (founders []epoch.Addresses, err error) {
	path := f.Home.Paths.Addresses
	if path == "" {
		return nil, nil
	}
	addresses, err := config.ReadAddresses(path)
	if validators := f.network.Table.Len(); err == nil && len(addresses) != validators {
		return nil, fmt.Errorf("%s: %d addresses for %d validators", path, len(addresses), validators)
	}
	for _, address := range addresses {
		founders = append(founders, epoch.Addresses(address))
	}
	return founders, err
}

// qualified adds to a node's own status what only its API knows: see api.Server.Qualify.
func (f *front) qualified(status func() api.Status) func() api.Status {
	return func() api.Status { return f.api.Load().Qualify(status()) }
}

// keepsLedger is false on a leaf.
func (f *front) keepsLedger() bool { return f.api.Load().KeepsLedger() }

func (f *front) storedBlock(height uint64) (chain.FinalBlock, bool) {
	return f.api.Load().StoredBlock(height)
}

func (f *front) listen() (err error) {
	if f.apiListener, err = f.listenOn("listen.api", f.Home.Listen.API); err != nil {
		return err
	}
	if f.Home.Listen.Admin != "" {
		if f.adminListener, err = f.listenOn("listen.admin", f.Home.Listen.Admin); err != nil {
			return err
		}
	}
	return nil
}

func (f *front) listenOn(field, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", field, err)
	}
	return listener, nil
}

func (f *front) closeListeners(others ...net.Listener) {
	for _, listener := range append(others, f.apiListener, f.adminListener) {
		if listener != nil {
			_ = listener.Close()
		}
	}
}

// serve runs the front and the node's other parts, until ctx ends or one of them fails.
func (f *front) serve(ctx context.Context, parts ...func(context.Context) error) error {
	group, running := errgroup.WithContext(ctx)
	for _, part := range append(parts, f.tuneGarbageCollection) {
		group.Go(func() error { return part(running) })
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// linger keeps the status and metrics of a node that has halted on show for a while.
func linger(ctx context.Context) {
	select {
	case <-time.After(alarmTime):
	case <-ctx.Done():
	}
}

// soundAlarm returns the error with which a node that has raised an alarm ends, some time later.
func (f *front) soundAlarm(ctx context.Context) error {
	linger(ctx)
	return fmt.Errorf("%s; once that is explained, remove %s", f.status().Reason, filepath.Join(f.Home.Paths.Data, engine.AlarmFile))
}

// finalized passes a final block on to the API, the console and the metrics.
func (f *front) finalized(final engine.Final) {
	f.api.Load().Finalized(final.FinalBlock)
	f.metrics.countFinal(final)
	if !final.Fetched {
		f.console.Finalized(final.FinalBlock, console.Measures{
			Settled: final.Outcomes.Settled, Refused: final.Outcomes.Refused, Present: final.Present,
			StakePresent: f.status().StakePresent, LongestWait: final.LongestWait, MeanWait: final.MeanWait,
		})
	}
}

// monitoring returns the routes that both listeners offer.
func (f *front) monitoring() *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("/", f.console.Handler())
	routes.HandleFunc("GET /health", f.serveHealth)
	routes.Handle("GET /metrics", promhttp.HandlerFor(f.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true}))
	return routes
}

// serveHealth answers 200 while transfers are being confirmed and an archive is whole, and 503 otherwise.
func (f *front) serveHealth(response http.ResponseWriter, _ *http.Request) {
	status := f.status()
	response.Header().Set("Content-Type", "application/json")
	if status.Condition != api.Healthy && status.Condition != api.Emergency {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(response).Encode(struct { // A caller that has gone needs no answer.
		Condition string `json:"condition"`
		Reason    string `json:"reason,omitempty"`
		Voting    bool   `json:"voting"`
	}{conditions[status.Condition], status.Reason, status.Voting})
}

var conditions = map[api.Condition]string{
	api.Healthy: "healthy", api.Emergency: "emergency", api.Stalled: "stalled", api.CatchingUp: "catching_up", api.Repairing: "repairing",
	api.Retired: "retired",
}

func (f *front) serveAPI(ctx context.Context) error {
	certificate := api.TLS{NetworkKey: f.networkKey, CertificateFile: f.Home.TLS.Certificate, KeyFile: f.Home.TLS.Key}
	return f.api.Load().Serve(ctx, takeTurn(f.apiListener), certificate, f.monitoring())
}

// serveAdmin serves the same without TLS and adds profiling, on an address that the configuration holds to loopback.
func (f *front) serveAdmin(ctx context.Context) error {
	if f.adminListener == nil {
		return nil
	}
	routes := f.monitoring()
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return f.api.Load().ServePlain(ctx, takeTurn(f.adminListener), routes)
}
