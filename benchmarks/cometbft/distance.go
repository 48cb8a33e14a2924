package main

import (
	"fmt"
	"net"
	"time"
)

// Validators in different regions talk through the bench, which holds their
// bytes back for half a round trip. Its CPU is not counted against them.
const (
	firstDelayPort = 26700
	maxChunk       = 64 << 10
	maxChunksHeld  = 4096
)

// delay gives the pairs of regions (0,1), (0,2), (1,2), (0,3), … the round
// trips in turn, as Tidewater's bench does.
func (n *network) delay(a, b int) time.Duration {
	low, high := min(n.Regions[a], n.Regions[b]), max(n.Regions[a], n.Regions[b])
	trips := n.Tuning.RoundTrips
	if low == high || len(trips) == 0 {
		return 0
	}
	return trips[(high*(high-1)/2+low)%len(trips)] / 2
}

// route is the address at which one validator dials another.
func (n *network) route(from, to int) string {
	if n.delay(from, to) == 0 {
		return n.peerAddress(to)
	}
	return fmt.Sprintf("%s:%d", n.host(to), firstDelayPort+from)
}

// openRoutes serves every delayed route until its listener is closed.
func (n *network) openRoutes() (listeners []net.Listener, err error) {
	for from, peers := range n.Links {
		for _, to := range peers {
			if n.delay(from, to) == 0 {
				continue
			}
			listener, err := net.Listen("tcp", n.route(from, to))
			if err != nil {
				return listeners, err
			}
			listeners = append(listeners, listener)
			go forward(listener, n.peerAddress(to), n.delay(from, to))
		}
	}
	return listeners, nil
}

func forward(listener net.Listener, target string, delay time.Duration) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", target)
		if err != nil {
			near.Close()
			continue
		}
		go copyLate(near, far, delay)
		go copyLate(far, near, delay)
	}
}

func copyLate(to, from net.Conn, delay time.Duration) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	held := make(chan chunk, maxChunksHeld)
	go func() {
		defer close(held)
		for buffer := make([]byte, maxChunk); ; {
			count, err := from.Read(buffer)
			if err != nil {
				return
			}
			held <- chunk{time.Now().Add(delay), append([]byte(nil), buffer[:count]...)}
		}
	}()
	for chunk := range held {
		time.Sleep(time.Until(chunk.due))
		if _, err := to.Write(chunk.data); err != nil {
			from.Close() // ends the reader, and so this loop
		}
	}
	to.Close()
}
