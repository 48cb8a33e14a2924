package consensus

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Record is something that the core needs back after a restart. Exactly one
// of its pointers is set, except that Halted goes with a Floor.
type Record struct {
	// Signed is a statement that the validator has put its name to.
	Signed *chain.Statement
	// Tip is the certificate of the tip at the time of a vote. The Lock rule may bind the validator to that block. If
	// the validator could not show the block to others after a restart, the network might deadlock.
	Tip *chain.Certificate
	// Block is a block that the validator voted to ratify, with its lists if the validator has them. Others may come
	// to depend on this copy.
	Block *chain.Block
	// Final is the newest block that the validator has reported final.
	Final *chain.FinalBlock
	// Handover proves a new stake table. All must be kept for ever, and be in the next run's History.
	Handover *epoch.Handover
	// Floor is the height from which the signing record is complete. Only the newest Floor counts, and it must be
	// kept for ever.
	Floor *uint64
	// Override marks a Floor that an operator has vouched for, as releases before 0.3 allowed.
	Override bool
	// Era is the number of the last restart that was known when a Floor was set.
	Era uint32
	// Halted marks a Floor under which nothing may be signed, until a later era. It is zero if the record was complete, and
	// otherwise the nonce with which it has begun afresh.
	Halted *chain.Nonce
}

// FirstRecord starts the record of a validator that has never signed anything.
func FirstRecord() Record { return Record{Floor: new(uint64)} }

// OverrideRecord lets a validator vote on a stalled chain although its record has
// gaps, once. Its stake then counts within the faulty third.
func OverrideRecord() Record { return Record{Floor: new(uint64), Override: true} }

// Height returns the height that a record is about. The caller may delete the record once it has saved a Final above
// that height, and Dispensable is above it too. That never applies to a Floor or a Handover.
func (r Record) Height() uint64 {
	switch {
	case r.Signed != nil:
		return r.Signed.Height
	case r.Tip != nil:
		return r.Tip.Height
	case r.Block != nil:
		return r.Block.Height
	case r.Final != nil:
		return r.Final.Height
	}
	return 0
}

const (
	signedTag byte = iota + 1
	tipTag
	blockTag
	floorTag
	overrideTag
	finalTag
	handoverTag
	// eraTag opens a Floor that has an Era, or is Halted.
	eraTag
)

// Append appends the record's encoding.
func (r Record) Append(out []byte) []byte {
	switch {
	case r.Signed != nil:
		return r.Signed.Append(append(out, signedTag))
	case r.Tip != nil:
		return r.Tip.Append(append(out, tipTag))
	case r.Block != nil:
		return r.Block.Append(append(out, blockTag))
	case r.Final != nil:
		return r.Final.Append(append(out, finalTag))
	case r.Handover != nil:
		return r.Handover.Append(append(out, handoverTag))
	case r.Era > 0 || r.Halted != nil:
		out = wire.AppendBool(binary.BigEndian.AppendUint32(append(out, eraTag), r.Era), r.Halted != nil)
		if r.Halted != nil {
			return append(out, r.Halted[:]...)
		}
		return binary.BigEndian.AppendUint64(out, *r.Floor)
	case r.Override:
		return append(out, overrideTag)
	}
	return binary.BigEndian.AppendUint64(append(out, floorTag), *r.Floor)
}

// DecodeRecord reads what Append wrote.
func DecodeRecord(data []byte) (record Record, err error) {
	r := wire.NewReader(data)
	switch r.Byte() {
	case signedTag:
		record.Signed = new(chain.ReadStatement(r))
	case tipTag:
		record.Tip = chain.ReadCertificate(r)
	case blockTag:
		record.Block = chain.ReadBlock(r)
	case finalTag:
		record.Final = new(chain.ReadFinalBlock(r))
	case handoverTag:
		record.Handover = epoch.ReadHandover(r)
	case floorTag:
		record.Floor = new(r.Uint64())
	case eraTag:
		if record.Era, record.Floor = r.Uint32(), new(uint64(never)); r.Bool() {
			record.Halted = new(chain.Nonce)
			r.Fill(record.Halted[:])
		} else if *record.Floor = r.Uint64(); record.Era == 0 {
			r.Fail("a floor has no era")
		}
	case overrideTag:
		record = OverrideRecord()
	default:
		r.Fail("unknown kind of record")
	}
	return record, r.Finish()
}

// lastFinal returns the newest final block that earlier runs saved, or else the origin.
func lastFinal(config Config) chain.FinalBlock {
	final := config.History.First().Origin
	for _, record := range config.Records {
		if record.Final != nil && record.Final.Height > final.Height {
			final = *record.Final
		}
	}
	return final
}

// restore rebuilds the state that the records describe.
func (c *Core) restore(records []Record) {
	c.followElectorate()
	c.admission.restore(records)
	if final := c.forest.Final(); final.Finality != nil {
		c.adoptFinality(final.Finality)
	}
	c.adoptBase()
	for _, record := range records {
		if record.Tip != nil {
			c.adoptRatified(c.self, record.Tip)
		}
	}
	for _, record := range records {
		if record.Block != nil {
			c.AdoptBlock(c.self, record.Block)
		}
	}
	c.finality.unreported = nil // Restored blocks are not reported as attested again.
	c.followElectorate()
}
