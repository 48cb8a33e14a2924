package state

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// In a checkpoint each asset is a row, under its index, with its code, its owner and its supply.

// AssetsFrom yields the rows from an index on.
func (v *Version) AssetsFrom(first uint64) rowlog.Rows {
	return v.assetRows(first, &Version{Assets: new(Assets)})
}

// ChangedAssets yields the rows that differ from an earlier version's.
func (v *Version) ChangedAssets(since *Version) rowlog.Rows {
	if v.Assets == since.Assets && (len(v.Supplies) == 0 || &v.Supplies[0] == &since.Supplies[0]) {
		return v.assetRows(UnknownAsset, since)
	}
	return v.assetRows(0, since)
}

func (v *Version) assetRows(first uint64, since *Version) rowlog.Rows {
	return func(yield func(uint64, []byte) bool) {
		var row []byte
		for i := first; i < uint64(len(v.Assets.Codes)); i++ {
			owner, supply := v.Assets.Owners[i], v.Supplies[i]
			if i < uint64(len(since.Supplies)) && supply == since.Supplies[i] && owner == since.Assets.Owners[i] {
				continue
			}
			if row = wire.AppendUvarints(row[:0], v.Assets.Codes[i], owner, supply.High, supply.Low); !yield(i, row) {
				return
			}
		}
	}
}

// LoadAssets gives a version an earlier one's assets, and the rows that read puts.
func (v *Version) LoadAssets(read func(rowlog.Put) error, earlier *Version) error {
	v.Assets, v.Supplies = earlier.Assets, earlier.Supplies
	err := read(func(index uint64, value []byte) error {
		if v.Assets == earlier.Assets {
			v.Assets, v.Supplies = v.Assets.clone(), slices.Clone(v.Supplies)
			v.Assets.Owners = slices.Clone(v.Assets.Owners)
		}
		a, d := v.Assets, codec.DecoderOf(value)
		code, owner, supply := d.Number(), d.Number(), Supply{d.Number(), d.Number()}
		switch count := len(a.Codes); {
		case index < uint64(count) && a.Codes[index] == code:
			a.Owners[index], v.Supplies[index] = owner, supply
		case index == uint64(count) && index < UnknownAsset:
			if more := min(count, UnknownAsset-count); count == cap(a.Codes) { // By itself a long list grows by only a quarter.
				a.Codes, a.Owners, v.Supplies = slices.Grow(a.Codes, more), slices.Grow(a.Owners, more), slices.Grow(v.Supplies, more)
			}
			a.Codes, a.Owners, v.Supplies = append(a.Codes, code), append(a.Owners, owner), append(v.Supplies, supply)
		default:
			d.Fail("bad asset")
		}
		return d.Finish()
	})
	if len(v.Assets.Codes) > len(earlier.Assets.Codes) {
		v.Assets.indexAfresh()
	}
	return err
}
