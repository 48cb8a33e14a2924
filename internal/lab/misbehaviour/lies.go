package misbehaviour

import (
	"bytes"
	"context"
	"math/rand/v2"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A lie is one sort of wrong signature. The first that a peer notices gets the
// liar banned, so each peer gets only one sort, and some get none: those are
// left to be flooded.
type lie int

const (
	inVotes lie = iota
	inCertificates
	inBatches
	sortsOfPeer = 6
)

func (a *attacker) lieFor(to stake.Index) lie { return lie(to+a.self) % sortsOfPeer }

func (a *attacker) lie(to stake.Index, channel peer.Channel, payload []byte) []byte {
	switch {
	case channel == peer.Consensus:
		return a.forgeSignatures(to, payload)
	case channel == peer.Batch && isKind(payload, batchItself) && a.lieFor(to) == inBatches:
		return a.forgeBatch(payload)
	case channel == peer.CatchUp && isKind(payload, catchUpAnswer) && a.answers.Add(1)%4 > 0:
		// Some answers are true, or nobody would get as far as asking for blocks.
		a.count("forged history")
		return forgeHistory(payload)
	}
	return payload
}

// forgeHistory alters the blocks or pieces in an answer. If it has none, it alters what the liar claims to hold.
func forgeHistory(answer []byte) []byte {
	r := wire.NewReader(answer[catchUpHeaderSize:])
	for range catchUpHoldings {
		r.Uvarint()
	}
	if r.Remaining() == 0 {
		return alter(answer, catchUpHeaderSize)
	}
	return alter(answer, len(answer)-r.Remaining())
}

// forgeSignatures uses real points of the curve, which only a pairing shows up.
func (a *attacker) forgeSignatures(to stake.Index, payload []byte) []byte {
	switch message := consensusMessage(peer.Consensus, payload).(type) {
	case *overlay.Votes:
		if a.lieFor(to) == inVotes {
			a.count("forged a vote")
			message.Ballots[0].Signature = a.signer.Sign(payload)
			return message.Append(nil)
		}
	case *overlay.Certified:
		if a.lieFor(to) == inCertificates {
			a.count("forged a certificate")
			message.Certificate.Height++ // So that it is news.
			return message.Append(nil)
		}
	}
	return payload
}

// forgeBatch spoils the last signature, or in an unsigned batch the last body, and
// claims the batch as the liar's own.
func (a *attacker) forgeBatch(payload []byte) []byte {
	const signatureSize = 64
	genuine, err := mempool.Decode(payload[1:])
	if err != nil || len(genuine.Bodies) == 0 {
		return payload
	}
	items, last := genuine.Whole(), len(genuine.Bodies)-1
	items[last] = alter(items[last], max(0, len(items[last])-signatureSize))
	a.count("forged a batch")
	return append([]byte{batchItself}, mempool.Encode(a.self, rand.Uint64(), items)...)
}

// alter changes one bit of a copy, from an offset on. Nearly all the bytes of a
// block, a checkpoint or a receipt are hashes, signatures and amounts, so the
// result is nearly always well formed.
func alter(data []byte, from int) []byte {
	altered := bytes.Clone(data)
	if len(altered) > from {
		altered[from+rand.IntN(len(altered)-from)] ^= 1
	}
	return altered
}

// receiptForger alters the receipts and proofs that the API gives desks.
type receiptForger struct{ *attacker }

func (f receiptForger) forgeAnswer(answer any) {
	if !f.is(workload.LieAndFlood) {
		return
	}
	spoil := func(proof *[]byte) {
		if len(*proof) > 0 {
			f.count("forged a receipt")
			*proof = alter(*proof, 0)
		}
	}
	switch answer := answer.(type) {
	case *v1.SettleResponse:
		for _, receipt := range answer.GetFinal().GetReceipts() {
			spoil(&receipt.Inclusion)
		}
	case *v1.WatchOutcomesResponse:
		spoil(&answer.Finality)
	case interface {
		GetStatuses() []*v1.InstructionStatus
	}:
		for _, status := range answer.GetStatuses() {
			spoil(&status.Receipt)
		}
	}
}

func (f receiptForger) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			f.forgeAnswer(response.Any())
		}
		return response, err
	}
}

func (f receiptForger) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (f receiptForger) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, forgingStream{stream, f})
	}
}

type forgingStream struct {
	connect.StreamingHandlerConn
	forger receiptForger
}

func (s forgingStream) Send(answer any) error {
	s.forger.forgeAnswer(answer)
	return s.StreamingHandlerConn.Send(answer)
}
