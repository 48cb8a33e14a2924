package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newStatusCommand() *cobra.Command {
	var q statusQuery
	command := &cobra.Command{
		Use:   "status [REF --key FILE]",
		Short: "Show how the network is doing, or how far an instruction has come",
		Long: `Without a ref, show a node's view of the network: healthy, emergency, stalled, catching up,
repairing, wrong clock or unapproved build, and why. With one --node, that very node answers.
Only a relay knows how much stake is present, and which build each relay runs.

With a ref, show the status of your instruction:
  unknown   no instruction has used the ref, and no node that was asked holds one
  pending   a node has taken it in; nothing is promised
  attested  it is in a block that may yet be replaced
  open      it has had a step, which is shown, and waits for its ending
  final     it has an ending that can never be undone, and its receipt has been verified

Any status but final is true of the present, so in a stall it takes --stale. Once the network has forgotten some refs,
only an archive can tell an unknown ref from one that settled long ago. Without one the command fails.`,
		Example: "  tidewater status --node 127.0.0.1:7401\n  tidewater status T-1001 --key alice.key --wait --receipt T-1001.json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if (len(arguments) == 0) != (q.key == "") {
				return errors.New("give both a ref and --key, or neither")
			}
			q.stale = q.stale && len(arguments) > 0 // A node's view needs no block.
			return q.run(command, func(ctx context.Context, c *client.Client) error {
				if len(arguments) == 0 {
					return q.showNetwork(ctx, c, command.OutOrStdout())
				}
				if q.wait && !command.Flags().Changed("timeout") {
					if err := c.Ready(ctx); err != nil {
						return undecided(arguments[0], err)
					}
					ctx = command.Context()
				}
				return q.showInstruction(ctx, c, arguments[0], command.OutOrStdout())
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&q.key, "key", "", "the key `FILE` of the member that sent the instruction")
	flags.BoolVar(&q.wait, "wait", false, "wait for the ending, without limit unless --timeout is given, and fail unless it has settled")
	flags.StringVar(&q.receipt, "receipt", "", "if it is open or final, save the receipt in this `FILE`")
	q.addFlags(command)
	q.addStale(command)
	return command
}

type statusQuery struct {
	desk
	key, receipt string
	wait         bool
}

func (q *statusQuery) showInstruction(ctx context.Context, c *client.Client, ref string, output io.Writer) error {
	signer, err := readSigner(q.key)
	if err == nil {
		err = q.openAliases()
	}
	if err != nil {
		return err
	}
	var status client.Status
	if q.wait {
		var ending *receipt.Ending
		ending, err = c.Await(ctx, signer, ref)
		if status.Receipt = ending.AsReceipt(); err != nil && ctx.Err() != nil {
			return undecided(ref, fmt.Errorf("no ending yet, and it may still settle (%w)", ctx.Err()))
		} else if err != nil {
			return undecided(ref, err)
		}
	} else {
		status, err = c.Status(ctx, signer, ref)
	}
	if err != nil {
		return err
	}
	if status.Receipt != nil {
		q.noteRefusal(status.Receipt)
		if r := status.Receipt; q.wait && r.Outcome.Refused() {
			err = fmt.Errorf("refused: %v%s", r.Outcome, settledPart(r))
		}
		return errors.Join(printReceipt(output, q.names.Receipt(status.Receipt), q.json), saveJSON(q.receipt, status.Receipt), err)
	}
	stage := inWords(status.Stage, "STAGE_")
	if q.json {
		return cli.PrintJSON(output, map[string]string{"status": stage, "ref": ref})
	}
	return printFields(output, []receipt.Field{{Name: "status", Value: stage}, {Name: "ref", Value: ref}})
}

func (q *statusQuery) showNetwork(ctx context.Context, c *client.Client, output io.Writer) error {
	ask := c.Network
	// Ask that very node. The client would pass it over if it were catching up.
	if nodes := q.givenNodes(); len(nodes) == 1 {
		ask = c.Connect(nodes[0]).Status
	}
	network, err := ask(ctx)
	if err != nil {
		return err
	}
	if q.json {
		text, err := protojson.MarshalOptions{EmitDefaultValues: true, UseProtoNames: true}.Marshal(network)
		if err != nil {
			return err
		}
		return cli.PrintJSON(output, json.RawMessage(text))
	}
	return printFields(output, describeNetwork(network))
}

func describeNetwork(network *v1.GetNetworkResponse) (fields []receipt.Field) {
	add := func(name, format string, arguments ...any) {
		fields = append(fields, receipt.Field{Name: name, Value: fmt.Sprintf(format, arguments...)})
	}
	add("condition", "%s", inWords(network.Condition, "CONDITION_"))
	if network.Reason != "" {
		add("why", "%s", network.Reason)
	}
	if progress := network.CatchUp; progress != nil {
		add("progress", "fetched up to height %d of %d", progress.FetchedHeight, progress.TargetHeight)
	} else if network.StakePresent == 0 {
		add("stake present", "unknown: this node has had no roll call, and a leaf never gets one")
	} else {
		add("stake present", "%.1f%% (a quorum is over 66.7%%)", 100*float64(network.StakePresent)/float64(network.StakeTotal))
	}
	add("slack", "ledger nodes with %.1f%% of stake may fail while 30%% is away", 100*float64(network.Slack)/float64(max(network.StakeTotal, 1)))
	if network.Indispensable {
		add("advice", "this relay has more stake than the slack, so give its ledger node a standby")
	}
	for _, block := range []*v1.Block{network.Attested, network.Final} {
		if block != nil {
			add(inWords(block.Stage, "STAGE_"), "height %d, iteration %d, %s", block.Height, block.Iteration, block.Hash)
		}
	}
	if clock := network.SettlementClock; clock != nil {
		add("settlement clock", "%s", describeClock(clock, network.Condition))
	}
	add("epoch", "%d", network.Epoch)
	add("version", "%d; this node supports %v", network.Version, network.SupportedVersions)
	if network.Version < genesis.NewestVersion {
		add("advice", "this version has faults that can give a trade the wrong outcome: the operators should run `tidewater upgrade --version %d --ref REF`", genesis.NewestVersion)
	}
	if change := network.Proposal; change != nil {
		share := func(amount uint64) float64 { return 100 * float64(amount) / float64(change.StakeTotal) }
		add("proposed", "epoch %d, version %d: %.1f%% of its stake is ready, and it needs %.1f%%", change.Epoch, change.Version, share(change.StakeReady), share(change.StakeNeeded))
	}
	describeBuilds(network, add)
	if network.ObserverOf != nil {
		add("observer of", "member %d", *network.ObserverOf)
	} else {
		add("validator", "%d", network.Validator)
		add("relay", "%t", network.Relay)
		add("voting", "%t", network.Voting)
	}
	add("chain", "%s", network.ChainId)
	return fields
}

func describeClock(clock *v1.SettlementClock, condition v1.Condition) string {
	at := time.UnixMilli(int64(clock.Time)).UTC().Format(time.RFC3339)
	if clock.Stopped || condition == v1.Condition_CONDITION_STALLED {
		return at + ", stopped: this node has no block of the present"
	} else if !clock.Behind {
		return at + ", up to date"
	}
	return fmt.Sprintf("%s, %v behind: dated and waiting trades are delayed", at, time.Duration(clock.LagMs)*time.Millisecond)
}

// inWords turns CONDITION_CATCHING_UP into "catching up".
func inWords(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(value.String(), prefix), "_", " "))
}
