package spent

import (
	"math"
	"sort"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// Use has shares of the cores' time. The first six add up to one: see record.Tick.
type Use struct {
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	Packets   float64 `json:"packets"`
	Disk      float64 `json:"disk"`
	Stolen    float64 `json:"stolen"`
	Idle      float64 `json:"idle"`
	// Queued is the share of the time in which some thread was waiting for a core, and Stalled for the disk.
	Queued  float64 `json:"queued"`
	Stalled float64 `json:"stalled"`
}

func (u Use) busy() float64 { return u.Computing + u.Kernel + u.Packets }

// A meter adds up milliseconds.
type meter struct {
	Use
	elapsed float64
}

// add counts one machine's ticks from one time until another. A tick that is partly outside counts in part.
func (m *meter) add(ticks []record.Tick, from, until int64) {
	for _, tick := range ticks[sort.Search(len(ticks), func(index int) bool { return int64(ticks[index].Until) > from }):] {
		if int64(tick.From) >= until {
			return
		}
		if inside := float64(min(until, int64(tick.Until)) - max(from, int64(tick.From))); inside > 0 {
			part := inside / float64(tick.Until-tick.From)
			m.elapsed += inside
			m.Computing += part * float64(tick.User)
			m.Kernel += part * float64(tick.System)
			m.Packets += part * float64(tick.Interrupts)
			m.Disk += part * float64(tick.Disk)
			m.Stolen += part * float64(tick.Stolen)
			m.Idle += part * float64(tick.Idle)
			m.Queued += part * float64(tick.Queued)
			m.Stalled += part * float64(tick.Stalled)
		}
	}
}

func (m *meter) shares() Use {
	cores := m.busy() + m.Disk + m.Stolen + m.Idle
	return Use{
		share(m.Computing, cores), share(m.Kernel, cores), share(m.Packets, cores), share(m.Disk, cores), share(m.Stolen, cores), share(m.Idle, cores),
		share(m.Queued, m.elapsed), share(m.Stalled, m.elapsed),
	}
}

func share(part, whole float64) float64 { return math.Round(1000*part/max(whole, 1)) / 1000 }
