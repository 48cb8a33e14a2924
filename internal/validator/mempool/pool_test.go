package mempool

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer/peertest"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

var secret = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func signedTransfer(chainID chain.Hash, ref string, quantity uint64) []byte {
	in := instruction.Instruction{
		Kind: instruction.FOP, Ref: ref, Expiry: 1, ISIN: "US0378331005", Quantity: quantity,
		From: instruction.Account{Member: 1}, To: instruction.Account{Member: 2},
	}
	in.Sign(chainID, instruction.Signer{Member: 1, Secret: secret})
	return in.Encode()
}

// startPools runs real pools on real links, stores and signatures.
func startPools(t *testing.T, network *chain.Network) ([]*Pool, *peertest.Network) {
	pools := make([]*Pool, network.Table.Len())
	verifier := instruction.NewVerifier(network.ID, func(_, _ uint64) (instruction.Key, bool) {
		return instruction.Key(secret.Public().(ed25519.PublicKey)), true
	})
	links := peertest.Start(t, len(pools), func(self stake.Index, transport *peer.Transport) {
		files, err := store.Open(disk.NewMemory(), "data", store.Options{})
		if err != nil {
			t.Fatal(err)
		}
		pool, err := New(Config{Network: network, Self: self, Transport: transport, Verifier: verifier, Store: files})
		if err != nil {
			t.Fatal(err)
		}
		var running sync.WaitGroup
		running.Go(func() { pool.Run(t.Context()) })
		t.Cleanup(running.Wait)
		pools[self] = pool
	})
	return pools, links
}

func TestPoolsCarryInstructionsFromALeafToEveryone(t *testing.T) {
	network := chaintest.New(t, []uint64{100, 100, 100, 100, 1, 1}, func(f *genesis.File) { f.Parameters.MinimumRelays = 4 }).Network
	pools, links := startPools(t, network)
	entry, unfed, proposer := pools[4], pools[5], pools[0]
	entry.SetUplinks([]stake.Index{3, 2})
	links.Stop(3)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	await := func(signal <-chan struct{}) {
		t.Helper()
		select {
		case <-signal:
		case <-ctx.Done():
			t.Fatal("timed out")
		}
	}

	var sent [][]byte
	for i := range 200 {
		sent = append(sent, signedTransfer(network.ID, fmt.Sprint("ref-", i), 1))
	}
	batched := make(chan struct{})
	if err := entry.Submit(sent, func() { close(batched) }); err != nil {
		t.Fatal(err)
	}
	await(batched)

	block := entry.Select(nil)
	for _, pool := range []*Pool{proposer, unfed} {
		for pool.Fetch(block, 2); pool.Holds(block) != chain.Held; {
			await(pool.Changed())
		}
	}
	var got [][]byte
	for _, digest := range block {
		got = append(got, unfed.Get(digest).Bodies...)
	}
	for _, item := range sent {
		body, _ := split(item)
		if !slices.ContainsFunc(got, func(other []byte) bool { return bytes.Equal(body, other) }) {
			t.Fatal("an instruction is missing")
		}
	}
	entry.Retire(1, block)
	for height := range uint64(finalHeights) {
		entry.Retire(height+2, nil)
	}
	if left := entry.Stats().Outstanding; left > 0 || entry.Get(block[0]) == nil {
		t.Errorf("%d are outstanding, and the store gives %v", left, entry.Get(block[0]))
	}
}

func TestInstructionsWithOneRefShareARoute(t *testing.T) {
	first, other := signedTransfer(chain.Hash{}, "ref", 1), signedTransfer(chain.Hash{}, "ref", 2)
	if route(first) != route(other) || route(first) == route(signedTransfer(chain.Hash{}, "another", 1)) {
		t.Error("routes don't follow refs")
	}
}

func withSignatures(data, signatures []byte) []byte {
	bare, hash := slices.Clone(Bare(data)), sha256.Sum256(signatures)
	binary.BigEndian.PutUint32(bare[4:], uint32(len(signatures)))
	copy(bare[8:], hash[:])
	return append(bare, signatures...)
}

func FuzzDecode(f *testing.F) {
	signed := Encode(1, 2, [][]byte{signedTransfer(chain.Hash{}, "ref", 1), nonceItem(Nonce{1})})
	f.Add(signed)
	f.Add(Bare(signed))
	// A fuzzer can't get past the signatures' hash, so these come with the right one.
	signatures := signed[len(Bare(signed)):]
	f.Add(withSignatures(signed, append(slices.Clone(signatures), 0)))
	f.Add(withSignatures(signed, signatures[:len(signatures)-1]))
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := Decode(data)
		if err != nil {
			return
		}
		if bare, err := Decode(b.Data); err != nil || bare.Digest != b.Digest || bare.Size != b.Size || len(b.Whole()) != len(b.Bodies) {
			t.Errorf("%x is another batch without its signatures: %v", data, err)
		}
		items := slices.Clone(b.Bodies)
		for _, nonce := range b.Nonces {
			items = append(items, nonceItem(nonce))
		}
		if len(Bare(Encode(0, 0, nil)))+len(appendItems(nil, items))-1 != len(b.Data) {
			t.Errorf("%x has a second spelling", data)
		}
		respelled := slices.Clone(b.Data)
		for body, signatures := range b.items {
			if !isNonce(body) {
				respelled = wire.AppendBytes(respelled, signatures)
			}
		}
		if len(data) > len(b.Data) && !bytes.Equal(respelled, data) {
			t.Errorf("the signatures of %x have a second spelling", data)
		}
	})
}

// FuzzMessage hands whatever decodes to a relay and a leaf, from a relay and from a leaf.
func FuzzMessage(f *testing.F) {
	for k := kindOffer; k < kindCount; k++ {
		f.Add(message{kind: k, number: 1 << 63, digests: []chain.Hash{{1}}, items: [][]byte{nonceItem(Nonce{})}}.encode())
	}
	f.Add(batchPayload(Encode(1, 0, [][]byte{nonceItem(Nonce{})})))
	f.Fuzz(func(t *testing.T, payload []byte) {
		m, err := decodeMessage(payload)
		if err != nil {
			return
		}
		if m.kind != kindBatch && !bytes.Equal(m.encode(), payload) {
			t.Errorf("%x has a second spelling", payload)
		}
		w := newWorld(t, 2, 2)
		w.stalled = true
		for from, to := range map[stake.Index]int{0: 1, 1: 2, 2: 0, 3: 2} {
			m, _ := decodeMessage(payload)
			w.nodes[to].do(func(s *state) { s.receive(from, m) })
		}
		w.run(second)
	})
}
