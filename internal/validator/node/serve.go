package node

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewater-clearing/tidewater/internal/validator/api"
)

// monitoring returns the routes that both listeners offer.
func (n *node) monitoring() *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("/", n.console.Handler())
	routes.HandleFunc("GET /health", n.serveHealth)
	routes.Handle("GET /metrics", promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true}))
	return routes
}

// serveHealth answers 200 while transfers are being confirmed and an archive is whole, and 503 otherwise.
func (n *node) serveHealth(response http.ResponseWriter, _ *http.Request) {
	status := n.describe()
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
}

func (n *node) serveAPI(ctx context.Context) error {
	certificate := api.TLS{NetworkKey: n.key.Network.Ed25519(), CertificateFile: n.Home.TLS.Certificate, KeyFile: n.Home.TLS.Key}
	return n.api.Serve(ctx, n.apiListener, certificate, n.monitoring())
}

// serveAdmin adds profiling, on an address that the configuration holds to loopback.
func (n *node) serveAdmin(ctx context.Context) error {
	if n.adminListener == nil {
		return nil
	}
	routes := n.monitoring()
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return api.ServePages(ctx, n.adminListener, routes)
}
