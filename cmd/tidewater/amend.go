package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/desk/stamps"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const amendmentHelp = operatorsHelp + `

The receipt says that the amendment was accepted. It takes effect once enough stake is ready for it,
and until it starts the operators can retract it. "tidewater governance" shows how far it has come.

Running the same command again makes no second amendment, but gets the first receipt. To make the same
amendment a second time, as after it was retracted, add --again with the serial that it had.`

// proposal is the flags of every command by which the operators amend the network.
type proposal struct {
	delivery
	keys                   []string
	draft, stampsDirectory string
	again                  uint64
}

// A request is the amendment that a command line asks for.
type request struct {
	// name is the same whenever the same is asked for.
	name string
	// serial is the one that it gets if it is new.
	serial uint64
	terms  func(serial uint64) (epoch.Terms, error)
	// keptBy is for an upgrade: see intent.
	keptBy func(later *epoch.Upgrade) bool
}

func requestFor(terms epoch.Terms) request {
	return request{name: governance.Name(terms), serial: uint64(time.Now().UnixMilli()), terms: func(uint64) (epoch.Terms, error) { return terms, nil }}
}

// command returns a command that signs and proposes an amendment. It calls read, after the flags have been parsed, to
// get what the amendment says.
func (p *proposal) command(help cobra.Command, read func(command *cobra.Command, arguments []string) (request, error)) *cobra.Command {
	help.RunE = func(command *cobra.Command, arguments []string) error {
		asked, err := read(command, arguments)
		if err != nil {
			return err
		}
		return p.propose(command, asked)
	}
	return &help
}

func (p *proposal) addFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&p.keys, "key", nil, "your key `FILE`; repeat it for each other operator that signs here")
	command.Flags().StringVar(&p.draft, "draft", "", "send nothing, but write this `FILE` for the others to cosign within a day")
	command.Flags().Uint64Var(&p.again, "again", 0, "make anew the amendment that was made with this `SERIAL`")
	command.Flags().StringVar(&p.stampsDirectory, "stamps", "", "`DIR` of the file that notes each amendment's serial, so that a command can be run again (default: that of your key)")
	p.delivery.addFlags(command)
	cli.Require(command, "key")
	command.MarkFlagsMutuallyExclusive("draft", "receipt")
}

func (p *proposal) propose(command *cobra.Command, asked request) error {
	signers, err := readSigners(p.keys)
	if err != nil {
		return err
	}
	history, err := p.loadHistory()
	if err != nil {
		return err
	}
	book := stamps.In(cmp.Or(p.stampsDirectory, filepath.Dir(p.keys[0])), history.Latest().Chain)
	serial, err := p.serialOf(asked, book, signers)
	if err != nil {
		return err
	}
	if serial != asked.serial {
		command.PrintErrf("This repeats the command of %s. It makes the amendment only if that one has not.\n", formatTime(int64(serial)))
	}
	draft, err := p.sign(asked, serial, signers)
	switch {
	case err != nil:
		return err
	case p.draft == "":
		err = p.sendAmendment(command, &draft.Instruction, intent{draft.Amendment(), asked.keptBy})
		if other, underWay := errors.AsType[underWayError](err); underWay { // From now on the request means that one.
			_, unnoted := book.Serial(asked.name, other.serial, serial)
			return errors.Join(err, unnoted)
		}
		return err
	case draft.Expiry < time.Now().UnixMilli():
		return fmt.Errorf("its draft has expired. %s", howToRepeat(draft.Amendment()))
	}
	return errors.Join(saveJSON(p.draft, draft), printDraft(command.OutOrStdout(), draft, p.json))
}

// serialOf returns the serial of a request. A new one is signed first, to find its faults before it is noted in the book.
func (p *proposal) serialOf(asked request, book stamps.Book, signers []instruction.Signer) (uint64, error) {
	noted, err := book.HasSerial(asked.name, p.again)
	if err == nil && !noted {
		_, err = p.sign(asked, asked.serial, signers)
	}
	if err != nil {
		return 0, err
	}
	return book.Serial(asked.name, asked.serial, p.again)
}

// sign returns the draft of a request, which is the same each time for one serial.
func (p *proposal) sign(asked request, serial uint64, signers []instruction.Signer) (*drafts.Draft, error) {
	terms, err := asked.terms(serial)
	if err != nil {
		return nil, err
	}
	amendment := &epoch.Amendment{Terms: terms, Serial: serial}
	in, signed := governance.Carry(amendment, signers[0], time.UnixMilli(int64(serial)).Add(client.DefaultLife)), int64(serial)
	if p.draft != "" {
		signed = notSignedBefore
	}
	draft, err := p.signDraft(in, signed, signers)
	switch {
	case err != nil:
		return nil, err
	case draft.Amendment() == nil:
		_, err = epoch.DecodeAmendment([]byte(draft.Instruction.Amendment))
	case p.draft == "" && draft.Lacks() != "":
		err = p.explainSigners(draft, fmt.Errorf("%s must sign too: write a --draft for them to cosign, or give another --key", draft.Lacks()))
	}
	return draft, err
}

// loadHistory returns the epochs that the file of handovers proves.
func (d *desk) loadHistory() (*epoch.History, error) {
	file, err := d.loadGenesis()
	if err != nil {
		return nil, err
	}
	verifier, err := receipt.NewVerifier(file)
	if err != nil {
		return nil, err
	}
	err = verifier.LoadHandovers(d.handoversPath())
	return verifier.History(), err
}

// baseOf returns the epoch by which to judge and describe an instruction. That is the latest, unless it carries an
// amendment that is in force, which may itself have changed who must sign. Then it is the epoch that was amended.
func baseOf(history *epoch.History, in *instruction.Instruction) *epoch.Epoch {
	return cmp.Or(amendedBy(history, in), history.Latest())
}

// amendedBy returns the epoch that an instruction has amended, or nil if it carries no amendment that is in a handover.
func amendedBy(history *epoch.History, in *instruction.Instruction) *epoch.Epoch {
	amendment, err := epoch.DecodeAmendment([]byte(in.Amendment))
	if err != nil {
		return nil
	}
	var previous uint32 // A change that is withdrawn uses up a number.
	for _, handover := range history.Handovers(0, int(history.Latest().Number)) {
		if governance.Contains(handover.Change.Amendments, amendment) {
			amended, _ := history.Epoch(previous)
			return amended
		}
		previous = handover.Change.Number
	}
	return nil
}

// explainSigners returns a fault in who has signed a draft, unless its amendment is in a handover. That one is judged
// by the operators of its day, so the fault would mislead those of the present.
func (d *desk) explainSigners(draft *drafts.Draft, fault error) error {
	history, err := d.loadHistory()
	if err != nil || draft.Amendment() == nil || amendedBy(history, &draft.Instruction) == nil {
		return fault
	}
	return fmt.Errorf("nothing was sent: the amendment has been made already, and only the keys that made it get its receipt. %s", howToRepeat(draft.Amendment()))
}

// signDraft signs an instruction. signed is as for judgeSince.
func (d *desk) signDraft(in instruction.Instruction, signed int64, signers []instruction.Signer) (*drafts.Draft, error) {
	history, err := d.loadHistory()
	if err != nil {
		return nil, err
	}
	draft := &drafts.Draft{Instruction: in, Epoch: judgeSince(history, signed, in, signers...)}
	for _, signer := range signers {
		if err := draft.Sign(signer); err != nil {
			return nil, d.explainSigners(draft, fmt.Errorf("--key: %w", err))
		}
	}
	return draft, draft.ValidateUnsigned()
}

// inPlainWords returns a receipt's fields, with the bytes of any amendment replaced by its serial and a description of
// what it does.
func inPlainWords(fields []receipt.Field, in *instruction.Instruction, base *epoch.Epoch) (plain []receipt.Field) {
	amendment, err := epoch.DecodeAmendment([]byte(in.Amendment))
	for _, field := range fields {
		if field.Name != "amendment" || err != nil {
			plain = append(plain, field)
			continue
		}
		plain = append(plain, receipt.Field{Name: "serial", Value: fmt.Sprint(amendment.Serial)})
		for _, line := range amendment.Describe(base) {
			plain = append(plain, receipt.Field{Name: "amendment", Value: line})
		}
	}
	return plain
}

func awaitInForce(ctx context.Context, command *cobra.Command, c *client.Client, amendment *epoch.Amendment) error {
	number, err := governance.Await(ctx, c, amendment)
	if err != nil {
		return fmt.Errorf("it was accepted, and is not in force; see `tidewater governance`: %w", err)
	}
	command.PrintErrf("In force, as epoch %d.\n", number)
	return nil
}
