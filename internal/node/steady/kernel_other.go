//go:build !linux

package steady

import "time"

// timeSuspended can't tell here, so a suspension looks like any other jump.
func timeSuspended() time.Duration { return 0 }

// Slewed can't tell here either.
func Slewed() time.Duration { return 0 }
