// Package must is for tests, where some errors can only mean that there is no
// point in going on.
package must

import "testing"

// Succeed ends the test if there is an error.
func Succeed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Do panics if there is an error. Unlike Succeed, it works on any goroutine.
func Do(err error) {
	if err != nil {
		panic(err)
	}
}

// Get is Do for a call that also returns a value.
func Get[Value any](value Value, err error) Value {
	Do(err)
	return value
}
