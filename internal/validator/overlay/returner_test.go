package overlay

import (
	"testing"
	"time"
)

func TestAValidatorIsSaidNotToVoteOnlyIfItKeepsSayingSo(t *testing.T) {
	var r returner
	began := time.Unix(1000, 0)
	r.hear(6, 9, began)
	if r.hear(6, 9, began.Add(time.Second)); r.isStuck(9, began.Add(10*time.Second)) {
		t.Error("one that said so only as it started is named")
	}
	if r.hear(6, 9, began.Add(10*time.Second)); !r.isStuck(9, began.Add(11*time.Second)) || r.isStuck(10, began.Add(11*time.Second)) {
		t.Error("one that still says so is not named, or is once the chain has moved")
	}
}
