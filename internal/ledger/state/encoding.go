package state

import (
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

func EncodeMembers(e codec.Encoder, m *Members) {
	e.Number(len(m.List))
	for _, member := range m.List {
		e.Numbers(member.ID, uint64(member.AssetsMade), uint64(member.ExtraRoom), member.SuspendedAt, uint64(len(member.Keys)))
		e.Write(wire.AppendBool(e.AvailableBuffer(), member.Suspended))
		e.Write(wire.AppendBytes(e.AvailableBuffer(), member.BIC))
		e.Sized([]byte(member.Name))
		for _, version := range member.Keys {
			EncodeKey(e, version)
		}
		encodeNotice(e, member.Notice)
	}
	encodeRoles(e, m)
}

func DecodeMembers(d *codec.Decoder) *Members {
	m := new(Members)
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		next := MemberRecord{ID: d.Number(), AssetsMade: int(d.Number()), ExtraRoom: int(d.Number()), SuspendedAt: d.Number()}
		next.Keys = make([]MemberKey, d.Count(codec.Unlimited))
		next.Suspended = d.Take(1)[0] != 0
		next.BIC = string(d.Take(d.Count(instruction.MaxSize)))
		next.Name = string(d.Take(d.Count(instruction.MaxNameSize)))
		for version := range next.Keys {
			next.Keys[version] = DecodeKey(d)
		}
		if len(next.Keys) == 0 || m.Find(next.ID) != nil {
			d.Fail("member %d has no key or is repeated", next.ID)
		}
		next.Notice = decodeNotice(d, &next)
		m.Add(next)
	}
	decodeRoles(d, m)
	return m
}

// EncodeKey writes a member's or a user's key.
func EncodeKey(e codec.Encoder, k MemberKey) {
	e.Write(k.Key[:])
	e.Write(k.Origin[:])
	e.Numbers(k.Height)
}

// DecodeKey reads what EncodeKey has written.
func DecodeKey(d *codec.Decoder) MemberKey {
	return MemberKey{instruction.Key(d.Take(len(instruction.Key{}))), instruction.RefKey(d.Take(len(instruction.RefKey{}))), d.Number()}
}

// hasOversight is added to the threshold. Without it, the bytes are those of protocol version 3.
const hasOversight = 1 << 32

func encodeRoles(e codec.Encoder, m *Members) {
	roles := m.Roles.Listed()
	for _, holders := range [][]uint64{roles.Issuers, roles.CashAgents, roles.Operators} {
		e.Number(len(holders))
		e.Numbers(holders...)
	}
	if m.Oversight.isEmpty() {
		e.Numbers(uint64(roles.OperatorThreshold), uint64(roles.RecoveryDelay))
		return
	}
	e.Numbers(uint64(roles.OperatorThreshold)+hasOversight, uint64(roles.RecoveryDelay))
	m.Oversight.encode(e)
}

func decodeRoles(d *codec.Decoder, m *Members) {
	var roles genesis.Roles
	for _, holders := range []*[]uint64{&roles.Issuers, &roles.CashAgents, &roles.Operators} {
		for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
			*holders = append(*holders, d.Number())
		}
	}
	threshold := d.Number()
	roles.OperatorThreshold, roles.RecoveryDelay = uint32(threshold), genesis.Milliseconds(d.Number())
	if m.Roles = rolesOf(roles); threshold >= hasOversight {
		m.decodeOversight(d)
	}
}

func encodeNotice(e codec.Encoder, n *Notice) {
	e.Write(wire.AppendBool(e.AvailableBuffer(), n != nil))
	if n != nil {
		e.Write(n.Key[:])
		e.Numbers(uint64(n.Until))
	}
}

func decodeNotice(d *codec.Decoder, of *MemberRecord) *Notice {
	if d.Take(1)[0] == 0 {
		return nil
	}
	return &Notice{of.ID, instruction.Key(d.Take(len(instruction.Key{}))), uint64(len(of.Keys)), int64(d.Number())}
}

func EncodeAssets(e codec.Encoder, a *Assets) {
	e.Number(len(a.Codes))
	e.Numbers(a.Codes...)
}

func DecodeAssets(d *codec.Decoder) *Assets {
	a := &Assets{Codes: make([]uint64, d.Count(UnknownAsset))}
	d.Words(a.Codes)
	a.indexAfresh()
	return a
}

// EncodeBook writes a member's part of the opening positions.
func EncodeBook(e codec.Encoder, member uint64, b *Book) {
	var account uint64
	e.Numbers(member)
	encodeAccounts(e, &b.Accounts)
	e.Number(b.Size)
	for entries := range b.All() {
		for _, held := range entries {
			e.Numbers(held.Account-account, uint64(held.Asset), held.Quantity)
			account = held.Account
		}
	}
}

// DecodeBooks reads the opening positions.
func DecodeBooks(d *codec.Decoder, at *Version) []*Book {
	at.Supplies = make([]Supply, len(at.Assets.Codes))
	books := make([]*Book, len(at.Members.List))
	for i := range books {
		books[i] = NewBook()
	}
	var filler bookFiller
	defer filler.end()
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		id := d.Number()
		if index, known := at.Members.Index(id); known {
			books[index] = decodeBook(d, at.Supplies, &filler)
		} else {
			d.Fail("%d has positions but is not a member", id)
		}
	}
	return books
}

// EntriesAtOnce is how many entries are added to a book at a time.
const EntriesAtOnce = 256

// decodeBook reads one member's accounts and positions, and adds the positions to their assets' supplies.
func decodeBook(d *codec.Decoder, supplies []Supply, filler *bookFiller) *Book {
	b := NewBook()
	decodeAccounts(d, &b.Accounts)
	var last Position
	for i := range d.Count(codec.Unlimited) {
		account, asset, quantity := last.Account+d.Number(), d.Number(), d.Number()
		next := Position{account, uint32(asset)}
		known := account < uint64(b.Accounts.Size()) && asset < uint64(len(supplies))
		if !known || quantity == 0 || quantity > MaxPosition || i > 0 && last.Compare(next) >= 0 {
			d.Fail("bad position")
			break
		}
		supplies[asset], last = supplies[asset].Plus(quantity), next
		filler.add(b, Entry{next, quantity})
	}
	return b
}
