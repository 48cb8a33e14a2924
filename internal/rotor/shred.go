package rotor

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/reedsolomon"

	"github.com/tidewater-clearing/tidewater/internal/batch"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/stake"
)

const (
	// maxShreds is Rotor's number for a slice.
	maxShreds = 64
	// maxAssemblies bounds the slices being collected, and assemblyTime their age.
	maxAssemblies = 1024
	assemblyTime  = 10 * time.Second
)

// code cuts a slice into one shred for each of its relays. Any half rebuilds it.
type code struct {
	relays  []stake.Index
	needed  int
	encoder reedsolomon.Encoder
}

func newCode(relays []stake.Index) (c *code, err error) {
	c = &code{relays: relays[:min(len(relays), maxShreds)]}
	c.needed = (len(c.relays) + 1) / 2
	c.encoder, err = reedsolomon.New(c.needed, len(c.relays)-c.needed, reedsolomon.WithMaxGoroutines(1))
	return c, err
}

func (c *code) shredSize(sliceSize int) int { return (sliceSize + c.needed - 1) / c.needed }

func (c *code) split(data []byte) [][]byte {
	size := c.shredSize(len(data))
	padded := make([]byte, size*len(c.relays))
	copy(padded, data)
	shreds := slices.Collect(slices.Chunk(padded, size))
	_ = c.encoder.Encode(shreds) // It fails only on shreds of the wrong number or size.
	return shreds
}

// join returns nil unless the shreds make the slice with that digest.
func (c *code) join(shreds [][]byte, size int, digest chain.Hash) []byte {
	if c.encoder.ReconstructData(shreds) != nil {
		return nil
	}
	if data := bytes.Join(shreds[:c.needed], nil)[:size]; sha256.Sum256(data) == digest {
		return data
	}
	return nil
}

// assembly is the shreds of one slice so far.
type assembly struct {
	began       time.Time
	size, count int
	shreds      [][]byte
	relayed     bool
}

func (p *Pool) seedRelays(contents *batch.Batch, shreds [][]byte) {
	for place, relay := range p.code.relays {
		m := message{kind: kindSeed, number: len(contents.Data), digest: contents.Digest, data: shreds[place]}
		if relay != p.Self {
			p.send(relay, m.encode())
		} else {
			defer p.relayShred(m) // The others have a hop further to go.
		}
	}
}

// relayShred sends to the relays first, since they have signatures to check.
func (p *Pool) relayShred(m message) {
	if !slices.Contains(p.code.relays, p.Self) {
		return
	}
	a := p.assemble(p.Self, m)
	if a == nil || a.relayed {
		return
	}
	a.relayed, m.kind = true, kindShred
	payload := m.encode()
	for _, relays := range []bool{true, false} {
		for other := range stake.Index(p.Network.Table.Len()) {
			if other != p.Self && p.Network.IsRelay(other) == relays {
				p.send(other, payload)
			}
		}
	}
	p.addShred(a, p.Self, m)
}

func (p *Pool) takeShred(from stake.Index, m message) {
	if !slices.Contains(p.code.relays, from) {
		return
	}
	p.stats.ReceivedBytes += uint64(len(m.data))
	p.entry.heard[from] = time.Now()
	if s := p.shelf.held[m.digest]; s != nil && !s.shared {
		s.shared = true
		p.review(s)
	}
	if a := p.assemble(from, m); a != nil {
		p.addShred(a, from, m)
	}
}

// assemble returns the assembly that a shred belongs to, or nil if there can be none.
func (p *Pool) assemble(from stake.Index, m message) *assembly {
	if len(m.data) == 0 || len(m.data) != p.code.shredSize(m.number) || p.shelf.retired[m.digest] > 0 {
		return nil
	}
	a := p.assemblies[m.digest]
	if a == nil {
		now := time.Now()
		maps.DeleteFunc(p.assemblies, func(_ chain.Hash, old *assembly) bool { return now.Sub(old.began) > assemblyTime })
		if len(p.assemblies) >= maxAssemblies {
			return nil
		}
		a = &assembly{began: now, size: m.number, shreds: make([][]byte, len(p.code.relays))}
		p.assemblies[m.digest] = a
		p.entry.quickest, p.entry.newest = from, now
	}
	if a.size != m.number {
		return nil
	}
	return a
}

func (p *Pool) addShred(a *assembly, from stake.Index, m message) {
	place := slices.Index(p.code.relays, from)
	if a.shreds == nil || a.shreds[place] != nil || p.shelf.held[m.digest] != nil {
		p.stats.DuplicateBytes += uint64(len(m.data))
		return
	}
	a.shreds[place] = m.data
	if a.count++; a.count == p.code.needed {
		shreds := a.shreds
		a.shreds = nil
		p.admit(m.digest, func() []byte { return p.code.join(shreds, m.number, m.digest) })
	}
}
