package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Random bytes never make a plausible answer. So here one relay of four gives true answers with a single
// field changed, in every way that changesOf knows, and is always asked first. The desk must still get the truth.

// tampering is an interceptor that may change each response. If it is nil, it changes none.
type tampering func(proto.Message)

func (t tampering) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (t tampering) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil && t != nil {
			t(response.Any().(proto.Message))
		}
		return response, err
	}
}

func (t tampering) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, tamperedStream{stream, t})
	}
}

type tamperedStream struct {
	connect.StreamingHandlerConn
	tamper tampering
}

func (s tamperedStream) Send(response any) error {
	if s.tamper != nil {
		s.tamper(response.(proto.Message))
	}
	return s.StreamingHandlerConn.Send(response)
}

func (l *liar) ListPositions(ctx context.Context, request *v1.ListPositionsRequest) (*v1.ListPositionsResponse, error) {
	if l.positions != nil {
		return l.positions(request), nil
	}
	return l.honest.ListPositions(asCaller(ctx), request)
}

func (l *liar) ListOpenTrades(ctx context.Context, request *v1.ListOpenTradesRequest) (*v1.ListOpenTradesResponse, error) {
	return l.honest.ListOpenTrades(asCaller(ctx), request)
}

func (l *liar) GetStatement(ctx context.Context, request *v1.GetStatementRequest) (*v1.GetStatementResponse, error) {
	return l.honest.GetStatement(asCaller(ctx), request)
}

func (l *liar) GetBooks(ctx context.Context, request *v1.GetBooksRequest) (*v1.GetBooksResponse, error) {
	return l.honest.GetBooks(asCaller(ctx), request)
}

func (l *liar) GetGovernance(ctx context.Context, request *v1.GetGovernanceRequest) (*v1.GetGovernanceResponse, error) {
	return l.honest.GetGovernance(asCaller(ctx), request)
}

func (l *liar) GetAdmission(ctx context.Context, request *v1.GetAdmissionRequest) (*v1.GetAdmissionResponse, error) {
	return l.honest.GetAdmission(asCaller(ctx), request)
}

func (l *liar) GetAuthorisation(ctx context.Context, request *v1.GetAuthorisationRequest) (*v1.GetAuthorisationResponse, error) {
	return l.honest.GetAuthorisation(asCaller(ctx), request)
}

// A change alters one field of the message that it was found in.
type change struct {
	name  string
	apply func()
}

// changesOf lists the changes of a message's fields, set or not, and of those of its parts.
func changesOf(message protoreflect.Message) (changes []change) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		add := func(how string, apply func()) {
			changes = append(changes, change{string(field.FullName()) + " " + how, apply})
		}
		if message.Has(field) {
			add("cleared", func() { message.Clear(field) })
		}
		switch value := message.Get(field); {
		case field.IsMap():
		case field.IsList():
			changes = append(changes, changesOfList(message, field)...)
		case field.Message() != nil && message.Has(field):
			changes = append(changes, changesOf(value.Message())...)
		case field.Message() != nil:
			add("made up", func() { message.Mutable(field) })
		default:
			for n, other := range neighbours(field, value) {
				add(fmt.Sprint("changed ", n), func() { message.Set(field, other) })
			}
		}
	}
	return changes
}

func changesOfList(message protoreflect.Message, field protoreflect.FieldDescriptor) []change {
	name, list := string(field.FullName()), message.Get(field).List()
	changes := []change{{name + " with one made up", func() {
		list := message.Mutable(field).List()
		list.Append(list.NewElement())
	}}}
	if list.Len() == 0 {
		return changes
	}
	first, last := list.Get(0), list.Get(list.Len()-1)
	changes = append(changes,
		change{name + " without the last", func() { list.Truncate(list.Len() - 1) }},
		change{name + " with the first twice", func() { list.Append(first) }},
		change{name + " out of order", func() { list.Set(0, last); list.Set(list.Len()-1, first) }})
	if field.Message() != nil {
		return append(changes, changesOf(first.Message())...)
	}
	for n, other := range neighbours(field, first) {
		changes = append(changes, change{fmt.Sprint(name, "[0] changed ", n), func() { list.Set(0, other) }})
	}
	return changes
}

// neighbours returns values that are close to a true one, or at the edge of the type.
func neighbours(field protoreflect.FieldDescriptor, value protoreflect.Value) []protoreflect.Value {
	switch v := value.Interface().(type) {
	case bool:
		return valuesOf(!v)
	case uint32:
		return valuesOf(v+1, v-1)
	case uint64:
		return valuesOf(v+1, v-1, 1<<62)
	case int64:
		return valuesOf(v+1, v-1, 1<<62)
	case string:
		return valuesOf(v + "1")
	case []byte:
		if len(v) == 0 {
			return valuesOf([]byte{1})
		}
		return valuesOf(v[:len(v)-1], flipped(v, 1), flipped(v, len(v)/2), flipped(v, len(v)-1))
	}
	var others []protoreflect.Value
	for number := range field.Enum().Values().Len() {
		others = append(others, protoreflect.ValueOfEnum(protoreflect.EnumNumber(number)))
	}
	return others
}

func valuesOf[T any](values ...T) (wrapped []protoreflect.Value) {
	for _, value := range values {
		wrapped = append(wrapped, protoreflect.ValueOf(value))
	}
	return wrapped
}

func flipped(data []byte, at int) []byte {
	data = slices.Clone(data)
	data[at%len(data)] ^= 1
	return data
}

// A sweep makes one chosen change, and notes which others there are.
type sweep struct {
	mutex  sync.Mutex
	chosen string
	names  []string
	// armed is false while a client connects.
	armed bool
}

func (s *sweep) tamper(response proto.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range changesOf(response.ProtoReflect()) {
		if s.armed && !slices.Contains(s.names, c.name) && s.chosen == "" {
			s.names = append(s.names, c.name)
		}
		if s.armed && c.name == s.chosen {
			c.apply()
			return
		}
	}
}

// arm has the sweep make its change from now on. It returns the changes that it has noted.
func (s *sweep) arm() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.armed = true
	return s.names
}

// startEventful leaves a chain at rest with settled transfers, an open trade, a new member and a checkpoint.
func startEventful(t *testing.T) (_ *apitest.Chain, settled *instruction.Instruction) {
	chain := startChainWithArchives(t, 4, 4, shortCheckpoints)
	settled, open := chain.Transfer("first", 1), chain.Transfer("open", 1)
	open.Kind, open.Signatures = instruction.DeliverFree, nil
	open.Sign(chain.ID, payer)
	admit := instruction.Instruction{Kind: instruction.Admit, Ref: "admit", Expiry: 1 << 50, Subject: 5, Key: ledgertest.Key(5, 0), BIC: "ALDRGB2LXXX"}
	admit.Sign(chain.ID, ledgertest.Signer(0, 0))
	admit.Sign(chain.ID, ledgertest.Signer(3, 0))
	chain.Offer(settled.Encode(), chain.Transfer("second", 2).Encode(), open.Encode(), admit.Encode())
	c := warmClient(t, chain, nodesOf(chain))
	stop := chain.Run(20 * time.Millisecond)
	must.Get(c.Statement(testContext(t), payer, 2))
	stop()
	return chain, settled
}

func gistOf(r *receipt.Receipt) string {
	if r == nil {
		return "no receipt"
	}
	return fmt.Sprint(r.Height, r.Order, r.Outcome, r.Instruction.Encode())
}

// A question returns all of an answer that must not depend on any one node.
type question func(context.Context, *Client) (any, error)

func statusOf(ref string) question {
	return func(ctx context.Context, c *Client) (any, error) {
		status, err := c.Status(ctx, payer, ref)
		if status.Stage == v1.Stage_STAGE_PENDING { // Any node may have been sent an instruction, and that promises nothing.
			status.Stage = v1.Stage_STAGE_UNKNOWN
		}
		return fmt.Sprint(status.Stage, status.Height, gistOf(status.Receipt)), err
	}
}

func useOf(ref string) question {
	return func(ctx context.Context, c *Client) (any, error) {
		use, err := c.LookUp(ctx, payer, ref)
		return fmt.Sprint(gistOf(use.Receipt), use.Checked), err
	}
}

func admissionOf(member uint64) question {
	return func(ctx context.Context, c *Client) (any, error) {
		r, err := c.Admission(ctx, payer, member)
		if errors.Is(err, ErrNotAdmitted) {
			return err, nil
		}
		return gistOf(r), err
	}
}

func answerTo(in *instruction.Instruction) question {
	return func(ctx context.Context, c *Client) (any, error) {
		r, err := c.Instruct(ctx, in)
		if undecided, is := errors.AsType[*UndecidedError](err); is {
			return fmt.Sprint(undecided.Reason, undecided.Field), nil
		}
		return gistOf(r), err
	}
}

var listings = map[string]question{
	"positions": func(ctx context.Context, c *Client) (any, error) {
		statement, err := c.Positions(ctx, payer)
		return fmt.Sprint(statement.Height, statement.Positions), err
	},
	"open trades": func(ctx context.Context, c *Client) (any, error) { return c.OpenTrades(ctx, payer, nil) },
	"governance":  func(ctx context.Context, c *Client) (any, error) { return c.Governance(ctx) },
	"last height": func(ctx context.Context, c *Client) (any, error) { return c.LastHeightBefore(ctx, time.Now()) },
	"history": func(ctx context.Context, c *Client) (any, error) {
		var all []string
		err := c.History(ctx, payer, Cursor{Height: 1}, 2, func(r *receipt.Receipt, _ Cursor) error { all = append(all, gistOf(r)); return nil })
		return all, err
	},
	"keys": func(ctx context.Context, c *Client) (any, error) {
		var all []receipt.FeedEntry
		err := c.Feed(ctx, payer, FeedRequest{Detail: receipt.Keys}, func(page *receipt.FeedPage) error { all = append(all, page.Entries...); return nil })
		return all, err
	},
	"books": func(ctx context.Context, c *Client) (any, error) {
		books, err := c.Books(ctx, payer, 0, 0)
		if err != nil {
			return nil, err
		}
		return books.Positions, nil
	},
	"statement": func(ctx context.Context, c *Client) (any, error) {
		statement, err := c.Statement(ctx, payer, 2)
		if err != nil {
			return nil, err
		}
		return statement.Positions, nil
	},
	"authorisation": func(ctx context.Context, c *Client) (any, error) {
		authorisation, err := c.Authorisation(ctx, payer, 1, "first")
		if err != nil {
			return nil, err
		}
		return authorisation.Signed.Encode(), nil
	},
}

func TestNoChangeOfOneFieldByOneRelayChangesAnAnswer(t *testing.T) {
	t.Parallel()
	questions := map[string]question{
		"a retry": nil, "a used ref": useOf("first"), "a new ref": useOf("new"),
		"an ending": statusOf("first"), "a step": statusOf("open"), "an unknown ref": statusOf("new"),
		"a member": admissionOf(5), "a stranger": admissionOf(6),
	}
	for _, some := range []map[string]question{questions, listings} {
		for name, ask := range some {
			t.Run(name, bubble.Test(func(t *testing.T) {
				chain, settled := startEventful(t)
				if ask == nil {
					ask = answerTo(settled)
					dateAhead(chain)
				}
				sweepAnswers(t, chain, ask)
			}))
		}
	}
}

// The chain runs, since a relay that says that it has taken an instruction has some blocks in which to show it.
func TestNoChangeOfOneFieldByOneRelayChangesARejection(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		chain.Run(testInterval)
		misdirected := chain.Transfer("bad", 1)
		misdirected.To.Member, misdirected.Signatures = 999, nil
		misdirected.Sign(chain.ID, payer)
		sweepAnswers(t, chain, answerTo(misdirected))
	})
}

func sweepAnswers(t *testing.T, chain *apitest.Chain, ask question) {
	try := func(s *sweep) string {
		c := clientThatPrefers(t, chain, startLiar(t, chain, 3, lie{any: s.tamper}))
		defer c.Close()
		must.Get(c.Final(testContext(t)))
		s.arm()
		answer, err := ask(testContext(t), c)
		if err != nil {
			t.Errorf("with %q: %v", s.chosen, err)
		}
		return fmt.Sprint(answer)
	}
	survey := new(sweep)
	truth := try(survey)
	for len(survey.arm()) == 0 { // An honest relay was quicker.
		try(survey)
	}
	var tries errgroup.Group
	tries.SetLimit(4)
	for _, name := range survey.arm() {
		tries.Go(func() error {
			if answer := try(&sweep{chosen: name}); answer != truth {
				t.Errorf("with %q it is\n%s, not\n%s", name, answer, truth)
			}
			return nil
		})
	}
	tries.Wait()
	t.Logf("%d changes", len(survey.arm()))
}
