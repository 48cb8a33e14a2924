// Command outcomes prints a member's outcomes as they become final, incoming ones too. Each has been verified.
// Start `tidewater devnet`, take HOST:PORT from the API's address that it prints, and try:
//
//	go run ./examples/outcomes -genesis devnet/genesis.json -key devnet/members/2.key -node HOST:PORT
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/keys"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var (
	genesisPath = flag.String("genesis", "genesis.json", "the network's genesis file")
	keyPath     = flag.String("key", "", "the member's key file")
	node        = flag.String("node", "", "the HOST:PORT of a relay that you run")
	name        = flag.String("name", "", "that relay's name in the stake table")
	first       = flag.Uint64("first", 1, "the height to start at")
	last        = flag.Uint64("last", math.MaxUint64, "the height to stop after")
)

func main() {
	flag.Parse()
	if err := follow(); err != nil {
		log.Fatal(err)
	}
}

func follow() error {
	signer, err := keys.Open(*keyPath)
	if err != nil {
		return err
	}
	// Nothing proves that a node leaves no outcome out. If you have no node of your own, give the client many nodes,
	// and it compares their answers.
	own := client.Node{Address: *node, Name: *name, Own: true}
	options := client.Options{Handovers: receipt.HandoversBeside(*genesisPath), Nodes: []client.Node{own}}
	if options.Genesis, err = genesis.Load(*genesisPath); err != nil {
		return err
	}
	c, err := client.New(options)
	if err != nil {
		return err
	}
	defer c.Close()

	// Save next along with whatever you book, and start from it after a crash: nothing then comes twice.
	book := func(r *receipt.Receipt, next client.Cursor) error {
		_, err := fmt.Printf("%v %q from member %d: %v (resume at %+v)\n", r.Instruction.Kind, r.Instruction.Ref, r.Instruction.Sender(), r.Outcome, next)
		return err
	}
	return c.History(context.Background(), signer, client.Cursor{Height: *first, Restarts: len(c.Restarts())}, *last, book)
}
