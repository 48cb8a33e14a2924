package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/signing"
)

// maxEvents bounds the driver's inbox. When it is full, peers wait their turn.
const maxEvents = 256

// An event is one call of the core.
type event func(core *consensus.Core, now time.Time) consensus.Effects

// driver feeds the consensus core and carries out its effects.
type driver struct {
	*node
	core    *consensus.Core
	record  *signingRecord
	events  chan event
	stopped chan struct{}
	// told is the status that the other parts last heard.
	told consensus.Status
	// attested is a block to report once it is known, and so in branch.
	attested *chain.Statement
	branch   []*chain.Block
}

func newDriver(n *node, wiring Wiring) (*driver, error) {
	record, records, condition, err := openSigningRecord(n.FS, n.Home.Paths.Data)
	if err != nil {
		return nil, err
	}
	n.closers = append(n.closers, record.log.Close)
	if condition != signing.Intact {
		n.log.Warn("no usable signing record: not voting until the chain has moved on", "record", condition.String())
	}
	d := &driver{node: n, record: record, events: make(chan event, maxEvents), stopped: make(chan struct{})}
	d.core = consensus.New(consensus.Config{
		Network: n.network, Self: n.self, Signer: wiring.Signer,
		Host: wiring.Host, Final: n.replica.Final(), Records: records, Near: n.near,
	}, n.Now())
	n.transport.Handle(peer.Consensus, d.receive)
	n.transport.OnLink(func(other stake.Index, up bool) {
		if !up {
			d.post(func(core *consensus.Core, now time.Time) consensus.Effects { return core.Disconnected(now, other) })
		}
	})
	if n.network.IsRelay(n.self) {
		n.transport.Keep(n.network.Relays())
	}
	return d, nil
}

func (d *driver) receive(from stake.Index, payload []byte) {
	message, err := consensus.Decode(payload)
	if err != nil {
		d.transport.Ban(from, err.Error())
		return
	}
	d.post(func(core *consensus.Core, now time.Time) consensus.Effects { return core.Receive(now, from, message) })
}

func (d *driver) post(e event) {
	select {
	case d.events <- e:
	case <-d.stopped:
	}
}

func (d *driver) run(ctx context.Context) error {
	defer close(d.stopped)
	timer := time.NewTimer(0)
	for {
		next := event((*consensus.Core).Tick)
		select {
		case next = <-d.events:
		case <-timer.C:
		case <-d.executor.executed:
		case <-d.pool.Changed():
			signal(d.executor.wake)
		case <-ctx.Done():
			return nil
		}
		if err := d.carryOut(next(d.core, d.Now())); err != nil {
			return err
		}
		d.tell(d.core.Status())
		timer.Reset(d.core.Deadline().Sub(d.Now()))
	}
}

func (d *driver) carryOut(effects consensus.Effects) error {
	d.send(effects.Send)
	for _, fetch := range effects.Fetch {
		if !d.core.Status().Behind {
			d.pool.Fetch(fetch.Block.Batches, fetch.From)
		}
	}
	if err := d.save(effects.Save); err != nil {
		return err
	}
	d.send(effects.SendAfterSave)
	if d.Voted != nil && slices.ContainsFunc(effects.Save, func(record consensus.Record) bool { return record.Signed != nil }) {
		d.Voted()
	}
	d.reportAttested(effects)
	d.executor.follow(effects.Branch, effects.Final)
	for _, offence := range effects.Offences {
		d.transport.Ban(offence.Peer, offence.Reason)
	}
	for _, proof := range effects.Evidence {
		d.log.Warn("a validator broke a signing rule", "validator", proof.First.Signer, "first", proof.First.String(), "second", proof.Second.String())
		if err := d.evidence.keep(proof); err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) reportAttested(effects consensus.Effects) {
	if effects.Branch != nil {
		d.branch = effects.Branch
	}
	if count := len(effects.Attested); count > 0 {
		d.attested = &effects.Attested[count-1]
	}
	for _, block := range d.branch {
		if d.attested != nil && block.Height == d.attested.Height && block.Hash() == d.attested.Block {
			d.api.Attested(block.Header)
			d.console.Attested(*d.attested)
			d.attested = nil
		}
	}
}

func (d *driver) send(envelopes []consensus.Envelope) {
	for _, envelope := range envelopes {
		payload := envelope.Message.Append(nil)
		for _, to := range envelope.To {
			d.transport.Send(to, peer.Consensus, payload)
		}
	}
}

// save syncs the signing record and, before a vote that promises so, the contents.
func (d *driver) save(records []consensus.Record) error {
	if len(records) == 0 {
		return nil
	}
	defer d.metrics.timeSave(time.Now())
	contents := make(chan error, 1)
	if slices.ContainsFunc(records, func(record consensus.Record) bool { return record.Block != nil }) {
		go func() { contents <- d.store.Sync() }()
	} else {
		contents <- nil
	}
	return errors.Join(d.record.save(records, d.replica.Final().Height), <-contents)
}

// tell passes on what has changed in the core's status.
func (d *driver) tell(status consensus.Status) {
	told := d.told
	d.told = status
	if !slices.Equal(status.Uplinks, told.Uplinks) {
		d.transport.Keep(status.Uplinks)
		d.pool.SetUplinks(status.Uplinks)
	}
	if status.Opening.Sub(told.Opening).Abs() > time.Millisecond {
		d.pool.SetNextOpening(d.realTime(status.Opening), d.network.Proposer(status.Ratified+1, 0))
	}
	if status.Behind != told.Behind {
		d.pool.SetBehind(status.Behind)
	}
	if status.Proposing != told.Proposing {
		d.pool.SetProposing(status.Proposing, host{d.node}.ordered(d.branch))
	}
	if status.Ratified != told.Ratified {
		d.metrics.timeHeight(d.Now().Sub(told.Opening))
		d.log.Debug("ratified", "height", status.Ratified, "after", d.Now().Sub(told.Opening))
	}
	d.status.set(status)
	d.logChanges(told, status)
	if status.Behind != told.Behind || status.Connected != told.Connected || status.Sealed != told.Sealed || status.Ratified != told.Ratified {
		signal(d.executor.wake)
	}
}

func (d *driver) logChanges(told, status consensus.Status) {
	switch {
	case status.Stalled && !told.Stalled:
		d.log.Warn("stalled: no quorum", "height", status.Ratified+1)
	case told.Stalled && !status.Stalled:
		d.log.Info("resumed", "height", status.Ratified)
	}
	if status.Standing != told.Standing {
		d.log.Info(standings[status.Standing], "height", status.Ratified+1)
	}
}

// realTime converts from the node's clock, which a test may have set wrong.
func (n *node) realTime(at time.Time) time.Time { return time.Now().Add(at.Sub(n.Now())) }

// signal wakes whoever listens on a channel of capacity one.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
