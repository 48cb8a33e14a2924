package client

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The relay that has taken an instruction may be seconds behind the others with its block, or dead, or a liar. And if
// receipts came only from relays that hold a copy, every open trade would have to be sent again whenever those fail.
//
// So a busy desk reads the end of its member's feed instead: its tail. After each block it asks whichever near relay has
// shown that block first. The pages are proven to leave nothing out, so one relay is enough. An envelope then needs no
// spare, and once the ledger has it, it is never sent again, however long its trades stay open.
//
// A user's tail counts only once it has had a page, since it may be limited to some accounts. Until then, and if a tail breaks
// off, relays are asked to send the receipts themselves, as they are for a caller that has no key: see awaiting.go.

// A tail finds the receipts of one member's instructions. The client's mutex guards it.
type tail struct {
	number uint64
	signer instruction.Signer
	// waiting has the unanswered items by the hashes of their refs. Others with the same hash follow in sameRef.
	waiting map[uint64]*item
	// from is where to go on reading. All outcomes up to the height complete have been read, and none beyond reach.
	from            receipt.Cursor
	complete, reach uint64
	// epoch is that of the table which proved the last page. works says that submissions may rely on it.
	epoch uint32
	works bool
	// barredUntil is when a tail that has broken off may start afresh.
	barredUntil time.Time

	// behindSince is when the tail first lacked a block, or last had a page since. It is zero if it lacks none.
	behindSince time.Time
	// asked have yet to finish an answer. declined have given nothing since the last page.
	asked    []tailRead
	declined stake.Set
	// lastAsked has until askMoreAt, and then another relay is asked too. opening counts the pages being verified.
	lastAsked *link
	askMoreAt time.Time
	opening   int
	// patience grows while asking another turns out to be of no use, as on a slow line.
	patience time.Duration
}

var refSeed = maphash.MakeSeed()

func hashOfRef(ref string) uint64 { return maphash.String(refSeed, ref) }

// A tailRead is a request under way, and the newest block with outcomes that its relay had shown by then.
type tailRead struct {
	link   *link
	newsAt uint64
	sent   time.Time
}

// timeout is longer if pages have been slow, since to break off has all that is pending sent again.
func (t *tail) timeout() time.Duration { return tailTimeout * (t.patience / minTailPatience) }

// awaitsTail is for a submission that needs another copy. It reports whether its receipts may be in blocks that its tail has
// yet to read. To send it meanwhile would have a relay look up each of its refs, just when reading is slow.
func (c *Client) awaitsTail(s *submission) bool {
	if !s.isReplicated || !s.isTailed() || s.isDisputed() || s.deferred.Len() > 0 || s.tail.behindSince.IsZero() {
		return false
	}
	s.awaitsTailTo = cmp.Or(s.awaitsTailTo, c.final)
	return s.tail.complete < s.awaitsTailTo
}

func (t *tail) readAt(l *link) int {
	return slices.IndexFunc(t.asked, func(r tailRead) bool { return r.link == l })
}

type tails struct {
	byKey map[keyName]*tail
	// all are in the order of their numbers.
	all []*tail
}

// attachTail has a tail look for the receipts of a new submission, if the client has a key to read one with.
func (c *Client) attachTail(s *submission, now time.Time) {
	signer, has := c.tailSigner(s)
	if !has || c.newest == nil {
		return
	}
	name := keyName{signer.Member, signer.KeyVersion}
	t := c.tails.byKey[name]
	if t == nil {
		t = &tail{number: uint64(len(c.tails.all)), waiting: map[uint64]*item{}, patience: minTailPatience}
		c.tails.byKey[name], c.tails.all = t, append(c.tails.all, t)
	}
	if now.Before(t.barredUntil) {
		return
	}
	if floor := c.floor(); len(t.waiting) == 0 && (floor > t.reach || !t.works) {
		t.from, t.complete, t.reach, t.epoch = receipt.Cursor{Height: floor + 1}, floor, floor, c.table.Number
	}
	t.signer, t.works = signer, t.works || signer.KeyVersion < instruction.FirstUser
	s.tail, s.tailsAfter = t, t.reach
	for _, it := range s.items {
		if it != unwanted {
			ref := it.refHash
			it.tailedIn, it.sameRef, it.seenAfter = s, t.waiting[ref], t.reach
			if t.waiting[ref] = it; it.sameRef != nil {
				it.sameRef.isBehind, it.seenAfter = true, it.sameRef.seenAfter
			}
		}
	}
	c.readOn(t, now)
}

// tailSigner returns the key to read a submission's receipts with. A desk that signs each instruction alone has none,
// since it would download all its member's outcomes for the sake of a few.
func (c *Client) tailSigner(s *submission) (_ instruction.Signer, has bool) {
	first := s.items[slices.IndexFunc(s.items, func(it *item) bool { return it != unwanted })]
	signer, has := first.signerOf(s.sender)
	if !has || !first.gathered || instruction.IsPetitioner(s.sender) {
		return signer, false
	}
	at := slices.IndexFunc(c.options.Dispatchers, func(d instruction.Signer) bool { return d.Member == s.sender })
	if at >= 0 && !signer.IsInMemory() {
		return c.options.Dispatchers[at], true
	}
	return signer, true
}

// isTailed reports whether the submission's receipts will come without any relay that holds it.
func (s *submission) isTailed() bool { return s.tail != nil && s.tail.works && s.gaps == 0 }

// noteGap is called at each step of an item. A retry may be shown a step from before its tail began, by a relay that
// lags or lies, and its ending may be from before then too. So relays must follow it, until the tail has a newer step.
func (it *item) noteGap() {
	s := it.tailedIn
	if s == nil || it.hasGap == (it.steppedAt <= it.seenAfter) {
		return
	}
	if it.hasGap = !it.hasGap; it.hasGap {
		s.gaps++
		s.withdrawTailed()
	} else {
		s.gaps--
	}
}

// withdrawTailed gives up the copies whose relays were told to send no receipts.
func (s *submission) withdrawTailed() {
	s.copies = slices.DeleteFunc(s.copies, func(held relayCopy) bool { return held.tailed })
}

// leaveTail is called once for an item, when it has been answered or has given way to a successor.
func (it *item) leaveTail() {
	if it.tailedIn == nil {
		return
	}
	t, ref := it.tailedIn.tail, it.refHash
	if it.hasGap {
		it.tailedIn.gaps--
	}
	switch {
	case it.isBehind:
		before := t.waiting[ref]
		for before.sameRef != it {
			before = before.sameRef
		}
		before.sameRef = it.sameRef
	case it.sameRef != nil:
		t.waiting[ref], it.sameRef.isBehind = it.sameRef, false
	default:
		delete(t.waiting, ref)
	}
	it.tailedIn, it.sameRef = nil, nil
}

// askAboutSkipped has relays asked again if a block has carried a submission out, and has given some of it no outcome. The
// ledger has then forgotten too much for their Checked, and no relay watches them to say so.
func (s *submission) askAboutSkipped(now time.Time) {
	if s.tail == nil || s.carriedOutAt == 0 || s.carriedOutAt > s.tail.complete {
		return
	}
	s.carriedOutAt = 0
	for _, held := range s.copies {
		s.askAgain(held.link, now)
	}
}

func (c *Client) reviewTails(now time.Time) {
	for _, t := range c.tails.all {
		c.readOn(t, now)
	}
}

// readOn asks a relay for what a tail lacks, unless one is about to send that.
func (c *Client) readOn(t *tail, now time.Time) {
	hasMore := func(l *link) bool { return l.serving && l.height > 0 && (l.newsAt > t.complete || !t.works) }
	if len(t.waiting) == 0 || !slices.ContainsFunc(c.links, hasMore) {
		t.behindSince, t.askMoreAt, t.declined = time.Time{}, time.Time{}, nil
		return
	}
	if t.behindSince.IsZero() {
		t.behindSince = now
	}
	if t.opening > 0 || c.judging(now).Before(t.askMoreAt) && t.readAt(t.lastAsked) >= 0 && !t.lastAsked.dropped {
		return
	}
	if c.judging(now).Sub(t.behindSince) > t.timeout() || 2*t.declined.Len() > count(c.links, func(l *link) bool { return l.serving }) {
		c.breakOff(t, now)
		return
	}
	t.asked = slices.DeleteFunc(t.asked, func(r tailRead) bool { return r.link.dropped })
	if l := c.nextSource(t, hasMore, now); l != nil {
		if t.readAt(t.lastAsked) >= 0 && !t.askMoreAt.IsZero() {
			t.lastAsked.slowReadAt = now
		}
		// If several are slow, all are probably overloaded, and each further one would only read the same again.
		slow := count(t.asked, func(r tailRead) bool { return now.Sub(r.sent) < t.timeout() })
		t.asked, t.lastAsked, t.askMoreAt = append(t.asked, tailRead{l, l.newsAt, now}), l, now.Add(l.shortestTrip+t.patience<<min(slow, 3))
		c.trace("asked", nil, l)
		request := &v1.SettleRequest{Tail: &v1.TailRequest{Tail: t.number, FromNumber: t.from.Number, FromHeight: t.from.Height}}
		l.enqueue(nil, outgoing{SettleRequest: request, reader: t.signer, connection: l.connection}, now)
	}
}

// nextSource returns the nearest relay that has more. One that is far, or has lately been slow, first leaves the others a
// moment in which to show the block.
func (c *Client) nextSource(t *tail, hasMore func(*link) bool, now time.Time) (best *link) {
	nearest := c.nearestTrip()
	handicap := func(l *link) time.Duration {
		// TCP takes one more round trip for each doubling of the answer.
		distance := max(l.shortestTrip-nearest-nearMargin, 0) * time.Duration(1+2*bits.Len(uint(c.senders[t.signer.Member]/largeEnvelope))) / 2
		if now.Sub(l.slowReadAt) < delayMemory {
			return minTailPatience + distance
		}
		return distance + max(l.lateness(now)-doubtTime, 0)/4
	}
	for _, l := range c.links {
		isFree := hasMore(l) && !t.declined.Has(l.validator) && t.readAt(l) < 0 && len(l.unacknowledged) < maxUnacknowledged
		if isFree && l.silence(c.judging(now)) <= silenceTime && now.Sub(t.behindSince) >= min(handicap(l), minTailPatience) && (best == nil || handicap(l) < handicap(best)) {
			best = l
		}
	}
	return best
}

// breakOff gives a tail up for a while. Its submissions go to relays again, which then send the receipts.
func (c *Client) breakOff(t *tail, now time.Time) {
	for _, number := range slices.Sorted(maps.Keys(c.submissions)) {
		s := c.submissions[number]
		if s.tail != t {
			continue
		}
		for _, it := range s.items {
			if it.tailedIn != nil {
				it.tailedIn, it.sameRef = nil, nil
			}
		}
		s.withdrawTailed()
		s.tail = nil
	}
	*t = tail{number: t.number, waiting: map[uint64]*item{}, asked: t.asked, opening: t.opening, patience: minTailPatience, barredUntil: now.Add(suspicionTime)}
}

// onTailPage takes one relay's answer. A page is verified outside the mutex, and only if it may hold something new.
func (c *Client) onTailPage(ctx context.Context, l *link, said *v1.TailPage) (answers []answer, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if l.heardAt = c.now(); said.Tail >= uint64(len(c.tails.all)) || c.tails.all[said.Tail].readAt(l) < 0 {
		return nil, fmt.Errorf("%w: a page that was not asked for", ErrForged)
	}
	t, moved := c.tails.all[said.Tail], false
	isNew := said.NextNumber > t.from.Number || said.Last && said.Height > t.complete || !t.works
	if said.Refusal == "" && isNew && len(t.waiting) > 0 {
		t.opening++
		c.mutex.Unlock()
		page, err := c.openTailPage(ctx, l, said)
		c.mutex.Lock()
		if t.opening--; err != nil {
			t.askMoreAt = time.Time{}
			return nil, err
		}
		c.followTable(c.now())
		if moved = t.isMovedBy(page) && c.checkHead(page.Head) == nil; moved {
			c.trace("read", nil, l)
			t.noteProgress(l, len(said.Page), c.now())
			answers = c.takePage(t, l, page)
		}
	}
	if at := t.readAt(l); said.Last && at >= 0 {
		asked := t.asked[at]
		if t.asked = slices.Delete(t.asked, at, at+1); moved || l == t.lastAsked {
			t.askMoreAt = time.Time{}
		}
		if !moved && len(t.waiting) > 0 && (asked.newsAt > t.complete || !t.works) {
			t.declined.Add(l.validator)
		}
		c.readOn(t, c.now())
	}
	return answers, nil
}

func (c *Client) openTailPage(ctx context.Context, l *link, said *v1.TailPage) (*receipt.SentPage, error) {
	proofs := make([]receipt.SentProof, len(said.Proofs))
	for i, proof := range said.Proofs {
		proofs[i] = receipt.SentProof{Finality: c.proofs.inPlaceOf(proof.GetFinality(), c.receipts), Count: proof.GetCount(), Places: proof.GetPlaces(), Hashes: proof.GetHashes()}
	}
	page, err := proven(ctx, l.connection, func(finality []byte) (*receipt.SentPage, error) {
		return c.receipts.OpenSent(finality, said.Page, proofs)
	}, c.proofs.inPlaceOf(said.Finality, c.receipts))
	if err == nil {
		c.noteProof(page.Head)
	}
	return page, err
}

func (t *tail) isMovedBy(page *receipt.SentPage) bool {
	return len(t.waiting) > 0 && page.Member == t.signer.Member && page.Continues(t.from) &&
		(page.Next > t.from.Number && page.Reach >= t.from.Height || page.Complete > t.complete || !t.works && page.Complete == page.Head.Height)
}

// noteProgress gives a relay that has sent a page time for the next, in proportion to its size. So one that sends little
// at a time holds nothing up.
func (t *tail) noteProgress(from *link, size int, now time.Time) {
	if from == t.lastAsked {
		t.patience = max(t.patience*7/8, minTailPatience)
	} else {
		t.patience = min(2*t.patience, maxTailPatience)
	}
	t.behindSince, t.declined = now, nil
	if until := now.Add(t.patience * time.Duration(min(size, fullPageBytes)) / fullPageBytes); until.After(t.askMoreAt) {
		t.askMoreAt = until
	}
}

const fullPageBytes = 512 << 10

// takePage gives the waiting items their receipts, and moves the cursor past the page.
func (c *Client) takePage(t *tail, from *link, page *receipt.SentPage) (answers []answer) {
	claims, answers := make([]claim, 0, len(page.Sent)), make([]answer, 0, len(page.Sent))
	for _, outcome := range page.Sent {
		if r := outcome.Receipt; outcome.Number >= t.from.Number && r.Height >= t.from.Height && c.refs.usedRef(r) {
			for it := t.waiting[hashOfRef(r.Instruction.Ref)]; it != nil; it = it.sameRef {
				claims = append(claims, claim{submission: it.tailedIn, item: it, receipt: r})
				if it.sameRef == nil && !it.isBehind && !it.awaitingSettlement && len(it.tailedIn.envelopes) == 1 {
					it.tailedIn.carriedOutAt = r.Height
				}
			}
		}
	}
	t.complete, t.reach = max(t.complete, page.Complete), max(t.reach, page.Reach)
	t.from = receipt.Cursor{Number: max(t.from.Number, page.Next), Height: t.complete + 1}
	t.works, t.epoch = true, page.Head.Electorate.Epoch()
	now := c.now()
	for _, claim := range claims {
		switch it, r := claim.item, claim.receipt; {
		case it.answered.Load():
		case r.Instruction.Answers(it.body):
			answers = c.accept(answers, claim, now)
		case it.steppedAt == 0:
			if in := it.instruction(); in.Ref == r.Instruction.Ref {
				answers = c.conclude(answers, claim.submission, it, nil, refUsed(r, &in))
			}
		}
	}
	c.noteAnswers(from, answers, now)
	return answers
}

// disownTails breaks off those that a table has moved beyond its retirement, since they may have skipped true outcomes.
func (c *Client) disownTails(now time.Time) {
	for _, t := range c.tails.all {
		if t.epoch < c.table.Number && t.reach > c.table.since {
			c.breakOff(t, now)
			t.barredUntil = now
		}
	}
}
