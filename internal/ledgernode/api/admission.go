package api

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

var errFlooding = errors.New("more is waiting for a block than the relays can check in time, or more than a sender's share")

// admit gives each instruction of a submission its verdict, and hands the envelopes with anything new to the pool. If it
// fails, the node is overloaded and has kept nothing.
func (s *Server) admit(ctx context.Context, sent *submission) error {
	flooding := s.isFlooding(ctx, sent.sound()) // This comes before the parsing and the signatures, which are most of the work.
	if flooding && s.hasNoRoomForNew(ctx, sent) {
		return errFlooding
	}
	size := int64(sizeOf(sent.arrivals))
	s.atDoor.Add(size)
	defer s.atDoor.Add(-size)
	opened := s.backend.Ledger.Final().Height
	sent.isTailed = sent.tails(opened + 1)
	if err := s.check(ctx, sent); err != nil {
		return err
	}
	if flooding && len(sent.sound()) < len(sent.arrivals) { // Any other answer would tell a stranger that the refs are used.
		return errFlooding
	}
	var fresh []*instruction.Envelope
	for _, a := range sent.sound() {
		if sent.isTailed {
			a.isCopy = s.taken.add(a.names, opened)
			s.judge(sent, a)
			s.postSentinel(sent, a, opened)
		} else {
			s.watchAndJudge(sent, a, opened)
		}
		if a.pending > 0 {
			fresh = append(fresh, a.envelope)
		}
	}
	connectionOf(ctx).account.charge(submissionPrice(sent))
	replicated := func() {}
	if desk, number := sent.session, sent.number; desk != nil {
		replicated = func() { desk.notify(notice{submission: number}) }
	}
	if len(fresh) == 0 {
		replicated()
	} else if err := s.submit(ctx, fresh, replicated); err != nil {
		s.unwatch(sent)
		return err
	}
	return nil
}

// hasNoRoomForNew is for a submission that the pool has no room for. It reports whether that is so even without the
// envelopes that may be retries: a desk whose relay lags asks another relay for the receipts, and must get them
// however full that relay is.
func (s *Server) hasNoRoomForNew(ctx context.Context, sent *submission) bool {
	fresh := slices.DeleteFunc(sent.sound(), func(a *arrival) bool {
		var in instruction.Instruction
		for i, body := range a.sealed.Bodies {
			final := s.backend.Ledger.FinalRefs()
			if sent.wants(a.first+i) && (in.ParseBody(body) != nil || final.Check(nameOf(&in).keyed(), final.CheckedOf(&in)) == nil) {
				return false
			}
		}
		return true
	})
	return len(fresh) == len(sent.sound()) || s.isFlooding(ctx, fresh)
}

// usePool is the only way to the pool, since each call of it must wait its turn.
func (s *Server) usePool(ctx context.Context, use func()) error {
	return s.toPool.do(ctx, s.queues[usingPool], use, 0, func(all ...func()) {
		for _, use := range all {
			use()
		}
	})
}

func (s *Server) isFlooding(ctx context.Context, arrivals []*arrival) (flooding bool) {
	sealed := make([]instruction.Sealed, len(arrivals))
	for i, a := range arrivals {
		sealed[i] = a.sealed
	}
	return s.usePool(ctx, func() { flooding = s.backend.Pool.Flooding(sealed) }) != nil || flooding
}

// hasRoom says no while much is at the door. The pool has yet to count that, and would invite many more than it can take.
func (s *Server) hasRoom(ctx context.Context, asked *v1.RoomRequest) (has bool) {
	connectionOf(ctx).account.charge(repeatPrice)
	return s.atDoor.Load() < int64(cores)*ridersBytes && s.usePool(ctx, func() { has = s.backend.Pool.Room(asked.Member, int(asked.Bytes)) }) == nil && has
}

// rationOn returns nil unless a submission is one member's, and the settlement clock keeps it at the desk.
func (s *Server) rationOn(ctx context.Context, sent *submission) *v1.Ration {
	sound := sent.sound()
	var bodies [][]byte
	var indexes []uint32
	for _, a := range sound {
		if a.sealed.Sender() != sound[0].sealed.Sender() {
			return nil
		}
		for i, body := range a.sealed.Bodies {
			bodies, indexes = append(bodies, body), append(indexes, uint32(a.first+i))
		}
	}
	if len(bodies) == 0 {
		return nil
	}
	ration := s.ration(ctx, sound[0].sealed.Sender(), bodies)
	for i, place := range ration.GetIndexes() {
		ration.Indexes[i] = indexes[place]
	}
	return ration
}

func (s *Server) ration(ctx context.Context, member uint64, bodies [][]byte) *v1.Ration {
	var is bool
	var places []int
	if s.usePool(ctx, func() { is, places = s.backend.Pool.Rationed(member, bodies) }) != nil || !is {
		return nil
	}
	ration := &v1.Ration{Member: member}
	for _, place := range places {
		ration.Indexes = append(ration.Indexes, uint32(place))
	}
	return ration
}

func (s *Server) submit(ctx context.Context, envelopes []*instruction.Envelope, replicated func()) (err error) {
	if ended := s.usePool(ctx, func() { err = s.backend.Pool.Submit(envelopes, replicated) }); ended != nil {
		return ended
	}
	return err
}

// check opens the envelopes and verifies their signatures. Only a few calls may do that at once, so nothing that reads the
// disk is done in that turn.
//
// Each envelope that proves no member is charged at once as a rejection. Until a caller has proved a member, its
// envelopes are checked a few at a time, as it pays for them.
func (s *Server) check(ctx context.Context, sent *submission) error {
	from := connectionOf(ctx)
	for rest := sent.arrivals; len(rest) > 0; {
		some := rest
		if !from.party().proved {
			from.account.await(overdraft, ctx.Done())
			some = some[:min(len(some), maxOnTrust)]
		}
		if err := s.toVerify.do(ctx, s.queues[checking], unverified{some, sent.isTailed}, sizeOf(some), s.verify); err != nil {
			return err
		}
		for _, a := range some {
			if a.fault != nil || instruction.IsPetitioner(a.sealed.Sender()) {
				from.account.charge(time.Duration(max(len(a.sealed.Seal)/ed25519.SignatureSize, 1)) * rejectionPrice)
			} else {
				from.prove(a.sealed.Sender())
			}
		}
		rest = rest[len(some):]
	}
	sent.rejectFaulty()
	return nil
}

type unverified struct {
	arrivals []*arrival
	isTailed bool
}

func sizeOf(arrivals []*arrival) (bytes int) {
	for _, a := range arrivals {
		bytes += a.sealed.Size()
	}
	return bytes
}

func (s *Server) verify(all ...unverified) {
	var opened []*arrival
	var envelopes []*instruction.Envelope
	for _, r := range all {
		for _, a := range r.arrivals {
			if a.fault == nil {
				a.open(r.isTailed, s.backend.Ledger.IsPlainlyNew)
			}
			if a.fault == nil {
				opened, envelopes = append(opened, a), append(envelopes, a.envelope)
			}
		}
	}
	for i, fault := range s.backend.Ledger.CheckSignatures(envelopes) {
		opened[i].fault = fault
	}
}

// watchAndJudge gives a verified envelope's instructions their verdicts, and leaves those that have yet to end in the
// waiting list. opened is the final height from before the envelope was opened.
func (s *Server) watchAndJudge(sent *submission, a *arrival, opened uint64) {
	e := &watchedEnvelope{
		session: sent.session, submission: sent.number, sender: a.watches[0].name.member, watches: a.watches, first: a.first,
		since: opened, reviewAt: opened + usualWait + 1, weight: max(len(a.watches), a.sealed.Size()/watchedBytes),
	}
	isWatched := s.waiting.add(e, sent.wants)
	if a.isCopy = e.common; s.backend.Ledger.Final().Height != opened {
		a.doubtAll()
	}
	s.judge(sent, a)
	var decided []*watch
	for _, i := range a.doubtful {
		if !isPending(sent.verdicts[a.first+i]) {
			decided = append(decided, &a.watches[i])
		}
	}
	sent.unwatched = append(sent.unwatched, s.waiting.remove(decided, sent.isOpen)...)
	for index := a.first; !isWatched && index < a.first+len(a.watches); index++ {
		if sent.wants(index) && (isPending(sent.verdicts[index]) || sent.isOpen(uint32(index))) {
			sent.unwatched = append(sent.unwatched, uint32(index))
		}
	}
}

func (s *Server) postSentinel(sent *submission, a *arrival, opened uint64) {
	for index := a.first; index < a.first+len(a.sealed.Bodies); index++ {
		if sent.wants(index) && isPending(sent.verdicts[index]) {
			in := sent.parse(index)
			next := sentinel{sent.session, sent.number, nameOf(&in).keyed(), s.backend.Ledger.FinalRefs().CheckedOf(&in), opened, nil}
			if in.HasCosignerRefs() {
				next.body = sent.bodies[index]
			}
			s.sentinels.add(next)
			return
		}
	}
}

func (s *Server) unwatch(sent *submission) {
	var all []*watch
	for _, a := range sent.sound() {
		if !a.isCopy {
			s.taken.remove(a.names)
		}
		for i := range a.watches {
			all = append(all, &a.watches[i])
		}
	}
	s.waiting.remove(all, func(uint32) bool { return false })
}

// checkRoom rejects an envelope that only a bulk lane has room for, unless it may go there. The pool would drop it.
func (s *Server) checkRoom(e *instruction.Envelope) error {
	lack := s.lackForBulkLane(e)
	if lack == "" {
		return nil
	}
	network, err := s.backend.Network.For(s.backend.Network.ElectorateAfter(&s.backend.Ledger.Final().Header))
	if err != nil {
		network = s.backend.Network
	}
	if load, most := mempool.ExpressForm(e).Load(), mempool.MaxExpressLoad(network); load > most {
		return instruction.Malformed.At("dispatch", "an envelope with a load of %d needs one that %s: without, the most is %d", load, lack, most)
	}
	return nil
}

// lackForBulkLane says what an envelope's dispatch lacks, if anything. An observer addresses its own member's itself.
func (s *Server) lackForBulkLane(e *instruction.Envelope) string {
	sending, of := e.Sending(), s.backend.ObserverOf
	switch {
	case of != nil && *of == e.Sender():
		sending.Member, sending.KeyVersion = *of, e.Signatures()[0].KeyVersion
	case of != nil || sending.Relay != uint32(s.backend.Self):
		return "is addressed to the relay which takes it"
	case mempool.IsStale(sending, s.backend.Ledger.Final().Time):
		return "was signed in the last 30 seconds"
	}
	if !s.backend.Ledger.MayDispatch(sending.Member, sending.KeyVersion) {
		return "is by a current key of a member that is not suspended"
	}
	return ""
}

// judge looks a verified envelope's doubtful instructions up in the ledger, which may read old blocks.
func (s *Server) judge(sent *submission, a *arrival) {
	ledger, verdicts := s.backend.Ledger, sent.verdicts[a.first:][:len(a.sealed.Bodies)]
	now := max(s.backend.Now().UnixMilli(), int64(ledger.Final().Time))
	unfit := s.checkRoom(a.envelope)
	if a.envelope.SignedAt-now > ledger.Succession().Epoch.Parameters.ClockTolerance.Duration().Milliseconds() {
		unfit = instruction.ErrSignedAhead
	} else if unfit == nil {
		unfit = s.checkSendingTime(sent, a.envelope)
	}
	if unfit != nil {
		a.doubtAll()
	}
	var in instruction.Instruction
	var refusable []int // are rejected, and yet a block would give them an outcome
	for _, i := range a.doubtful {
		if !sent.wants(a.first + i) {
			continue
		}
		_ = in.ParseBody(a.sealed.Bodies[i]) // It has parsed before.
		if verdicts[i].Rejection = ledger.CheckParties(&in); verdicts[i].Rejection == nil {
			verdicts[i] = ledger.CheckRef(&in)
		} else if !ledger.IsDoneWith(&in) {
			refusable = append(refusable, i)
		}
		if unfit != nil && isPending(verdicts[i]) { // What has had an outcome is not rejected, whatever this node's clock makes of it.
			verdicts[i].Rejection = unfit
		}
	}
	// An envelope can't be cut. So if it goes ahead for the others' sake, these get their refusals from the ledger.
	if sent.count(a); a.pending > 0 {
		for _, i := range refusable {
			verdicts[i] = replica.Verdict{}
		}
	}
}
