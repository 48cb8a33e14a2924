package node

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/node/pressure"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// metrics are mostly read from the node's parts when they are scraped.
type metrics struct {
	registry *prometheus.Registry
	factory  promauto.Factory
	network  *chain.Network
	blocks   *prometheus.CounterVec
	outcomes *prometheus.CounterVec
}

// newMetrics registers the metrics that every node has.
func newMetrics(f *front) *metrics {
	network, status := f.network, f.status
	m := &metrics{registry: prometheus.NewRegistry(), network: network}
	m.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	m.factory = promauto.With(prometheus.WrapRegistererWithPrefix("tidewater_", m.registry))
	m.blocks = m.factory.NewCounterVec(prometheus.CounterOpts{Name: "final_blocks_total", Help: "Final blocks of transfers, by how their height was decided."}, []string{"by"})
	m.outcomes = m.factory.NewCounterVec(prometheus.CounterOpts{
		Name: "instruction_outcomes_total", Help: "Final outcomes: settled, refused, or a step of a trade that is still open. Blocks fetched in bulk are not counted.",
	}, []string{"outcome"})
	m.gauge("build_info", "Always 1. Its label is the version of the software.", prometheus.Labels{"version": release.Version()}, func() uint64 { return 1 })
	m.registry.MustRegister(finalHeight(status))
	m.gauge("stake", "All stake in the table in force.", nil, func() uint64 { return epoch.HistoryOf(network).Current().Table.Total() })
	m.gauge("alarm", "1 if this node has found a ratified block false, or two final blocks that conflict, and halted.", nil, func() uint64 { return oneIf(status().Halted && !status().Stopped) })
	m.counter("log_dropped_lines_total", "Lines of the log that could not be written.", nil, f.droppedLogLines)
	latest := epoch.HistoryOf(network).Latest
	m.gauge("epoch", "The latest epoch that a handover proves.", nil, func() uint64 { return uint64(latest().Number) })
	m.gauge("protocol_version", "The protocol version of that epoch.", nil, func() uint64 { return uint64(latest().Version) })
	m.gauge("supported_version", "The newest protocol version that this build supports.", nil, func() uint64 { return uint64(slices.Max(status().Versions)) })
	for condition, name := range conditions {
		m.gauge("condition", "1 for the node's present condition.", prometheus.Labels{"condition": name},
			func() uint64 { return oneIf(status().Condition == condition) })
	}
	return m
}

func (m *metrics) histogram(name, help string, least float64) prometheus.Histogram {
	return m.factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(least, 2, 10)})
}

// finalHeight has no value while the node may know less than it reported before it started.
func finalHeight(status func() api.Status) prometheus.Collector {
	described := prometheus.NewDesc("tidewater_final_height", "The highest final block on disk.", nil, nil)
	return prometheus.CollectorFunc(func(values chan<- prometheus.Metric) {
		if now := status(); !now.Unsure || now.HeightStands {
			values <- prometheus.MustNewConstMetric(described, prometheus.GaugeValue, float64(now.CatchUp.Height))
		}
	})
}

func (m *metrics) gauge(name, help string, labels prometheus.Labels, read func() uint64) {
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(read()) })
}

func (m *metrics) counter(name, help string, labels prometheus.Labels, read func() uint64) {
	m.factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(read()) })
}

func (m *metrics) watchValidator(v *validator) {
	v.steps[engine.Deciding] = m.histogram("height_seconds", "Time from the opening of a block of transfers until it is ratified.", 0.025)
	v.steps[engine.Saving] = m.histogram("vote_sync_seconds", "Time that a vote waits for the disk.", 0.001)
	m.watchStanding(&v.front, v.self, v.engine.Evidence)
	m.watchPeers(v.transport, peer.Consensus)
	m.watchPressure(v.pressure)
	m.gauge("relay", "1 if this validator is a relay, and so should have a ledger node.", nil, func() uint64 { return oneIf(v.engine.Status().Relay) })
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "block_gap_seconds", Help: "The time that this validator now expects between blocks of transfers."},
		func() float64 { return v.engine.Status().Gap.Seconds() })
	m.gauge("refuses_dates", "1 if this validator's clock made it refuse a block at the last height of transfers.", nil, func() uint64 { return oneIf(v.engine.Status().RefusesDates) })
	m.gauge("ledger_node_linked", "1 if this validator's ledger node is following the chain.", nil, func() uint64 { return oneIf(v.engine.Status().Followed) })
	m.gauge("standby_ready", "1 if this validator has a second ledger node that could take over now.", nil, func() uint64 { return oneIf(v.engine.Status().Twins.Ready) })
	m.gauge("on_standby", "1 if the ledger node at ledger.standby is the active one.", nil, func() uint64 { return oneIf(v.engine.Status().Twins.OnStandby) })
	m.gauge("standby_expected", "1 if this validator is a relay, and ledger.standby is set.", nil, func() uint64 { return oneIf(v.engine.Status().Relay && v.Home.Ledger.Standby != "") })
	m.counter("ledger_node_starts_total", "Times that this validator has started a ledger node, or linked to one.", nil, v.supervisor.starts.Load)
}

// watchStanding registers the metrics of what a validator says of itself, which its ledger node shows too.
func (m *metrics) watchStanding(f *front, self stake.Index, evidence func() []chain.Evidence) {
	m.gauge("voting", "1 if this validator votes.", nil, func() uint64 { return oneIf(f.status().Voting) })
	m.gauge("clock_jumped", "1 while the machine's clock has jumped, and this node keeps to the old time.", nil, func() uint64 { return oneIf(f.clock.Jump() != "") })
	m.gauge("evidence", "Validators caught breaking a signing rule.", nil, func() uint64 { return uint64(len(evidence())) })
	m.gauge("own_stake", "This validator's stake in the latest table.", nil, func() uint64 { return f.history.Current().Table.Of(self) })
	m.gauge("slack", "The stake whose ledger nodes may be down or slow while 30% of stake is away.", nil, func() uint64 { return f.history.Current().LedgerSlack() })
	proposal := func() *v1.Proposal { return f.status().Proposal }
	m.gauge("proposed_epoch", "The epoch that the proposed change would make, or 0.", nil, func() uint64 { return uint64(proposal().GetEpoch()) })
	m.gauge("proposed_version", "The protocol version of that epoch, or 0.", nil, func() uint64 { return uint64(proposal().GetVersion()) })
	m.gauge("stake_ready", "The stake of the proposed table that is ready for it.", nil, func() uint64 { return proposal().GetStakeReady() })
	m.gauge("stake_needed", "The stake that must be ready for the proposed change to start.", nil, func() uint64 { return proposal().GetStakeNeeded() })
}

func (m *metrics) watchPeers(transport *peer.Transport, channels ...peer.Channel) {
	m.gauge("peer_links", "Peers connected now.", nil, func() uint64 { return uint64(transport.Stats().Links) })
	for _, channel := range channels {
		labels := prometheus.Labels{"channel": channel.String()}
		traffic := func() peer.Traffic { return transport.Stats().Channels[channel] }
		m.counter("peer_sent_bytes_total", "Bytes sent to peers.", labels, func() uint64 { return traffic().SentBytes })
		m.counter("peer_received_bytes_total", "Bytes received from peers.", labels, func() uint64 { return traffic().ReceivedBytes })
		m.counter("peer_sent_messages_total", "Messages sent to peers.", labels, func() uint64 { return traffic().SentMessages })
		m.counter("peer_dropped_messages_total", "Messages that went stale or found no room.", labels, func() uint64 { return traffic().Dropped })
	}
}

func (m *metrics) watchPressure(gauge *pressure.Gauge) {
	const help = "1 if this process has lately been short of the resource."
	m.gauge("short", help, prometheus.Labels{"of": "cores"}, func() uint64 { return oneIf(gauge.Reading().ShortOfCores()) })
	m.gauge("short", help, prometheus.Labels{"of": "bandwidth"}, func() uint64 { return oneIf(gauge.Reading().ShortOfBandwidth()) })
}

func (m *metrics) watchLedgerNode(l *ledgerNode) {
	l.executing = m.histogram("execution_seconds", "Time to execute a block.", 0.004)
	m.watchStanding(&l.front, l.table.Self, l.node.Evidence)
	m.watchPeers(l.transport, peer.Batch, peer.CatchUp)
	m.watchPressure(l.pressure)
	pool := func() (stats mempool.Stats) {
		l.loop.inTurn(func(time.Time) { stats = l.node.PoolStats() })
		return stats
	}
	m.gauge("stake_present", "The stake that answered the last roll call.", nil, func() uint64 { return l.status().StakePresent })
	m.gauge("settlement_clock_seconds", "The settlement clock's time, since 1970.", nil, func() uint64 { return l.api.SettlementClock().Time / 1000 })
	m.gauge("settlement_lag_seconds", "How far the settlement clock is behind the final block.", nil, func() uint64 { return l.api.SettlementClock().LagMs / 1000 })
	m.gauge("observer_streams", "Streams to observers that are open now.", nil, func() uint64 { return uint64(l.api.FeedStats().Streams) })
	m.counter("observer_sent_bytes_total", "Bytes sent to observers.", nil, func() uint64 { return l.api.FeedStats().SentBytes })
	m.gauge("archived_stake", "Stake that has shown this relay that it keeps the whole history. No more is asked than is needed.", nil, func() uint64 { return l.node.Status().ArchivedStake })
	m.gauge("no_archive", "1 if the archived stake has been no more than a third for five minutes.", nil, func() uint64 { return oneIf(l.node.Status().LacksArchive) })
	m.gauge("pending_batches", "Batches held that are not yet final.", nil, func() uint64 { return uint64(pool().PendingBatches) })
	m.gauge("outstanding_instructions", "Instructions taken here that are not yet final.", nil, func() uint64 { return uint64(pool().Outstanding) })
	m.counter("batch_bytes_total", "Bytes of batches received.", nil, func() uint64 { return pool().ReceivedBytes })
	m.counter("duplicate_batch_bytes_total", "Bytes of batches received more than once.", nil, func() uint64 { return pool().DuplicateBytes })
}

func oneIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

func (m *metrics) countFinal(final ledgernode.Final) {
	m.outcomes.WithLabelValues("settled").Add(float64(final.Outcomes.Settled))
	m.outcomes.WithLabelValues("refused").Add(float64(final.Outcomes.Refused))
	m.outcomes.WithLabelValues("step").Add(float64(final.Outcomes.Steps))
	if chain.IsClosing(final.Height) {
		return // A closing block has its parent's iteration, so it is not counted.
	}
	by := "sequential_iteration"
	if m.network.IsEmergency(final.Iteration) {
		by = "emergency_block"
	} else if voters, err := m.network.For(final.Electorate); err == nil && !voters.IsSequential(final.Iteration) {
		by = "emergency_mode"
	}
	m.blocks.WithLabelValues(by).Inc()
}
