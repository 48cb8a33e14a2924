package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A StampedUse is what nodes know of a ref's past. If it is zero they can't say, and the ref must not be taken for new.
type StampedUse struct {
	// By is the instruction that has used the ref, and Receipt the verified receipt that shows it.
	By      *instruction.Instruction
	Receipt *receipt.Receipt
	// NewUntil is set if credible nodes have searched far enough back and found no use. It is then safe to give the
	// instruction any signing time up to NewUntil, however far behind those nodes are. Suppose that the ref was used in
	// a block that they have not seen. While the ledger remembers that use, the ref can't be used again. And by the
	// time that the ledger forgets the use, such a signing time is too old.
	NewUntil time.Time
}

// Known reports whether the ref has been shown to be used, or to be new.
func (u StampedUse) Known() bool { return u.By != nil || !u.NewUntil.IsZero() }

// Uses looks up the signer's refs. It is for a desk that may have sent them before, but has no note of their signing
// times.
//
// The argument since is the desk's promise that none of the refs was sent before that time. Give the zero time if the
// desk can't say. A ref counts as new only if a node of the desk's own, or nodes with a third of stake, remember that
// far back and know of no use. On a network that has ever forgotten a ref, only an archive remembers everything.
func (c *Client) Uses(ctx context.Context, signer instruction.Signer, refs []string, since time.Time) (map[string]StampedUse, error) {
	return c.searchRefs(ctx, refs, func(ctx context.Context, n *Connection, refs []string) (map[string]StampedUse, error) {
		return n.uses(ctx, signer, refs, since)
	})
}

// A refQuestion asks one node about some refs.
type refQuestion func(ctx context.Context, n *Connection, refs []string) (map[string]StampedUse, error)

// searchRefs puts a question about any number of refs to credible nodes. If it fails, it still returns what is known.
func (c *Client) searchRefs(ctx context.Context, refs []string, question refQuestion) (map[string]StampedUse, error) {
	const refsPerCall, callsAtOnce = 1024, 4
	var mutex sync.Mutex
	uses := map[string]StampedUse{}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for some := range slices.Chunk(refs, refsPerCall) {
		calls.Go(func() error {
			found, err := untilAnswered(ctx, func() (map[string]StampedUse, error) { return c.askForUses(ctx, some, question) })
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(uses, found)
			return err
		})
	}
	return uses, calls.Wait()
}

func (c *Client) askForUses(ctx context.Context, refs []string, question refQuestion) (map[string]StampedUse, error) {
	search := &refSearch{client: c, refs: refs, said: map[stake.Index]map[string]StampedUse{}, uses: map[string]StampedUse{}}
	ask := func(ctx context.Context, n *Connection) (map[string]StampedUse, error) { return question(ctx, n, refs) }
	err := (&canvass[map[string]StampedUse]{timeout: queryTimeout, ask: ask, hear: search.hear}).run(ctx, c)
	return search.uses, err
}

// A refSearch works out what is known of some refs from what each node has said.
type refSearch struct {
	client *Client
	refs   []string
	said   map[stake.Index]map[string]StampedUse
	uses   map[string]StampedUse
}

func (s *refSearch) hear(from stake.Index, said map[string]StampedUse) need {
	s.said[from] = said
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	lacking := needNothing
	for _, ref := range s.refs {
		lacking = min(lacking, s.judge(ref))
	}
	return lacking
}

// judge decides what is known of one ref, and says what more is needed. It believes any node that shows a use, since
// that comes with a receipt. Otherwise the ref is new up to the latest time that credible nodes have all searched to. A
// liar among them could make that time so early that an instruction with that signing time would be too old. So if the
// time is before the newest block's, the other connected nodes are asked too.
func (s *refSearch) judge(ref string) need {
	nodes := slices.SortedFunc(maps.Keys(s.said), func(a, b stake.Index) int { return s.said[b][ref].NewUntil.Compare(s.said[a][ref].NewUntil) })
	if at := slices.IndexFunc(nodes, func(node stake.Index) bool { return s.said[node][ref].By != nil }); at >= 0 {
		s.uses[ref] = s.said[nodes[at]][ref]
		return needNothing
	}
	var sayNew, unsure stake.Set
	for _, node := range nodes {
		use := s.said[node][ref]
		if !use.Known() {
			unsure.Add(node)
			continue
		}
		if sayNew.Add(node); s.client.credible(sayNew) {
			s.uses[ref] = use
			if newest := s.client.newest; newest != nil && use.NewUntil.UnixMilli() < int64(newest.Time) {
				return needConnected
			}
			return needNothing
		}
	}
	if s.client.credible(unsure) { // Honest relays have forgotten too much, but an archive may be connected.
		return needConnected
	}
	return needWitnesses
}

func (n *Connection) uses(ctx context.Context, signer instruction.Signer, refs []string, since time.Time) (map[string]StampedUse, error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return nil, err
	}
	response, err := n.bulk.GetStatus(ctx, &v1.GetStatusRequest{Refs: refs})
	if err != nil {
		return nil, err
	}
	uses := map[string]StampedUse{}
	for _, status := range response.Statuses {
		if searched := status.Unused; searched != nil && searched.SinceMs <= max(since.UnixMilli(), 0) {
			uses[status.Ref] = StampedUse{NewUntil: n.endOf(searched)}
		}
		if proof := proofIn(status); len(proof) > 0 {
			r, err := n.receiptOfRef(ctx, proof, signer.Member, status.Ref)
			if err != nil {
				return nil, err
			}
			uses[status.Ref] = StampedUse{By: &r.Instruction, Receipt: r}
		}
	}
	return uses, nil
}

// endOf returns the last moment of a span that a node has searched.
func (n *Connection) endOf(searched *v1.Span) time.Time {
	return time.UnixMilli(max(searched.UntilMs-1, int64(n.client.options.Genesis.Time), 1))
}
