package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A conversion reads the old chain once, from its first block to its last, and writes a bundle. Each block's outcomes go
// three ways: into the members' histories, into the memory of used refs, and into the old state's book-keeping.
type conversion struct {
	Options
	old *stored.Chain
	// opening is the path of the old opening positions, or empty.
	genesisPath, opening string
	// last is the height at which the old chain ends. The new one goes on after origin, and the heights between are empty.
	last, origin uint64
	into         *bundle
	standIns     standIns

	// state is nil until a checkpoint gives it, if the first blocks are given up.
	state *stored.State
	// checkpoint is the newest one, or nil. The old ledger wrote it, so it replaces the book-keeping of all before it.
	checkpoint *stored.Checkpoint
	reached    chain.Header
	refs       *refs.Memory
	past       *replica.PastBuilder
	// repaid has the bonds that have not been issued again since their repayment. Format 1's state doesn't say.
	repaid map[string]bool
	// sinceBooks counts the outcomes since the books were last taken.
	sinceBooks int
	// begun and secret are for restateOpen: the refs that it can leave out, and what its salts are made from.
	begun  map[[16]byte]bool
	secret [32]byte
}

func (c *conversion) run(ctx context.Context) error {
	unused := *c
	if err := c.findStart(); err != nil {
		return err
	}
	past, err := c.writeArchive(ctx)
	if err != nil {
		return err
	}
	if needed := chooseStandIns(c.state.Members); !maps.Equal(needed, c.standIns) { // Only the chain's end shows that.
		*c = unused
		if c.standIns, err = needed, os.RemoveAll(c.into.path(archiveDirectory)); err != nil {
			return err
		}
		return c.run(ctx)
	} else if renamed := needed.list(c.state.Members); renamed != nil {
		if err := durable.WriteFile(c.into.path(renamedFile), renamed); err != nil {
			return err
		}
	}
	file := continuation(c.old.Genesis, c.state, &c.reached, c.origin, c.Options)
	file.Members = c.founders()
	if err := durable.Replace(c.into.path(openingFile), func(out io.Writer) error {
		return replica.WriteInheritedOpening(out, file, past, c.standIns.importLedger(file, c.state, &c.reached, c.origin, c.refs, c.repaid))
	}); err != nil {
		return err
	}
	return cmp.Or(file.Validate(), file.Save(c.into.path(genesisFile)), c.writeProofs())
}

func (c *conversion) findStart() (err error) {
	c.reached, c.refs, c.repaid = c.old.Tables.First().Origin.Header, new(refs.Memory), map[string]bool{}
	c.begun = map[[16]byte]bool{}
	if c.checkpoint, err = c.old.NewestCheckpoint(); err != nil {
		return err
	}
	switch {
	case c.RefsSince <= 1 && c.opening == "":
		return errors.New("the chain's history begins with its opening positions: copy opening.state from a founder, and name it in config.toml")
	case c.RefsSince <= 1:
		c.RefsSince = 0
		c.state, err = stored.ReadOpening(c.opening, c.old.Genesis)
	case c.checkpoint == nil || c.checkpoint.Block.Height < c.RefsSince:
		return fmt.Errorf("--refs-since: there is no checkpoint at or after height %d, so the blocks before that are needed", c.RefsSince)
	}
	return err
}

// founders returns the members whose histories begin with no admission: those of the old genesis, and any whose
// admission is among the blocks that are given up.
func (c *conversion) founders() []genesis.Member {
	founders := slices.Clone(c.old.Genesis.Members)
	if c.RefsSince == 0 {
		return founders
	}
	for _, m := range c.checkpoint.Members[len(founders):] {
		if m.Keys[0].Height < c.RefsSince {
			founders = append(founders, genesis.Member{ID: m.ID, Key: genesis.Key(m.Keys[0].Key), BIC: m.BIC})
		}
	}
	return founders
}

// writeArchive returns the heads of the members' histories.
func (c *conversion) writeArchive(ctx context.Context) (past []byte, err error) {
	dir := c.into.path(archiveDirectory)
	archive, err := store.Open(disk.OS{}, dir, store.Options{Archive: true, Origin: c.origin})
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, archive.Close()) }()
	if c.past, err = replica.NewPastBuilder(archive, &genesis.File{Time: c.old.Genesis.Time, Members: c.founders()}); err != nil {
		return nil, err
	}
	if err := c.old.Walk(ctx, max(c.RefsSince, 1), c.last, c.take); err != nil {
		return nil, err
	}
	if c.checkpoint != nil { // If it is after the last block, nothing has happened in between.
		c.state = c.checkpoint.State
	}
	if err := c.state.Enter(&c.reached, c.old.Tables); err != nil {
		return nil, err
	}
	if c.RefsSince > 0 {
		c.closeUnheldBonds()
		if err := c.restateOpen(); err != nil {
			return nil, err
		}
	}
	return c.past.Finish(c.origin, c.reached.Time)
}

func (c *conversion) take(block *stored.Block) error {
	if err := c.takeBooksIfDue(block); err != nil {
		return err
	}
	c.reached, c.sinceBooks = block.Header, c.sinceBooks+len(block.Leaves)
	if c.RefsSince > 0 {
		c.noteKept(block)
	}
	var both errgroup.Group // They share nothing but the block.
	both.Go(func() error {
		return c.past.Block(block.Height, block.Time, c.convertOutcomes(block), block.Batches...)
	})
	both.Go(func() error { return c.follow(block) })
	return both.Wait()
}

func (c *conversion) follow(block *stored.Block) error {
	switch {
	case c.checkpoint != nil && c.checkpoint.Block.Height == block.Height:
		c.state = c.checkpoint.State
	case c.state != nil:
		return c.state.Follow(block, c.old.Tables)
	}
	return nil
}

// convertOutcomes gives a block's outcomes today's bytes, and notes the refs that they used and the bonds that they repaid. It leaves out those that only
// turned a copy away: in format 2 an instruction's first outcome always uses its ref, and these did not.
func (c *conversion) convertOutcomes(block *stored.Block) (converted []replica.PastOutcome) {
	if len(block.Leaves) == 0 {
		return nil
	}
	kept := c.old.Tables.Table(block.Electorate.Epoch()).Parameters.RefsKept
	c.refs = c.refs.Next(refs.Block{Height: block.Height, Time: int64(block.Time), Kept: kept, Members: len(c.old.Genesis.Members)})
	const usualLeafSize = 128
	encoded := make([]byte, 0, usualLeafSize*len(block.Leaves))
	var body []byte
	for i := range block.Leaves {
		leaf, start := &block.Leaves[i], len(encoded)
		if leaf.IsVoid() {
			continue
		}
		if leaf.First {
			c.refs.Use(refs.NameOf(leaf.Sender(), leaf.Ref))
		}
		if leaf.Outcome == instruction.Settled && (leaf.Kind == instruction.Repay || leaf.Kind == instruction.Issue || leaf.Kind == instruction.Redeem) {
			c.repaid[leaf.ISIN] = leaf.Kind == instruction.Repay
		}
		in := c.standIns.instruction(leaf.Instruction)
		body = in.AppendBody(body[:0])
		encoded = leaf.Progress.Append(instruction.AppendLeaf(encoded, body, leaf.Outcome, leaf.Salt))
		converted = append(converted, replica.PastOutcome{Leaf: encoded[start:], UsesRef: leaf.First})
	}
	return converted
}

// takeBooksIfDue saves all members' books before the first block, and before the first of a later day. A day's statement is
// rolled forward from the last books before it. So books are worth their room only once the outcomes since outweigh them.
func (c *conversion) takeBooksIfDue(next *stored.Block) error {
	calendar := c.old.Genesis.Calendar()
	isNewDay := calendar.DateAt(int64(next.Time)) > calendar.DateAt(int64(c.reached.Time))
	if c.RefsSince > 0 || next.Height > 1 && (!isNewDay || c.sinceBooks <= c.state.Positions()/positionsPerOutcome) {
		return nil
	}
	c.sinceBooks = 0
	return c.past.Books(c.standIns.importLedger(c.old.Genesis, c.state, &c.reached, originAfter(c.reached.Height), c.refs, nil).AppendBooks)
}

// positionsPerOutcome is about how many positions take the room of one outcome.
const positionsPerOutcome = 8

// writeProofs keeps what proves the old chain: its genesis, its handovers and the finality of its last block.
func (c *conversion) writeProofs() error {
	path := keptPath(c.into.path(genesisFile))
	verifier, err := receipt.NewVerifier(c.old.Genesis)
	for _, handover := range c.old.Tables.Handovers() {
		if err == nil {
			err = verifier.Extend(handover)
		}
	}
	if err != nil {
		return err
	}
	var proof []byte
	if last, err := c.old.Block(c.last); err == nil { // There is none if the chain never began.
		proof = last.Finality.Append(nil)
	}
	return cmp.Or(publishCopy(c.genesisPath, path), verifier.SaveHandovers(receipt.HandoversBeside(path)),
		durable.Publish(filepath.Join(filepath.Dir(path), lastProofFile), proof))
}

// explain says what to do about a block that no node here has.
func (c *conversion) explain(err error) error {
	if _, lacks := errors.AsType[*stored.MissingError](err); !lacks {
		return err
	}
	since := c.old.Height
	for ; since > 0; since-- {
		if _, err := c.old.Block(since); err != nil {
			break
		}
	}
	return fmt.Errorf("%w. Nothing has been changed. Make the bundle on an archive that has every block. If there is none, give --refs-since %d: "+
		"positions and open trades still carry over, but the history before that height is given up, and its refs can be used again", err, since+1)
}
