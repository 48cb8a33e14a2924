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
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

// sampleRounds divide the time in which rows are sent. More would make the
// record large, and the serving of metrics a cost of its own.
const sampleRounds = 30

// sampleCosts samples every validator at the same times on every machine, from
// the first row to the last.
func (r *run) sampleCosts(ctx context.Context) {
	var sampling sync.WaitGroup
	defer sampling.Wait()
	length := max(r.lastRow, 1000)
	rounds := min(sampleRounds, length/1000)
	for _, validator := range r.cluster.Validators {
		meter := &meter{Validator: validator, earlier: newTraffic(), current: newTraffic()}
		sampling.Go(func() {
			for round := range rounds + 1 {
				at := length * round / rounds
				if missed := r.now() > at+length/rounds; !missed && r.sleepUntil(ctx, at) == nil {
					r.record.Samples.Add(meter.sample(ctx, at))
				}
			}
		})
	}
}

// traffic holds bytes by direction, then by channel.
type traffic map[string]map[string]int64

func newTraffic() traffic { return traffic{"sent": {}, "received": {}} }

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

// meter adds up a validator's traffic over its lives, whose counters each start
// from zero. What a process sent after its last sample dies with it.
type meter struct {
	*devnet.Validator
	life             int
	earlier, current traffic
}

func (m *meter) sample(ctx context.Context, at workload.Millis) record.Sample {
	state, usage := m.State(), m.Usage()
	if state.Life != m.life {
		m.life, m.earlier, m.current = state.Life, m.earlier.plus(m.current), newTraffic()
	}
	if state.Running {
		if counted, err := scrape(ctx, m.Admin); err == nil && m.State().Life == m.life {
			m.current = counted
		}
	}
	total := m.earlier.plus(m.current)
	return record.Sample{
		At: at, Validator: m.Number, Awake: workload.MillisOf(usage.Awake), CPU: workload.MillisOf(usage.CPU),
		Queued: workload.MillisOf(usage.Queued), Resident: usage.Resident, Disk: m.DiskUsage(),
		Sent: total["sent"], Received: total["received"],
	}
}

var (
	trafficMetric = regexp.MustCompile(`^tidewater_peer_(sent|received)_bytes_total\{channel="([^"]+)"\} (\S+)$`)
	// Compressing its metrics would cost the validator a megabyte of memory.
	scraper = http.Client{Timeout: queryTime, Transport: &http.Transport{DisableCompression: true}}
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
