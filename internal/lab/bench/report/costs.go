package report

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

const megabyte = 1e6

// Spread sums up one cost over a group of validators.
type Spread struct {
	Mean   float64 `json:"mean"`
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
	// Busiest is the validator that has the Max.
	Busiest int `json:"busiest"`
}

// Costs is what a group of validators used while rows were being sent. Rates are for the time that each was running, so
// that validators which were down don't lower the averages.
type Costs struct {
	Validators int    `json:"validators"`
	Cores      Spread `json:"cores"`
	// Waiting is how many of a validator's threads were waiting for a core, on average.
	Waiting Spread `json:"threads_waiting"`
	// RSS and Disk are each validator's highest sample.
	RSS  Spread `json:"rss_mb"`
	Disk Spread `json:"disk_mb"`
	// Sent and Received have an entry for each channel, and one for "all".
	Sent     map[string]Spread `json:"sent_bytes_per_s"`
	Received map[string]Spread `json:"received_bytes_per_s"`
}

const all = "all"

// usage is what one validator used.
type usage struct {
	validator          int
	awake, cpu, queued workload.Millis
	resident, disk     int64
	sent, received     map[string]int64
}

// usages returns what each validator used between two times, by adding up the differences between its samples. If a
// validator's counts go backwards, its machine lost power and began another record, so that difference is skipped. part
// picks what to count of each sample.
func (r *Report) usages(from, until workload.Millis, part func(record.Sample) record.Sample) []*usage {
	usages, previous := map[int]*usage{}, map[int]record.Sample{}
	for _, sample := range r.record.Samples {
		sample = part(sample)
		before, sampled := previous[sample.Validator]
		previous[sample.Validator] = sample
		if !sampled {
			usages[sample.Validator] = &usage{validator: sample.Validator, sent: map[string]int64{}, received: map[string]int64{}}
		} else if before.At >= from && sample.At <= until && sample.Awake > before.Awake {
			usages[sample.Validator].add(before, sample)
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(usages)), func(u *usage) bool { return u.awake == 0 })
}

func (u *usage) add(before, after record.Sample) {
	u.awake += after.Awake - before.Awake
	u.cpu += max(0, after.CPU-before.CPU)
	u.queued += max(0, after.Queued-before.Queued)
	u.resident, u.disk = max(u.resident, before.Resident, after.Resident), max(u.disk, after.Disk)
	addTraffic(u.sent, before.Sent, after.Sent)
	addTraffic(u.received, before.Received, after.Received)
}

func addTraffic(total, before, after map[string]int64) {
	for channel, bytes := range after {
		total[channel] += bytes - before[channel]
		total[all] += bytes - before[channel]
	}
}

// consensusChannel is the only channel that a validator's own process uses.
const consensusChannel = "consensus"

// validatorPart leaves out of a sample what its ledger node used.
func validatorPart(both record.Sample) record.Sample {
	ledger := cmp.Or(both.Ledger, new(record.LedgerSample))
	both.CPU, both.Resident, both.Disk = both.CPU-ledger.CPU, both.Resident-ledger.Resident, both.Disk-ledger.Disk
	both.Queued -= ledger.Queued
	both.Sent, both.Received = channelsOf(both.Sent, false), channelsOf(both.Received, false)
	return both
}

// ledgerPart keeps only what the ledger node used, out of a sample.
func ledgerPart(both record.Sample) record.Sample {
	ledger := cmp.Or(both.Ledger, new(record.LedgerSample))
	both.CPU, both.Resident, both.Disk = ledger.CPU, ledger.Resident, ledger.Disk
	both.Queued = ledger.Queued
	both.Sent, both.Received = channelsOf(both.Sent, true), channelsOf(both.Received, true)
	return both
}

func channelsOf(traffic map[string]int64, ledgerNode bool) map[string]int64 {
	kept := maps.Clone(traffic)
	maps.DeleteFunc(kept, func(channel string, _ int64) bool { return (channel == consensusChannel) == ledgerNode })
	return kept
}

// isRelay reports whether a validator was a relay at any time.
func (r *Report) isRelay(validator int) bool {
	return slices.ContainsFunc(r.terms, func(t term) bool { return slices.Contains(t.relays, validator) })
}

func (r *Report) measureCosts() {
	const lateSample workload.Millis = 2_000
	r.Summary.Costs = r.costsBetween(0, r.lastRow+lateSample, nil)
	everyone := r.Summary.Costs[all]
	r.Summary.CoresPerValidator = everyone.Cores.Mean
	r.Summary.RSSPerValidator = everyone.RSS.Median
	r.Summary.SentPerValidator = everyone.Sent[all].Mean
}

// A Span is a stretch of a run between one fault and the next. Its costs leave out all who ever misbehave.
type Span struct {
	From  workload.Millis `json:"from_ms"`
	Until workload.Millis `json:"until_ms"`
	// Waits are those of the ordinary rows that were due in that time.
	Waits
	Costs map[string]Costs `json:"costs"`
}

// measureSpans divides the run at its faults, and measures each Span. Faults that follow each other too closely to have
// samples between them make no span of their own.
func (r *Report) measureSpans() {
	const shortest workload.Millis = 10_000
	edges, liars := []workload.Millis{0}, []int{}
	for index, fault := range r.played {
		if fault.Action == workload.Byzantine {
			liars = append(liars, fault.Validators...)
		}
		quietBefore := index == 0 || fault.At-r.played[index-1].At >= shortest
		quietAfter := nextAfter(fault.At, r.played[index+1:])-fault.At >= shortest
		if (quietBefore || quietAfter) && fault.At-edges[len(edges)-1] >= shortest && r.lastRow-fault.At >= shortest {
			edges = append(edges, fault.At)
		}
	}
	if len(edges) == 1 {
		return
	}
	for index, until := range append(edges[1:], r.lastRow) {
		from := edges[index]
		costs := r.costsBetween(from, until, liars)
		if len(costs) == 0 {
			before, after := r.samplesAround(from, until)
			costs = r.costsBetween(before, after, liars)
		}
		r.Summary.Spans = append(r.Summary.Spans, Span{from, until, r.waitsBetween(from, until), costs})
	}
}

// samplesAround widens a span to the nearest samples outside it. That is for a short span of a long run, which may not
// have two samples within it.
func (r *Report) samplesAround(from, until workload.Millis) (before, after workload.Millis) {
	after = record.Never
	for _, sample := range r.record.Samples {
		if sample.At <= from {
			before = max(before, sample.At)
		} else if sample.At >= until {
			after = min(after, sample.At)
		}
	}
	return before, after
}

func (r *Report) costsBetween(from, until workload.Millis, except []int) map[string]Costs {
	usages := func(part func(record.Sample) record.Sample) []*usage {
		return slices.DeleteFunc(r.usages(from, until, part), func(u *usage) bool { return slices.Contains(except, u.validator) })
	}
	groups := map[string][]*usage{}
	for _, used := range usages(func(both record.Sample) record.Sample { return both }) {
		group := "leaves"
		if r.isRelay(used.validator) {
			group = "relays"
		}
		groups[all], groups[group] = append(groups[all], used), append(groups[group], used)
	}
	for name, part := range map[string]func(record.Sample) record.Sample{"relay_validators": validatorPart, "ledger_nodes": ledgerPart} {
		if relays := slices.DeleteFunc(usages(part), func(u *usage) bool { return !r.isRelay(u.validator) }); len(relays) > 0 {
			groups[name] = relays
		}
	}
	costs := map[string]Costs{}
	for name, group := range groups {
		costs[name] = Costs{
			Validators: len(group),
			Cores:      spread(group, 4, func(u *usage) float64 { return float64(u.cpu) / float64(u.awake) }),
			Waiting:    spread(group, 2, func(u *usage) float64 { return float64(u.queued) / float64(u.awake) }),
			RSS:        spread(group, 1, func(u *usage) float64 { return float64(u.resident) / megabyte }),
			Disk:       spread(group, 1, func(u *usage) float64 { return float64(u.disk) / megabyte }),
			Sent:       traffic(group, func(u *usage) map[string]int64 { return u.sent }),
			Received:   traffic(group, func(u *usage) map[string]int64 { return u.received }),
		}
	}
	return costs
}

func traffic(group []*usage, direction func(*usage) map[string]int64) map[string]Spread {
	channels := map[string]int64{}
	for _, used := range group {
		maps.Copy(channels, direction(used))
	}
	spreads := map[string]Spread{}
	for channel := range channels {
		spreads[channel] = spread(group, 0, func(u *usage) float64 { return float64(direction(u)[channel]) / u.awake.Duration().Seconds() })
	}
	return spreads
}

func spread(group []*usage, decimals int, cost func(*usage) float64) Spread {
	slices.SortFunc(group, func(a, b *usage) int { return cmp.Or(cmp.Compare(cost(a), cost(b)), b.validator-a.validator) })
	var sum float64
	for _, used := range group {
		sum += cost(used)
	}
	count := len(group)
	return Spread{
		Mean:    round(sum/float64(count), decimals),
		Median:  round((cost(group[(count-1)/2])+cost(group[count/2]))/2, decimals),
		Max:     round(cost(group[count-1]), decimals),
		Busiest: group[count-1].validator,
	}
}
