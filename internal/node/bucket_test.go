package node_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/bucket"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/seaweed"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// newBucket prepares a bucket with small volumes for the network.
func (n *network) newBucket(at objects.Settings) config.Bucket {
	settings, key := config.Bucket{Settings: at, Key: filepath.Join(n.TempDir(), "bucket.key")}, vault.NewKey()
	n.check(os.WriteFile(settings.Key, key.Text(), 0o600))
	network := must.Get(epoch.NewHistory(n.cluster.Genesis, chain.BLS())).First()
	recovery := must.Get(age.GenerateHybridIdentity()).Recipient()
	n.check(bucket.Create(n.Context(), must.Get(objects.NewS3(at)), network, key, bucket.Limits{Heights: 8, Bytes: 1 << 20}, recovery))
	return settings
}

// awaitMetric waits until a metric of the node at an address is at least some value.
func (n *network) awaitMetric(admin, name string, least uint64) {
	n.Helper()
	var text string
	for began := time.Now(); time.Since(began) < patience; time.Sleep(50 * time.Millisecond) {
		if conn, err := net.Dial("tcp", admin); err == nil && conn.Close() == nil {
			_, rest, _ := strings.Cut(n.scrape(admin), "\ntidewater_"+name+" ")
			text, _, _ = strings.Cut(rest, "\n")
			if value, err := strconv.ParseFloat(text, 64); err == nil && uint64(value) >= least {
				return
			}
		}
	}
	n.Fatalf("%s stays at %q, below %d", name, text, least)
}

func (n *network) expectOldReceiptFrom(node client.Node, old *receipt.Receipt) {
	n.Helper()
	desk := must.Get(client.New(client.Options{Genesis: n.cluster.Genesis, Nodes: []client.Node{node}, OnlyNodes: true}))
	defer desk.Close()
	if again := n.settleAt(desk, n.instruction(old.Instruction.Ref), n.member); again.LeafHash() != old.LeafHash() {
		n.Errorf("the old receipt is now %+v", again)
	}
	ctx, stop := context.WithTimeout(n.Context(), patience)
	defer stop()
	drawn, err := statement.Draw(ctx, desk, n.member, old.Height, old.Height)
	n.check(err)
	if text := new(strings.Builder); drawn.WriteCSV(text) != nil || !strings.Contains(text.String(), ","+old.Instruction.Ref+",") {
		n.Errorf("the old statement is\n%s", text)
	}
}

func TestANewArchiveAndANewObserverStartFromABucket(t *testing.T) {
	testkit.Slow(t)
	server := seaweed.Start(t)
	n := startNetwork(t, 4)
	old := n.transfer("old")
	settings := n.newBucket(server.Bucket("history"))
	var down atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(settings.Endpoint)))
	front := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, request *http.Request) {
		if down.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(out, request)
	}))
	t.Cleanup(front.Close)
	settings.Endpoint = front.URL
	withBucket := func(v *validator) { v.home.Bucket, v.home.History.KeepBlocks = settings, config.MinKeepBlocks }

	first, second := n.validators[0], n.validators[1]
	first.stop()
	withBucket(first)
	first.start()
	first.awaitVoting(old.Height + 140) // The others keep nothing that old, or the new archive would not skip it.
	n.awaitMetric(first.home.Ledger.Admin, "bucket_height", old.Height+100)

	second.stop()
	n.check(os.RemoveAll(second.home.Ledger.Data))
	withBucket(second)
	second.home.Paths.Opening += ".absent" // So it starts from a checkpoint, however short the chain is.
	second.start()
	n.awaitMetric(second.home.Ledger.Admin, "bucket_offloaded_height", old.Height)
	second.awaitCondition(v1.Condition_CONDITION_HEALTHY)
	n.expectOldReceiptFrom(n.cluster.Nodes([]int{1})[0], old)

	observer := &validator{network: n, number: len(n.validators), home: must.Get(config.Load(n.cluster.ObserverHome(0))), api: n.client.Connect(n.cluster.Observers[0].Node)}
	withBucket(observer)
	observer.start()
	t.Cleanup(observer.stop)
	n.awaitMetric(observer.home.Listen.Admin, "bucket_offloaded_height", old.Height)
	observer.awaitCondition(v1.Condition_CONDITION_HEALTHY)
	n.expectOldReceiptFrom(n.cluster.Observers[0].Node, old)

	// A peer without the bucket gets the old blocks and books from those that have it.
	for _, v := range n.validators[2:] {
		v.stop()
		n.check(os.RemoveAll(v.home.Ledger.Data))
		v.home.Paths.Opening += ".absent"
		v.start()
		v.awaitVoting(first.awaitFinal())
	}
	n.validators[2].awaitCondition(v1.Condition_CONDITION_HEALTHY)
	n.expectOldReceiptFrom(n.cluster.Nodes([]int{2})[0], old)

	down.Store(true)
	second.stop()
	second.start()
	second.awaitReason("its bucket, which has the history")
	desk := must.Get(client.New(client.Options{Genesis: n.cluster.Genesis, Nodes: n.cluster.Nodes([]int{1}), OnlyNodes: true}))
	defer desk.Close()
	n.settleAt(desk, n.instruction("while it is down"))
	if _, err := desk.Authorisation(n.Context(), n.member, n.member.Member, old.Instruction.Ref); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("while the bucket is down, the old authorisation is %v", err)
	}
}
