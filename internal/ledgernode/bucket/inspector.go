package bucket

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

// An Inspector checks a bucket without a ledger, by the proofs in its blocks. It writes nothing.
type Inspector struct {
	reader *reader
	limits Limits
	counts counts
}

// Inspect finds out what the bucket has.
func (b *Bucket) Inspect() (_ *Inspector, err error) {
	i := &Inspector{reader: b.newReader()}
	i.limits, err = b.Limits()
	for level := 0; level < levels && err == nil; level++ {
		i.counts[level], err = b.vault.Count(folderOf(level), 0)
	}
	return i, err
}

// Volumes returns how many volumes the bucket has, or should have.
func (i *Inspector) Volumes() uint64 { return i.counts[0] }

// Check checks a volume, and the shards of the same number. Damage is vault.ErrDamaged.
func (i *Inspector) Check(number uint64) (heights store.Gap, _ error) {
	v, err := i.reader.checkVolume(i.limits, number, func(uint64) (replica.Contents, error) { return replica.Contents{}, errors.ErrUnsupported })
	for level := 1; level < levels && err == nil && number < i.counts[level]; level++ {
		err = i.reader.checkMerged(shard{level, number})
	}
	if err != nil {
		return heights, err
	}
	return store.Gap{First: v.after + 1, Last: v.last}, nil
}
