package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/desk/service"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// A caller is a back office with a service of its own.
type caller struct {
	*testing.T
	process     *exec.Cmd
	url, secret string
}

func startService(t *testing.T, dir, flags string) *caller {
	log := fmt.Sprint("serve-", time.Now().UnixNano(), ".log")
	c := &caller{T: t, process: startProcess(t, dir, log, "serve --credential secret --listen 127.0.0.1:0 "+flags)}
	said := func() string { return string(must.Get(os.ReadFile(filepath.Join(dir, log)))) }
	address := regexp.MustCompile(`at (\S+)\n`)
	waitFor(t, func() bool { return address.MatchString(said()) }, said)
	c.url, c.secret = "http://"+address.FindStringSubmatch(said())[1], strings.TrimSpace(string(must.Get(os.ReadFile(dir+"/secret"))))
	return c
}

func (c *caller) open(path, body string) *http.Response {
	method := map[bool]string{true: "GET", false: "POST"}[body == ""]
	request := must.Get(http.NewRequestWithContext(c.Context(), method, c.url+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+c.secret)
	request.Header.Set("Expect", "100-continue")
	return must.Get(http.DefaultClient.Do(request))
}

func (c *caller) expect(path, body string, status int, wanted string) string {
	c.Helper()
	response := c.open(path, body)
	defer response.Body.Close()
	text := string(must.Get(io.ReadAll(response.Body)))
	if response.StatusCode != status || !strings.Contains(text, wanted) {
		c.Errorf("%s %.300s: want %d with %q, got %d: %.2000s", path, body, status, wanted, response.StatusCode, text)
	}
	return text
}

func jsonTransfer(ref string, more string) string {
	return fmt.Sprintf(`{"ref":%q,"kind":"FOP","from_member":1,"from_account":"0","to_member":"2","to_account":"0","isin":%q%s}`, ref, apitest.Bond, more)
}

func TestTheServiceSendsOnceAndStreamsFromAnyCursor(t *testing.T) {
	_, expect := openDesk(t)
	c := startService(t, ".", "--key 1.key --exact-refs")
	pay := `{"ref":"0042","kind":"PAY","from_member":1,"from_account":"0","to_member":2,"to_account":"0","currency":"USD","amount":150,"hold":true}`
	body := "[" + jsonTransfer("A", `,"quantity":5`) + "," + jsonTransfer("B", `,"quantity":"9999999999"`) + "," + pay + "]"
	for range 2 {
		c.expect("/v1/instructions", body, 200, `"settled":1,"open":1,"refused":1,"rejected":0,"unknown":0`)
	}
	expect("status 0042 --key 1.key", "1.50", "")
	c.expect("/v1/instructions", "["+jsonTransfer("A", `,"quantity":6`)+"]", 200, `"outcome":"ref already used"`)
	c.expect("/v1/instructions", `[{"ref":"A","kind":"VOID"}]`, 200, `"outcome":"not voided"`)
	c.expect("/v1/positions", "", 200, fmt.Sprint(apitest.Holding-5))
	c.expect("/v1/trades?counterparty=2", "", 200, `"step": "on hold"`)
	c.expect("/v1/status?ref=none", "", 200, `"status":"unknown"`)
	var status struct{ Receipt json.RawMessage }
	must.Succeed(t, json.Unmarshal([]byte(c.expect("/v1/status?ref=A", "", 200, `"status":"final"`)), &status))
	clitest.WriteText(t, ".", "A.json", string(status.Receipt))
	expect("verify A.json", "verified", "")

	outcomes := func(query string) []string {
		lines := strings.Split(c.expect("/v1/events"+query, "", 200, `{"type":"end"}`), "\n")
		return slices.DeleteFunc(lines, func(line string) bool { return !strings.HasPrefix(line, `{"type":"outcome"`) })
	}
	all, cursor := outcomes(""), ""
	for _, wanted := range []string{`"quantity":"-5"`, "short of securities", "on hold"} {
		if count := strings.Count(strings.Join(all, ""), wanted); count != 1 {
			t.Errorf("%s is %d times in %s", wanted, count, all)
		}
	}
	for i, line := range all {
		cursor = regexp.MustCompile(`"cursor":"(.*?)"`).FindStringSubmatch(line)[1]
		if rest := outcomes("?since=" + cursor); !slices.Equal(rest, all[i+1:]) {
			t.Errorf("after %s comes %s", line, rest)
		}
	}
	c.expect("/v1/events?since="+cursor[:len(cursor)-8]+"00000000", "", 410, `"retry":false`)
	following := c.open("/v1/events?follow=true&since="+cursor, "")
	defer following.Body.Close()
	expect("transfer --key 2.key --ref IN --from 2/0 --to 1/0"+bonds+"7", "outcome settled", "")
	for lines := bufio.NewScanner(following.Body); !strings.Contains(lines.Text(), `"ref":"IN"`); {
		if !lines.Scan() {
			t.Fatal("the stream ended without the delivery")
		}
	}
}

func TestTheServiceRefusesBadInputAndMovesNothing(t *testing.T) {
	_, expect := openDesk(t)
	c := startService(t, ".", "--key 1.key")
	good := "[" + jsonTransfer("GOOD", `,"quantity":1`) + ","
	for rest, complaint := range map[string]string{
		jsonTransfer("B", `,"quantity":1,"quantity":2`) + "]":                  "must appear once",
		jsonTransfer("B", `,"quantity":1.0`) + "]":                             "must be whole",
		jsonTransfer("B", `,"quantity":9007199254740993`) + "]":                "in quotes",
		jsonTransfer("B", `,"quantity":"-1"`) + "]":                            "line 2: quantity",
		jsonTransfer("B", `,"quantity":[1]`) + "]":                             "must be a text",
		jsonTransfer("B", `,"quantity":1,"holds":true`) + "]":                  "not a field",
		jsonTransfer("B", `,"quantity":1,"target":"\ud800"`) + "]":             "surrogate",
		jsonTransfer("B", `,"quantity":1,"with":"GOOD"`) + "]":                 "could settle without",
		jsonTransfer("B", `,"quantity":1`):                                     "unexpected end",
		jsonTransfer("B", `,"quantity":1`) + "][]":                             "after top-level",
		jsonTransfer("B", "") + "]":                                            "quantity",
		jsonTransfer("GOOD", `,"quantity":1`) + "]":                            "on line 1 too",
		`{"ref":"B","kind":"SUSPEND","subject":2}]`:                            "command of its own",
		`{"ref":"B","kind":"OPEN","to_member":2,"to_account":"x"}]`:            "its key was not given",
		`{"ref":"B","kind":"VOID","isin":"` + strings.Repeat("x", 2e3) + `"}]`: "too long",
		strings.Repeat("[", 1e5):                                               "depth",
		"null]":                                                                "must be an object",
	} {
		c.expect("/v1/instructions", good+rest, 400, complaint)
	}
	c.expect("/v1/instructions", "{}", 400, "must be a list")
	c.expect("/v1/instructions", good+strings.Repeat("{},", service.MaxInstructions)+"{}]", 413, "nothing was sent")
	c.expect("/v1/instructions", good+strings.Repeat(" ", service.MaxBytes), 413, "nothing was sent")
	for _, path := range []string{"events?since=", "events?since=7", "events?after=today", "events?follow=1", "status", "status?ref=a&ref=b", "trades?counterparty=x",
		"status?ref=" + strings.Repeat("x", 99)} {
		c.expect("/v1/"+path, "", 400, `"retry":false`)
	}
	c.expect("/v1/instructions", "", 405, "POST")
	c.expect("/", "", 404, "openapi.json")
	for _, c.secret = range []string{c.secret[1:], ""} {
		c.expect("/v1/instructions", strings.TrimSuffix(good, ",")+"]", 401, "Bearer")
		c.expect("/v1/positions", "", 401, "Bearer")
	}
	expect("void --key 1.key --ref GOOD", "outcome cancelled", "")

	expect("serve --key 1.key", "", "credential")
	expect("serve --key 1.key --credential secret --listen :0", "", "give --tls-cert")
	clitest.WriteText(t, ".", "short", "password\n")
	must.Succeed(t, os.Chmod("short", 0o644))
	expect("serve --key 1.key --credential short", "", "open to every user")
	must.Succeed(t, os.Chmod("short", 0o600))
	expect("serve --key 1.key --credential short", "", "32 to 512")
}

func TestTheServiceSignsOnlyHashesThatAnAgentHasGiven(t *testing.T) {
	openDesk(t)
	var isUp atomic.Bool
	hashes := instruction.Hashes{Delivers: instruction.Hash{0xaa}, Returns: instruction.Hash{0xbb}}
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if isUp.Load() {
			must.Do(json.NewEncoder(w).Encode([]instruction.Hashes{hashes}))
		}
	}))
	defer agent.Close()
	side := strings.Replace(jsonTransfer("A", `,"quantity":5,"common_ref":"C","agent":3,"outside_currency":"USD","outside_amount":150`), "FOP", "DELIVER_FREE", 1)
	startService(t, ".", "--key 1.key").expect("/v1/instructions", "["+side+"]", 400, "--agent-url")
	c := startService(t, ".", "--key 1.key --agent-url "+agent.URL)
	c.expect("/v1/instructions", "["+side+"]", 503, "nothing was sent")
	isUp.Store(true)
	c.expect("/v1/instructions", "["+side+"]", 200, `"unknown":0`)
	c.expect("/v1/status?ref=A", "", 200, hashes.Returns.String())
}

func TestInAStallTheServiceSaysToSendAgain(t *testing.T) {
	chain := apitest.Start(t, 2)
	deskFor(t, chain)
	c, body := startService(t, ".", "--key 1.key --timeout 300ms"), "["+jsonTransfer("A", `,"quantity":5`)+"]"
	c.expect("/v1/instructions", body, 503, `"retry":true`)
	chain.Run(50 * time.Millisecond)
	startService(t, ".", "--key 1.key").expect("/v1/instructions", body, 200, `"settled":1`)
}

func TestTheOpenAPIFileHasTheServicesCalls(t *testing.T) {
	var file struct {
		Paths map[string]map[string]struct{ Parameters []struct{ Name string } }
	}
	must.Succeed(t, json.Unmarshal(service.OpenAPI, &file))
	for _, call := range new(deskService).calls() {
		described, exists := file.Paths[call.Path][strings.ToLower(call.Method)]
		if !exists || !slices.EqualFunc(described.Parameters, call.Parameters, func(p struct{ Name string }, name string) bool { return p.Name == name }) {
			t.Errorf("%s is described as %v", call.Path, described)
		}
		delete(file.Paths, call.Path)
	}
	if rest := slices.Collect(maps.Keys(file.Paths)); !slices.Equal(rest, []string{"/v1/openapi.json"}) {
		t.Errorf("there are no calls %v", rest)
	}
}

func TestAPythonProgramBooksEachOnceThoughItAndTheServiceAreKilled(t *testing.T) {
	if exec.Command("python3", "-c", "import sqlite3").Run() != nil {
		t.Skip("there is no Python with SQLite")
	}
	const count = 6000
	program := must.Get(filepath.Abs("../../examples/python/back_office.py"))
	_, expect := openDesk(t)
	var file strings.Builder
	for i := range count {
		fmt.Fprintln(&file, jsonTransfer(fmt.Sprintf("T-%04d", i), `,"quantity":1`))
	}
	clitest.WriteText(t, ".", "day.jsonl", file.String())
	c := startService(t, ".", "--key 1.key")
	python := func(arguments ...string) *exec.Cmd { return exec.CommandContext(t.Context(), "python3", arguments...) }
	books := func() string {
		output, _ := python("-c", `import sqlite3; print(*sqlite3.connect("books.db").execute("select count(*), count(distinct id), sum(quantity), (select count(*) from events) from movements").fetchone())`).Output()
		return strings.TrimSpace(string(output))
	}
	first := python(program, c.url, "secret", "day.jsonl", "books.db")
	must.Succeed(t, first.Start())
	waitFor(t, func() bool { b := books(); return b != "" && !strings.HasPrefix(b, "0 ") }, books)
	for _, process := range []*exec.Cmd{first, c.process} {
		process.Process.Kill()
		process.Wait()
	}
	c = startService(t, ".", "--key 1.key")
	if output, err := python(program, c.url, "secret", "day.jsonl", "books.db").CombinedOutput(); err != nil || books() != "6000 6000 -6000 6000" {
		t.Errorf("%v: %s; the books have %s", err, output, books())
	}
	expect("positions --key 1.key", fmt.Sprint(apitest.Holding-count), "")
}

func TestThePythonProgramBooksOpenTradesAndReportsARefThatIsUsed(t *testing.T) {
	if exec.Command("python3", "-c", "import sqlite3").Run() != nil {
		t.Skip("there is no Python with SQLite")
	}
	program := must.Get(filepath.Abs("../../examples/python/back_office.py"))
	_, expect := openDesk(t, func(file *genesis.File) { file.Settlement.DvPCutOff = 23*60 + 59 })
	lock := fmt.Sprintf(" --ref LOCK --from 1/0 --to 3/0 --currency EUR --amount 9 --common-ref DEAL --agent 2 --no-wait --deliver-hash %v --return-hash %v%s8",
		ledgertest.Secrets[0].Hash(), ledgertest.Secrets[1].Hash(), bonds)
	expect("deliver --key 1.key"+lock, "unmatched", "")
	expect("receive --key 3.key"+lock, "", "")
	expect("sweep --key 1.key --ref W --from 1/0 --currency USD --keep 0 --no-wait", "standing", "")
	c := startService(t, ".", "--key 1.key")
	for quantity, wanted := range []string{"('unmatched', 1)", "T-1: ref already used"} {
		clitest.WriteText(t, ".", "day.jsonl", jsonTransfer("T-1", fmt.Sprint(`,"quantity":`, quantity+1)))
		output, err := exec.CommandContext(t.Context(), "python3", program, c.url, "secret", "day.jsonl", "books.db").CombinedOutput()
		if (err == nil) != (quantity == 0) || !strings.Contains(string(output), wanted) {
			t.Errorf("%v: %s", err, output)
		}
	}
}

// The test's own server stands for another user's program, which has the port while the service is down.
func TestACallerGivesItsCredentialOnlyToTheService(t *testing.T) {
	if exec.Command("python3", "-c", "import sqlite3").Run() != nil {
		t.Skip("there is no Python with SQLite")
	}
	if openbug.Fails(t, 1510, "has been given the credential") {
		return
	}
	program := must.Get(filepath.Abs("../../examples/python/back_office.py"))
	openDesk(t)
	clitest.WriteText(t, ".", "day.jsonl", jsonTransfer("T-1", `,"quantity":1`))
	c := startService(t, ".", "--key 1.key")
	c.process.Process.Kill()
	c.process.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	other := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.Header.Get("Authorization"), c.secret) {
			t.Error("another program has been given the credential")
		}
		stop()
	})}
	go other.Serve(must.Get(net.Listen("tcp", strings.TrimPrefix(c.url, "http://"))))
	defer other.Close()
	exec.CommandContext(ctx, "python3", program, c.url, "secret", "day.jsonl", "books.db").Run()
}

func TestTheServiceTakesASocketThatNoOtherUserCould(t *testing.T) {
	if exec.Command("python3", "-c", "import sqlite3").Run() != nil {
		t.Skip("there is no Python with SQLite")
	}
	program := must.Get(filepath.Abs("../../examples/python/back_office.py"))
	_, expect := openDesk(t)
	clitest.WriteText(t, ".", "day.jsonl", jsonTransfer("T-1", `,"quantity":1`))
	killed := startService(t, ".", "--key 1.key --listen ./serve.sock")
	killed.process.Process.Kill()
	killed.process.Wait()
	startService(t, ".", "--key 1.key --listen ./serve.sock")
	expect("serve --key 1.key --credential secret --listen ./serve.sock", "", "in use")
	if output, err := exec.CommandContext(t.Context(), "python3", program, "./serve.sock", "secret", "day.jsonl", "books.db").CombinedOutput(); err != nil || !strings.Contains(string(output), "('settled', 1)") {
		t.Errorf("%v: %s", err, output)
	}
	must.Succeed(t, os.Mkdir("open", 0o700))
	must.Succeed(t, os.Chmod("open", 0o777))
	expect("serve --key 1.key --credential secret --listen open/serve.sock", "", "could take the service's place")
}
