package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

type restartSigning struct {
	genesis, key, id string
	declaresLoss     bool
}

func newRestartSignCommand() *cobra.Command {
	var s restartSigning
	command := &cobra.Command{
		Use:   "sign FILE --key FILE",
		Short: "Sign a restart as an operator",
		Long: `Show what a restart does, and add your signature to its file. At a terminal it asks first. It needs no network.

Sign only one restart of a table, or there may be two networks. This command notes what you have signed, in
signed-restarts/ beside the genesis file, and refuses a second.

If you have replaced your key, and the table still lists the old one, run this once with each.`,
		Example: "  tidewater restart sign restart.json --key operator.key",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, paths []string) error { return s.sign(command, paths[0]) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&s.key, "key", "", "your key `FILE`")
	flags.StringVar(&s.id, "id", "", "sign only if the restart has this `ID`, and don't ask")
	flags.BoolVar(&s.declaresLoss, "declare-loss", false, "sign though the restart undoes receipts")
	flags.StringVar(&s.genesis, "genesis", "genesis.json", "the network's genesis `FILE`")
	cli.Require(command, "key")
	return command
}

func (s *restartSigning) sign(command *cobra.Command, path string) error {
	origin, err := loadOrigin(s.genesis)
	if err != nil {
		return fmt.Errorf("--genesis: %w", err)
	}
	file, err := readRestart(path, origin)
	if err != nil {
		return err
	}
	signer, err := readSigner(s.key)
	if err = errors.Join(err, file.print(command.OutOrStdout())); err != nil {
		return err
	}
	if err := s.agree(file, signer); err != nil {
		return fmt.Errorf("nothing was signed: %w", err)
	}
	change := file.Restart().Change
	operator, _ := file.signers().Operator(signer.Member)
	add := change.Approve
	if operator.Key != genesis.Key(signer.Public()) {
		add = change.Endorse
	}
	if err := add(origin.First().ID, signer.Member, signer.Secret); err != nil {
		return err
	}
	if err := save(path, file.Marshal(origin.First().ID)); err != nil {
		return err
	}
	next := "Pass the file on to the next operator."
	switch {
	case file.from.VerifyApprovals(change) == nil && file.Barred.Check(file.signers(), change) == nil:
		next = `Give the file to "tidewater restart install", and its id to every member.`
	case file.Barred.LacksEndorsement(origin.First().ID, operator, change):
		next = "Yours counts only once you have signed with your new key too."
	case !slices.ContainsFunc(change.Restart.Approvals, func(each epoch.Approval) bool { return each.Member == signer.Member }):
		next = "Yours counts only once you have signed with your old key too, which the table still lists."
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Signed: %d of the %d that it needs. %s\n", len(change.Restart.Approvals), file.signers().Threshold, next)
	return err
}

// agree fails unless the operator may sign, and means to. It then notes the restart as signed.
func (s *restartSigning) agree(file *checkedRestart, signer instruction.Signer) error {
	operator, sits := file.signers().Operator(signer.Member)
	endorser, isNeeded := file.Barred.Endorser(operator)
	switch key := genesis.Key(signer.Public()); {
	case !sits || key != operator.Key && (!isNeeded || key != endorser):
		return fmt.Errorf("that is not the key of an operator of epoch %d", file.signers().Number)
	case file.Barred.Excludes(file.signers(), operator):
		return fmt.Errorf("member %d is suspended, or has revoked that key", operator.Member)
	case time.Now().Before(file.SignAfter):
		return fmt.Errorf("desks may show receipts until %s", file.SignAfter.UTC().Format(time.RFC3339))
	case len(file.Restart().Change.Restart.Lost) > 0 && !s.declaresLoss:
		return errors.New("it undoes receipts: add --declare-loss if you agree to that")
	case s.id != "" && !strings.EqualFold(s.id, file.next.ID.String()):
		return errors.New("the restart has another id")
	}
	note := s.notePath(file.from, signer.Member)
	switch signed, err := os.ReadFile(note); {
	case err == nil && strings.TrimSpace(string(signed)) != file.next.ID.String():
		return fmt.Errorf("you have signed another restart of this table, %s, as %s says", strings.TrimSpace(string(signed)), note)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	}
	if s.id == "" && keyfile.CanAsk() {
		if answer, _ := keyfile.AskOpenly("Sign this restart? Type yes"); answer != "yes" {
			return errors.New("you did not type yes")
		}
	}
	if err := durable.MakeDirectory(filepath.Dir(note)); err != nil {
		return err
	}
	return durable.Publish(note, fmt.Appendln(nil, file.next.ID))
}

// notePath names the note by the last restart before, since two restarts conflict even if they replace different epochs after that.
func (s *restartSigning) notePath(from *epoch.Epoch, member uint64) string {
	return filepath.Join(filepath.Dir(s.genesis), "signed-restarts", fmt.Sprintf("%x-after-%d-by-%d", from.Chain[:4], from.Restarted, member))
}
