package stamps

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// askAgain is the pause before nodes that are behind are asked again. It is small beside a block's 2 s.
const askAgain = 100 * time.Millisecond

// A Stamper gives a command's instructions their signing times.
//
// A ref that is not in the book may still have been used: the book may have been lost or restored from a backup, and
// another machine has a book of its own. So for such a ref it asks the nodes, and notes what Decide makes of that.
type Stamper struct {
	Book Book
	// Client is asked about refs whose sender's key is among Signers. If the sender's key is not, the sender has yet to
	// sign, and will ask when it does.
	Client  *client.Client
	Signers []instruction.Signer
	// NewSince is the desk's word that none of these refs was signed before this time, so that nodes needn't remember
	// further back. It is a time, and not a bare "the ref is new", so that it stays true if the command is run again.
	// It spares the desk an archive; we have not measured the wait that this saves. It is off by default, because a
	// false word can get a payment made twice. Give it if no archive can be reached, and the desk's own records bear it
	// out. See journal/bugs/bug-25-true-new-since.md.
	NewSince time.Time
	// Renew gives a ref a new signing time in place of the book's, if nodes show that the ref is still unused.
	// An instruction that has become too old can then be sent after all, which is no gain to measure. It is off by
	// default, because a retry must otherwise be the same instruction, and not a new order to pay. Turn it on when one
	// was too old and is still wanted. See journal/bugs/bug-23-archive-behind.md.
	Renew bool
	// Exclusive is the desk's word that the ref is sent with this instruction alone, until its signing time has come.
	// It is --postdate. A draft is then good for a day, and not only for the window of refs, which is ten minutes on a
	// busy network. It is off by default, because a desk that breaks this word can pay twice. Turn it on for a draft
	// whose cosigners need longer. See journal/bugs/bug-24-once-drafted.md.
	Exclusive bool
}

// Stamp sets the signing time of each instruction that has none: to the time that its ref had before, or for a new ref
// to the present. A signing time that the desk has set itself is taken on the desk's word.
func (s Stamper) Stamp(ctx context.Context, all ...*instruction.Instruction) error {
	return s.stamp(ctx, 0, all...)
}

// Postdate is Stamp for an instruction that must not become too old before a time in the future. That takes Exclusive.
// A ref that is in the book keeps its signing time, unless Renew is set.
func (s Stamper) Postdate(ctx context.Context, in *instruction.Instruction, stamp int64) error {
	return s.stamp(ctx, stamp, in)
}

// Earlier returns the signing time that a signed instruction's ref has had before. If the ref is new, it notes the
// instruction's own signing time in the book, and returns that.
func (s Stamper) Earlier(ctx context.Context, in instruction.Instruction) (int64, error) {
	if !s.signsFor(in.Sender()) {
		s.Renew = false // A cosigner can't ask whether the copy that it signed before has settled.
	}
	own := in.Stamp
	in.Stamp = 0
	err := s.stamp(ctx, own, &in)
	return in.Stamp, err
}

// MustAsk reports whether finding an instruction's signing time takes a Client.
func (s Stamper) MustAsk(in *instruction.Instruction) (bool, error) {
	_, questions, err := s.fromBook(0, in)
	return len(questions) > 0, err
}

// A question is an entry whose signing time depends on what the nodes say.
type question struct {
	*entry
	Request
	// since is how far back the nodes must remember.
	since time.Time
}

func (s Stamper) stamp(ctx context.Context, wanted int64, all ...*instruction.Instruction) error {
	entries, questions, err := s.fromBook(wanted, all...)
	if err != nil {
		return err
	}
	if err := s.askUntilShown(ctx, questions); err != nil {
		return err
	}
	if err := s.Book.assign(entries); err != nil {
		return err
	}
	for i, in := range all {
		in.Stamp = entries[i].stamp
	}
	return nil
}

// fromBook returns an entry for each instruction, and a question for each entry that the book does not settle.
func (s Stamper) fromBook(wanted int64, all ...*instruction.Instruction) (entries []entry, questions []question, _ error) {
	for _, in := range all {
		entries = append(entries, entry{Name: Name{in.Sender(), in.Ref}, stamp: in.Stamp, replaces: in.Stamp != 0})
	}
	book, err := s.Book.lookUp(entries)
	now := time.Now()
	for i := range entries {
		e, noted := &entries[i], book[entries[i].Name]
		// A signing time that has yet to come is never renewed: its instruction could outlive the new one's.
		keeps := noted != nil && !(s.Renew && noted.stamp <= now.UnixMilli())
		switch {
		case e.replaces:
			e.doubt = s.doubtOf(e, now)
		case keeps && (noted.doubt == "" || !s.signsFor(e.Sender)):
			*e = *noted
		case !s.signsFor(e.Sender) && noted != nil:
			return nil, nil, fmt.Errorf("you have signed ref %q before, and only its sender can ask whether that copy has settled: if you are sure that it never will, give --stamp", e.Ref)
		case !s.signsFor(e.Sender):
			e.stamp, e.doubt = cmp.Or(wanted, now.UnixMilli()), unasked
		case keeps:
			questions = append(questions, s.question(e, noted, noted.stamp, now))
		default:
			questions = append(questions, s.question(e, noted, wanted, now))
		}
	}
	return entries, questions, err
}

func (s Stamper) doubtOf(e *entry, now time.Time) doubt {
	switch {
	case !s.signsFor(e.Sender):
		return unasked
	case e.stamp > now.UnixMilli():
		return postdated
	}
	return ""
}

func (s Stamper) question(e, noted *entry, wanted int64, now time.Time) question {
	q := question{e, Request{Began: now, NewSince: s.NewSince, Wanted: wanted, Exclusive: s.Exclusive}, s.NewSince}
	if noted == nil {
		return q
	}
	e.renews = noted
	q.Exclusive = q.Exclusive || noted.doubt == postdated && noted.stamp == wanted
	if signed := time.UnixMilli(noted.stamp); signed.Before(q.since) {
		q.since = signed // The book knows better than the desk's word.
	}
	return q
}

// askUntilShown asks the nodes until every question has its signing time, or one can't have it.
func (s Stamper) askUntilShown(ctx context.Context, questions []question) error {
	var behind error
	for len(questions) > 0 {
		names, since := make([]Name, len(questions)), s.NewSince
		for i, q := range questions {
			if names[i] = q.Name; q.since.Before(since) {
				since = q.since
			}
		}
		uses, err := s.usesOf(ctx, names, since)
		if err != nil {
			return cmp.Or(behind, err)
		}
		if questions, behind = s.decide(questions, uses); !errors.Is(behind, ErrBehind) {
			return behind
		}
		select {
		case <-time.After(askAgain):
		case <-ctx.Done():
			return behind
		}
	}
	return nil
}

// decide fills in the questions' entries. It returns those for which the nodes are behind, with that error.
func (s Stamper) decide(questions []question, uses map[Name]client.StampedUse) (left []question, behind error) {
	for _, q := range questions {
		use := uses[q.Name]
		q.Now = time.Now()
		stamp, err := Decide(use, q.Request)
		switch {
		case errors.Is(err, ErrBehind):
			left, behind = append(left, q), fmt.Errorf("ref %q: %w", q.Ref, err)
		case err != nil:
			return nil, fmt.Errorf("ref %q has no proven stamp in %s, and %w", q.Ref, s.Book, err)
		case use.By == nil && stamp > use.NewUntil.UnixMilli():
			q.stamp, q.doubt = stamp, postdated
		default:
			q.stamp = stamp
		}
	}
	return left, behind
}

func (s Stamper) signsFor(member uint64) bool {
	return slices.ContainsFunc(s.Signers, func(signer instruction.Signer) bool { return signer.Member == member })
}

func (s Stamper) usesOf(ctx context.Context, names []Name, since time.Time) (map[Name]client.StampedUse, error) {
	uses := map[Name]client.StampedUse{}
	for _, signer := range s.Signers {
		var refs []string
		for _, name := range names {
			if name.Sender == signer.Member {
				refs = append(refs, name.Ref)
			}
		}
		found, err := s.Client.Uses(ctx, signer, refs, since)
		if err != nil {
			return nil, fmt.Errorf("asking whether the ref has been used: %w", err)
		}
		for ref, use := range found {
			uses[Name{signer.Member, ref}] = use
		}
	}
	return uses, nil
}
