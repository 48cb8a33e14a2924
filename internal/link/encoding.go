package link

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A message is a byte for its kind, and then its fields in order. A time is given as its distance
// from the moment of sending, since the two ends may be on machines whose clocks disagree. Only a Correction,
// which is by neither clock, has Unix milliseconds.

const (
	validatedKind byte = iota + 1
	certifiedKind
	checkKind
	canvassKind
	selectKind
	tableKind
	standingKind
	openingKind
	attestedKind
	rollCallKind
	caughtKind
	pingKind

	progressKind
	executedKind
	verdictKind
	selectionKind
	wantKind
	pongKind
	forkedKind
	landmarkKind
	observerNonceKind
	correctionKind
	listeningKind
	recalledKind
	reachKind
	buildKind
	barredKind
	pulseKind
	servingKind
	knockKind
)

// These are far more than any reason or address takes.
const maxReasonLength, maxAddressLength = 1 << 16, 1 << 10

// AppendNotice appends a notice's encoding.
func AppendNotice(out []byte, notice Notice, now time.Time) []byte {
	switch n := notice.(type) {
	case Validated:
		return wire.AppendBool(appendIndex(n.Block.Append(append(out, validatedKind)), n.From), n.Favourite)
	case Certified:
		return appendIndex(n.Certificate.Append(append(out, certifiedKind)), n.From)
	case Check:
		return appendTime(appendIndex(n.Candidate.Append(append(out, checkKind)), n.From), n.OwedBefore, now)
	case Canvass:
		return append(out, canvassKind)
	case Select:
		return append(append(out, selectKind), n.Parent[:]...)
	case Table:
		return n.append(append(out, tableKind))
	case Standing:
		return n.append(append(out, standingKind))
	case Opening:
		return appendIndex(appendTime(append(out, openingKind), n.At, now), n.Proposer)
	case Correction:
		return appendUnixMilli(appendUnixMilli(append(out, correctionKind), n.Earliest), n.Latest)
	case Attested:
		return n.Header.Append(append(out, attestedKind))
	case RollCall:
		return n.Present.Append(binary.AppendUvarint(append(out, rollCallKind), n.Height))
	case Caught:
		return n.Proof.Append(append(out, caughtKind))
	case Ping:
		return append(out, pingKind)
	case Landmark:
		return appendIndex(n.Seal.Append(append(out, landmarkKind)), n.From)
	case Forked:
		return AppendReport(out, n)
	case Serving:
		return AppendReport(out, n)
	case Knock:
		return append(out, knockKind)
	}
	panic("a notice has no encoding")
}

// ReadNotice reads what AppendNotice wrote.
func ReadNotice(r *wire.Reader, now time.Time) Notice {
	switch r.Byte() {
	case validatedKind:
		return Validated{Block: chain.ReadBlock(r), From: readIndex(r), Favourite: r.Bool()}
	case certifiedKind:
		return Certified{Certificate: chain.ReadCertificate(r), From: readIndex(r)}
	case checkKind:
		return Check{Candidate: chain.ReadBlock(r), From: readIndex(r), OwedBefore: readTime(r, now)}
	case canvassKind:
		return Canvass{}
	case selectKind:
		return Select{Parent: chain.ReadHash(r)}
	case tableKind:
		return readTable(r)
	case standingKind:
		return readStanding(r)
	case openingKind:
		return Opening{At: readTime(r, now), Proposer: readIndex(r)}
	case correctionKind:
		return Correction{Earliest: readUnixMilli(r), Latest: readUnixMilli(r)}
	case attestedKind:
		return Attested{Header: chain.ReadHeader(r)}
	case rollCallKind:
		return RollCall{Height: r.Uvarint(), Present: stake.ReadSet(r)}
	case caughtKind:
		return Caught{Proof: chain.ReadEvidence(r)}
	case pingKind:
		return Ping{}
	case landmarkKind:
		return Landmark{Seal: chain.ReadCertificate(r), From: readIndex(r)}
	case forkedKind:
		return readForked(r)
	case servingKind:
		return Serving{Address: string(r.Bytes(maxAddressLength))}
	case knockKind:
		return Knock{}
	}
	r.Fail("not a notice")
	return nil
}

// AppendReport appends a report's encoding.
func AppendReport(out []byte, report Report) []byte {
	switch r := report.(type) {
	case Progress:
		out = appendFinal(wire.AppendBool(append(out, progressKind), r.Fresh), r.Final)
		return wire.AppendBool(wire.AppendBool(out, r.Isolated), r.Repairing)
	case Executed:
		out = binary.AppendUvarint(append(append(out, executedKind), r.Block[:]...), r.Height)
		return appendChange(slices.Concat(out, r.Results.Outcomes[:], r.Results.State[:], r.Results.Change[:]), r.Change)
	case Verdict:
		return wire.AppendBool(append(append(out, verdictKind), r.Candidate[:]...), r.Fit)
	case Selection:
		out = chain.AppendHashes(append(append(out, selectionKind), r.Parent[:]...), r.Batches)
		return binary.AppendUvarint(wire.AppendBool(out, r.Full), r.NeededTime)
	case Want:
		return binary.AppendUvarint(append(append(out, wantKind), r.Block[:]...), r.Ancestors)
	case Reach:
		return r.Relays.Append(append(out, reachKind))
	case Build:
		return binary.AppendUvarint(wire.AppendBool(wire.AppendBytes(append(out, buildKind), r.Name), r.IsFirst), r.Approval)
	case Barred:
		return r.Operators.Append(append(out, barredKind))
	case Recalled:
		return r.Block.Append(append(out, recalledKind))
	case Pong:
		return append(out, pongKind)
	case Forked:
		return appendIndex(r.Proof.Append(append(out, forkedKind)), r.From)
	case ObserverNonce:
		return append(binary.AppendUvarint(append(out, observerNonceKind), r.Member), r.Nonce[:]...)
	case Listening:
		return wire.AppendBytes(append(out, listeningKind), r.Address)
	case Pulse:
		return wire.AppendBool(wire.AppendBool(append(out, pulseKind), r.Lacks), r.HearsNobody)
	case Serving:
		return wire.AppendBytes(append(out, servingKind), r.Address)
	case Knock:
		return append(out, knockKind)
	}
	panic("a report has no encoding")
}

// ReadReport reads what AppendReport wrote. A ledger node parses what desks send, and so could be taken over. Its
// validator therefore treats these bytes as untrusted.
func ReadReport(r *wire.Reader) Report {
	switch r.Byte() {
	case progressKind:
		return Progress{Fresh: r.Bool(), Final: readFinal(r), Isolated: r.Bool(), Repairing: r.Bool()}
	case executedKind:
		return Executed{Block: chain.ReadHash(r), Height: r.Uvarint(), Results: readResults(r), Change: readChange(r)}
	case verdictKind:
		return Verdict{Candidate: chain.ReadHash(r), Fit: r.Bool()}
	case selectionKind:
		return Selection{Parent: chain.ReadHash(r), Batches: chain.ReadHashes(r, genesis.MaxBlockBatchesLimit), Full: r.Bool(), NeededTime: r.Uvarint()}
	case wantKind:
		return Want{Block: chain.ReadHash(r), Ancestors: r.Uvarint()}
	case reachKind:
		return Reach{Relays: stake.ReadSet(r)}
	case buildKind:
		return Build{epoch.Build{Name: string(r.Bytes(epoch.MaxBuildName)), IsFirst: r.Bool(), Approval: r.Uvarint()}}
	case barredKind:
		return Barred{epoch.ReadBarredOperators(r)}
	case recalledKind:
		return Recalled{Block: chain.ReadBlock(r)}
	case pongKind:
		return Pong{}
	case forkedKind:
		return readForked(r)
	case observerNonceKind:
		report := ObserverNonce{Member: r.Uvarint()}
		r.Fill(report.Nonce[:])
		return report
	case listeningKind:
		return Listening{Address: string(r.Bytes(maxAddressLength))}
	case pulseKind:
		return Pulse{Lacks: r.Bool(), HearsNobody: r.Bool()}
	case servingKind:
		return Serving{Address: string(r.Bytes(maxAddressLength))}
	case knockKind:
		return Knock{}
	}
	r.Fail("not a report")
	return nil
}

func (t Table) append(out []byte) []byte {
	out = epoch.AppendAddresses(append(appendIndex(out, t.Self), t.Key...), t.Founders)
	out = binary.AppendUvarint(out, uint64(len(t.Handovers)))
	for _, handover := range t.Handovers {
		out = handover.Append(out)
	}
	return wire.AppendBytes(appendChange(wire.AppendBool(out, t.Outgoing), t.Proposed), t.Follows)
}

func readTable(r *wire.Reader) Table {
	t := Table{Self: readIndex(r), Key: make(ed25519.PrivateKey, ed25519.PrivateKeySize)}
	r.Fill(t.Key)
	t.Founders = epoch.ReadAddresses(r)
	for count := r.Count(math.MaxInt32); count > 0 && r.Err() == nil; count-- {
		t.Handovers = append(t.Handovers, epoch.ReadHandover(r))
	}
	t.Outgoing, t.Proposed, t.Follows = r.Bool(), readChange(r), string(r.Bytes(maxAddressLength))
	return t
}

func (s Standing) append(out []byte) []byte {
	out = wire.AppendBool(wire.AppendBool(wire.AppendBytes(append(out, byte(s.Condition)), s.Reason), s.Connected), s.Voting)
	for _, number := range []uint64{s.Final, s.NonceAt, uint64(s.Electorate), s.Present, s.Ready} {
		out = binary.AppendUvarint(out, number)
	}
	return wire.AppendBool(out, s.LowOnStake)
}

func readStanding(r *wire.Reader) Standing {
	s := Standing{
		Condition: condition.Condition(r.Byte()), Reason: string(r.Bytes(maxReasonLength)), Connected: r.Bool(), Voting: r.Bool(),
		Final: r.Uvarint(), NonceAt: r.Uvarint(), Electorate: chain.Electorate(r.Uvarint()), Present: r.Uvarint(), Ready: r.Uvarint(), LowOnStake: r.Bool(),
	}
	if s.Condition >= condition.Conditions {
		r.Fail("no such condition")
	}
	return s
}

func readForked(r *wire.Reader) Forked { return Forked{Proof: chain.ReadFork(r), From: readIndex(r)} }

func readResults(r *wire.Reader) chain.Results {
	return chain.Results{Outcomes: chain.ReadHash(r), State: chain.ReadHash(r), Change: chain.ReadHash(r)}
}

func appendIndex(out []byte, index stake.Index) []byte {
	return binary.BigEndian.AppendUint32(out, uint32(index))
}

func readIndex(r *wire.Reader) stake.Index { return stake.Index(r.Uint32()) }

func appendTime(out []byte, at, now time.Time) []byte {
	if at.IsZero() {
		return wire.AppendBool(out, false)
	}
	return binary.BigEndian.AppendUint64(wire.AppendBool(out, true), uint64(at.Sub(now)))
}

func readTime(r *wire.Reader, now time.Time) time.Time {
	if !r.Bool() {
		return time.Time{}
	}
	return now.Add(time.Duration(r.Uint64()))
}

func appendUnixMilli(out []byte, at time.Time) []byte {
	return binary.BigEndian.AppendUint64(out, uint64(at.UnixMilli()))
}

func readUnixMilli(r *wire.Reader) time.Time { return time.UnixMilli(int64(r.Uint64())).UTC() }

func appendChange(out []byte, change *epoch.Change) []byte {
	if change == nil {
		return wire.AppendBool(out, false)
	}
	return change.Append(wire.AppendBool(out, true))
}

func readChange(r *wire.Reader) *epoch.Change {
	if !r.Bool() {
		return nil
	}
	return epoch.ReadChange(r)
}

// appendFinal appends a final block with its proof. The origin has no proof, so for it only a false flag is written,
// which readFinal reads as an empty block of height 0.
func appendFinal(out []byte, final chain.FinalBlock) []byte {
	if final.Finality == nil {
		return wire.AppendBool(out, false)
	}
	return final.Append(wire.AppendBool(out, true))
}

func readFinal(r *wire.Reader) chain.FinalBlock {
	if !r.Bool() {
		return chain.FinalBlock{Block: new(chain.Block)}
	}
	return chain.ReadFinalBlock(r)
}
