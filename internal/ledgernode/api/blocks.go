package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A report says that a block has been attested, or has become final.
type report struct {
	stage  v1.Stage
	header chain.Header
}

// reportLog holds the node's latest reports. Adding a report costs only a copy. Headers are hashed and encoded only
// when a caller is watching.
type reportLog struct {
	mutex    sync.Mutex
	ring     [maxReports]report
	count    uint64
	attested []chain.Header // not yet final, oldest first
	added    chan struct{}  // nil if nobody waits
}

// Attested records that this block itself has been attested, and not just a descendant. It does not block.
func (s *Server) Attested(header chain.Header) {
	s.reports.add(report{v1.Stage_STAGE_ATTESTED, header})
}

// Finalized records that the ledger has made a block final. It first records the attestation of the later block that
// made this block final. It does not block.
func (s *Server) Finalized(block chain.FinalBlock) {
	s.Attested(block.Finality.Headers[len(block.Finality.Headers)-1])
	s.reports.add(report{v1.Stage_STAGE_FINAL, block.Header})
	s.chainClock.note(block.Time)
}

func (l *reportLog) add(r report) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Skip an attestation if the same or a lower iteration of its height has been reported. That happens when a final
	// block's proof holds an attested block that has been replaced since.
	if r.stage == v1.Stage_STAGE_ATTESTED && slices.ContainsFunc(l.attested, func(h chain.Header) bool {
		return h.Height == r.header.Height && h.Iteration <= r.header.Iteration
	}) {
		return
	}
	l.ring[l.count%maxReports] = r
	l.count++
	if r.stage == v1.Stage_STAGE_ATTESTED {
		l.attested = append(l.attested[max(len(l.attested)-maxReports+1, 0):], r.header)
	} else {
		l.attested = slices.DeleteFunc(l.attested, func(h chain.Header) bool { return h.Height <= r.header.Height })
	}
	if l.added != nil {
		close(l.added)
		l.added = nil
	}
}

func (l *reportLog) end() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.count
}

// since returns the reports from a position on, and a channel that closes when there are more. whole is false if some
// of those reports have been overwritten.
func (l *reportLog) since(position uint64) (reports []report, added <-chan struct{}, whole bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count-position > maxReports {
		return nil, nil, false
	}
	for ; position < l.count; position++ {
		reports = append(reports, l.ring[position%maxReports])
	}
	if l.added == nil {
		l.added = make(chan struct{})
	}
	return reports, l.added, true
}

// attests reports whether a block that is not yet final is attested.
func (l *reportLog) attests(header chain.Header) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(l.attested, header)
}

// highestAttested returns the highest block that is attested and not yet final. Among equal heights it picks the lowest
// iteration, as the fork choice does.
func (l *reportLog) highestAttested() (chain.Header, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.attested) == 0 {
		return chain.Header{}, false
	}
	return slices.MaxFunc(l.attested, func(a, b chain.Header) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(b.Iteration, a.Iteration))
	}), true
}

func describe(stage v1.Stage, header *chain.Header) *v1.Block {
	return &v1.Block{Stage: stage, Height: header.Height, Iteration: header.Iteration, Hash: header.Hash().String(), TimeMs: int64(header.Time)}
}

// WatchBlocks implements the schema.
func (s *Server) WatchBlocks(ctx context.Context, _ *v1.WatchBlocksRequest, stream *connect.ServerStream[v1.WatchBlocksResponse]) error {
	// The order of these steps matters. Checking first keeps the first reports from being stale, and noting the log's
	// position before reading them means that no later report is missed.
	if err := s.checkSure(); err != nil {
		return err
	}
	position := s.reports.end()
	pending := s.firstReports()
	var told watcher
	for {
		reports, added, whole := s.reports.since(position)
		if !whole {
			return overloaded("the caller has fallen behind")
		}
		position += uint64(len(reports))
		response := &v1.WatchBlocksResponse{Blocks: told.news(append(pending, reports...))}
		pending = nil
		if len(response.Blocks) > 0 {
			if err := holdAndSend(ctx, stream.Send, response); err != nil {
				return err
			}
		}
		select {
		case <-added:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := s.checkSure(); err != nil {
			return err
		}
	}
}

// firstReports opens a stream with an attested block and then the newest final block, so that even a watcher who comes
// late sees why that block is final. A node that has just restarted knows attestations only from the final block's
// proof, whose last block nothing can replace.
func (s *Server) firstReports() (reports []report) {
	final := s.final()
	if header, found := s.reports.highestAttested(); found && header.Height > final.Height {
		reports = append(reports, report{v1.Stage_STAGE_ATTESTED, header})
	} else if proof := final.Finality; proof != nil {
		reports = append(reports, report{v1.Stage_STAGE_ATTESTED, proof.Headers[len(proof.Headers)-1]})
	}
	return append(reports, report{v1.Stage_STAGE_FINAL, final.Header})
}

// A watcher remembers what one stream has been told, so that nothing is repeated when firstReports and the reportLog
// have the same report.
type watcher struct {
	final    uint64
	attested chain.Header
}

func (w *watcher) news(reports []report) (blocks []*v1.Block) {
	for _, r := range reports {
		switch {
		case r.header.Height <= w.final:
			continue
		case r.stage == v1.Stage_STAGE_FINAL:
			w.final = r.header.Height
		case r.header.Height == w.attested.Height && r.header.Iteration >= w.attested.Iteration:
			continue
		case r.header.Height >= w.attested.Height:
			w.attested = r.header
		}
		blocks = append(blocks, describe(r.stage, &r.header))
	}
	return blocks
}

// ListBlocks implements the schema.
func (s *Server) ListBlocks(ctx context.Context, request *v1.ListBlocksRequest) (*v1.ListBlocksResponse, error) {
	if request.Limit > blocksPerPage {
		return nil, invalid("limit", "must be at most %d", blocksPerPage)
	}
	// "This is the newest block" and "that one is not final yet" are only the node's word.
	if !s.holds(request.FromHeight) && !(request.MayBeBehind && s.holds(s.backend.Ledger.Final().Height)) {
		if err := s.awaitCurrent(); err != nil {
			return nil, err
		}
	}
	limit, final := uint64(max(request.Limit, 1)), s.backend.Ledger.Final().Height
	response, size := new(v1.ListBlocksResponse), 0
	for height := cmp.Or(request.FromHeight, final-min(limit, final)+1); height <= final && uint64(len(response.Blocks)) < limit && size < maxPageBytes; height++ {
		block, err := s.backend.Ledger.Block(height)
		if err != nil {
			return nil, cmp.Or(s.checkSure(), storeError(height, err))
		}
		proven := &v1.ProvenBlock{Block: describe(v1.Stage_STAGE_FINAL, &block.Header), Finality: block.Finality.Append(nil)}
		if err := hold(ctx, proto.Size(proven)); err != nil {
			return nil, err
		}
		response.Blocks, size = append(response.Blocks, proven), size+len(proven.Finality)
	}
	return response, nil
}

// StoredBlock reads a final block for the console, if the node has it.
func (s *Server) StoredBlock(height uint64) (chain.FinalBlock, bool) {
	if s.backend.Ledger == nil || height > s.backend.Ledger.Final().Height {
		return chain.FinalBlock{}, false
	}
	block, err := s.backend.Ledger.Block(height)
	return block, err == nil
}

// GetNetwork implements the schema.
func (s *Server) GetNetwork(context.Context, *v1.GetNetworkRequest) (*v1.GetNetworkResponse, error) {
	status := s.status()
	network := cmp.Or(status.Electorate, s.backend.Network)
	response := &v1.GetNetworkResponse{
		ChainId: network.ID.String(), Validator: uint32(s.backend.Self), ObserverOf: s.backend.ObserverOf,
		Condition: status.Condition, Reason: status.Reason, Voting: status.Voting,
		StakePresent: status.StakePresent, StakeTotal: network.Table.Total(),
		Slack: network.LedgerSlack(), Indispensable: s.backend.ObserverOf == nil && network.IsIndispensable(s.backend.Self),
		Epoch: network.Electorate.Epoch(), Joint: network.Electorate.IsJoint(), Version: network.Version, SupportedVersions: status.Versions,
		Relay: s.backend.Ledger != nil && s.backend.ObserverOf == nil, Proposal: status.Proposal,
	}
	if s.backend.Builds != nil {
		response.Builds = s.backend.Builds()
	}
	if status.Condition == CatchingUp {
		response.CatchUp = &v1.CatchUp{FetchedHeight: status.CatchUp.Height, TargetHeight: status.CatchUp.Target}
	}
	if status.Condition == CatchingUp || status.Unsure {
		return response, nil
	}
	response.SettlementClock = s.SettlementClock()
	if s.backend.Ledger != nil {
		response.Reason = strings.Trim(response.Reason+"; "+whoHoldsBack(s.backend.Ledger.SettlementClock()), "; ")
	}
	response.Final = describe(v1.Stage_STAGE_FINAL, &s.final().Header)
	if header, found := s.reports.highestAttested(); found && header.Height > response.Final.Height {
		response.Attested = describe(v1.Stage_STAGE_ATTESTED, &header)
	}
	return response, nil
}

// whoHoldsBack names the member that gives a late clock the most to do.
func whoHoldsBack(clock ledger.Clock) string {
	const late = 10_000
	if clock.Lag > late && clock.Heaviest.Count > 0 {
		return fmt.Sprintf("the settlement clock is behind, and member %d has the most instructions open or waiting", clock.Heaviest.Member)
	}
	return ""
}

// SettlementClock describes the clock as of the ledger's last final block. It returns nil on a node without a ledger.
func (s *Server) SettlementClock() *v1.SettlementClock {
	if s.backend.Ledger == nil {
		return nil
	}
	clock := s.backend.Ledger.SettlementClock()
	return &v1.SettlementClock{Time: clock.Time, LagMs: clock.Lag, Behind: clock.Behind, Stopped: s.status().Condition == Stalled || s.hasStopped()}
}
