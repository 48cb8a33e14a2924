package main

import (
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

const (
	// The bench starts each validator as `cometbench validator DIR INDEX`.
	validatorCommand = "validator"
	networkFile      = "network.json"
)

type validator struct {
	application *application
	comet       *node.Node
}

func runValidator(dir, number string) error {
	index, err := strconv.Atoi(number)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(filepath.Join(dir, networkFile))
	if err != nil {
		return err
	}
	var network network
	if err := json.Unmarshal(text, &network); err != nil {
		return err
	}
	holdings, err := workload.ReadHoldings(network.Holdings)
	if err != nil {
		return err
	}
	ledger := newLedger(holdings)
	debug.FreeOSMemory() // reading the holdings is no part of a validator's cost

	settings := network.settings(filepath.Join(dir, number), index)
	pacer := &pacer{interval: network.Tuning.BlockInterval, consensus: settings.Consensus}
	v := &validator{application: newApplication(newMempool(network.memberKey), ledger, pacer)}
	logger := log.NewFilter(log.NewTMLogger(log.NewSyncWriter(os.Stderr)), log.AllowError())
	v.comet, err = node.NewNode(settings, openSigner(settings, index), &p2p.NodeKey{PrivKey: networkKey(index)},
		proxy.NewConnSyncLocalClientCreator(v.application), network.genesis, config.DefaultDBProvider,
		node.DefaultMetricsProvider(settings.Instrumentation), logger)
	if err != nil {
		return err
	}
	if err := v.comet.Start(); err != nil {
		return err
	}
	http.HandleFunc("POST /bundles", v.submit)
	http.HandleFunc("GET /blocks/{height}", v.announce)
	http.HandleFunc("GET /usage", v.usage)
	return http.ListenAndServe(network.deskAddress(index), nil)
}

// openSigner keeps CometBFT's own record of what it signed, synced before each vote.
func openSigner(settings *config.Config, index int) *privval.FilePV {
	config.EnsureRoot(settings.RootDir)
	key, state := settings.PrivValidatorKeyFile(), settings.PrivValidatorStateFile()
	if _, err := os.Stat(state); err != nil {
		privval.NewFilePV(voteKey(index), key, state).Save()
	}
	return privval.LoadFilePV(key, state)
}

// settings departs from CometBFT's defaults wherever that makes it faster or cheaper.
func (n *network) settings(home string, index int) *config.Config {
	c := config.DefaultConfig().SetRoot(home)
	c.RPC.ListenAddress = ""
	c.TxIndex.Indexer = "null"
	c.Storage.DiscardABCIResponses = true

	c.Mempool.Type = config.MempoolTypeApp
	c.Mempool.ReapInterval = 50 * time.Millisecond

	var peers []string
	for _, peer := range n.Links[index] {
		peers = append(peers, p2p.IDAddressString(p2p.PubKeyToID(networkKey(peer).PubKey()), n.route(index, peer)))
	}
	c.P2P.ListenAddress = "tcp://" + n.peerAddress(index)
	c.P2P.PersistentPeers = strings.Join(peers, ",")
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.SendRate, c.P2P.RecvRate = 1<<30, 1<<30
	c.P2P.MaxPacketMsgPayloadSize = 32 << 10
	c.P2P.FlushThrottleTimeout = 5 * time.Millisecond

	c.Consensus.TimeoutPropose, c.Consensus.TimeoutProposeDelta = n.Tuning.ProposeTimeout, n.Tuning.VoteTimeout
	c.Consensus.TimeoutPrevote, c.Consensus.TimeoutPrevoteDelta = n.Tuning.VoteTimeout, n.Tuning.VoteTimeout/2
	c.Consensus.TimeoutPrecommit, c.Consensus.TimeoutPrecommitDelta = n.Tuning.VoteTimeout, n.Tuning.VoteTimeout/2
	c.Consensus.PeerGossipSleepDuration = 25 * time.Millisecond
	return c
}

func (v *validator) submit(response http.ResponseWriter, request *http.Request) {
	if v.comet.ConsensusReactor().WaitSync() {
		http.Error(response, "catching up", http.StatusServiceUnavailable)
		return
	}
	bundle, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxBundleBytes))
	if err == nil {
		err = v.application.mempool.insert(bundle)
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	}
}

// announce answers as soon as the height is committed.
func (v *validator) announce(response http.ResponseWriter, request *http.Request) {
	announcement, err := v.announcement(request)
	if err != nil {
		http.Error(response, err.Error(), http.StatusNotFound)
		return
	}
	gob.NewEncoder(response).Encode(announcement) // fails if the desk has heard from another validator first
}

func (v *validator) announcement(request *http.Request) (*announcement, error) {
	height, err := strconv.ParseInt(request.PathValue("height"), 10, 64)
	if err != nil {
		return nil, err
	}
	outcomes, err := v.application.awaitCommit(request.Context(), height)
	if err != nil {
		return nil, err
	}
	block, commit := v.comet.BlockStore().LoadBlock(height), v.comet.BlockStore().LoadSeenCommit(height)
	if block == nil || commit == nil {
		return nil, fmt.Errorf("block %d is not stored", height)
	}
	signed, err := (&types.SignedHeader{Header: &block.Header, Commit: commit}).ToProto().Marshal()
	return &announcement{signed, block.Txs.ToSliceOfBytes(), outcomes}, err
}

func (v *validator) usage(response http.ResponseWriter, _ *http.Request) {
	usage, err := ownUsage()
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	v.comet.Switch().Peers().ForEach(func(peer p2p.Peer) {
		usage.Sent[string(peer.ID())] = peer.Status().SendMonitor.Bytes
	})
	gob.NewEncoder(response).Encode(usage) // the bench notices a broken answer
}
