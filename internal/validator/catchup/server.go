package catchup

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

const (
	// maxStandings bounds the questions about our standing that are worked on at
	// once. They are cheap, and outside the queue so that a busy server is still found.
	maxStandings = 32
	// servingRate, in bytes a second, is half of a gigabit link. Votes overtake it on each connection.
	servingRate = 64 << 20
	// requestCost, in bytes, stands for the work of any request, however small its answer.
	requestCost = 32 << 10
)

type server struct {
	Config
	queue     queue
	rate      *rate.Limiter
	standings chan struct{}
}

func newServer(config Config) *server {
	return &server{
		Config: config, queue: queue{table: config.Network.Table, peers: map[stake.Index]asker{}},
		rate: rate.NewLimiter(servingRate, peer.CatchUp.MaxPayload()), standings: make(chan struct{}, maxStandings),
	}
}

// serve returns at once, since the peer's votes arrive on the same goroutine.
func (s *server) serve(from stake.Index, request message) {
	if request.kind == askStanding {
		s.serveStanding(from, request)
		return
	}
	added, start := s.queue.add(time.Now(), from, request)
	if !added {
		s.reply(from, request, busy, nil)
	} else if start {
		go s.work()
	}
}

func (s *server) reply(to stake.Index, request message, kind kind, body []byte) {
	s.Transport.Send(to, peer.CatchUp, message{kind: kind, id: request.id, body: body}.encode())
}

func (s *server) serveStanding(from stake.Index, request message) {
	select {
	case s.standings <- struct{}{}:
		go func() {
			s.reply(from, request, answered, s.standing(request.height).encode())
			<-s.standings
		}()
	default:
		s.reply(from, request, busy, nil)
	}
}

func (s *server) work() {
	for {
		turn, overdue, found := s.queue.next(time.Now())
		if !found {
			return
		} else if overdue {
			s.reply(turn.from, turn.request, busy, nil)
			continue
		}
		body, err := s.answer(turn.request)
		if err != nil {
			s.reply(turn.from, turn.request, unavailable, nil)
		} else {
			s.reply(turn.from, turn.request, answered, body)
		}
		time.Sleep(s.rate.ReserveN(time.Now(), min(requestCost+len(body), s.rate.Burst())).Delay())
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
	case askLeg:
		return s.Replica.OfferLeg(request.height)
	case askDifference:
		return s.Replica.DifferencePiece(request.height, int(request.index))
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
