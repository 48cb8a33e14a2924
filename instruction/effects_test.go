package instruction

import (
	"os"
	"regexp"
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
