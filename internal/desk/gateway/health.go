package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// maxSilence is how long a healthy gateway may go without a turn, a new block, or the receipt for something that it has sent.
const maxSilence = 30 * time.Second

// A condition is the gateway as one turn left it.
type condition struct {
	at      time.Time
	trouble error
	progress
	rejections, waiting, unanswered, entries, heightsBehind int
}

// noteCondition publishes how the gateway is, and logs when it becomes unhealthy or recovers.
func (g *Gateway) noteCondition(trouble error) {
	c := &condition{at: g.now(), trouble: trouble, progress: g.Progress, rejections: g.rejections,
		waiting: len(g.queue) + len(g.listed), unanswered: g.withoutReceipt(), entries: len(g.Entries.rows) + len(g.Resting.rows)}
	if g.final != nil {
		c.heightsBehind = max(0, int(g.final.Height+1)-int(g.Progress.Cursor.Height))
		if age := c.at.Sub(time.UnixMilli(int64(g.final.Time))); age > maxSilence+g.Network.Parameters().BlockInterval.Duration() {
			c.trouble = cmp.Or(trouble, fmt.Errorf("the newest final block is %v old", age.Round(time.Second)))
		}
	}
	switch before := cmp.Or(g.condition.Swap(c), new(condition)); {
	case c.trouble != nil && before.trouble == nil:
		g.Log.Warn("the gateway is unhealthy, and keeps trying", "error", c.trouble)
	case c.trouble == nil && before.trouble != nil:
		g.Log.Info("the gateway is healthy again")
	}
}

// Health returns what keeps the gateway from its work, or nil. It may be called while Run runs.
func (g *Gateway) Health() error {
	switch c := g.condition.Load(); {
	case c == nil:
		return errors.New("it has yet to reach the network")
	case g.now().Sub(c.at) > maxSilence:
		return fmt.Errorf("it has been stuck since %s: look at its disk", c.at.UTC().Format(time.RFC3339))
	default:
		return c.trouble
	}
}

// Monitoring serves /health and /metrics.
func (g *Gateway) Monitoring() http.Handler {
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(prometheus.CollectorFunc(g.collect))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /health", func(w http.ResponseWriter, _ *http.Request) {
		if err := g.Health(); err != nil {
			http.Error(w, "unhealthy: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "healthy")
	})
	return mux
}

func (g *Gateway) collect(metrics chan<- prometheus.Metric) {
	add := func(kind prometheus.ValueType, name string, value int, help string) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidewater_gateway_"+name, help, nil, nil), kind, float64(value))
	}
	c, healthy := cmp.Or(g.condition.Load(), new(condition)), 0
	if g.Health() == nil {
		healthy = 1
	}
	add(prometheus.GaugeValue, "healthy", healthy, "1 if /health says that the gateway is healthy.")
	add(prometheus.CounterValue, "messages_total", int(c.Read), "Messages read from the inbox.")
	add(prometheus.CounterValue, "replies_total", int(c.Written), "Replies written to the outbox.")
	add(prometheus.CounterValue, "rejections_total", c.rejections, "Messages and requests that the gateway has itself rejected.")
	add(prometheus.GaugeValue, "waiting_messages", c.waiting, "Messages seen in the inbox, and not yet acted on.")
	add(prometheus.GaugeValue, "unanswered_instructions", c.unanswered, "Instructions that have no receipt yet.")
	add(prometheus.GaugeValue, "open_instructions", c.entries, "Instructions that have not ended.")
	add(prometheus.GaugeValue, "blocks_behind", c.heightsBehind, "Final blocks whose replies have yet to be written.")
}
