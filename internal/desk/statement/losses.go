package statement

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Loss is something that a desk was told, and that the chain no longer has.
type Loss struct {
	Sender uint64 `json:"sender,string"`
	Ref    string `json:"ref"`
	Kind   string `json:"kind"`
	Target string `json:"target,omitempty"`
	// Height and Date are those of the block that was given up, and Was is the outcome or the movement in it.
	Height uint64           `json:"height"`
	Date   instruction.Date `json:"date"`
	Was    string           `json:"was"`
	// Now is the last outcome that the kept chain has had under that ref since the chains parted, or empty.
	Now string `json:"now"`
	// IsStop marks a refusal, a void, a hold or a cancellation. To send it again is not enough: see Renewal.
	IsStop bool `json:"stop"`

	isKept bool
	// claim is nil for a row of an export.
	claim *receipt.Claim
	// A step can be repeated, as when a trade settles in equal parts. So one from before the restart stands for this record only
	// if it has at least this height and this number.
	leastHeight, leastNumber uint64
	era                      int
	// position and units are what a row has moved, in or out.
	position position
	units    uint64
}

type position struct{ account, asset string }

// Losses compares a desk's own receipts and exports with its proven history after a restart. Heights don't matter: what both
// chains settled is not lost, and nor is what has been sent again since.
type Losses struct {
	// Show is as in Export. An export may be from before the desk had such names.
	Show func(*receipt.Receipt) *receipt.Receipt

	verifier *receipt.Verifier
	member   uint64
	// common is the last height of which the desk's records can't have lost anything.
	common   uint64
	restarts []receipt.Restart
	// oldest is the time of the oldest record, kept or not.
	oldest uint64
	// firstRow is the number of the outcome with which the present export begins.
	firstRow uint64
	all      []*Loss
	// byFact has those that the history has yet to bear out, for each era. seen has the records that have been added, which files may repeat.
	byFact []map[fact][]*Loss
	seen   map[string]bool
	voids  []string
}

// A fact is an outcome or a movement, without its place on a chain.
type fact struct {
	sender    uint64
	ref, what string
}

// NewLosses fails if the verifier has no restart.
func NewLosses(verifier *receipt.Verifier, member uint64) (*Losses, error) {
	restarts := verifier.Restarts()
	if len(restarts) == 0 {
		return nil, errors.New("the network has not been restarted")
	}
	l := &Losses{verifier: verifier, member: member, restarts: restarts, oldest: math.MaxUint64, seen: map[string]bool{}}
	l.common = l.sureOf(restarts[len(restarts)-1])
	for range len(restarts) + 1 {
		l.byFact = append(l.byFact, map[fact][]*Loss{})
	}
	return l, nil
}

// sureOf returns the last height whose outcomes a restart can't have undone. Those of a block of transfers are in its child,
// which two builds may have made differently. If the restart could not trace its loss, the chains may have parted anywhere.
func (l *Losses) sureOf(restart receipt.Restart) uint64 {
	if restart.MayGoDeeper {
		origin, _ := l.verifier.Genesis().Origin()
		return origin
	}
	return restart.Common &^ 1
}

// eraAt counts the restarts before a time. What was undone and sent again has a record in each of two eras, and is one event.
func (l *Losses) eraAt(time uint64) (era int) {
	for era < len(l.restarts) && l.restarts[era].Time/1000 < time/1000 { // CSV has whole seconds.
		era++
	}
	return era
}

// Common returns the last height up to which all stands that the desk has been told since its oldest record, whether or not it
// has given a record of that. If it has given none with a time, every restart counts.
func (l *Losses) Common() uint64 {
	common := l.common
	for _, restart := range l.restarts {
		if l.oldest == math.MaxUint64 || l.oldest/1000 <= restart.Time/1000 {
			common = min(common, l.sureOf(restart))
		}
	}
	return common
}

// AddKept notes a receipt that stands.
func (l *Losses) AddKept(claim receipt.Claim) { l.oldest = min(l.oldest, claim.Time) }

// AddVoids adds refs whose voids a restart may have undone, and no receipt shows: those that were used already.
func (l *Losses) AddVoids(refs []string) { l.voids = append(l.voids, refs...) }

func (l *Losses) add(record string, of fact, time uint64, loss *Loss) {
	loss.era = l.eraAt(time)
	if byFact := l.byFact[loss.era]; !l.seen[record] {
		l.seen[record], l.all, byFact[of] = true, append(l.all, loss), append(byFact[of], loss)
	}
}

// AddReceipt adds a receipt whose proof a restart has given up.
func (l *Losses) AddReceipt(claim receipt.Claim, by receipt.Restart) error {
	in := &claim.Instruction
	if !in.Concerns(l.member) {
		return fmt.Errorf("member %d is no party to it, so its history can't show what became of it", l.member)
	}
	l.oldest = min(l.oldest, claim.Time)
	sure := l.sureOf(by)
	for _, later := range l.restarts {
		if later.Epoch > by.Epoch {
			sure = min(sure, l.sureOf(later))
		}
	}
	if claim.Height > sure { // Otherwise it was only proven by a later block.
		of, date := factOfOutcome(in, claim.Outcome, claim.Progress), l.verifier.Genesis().Calendar().DateAt(claim.Progress.AsOf(int64(claim.Time)))
		loss := &Loss{Sender: of.sender, Ref: in.Ref, Kind: in.Kind.String(), Target: in.Target, Height: claim.Height, Date: date, Was: claim.Outcome.String(), IsStop: isStop(&claim, l.member), claim: &claim}
		if mayRepeat(in, claim.Outcome) && (loss.IsStop || claim.Outcome == instruction.Swept || claim.Outcome.Ended()) {
			loss.leastHeight = claim.Height
		}
		l.add(fmt.Sprint(claim.Height, in.Ref, of), of, claim.Time, loss)
		l.common = min(l.common, sure)
	}
	return nil
}

func factOfOutcome(in *instruction.Instruction, outcome instruction.Outcome, progress instruction.Progress) fact {
	if in.Target != "" && isMadeUp(in.Ref) { // It has another each time that it is sent.
		in = new(*in)
		in.Ref = ""
	}
	return fact{in.Sender(), in.Ref, fmt.Sprint(string(in.AppendTerms(nil)), outcome, in.Moved(outcome, progress), progress.Total, progress.Closing)}
}

// mayRepeat reports whether one chain can have an outcome's fact twice.
func mayRepeat(in *instruction.Instruction, outcome instruction.Outcome) bool {
	return !outcome.Ended() || in.Target != "" && isMadeUp(in.Ref)
}

// IsExport tells an export from a proof by how it opens.
func IsExport(opening []byte) bool {
	opening = bytes.TrimPrefix(opening, []byte("\ufeff"))
	return bytes.HasPrefix(opening, []byte("entry")) || bytes.HasPrefix(opening, []byte(`{"entry"`))
}

// comparedColumns are all that an export needs, since earlier releases wrote fewer than this one.
var comparedColumns = []string{"entry", "id", "height", "time", "date", "kind", "sender", "ref", "account", "asset", "quantity", "counterparty"}

// AddExport adds an export, in CSV or JSON Lines.
func (l *Losses) AddExport(export io.Reader, isJSON bool) error {
	l.firstRow = math.MaxUint64
	if !isJSON {
		return csvfile.Read(export, comparedColumns, l.addRow)
	}
	for rows, number := json.NewDecoder(export), 1; ; number++ {
		var m Movement
		err := rows.Decode(&m)
		if err == io.EOF {
			return nil
		} else if err == nil {
			err = l.addMovement(&m, factOfMovement(&m))
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
}

func (l *Losses) addRow(row *csvfile.Row) {
	if entry := row.Text("entry"); entry != "movement" && entry != "supply" {
		return
	}
	asset, quantity := row.Text("asset"), row.Text("quantity")
	units, err := instruction.ParseAmount(asset, strings.TrimPrefix(quantity, "-"))
	if err != nil || !strings.HasSuffix(quantity, instruction.FormatAmount(asset, units)) {
		row.Fail("quantity", "is not as export wrote it")
	}
	m := Movement{Kind: row.Text("kind"), Height: row.Uint("height"), Account: row.Text("account"), Asset: asset, Quantity: int64(units)}
	var badDate error
	m.Date, badDate = instruction.ParseDate(row.Text("date"))
	if badDate != nil {
		row.Fail("date", "is not as export wrote it")
	} else if m.Time.UnmarshalText([]byte(row.Text("time"))) != nil {
		row.Fail("time", "is not as export wrote it")
	} else if m.ID.UnmarshalText([]byte(row.Text("id"))) != nil {
		row.Fail("id", "is not as export wrote it")
	}
	of := fact{row.ID("sender"), row.Text("ref"), describeMovement(quantity, asset, row.Text("account"), row.Uint("counterparty"))}
	if err := l.addMovement(&m, of); err != nil {
		row.Refuse(err)
	}
}

// addMovement adds a row that a restart may have undone. Unlike a receipt, a row doesn't name its table. So a restart before the
// last counts for rows up to its own date, and the history since need not be read for later ones.
func (l *Losses) addMovement(m *Movement, of fact) error {
	if m.ID.Member != l.member {
		return fmt.Errorf("movement %v is member %d's, and the key is member %d's", m.ID, m.ID.Member, l.member)
	}
	l.oldest, l.firstRow = min(l.oldest, milliseconds(m.Time)), min(l.firstRow, m.ID.Outcome)
	for i, restart := range l.restarts {
		if m.Height > l.sureOf(restart) && (i == len(l.restarts)-1 || m.Date <= l.verifier.Genesis().Calendar().DateAt(int64(restart.Time))) {
			loss := &Loss{Sender: of.sender, Ref: of.ref, Kind: m.Kind, Height: m.Height, Date: m.Date, Was: of.what, leastNumber: l.firstRow}
			loss.position, loss.units = position{m.Account, m.Asset}, uint64(max(m.Quantity, -m.Quantity))
			l.add(fmt.Sprint(m.ID, m.Height, of), of, milliseconds(m.Time), loss)
			l.common = min(l.common, l.sureOf(restart))
		}
	}
	return nil
}

// factOfMovement has the texts of a row of CSV.
func factOfMovement(m *Movement) fact {
	return fact{m.Sender, Harmless(m.Ref), describeMovement(m.signedAmount(), m.Asset, Harmless(m.Account), m.Counterparty)}
}

func describeMovement(quantity, asset, account string, counterparty uint64) string {
	return "moved " + quantity + " " + asset + " in account " + account + ", with member " + decimal(counterparty)
}

// Findings are what a comparison has shown.
type Findings struct {
	// Lost is in the order of the old chain.
	Lost []*Loss `json:"lost"`
	// Unjudged are from below the list of an untraced restart, where no node has given the history. They may stand or not.
	Unjudged []*Loss `json:"unjudged,omitempty"`
	// Common is as Losses.Common. Since is a date from which on the chains may differ.
	Common  uint64           `json:"common_height"`
	Since   instruction.Date `json:"replay_from"`
	Renewal Renewal          `json:"renewal"`
}

// Find reads the member's history since the chains parted, and compares the records with it.
func (l *Losses) Find(ctx context.Context, c *client.Client, signer instruction.Signer) (found Findings, err error) {
	found = Findings{Lost: []*Loss{}, Common: l.Common()}
	found.Since = l.verifier.Genesis().Calendar().DateAt(int64(timeUpTo(ctx, c, found.Common)))
	var open client.OpenTrades // It is read first, so that the history has any trade that it lacks.
	if len(l.voids) > 0 || slices.ContainsFunc(l.all, func(loss *Loss) bool { return loss.IsStop }) {
		if open, err = c.OpenTrades(ctx, signer, nil); err != nil {
			return found, err
		}
	}
	kept := &keptChain{last: l.refsOfRecords(), requests: map[refName][]*receipt.Claim{}, restartedAt: l.restarts[len(l.restarts)-1].Time}
	readFrom, err := l.read(ctx, c, signer, func(page *receipt.FeedPage) error {
		for _, o := range page.Outcomes {
			found.Since = min(found.Since, o.BusinessDate())
			l.bearOutAll(o)
			kept.add(o, l.member)
		}
		return nil
	})
	if err != nil {
		return found, err
	}
	l.all = slices.DeleteFunc(l.all, func(loss *Loss) bool {
		if loss.Height >= readFrom || loss.isKept {
			return false
		}
		found.Unjudged = append(found.Unjudged, loss)
		return true
	})
	renewer := newRenewer(l.member, l.all)
	renewer.voids = append(renewer.voids, l.voids...)
	found.Renewal = renewer.renew(open.Trades, kept)
	for _, loss := range l.all {
		found.Since = min(found.Since, loss.Date)
		if last := kept.last[refName{loss.Sender, loss.Ref}]; last != nil && last.Instruction.Kind == instruction.Void {
			loss.Now, loss.isKept = "void", loss.isKept || loss.IsStop && loss.claim.Outcome.Refused() && loss.claim.Progress.Total == instruction.Movement{}
		} else if last != nil {
			loss.Now = last.Outcome.String()
		}
		if !loss.isKept {
			found.Lost = append(found.Lost, loss)
		}
	}
	slices.SortStableFunc(found.Lost, func(a, b *Loss) int { return cmp.Compare(a.Height, b.Height) })
	return found, nil
}

// read reads the history since the chains parted, and returns the height from which it has. After an untraced restart that is
// all of it, which may have been lost with the archives. It then makes do with the heights that the restart lists.
func (l *Losses) read(ctx context.Context, c *client.Client, signer instruction.Signer, each func(*receipt.FeedPage) error) (from uint64, _ error) {
	const patience = 30 * time.Second
	feed := func(ctx context.Context, from uint64, each func(*receipt.FeedPage) error) (uint64, error) {
		return from, c.Feed(ctx, signer, client.FeedRequest{From: receipt.Cursor{Height: from}, OfThisChain: true}, each)
	}
	listed := l.restarts[len(l.restarts)-1].Common&^1 + 1
	if from = l.Common() + 1; from >= listed || !slices.ContainsFunc(l.restarts, func(r receipt.Restart) bool { return r.MayGoDeeper && l.sureOf(r) < from }) {
		return feed(ctx, from, each)
	}
	whole, giveUp := context.WithCancel(ctx)
	defer giveUp()
	hasBegun, waiting := false, time.AfterFunc(patience, giveUp) // New archives say for ever that they are repairing.
	defer waiting.Stop()
	_, err := feed(whole, from, func(page *receipt.FeedPage) error {
		hasBegun = true
		waiting.Stop()
		return each(page)
	})
	if err == nil || hasBegun || ctx.Err() != nil || whole.Err() == nil && !errors.Is(err, client.ErrPruned) {
		return from, err
	}
	return feed(ctx, listed, each)
}

// refsOfRecords returns a map that has a key for each ref which the records name.
func (l *Losses) refsOfRecords() map[refName]*receipt.Claim {
	names := map[refName]*receipt.Claim{}
	for _, ref := range l.voids {
		names[refName{l.member, ref}] = nil
	}
	for _, loss := range l.all {
		if names[refName{loss.Sender, loss.Ref}] = nil; loss.claim != nil {
			in := &loss.claim.Instruction
			names[targetOf(in)], names[refName{l.member, in.RefOf(l.member)}] = nil, nil
		}
	}
	return names
}

// timeUpTo returns the time of a block. If no node shows it soon, it returns the chain's first time, from which a replay is safe too.
func timeUpTo(ctx context.Context, c *client.Client, height uint64) uint64 {
	const patience = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	origin, began := c.Verifier().Genesis().Origin()
	if height > origin {
		if blocks, err := c.Blocks(ctx, height); err == nil && len(blocks) > 0 && blocks[0].Height <= height {
			return blocks[0].Time
		}
	}
	return uint64(began)
}

// bearOutAll takes an outcome of the kept chain off the list, with its movements.
func (l *Losses) bearOutAll(o receipt.FeedOutcome) {
	l.bearOut(factOfOutcome(&o.Instruction, o.Outcome, o.Progress), o.Time, o)
	moved, supplied := Describe(o, l.member, l.verifier.Genesis().Calendar())
	shown := moved
	if l.Show != nil {
		shown = MovementsOf(l.Show(o.Receipt), l.member)
	}
	for i, m := range slices.Concat(moved, supplied) {
		if l.bearOutMovement(m, o); i < len(shown) && shown[i].Account != m.Account {
			m.Account = shown[i].Account
			l.bearOutMovement(m, o)
		}
	}
}

// bearOutMovement is bearOut for a row, whichever release has exported it.
func (l *Losses) bearOutMovement(m Movement, by receipt.FeedOutcome) {
	if l.bearOut(factOfMovement(&m), milliseconds(m.Time), by); m.isTurned {
		l.bearOut(factOfMovement(new(m.withTurnedSender())), milliseconds(m.Time), by)
	}
}

// bearOut takes a record of a fact off the list, for its own era and each before. An era can have several, as of a trade that
// settled in equal parts.
func (l *Losses) bearOut(of fact, time uint64, by receipt.FeedOutcome) {
	for era, byFact := range l.byFact[:l.eraAt(time)+1] {
		mayBeEarlier := era == l.eraAt(by.Time) && mayRepeat(&by.Instruction, by.Outcome)
		records := byFact[of]
		if at := slices.IndexFunc(records, func(r *Loss) bool { return !mayBeEarlier || by.Height >= r.leastHeight && by.Number >= r.leastNumber }); at >= 0 {
			records[0], records[at] = records[at], records[0]
			records[0].isKept, byFact[of] = true, records[1:]
		}
	}
}
