// Command transfer delivers bonds free of payment, and prints the receipt that it has verified.
// Start `tidewater devnet`, take HOST:PORT from the API's address that it prints, and try:
//
//	go run ./examples/transfer -genesis devnet/genesis.json -key devnet/members/1.key -node HOST:PORT
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/keys"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var (
	genesisPath = flag.String("genesis", "genesis.json", "the network's genesis file")
	keyPath     = flag.String("key", "", "the deliverer's key file")
	node        = flag.String("node", "", "a relay's HOST:PORT; a real desk gives the client many")
	isin        = flag.String("isin", "XS0000000017", "the bond")
	account     = flag.String("account", "1", "the deliverer's account, and member 2's")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	file, err := genesis.Load(*genesisPath)
	if err != nil {
		return err
	}
	signer, err := keys.Open(*keyPath)
	if err != nil {
		return err
	}
	c, err := client.New(client.Options{Genesis: file, Handovers: receipt.HandoversBeside(*genesisPath), Nodes: []client.Node{{Address: *node}}})
	if err != nil {
		return err
	}
	defer c.Close()

	// Save the ref before you send. If you are unsure what became of the transfer, send it again under the same ref: it
	// can never settle twice.
	transfer := &instruction.Instruction{
		Kind: instruction.FOP, Ref: fmt.Sprint("example-", time.Now().UnixNano()),
		From: instruction.Account{Member: signer.Member, ID: *account}, To: instruction.Account{Member: 2, ID: *account},
		ISIN: *isin, Quantity: 500,
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	r, err := c.Transfer(ctx, transfer, signer)
	if err != nil {
		return fmt.Errorf("there is no receipt, and it may still settle: %w", err)
	}
	// A refusal has a receipt too.
	log.Printf("%s at height %d", r.Outcome, r.Height)
	return json.NewEncoder(os.Stdout).Encode(r)
}
