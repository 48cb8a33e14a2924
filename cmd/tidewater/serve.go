package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/book"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/resending"
	"github.com/tidewater-clearing/tidewater/internal/desk/service"
	"github.com/tidewater-clearing/tidewater/internal/desk/shell"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newServeCommand() *cobra.Command {
	var s deskService
	var keys []string
	var credential, listen, certificate, tlsKey string
	command := &cobra.Command{
		Use:   "serve --key FILE --credential FILE",
		Short: "Sign and verify for your own programs, which speak JSON",
		Long: `Take instructions as JSON over HTTP, sign and submit them, and verify each answer, until interrupted.
One stream has every status and movement, and goes on from a cursor. /v1/openapi.json describes the calls.

Whoever has the credential can do all that the keys can. The service may be killed at any moment: send the
same request again, and nothing settles twice. It stores only its refusals, voids and holds, beside handovers.json, so that a
restart of the network can't undo them.`,
		Example: "  tidewater serve --key desk.key --credential serve.secret --listen ./serve.sock",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if s.signers, err = readSigners(keys); err != nil {
				return err
			}
			if err := s.openAliases(); err != nil {
				return err
			}
			secret, err := service.Credential(credential)
			if err != nil {
				return fmt.Errorf("--credential: %w", err)
			}
			return s.run(command, func(_ context.Context, c *client.Client) error {
				log, flush := shell.Log(command.ErrOrStderr())
				defer flush()
				listener, err := service.Listen(listen, certificate, tlsKey, log)
				if err != nil {
					return fmt.Errorf("--listen: %w", err)
				}
				command.PrintErrf("Serving member %d at %s\n", s.signers[0].Member, listener.Addr())
				ctx, stop := context.WithCancel(command.Context())
				defer stop()
				go func() { <-c.Done(); stop() }() // as at a restart of the network
				s.client = c
				return cmp.Or(shell.Serve(ctx, listener, service.New(secret, s.calls()...)), c.Err())
			})
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&keys, "key", nil, "your key `FILE`; repeat it for each other member that signs. Reads are the first's")
	flags.StringVar(&credential, "credential", "", "`FILE` with the secret that callers must show; it is made if it is absent")
	flags.StringVar(&listen, "listen", "127.0.0.1:7410", "serve at this `HOST:PORT`, or at a Unix socket such as ./serve.sock, which no other user can take; any host but this machine needs TLS")
	flags.StringVar(&certificate, "tls-cert", "", "serve HTTPS with the certificate in this PEM `FILE`")
	flags.StringVar(&tlsKey, "tls-key", "", "that certificate's key `FILE`")
	flags.DurationVar(&s.life, "expires-in", client.DefaultLife, "instructions that reach no block by then are expired, and those without dates or waiting lapse then")
	flags.StringVar(&s.agentURL, "agent-url", "", agentURLUsage)
	flags.BoolVar(&s.exactRefs, "exact-refs", false, "take refs such as 0042: you vouch that your programs never spell one in two ways")
	s.spelling.addFlag(command)
	flags.BoolVar(&s.ownRefs, "own-refs", false, ownRefsUsage)
	s.addDispatchKey(command)
	s.addFlags(command)
	flags.MarkHidden("json")
	cli.Require(command, "key", "credential")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}

// A deskService answers each call with the code of the command that does the same.
type deskService struct {
	desk
	life      time.Duration
	agentURL  string
	exactRefs bool
	ownRefs   bool
	spelling  spelling
	signers   []instruction.Signer
	client    *client.Client
}

func (s *deskService) calls() []service.Call {
	read := func(path string, serve func(context.Context, *service.Exchange) error, parameters ...string) service.Call {
		return service.Call{Method: http.MethodGet, Path: path, Parameters: parameters, Serve: func(x *service.Exchange) error {
			return withStatus(serve(x.Context(), x))
		}}
	}
	return []service.Call{
		{Method: http.MethodPost, Path: "/v1/instructions", Serve: s.submit},
		read("/v1/events", s.events, "since", "follow"),
		read("/v1/status", s.status, "ref"),
		read("/v1/positions", s.positions),
		read("/v1/trades", s.trades, "counterparty"),
		read("/v1/forecast", s.forecast, "days", "account"),
	}
}

// withStatus marks the failures of a read that asking again doesn't mend.
func withStatus(err error) error {
	switch code := connect.CodeOf(err); {
	case errors.Is(err, statement.ErrGivenUp):
		return &service.Error{Status: http.StatusGone, Err: err}
	case errors.Is(err, client.ErrSomeAccounts) || code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied:
		return &service.Error{Status: http.StatusForbidden, Err: err}
	case errors.As(err, new(*client.RejectedError)) || errors.As(err, new(*instruction.FieldError)) || code == connect.CodeInvalidArgument:
		return service.Invalid(err)
	}
	return err
}

const adviceOnServedRefs = `Don't change these refs: under any other, an instruction that was sent before is paid again.
Start the service with --exact-refs, and send the very same request. New refs need no flag if they are like T-1001`

func (s *deskService) submit(x *service.Exchange) error {
	given, err := x.Instructions()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(x.Context(), s.timeout)
	defer cancel()
	current := sync.OnceValues(func() (genesis.Calendar, error) { return s.client.Calendar(ctx) })
	lines, err := bulk.FromFields(given, s.signers, drafts.Calendars{Calendar: calendarOf(s.client), Current: current})
	if err == nil {
		err = s.concealLines(lines)
	}
	if errors.Is(err, drafts.ErrNoCalendar) {
		return fmt.Errorf("nothing was sent: %w", err)
	} else if err != nil {
		return service.Invalid(fmt.Errorf("nothing was sent, since the list has faults:\n%w", err))
	}
	if err := s.spelling.checkLines(lines); err != nil {
		return service.Invalid(fmt.Errorf("nothing was sent this time: %w", err))
	}
	if err := bulk.CheckRefs(lines); err != nil && !s.exactRefs {
		return service.Invalid(fmt.Errorf("nothing was sent this time, since refs could come again in another spelling, as 42 for 0042:\n%w\n%s", err, adviceOnServedRefs))
	}
	f := fileSubmission{desk: s.desk, signer: s.signers[0], agentURL: s.agentURL, ownRefs: s.ownRefs, options: bulk.Options{Life: s.life, GivenAt: time.Now(), Progress: func(int) {}}}
	if err := f.askAgent(ctx, lines); errors.Is(err, errNoHashes) {
		return service.Invalid(fmt.Errorf("nothing was sent: %w", err))
	} else if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	if err := f.prepare(ctx, s.client, lines); errors.Is(err, resending.ErrWasHeld) {
		return service.Invalid(err)
	} else if err != nil {
		return err
	}
	if err := f.send(x.Context(), s.client, lines, totalsOf(lines)); f.tally.Unknown > 0 {
		undecided := fmt.Errorf("%d of %d instructions are undecided, and may have settled: send the same request again", f.tally.Unknown, len(lines))
		return &service.Error{Status: http.StatusServiceUnavailable, Err: errors.Join(undecided, err), Result: f.tally}
	}
	return x.Answer(f.tally)
}

// An outcomeLine is a line of the stream of events, and a markLine says how far that has got.
type (
	outcomeLine struct {
		Type      string               `json:"type"`
		Cursor    string               `json:"cursor"`
		Ended     bool                 `json:"ended"`
		Receipt   map[string]string    `json:"receipt"`
		Movements []statement.Movement `json:"movements"`
		Supply    []statement.Movement `json:"supply,omitempty"`
	}
	markLine struct {
		Type   string `json:"type"`
		Height uint64 `json:"height,omitempty"`
		Time   string `json:"time,omitempty"`
	}
)

func (s *deskService) events(ctx context.Context, x *service.Exchange) (err error) {
	export, isPlace := exportSince(s.client, x.Query.Get("since"))
	if !isPlace && x.Query.Has("since") || export.After != nil && export.After.Member != s.signers[0].Member {
		return service.Invalid(errors.New("since: is neither one of your cursors nor a date, such as 2027-01-05"))
	}
	if export.Follow, err = x.Flag("follow"); err != nil {
		return err
	}
	export.Show = s.names.Receipt
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(s.timeout, cancel)
	defer silence.Stop()
	var lines []outcomeLine
	refused := receiptfile.Batch{}
	report := func() (failure error) { // A page's refusals are on disk before the caller can read of them.
		s.saveRefusals(refused)
		for _, line := range lines {
			failure = cmp.Or(failure, x.Line(line))
		}
		lines, refused = lines[:0], receiptfile.Batch{}
		return failure
	}
	err = export.Events(ctx, s.client, s.signers[0], func(e statement.Event) {
		if slices.ContainsFunc(s.signers, func(own instruction.Signer) bool { return own.Member == e.Instruction.Sender() }) {
			s.refusals.Note(refused, e.Receipt)
		}
		fields := asObject(fieldsOf(e.Receipt))
		for _, name := range []string{"chain_id", "block_hash", "iteration"} { // These are of use only beside the proof.
			delete(fields, name)
		}
		lines = append(lines, outcomeLine{"outcome", e.End.Cursor(), e.Outcome.Ended(), fields, append([]statement.Movement{}, e.Movements...), slices.Clone(e.Supply)})
	}, func(page *receipt.FeedPage) error {
		silence.Stop()
		defer silence.Reset(s.timeout)
		return cmp.Or(report(), x.Line(markLine{"progress", page.Complete.Height, formatTime(int64(page.Complete.Time))}), x.Flush())
	})
	if err = cmp.Or(err, report()); err != nil && ctx.Err() != nil {
		return fmt.Errorf("the nodes have shown no new block for %v: ask again from your cursor", s.timeout)
	} else if err != nil {
		return err
	}
	return cmp.Or(x.Line(markLine{Type: "end"}), x.Flush())
}

func (s *deskService) status(ctx context.Context, x *service.Exchange) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	ref := x.Query.Get("ref")
	if !utf8.ValidString(ref) || ref == "" || utf8.RuneCountInString(ref) > instruction.MaxRefLength {
		return service.Invalid(fmt.Errorf("ref: must have 1 to %d characters", instruction.MaxRefLength))
	}
	if err := s.spelling.check("ref", ref); err != nil {
		return service.Invalid(err)
	}
	status, err := s.client.Status(ctx, s.signers[0], ref)
	if err != nil {
		return err
	} else if status.Receipt != nil {
		s.noteRefusal(status.Receipt)
	}
	return x.Answer(struct {
		Ref     string           `json:"ref"`
		Status  string           `json:"status"`
		Receipt *receipt.Receipt `json:"receipt,omitempty"`
	}{ref, inWords(status.Stage, "STAGE_"), status.Receipt})
}

func (s *deskService) positions(ctx context.Context, x *service.Exchange) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	positions, err := s.client.Positions(ctx, s.signers[0])
	if err != nil {
		return err
	}
	positions.Positions = s.names.Positions(s.signers[0].Member, positions.Positions)
	return x.Answer(positions)
}

func (s *deskService) forecast(ctx context.Context, x *service.Exchange) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	days, err := strconv.ParseUint(cmp.Or(x.Query.Get("days"), strconv.Itoa(usualForecastDays)), 10, 32)
	if err != nil {
		return service.Invalid(errors.New("days: is not a number of days"))
	}
	f, err := s.forecastOf(ctx, s.client, s.signers[0], uint32(days), x.Query.Get("account"))
	if err != nil {
		return err
	}
	return x.Answer(f)
}

func (s *deskService) trades(ctx context.Context, x *service.Exchange) error {
	var filter client.TradeFilter
	if x.Query.Has("counterparty") {
		member, err := strconv.ParseUint(x.Query.Get("counterparty"), 10, 64)
		if filter.Counterparty = &member; err != nil {
			return service.Invalid(errors.New("counterparty: is not a member's number"))
		}
	}
	open, err := book.Read(ctx, s.client, s.signers[0], filter, s.timeout)
	if err != nil {
		return err
	}
	defer open.Close()
	list, output := &tradeList{open: open, file: s.client.Verifier().Genesis(), member: s.signers[0].Member, names: s.names}, bufio.NewWriter(x)
	if err := list.index(); err != nil {
		return err
	}
	return cmp.Or(list.writeJSON(output), output.Flush())
}
