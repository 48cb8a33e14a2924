package instruction

import (
	"os"
	"regexp"
	"slices"
	"testing"
)

func TestEveryKindHasAnEffectThatFitsItsFields(t *testing.T) {
	for _, kind := range Kinds() {
		effect := effects[kind]
		if effect == nil {
			t.Errorf("the table of effects lacks %v", kind)
			continue
		}
		uses := kind.fields()
		if effect.Cash.Moves() != (uses&hasCash != 0) || effect.Bonds.Moves() && uses&hasSecurities == 0 || uses&hasSecurities != 0 && !effect.Bonds.Moves() && !effect.Cash.Moves() {
			t.Errorf("%v has other figures than it moves", kind)
		}
		if isRequest := uses&hasTarget != 0 && kind != Reserve && kind != Approve && kind != Claim; isRequest != (effect.Does != "" && effect.Done != "") {
			t.Errorf("%v: a request about a trade must have words for that, and no other kind", kind)
		}
	}
}

func TestTypeScriptHasTheSameEffects(t *testing.T) {
	source, err := os.ReadFile("../sdk/typescript/src/effects.ts")
	if err != nil {
		t.Fatal(err)
	}
	theirs := map[string]string{}
	for _, row := range regexp.MustCompile(`([A-Z_]+): "(\w+)"`).FindAllStringSubmatch(string(source), -1) {
		theirs[row[1]] = row[2]
	}
	for _, kind := range Kinds() {
		effect := kind.Effect()
		want := map[[2]bool]string{{}: "nothing", {true, false}: "bonds", {false, true}: "cash", {true, true}: "both"}[[2]bool{effect.Bonds.Moves(), effect.Cash.Moves()}]
		if want = [...]string{AsMoved: want, AsRate: "rate", AsKept: "kept"}[effect.Figures]; theirs[kind.String()] != want {
			t.Errorf("%v has %q there, and not %q", kind, theirs[kind.String()], want)
		}
	}
}

func TestEveryKindNamesItsSender(t *testing.T) {
	for _, kind := range Kinds() {
		in := Instruction{Kind: kind, By: 1, From: Account{Member: 2}, To: Account{Member: 3}}
		if has := map[uint64]bool{1: kind.HasBy(), 2: kind.HasFrom(), 3: kind.HasTo()}; !has[in.Sender()] {
			t.Errorf("%v takes its sender from a field that it lacks", kind)
		}
		// Whoever loses anything must have signed, unless it has consented before, as to a pledge, or is matched or in default.
		effect, signers := kind.Effect(), append(in.Cosigners(), in.Sender())
		losesUnasked := min(effect.Bonds.From, effect.Cash.From) < 0 && !slices.Contains(signers, 2) || min(effect.Bonds.To, effect.Cash.To) < 0 && !slices.Contains(signers, 3)
		if losesUnasked && !kind.OneSided() && !kind.IsSentByTaker() && !kind.IsUnsigned() {
			t.Errorf("%v takes from an account whose member need not sign", kind)
		}
	}
}
