package gateway

import (
	"hash/crc32"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
)

// A queued is a message that has been claimed, and has yet to be acted on. Its file stays in the inbox until then.
type queued struct {
	name   string
	number uint64
	// listedAt is when it was found in the inbox. Its answer must reflect all that had been confirmed by then.
	listedAt time.Time
	// cameAt is when it reached the inbox, which may have been before a restart, or while the gateway was down.
	cameAt time.Time
	// contents is what its first reading found, and noted what the state has of that.
	contents, noted fingerprint
	// seen means that the file has been glanced at, which has set the next three.
	seen bool
	// about has the subject of an instruction, or that of each request.
	about         []subject
	isInstruction bool
	// fixed has the terms of a side between own accounts that may not be cancelled. Until they are read, there is only mayBeFixed.
	fixed      *instruction.Instruction
	mayBeFixed bool
	// parsed is set if the message has been read ahead.
	parsed *arrival
	// strangers are the parties in it that are known to be no members. Were they asked about at each try, a message
	// that needs several slow answers might never have them all at once.
	strangers []iso20022.Party
	// soughtAt is the final height at which its other side was first looked for.
	soughtAt uint64
	// hindrance is why the last try could not take it all. After a failure of the network, the next is not before the turn retryAt.
	hindrance error
	retryAt   int
}

// A fingerprint stands for the contents of a file, and is 0 before that has been read.
type fingerprint int64

// These are the fingerprints of messages that are to be rejected, whatever a later reading would find.
const unopenable, altered fingerprint = -1, -2

var faultsOfFiles = map[fingerprint]iso20022.Faults{
	unopenable: faultOf("OTHR", "The file can't be opened. It must be a plain file that the gateway may read."),
	altered:    faultOf("OTHR", "The file changed after it had come. Write it under another name, and then rename it."),
}

// An arrival is a message from the inbox.
type arrival struct {
	*iso20022.Message
	number uint64
	label  string
	data   []byte
	// faults are why the message can't be parsed.
	faults iso20022.Faults
}

// untaken gives the subjects in a message that have yet to be acted on, by their places in it.
func (g *Gateway) untaken(q *queued) iter.Seq2[int, subject] {
	return func(yield func(int, subject) bool) {
		for i, s := range q.about {
			if (q.isInstruction || !slices.Contains(g.Waiting.rows[q.number].Taken, i)) && !yield(i, s) {
				return
			}
		}
	}
}

// readAhead parses the first messages of the queue, and glances at the new ones behind those, on all cores. An instruction
// whose terms are unknown might be linked to any trade, or be its other side. So it also reads some of those before a waiting entry.
func (g *Gateway) readAhead(first int) {
	var due []func()
	lastWaiting, foreseen := uint64(0), 0
	for _, e := range g.unanswered {
		if e.sending == nil {
			lastWaiting = max(lastWaiting, e.Number)
		}
	}
	for i, q := range g.queue {
		if q.number > g.Progress.Read {
			g.Progress.Read = q.number
			g.Waiting.set(q.number, &waiting{Came: q.cameAt.UnixMilli()})
		}
		switch {
		case q.isInstruction && q.about[0].side == (side{}) && q.number < lastWaiting && foreseen < maxUrgent:
			due, foreseen = append(due, func() { g.foresee(q, g.parse(q)) }), foreseen+1
		case i < first:
			due = append(due, func() { q.parsed = g.parse(q) })
		case !q.seen:
			due = append(due, func() { g.glance(q) })
		}
	}
	sideBySide(g.start, len(due), func(i int) { due[i]() })
	for _, q := range g.queue {
		if q.noted != q.contents {
			row := g.Waiting.rows[q.number]
			row.Contents, q.noted = q.contents, q.contents
			g.Waiting.set(q.number, row)
		}
	}
}

// parseForNextTurn parses the messages that the next turn will take or answer, while this one waits for the disk. It closes
// the channel when it has done.
func (g *Gateway) parseForNextTurn() <-chan struct{} {
	next, answered, done := g.queue[:min(len(g.queue), turnSize)], g.nextToBeAnswered(), make(chan struct{})
	g.start(func() {
		defer close(done)
		sideBySide(g.start, len(answered), func(i int) { answered[i].parsed = answered[i].source() })
		sideBySide(g.start, len(next), func(i int) { next[i].parsed = g.parse(next[i]) })
	})
	return done
}

// contentsOf reads a message. The queue is too long to keep in memory, so each is read several times, and the first decides
// what may overtake it. So every reading must find the same. Once one has failed or differed, all return nothing.
func (g *Gateway) contentsOf(q *queued) []byte {
	if q.contents < 0 {
		return nil
	}
	data, err := g.folders.readMessage(claimedPrefix + q.name)
	switch found := 1 + fingerprint(crc32.ChecksumIEEE(data)); {
	case err != nil:
		g.Log.Warn("a message can't be read", "error", err)
		q.contents = unopenable
	case q.contents != 0 && q.contents != found:
		q.contents = altered
	default:
		q.contents = found
		return data
	}
	return nil
}

func (g *Gateway) glance(q *queued) {
	data := g.contentsOf(q)
	if id := iso20022.GlanceAtTxID(data); id != "" {
		q.seen, q.about, q.isInstruction = true, []subject{{txID: id, hasUnreadLinks: iso20022.MayHaveLinks(data)}}, true
		q.mayBeFixed = iso20022.MayForbidRequests(data)
	} else {
		g.parse(q)
	}
}

func (g *Gateway) parse(q *queued) *arrival {
	if q.parsed != nil {
		return q.parsed
	}
	a := &arrival{data: g.contentsOf(q)}
	a.number, a.label = splitName(q.name)
	a.Message, a.faults = iso20022.Parse(a.data)
	if q.contents < 0 {
		a.faults = faultsOfFiles[q.contents]
	}
	if !q.seen {
		q.seen, q.about, q.isInstruction = true, a.subjects(), a.Kind.IsInstruction()
		q.mayBeFixed = q.isInstruction && a.ForbidsRequests()
	}
	return a
}

// foresee notes the terms of an instruction that has yet to be tried. It asks nothing of the network, since all that matters
// of the other party is whether it could be the member itself.
func (g *Gateway) foresee(q *queued, a *arrival) {
	desk := *g.desk
	desk.CashAccountOf, desk.Find = nil, func(sought iso20022.Party) (iso20022.Party, error) {
		founder, err := iso20022.Founders(g.Genesis)(sought)
		if err != nil && (desk.Owner.Is(sought) || desk.Owner.BIC == "" && sought.BIC != "") {
			return desk.Owner, nil
		}
		return founder, err
	}
	in, _, _ := desk.ReadInstruction(a.Message)
	q.noteTerms(a, in)
}

func (q *queued) noteTerms(a *arrival, in instruction.Instruction) {
	q.about[0] = subject{txID: q.about[0].txID, links: a.Links(), side: sideOf(&in)}
	if q.fixed, q.mayBeFixed = nil, false; a.ForbidsRequests() && isTwoSided(&in) {
		q.fixed = &in
	}
}

func (a *arrival) subjects() (about []subject) {
	if a.Kind.IsInstruction() {
		return []subject{{txID: a.TransactionID(), links: a.Links()}}
	}
	if a.faults == nil && a.Kind != iso20022.StatementQuery {
		for target, kind := range a.Targets() {
			about = append(about, subject{txID: target, kind: kind})
		}
	}
	return about
}

// claim adds the next messages of the inbox to the queue. A listing is used up before another is made. The longer the
// queue, whose files are in the inbox too, the more turns pass between listings.
func (g *Gateway) claim() (err error) {
	g.listed = g.lookout.promote(g.listed, g.state, g.queue) // Never past a listing's first files, which it has not read.
	if g.sinceListing++; len(g.listed) == 0 && g.sinceListing > len(g.queue)/(8*claimSize) {
		g.sinceListing = 0
		if g.listed, err = g.folders.arrived(g.start); err != nil {
			return err
		}
		if g.lookout = new(lookout); len(g.listed) > claimSize {
			l, rest := g.lookout, g.listed[claimSize:]
			g.start(func() { l.search(g.folders, rest, g.start) })
		}
	} else if g.lookout.isIdle && len(g.listed) > claimSize && g.sinceListing > (len(g.listed)+len(g.queue))/(4*claimSize) {
		g.sinceListing = 0
		if err := g.lookout.goOn(g.folders, g.listed, g.start); err != nil {
			return err
		}
	}
	last, count := g.Progress.Read, min(len(g.listed), claimSize)
	if len(g.queue) > 0 {
		newest, _ := splitName(g.queue[len(g.queue)-1].name)
		last = max(last, newest)
	}
	if count == 0 {
		return nil
	}
	// A directory takes one rename at a time. Meanwhile other cores look among the renamed files for holds.
	var glancing sync.WaitGroup
	defer glancing.Wait()
	for names := range slices.Chunk(g.listed[:count], turnSize) {
		claimed, err := g.folders.claim(names, last, g.start)
		if err != nil {
			return err
		}
		last += uint64(len(names))
		if g.enqueue(claimed); g.desk == nil {
			continue // The first turn will.
		}
		glancing.Add(1)
		g.start(func() {
			defer glancing.Done()
			for _, q := range claimed {
				g.glance(q)
			}
		})
	}
	g.listed = g.listed[count:]
	return g.folders.sync(inboxFolder)
}

func (g *Gateway) enqueue(claimed []*queued) {
	for _, q := range claimed {
		if q.listedAt = g.now(); q.cameAt.IsZero() || q.cameAt.After(q.listedAt) {
			q.cameAt = q.listedAt
		}
	}
	g.queue = append(g.queue, claimed...)
}

// requeue takes up the messages that an earlier process has claimed. If that had yet to note when one came, the time of its
// writing stands for that, since no link should be refused for the gateway's own delay.
func (g *Gateway) requeue(names []string) {
	var claimed []*queued
	for i, times := range g.folders.timesOf(claimedPrefix, names, g.start) {
		q := &queued{name: names[i], cameAt: times.written}
		q.number, _ = splitName(q.name)
		if row := g.Waiting.rows[q.number]; row != nil {
			if q.contents, q.noted = row.Contents, row.Contents; row.Came != 0 {
				q.cameAt = time.UnixMilli(row.Came)
			}
		}
		claimed = append(claimed, q)
	}
	g.enqueue(claimed)
}
