package ledgertest

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// unordered sometimes gives an instruction a ref that doesn't rise, or makes a Void or a Reserve of it.
func (s *Source) unordered(in instruction.Instruction, now int64) instruction.Instruction {
	switch sender := in.Sender(); s.IntN(12) {
	case 0:
		in = instruction.Instruction{Kind: instruction.Void, Ref: s.oddRef(), Expiry: in.Expiry, By: sender}
	case 1, 2:
		in = instruction.Instruction{Kind: instruction.Reserve, Ref: in.Ref, Expiry: in.Expiry, By: sender, Target: s.oddRef(), Until: now + s.Int64N(60_000)}
		if other := s.member(); other != sender {
			in.TargetSender = &other
		}
		if s.StandIns && s.IntN(2) == 0 {
			in.TargetSender, in.Until = nil, pick(s, []int64{instruction.UntilStopsJoint, instruction.UntilAsksJoint})
		}
	case 3, 4, 5:
		in.Ref = s.oddRef()
	}
	if s.Height > 0 && s.IntN(2) == 0 {
		in.Checked = s.Height - s.Uint64N(min(s.Height, 8))
	}
	return in
}

func (s *Source) withCosignerRefs(body []byte, now int64) []byte {
	in, err := instruction.DecodeBody(body)
	if err != nil || len(in.Signatures) < 2 {
		return body
	}
	const day = 24 * 60 * 60 * 1000
	signedAt := max(now-pick(s, []int64{0, 0, day, day + 1}), 2)
	for i := range in.Signatures {
		signature := &in.Signatures[i]
		if signature.SignedAt = signedAt - s.Int64N(8)/7; i > 0 && s.IntN(3) > 0 {
			signature.Ref, signature.Checked = s.oddRef(), s.Height-s.Uint64N(min(s.Height, 8)+1)
		}
	}
	return in.AppendBody(nil)
}

// SignedTogether dates a cosigned body's signatures, unless they have a time. A chain that has been upgraded needs that.
func SignedTogether(body []byte, now int64) []byte {
	in, err := instruction.DecodeBody(body)
	if err != nil || len(in.Signatures) < 2 || in.SignedAt() != 0 {
		return body
	}
	for i := range in.Signatures {
		in.Signatures[i].SignedAt = now
	}
	return in.AppendBody(nil)
}

// PutUnderOwnRefs gives most cosigners a ref. Some of those come again, as a Void's or another instruction's.
func (s *Source) PutUnderOwnRefs(in *instruction.Instruction) {
	for i := 1; i < len(in.Signatures); i++ {
		in.Signatures[i].Ref = pick(s, []string{"", s.oddRef(), fmt.Sprint("~own-", s.Uint32()), fmt.Sprint("B-", s.IntN(1000))})
	}
}

// oddRef draws from few refs, so that they come again. They have more stems than get a series each.
func (s *Source) oddRef() string {
	if s.IntN(2) == 0 {
		return fmt.Sprintf("%c%d", 'A'+s.IntN(22), s.IntN(4))
	}
	return fmt.Sprintf(pick(s, []string{"~%d", "7-%02d-x", "ééééééééééééééééééé%d"}), s.IntN(8))
}
