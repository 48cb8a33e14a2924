package catchup

import (
	"errors"
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// challenger puts custody.Audit's questions to the archives, one block at a time, and says when too few are left. Its
// requests are those of a repair, but bypass the fetcher, which would turn to another peer.
type challenger struct {
	*Service
	audit   *custody.Audit
	current *challenge // or nil
	// nextAt is when the next challenge may begin. Any that is under way has then failed.
	nextAt time.Time
	// held is the stake that counts as keeping the history. enoughAt is when that last was enough, or else when this
	// node started.
	held     uint64
	enoughAt time.Time
	short    bool
}

// A challenge asks a peer for a block's header and proof, then for its first outcomes, and then for one of its batches
// with desks' signatures.
type challenge struct {
	peer  stake.Index
	query message
	final chain.FinalBlock
}

// ArchivedStake returns the stake that is known to keep the whole history, this node's included.
func (s *Service) ArchivedStake() uint64 { return s.challenger.held }

// LacksArchive reports whether that has been no more than a third for archivePatience.
func (s *Service) LacksArchive() bool { return s.challenger.short }

func (c *challenger) advance(now time.Time) {
	if c.enoughAt.IsZero() {
		c.enoughAt, c.nextAt = now, now.Add(announceInterval) // By then every archive has made itself known.
	}
	first, table := c.Network.Origin.Block.Height+1, c.fetcher.table
	if !c.MayRead(c.Self) || c.height() < first { // Only a relay would be answered.
		c.enoughAt = now
		return
	}
	var own custody.Copy
	if c.Archive && len(c.repairs.lacking) == 0 && !c.inventory.lacks {
		own = custody.Copy{Stake: table.Of(c.Self), Bucket: c.Store.Bucket()}
	}
	needed := custody.Needed(table)
	c.judge(now, c.audit.Stake(now, table, own), needed)
	if now.Before(c.nextAt) || c.session != nil {
		return
	}
	c.current, c.nextAt = nil, now.Add(challengePause)
	draw := func() uint64 { return first + c.fetcher.random.Uint64N(c.height()-first+1) }
	if peer, height := c.audit.Next(now, table, needed, own, draw); height > 0 {
		c.current = &challenge{peer: peer, query: message{kind: askBlocks, height: height, count: 1, patient: true}}
		c.ask(now)
	}
}

func (c *challenger) judge(now time.Time, held, needed uint64) {
	if c.held = held; held >= needed {
		c.enoughAt = now
	}
	short := now.Sub(c.enoughAt) > archivePatience
	if short && !c.short {
		c.Logger.Warn("no more than a third of stake has shown that it keeps the whole history", "stake", held, "needed", needed)
	}
	c.short = short
}

func (c *challenger) ask(now time.Time) {
	c.current.query.id = math.MaxUint64 - c.fetcher.random.Uint64()/4 // The fetcher's ids are lower.
	c.nextAt = now.Add(answerLifetime)
	c.Peers.Send(c.current.peer, c.current.query.encode())
}

// receive takes any reply. A peer that fails is not banned, since it may only be busy. It just isn't counted.
func (c *challenger) receive(now time.Time, from stake.Index, reply message) {
	asked := c.current
	if asked == nil || asked.peer != from || asked.query.id != reply.id {
		return
	}
	if c.current = nil; reply.kind != answered {
		c.nextAt = now.Add(challengePause)
		return
	}
	var lie error
	network := c.Network
	c.start(job.Repair, proofCost, func() error { lie = asked.check(network, reply.body); return nil }, func(now time.Time) {
		if lie == nil && c.current == nil {
			c.proceed(now, asked)
		}
	})
}

func (c *challenger) proceed(now time.Time, asked *challenge) {
	switch query, batches := &asked.query, len(asked.final.Batches); {
	case query.kind == askBlocks:
		query.kind = askOutcomes
	case query.kind == askOutcomes && batches > 0:
		query.kind, query.index = askSignedBatches, uint32(c.fetcher.random.IntN(batches))
	default:
		c.audit.Proved(now, asked.peer)
		c.nextAt = now.Add(challengePause)
		return
	}
	c.current = asked
	c.ask(now)
}

func (c *challenge) check(network *chain.Network, body []byte) error {
	switch c.query.kind {
	case askBlocks:
		listed, err := checkBlocks(network, body, c.query.height, 1)
		if err == nil {
			c.final = listed[0].Final
		}
		return err
	case askOutcomes:
		_, err := replica.Assembly{}.With(c.final, body)
		return err
	}
	_, batches, err := checkBatches(body, c.final.Batches[c.query.index:][:1])
	if err == nil && batches[0].Signed() == nil {
		return errors.New("it left out the signatures")
	}
	return err
}
