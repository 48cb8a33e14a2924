// Package testkit holds what the tests of many packages share.
package testkit

import "testing"

// Slow leaves a test out of `make check`, which runs with -short. It is for any test that takes over about two seconds.
func Slow(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow: `make test` runs it")
	}
}
