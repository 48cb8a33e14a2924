package sim

import (
	"fmt"
	"slices"
	"time"
)

// Traffic is consensus messages in bytes a second, with TLS and without TCP.
type Traffic struct {
	// Sent and Received are the median validator's.
	Sent, Received int
	// MostSent and MostReceived are the busiest's.
	MostSent, MostReceived int
}

// Traffic measures a network in which nothing fails.
func (s Study) Traffic(seed uint64) (Traffic, error) {
	w, err := s.world(seed)
	if err != nil {
		return Traffic{}, err
	}
	w.beginStudy(transferEvery)
	w.run(s.warmUp() + before)
	return w.traffic(before + after), w.failure
}

// traffic runs the world for length, and measures the validators that are running at the end.
func (w *world) traffic(length time.Duration) Traffic {
	for _, m := range w.machines {
		m.consensusBytes.sent, m.consensusBytes.received = 0, 0
	}
	w.run(length)
	var sent, received []int
	for _, m := range w.machines {
		if m.process != nil {
			sent = append(sent, int(float64(m.consensusBytes.sent)/length.Seconds()))
			received = append(received, int(float64(m.consensusBytes.received)/length.Seconds()))
		}
	}
	slices.Sort(sent)
	slices.Sort(received)
	median, last := len(sent)/2, len(sent)-1
	return Traffic{Sent: sent[median], Received: received[median], MostSent: sent[last], MostReceived: received[last]}
}

func (t Traffic) String() string {
	return fmt.Sprintf("The median validator sends %.1f KB/s and receives %.1f; the busiest send %.0f and receive %.0f.",
		float64(t.Sent)/1000, float64(t.Received)/1000, float64(t.MostSent)/1000, float64(t.MostReceived)/1000)
}
