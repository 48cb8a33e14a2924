// Package catchup brings a validator that has been away level with the chain,
// and serves others who have.
//
// Only proofs of finality move a returning validator, so it never chooses among
// forks and trusts no peer. It asks a few peers how far they are, and then
// fetches from many at once: what each missed block did to the ledger, after a
// checkpoint if that is cheaper or the blocks are gone. The blocks themselves are
// filled in later. Each answer is checked as it
// arrives, so a lie is traced to its teller. The desks' signatures are not
// even fetched: a final block has a quorum's word for them.
//
// Whatever has been applied or staged is on disk, so after a crash the same
// procedure simply finds less to do.
package catchup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// ErrUnfinished means that the peers didn't answer, or didn't deliver. What was
// gained is kept, and trying again may succeed.
var ErrUnfinished = errors.New("catching up is unfinished")

// closeEnough is a gap so small that, once it is closed, the chain can't have
// got further ahead than consensus follows by itself.
const closeEnough = 2

// maxReplayed is the largest gap that is closed by executing its blocks, which
// leaves nothing to fill in later.
const maxReplayed = 6

// Config connects catching up to the rest of a validator.
type Config struct {
	Network   *chain.Network
	Self      stake.Index
	Transport *peer.Transport
	Store     *store.Store
	Replica   *replica.Replica
	// Archive forbids jumping to a checkpoint, which gives up all history before it.
	Archive bool
	// Applied, if set, is called by Run with each block that it makes final.
	// Of a jump or a leg, it hears only of the last.
	Applied func(chain.FinalBlock)
	// Passed, if set, is called by Run with the nonces of each height that it makes
	// final, except in a jump.
	Passed func(height uint64, nonces []mempool.Nonce)
	Logger *slog.Logger // optional
}

// timing is only changed by tests.
type timing struct {
	// answer is how long a peer has at first. 2 MiB take 1 s on a new connection across an ocean.
	answer time.Duration
	// probe is the pause between rounds of asking new peers: a handshake and a question.
	probe time.Duration
	// patience is how long one thing is sought before giving up.
	patience time.Duration
}

var usualTiming = timing{answer: 2500 * time.Millisecond, probe: 500 * time.Millisecond, patience: 15 * time.Second}

// Service is safe for concurrent use.
type Service struct {
	Config
	timing   timing
	server   *server
	exchange *exchange

	running sync.Mutex
	// stuckAt is the height that the peers last failed to deliver, whatever they claimed to hold.
	stuckAt uint64
	// bestProof is the highest height that a peer has proved in any attempt.
	bestProof atomic.Uint64
}

// New starts serving. It must be called before the transport runs.
func New(config Config) *Service {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Applied == nil {
		config.Applied = func(chain.FinalBlock) {}
	}
	if config.Passed == nil {
		config.Passed = func(uint64, []mempool.Nonce) {}
	}
	s := &Service{
		Config:   config,
		timing:   usualTiming,
		server:   newServer(config),
		exchange: newExchange(config.Transport),
	}
	config.Transport.Handle(peer.CatchUp, s.receive)
	return s
}

func (s *Service) receive(from stake.Index, payload []byte) {
	m, err := decodeMessage(payload)
	switch {
	case err != nil:
		s.Transport.Ban(from, "catch-up: "+err.Error())
	case m.kind.isRequest():
		s.server.serve(from, m)
	default:
		s.exchange.deliver(from, m)
	}
}

func (s *Service) height() uint64 { return s.Replica.Final().Height }

// Run catches up, and returns nil when this validator is level with the best
// proof that it found. That says nothing of how old the proof is. An error
// other than ErrUnfinished or the context's means that the store or the replica
// has failed.
func (s *Service) Run(ctx context.Context) error {
	s.running.Lock()
	defer s.running.Unlock()
	from := s.newSources(ctx)
	defer from.close()
	for {
		if err := from.survey(); err != nil {
			return err
		}
		start, target := s.height(), from.target()
		if target <= start {
			return s.Store.DiscardPieces(nil)
		}
		began := time.Now()
		if err := s.reach(ctx, from, target); err != nil {
			return err
		}
		s.Logger.Info("caught up", "from", start, "to", s.height(), "took", time.Since(began))
		if target-start <= closeEnough {
			return s.Store.DiscardPieces(nil)
		}
	}
}

func (s *Service) reach(ctx context.Context, from *sources, target uint64) error {
	if !s.Archive {
		if err := s.jumpIfBetter(ctx, from, target); err != nil {
			return err
		}
	}
	fetch := s.fetchDifferences
	if target <= s.height()+maxReplayed {
		fetch = s.fetchBlocks
	}
	err := fetch(ctx, from, target)
	if !errors.Is(err, ErrUnfinished) {
		return err
	}
	if s.stuckAt = s.height() + 1; s.Archive && !from.offer(holding(s.stuckAt)) {
		return fmt.Errorf("%w; no peer found keeps that height, and an archive skips none", err)
	}
	return err
}
