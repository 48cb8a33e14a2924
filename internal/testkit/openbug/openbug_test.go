package openbug

import "testing"

func TestAMarkedTestRunsAndItsFailureIsExpected(t *testing.T) {
	t.Run("a subtest (with brackets)", func(t *testing.T) {
		if Fails(t, 0, "a made-up failure") {
			return
		}
		t.Fatal("a made-up failure")
	})
	t.Run("a panic", func(t *testing.T) {
		if Fails(t, 0, "a made-up panic") {
			return
		}
		panic("a made-up panic")
	})
}

func TestATestThatDependsOnTimeMayEndEitherWay(t *testing.T) {
	for name, body := range map[string]func(*testing.T){"failing": (*testing.T).Fail, "passing": func(*testing.T) {}} {
		t.Run(name, func(t *testing.T) {
			if MayFail(t, 0, "FAIL") {
				return
			}
			body(t)
		})
	}
}

func TestOnlyAFailureWithTheSymptomShowsTheBug(t *testing.T) {
	for _, example := range []struct {
		ending ending
		shows  bool
	}{
		{ending{failed: true, output: []byte("paid twice")}, true},
		{ending{failed: true, output: []byte("no such file")}, false},
		{ending{failed: false, output: []byte("paid twice")}, false},
	} {
		if err := example.ending.shows("paid twice"); (err == nil) != example.shows {
			t.Errorf("failed: %t, with %q: %v", example.ending.failed, example.ending.output, err)
		}
	}
}
