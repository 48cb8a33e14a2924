package bench

import (
	"bufio"
	"context"
	"maps"
	"net/http"
	"regexp"
	"strconv"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
)

const (
	// Costs are sampled in rounds, usually between minRounds and maxRounds of them while rows are sent. A machine takes
	// about maxSamples in all. More would make the serving of metrics a cost of its own.
	minRounds, maxRounds = 5, 30
	maxSamples           = 15_000
	// longestRound bounds a round's length. So a long run has more than maxRounds, and a passing rise in memory can be
	// told from a trend.
	longestRound workload.Millis = 10_000
)

// sampleCosts samples every validator in each round, from the first row to the last. The validators take turns through
// the first part of a round, since sampling all at once would hold up a height.
func (r *run) sampleCosts(ctx context.Context) {
	const turnTime workload.Millis = 2
	var sampling sync.WaitGroup
	defer sampling.Wait()
	length, count := max(r.lastRow, 1000), workload.Millis(len(r.cluster.Validators))
	rounds := min(max(maxRounds, length/longestRound), max(minRounds, maxSamples/max(count, 1)), length/1000)
	stagger := min(count*turnTime, length/rounds/2)
	for turn, validator := range r.cluster.Validators {
		meter := &meter{Validator: validator}
		sampling.Go(func() {
			for round := range rounds + 1 {
				due := (length-stagger)*round/rounds + stagger*workload.Millis(turn)/count
				if missed := r.now() > due+length/rounds; !missed && r.sleepUntil(ctx, due) == nil {
					r.record.Samples.Add(meter.sample(ctx, length*round/rounds))
				}
			}
		})
	}
}

// traffic holds bytes by direction, then by channel.
type traffic map[string]map[string]int64

// newTraffic names every channel, even for a validator that has no ledger node to use two of them.
func newTraffic() traffic {
	none := map[string]int64{peer.Consensus.String(): 0, peer.Batch.String(): 0, peer.CatchUp.String(): 0}
	return traffic{"sent": none, "received": maps.Clone(none)}
}

func (t traffic) plus(other traffic) traffic {
	sum := newTraffic()
	for direction := range sum {
		maps.Copy(sum[direction], t[direction])
		for channel, bytes := range other[direction] {
			sum[direction][channel] += bytes
		}
	}
	return sum
}

// A meter takes one validator's samples.
type meter struct {
	*devnet.Validator
	own, ledger counters
}

// counters add up a process's traffic across its restarts, after each of which its own metrics count from zero. What a
// process sent after its last sample is lost when it ends.
type counters struct {
	life             int
	earlier, current traffic
}

// read fetches the process's metrics, and returns its total traffic. A ledger node may also restart without its
// validator, which shows only in that its counts fall.
func (c *counters) read(ctx context.Context, validator *devnet.Validator, admin string) traffic {
	state := validator.State()
	if state.Life != c.life {
		c.life, c.earlier, c.current = state.Life, c.earlier.plus(c.current), nil
	}
	if state.Running {
		if counted, err := scrape(ctx, admin); err == nil && validator.State().Life == c.life {
			if counted["received"]["batch"] < c.current["received"]["batch"] {
				c.earlier = c.earlier.plus(c.current)
			}
			c.current = counted
		}
	}
	return c.earlier.plus(c.current)
}

func (m *meter) sample(ctx context.Context, at workload.Millis) record.Sample {
	usage := m.Usage()
	disk, ledgerDisk := m.DiskUsage()
	total := m.own.read(ctx, m.Validator, m.Admin).plus(m.ledger.read(ctx, m.Validator, m.LedgerAdmin))
	sample := record.Sample{
		At: at, Validator: m.Number, Awake: workload.MillisOf(usage.Awake), CPU: workload.MillisOf(usage.CPU),
		Queued: workload.MillisOf(usage.Queued), Resident: usage.Resident, Disk: disk,
		Sent: total["sent"], Received: total["received"],
	}
	if ledger := usage.Ledger; ledger.CPU > 0 || ledgerDisk > 0 {
		sample.Ledger = &record.LedgerSample{CPU: workload.MillisOf(ledger.CPU), Queued: workload.MillisOf(ledger.Queued), Resident: ledger.Resident, Disk: ledgerDisk}
	}
	return sample
}

var (
	trafficMetric = regexp.MustCompile(`^tidewater_peer_(sent|received)_bytes_total\{channel="([^"]+)"\} (\S+)$`)
	// Compressing its metrics would cost the validator a megabyte of memory, and
	// a connection kept open to each would cost the bench thousands of files.
	scraper = http.Client{Timeout: queryTime, Transport: &http.Transport{DisableCompression: true, DisableKeepAlives: true}}
)

func scrape(ctx context.Context, admin string) (traffic, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+admin+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := scraper.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	counted, lines := newTraffic(), bufio.NewScanner(response.Body)
	for lines.Scan() {
		if match := trafficMetric.FindStringSubmatch(lines.Text()); match != nil {
			bytes, _ := strconv.ParseFloat(match[3], 64)
			counted[match[1]][match[2]] = int64(bytes)
		}
	}
	return counted, lines.Err()
}
