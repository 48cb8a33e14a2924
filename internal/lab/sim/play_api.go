package sim

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/cores"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

var errNoAnswer = errors.New("the connection was refused or reset")

// A remoteDesk is where a production client runs. No partition or fault touches it.
type remoteDesk struct {
	*rows
	region   int
	computer *computer
}

// A stream joins a client's link to a session of a relay's API.
type stream struct {
	desk *remoteDesk
	link client.SimulatedLink
	trip time.Duration
	// relay and session are nil until the handshake is done. Requests wait in early until then.
	relay   *process
	session *api.Session
	early   []*v1.SettleRequest
	closed  bool
	// waiting counts its requests that the relay has yet to serve. pulsing is set while sayBusy's timer runs.
	waiting int
	pulsing bool
	// unreplicated has the rows of each submission that the relay has taken.
	unreplicated map[uint64][]*fate
}

func (d *remoteDesk) dial(node client.Node, link client.SimulatedLink) client.SimulatedStream {
	w := d.world
	m := w.machineAt(node.Address, 0)
	s := &stream{desk: d, link: link, trip: tripBetween(d.region, m.region), unreplicated: map[uint64][]*fate{}}
	w.after((handshakeTrips-1)*s.trip, func() {
		if p := m.desksNode(); p == nil {
			link.Fail(errNoAnswer)
		} else {
			p.shakeHands(func() { w.after(s.trip, func() { s.open(p) }) })
		}
	})
	return s
}

func (s *stream) open(p *process) {
	s.link.Connected(publicOf(p.directory.Key))
	p.after(0, func() {
		if s.closed {
			return
		}
		s.relay = p
		if err := p.front.admit(p, s); err != nil {
			s.fail(err)
		}
		for _, request := range s.early {
			s.Send(request)
		}
		s.early = nil
	})
}

// Send implements client.SimulatedStream.
func (s *stream) Send(request *v1.SettleRequest) {
	p := s.relay
	if p == nil {
		s.early = append(s.early, request)
		return
	}
	s.desk.computer.carry(p.computer, proto.Size(request), s.trip, func() { p.front.take(s, request) })
}

// Close implements client.SimulatedStream.
func (s *stream) Close() {
	if !s.closed && s.session != nil {
		s.session.Close()
		s.relay.front.streams = slices.DeleteFunc(s.relay.front.streams, func(other *stream) bool { return other == s })
	}
	s.closed = true
}

// fail ends the stream from the relay's side.
func (s *stream) fail(err error) {
	s.Close()
	s.desk.world.after(s.trip, func() { s.link.Fail(err) })
}

func (s *stream) respond(response *v1.SettleResponse) {
	p, size := s.relay, proto.Size(response)
	meter := &p.world.meter
	for _, f := range s.unreplicated[response.GetReplicated()] {
		if f.replicatedAt == 0 {
			f.replicatedAt, f.replicatedBy = p.world.now, p.machine
		}
	}
	delete(s.unreplicated, response.GetReplicated())
	proof := response.GetFinal().GetShared()
	if proof != nil && p.agent != nil {
		proof.Leaves = p.agent.Receipt(proof.Leaves)
	}
	receipts := len(proof.GetPlaces())
	if page := response.GetTail(); page != nil {
		for _, sent := range page.Proofs {
			receipts += len(sent.Places)
		}
		if p.agent != nil {
			page.Page = p.agent.Receipt(page.Page)
		}
	}
	cost := meter.Send + costs.ForBytes(meter.Kilobyte, size) + meter.Receipt*time.Duration(receipts)
	p.spend(p.front.sender, costs.API, cost, func() {
		p.computer.carry(s.desk.computer, size, s.trip, func() {
			s.desk.answering = p.machine
			s.link.Receive(response)
		})
	})
}

// A front is a ledger node's API: the production server, and threads that charge for its work. It is made when the
// first desk calls.
type front struct {
	*process
	server  *api.Server
	streams []*stream
	// resolved is the first height that the server has yet to look at.
	resolved uint64
	// requests wait for the checker, which takes one at a time, as on two cores.
	requests []request
	checker  *cores.Thread
	sender   *cores.Queue
	woken    bool
}

type request struct {
	*v1.SettleRequest
	stream *stream
}

func (f *front) admit(p *process, s *stream) (err error) {
	if f.server == nil {
		f.process, f.checker, f.sender, f.resolved = p, p.program.NewThread(), p.program.NewQueue(), p.ledger.Replica().Final().Height+1
		backend := api.Backend{Network: p.history.First(), Self: p.index, Ledger: p.ledger.Replica(), Pool: f, Status: f.status, Now: func() time.Time { return p.ledger.TrueTime(p.clock()) }}
		if p.agent != nil {
			backend.Pool = p.agent.WrapPool(f)
		}
		f.server = api.New(backend)
	}
	if s.session, err = f.server.OpenSession(s.respond, f.wake); err == nil {
		f.streams = append(f.streams, s)
	}
	return err
}

func (f *front) status() api.Status {
	status := f.ledger.StatusAt(f.clock())
	described := api.Status{Condition: api.Healthy, Unsure: status.Unsure, Fetched: status.Fetched, Halted: status.Condition == condition.Halted, Final: status.Final}
	described.KnownFinal = status.Validator.Final
	if status.Condition == condition.CatchingUp {
		described.Condition = api.CatchingUp
	}
	return described
}

func (f *front) resolve() {
	if f.server != nil {
		f.resolved = f.server.Resolve(f.resolved)
	}
}

// wake flushes all sessions, since the server wakes them in no fixed order.
func (f *front) wake() {
	if f.woken {
		return
	}
	f.woken = true
	f.spend(f.sender, costs.API, 0, func() {
		f.woken = false
		for _, s := range slices.Clone(f.streams) {
			if err := s.session.Flush(); err != nil {
				s.fail(err)
			}
		}
	})
}

// close tells the desks that the process has died.
func (f *front) close() {
	for _, s := range slices.Clone(f.streams) {
		s.fail(errNoAnswer)
	}
}

func (f *front) take(s *stream, next *v1.SettleRequest) {
	if s.closed {
		return
	}
	if f.requests = append(f.requests, request{next, s}); len(f.requests) == 1 {
		f.check()
	}
	if s.waiting++; !s.pulsing {
		f.sayBusy(s)
	}
}

// sayBusy does what the real server's timer does. There is one for a stream, however many of its requests wait.
func (f *front) sayBusy(s *stream) {
	s.pulsing = true
	f.after(100*time.Millisecond, func() {
		if s.pulsing = false; !s.closed && s.waiting > 0 {
			s.respond(&v1.SettleResponse{Event: &v1.SettleResponse_Busy{Busy: true}})
			f.sayBusy(s)
		}
	})
}

// check spends the time of a request's admission check beside the loop. The server then does that check on the loop, and finds the signatures remembered.
func (f *front) check() {
	next, meter := f.requests[0], &f.world.meter
	f.spend(f.checker, costs.API, meter.Receive+meter.Submission, func() {
		spent := f.metered(func() {
			envelopes := ledgertest.Envelopes(f.toCheck(next)...)
			for _, e := range envelopes {
				meter.Charge(costs.Mempool, meter.Instruction*time.Duration(len(e.Bodies)))
			}
			f.ledger.Replica().CheckSignatures(envelopes)
		})
		f.checker.Run(spent, func() { f.post(false, func(time.Time) { f.serve(next) }) })
	})
}

func (f *front) toCheck(next request) [][]byte {
	present := slices.DeleteFunc(slices.Clone(next.Instructions), func(encoded []byte) bool { return len(encoded) == 0 })
	if next.stream.closed || f.ledger.Flooding(ledgertest.Sealed(present...)) {
		return nil
	}
	return present
}

func (f *front) serve(next request) {
	w := f.world
	next.stream.waiting--
	if s := next.stream; !s.closed {
		s.unreplicated[next.Submission] = s.desk.fatesOf(next.Instructions)
		for _, row := range s.unreplicated[next.Submission] {
			if row.takenAt == 0 {
				row.takenAt, row.takenBy = w.now, f.machine
			}
		}
		if err := s.session.Receive(next.SettleRequest); err != nil {
			s.fail(err)
		}
		w.meter.Spent.Time[costs.Mempool] = 0 // It has been charged once.
	}
	if f.requests = f.requests[1:]; len(f.requests) > 0 {
		f.check()
	}
}

// Submit implements api.Pool.
func (f *front) Submit(envelopes []*instruction.Envelope, replicated func()) error {
	return f.ledger.Submit(f.clock(), envelopes, replicated)
}

// Flooding implements api.Pool.
func (f *front) Flooding(envelopes []instruction.Sealed) bool { return f.ledger.Flooding(envelopes) }

// Rationed implements api.Pool.
func (f *front) Rationed(member uint64, bodies [][]byte) (is bool, places []int) {
	return f.ledger.Rationed(member, bodies)
}

// Room implements api.Pool.
func (f *front) Room(member uint64, load int) bool { return f.ledger.Room(member, load) }
