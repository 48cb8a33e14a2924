package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newSubmitCommand() *cobra.Command {
	var f fileSubmission
	command := &cobra.Command{
		Use:   "submit FILE.csv --key FILE",
		Short: "Submit a CSV file of instructions",
		Long: `Check every line of a CSV file and, if all are good, print their totals, sign and submit them, and
verify each receipt.

The first line names the columns, in any order; leave out or leave empty those that a kind lacks:
  ref,kind,from_member,from_account,to_member,to_account,isin,quantity,currency,amount,target
The kinds are FOP, DVP, DELIVER, RECEIVE, DELIVER_FREE, RECEIVE_FREE, HOLD, RELEASE, CANCEL, VOID,
MODIFY, PAY, ISSUE, REDEEM, FUND, WITHDRAW, OPEN, PLEDGE, END_PLEDGE, COUPON, REPAY, SHARE_CASH,
ASK_WITHDRAWAL, SWEEP, START_PAYMENT, UNLOCK and TAKE_OVER. The others have only commands of their own.
A trade may also have these, which mean what deliver's flags do:
  trade_date,settlement_date,due,give_up,wait,hold,partial,priority,common_ref,from_client,to_client,
  with,after,link_colleague,closing_date,closing_due,closing_amount,no_claims
A DELIVER_FREE or RECEIVE_FREE that is paid outside the ledger has
  agent,outside_currency,outside_amount,deliver_hash,return_hash
An UNLOCK has a secret, or else unpaid as true, which delivers the bonds whether or not they are paid for.
An amount is in its currency's decimals, such as 497.50. Refs must be of a kind that a spreadsheet
leaves alone, such as T-1001, unless --exact-refs is given. Spaces around a field are dropped. To keep those
of a ref or a target, set quoted_refs to true on that line, and put both in quotation marks, with Go's escapes.

Lines settle independently and in any order, unless --in-order is given. That goes on after a line
that is refused, and stops at one that is undecided.

After an interruption, run the same command again: no line can settle twice, and each gets its
first receipt. That is also how to learn what became of those that stayed open. The exit status
is 0 only if every line settled or is open, and 3 if any is undecided.
A VOID counts as settled if the command void would succeed. A line stays refused if a restart has
undone its refusal, which is noted beside handovers.json, and in --receipts. After a restart
nothing is sent if a line has lost its hold, or would be refused for what the restart has put off.`,
		Example: "  tidewater submit monday.csv --key desk.key --receipts monday.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, paths []string) error { return f.submit(command, paths[0]) },
	}
	flags := command.Flags()
	flags.StringArrayVar(&f.keys, "key", nil, "your key `FILE`; repeat it for each other member that signs")
	flags.BoolVar(&f.dryRun, "dry-run", false, "check the file and print its totals, but send nothing")
	flags.BoolVar(&f.exactRefs, "exact-refs", false, "take refs that a spreadsheet could change: you vouch that none has")
	flags.BoolVar(&f.ownRefs, "own-refs", false, ownRefsUsage)
	flags.BoolVar(&f.options.InOrder, "in-order", false, "wait for each line's receipt before sending the next, which takes seconds a line")
	flags.DurationVar(&f.options.Life, "expires-in", client.DefaultLife, "lines that reach no block by then are expired, and those without dates or waiting lapse then")
	flags.StringVar(&f.receipts, "receipts", "", "add the receipts to this `PATH`: one file if it ends in .jsonl, or else a directory of line-N.json; none is ever replaced")
	flags.StringVar(&f.agentURL, "agent-url", "", agentURLUsage+", for the lines that leave those out")
	f.spelling.addFlag(command)
	f.addDispatchKey(command)
	f.addFlags(command)
	cli.Require(command, "key")
	return command
}

type fileSubmission struct {
	desk
	keys      []string
	receipts  string
	agentURL  string
	dryRun    bool
	exactRefs bool
	spelling  spelling
	options   bulk.Options

	// signer has the first key.
	signer instruction.Signer
	tally  tally
	// undone has the lines whose refusals a restart has given up, by their indexes.
	undone  map[int]undoneLine
	refused receiptfile.Batch
	// If receipts are kept, they go into either allReceipts or folder.
	allReceipts *receiptfile.Writer
	folder      *receiptfile.Folder
	// ownRefs is the judge's meansOwnRefs.
	ownRefs bool
}

type tally struct {
	fileTotals
	Settled  int `json:"settled"`
	Open     int `json:"open"`
	Refused  int `json:"refused"`
	Rejected int `json:"rejected"`
	Unknown  int `json:"unknown"`
	// Partly counts the lines that have ended after a part, or a repo's opening leg, had settled, and the sweeps that have ended.
	Partly int           `json:"partly_settled"`
	Lines  []lineOutcome `json:"lines"`
	// reused counts those of the refused whose ref other terms have used, and unvoided the VOID lines among the refused.
	reused, unvoided int
	// reopened counts those of the open and settled whose refusals a restart has undone.
	reopened int
	// sweeps counts those among Partly.
	sweeps int
}

type lineOutcome struct {
	Line    int    `json:"line"`
	Ref     string `json:"ref"`
	Outcome string `json:"outcome"`
	Step    string `json:"step,omitempty"`
	Height  uint64 `json:"height,omitempty"`
	// SettledQuantity and SettledAmount are the parts that have settled of a line that has not in full. If RepoOpened, its
	// opening leg has, and they are of its closing leg.
	SettledQuantity uint64 `json:"settled_quantity,string,omitempty"`
	SettledAmount   uint64 `json:"settled_amount,string,omitempty"`
	RepoOpened      bool   `json:"repo_opened,omitempty"`
	part            string
	// Reason is the code for why relays would not take a line whose outcome is unknown.
	Reason string `json:"reason,omitempty"`
	// FirstOutcome is that of the other instruction that has used the line's ref.
	FirstOutcome string `json:"first_outcome,omitempty"`
	Error        string `json:"error,omitempty"`
}

func (f *fileSubmission) submit(command *cobra.Command, path string) (err error) {
	lines, err := f.read(command, path)
	if err != nil {
		return err
	}
	f.options.GivenAt = time.Now()
	sums := totalsOf(lines)
	if f.dryRun || !f.json { // JSON is one object, which is printed at the end.
		if err := sums.print(command.OutOrStdout(), f.json); err != nil || f.dryRun {
			return err
		}
	}
	if err := f.openReceipts(); err != nil {
		return err
	}
	if f.allReceipts != nil {
		defer func() { err = errors.Join(err, receiptsNotKept(f.allReceipts.Close())) }()
	} else if f.folder != nil {
		defer func() { err = errors.Join(err, receiptsNotKept(f.folder.Close())) }()
	}
	f.options.Progress = func(answered int) { command.PrintErrf("%d of %d answered\n", answered, len(lines)) }
	return f.run(command, func(ctx context.Context, c *client.Client) error {
		if err := f.prepare(ctx, c, lines); err != nil {
			return err
		}
		err := f.send(command.Context(), c, lines, sums)
		return errors.Join(f.print(command), err, f.tally.shortfall())
	})
}

func (f *fileSubmission) prepare(ctx context.Context, c *client.Client, lines []bulk.Line) error {
	err := awaitRestarts(ctx, c)
	if err == nil {
		f.undone, err = f.voidUndoneRefusals(c.Verifier(), lines)
	}
	if err == nil {
		err = meetEarlierSides(ctx, c, f.signer, lines)
	}
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	} else if len(c.Restarts()) == 0 {
		return nil
	} else if err := f.checkResending(ctx, c, asOrders(lines)...); err != nil {
		return undecided("", fmt.Errorf("nothing was sent: %w", err))
	}
	return nil
}

// send leaves the lines' answers in the tally, also if it fails.
func (f *fileSubmission) send(ctx context.Context, c *client.Client, lines []bulk.Line, sums fileTotals) error {
	f.tally, f.options.Patience = tally{fileTotals: sums, Unknown: len(lines), Lines: make([]lineOutcome, len(lines))}, f.timeout
	for i := range lines {
		f.tally.Lines[i] = lineOutcome{Line: lines[i].Number, Ref: lines[i].Instruction.Ref, Outcome: "unknown"}
	}
	f.refused = receiptfile.Batch{}
	defer f.saveRefusals(f.refused)
	var voids []bulk.Answer
	var kept []int
	began := time.Now()
	err := bulk.Send(ctx, c, lines, f.options, func(answer bulk.Answer) error {
		switch _, isUndone := f.undone[answer.Index]; {
		case isUndone && answer.Err == nil && answer.Receipt.Instruction.Kind != instruction.Void:
			kept = append(kept, answer.Index)
		case lines[answer.Index].Instruction.Kind == instruction.Void:
			voids = append(voids, answer)
		default:
			return f.note(answer)
		}
		return nil
	})
	if err = cmp.Or(f.noteVoids(ctx, c, began, lines, voids), f.repeatKept(ctx, c, kept), err); errors.Is(err, context.Canceled) {
		return undecided("", errors.New("interrupted"))
	}
	return err
}

// shortfall returns an error unless every line has settled or is open. Only a line's own receipt shows that it did not settle.
func (t *tally) shortfall() error {
	var kinds []error
	for _, kind := range []struct {
		count int
		fate  string
	}{
		{t.Refused - t.reused - t.unvoided, "did not settle"},
		{t.unvoided, "may have stopped nothing: see what became of their refs before you instruct anew"},
		{t.reopened, "are open or settled, though they had been refused before the restart"},
		{t.Partly - t.sweeps, "settled only in part: instruct only the rest anew"},
		{t.sweeps, "are sweeps that have ended, and " + sweptBefore},
		{t.reused, "have a ref that other terms have used: see what became of those before you instruct anew"},
		{t.Rejected, "were rejected"},
		{t.Unknown, "are undecided, and may have settled: run the same command again to finish"},
	} {
		if kind.count > 0 {
			kinds = append(kinds, fmt.Errorf("%d of %d lines %s", kind.count, len(t.Lines), kind.fate))
		}
	}
	if t.Unknown > 0 {
		return undecided("", errors.Join(kinds...))
	}
	return errors.Join(kinds...)
}

func (f *fileSubmission) read(command *cobra.Command, path string) ([]bulk.Line, error) {
	signers, err := readSigners(f.keys)
	if err != nil {
		return nil, err
	}
	f.signer = signers[0]
	if err := f.openAliases(); err != nil {
		return nil, err
	}
	network, err := f.loadGenesis()
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	days := f.businessDays(command, network)
	lines, err := bulk.Read(bytes.NewReader(text), signers, days.Calendars)
	if err == nil {
		err = f.concealLines(lines)
	}
	if errors.Is(err, drafts.ErrNoCalendar) {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("nothing was sent, since %s has faults:\n%w", path, err)
	}
	if err := cmp.Or(f.spelling.checkLines(lines), days.confirm(lines, signers), f.askAgent(command.Context(), lines)); err != nil {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	if f.exactRefs {
		return lines, nil
	}
	if err := bulk.CheckRefs(lines); err != nil {
		return nil, fmt.Errorf("nothing was sent this time, since a spreadsheet could change refs in %s, as it makes 42 of 0042:\n%w\n%s", path, err, adviceOnRefs)
	}
	return lines, nil
}

// adviceOnRefs must be safe for a file that has been sent before, which the command can't know.
const adviceOnRefs = `Don't change these refs: under any other, a line that was sent before is paid again.
If this file may have been sent before, submit the very copy that was sent, with --exact-refs.
If it is new, check that its refs are as you meant them, and give --exact-refs.
Instructions that you write from now on need no flag if their refs are like T-1001`

func (f *fileSubmission) openReceipts() (err error) {
	if strings.HasSuffix(f.receipts, receiptfile.Extension) {
		f.allReceipts, err = receiptfile.Append(f.receipts)
	} else if f.receipts != "" {
		f.folder, err = receiptfile.OpenFolder(f.receipts)
	}
	if err != nil { // This run may be the repeat of one that has settled its lines.
		return undecided("", fmt.Errorf("nothing was sent this time, since the receipts can't be kept. Mend that, and run the same command again: %w", err))
	}
	return nil
}

func (f *fileSubmission) note(answer bulk.Answer) error {
	line, r := &f.tally.Lines[answer.Index], answer.Receipt
	if answer.Err != nil {
		r = f.tally.noteError(line, answer.Err)
	} else {
		f.tally.noteReceipt(line, r)
	}
	return f.keep(line, r)
}

// noteVoids judges the VOID lines as the command void does. It comes last, since other lines may end or add cosigned trades.
func (f *fileSubmission) noteVoids(ctx context.Context, c *client.Client, began time.Time, lines []bulk.Line, answers []bulk.Answer) (err error) {
	verdicts, t := f.judgeVoids(ctx, c, began, lines, answers), &f.tally
	for i, answer := range answers {
		undone, isUndone := f.undone[answer.Index]
		if answer.Err != nil {
			err = cmp.Or(err, f.note(answer))
			continue
		}
		line, r, verdict := &t.Lines[answer.Index], answer.Receipt, verdicts[i]
		if isUnanswered(verdict) {
			line.Error, err = verdict.Error(), cmp.Or(err, f.keep(line, r))
			continue
		}
		line.Outcome, line.Height, t.Unknown = r.Outcome.String(), r.Height, t.Unknown-1
		if verdict != nil {
			line.Outcome, line.FirstOutcome, line.Error = errNotVoided.Error(), line.Outcome, strings.TrimPrefix(verdict.Error(), errNotVoided.Error()+": ")
			t.Refused, t.unvoided = t.Refused+1, t.unvoided+1
		} else if isUndone {
			line.Outcome, line.Error = undone.was.String(), voidedInstead
			t.Refused++
		} else {
			t.Settled++
		}
		err = cmp.Or(err, f.keep(line, r))
	}
	return err
}

// judgeVoids has a judge for each member that has sent VOID lines, since each has its own refs and its own history.
func (f *fileSubmission) judgeVoids(ctx context.Context, c *client.Client, began time.Time, lines []bulk.Line, answers []bulk.Answer) []error {
	bySender, verdicts := map[uint64][]int{}, make([]error, len(answers))
	for i, answer := range answers {
		if sender := lines[answer.Index].Instruction.Sender(); answer.Err == nil {
			bySender[sender] = append(bySender[sender], i)
		}
	}
	for _, places := range bySender {
		signer, refs, receipts := lines[answers[places[0]].Index].Signers()[0], make([]string, len(places)), make([]*receipt.Receipt, len(places))
		for i, place := range places {
			refs[i], receipts[i] = lines[answers[place].Index].Instruction.Ref, answers[place].Receipt
		}
		joint := f.stopJoint(ctx, c, signer, began, receipts)
		j := newJudge(ctx, f.timeout, c, signer, refs...)
		j.meansOwnRefs = f.ownRefs
		for i, place := range places {
			ctx, cancel := context.WithTimeout(ctx, f.timeout)
			verdicts[place] = j.void(ctx, receipts[i], joint[i])
			cancel()
			if _, isInLinesPlace := f.undone[answers[place].Index]; !isInLinesPlace && !errors.Is(verdicts[place], errNotVoided) {
				f.refusals.NoteStandIn(f.refused, joint[i].StandIn)
			}
		}
	}
	return verdicts
}

// stopJoint gives each part of a large file the whole timeout. Once that has run out for one, the rest are not tried.
func (f *fileSubmission) stopJoint(ctx context.Context, c *client.Client, signer instruction.Signer, began time.Time, receipts []*receipt.Receipt) (answers []client.JointAnswer) {
	const atOnce = 1 << 15
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	for some := range slices.Chunk(receipts, atOnce) {
		ctx, cancel := context.WithTimeout(ctx, f.timeout)
		if answers = append(answers, c.StopJoint(ctx, signer, began, some...)...); ctx.Err() != nil {
			giveUp()
		}
		cancel()
	}
	return answers
}

func (f *fileSubmission) keep(line *lineOutcome, r *receipt.Receipt) error {
	if r != nil {
		f.refusals.Note(f.refused, r)
	}
	if r != nil && f.allReceipts != nil {
		return receiptsNotKept(f.allReceipts.Add(r))
	} else if r != nil && f.folder != nil {
		return receiptsNotKept(f.folder.Add(fmt.Sprint("line-", line.Line), r))
	}
	return nil
}

// receiptsNotKept marks a failure to save receipts. To fail as a refusal does would have their lines paid again.
func receiptsNotKept(err error) error {
	if err == nil {
		return nil
	}
	return undecided("", fmt.Errorf("some receipts were not kept, so run the same command again: %w", err))
}

func (t *tally) noteReceipt(line *lineOutcome, r *receipt.Receipt) {
	line.Outcome, line.Height = r.Outcome.String(), r.Height
	t.Unknown--
	if line.part = settledPart(r); line.part != "" {
		line.SettledQuantity, line.SettledAmount, line.RepoOpened = r.Progress.Total.Quantity, r.Progress.Total.Amount, r.Progress.Closing
	}
	switch {
	case r.Outcome == instruction.Settled:
		t.Settled++
	case !r.Outcome.Ended():
		line.Outcome, line.Step = "open", line.Outcome
		t.Open++
	case r.Instruction.MayHaveSwept(r.Outcome):
		t.Partly, t.sweeps = t.Partly+1, t.sweeps+1
	case line.part != "":
		t.Partly++
	default:
		t.Refused++
	}
}

// noteError returns the receipt that proves the error, if there is one.
func (t *tally) noteError(line *lineOutcome, err error) *receipt.Receipt {
	line.Error = err.Error()
	if used, is := errors.AsType[*client.RefUsedError](err); is {
		line.Outcome, line.FirstOutcome, line.Height, line.Error = "ref already used", used.First.Outcome.String(), used.First.Height, used.Detail()
		t.Refused, t.reused, t.Unknown = t.Refused+1, t.reused+1, t.Unknown-1
		return used.First
	}
	if rejection, is := errors.AsType[*client.RejectedError](err); is {
		line.Outcome, line.Error = "rejected", rejection.Field+": "+rejection.Problem
		t.Rejected, t.Unknown = t.Rejected+1, t.Unknown-1
	} else if undecided, is := errors.AsType[*client.UndecidedError](err); is {
		line.Reason = undecided.Reason.String()
	}
	return nil
}

// print lists the lines that need a person's attention, and then the totals.
func (f *fileSubmission) print(command *cobra.Command) error {
	t, output := &f.tally, command.OutOrStdout()
	if f.json && t.Unknown > 0 {
		return cli.PrintJSON(output, struct {
			Status string `json:"status"`
			*tally
		}{"undecided", t})
	} else if f.json {
		return cli.PrintJSON(output, t)
	}
	for _, line := range t.Lines {
		if line.Error != "" {
			fmt.Fprintf(output, "line %d (%s): %s: %s\n", line.Line, printable(line.Ref), line.Outcome, printable(line.Error))
		} else if line.Height > 0 && line.Outcome != instruction.Settled.String() {
			fmt.Fprintf(output, "line %d (%s): %s%s\n", line.Line, printable(line.Ref), cmp.Or(line.Step, line.Outcome), line.part)
		}
	}
	summary := fmt.Sprintf("%d settled, %d open, %d refused, %d rejected, %d unknown", t.Settled, t.Open, t.Refused, t.Rejected, t.Unknown)
	if t.Partly > 0 {
		summary += fmt.Sprintf(", %d partly settled", t.Partly)
	}
	_, err := fmt.Fprintln(output, summary)
	return err
}
