package receipt_test

import (
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/tidewater-clearing/tidewater/receipt"
)

func Example() {
	// This also reads handovers.json, if there is one beside the genesis file.
	verifier, err := receipt.LoadVerifier("testdata/genesis.json")
	if err != nil {
		log.Fatal(err)
	}
	file, err := os.ReadFile("testdata/receipt.json")
	if err != nil {
		log.Fatal(err)
	}
	r, err := verifier.Verify(file)
	if missing, tooShort := errors.AsType[*receipt.MissingHandoverError](err); tooShort {
		log.Fatalf("fetch the handovers up to epoch %d, and try again", missing.Need)
	}
	if err != nil {
		log.Fatalf("do not rely on it: %v", err)
	}
	// A genuine receipt may be of a refusal, or of another instruction than yours.
	fmt.Println(r.Instruction.Kind, r.Instruction.Ref, "of", r.Instruction.Quantity, r.Instruction.ISIN, r.Outcome)
	// Output: DVP ref-9 of 500 US0378331005 settled
}
