package catchup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Random bytes never make a plausible message, so a fuzzer doesn't get past the first check. The
// peers here start from a valid message, change one field of it, and leave the rest well-formed.

// eachChange gives each field of a value other values in turn, and calls try with the field's name while it has one.
func eachChange(pointer any, try func(field string)) { changeField(reflect.ValueOf(pointer), "", try) }

func changeField(field reflect.Value, name string, try func(string)) {
	switch {
	case field.Kind() == reflect.Pointer && !field.IsNil():
		changeField(field.Elem(), name, try)
	case field.Kind() == reflect.Struct:
		for i := range field.NumField() {
			exposed := reflect.NewAt(field.Field(i).Type(), unsafe.Pointer(field.Field(i).UnsafeAddr())).Elem()
			changeField(exposed, name+"."+field.Type().Field(i).Name, try)
		}
	case (field.Kind() == reflect.Slice || field.Kind() == reflect.Array) && field.Len() > 0:
		for _, at := range slices.Compact([]int{0, field.Len() - 1}) {
			changeField(field.Index(at), fmt.Sprint(name, "[", at, "]"), try)
		}
	}
	for i, other := range otherValues(field) {
		own := reflect.ValueOf(field.Interface())
		field.Set(reflect.ValueOf(other).Convert(field.Type()))
		if !reflect.DeepEqual(own.Interface(), field.Interface()) {
			try(fmt.Sprint(name, ", change ", i))
		}
		field.Set(own)
	}
}

func otherValues(field reflect.Value) (others []any) {
	switch kind := field.Kind(); {
	case field.CanUint():
		return []any{0, field.Uint() - 1, field.Uint() + 1, ^uint64(0)}
	case field.CanInt():
		return []any{0, field.Int() - 1, field.Int() + 1, -1}
	case kind == reflect.Bool:
		return []any{!field.Bool()}
	case kind == reflect.String:
		return []any{"", field.String() + "\xff"}
	case kind == reflect.Slice:
		size := field.Len()
		others = append(others, reflect.Append(field.Slice3(0, size, size), reflect.Zero(field.Type().Elem())).Interface())
		if size > 0 {
			repeated := reflect.Append(field.Slice3(0, size, size), field.Index(size-1))
			others = append(others, field.Slice(0, 0).Interface(), field.Slice(1, size).Interface(), field.Slice(0, size-1).Interface(), repeated.Interface())
		}
	}
	return others
}

// fieldsOf takes an answer apart. It returns the fields, and how to put them together again.
func fieldsOf(query message, body []byte) (fields []any, encode func() []byte) {
	r := wire.NewReader(body)
	switch query.kind {
	case askBlocks:
		listing, rest := splitRange(query, body)
		blocks := must.Get(decodeBlocks(listing))
		var whole []store.WholeBlock
		for r := wire.NewReader(rest); r.Remaining() > 0; {
			whole = append(whole, must.Get(store.DecodeWholeBlock(r.Bytes(len(rest)))))
		}
		return []any{&blocks, &whole}, func() (out []byte) {
			for _, block := range blocks {
				if block.Final.Block != nil {
					out = block.Summary.Append(block.Final.Append(out))
				}
			}
			for _, block := range whole {
				if block.Final.Block != nil {
					out = wire.AppendBytes(out, block.Append(nil))
				}
			}
			return out
		}
	case askBatches, askSignedBatches, askState:
		batches := must.Get(decodeBatches(body))
		return []any{&batches}, func() (out []byte) {
			for _, batch := range batches {
				out = wire.AppendBytes(out, batch)
			}
			return out
		}
	case askOutcomes:
		summary, hashes, part := replica.ReadSummary(r), chain.ReadHashes(r, len(body)), r.Take(r.Remaining())
		return []any{&summary, &hashes, &part}, func() []byte { return append(chain.AppendHashes(summary.Append(nil), hashes), part...) }
	case askManifest:
		final, witness, summary := chain.ReadFinalBlock(r), chain.ReadFinality(r), replica.ReadSummary(r)
		described, usedRefs, past, state := replica.ReadSummary(r), r.Uvarint(), rowlog.ReadPieces(r), ledger.ReadCheckpoint(r)
		return []any{&final, witness, &summary, &described, &usedRefs, &past, state}, func() []byte {
			out := described.Append(summary.Append(witness.Append(final.Append(nil))))
			return state.Append(rowlog.AppendPieces(binary.AppendUvarint(out, usedRefs), past))
		}
	}
	return []any{&body}, func() []byte { return body }
}

// tryLies puts lies that are close to the true answer to the check of a request. It returns how many there were.
func (n *node) tryLies(r *request, truth []byte) (count int) {
	try := func(name string, lie []byte) {
		isShorterListing := r.query.kind == askBlocks && len(lie) > 0 && bytes.HasPrefix(truth, lie) && listsWholeBlocks(r.query, lie)
		if pieces, err := decodeBatches(lie); r.query.kind == askState && err == nil && len(pieces) > 0 && bytes.HasPrefix(truth, lie) {
			return // A peer may lack the later pieces.
		}
		if bytes.Equal(lie, truth) || isShorterListing || r.query.kind == askBatches && n.cluster.onlyAddsSignatures(r.query.height, truth, lie) {
			return
		}
		count++
		if _, err := r.check(lie); err == nil {
			n.cluster.Errorf("to a request of kind %d, an answer with another %s was taken", r.query.kind, name)
		}
	}
	fields, encode := fieldsOf(r.query, bytes.Clone(truth))
	if !bytes.Equal(encode(), truth) {
		n.cluster.Fatalf("the fields of an answer of kind %d are not all known", r.query.kind)
	}
	for _, each := range fields {
		eachChange(each, func(field string) { try(fmt.Sprintf("%T%s", each, field), encode()) })
	}
	try("length", truth[:len(truth)-1])
	try("length", append(slices.Clip(truth), 0))
	query := r.query
	query.pieces = slices.Clone(query.pieces)
	eachChange(&query, func(field string) { // True answers, but to other questions.
		reply := n.server.reply(query)
		if reply.kind == answered {
			try("request"+field, reply.body)
		}
	})
	return count
}

// onlyAddsSignatures reports whether an answer is the true one, but that some of its batches come as they were signed.
// That is no lie, and it can be a single byte away if a batch's one instruction has no signature.
func (c *cluster) onlyAddsSignatures(height uint64, truth, answer []byte) bool {
	given, err := decodeBatches(answer)
	return err == nil && slices.EqualFunc(must.Get(decodeBatches(truth)), given, func(unsigned, batch []byte) bool {
		isSigned := slices.ContainsFunc(c.batches[height-1], func(signed []byte) bool { return bytes.Equal(signed, batch) })
		return bytes.Equal(batch, unsigned) || isSigned && bytes.Equal(mempool.Unsigned(batch), unsigned)
	})
}

func listsWholeBlocks(query message, body []byte) bool {
	listing, rest := splitRange(query, body)
	_, err := decodeBlocks(listing)
	if err == nil && len(rest) > 0 {
		_, err = decodeBatches(rest)
	}
	return err == nil
}

func TestNoAnswerWithOneFieldChangedIsTaken(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, archive)
	server, returning := c.nodes[0], c.nodes[3]
	c.dueTogether(15_000, 0) // Its record has two parts.
	c.follow(66, server)
	type sample struct {
		kind    kind
		index   uint32
		patient bool
	}
	lies := map[sample]int{}
	server.conduct = func(query, reply message) *message {
		at := slices.IndexFunc(returning.fetcher.attempts, func(a *attempt) bool { return a.id == query.id })
		if key := (sample{query.kind, min(query.index, 1), query.patient}); at >= 0 && reply.kind == answered && lies[key] == 0 {
			lies[key] = server.tryLies(returning.fetcher.attempts[at].request, reply.body)
		}
		return &reply
	}
	must.Succeed(t, c.catchUp(returning))
	returning.awaitSignatures()
	for _, wanted := range []sample{
		{kind: askBlocks}, {kind: askBatches}, {kind: askManifest}, {kind: askState},
		{askBlocks, 0, true}, {askBlocks, 1, true}, {askSignedBatches, 0, true}, {askOutcomes, 0, true}, {askOutcomes, 1, true},
	} {
		if lies[wanted] < 10 {
			t.Errorf("only %d lies were told about %+v", lies[wanted], wanted)
		}
	}
}

// Nothing proves a reply's kind, its id or what its sender claims to hold.
func TestAPeerThatChangesOneFieldOfEveryReplyOnlyCostsTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, archive)
	honest, liar, returning := c.nodes[0], c.nodes[1], c.nodes[3]
	c.follow(13, honest, liar)
	// So that the liar is heard, the honest peer is busy for the first two requests of each kind.
	refuse(busy, func(request message) bool { return request.kind != askHoldings && honest.asked[request.kind] <= 2 }, honest)
	eachChange(new(liar.server.reply(message{kind: askHoldings, id: 2})), func(chosen string) {
		liar.conduct = func(_, reply message) *message {
			sent := reply
			eachChange(&reply, func(field string) {
				if field == chosen {
					sent = reply
					sent.body = bytes.Clone(reply.body)
				}
			})
			return &sent
		}
		returning.files, returning.banned, honest.asked = disk.NewMemory(), nil, [answered]int{}
		returning.restart()
		returning.forgetOpening()
		if err := c.catchUp(returning); err != nil {
			t.Fatalf("with another %s: %v", chosen, err)
		}
		returning.awaitSignatures()
		if returning.banned.Has(honest.index) {
			t.Fatalf("with another %s, the honest peer was banned", chosen)
		}
	})
	for about := askHoldings; about.isRequest(); about++ {
		if liar.asked[about] == 0 {
			t.Errorf("the liar got no request of kind %d", about)
		}
	}
}

func TestARequestWithOneFieldChangedDoesAServerNoHarm(t *testing.T) {
	c := newCluster(t, 4, archive)
	server := c.nodes[0]
	c.follow(20, server)
	for about := askHoldings; about.isRequest(); about++ {
		query := message{kind: about, id: 1, height: 16, count: 1, pieces: slices.Clone(server.Store.Needs(16))}
		if about == askFile {
			query.height, query.count = 0, uint32(replica.DaysBooks)
		}
		if server.server.reply(query).kind != answered {
			t.Fatalf("the request of kind %d is not valid to begin with", about)
		}
		eachChange(&query, func(field string) {
			before := server.sent
			server.Receive(c.now, 1, query.encode())
			c.run(100 * time.Millisecond)
			if sent := server.sent - before; sent > peer.CatchUp.MaxPayload() || server.failure != nil {
				t.Fatalf("kind %d with another %s: it sent %d bytes, and its failure is %v", about, field, sent, server.failure)
			}
		})
	}
	if gaps := server.Store.Gaps(); len(gaps) > 0 || server.Replica.Offered() != 16 || c.catchUp(c.nodes[2]) != nil {
		t.Fatalf("the server has suffered; its gaps are %v", gaps)
	}
}

func bytesOnDisk(n *node) (size int) {
	for _, path := range n.memory().Paths() {
		size += len(must.Get(disk.ReadFile(n.files, path)))
	}
	return size
}

// A proof of finality may have up to 16,384 headers, and any later seal makes a true one.
func TestAPeerCannotPadTheProofsThatAnArchiveStores(t *testing.T) {
	testkit.Slow(t)
	t.Run("the first of a listing", func(t *testing.T) { expectNoPadding(newCluster(t, 4, store.Options{Archive: true}), 600, 599, 0) })
	t.Run("the second", func(t *testing.T) {
		expectNoPadding(foundCluster(t, 4, store.Options{Archive: true}, 1024), 100, 90, 1)
	})
}

// expectNoPadding has a quick liar end each listing with a padded proof, after some that it leaves as they are.
func expectNoPadding(c *cluster, heights, lastPadded, unpadded int) {
	liar, honest, returning := c.nodes[0], c.nodes[1:3], c.nodes[3]
	for len(c.finals) < heights {
		c.extend(nil)
	}
	c.follow(heights, c.nodes[:3]...)
	var headers []chain.Header
	for _, final := range c.finals {
		headers = append(headers, final.Header)
	}
	seal := c.network.Certify(headers[heights-1].Statement(chain.Seal), 0, 1, 2) // Every validator has seen this one.
	liar.conduct = func(request, reply message) *message {
		if at := int(request.height) + unpadded; request.kind == askBlocks && reply.kind == answered && at <= lastPadded && int(request.count) > unpadded {
			listed := must.Get(decodeBlocks(reply.body))[:unpadded+1]
			listed[unpadded].Final.Finality = &chain.Finality{Headers: headers[at-1:], Validation: listed[unpadded].Final.Validation, Seal: seal}
			reply.body = nil
			for _, block := range listed {
				reply.body = block.Summary.Append(block.Final.Append(reply.body))
			}
		}
		return &reply
	}
	c.reach(returning)
	c.runUntil(10*time.Minute, func() bool { return int(returning.height()) == heights && len(returning.Store.Gaps()) == 0 })
	var padded, longest int
	for height := uint64(1); height <= uint64(heights); height++ {
		if proof := must.Get(returning.Replica.Block(height)).Finality; len(proof.Headers) > 2 {
			padded, longest = padded+1, max(longest, len(proof.Append(nil)))
		}
	}
	if stored, usual := bytesOnDisk(returning), bytesOnDisk(honest[0]); stored > 3*usual || padded > 0 {
		c.Fatalf("it stores %d bytes where its peers store %d; %d proofs of %d are padded, to up to %d bytes in place of %d",
			stored, usual, padded, heights, longest, len(c.finals[0].Finality.Append(nil)))
	}
}

// Heights that went unsealed have long proofs everywhere.
func TestLongProofsAreTakenIfNobodyHasShorterOnes(t *testing.T) {
	const heights = 40
	c := foundCluster(t, 4, archive, 1024)
	var headers []chain.Header
	for len(c.finals) < heights+1 {
		c.extend(nil)
		headers = append(headers, c.finals[len(headers)].Header)
	}
	seal := c.network.Certify(headers[heights].Statement(chain.Seal), 0, 1, 2)
	for at, final := range c.finals[:heights] {
		c.finals[at].Finality = &chain.Finality{Headers: headers[at:], Validation: final.Validation, Seal: seal}
	}
	c.follow(len(c.finals), c.nodes[:3]...)
	c.nodes[2].conduct = func(_, _ message) *message { return nil }
	must.Succeed(t, c.catchUp(c.nodes[3]))
	if banned, listings := c.nodes[3].banned.Len(), asked(askBlocks, c.nodes); banned > 0 || listings > heights/2 {
		t.Fatalf("it banned %d peers, and asked for %d listings", banned, listings)
	}
}

// Every peer has another chain, which the table of the genesis has signed. That shows a fork only while the table is in
// force, since the alarm for a fork halts the validator too.
func TestARetiredTablesBlockShowsALaggingNodeNoFork(t *testing.T) {
	testkit.Slow(t)
	for _, retired := range []bool{false, true} {
		for _, reached := range []int{3, 200} { // near enough to replay, and so far that a checkpoint is quicker
			c := newCluster(t, 4, store.Options{Archive: true})
			lagging := c.nodes[0]
			own := c.network.Child(c.network.Origin.Block, lagging.Replica.Results())
			lagging.finalize(c.network.Finalize(own, c.network.Child(own, lagging.execute(own, nil))))
			c.follow(reached, c.nodes[1:]...)
			if retired {
				c.network.RetireKeys(1000)
			}
			want := chain.ErrFork
			if retired {
				want = map[int]error{3: replica.ErrDiverged, 200: nil}[reached]
			}
			if err := c.catchUp(lagging); !errors.Is(lagging.failure, want) || want == nil && lagging.Active() {
				t.Errorf("retired is %t, and catching up to height %d gives: %v", retired, reached, err)
			}
		}
	}
}

// The forger is the only peer that answers at first. Its blocks follow the lagging node's own, and have the right results.
func TestRetiredKeysCannotLeadALaggingNodeOffTheChain(t *testing.T) {
	for name, honest := range map[string]func(request message) bool{
		"others have the blocks":        func(message) bool { return true },
		"others have only a checkpoint": func(request message) bool { return request.kind != askBlocks || request.height > 8 },
	} {
		c := newCluster(t, 5, store.Options{Archive: true})
		lagging, forger := c.nodes[0], c.nodes[4]
		c.follow(1, c.nodes...)
		for block := c.network.Child(forger.Replica.Final().Block, forger.Replica.Results()); block.Height <= 3; {
			child := c.network.Child(block, forger.execute(block, nil))
			forger.finalize(c.network.Finalize(block, child))
			block = child
		}
		c.follow(14, c.nodes[1:4]...)
		c.network.RetireKeys(1000)
		from := c.now.Add(time.Second)
		for _, n := range c.nodes[1:4] {
			n.conduct = func(request, reply message) *message {
				if request.kind != askHoldings && (c.now.Before(from) || !honest(request)) {
					reply = message{kind: busy, id: reply.id}
				}
				return &reply
			}
		}
		forger.restart()
		if err := c.catchUp(lagging); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
