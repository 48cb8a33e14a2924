package cli

import "errors"

// A Status is an exit status that tells a script more than that the command failed. docs/desk.md lists them.
type Status int

const (
	// Failed is the status of any error that has no other.
	Failed Status = 1
	// Undecided means that an instruction has no receipt yet, and may still settle.
	Undecided Status = 3
	// Unreliable means that every proof verifies, but one of them can't be relied on as it is.
	Unreliable Status = 4
)

type statusError struct {
	error
	status Status
}

func (e statusError) Unwrap() error { return e.error }

// WithStatus returns an error with which the program exits with this status. It may be wrapped.
func WithStatus(status Status, err error) error { return statusError{err, status} }

// StatusOf returns the exit status of a command that has failed.
func StatusOf(err error) Status {
	if marked, found := errors.AsType[statusError](err); found {
		return marked.status
	}
	return Failed
}
