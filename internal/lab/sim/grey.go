package sim

import "time"

// greyFaults leave a validator running, but unwell. A slow disk and slow jobs are among the usual faults.
var greyFaults = []fault{freezeForMoments, losePackets, loseOneLink}

// freezeForMoments stops a machine over and over. With short stops that makes a slow validator.
func freezeForMoments(w *world) func() {
	m, stopped := w.anyMachine(), pick(w.random, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	running := stopped/10 + w.upTo(2*stopped)
	w.note("FAULT %v freezes for %v after every %v", m, stopped, running)
	m.stutterBy(stopped, running)
	return func() { m.stutterBy(0, 0) }
}

func losePackets(w *world) func() {
	m := w.anyMachine()
	m.packetLoss = pick(w.random, 0.01, 0.05, 0.3)
	w.note("FAULT %v loses %.0f%% of its packets", m, 100*m.packetLoss)
	return func() { m.packetLoss = 0 }
}

func loseOneLink(w *world) func() {
	m := w.anyMachine()
	m.lostLink = w.anyMachine()
	w.note("FAULT %v loses its link to %v", m, m.lostLink)
	return func() { m.lostLink = nil }
}
