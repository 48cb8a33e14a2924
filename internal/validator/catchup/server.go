package catchup

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// maxStandings bounds the questions about our standing that are worked on at
// once. They are cheap, and outside the budget so that a busy server is still found.
const maxStandings = 32

type server struct {
	Config
	budget    *budget
	standings chan struct{}
}

func newServer(config Config) *server {
	network := config.Network
	rate := min(max(networkServingRate/network.Table.Len(), leastServingRate), servingRate)
	if network.IsRelay(config.Self) && 2*len(network.Relays()) < network.Table.Len() {
		rate /= 2 // It has other work; but the leaves who could serve may be the ones returning.
	}
	return &server{Config: config, budget: newBudget(float64(rate), network.Parameters.BlockInterval.Duration()), standings: make(chan struct{}, maxStandings)}
}

// serve returns at once, since the peer's votes arrive on the same goroutine.
func (s *server) serve(from stake.Index, request message) {
	reply := func(kind kind, body []byte) {
		s.Transport.Send(from, peer.CatchUp, message{kind: kind, id: request.id, body: body}.encode())
	}
	switch {
	case request.kind == askStanding:
		select {
		case s.standings <- struct{}{}:
			go func() {
				reply(answered, s.standing(request.height).encode())
				<-s.standings
			}()
		default:
			reply(busy, nil)
		}
	case s.budget.admit(time.Now(), from, s.Voting(), request.isNear(s.Replica.Final().Height)):
		go func() {
			body, err := s.answer(request)
			s.budget.settle(len(body))
			if err != nil {
				reply(unavailable, nil)
			} else {
				reply(answered, body)
			}
		}()
	default:
		reply(busy, nil)
	}
}

func (s *server) standing(known uint64) standing {
	final := s.Replica.Final()
	ours := standing{oldest: s.Store.Oldest(), height: final.Height, refs: s.Store.Refs().Len()}
	if final.Height > known {
		ours.proof = final.Finality
	}
	return ours
}

func (s *server) answer(request message) ([]byte, error) {
	switch request.kind {
	case askFinals:
		return s.finals(request.height, min(request.index, maxFinalsPerAnswer))
	case askBatches:
		return s.batches(request.height, int(request.index))
	case askOutcomes:
		return s.Store.Outcomes(request.height)
	case askManifest:
		manifest, _ := s.Replica.Offer()
		return manifest, nil
	default:
		return s.Replica.Piece(request.height, int(request.index))
	}
}

func (s *server) finals(first uint64, count uint32) (body []byte, err error) {
	for i := uint64(0); i < uint64(count) && len(body) < fullAnswer; i++ {
		final, err := s.Store.Block(first + i)
		if err != nil && i == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		body = final.Append(body)
	}
	return body, nil
}

// batches leaves out the signatures, which nobody checks in a final block.
func (s *server) batches(height uint64, first int) (body []byte, err error) {
	for len(body) < fullAnswer {
		batches, err := s.Store.SomeBatches(height, first, fullAnswer-len(body))
		if err != nil || len(batches) == 0 {
			return body, err
		}
		for _, data := range batches {
			body = wire.AppendBytes(body, mempool.Bare(data))
		}
		first += len(batches)
	}
	return body, nil
}
