// Package tidewater has no code. Its tests hold the other packages to the layout,
// and the documents to the code.
package tidewater

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/tidewater-clearing/tidewater/"

// layers lists every package under internal/, and the programs, from top to bottom.
// No package imports one on a higher line, even through others.
const layers = `
	cmd/tidewater cmd/tidelab
	cli cli/clitest
	desk/service
	desk/bulk desk/drafts desk/shell
	lab/bench lab/bench/report lab/adversary/live
	migration
	desk/gateway desk/iso20022 desk/iso20022/messagetest
	desk/aliases desk/resending
	desk/agent desk/book desk/statement desk/receiptfile desk/nearmiss
	devnet desk/governance
	lab/sim lab/sim/cores lab/sim/costs lab/sim/pooled lab/sim/standin
	lab/audit
	lab/bench/spent
	lab/steps
	lab/bench/record lab/scenario
	lab/adversary lab/next
	node node/builds node/config node/founding node/replay
	node/genesiscache node/logqueue node/pressure node/watchdog

	validator/engine
	validator/overlay
	validator/overlay/uplinks
	validator/overlay/beat validator/overlay/nonces validator/overlay/entitlement validator/overlay/quota validator/overlay/votes
	validator/consensus validator/signing
	validator/pace validator/waits

	ledgernode/observer
	ledgernode/bucket
	ledgernode
	ledgernode/api ledgernode/api/apitest node/console
	ledgernode/catchup
	ledgernode/replica
	ledgernode/custody ledgernode/histories ledgernode/mempool ledgernode/places
	ledgernode/store

	restart
	p2p/peer p2p/peer/peertest p2p/roster
	link link/condition link/forest link/socket link/timeline
	p2p/gate p2p/gate/gatetest p2p/health
	clocks clocks/kernel clocks/steadytest

	ledger ledger/ledgertest ledger/naive
	ledger/amendments ledger/payouts ledger/trades ledger/users
	ledger/forecast
	ledger/state
	ledger/refs
	ledger/rowlog
	ledger/btree ledger/codec ledger/hashtable ledger/netting ledger/prefetch ledger/shortwords

	format1/recording format1/stored
	devnet/workload csvfile totals
	testkit/harm testkit/seaweed
	storage/vault
	storage/lru storage/objects
	storage/datadir storage/disk storage/record storage/refindex
	format1
	protocol/access protocol/chain/chaintest protocol/epoch protocol/footprint protocol/sizing protocol/tradepage protocol/versions
	protocol/chain protocol/equation protocol/history protocol/portfolio
	protocol/bls protocol/curvelanes protocol/frugal protocol/merkle protocol/stake protocol/strictjson protocol/wire
	protocol/hashqueue protocol/rule
	machine/job machine/timer storage/durable storage/filelock keyfile
	hugepages invariant release testkit testkit/bubble testkit/must testkit/openbug testkit/softhsm
`

// imports maps each package to what it imports under any build tag, tests aside.
type imports map[string][]string

func readImports(t *testing.T) imports {
	graph, files := imports{}, token.NewFileSet()
	walk(t, func(name string) {
		if !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return
		}
		file, err := parser.ParseFile(files, name, nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		if graph[path.Dir(name)] == nil {
			graph[path.Dir(name)] = []string{}
		}
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			graph[path.Dir(name)] = append(graph[path.Dir(name)], strings.TrimPrefix(imported, module))
		}
	})
	return graph
}

func walk(t *testing.T, visit func(name string)) {
	err := fs.WalkDir(os.DirFS("."), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if slices.Contains([]string{".git", "cometbft", "node_modules", "sdk", "testdata"}, entry.Name()) && entry.IsDir() {
			return fs.SkipDir
		}
		visit(name)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// reach returns all of the module's packages that one pulls in.
func (graph imports) reach(t *testing.T, from string) []string {
	if graph[from] == nil {
		t.Fatalf("there is no package %s", from)
	}
	reached := []string{from}
	for index := 0; index < len(reached); index++ {
		for _, imported := range graph[reached[index]] {
			if graph[imported] != nil && !slices.Contains(reached, imported) {
				reached = append(reached, imported)
			}
		}
	}
	return reached[1:]
}

func layerOf(name string) (layer int, placed bool) {
	layer = slices.IndexFunc(strings.Split(layers, "\n"), func(line string) bool {
		return slices.Contains(strings.Fields(line), strings.TrimPrefix(name, "internal/"))
	})
	return layer, layer >= 0
}

func isUnder(name, directory string) bool { return strings.HasPrefix(name+"/", directory+"/") }

func TestTheLayersListEveryPackageAndNoOther(t *testing.T) {
	graph := readImports(t)
	for name := range graph {
		if _, placed := layerOf(name); !placed && (isUnder(name, "internal") || isUnder(name, "cmd")) {
			t.Errorf("%s has no layer", name)
		}
	}
	for _, name := range strings.Fields(layers) {
		if graph[name] == nil && graph["internal/"+name] == nil {
			t.Errorf("there is no package %s", name)
		}
	}
}

func TestNeitherProcessPullsInTheOther(t *testing.T) {
	graph := readImports(t)
	for name := range graph {
		for _, reached := range graph.reach(t, name) {
			if isUnder(name, "internal/validator") && (isUnder(reached, "internal/ledgernode") || isUnder(reached, "internal/ledger")) ||
				isUnder(name, "internal/ledgernode") && isUnder(reached, "internal/validator") {
				t.Errorf("%s pulls in %s", name, reached)
			}
		}
	}
}

func TestImportsPointDown(t *testing.T) {
	graph := readImports(t)
	for _, name := range slices.Sorted(maps.Keys(graph)) {
		own, placed := layerOf(name)
		for _, reached := range graph.reach(t, name) {
			if layer, known := layerOf(reached); placed && known && layer < own {
				t.Errorf("%s pulls in %s, which is above it", name, reached)
			}
		}
	}
}

func TestOnlyTheConverterAndTheVerifierKnowFormat1(t *testing.T) {
	for name, imported := range readImports(t) {
		knows := slices.ContainsFunc(imported, func(other string) bool { return isUnder(other, "internal/format1") })
		if knows && name != "internal/migration" && name != "receipt" && !isUnder(name, "internal/format1") {
			t.Errorf("%s imports format1", name)
		}
	}
}

// formats are what anyone needs to check a receipt. They hold no part of a node.
var formats = []string{"internal/format1", "internal/invariant", "internal/storage/durable", "internal/protocol/bls", "internal/protocol/chain", "internal/protocol/curvelanes", "internal/protocol/epoch", "internal/protocol/equation", "internal/protocol/footprint", "internal/protocol/hashqueue", "internal/protocol/history", "internal/protocol/merkle", "internal/protocol/portfolio", "internal/protocol/rule", "internal/protocol/stake", "internal/protocol/strictjson", "internal/protocol/wire"}

func TestWhatStandsApartFromTheNodePullsInNoneOfIt(t *testing.T) {
	graph := readImports(t)
	for name, allowed := range map[string][]string{
		"receipt":                      formats,
		"client":                       append([]string{"internal/protocol/access", "internal/protocol/frugal", "internal/protocol/tradepage", "internal/storage/filelock"}, formats...),
		"internal/lab/audit":           append([]string{"internal/lab/bench/record", "internal/csvfile", "internal/devnet/workload"}, formats...),
		"internal/validator/consensus": append([]string{"internal/clocks", "internal/validator/waits", "internal/machine/timer", "internal/link/condition", "internal/link/forest", "internal/link"}, formats...),
		"internal/ledger":              formats,
	} {
		for _, reached := range graph.reach(t, name) {
			if isUnder(reached, "internal") && !isUnder(reached, name) && !slices.Contains(allowed, reached) {
				t.Errorf("%s pulls in %s", name, reached)
			}
		}
	}
	for _, imported := range graph["internal/lab/audit"] {
		if slices.Contains(formats, imported) {
			t.Errorf("the audit imports %s, which it should know only through the public packages", imported)
		}
	}
}

func TestThePureCoresImportNoInputOrRandomness(t *testing.T) {
	graph, impure := readImports(t), regexp.MustCompile(`^(os|net|syscall|context|log|math/rand|crypto/rand)(/|$)`)
	for _, name := range []string{"internal/validator/consensus", "internal/ledger"} {
		for _, imported := range graph[name] {
			if impure.MatchString(imported) {
				t.Errorf("%s imports %s", name, imported)
			}
		}
	}
}

// stateMachines must do the same thing twice from one seed, or the simulator could not replay a failure.
// Each takes in the packages under it, but for those that face the real network.
var (
	stateMachines = []string{"validator", "ledgernode", "ledger", "clocks", "machine", "p2p/health", "link/forest"}
	servers       = []string{"ledgernode/api", "ledgernode/bucket", "ledgernode/observer", "clocks/kernel", "clocks/steadytest"}
)

// coroutine has a goroutine only to pause a pure function. It runs while its caller waits, so it adds no order of events.
const coroutine = "internal/ledger/netting/meter.go"

func isUnderAny(name string, directories []string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return isUnder(name, "internal/"+directory) })
}

var (
	// A state machine may be given a logger, a file system and a seed. It may not import the real things.
	impureImport = regexp.MustCompile(`^"(log|(os|net|syscall|context|crypto/rand|golang.org/x/sync)(/.*)?)"$`)
	// These read the real clock or disk, or the process's own source of randomness.
	impureName = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|disk\.OS|` +
		`rand\.(N|U?[iI]nt\w*|\w*Float\d+|Perm|Shuffle|Read)|\w+\.Go)$`)
)

func TestTheStateMachinesHaveNoClockGoroutinesOrRandomnessOfTheirOwn(t *testing.T) {
	files, sources := token.NewFileSet(), readAll(t, ".go")
	for _, machine := range stateMachines {
		checked := 0
		for name, source := range sources {
			if !isUnder(name, "internal/"+machine) || isUnderAny(name, servers) || strings.HasSuffix(name, "_test.go") {
				continue
			}
			file, err := parser.ParseFile(files, name, source, 0)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(file) {
				if what := impurity(node); what != "" && (name != coroutine || what != "a goroutine") {
					t.Errorf("%v: a state machine uses %s", files.Position(node.Pos()), what)
				}
			}
			checked++
		}
		if checked == 0 {
			t.Errorf("there is no package %s", machine)
		}
	}
}

// impurity names what a piece of code takes from the real machine, or is empty.
func impurity(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "a goroutine"
	case *ast.ImportSpec:
		return impureImport.FindString(node.Path.Value)
	case *ast.SelectorExpr:
		return impureName.FindString(fmt.Sprintf("%v.%v", node.X, node.Sel))
	}
	return ""
}

func TestTheOperatorsProgramLinksNothingOfTheLabOrOfTests(t *testing.T) {
	graph := readImports(t)
	for _, reached := range graph.reach(t, "cmd/tidewater") {
		if strings.HasPrefix(reached, "internal/lab/") || slices.Contains(graph[reached], "testing") {
			t.Errorf("tidewater pulls in %s", reached)
		}
	}
}

// A file that is written in place, or not synced, can be lost in a power cut. These keep only what can be made again.
var mayLoseFiles = []string{"internal/csvfile", "internal/desk/book", "internal/devnet/workload", "internal/devnet"}

func TestTheOperatorsProgramWritesWholeFilesOnlyDurably(t *testing.T) {
	linked := append(readImports(t).reach(t, "cmd/tidewater"), "cmd/tidewater")
	for name, source := range readAll(t, ".go") {
		if !slices.Contains(linked, path.Dir(name)) || slices.Contains(mayLoseFiles, path.Dir(name)) || strings.HasSuffix(name, "_test.go") {
			continue
		}
		if call := regexp.MustCompile(`\bos\.(WriteFile|Create|CreateTemp)\(`).FindString(source); call != "" {
			t.Errorf("%s calls %s...), and not package durable", name, call)
		}
	}
}

func TestTheRulesOfLaterVersionsAreAskedForByName(t *testing.T) {
	comparison := regexp.MustCompile(`(?i)\b\w*(protocol|version)(\(\))? *([<>]=?|[=!]=) *(genesis\.Version)?[5-9]\b`)
	for name, source := range readAll(t, ".go") {
		if found := comparison.FindString(source); found != "" && !strings.HasSuffix(name, "_test.go") {
			t.Errorf("%s has %q: name the rule in internal/protocol/rule", name, found)
		}
	}
}
