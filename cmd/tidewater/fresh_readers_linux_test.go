package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// These are the readers of TestEveryReadIsFreshOrFails.

// readTime is short while faults are played, so that the readers ask often. Otherwise it allows for a busy machine.
func (r *freshRun) readTime() time.Duration {
	if r.isFaulty.Load() {
		return 3 * time.Second
	}
	return time.Minute
}

// What the devnet begins with.
const openingBonds, openingAssets = 1_000_000, 2

func (r *freshRun) reads() []*freshRead {
	all := slices.Concat(r.commandReads(), r.clientReads(), r.apiReads(0), r.apiReads(slowClock), []*freshRead{r.gatewayRead()})
	if *freshTypeScript {
		all = append(all, r.typeScriptReads()...)
	}
	return all
}

// ifFound is the count that a read of the last change alone shows.
func ifFound(found bool, least int64) int64 {
	if found {
		return least
	}
	return 0
}

func size[Item any](items []Item, less int) int64 { return int64(len(items) - less) }

func heldIn(positions []client.Position) int64 {
	return int64(positions[slices.IndexFunc(positions, func(p client.Position) bool { return p.Asset == devnetBond })].Quantity)
}

func (r *freshRun) ownNodeFlag(target int) string {
	node := r.targets[target]
	if node.Name == "" {
		return node.Address
	}
	return node.Name + "@" + strings.TrimPrefix(node.Address, "https://")
}

func (r *freshRun) commandReads() (all []*freshRead) {
	add := func(line string, of counter, count func(output string, least int64) int64) {
		all = append(all, &freshRead{name: "tidewater " + line, of: of, count: func(_ context.Context, target int, least int64) (int64, error) {
			words := strings.NewReplacer("KEY", "--key members/1.key", "REF", refOf(transfers, least)).Replace(line)
			output, err := clitest.Self.Command(r.T, r.cluster.Dir, strings.Fields(fmt.Sprint(words, " --timeout ", r.readTime(), " --own-node ", r.ownNodeFlag(target)))...).CombinedOutput()
			if err != nil {
				return 0, errors.New(string(output))
			}
			return count(string(output), least), nil
		}})
	}
	lists := func(of counter) func(string, int64) int64 {
		return func(output string, least int64) int64 {
			return ifFound(strings.Contains(output, refOf(of, least)), least)
		}
	}
	matches := func(pattern string) func(string, int64) int64 {
		return func(output string, _ int64) int64 {
			return size(regexp.MustCompile(pattern).FindAllString(output, -1), 0)
		}
	}
	add("positions KEY", transfers, func(output string, _ int64) int64 { return openingBonds - countAfter(devnetBond+` +`, output) })
	add("status REF KEY", transfers, func(output string, least int64) int64 { return ifFound(strings.Contains(output, "settled"), least) })
	add("export KEY", transfers, lists(transfers))
	add("statement KEY", transfers, lists(transfers))
	add("trades KEY", heldTrades, lists(heldTrades))
	add("user list KEY", users, lists(users))
	add("members", admissions, matches(`(?m)^\d{3,} `))
	add("assets", registrations, matches(`(?m)^US\d{10}`))
	add("calendar", holidays, func(output string, _ int64) int64 {
		return matches(` \d{4}-`)(output[strings.Index(output, "holidays"):], 0)
	})
	add("governance --json", heights, func(output string, _ int64) int64 { return countAfter(`height": "?`, output) })
	return all
}

func countAfter(pattern, text string) int64 {
	return must.Get(strconv.ParseInt(regexp.MustCompile(pattern + `(\d+)`).FindStringSubmatch(text)[1], 10, 64))
}

// shown turns an answer into its count, unless the read has failed.
func shown[Answer any](answer Answer, err error) func(count func(Answer) int64) (int64, error) {
	return func(count func(Answer) int64) (int64, error) {
		if err != nil {
			return 0, err
		}
		return count(answer), nil
	}
}

func (r *freshRun) clientReads() (all []*freshRead) {
	var clients []*client.Client
	for _, node := range r.targets {
		clients = append(clients, r.newClient(node))
	}
	add := func(name string, of counter, count func(context.Context, *client.Client, int64) (int64, error)) {
		all = append(all, &freshRead{name: "Client." + name, of: of, count: func(ctx context.Context, target int, least int64) (int64, error) {
			ctx, cancel := context.WithTimeout(ctx, r.readTime())
			defer cancel()
			return count(ctx, clients[target], least)
		}})
	}
	add("Positions", transfers, func(ctx context.Context, c *client.Client, _ int64) (int64, error) {
		return shown(c.Positions(ctx, r.signer))(func(s client.AccountStatement) int64 { return openingBonds - heldIn(s.Positions) })
	})
	add("Statement", transfers, func(ctx context.Context, c *client.Client, _ int64) (int64, error) {
		return shown(c.Statement(ctx, r.signer, 0))(func(s *receipt.Statement) int64 { return openingBonds - heldIn(s.Positions) })
	})
	add("Status", transfers, func(ctx context.Context, c *client.Client, least int64) (int64, error) {
		return shown(c.Status(ctx, r.signer, refOf(transfers, least)))(func(s client.Status) int64 { return ifFound(s.Receipt != nil, least) })
	})
	add("LookUp", transfers, func(ctx context.Context, c *client.Client, least int64) (int64, error) {
		return shown(c.LookUp(ctx, r.signer, refOf(transfers, least)))(func(use client.Use) int64 { return ifFound(use.Receipt != nil, least) })
	})
	hasEnded := func(r *receipt.Receipt, least int64) int64 { return ifFound(r != nil && r.Outcome.Ended(), least) }
	add("Instruct again", endedTrades, func(ctx context.Context, c *client.Client, least int64) (int64, error) {
		newest, err := c.Instruct(ctx, change(endedTrades, least), r.seller)
		return hasEnded(newest, least), err
	})
	add("Void", endedTrades, func(ctx context.Context, c *client.Client, least int64) (int64, error) {
		newest, err := c.Void(ctx, r.seller, refOf(endedTrades, least))
		return hasEnded(newest, least), err
	})
	add("Status of a trade", endedTrades, func(ctx context.Context, c *client.Client, least int64) (int64, error) {
		status, err := c.Status(ctx, r.seller, refOf(endedTrades, least))
		return hasEnded(status.Receipt, least), err
	})
	add("FirstUse", transfers, func(ctx context.Context, c *client.Client, least int64) (int64, error) {
		return shown(c.FirstUse(ctx, r.signer, refOf(transfers, least)))(func(height uint64) int64 { return ifFound(height > 0, least) })
	})
	add("Used", transfers, func(ctx context.Context, c *client.Client, least int64) (int64, error) {
		ref := refOf(transfers, least)
		return shown(c.Used(ctx, r.signer, []string{ref}))(func(used map[string]bool) int64 { return ifFound(used[ref], least) })
	})
	add("Feed", heights, func(ctx context.Context, c *client.Client, least int64) (complete int64, _ error) {
		err := c.Feed(ctx, r.signer, client.FeedRequest{From: receipt.Cursor{Height: uint64(least)}}, func(page *receipt.FeedPage) error {
			complete = int64(page.Complete.Height)
			return nil
		})
		return complete, err
	})
	add("Final", heights, func(ctx context.Context, c *client.Client, _ int64) (int64, error) {
		return shown(c.Final(ctx))(func(block *receipt.Block) int64 { return int64(block.Height) })
	})
	add("Blocks", heights, func(ctx context.Context, c *client.Client, least int64) (int64, error) {
		return shown(c.Blocks(ctx, uint64(least)))(func(blocks []*receipt.Block) int64 { return ifFound(len(blocks) > 0, least) })
	})
	add("Governance", heights, func(ctx context.Context, c *client.Client, _ int64) (int64, error) {
		return shown(c.Governance(ctx))(func(said *v1.GetGovernanceResponse) int64 { return int64(said.FinalHeight) })
	})
	add("OpenTrades", heldTrades, func(ctx context.Context, c *client.Client, _ int64) (int64, error) {
		return shown(c.OpenTrades(ctx, r.signer, nil))(func(open client.OpenTrades) int64 { return size(open.Trades, 0) })
	})
	add("Members", admissions, func(ctx context.Context, c *client.Client, _ int64) (int64, error) {
		return shown(c.Members(ctx))(func(members []client.Member) int64 { return size(members, devnetMembers) })
	})
	add("Admission", admissions, func(ctx context.Context, c *client.Client, least int64) (int64, error) {
		if _, err := c.Admission(ctx, r.signer, uint64(100+least)); !errors.Is(err, client.ErrNotAdmitted) {
			return least, err
		}
		return 0, nil
	})
	add("Assets", registrations, func(ctx context.Context, c *client.Client, _ int64) (int64, error) {
		return shown(c.Assets(ctx, ""))(func(assets []client.Asset) int64 { return size(assets, openingAssets) })
	})
	add("Users", users, func(ctx context.Context, c *client.Client, _ int64) (int64, error) {
		return shown(c.Users(ctx, r.signer))(func(listed client.Users) int64 { return size(listed.Users, 0) })
	})
	add("Calendar", holidays, func(ctx context.Context, c *client.Client, _ int64) (int64, error) {
		calendar, err := c.Calendar(ctx)
		return size(calendar.Holidays(), 0), err
	})
	return all
}

const slowClock = 2 * time.Minute

// apiReads give a time that is slow by so much, or none.
func (r *freshRun) apiReads(slow time.Duration) (all []*freshRead) {
	type service = tidewaterv1connect.DeskServiceClient
	web, tokens := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}, make([]string, len(r.targets))
	for i, node := range r.targets {
		c := r.newClient(node)
		must.Do(c.Ready(r.Context()))
		tokens[i] = must.Get(c.Connect(node).Token(r.Context(), r.signer, 23*time.Hour))
	}
	add := func(name string, of counter, count func(context.Context, service, int64) (int64, error)) {
		all = append(all, &freshRead{name: fmt.Sprintf("the API's %s, %v slow", name, slow), of: of, count: func(ctx context.Context, target int, least int64) (int64, error) {
			ctx, cancel := context.WithTimeout(ctx, r.readTime())
			defer cancel()
			ctx, call := connect.NewClientContext(ctx)
			call.RequestHeader().Set("Authorization", "Bearer "+tokens[target])
			if slow > 0 {
				call.RequestHeader().Set(access.SentAtHeader, access.MomentOf(time.Now().Add(-slow)).String())
			}
			return count(ctx, tidewaterv1connect.NewDeskServiceClient(web, r.urlOf(target)), least)
		}})
	}
	add("GetStatus", transfers, func(ctx context.Context, s service, least int64) (int64, error) {
		said, err := s.GetStatus(ctx, &v1.GetStatusRequest{Refs: []string{refOf(transfers, least)}})
		return ifFound(err == nil && said.Statuses[0].Stage == v1.Stage_STAGE_FINAL, least), err
	})
	add("GetAuthorisation", transfers, func(ctx context.Context, s service, least int64) (int64, error) {
		if _, err := s.GetAuthorisation(ctx, &v1.GetAuthorisationRequest{Sender: 1, Ref: refOf(transfers, least)}); err == nil || !strings.Contains(err.Error(), "no final instruction") {
			return least, err
		}
		return 0, nil
	})
	add("GetAdmission", admissions, func(ctx context.Context, s service, least int64) (int64, error) {
		said, err := s.GetAdmission(ctx, &v1.GetAdmissionRequest{Member: uint64(100 + least)})
		return ifFound(len(said.GetReceipt()) > 0, least), err
	})
	add("ListPositions", heights, func(ctx context.Context, s service, _ int64) (int64, error) {
		said, err := s.ListPositions(ctx, &v1.ListPositionsRequest{})
		return int64(said.GetHeight()), err
	})
	add("ListOpenTrades", heldTrades, func(ctx context.Context, s service, _ int64) (int64, error) {
		said, err := s.ListOpenTrades(ctx, &v1.ListOpenTradesRequest{})
		return size(said.GetTrades(), 0), err
	})
	add("ListUsers", heights, func(ctx context.Context, s service, _ int64) (int64, error) {
		said, err := s.ListUsers(ctx, &v1.ListUsersRequest{FromNumber: instruction.FirstUser})
		return int64(said.GetHeight()), err
	})
	add("ListAssets", registrations, func(ctx context.Context, s service, _ int64) (int64, error) {
		said, err := s.ListAssets(ctx, &v1.ListAssetsRequest{})
		return size(said.GetAssets(), openingAssets), err
	})
	add("ListMembers", admissions, func(ctx context.Context, s service, _ int64) (int64, error) {
		said, err := s.ListMembers(ctx, &v1.ListMembersRequest{})
		return size(said.GetMembers(), devnetMembers), err
	})
	add("ListHolidays", holidays, func(ctx context.Context, s service, _ int64) (int64, error) {
		said, err := s.ListHolidays(ctx, &v1.ListHolidaysRequest{})
		return size(said.GetHolidays(), 0), err
	})
	add("GetGovernance", heights, func(ctx context.Context, s service, _ int64) (int64, error) {
		said, err := s.GetGovernance(ctx, &v1.GetGovernanceRequest{})
		return int64(said.GetFinalHeight()), err
	})
	add("ListBlocks", heights, func(ctx context.Context, s service, _ int64) (int64, error) {
		return shown(s.ListBlocks(ctx, &v1.ListBlocksRequest{}))(func(said *v1.ListBlocksResponse) int64 { return int64(said.Blocks[0].Block.Height) })
	})
	add("Feed", heights, func(ctx context.Context, s service, least int64) (complete int64, _ error) {
		stream, err := s.Feed(ctx, &v1.FeedRequest{FromHeight: uint64(least)})
		if err != nil {
			return 0, err
		}
		defer stream.Close()
		for stream.Receive() {
			complete = int64(stream.Msg().CompleteHeight)
		}
		return complete, stream.Err()
	})
	return all
}

func (r *freshRun) urlOf(target int) string {
	address := strings.TrimPrefix(r.targets[target].Address, "https://")
	return "https://" + address[strings.Index(address, "@")+1:]
}

// gatewayRead asks a gateway at each target for its holdings. A gateway never fails, but waits.
func (r *freshRun) gatewayRead() *freshRead {
	var offices []*custodian
	for target := range r.targets {
		offices = append(offices, openCustodian(r.T, r.dir, fmt.Sprint("office", target), 1, "--own-node "+r.ownNodeFlag(target)))
	}
	return &freshRead{name: "the gateway's statement", of: transfers, count: func(ctx context.Context, target int, _ int64) (int64, error) {
		office := offices[target]
		office.send("query.semt.021.xml")
		for began := time.Now(); time.Since(began) < 3*r.readTime() && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if paths := must.Get(filepath.Glob(fmt.Sprintf("%s/%s/outbox/*.semt.002.%04d.xml", r.dir, office.name, office.sent))); len(paths) > 0 {
				return openingBonds - countAfter(`(?s)`+devnetBond+`.*?<FaceAmt>`, string(must.Get(os.ReadFile(paths[0])))), nil
			}
		}
		return 0, errors.New("no reply yet")
	}}
}

// typeScriptReads has sdk/typescript/test/reader.ts make the calls. Each line that it is sent gets one back, with the call's name.
func (r *freshRun) typeScriptReads() (all []*freshRead) {
	observerKey, _, _ := strings.Cut(r.targets[2].Address, "@")
	reader := exec.CommandContext(r.Context(), "node", "../../sdk/typescript/dist/test/reader.js", r.cluster.Dir, observerKey, r.urlOf(0), r.urlOf(1), r.urlOf(2))
	reader.Stderr = os.Stderr
	questions, answers := must.Get(reader.StdinPipe()), bufio.NewScanner(must.Get(reader.StdoutPipe()))
	must.Do(reader.Start())
	type answer struct {
		Name, Failure string
		Count         int64
	}
	var waiting sync.Map
	var routing sync.WaitGroup
	routing.Go(func() {
		for answers.Scan() {
			var said answer
			must.Do(json.Unmarshal(answers.Bytes(), &said))
			to, _ := waiting.Load(said.Name)
			to.(chan answer) <- said
		}
	})
	r.Cleanup(func() { routing.Wait(); reader.Wait() })
	for name, of := range map[string]counter{"feed": heights, "openTrades": heldTrades, "assets": registrations, "members": admissions, "calendar": holidays, "void": endedTrades} {
		answered := make(chan answer, 1)
		waiting.Store(name, answered)
		all = append(all, &freshRead{name: "TypeScript's " + name, of: of, count: func(ctx context.Context, target int, least int64) (int64, error) {
			fmt.Fprintln(questions, name, target, least, r.readTime().Milliseconds())
			select {
			case said := <-answered:
				if said.Failure != "" {
					return 0, errors.New(said.Failure)
				}
				return said.Count, nil
			case <-ctx.Done():
				return 0, ctx.Err()
			}
		}})
	}
	slices.SortFunc(all, func(a, b *freshRead) int { return strings.Compare(a.name, b.name) })
	return all
}
