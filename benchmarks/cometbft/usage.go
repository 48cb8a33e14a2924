package main

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

// usage is a validator's reading of its own counters.
type usage struct {
	Process int
	At      time.Time
	CPU     time.Duration
	RSS     int64
	Sent    map[string]int64 // bytes to each peer since it last connected
}

func ownUsage() (usage, error) {
	var counters syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &counters); err != nil {
		return usage{}, err
	}
	memory, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return usage{}, err
	}
	var size, resident int64
	_, err = fmt.Sscan(string(memory), &size, &resident)
	cpu := time.Duration(counters.Utime.Nano() + counters.Stime.Nano())
	return usage{os.Getpid(), time.Now(), cpu, resident * int64(os.Getpagesize()), map[string]int64{}}, err
}

// cost adds up what a validator used between readings of one process.
type cost struct {
	last         usage
	running, cpu time.Duration
	sent         int64
}

func (c *cost) add(next usage) {
	if next.Process == c.last.Process {
		c.running += next.At.Sub(c.last.At)
		c.cpu += next.CPU - c.last.CPU
		for peer, sent := range next.Sent {
			if before := c.last.Sent[peer]; before <= sent {
				sent -= before
			}
			c.sent += sent
		}
	}
	c.last = next
}
