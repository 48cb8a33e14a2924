package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newISO20022Command() *cobra.Command {
	var m messageSubmission
	command := &cobra.Command{
		Use:   "iso20022 MESSAGE.xml --key FILE --replies DIR",
		Short: "Submit a sese.023 instruction, and write sese.024 and sese.025 replies",
		Long: `Submit an ISO 20022 settlement instruction (sese.023.002.11) as a deliver, a receive or a free
transfer. A field that the ledger can't honour is an error. docs/desk.md lists those it can.

For MESSAGE.xml it writes MESSAGE.sese.024.xml, a status advice, if the instruction is unmatched,
cancelled or rejected, and MESSAGE.sese.025.xml, a confirmation, once it has settled. The replies
prove nothing: keep the --receipt too. Running it again is always safe.`,
		Example: "  tidewater iso20022 T-7.xml --key desk.key --replies outbox --receipt T-7.json",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, paths []string) error { return m.submit(command, paths[0]) },
	}
	flags := command.Flags()
	flags.StringVar(&m.key, "key", "", "the account owner's key `FILE`")
	flags.StringVar(&m.replies, "replies", "", "write the replies in this `DIR`")
	flags.Uint8Var(&m.faceDecimals, "face-decimals", 0, "for FaceAmt: 2 if the bond's minor unit is a hundredth of face value, 0 if it is one")
	m.addNoWait(command)
	m.addFlags(command)
	cli.Require(command, "key", "replies")
	return command
}

type messageSubmission struct {
	delivery
	key, replies string
	faceDecimals uint8
}

func (m *messageSubmission) submit(command *cobra.Command, path string) error {
	signer, keyErr := readSigner(m.key)
	file, genesisErr := m.loadGenesis()
	text, textErr := os.ReadFile(path)
	if err := errors.Join(keyErr, genesisErr, textErr, os.MkdirAll(m.replies, 0o755)); err != nil {
		return err
	}
	write := func(reply iso20022.Reply) error {
		name := filepath.Join(m.replies, strings.TrimSuffix(filepath.Base(path), ".xml")+"."+reply.Name+".xml")
		command.PrintErrln("Writing", name)
		return os.WriteFile(name, reply.XML, 0o644)
	}
	reader := iso20022.Desk{Member: signer.Member, Now: time.Now(), FaceDecimals: -1}
	if command.Flags().Changed("face-decimals") {
		reader.FaceDecimals = int(m.faceDecimals)
	}
	message, err := iso20022.Read(text, reader)
	if err != nil {
		if message != nil {
			err = errors.Join(err, write(message.Reject(err)))
		}
		return fmt.Errorf("nothing was sent, since %s has faults:\n%w", path, err)
	}
	message.Instruction.Sign(file.ChainID(), signer)
	m.onReceipt = func(r *receipt.Receipt) error { return write(message.Answer(r)) }
	err = m.send(command, &message.Instruction, &signer)
	if _, rejected := errors.AsType[*client.RejectedError](err); rejected {
		return errors.Join(err, write(message.Reject(err)))
	}
	return err
}
